package replication

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/transport/transporttest"
)

var faultSeedCount = flag.Uint64("fault-seeds", 6, "number of seeds that TestRandomFaults runs")

// TestRandomFaults writes and reads while nodes fail. The histories check that the replicas agree, that
// leases exclude each other, and that no write lands below a closed timestamp.
func TestRandomFaults(t *testing.T) {
	for seed := range *faultSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runCluster(t, seed, []int{4, 2, 1}, runRandomFaults) })
	}
}

func runRandomFaults(t *testing.T, c *cluster) {
	groups := []clusterid.GroupID{clusterid.GlobalGroup, regionalGroup}
	for _, id := range c.listNodes() {
		c.nodes[id].skew = time.Duration(c.random.Int64N(int64(maxClockOffset) * 9 / 10))
		c.nodes[id].syncDelay.Store(c.random.Int64N(int64(10 * time.Millisecond)))
	}
	c.createGroup(clusterid.GlobalGroup, []clusterid.NodeID{1, 5, 7})
	c.createGroup(regionalGroup, threeVoters, 5, 6, 7)

	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	for _, group := range groups {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(23 * time.Millisecond) {
				if leader := c.findLeader(group); leader != nil {
					leader.write(100, 10*time.Millisecond)
				}
			}
		})
	}
	converge := func() {
		c.network.Heal()
		c.start()
		time.Sleep(2 * time.Second)
		for _, group := range groups {
			c.waitForPlacement(group)
		}
	}
	for range 3 {
		// One node per round loses acknowledged state; a second could exceed a minority.
		c.damageRandomDisk()
		c.injectRandomFaults(15)
		converge()
	}
	for range 2 {
		c.restoreCopyAmidFaults()
		converge()
	}
	stopClients()
	for _, group := range groups {
		c.write(group, 1, 10)
		c.waitForReplicas(group, append([]clusterid.NodeID{5, 6, 7}, c.topology.Groups[group].Voters...)...)
	}
}

func (c *cluster) drawNode() clusterid.NodeID {
	return clusterid.NodeID(1 + c.random.IntN(len(c.nodes)))
}

func (c *cluster) damageRandomDisk() {
	id := c.drawNode()
	older := c.copyDisk(id)
	time.Sleep(2 * progressSaveInterval)
	if c.wipe(id); c.random.IntN(2) == 0 {
		c.nodes[id].disk = older
	}
	c.start(id)
}

// restoreCopyAmidFaults rolls a voter back while any other nodes are down or cut off.
func (c *cluster) restoreCopyAmidFaults() {
	n := c.nodes[c.topology.Groups[regionalGroup].Voters[c.random.IntN(3)]]
	c.injectRandomFaults(4)
	older := c.copyDisk(n.id)
	c.injectRandomFaults(1 + c.random.IntN(4))
	c.crash(n.id)
	n.disk = older
	c.start(n.id)
	c.injectRandomFaults(10)
}

func (c *cluster) injectRandomFaults(count int) {
	for range count {
		c.injectRandomFault()
		time.Sleep(time.Duration(c.random.Int64N(int64(time.Second))))
	}
}

func (c *cluster) injectRandomFault() {
	id, fault := c.drawNode(), c.random.IntN(11)
	c.t.Logf("%s: fault %d on node %d", time.Now().Format(time.StampMilli), fault, id)
	switch fault {
	case 0:
		c.crash(id)
	case 1:
		c.crash(id)
		c.start(id)
	case 2:
		c.reboot(1, 2, 3, 4)
		c.start()
	case 3:
		c.isolate(id)
	case 4:
		if other := c.drawNode(); other != id {
			c.block(id, other)
		}
	case 5:
		c.network.ResetConnections(transporttest.GetHostName(id))
	case 6:
		c.start()
		c.dropFlushedEntries(c.listNodes()...)
	case 7:
		voters := []clusterid.NodeID{1, 2, 3, 4}
		c.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		c.moveGroup(regionalGroup, voters[:3], 5, 6, 7)
		globalVoters := []clusterid.NodeID{voters[0], clusterid.NodeID(5 + c.random.IntN(2)), 7, voters[1], voters[2]}
		c.moveGroup(clusterid.GlobalGroup, globalVoters[:3+2*c.random.IntN(2)])
	case 8:
		if leader := c.findLeader(regionalGroup); leader != nil {
			c.isolate(leader.node)
		}
	default:
		c.network.Heal()
		c.start()
	}
}

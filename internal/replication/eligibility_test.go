package replication

import (
	"reflect"
	"sync"
	"testing"
	"time"

	"regionsql/internal/clusterid"
)

func TestLeaderWithAStalledStoreHandsOver(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		const stallDuration = 20 * time.Second
		c.write(regionalGroup, 100, 10)
		c.nodes[1].tableSyncDelay.Store(int64(stallDuration))
		var flush sync.WaitGroup
		flush.Go(func() { c.requireNoError(c.nodes[1].engine.Flush()) })
		c.waitUntil("node 2 leads", 4*time.Second, c.getMachine(2, regionalGroup).read)
		c.nodes[1].tableSyncDelay.Store(0)
		if !c.nodes[1].manager.GetHealth().IsDiskStalled {
			t.Error("node 1 does not report its stalled disk")
		}
		flush.Wait()
		c.requireThroughout("node 2 leads", diskStallHoldDown, c.getMachine(2, regionalGroup).read)
		c.waitForPlacement(regionalGroup)
	})
}

func TestHealthNamesTheGroupAndTheNodesAtFault(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		expectHealth := func(node clusterid.NodeID, expected ...GroupHealth) {
			t.Helper()
			time.Sleep(5 * time.Second)
			if groups := c.nodes[node].manager.GetHealth().Groups; !reflect.DeepEqual(groups, expected) {
				t.Errorf("node %d reports %+v, expected %+v", node, groups, expected)
			}
		}
		expectHealth(1)
		c.crash(3)
		expectHealth(1, GroupHealth{Group: regionalGroup, MissingVoters: []clusterid.NodeID{3}})
		expectHealth(2)
		c.reboot(2)
		c.start(2)
		expectHealth(1, GroupHealth{Group: regionalGroup, IsUnavailable: true})
		expectHealth(2, GroupHealth{
			Group: regionalGroup, IsUnavailable: true, WithholdsVote: true, AwaitedNodes: []clusterid.NodeID{3},
		})
	})
}

package replication

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

// Node 4 replaces node 1, which never returns. After the power loss, node 2 has some state that still names node 1.
func TestRebootedVotersDoNotWaitForARemovedVoter(t *testing.T) {
	for name, test := range map[string]struct{ startsLate, missesChange, hasOlderTopology, hasOlderDisk bool }{
		"base of an unstarted log": {startsLate: true},
		"lagging log":              {missesChange: true},
		"older topology":           {hasOlderTopology: true},
		"older disk":               {hasOlderDisk: true, hasOlderTopology: true},
	} {
		t.Run(name, func(t *testing.T) {
			runRegionalGroup(t, 4, func(_ *testing.T, c *cluster) {
				olderDisk, view := c.copyDisk(2), c.topology
				if test.missesChange {
					c.crash(2)
				}
				c.moveGroup(regionalGroup, []clusterid.NodeID{4, 2, 3})
				c.waitUntil("node 1 is removed", time.Minute, func() bool { return c.getMachine(1, regionalGroup) == nil })
				c.write(regionalGroup, 3, 10)
				c.reboot(1, 2, 3, 4)
				if test.hasOlderDisk {
					c.nodes[2].disk = olderDisk
				}
				if test.startsLate {
					view = new(topology.Topology)
				} else if !test.hasOlderTopology {
					view = c.topology
				}
				c.startNode(c.nodes[2], view)
				c.start(3, 4)
				time.Sleep(time.Second)
				if test.startsLate {
					c.requireNoError(c.nodes[2].manager.SetTopology(c.topology))
				}
				c.write(regionalGroup, 1, 10)
				c.waitForReplicas(regionalGroup, 3, 4)
			})
		})
	}
}

// Node 4 has replaced node 1 since the snapshot of node 2, and alone has the lost writes. Nodes 1 and 3 answer before
// they have loaded their topology.
func TestS12UnstartedLogReportsItsCommittedVoters(t *testing.T) {
	runRegionalGroup(t, 4, func(_ *testing.T, c *cluster) {
		older := c.copyDisk(2)
		c.moveGroup(regionalGroup, []clusterid.NodeID{4, 2, 3})
		c.waitForPlacement(regionalGroup)
		c.crash(3)
		c.write(regionalGroup, 3, 10)
		c.crash(1, 2, 4)
		c.restoreUndetectably(2, older)
		c.startNode(c.nodes[1], new(topology.Topology))
		c.startNode(c.nodes[3], new(topology.Topology))
		c.start(2)
		time.Sleep(time.Second)
		c.requireNoError(c.nodes[3].manager.SetTopology(c.topology))
		c.requireNoLeader(2 * logEndTimeout)
		c.start(4)
		c.write(regionalGroup, 1, 10)
		c.waitForReplicas(regionalGroup, 2, 3, 4)
	})
}

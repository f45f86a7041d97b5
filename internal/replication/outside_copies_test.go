package replication

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
)

// Node 2 returns from a snapshot of its whole machine, including the marker in its memory.
func TestS12WitnessExposesAnOlderDiskThatNoMarkerDoes(t *testing.T) {
	// Each function stops one voter, which then lacks the later commits. Node 2 and the third voter go on.
	for name, stopVoter := range map[string]func(*cluster) clusterid.NodeID{
		"shorter log": func(c *cluster) clusterid.NodeID {
			c.crash(3)
			return 3
		},
		"longer log of an earlier term": func(c *cluster) clusterid.NodeID {
			c.isolate(1)
			for range 10 {
				c.getMachine(1, regionalGroup).write(10, 10*time.Millisecond)
			}
			c.crash(1)
			c.network.ResetConnections("node1")
			c.network.Heal()
			return 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWitnessedGroup(t, func(t *testing.T, c *cluster) {
				stopped := stopVoter(c)
				restoreMachine := c.snapshotMachine(2)
				c.write(regionalGroup, 3, 10)
				c.waitForReports(5)
				c.crash(c.listNodes()...)
				restoreMachine()
				for _, id := range c.listNodes()[3:] { // They forget the progress of node 2.
					c.requireNoError(c.nodes[id].disk.RemoveAll("/wal"))
				}
				c.start(2, stopped, 4, 5, 6)
				c.requireNoLeader(2*logEndTimeout + time.Second)
				c.requireRecovery()
			})
		})
	}
}

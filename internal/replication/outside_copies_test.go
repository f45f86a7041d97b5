package replication

import (
	"testing"
	"time"
)

// Node 2 returns from a snapshot of its whole machine, whose markers agree with its disk.
func TestS12WitnessExposesAnOlderDiskThatNoMarkerDoes(t *testing.T) {
	runWitnessedGroup(t, func(t *testing.T, c *cluster) {
		c.crash(2, 3)
		node, older := c.nodes[2], c.copyDisk(2)
		node.diskCheck, c.nodes[3].diskCheck = DiskCheckMajority, DiskCheckMajority
		c.start(2)
		c.write(regionalGroup, 3, 10)
		c.waitForReports(5)
		c.reboot(c.listNodes()...)
		node.disk = older
		node.savedMarkers.sequences.Clear()
		for _, id := range c.listNodes()[3:] { // They forget the progress of node 2.
			c.requireNoError(c.nodes[id].disk.RemoveAll("/wal"))
		}
		c.start(2, 3, 4, 5, 6)
		c.requireNoLeader(2*logEndTimeout + time.Second)
		c.requireRecovery()
	})
}

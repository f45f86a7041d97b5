package replication

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
)

// A copy of the disk that is taken after the stop would otherwise match the record and lack later acknowledgements.
func TestS12MemberAcknowledgesNothingBeforeItsStopRecordIsConsumed(t *testing.T) {
	stops := map[string]func(*cluster, ...clusterid.NodeID){"restart": (*cluster).crash, "reboot": (*cluster).reboot}
	for name, stop := range stops {
		t.Run(name, func(t *testing.T) {
			runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
				record := c.nodes[2].manager.StopCleanly()
				c.nodes[2].usesStopRecords = true
				for range 2 {
					stop(c, 2)
					c.start(2)
					time.Sleep(5 * time.Second)
				}
				c.crash(3)
				time.Sleep(time.Second)
				c.requireThroughout("no node leads", 10*time.Second, func() bool {
					return c.findLeader(regionalGroup) == nil
				})
				c.nodes[2].manager.ConsumeStopRecord(record)
				c.start(3)
				c.write(regionalGroup, 1, 10)
			})
		})
	}
}

func TestS12StopRecordProvesOnlyTheDiskThatStopped(t *testing.T) {
	for name, test := range map[string]struct {
		group                        clusterid.GroupID
		isRestored, isLeaderExpected bool
	}{
		"current disk": {regionalGroup, false, true},
		"older copy":   {regionalGroup, true, false},
		"global group": {clusterid.GlobalGroup, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, []int{3}, func(t *testing.T, c *cluster) {
				c.createGroup(test.group, threeVoters)
				c.write(test.group, 1, 10)
				c.waitForReplicas(test.group, threeVoters...)
				c.crash(3)
				olderCopy := c.copyDisk(2)
				c.write(test.group, 3, 10)
				record := c.nodes[2].manager.StopCleanly()
				c.reboot(1, 2)
				if test.isRestored {
					c.nodes[2].disk = olderCopy
				}
				c.nodes[2].usesStopRecords = true
				c.start(2, 3)
				c.nodes[2].manager.ConsumeStopRecord(record)
				time.Sleep(20 * time.Second)
				if hasLeader := c.findLeader(test.group) != nil; hasLeader != test.isLeaderExpected {
					t.Errorf("hasLeader = %t, expected %t", hasLeader, test.isLeaderExpected)
				}
			})
		})
	}
}

package replication

import (
	"testing"
	"time"

	"regionsql/internal/kv"
)

// Node 2 runs from a copy on another machine, and node 3 loses power just after it has confirmed that copy.
func TestS12VoterRemembersTheCopyOfADiskThatItHasConfirmed(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(2 * progressSaveInterval)
		member, moved := c.getMemberID(2, regionalGroup), c.nodes[2]
		c.crash(1, 2)
		original := c.copyDisk(2)
		time.Sleep(3*progressSaveInterval + tickInterval)
		c.reboot(2)
		c.start(2)
		c.waitUntil("node 3 confirms the copy", time.Second, func() (isConfirmed bool) {
			c.inspectGroup(2, regionalGroup, func(g *Group) {
				isConfirmed = g != nil && g.member != nil && g.member.hasDiskCheckResult(3)
			})
			return isConfirmed
		})
		c.reboot(2, 3)
		moved.disk = original
		moved.savedMarkers.sequences.Clear()
		c.start(2, 3)
		time.Sleep(5 * time.Second)
		if c.getMemberID(2, regionalGroup) == member {
			t.Error("node 3 has accepted the original disk, expected it to remember the copy")
		}
	})
}

// expectOriginalDiskToWait commits on node 1 and on a copy of node 2's disk, stops both, and starts node 3 and the
// original disk, whose marker calls it current.
func expectOriginalDiskToWait(c *cluster, restoreOriginal, afterStart func()) {
	c.reboot(1, 2)
	restoreOriginal()
	c.network.Heal()
	c.start(2, 3)
	time.Sleep(2 * diskCheckTimeout)
	afterStart()
	c.requireThroughout("no node leads without the commits of node 1", 20*time.Second, func() bool {
		return c.findLeader(regionalGroup) == nil
	})
	c.start(1)
	c.write(regionalGroup, 1, 10)
}

// moveToOtherMachine stops node id, and clears its markers. The result restores its disk and markers.
func (c *cluster) moveToOtherMachine(id kv.NodeID) (restoreOriginal func()) {
	c.crash(id)
	n := c.nodes[id]
	disk, process, sequence := c.copyDisk(id), n.marker.process.Load(), n.marker.sequence.Load()
	c.reboot(id)
	return func() {
		n.disk = disk
		n.marker.process.Store(process)
		n.marker.sequence.Store(sequence)
		n.savedMarkers.sequences.Clear()
	}
}

// Node 3 gives the leader a quorum, but never hears of the copy.
func TestS12LeaderAloneDoesNotConfirmASuspectDisk(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(2 * progressSaveInterval)
		restoreOriginal := c.moveToOtherMachine(2)
		c.disconnect(2, 3)
		c.start(2)
		for range 10 {
			time.Sleep(time.Second)
			// As if the earlier replies were lost, so that the leader has had a quorum since the start.
			c.inspectGroup(2, regionalGroup, func(g *Group) { delete(g.member.logEnds, 1) })
		}
		time.Sleep(time.Second)
		c.crash(3)
		time.Sleep(10 * time.Second)
		if c.findLeader(regionalGroup) != nil {
			c.write(regionalGroup, 3, 10)
			expectOriginalDiskToWait(c, restoreOriginal, func() {})
			return
		}
		c.network.Heal()
		c.start(3)
		c.write(regionalGroup, 1, 10)
		c.waitForReplicas(regionalGroup, threeVoters...)
	})
}

func TestS12StartOnAnotherMachineRevokesTheProofOfAMarker(t *testing.T) {
	for name, losesFirstReply := range map[string]bool{"first start": false, "crash before the reply": true} {
		t.Run(name, func(t *testing.T) {
			runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
				c.crash(3)
				moved := c.nodes[2]
				moved.usesStopRecords = true
				stored := moved.manager.StopCleanly()
				recordStart := func() (previous StopRecord) {
					previous, stored = stored, moved.manager.GetStartRecord(stored)
					return previous
				}
				restoreOriginal := c.moveToOtherMachine(2)
				c.start(2)
				moved.manager.ConsumeStopRecord(recordStart())
				c.write(regionalGroup, 3, 10)
				expectOriginalDiskToWait(c, restoreOriginal, func() {
					if losesFirstReply {
						recordStart()
						c.crash(2)
						c.start(2)
					}
					moved.manager.ConsumeStopRecord(recordStart())
				})
			})
		})
	}
}

package replication

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/topology"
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

// snapshotMachine returns a function that restores the disk and the marker of node id.
func (c *cluster) snapshotMachine(id clusterid.NodeID) (restoreMachine func()) {
	n, marker := c.nodes[id], new(LogMarker)
	marker.CopyFrom(&n.marker)
	disk := c.copyDisk(id)
	return func() {
		n.disk = disk
		n.marker.CopyFrom(marker)
	}
}

// moveToOtherMachine stops node id, and clears its marker. The result restores its disk and marker.
func (c *cluster) moveToOtherMachine(id clusterid.NodeID) (restoreOriginal func()) {
	c.crash(id)
	defer c.reboot(id)
	return c.snapshotMachine(id)
}

func (c *cluster) writeEmptyFrames(id clusterid.NodeID, frameCount int) {
	for range frameCount {
		c.nodes[id].manager.lock()
		c.requireNoError(c.nodes[id].manager.syncAndUnlock())
	}
}

// moveOlderCopy stops all nodes, and moves a copy of node 2's disk that has far fewer frames than the original.
func (c *cluster) moveOlderCopy(originalStartCount int) (restoreOriginal func()) {
	c.crash(c.listNodes()...)
	copied := c.copyDisk(2)
	for range originalStartCount {
		c.crash(2)
		c.start(2)
		c.writeEmptyFrames(2, 1000/originalStartCount)
	}
	restoreOriginal = c.moveToOtherMachine(2)
	c.nodes[2].disk = copied
	return restoreOriginal
}

// Node 3 has seen fewer frames of the copy than the original has, so only the copy's process exposes the original.
func TestS12VoterRefutesTheMarkerOfALongerOriginal(t *testing.T) {
	for name, test := range map[string]struct {
		originalStartCount int
		afterConfirmation  func(*cluster)
	}{
		"one start":       {1, func(*cluster) {}},
		"repeated starts": {maxIncarnationHistoryLength + 1, func(*cluster) {}},
		"truncated log": {1, func(c *cluster) {
			c.write(regionalGroup, 20, 10_000)
			c.waitForReplicas(regionalGroup, threeVoters...)
			c.dropFlushedEntries(threeVoters...)
			time.Sleep(time.Second)
		}},
		"voter that joined later": {1, func(c *cluster) {
			c.wipe(3)
			c.requireRecovery()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
				restoreOriginal := c.moveOlderCopy(test.originalStartCount)
				c.requireRecovery()
				test.afterConfirmation(c)
				c.crash(3)
				c.write(regionalGroup, 3, 10)
				expectOriginalDiskToWait(c, restoreOriginal, func() {
					c.crash(2, 3)
					c.start(2, 3)
				})
			})
		})
	}
}

// Node 1 leads five voters, but was down when the others confirmed the copy.
func TestS12LeaderAloneDoesNotConfirmAMarker(t *testing.T) {
	runCluster(t, 1, []int{5}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, c.listNodes())
		c.waitForPlacement(regionalGroup)
		restoreOriginal := c.moveOlderCopy(1)
		c.start(2, 3, 4, 5)
		time.Sleep(2 * diskCheckTimeout)
		c.requireRecovery()
		c.crash(2)
		restoreOriginal()
		for _, id := range []clusterid.NodeID{3, 4, 5} {
			c.disconnect(2, id)
		}
		c.start(2)
		for range 5 {
			time.Sleep(time.Second)
			c.inspectGroup(2, regionalGroup, func(g *Group) {
				if g.member.isVerified {
					t.Error("node 2 is verified, expected it to wait for a voter that has confirmed its copy")
				}
				delete(g.member.logEnds, 1) // The next reply follows a round of heartbeats.
			})
		}
	})
}

// recordStart does for node id what the commit of its start does to stored.
func (c *cluster) recordStart(id clusterid.NodeID, stored *StopRecord) {
	previous := *stored
	*stored = c.nodes[id].manager.PrepareStartRecord(previous)
	c.nodes[id].manager.ConsumeStopRecord(previous)
}

// The copy had no group at its start, so no voter has confirmed it.
func TestS12StartRecordExposesACopyThatVotedInANewGroup(t *testing.T) {
	runCluster(t, 1, []int{3}, func(t *testing.T, c *cluster) {
		c.start()
		time.Sleep(2 * progressSaveInterval)
		restoreOriginal, stored := c.moveOlderCopy(1), new(StopRecord)
		c.nodes[2].usesStopRecords = true
		c.start()
		c.recordStart(2, stored)
		time.Sleep(time.Second)
		members, err := c.nodes[1].manager.CollectMembers(t.Context(), threeVoters)
		c.requireNoError(err)
		c.crash(3)
		c.histories[regionalGroup] = newHistory(t)
		c.publishPlacement(&topology.Group{ID: regionalGroup, Voters: threeVoters, InitialMembers: members})
		c.write(regionalGroup, 3, 10)
		expectOriginalDiskToWait(c, restoreOriginal, func() { c.recordStart(2, stored) })
	})
}

func TestS20WitnessMarkerCountsOnlyAfterTheStartRecord(t *testing.T) {
	runCluster(t, 1, []int{1}, func(t *testing.T, c *cluster) {
		node := c.nodes[1]
		node.usesStopRecords = true
		c.start()
		node.witnessMarker.suspectThrough.Store(1)
		before := node.manager.GetWitnessSuspectThrough()
		c.recordStart(1, new(StopRecord))
		if after := node.manager.GetWitnessSuspectThrough(); before != hlc.MaxTimestamp || after != 1 {
			t.Errorf("the witness is suspect through %d and then %d, expected %d and then 1", before, after, hlc.MaxTimestamp)
		}
	})
}

func TestS20WitnessWithoutAMarkerReportsOnlyAfterItsStartRecord(t *testing.T) {
	runWitnessedGroup(t, func(t *testing.T, c *cluster) {
		c.reboot(5)
		node := c.nodes[5]
		node.usesStopRecords = true
		reported := node.witnessedClosed.Load()
		c.start(5)
		c.requireThroughout("node 5 reports nothing", 5*time.Second, func() bool { return node.witnessedClosed.Load() == reported })
		c.recordStart(5, new(StopRecord))
		c.waitForReports(5)
	})
}

func TestMarkerStaysValidAfterTheDiskWasReplaced(t *testing.T) {
	for name, isWiped := range map[string]bool{"empty disk": true, "older disk": false} {
		t.Run(name, func(t *testing.T) {
			runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
				node, older, stored := c.nodes[2], c.copyDisk(2), new(StopRecord)
				c.write(regionalGroup, 3, 10)
				time.Sleep(2 * progressSaveInterval)
				if c.wipe(2); !isWiped {
					node.disk = older
				}
				node.usesStopRecords = true
				c.isolate(2)
				c.start(2)
				c.recordStart(2, stored)
				c.network.Heal()
				time.Sleep(diskCheckTimeout)
				c.requireRecovery()
				for range 3 {
					c.crash(1, 2)
					c.start(2)
					c.recordStart(2, stored)
					c.write(regionalGroup, 1, 10)
				}
			})
		})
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
				restoreOriginal := c.moveToOtherMachine(2)
				c.start(2)
				c.recordStart(2, &stored)
				c.write(regionalGroup, 3, 10)
				expectOriginalDiskToWait(c, restoreOriginal, func() {
					if losesFirstReply {
						stored = moved.manager.PrepareStartRecord(stored)
						c.crash(2)
						c.start(2)
					}
					c.recordStart(2, &stored)
				})
			})
		})
	}
}

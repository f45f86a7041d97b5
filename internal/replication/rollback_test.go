package replication

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/clusterid"
	"regionsql/internal/testutil"
)

// flipLogByte corrupts the newest segment, at a position chosen from the length of its written part.
func (c *cluster) flipLogByte(id clusterid.NodeID, choosePosition func(length int) int) {
	disk := c.nodes[id].disk
	names, err := disk.List("/wal")
	c.requireNoError(err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") })
	file, err := disk.OpenReadWrite("/wal/"+slices.Max(names), vfs.WriteCategoryUnspecified)
	c.requireNoError(err)
	defer file.Close()
	data, err := io.ReadAll(file)
	c.requireNoError(err)
	position := choosePosition(len(strings.TrimRight(string(data), "\x00")))
	_, err = file.WriteAt([]byte{^data[position]}, int64(position))
	c.requireNoError(err)
}

// A write is acknowledged by nodes 1 and 2 only. Node 2 then loses it, and returns while node 1 is down.
// If node 2 voted for node 3, the write would be lost.
func TestS12VoterThatLostAWriteDoesNotVote(t *testing.T) {
	for name, damage := range map[string]func(c *cluster, older *vfs.MemFS){
		"empty disk":         func(c *cluster, _ *vfs.MemFS) { c.wipe(2) },
		"older disk":         func(c *cluster, older *vfs.MemFS) { c.nodes[2].disk = older },
		"corrupt frame":      func(c *cluster, _ *vfs.MemFS) { c.flipLogByte(2, func(int) int { return 45 }) },
		"corrupt last frame": func(c *cluster, _ *vfs.MemFS) { c.flipLogByte(2, func(length int) int { return length - 1 }) },
	} {
		t.Run(name, func(t *testing.T) {
			runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
				member, older := c.getMemberID(2, regionalGroup), c.copyDisk(2)
				c.disconnect(1, 3)
				c.write(regionalGroup, 3, 10)
				time.Sleep(2*progressSaveInterval + progressSaveInterval/2)
				c.crash(1, 2)
				c.network.ResetConnections("node3")
				c.network.Heal()
				damage(c, older)
				c.start(2)
				c.requireThroughout("no leader is elected", 5*time.Second, func() bool { return c.findLeader(regionalGroup) == nil })

				c.start(1)
				c.waitForPlacement(regionalGroup)
				if c.getMemberID(2, regionalGroup) == member {
					t.Error("node 2 kept its Raft identity")
				}
				c.crash(1)
				c.write(regionalGroup, 1, 10)
				c.waitForReplicas(regionalGroup, 2, 3)
			})
		})
	}
}

func TestS12PeersRememberProgressAcrossTheirRestart(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(progressSaveInterval) // The copy has the frame that node 3 saves with its first confirmation.
		member, older := c.getMemberID(2, regionalGroup), c.copyDisk(2)
		c.write(regionalGroup, 3, 10)
		time.Sleep(2 * progressSaveInterval)
		c.crash(threeVoters...)
		c.nodes[2].disk = older
		c.start(2, 3)
		c.waitUntil("node 2 has a new identity", 3*time.Second, func() bool {
			return c.getStatus(2, regionalGroup).Role == RoleLearner && c.getMemberID(2, regionalGroup) != member
		})
	})
}

func TestS12OlderDiskIsDetectedAfterItHasRunAlone(t *testing.T) {
	for _, isRestored := range []bool{true, false} {
		t.Run(fmt.Sprint("restored=", isRestored), func(t *testing.T) {
			runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
				member, older := c.getMemberID(2, regionalGroup), c.copyDisk(2)
				c.write(regionalGroup, 3, 10)
				time.Sleep(2 * progressSaveInterval)
				c.crash(threeVoters...)
				if isRestored {
					c.nodes[2].disk = older
				}
				c.start(2)
				c.writeEmptyFrames(2, 1000) // It writes more frames than it has lost.
				c.crash(2)
				c.start(2, 3)
				time.Sleep(5 * time.Second)
				if hasRejoined := c.getMemberID(2, regionalGroup) != member; hasRejoined != isRestored {
					t.Errorf("node 2 has a new identity: %t", hasRejoined)
				}
			})
		})
	}
}

// The list of starts is too short for the observers to detect the older disk. Node 3 lacks the lost writes too.
func TestS12OlderDiskElectsNoLeaderAfterManyRestarts(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.crash(3)
		older := c.copyDisk(2)
		c.write(regionalGroup, 3, 10)
		c.crash(1, 2)
		c.nodes[2].disk = older
		for range 70 {
			c.start(2)
			c.writeEmptyFrames(2, 20)
			c.crash(2)
		}
		c.start(2, 3)
		c.requireThroughout("nodes 2 and 3 elect no leader", 30*time.Second, func() bool {
			return c.getStatus(2, regionalGroup).Role != RoleLeader && c.getStatus(3, regionalGroup).Role != RoleLeader
		})
		c.start(1)
		c.waitForReplicas(regionalGroup, threeVoters...)
	})
}

// Node 3 is down during the lost writes, so it accepts the older disk. Node 1 answers later.
func TestS12VoterWaitsForTheDiskCheckOfASlowPeer(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.crash(3)
		older := c.copyDisk(2)
		c.write(regionalGroup, 3, 10)
		c.crash(2)
		c.nodes[2].disk = older
		c.isolate(1)
		c.moveGroup(regionalGroup, []clusterid.NodeID{3, 2, 1})
		c.start()
		c.requireThroughout("node 3 is not elected", diskCheckTimeout-tickInterval, func() bool { return c.getStatus(3, regionalGroup).Role == RoleFollower })
		c.crash(3)
		c.network.Heal()
		c.waitUntil("node 2 discards its Raft state", 5*time.Second, func() bool { return c.getStatus(2, regionalGroup).Role == RoleLearner })
		c.start(3)
		c.waitForPlacement(regionalGroup)
		c.waitForReplicas(regionalGroup, threeVoters...)
	})
}

func TestS12WipedInitialVotersDoNotRestartTheGroup(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.crash(3)
		c.wipe(1)
		c.wipe(2)
		c.start()
		c.requireThroughout("no leader is elected", 5*time.Second, func() bool { return c.findLeader(regionalGroup) == nil })
	})
}

func TestS12LostEngineIsRefilledFromPeers(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.write(regionalGroup, 20, 10_000)
		c.waitForReplicas(regionalGroup, threeVoters...)
		c.dropFlushedEntries(threeVoters...)
		time.Sleep(time.Second) // truncates the write-ahead log
		c.crash(1)
		c.requireNoError(c.nodes[1].disk.RemoveAll("/store"))
		c.start(1)
		c.waitForPlacement(regionalGroup)
		if count := c.getMachine(1, regionalGroup).installCount.Load(); count != 1 {
			t.Errorf("installed %d snapshots, expected 1", count)
		}
	})
}

func TestMajorityRestartsWithoutTheThirdVoter(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.crash(threeVoters...)
		c.start(2, 3)
		c.write(regionalGroup, 1, 10)
	})
}

func TestOrdinaryRestartKeepsTheIdentity(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		for round := range 9 {
			id := threeVoters[round%3]
			member := c.getMemberID(id, regionalGroup)
			c.crash(id)
			c.start(id)
			c.write(regionalGroup, 3, 10)
			if c.getMemberID(id, regionalGroup) != member {
				t.Fatalf("node %d changed its identity", id)
			}
		}
	})
}

func (c *cluster) requireNoLeader(duration time.Duration) {
	c.t.Helper()
	c.requireThroughout("no leader is elected", duration, func() bool {
		return !slices.ContainsFunc(threeVoters, func(id clusterid.NodeID) bool {
			return c.nodes[id].manager != nil && c.getStatus(id, regionalGroup).Role == RoleLeader
		})
	})
}

// rollBackUnobserved commits writeCount writes on nodes 1 and 2 while node 3 is down, crashes both, and
// removes the writes from the disk of node 2.
func (c *cluster) rollBackUnobserved(writeCount int, crashDelay time.Duration) {
	c.waitForReplicas(regionalGroup, threeVoters...)
	c.crash(3)
	older := c.copyDisk(2)
	c.write(regionalGroup, writeCount, 10)
	time.Sleep(crashDelay)
	c.crash(1, 2)
	c.nodes[2].disk = older
}

// requireRecovery starts all nodes. The history then reports any acknowledged write that is missing.
func (c *cluster) requireRecovery() {
	c.t.Helper()
	c.start()
	c.waitForPlacement(regionalGroup)
	c.write(regionalGroup, 1, 10)
	c.waitForReplicas(regionalGroup, threeVoters...)
}

// Node 1 crashes before it has saved the progress of node 2, so every voter accepts the older disk.
func TestS12RestartedVoterElectsOnlyTheLongestLog(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.nodes[2].syncDelay.Store(int64(time.Millisecond))
		c.rollBackUnobserved(1, 0)
		c.moveGroup(regionalGroup, []clusterid.NodeID{3, 2, 1})
		c.requireRecovery()
	})
}

func TestS12NodeOutsideTheGroupDetectsAnOlderDisk(t *testing.T) {
	for name, regionSizes := range map[string][]int{"same region": {4}, "other region": {3, 1}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, regionSizes, func(t *testing.T, c *cluster) {
				c.createGroup(regionalGroup, threeVoters)
				c.rollBackUnobserved(3, 2*progressSaveInterval)
				c.crash(4)
				c.start(2, 3)
				c.requireNoLeader(3 * diskCheckTimeout)
				c.start(4)
				c.requireNoLeader(3 * diskCheckTimeout)
				c.requireRecovery()
			})
		})
	}
}

func TestS12SameOlderDiskIsDetectedRepeatedly(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		var copies []*vfs.MemFS
		for range 4 {
			copies = append(copies, c.copyDisk(2))
		}
		c.disconnect(1, 3)
		c.write(regionalGroup, 3, 10)
		time.Sleep(2 * progressSaveInterval)
		for _, older := range copies {
			c.crash(1, 2)
			c.nodes[2].disk = older
			c.start(2)
			c.requireNoLeader(2 * diskCheckTimeout)
		}
		c.network.Heal()
		c.requireRecovery()
	})
}

// Two nodes start once without their volumes, and then with them.
func TestIntactDisksReturnAfterAStartWithEmptyOnes(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.crash(2, 3)
		for _, id := range []clusterid.NodeID{2, 3} {
			intact := c.nodes[id].disk
			c.wipe(id)
			c.start(id)
			time.Sleep(2 * time.Second)
			c.crash(id)
			c.nodes[id].disk = intact
		}
		c.requireRecovery()
	})
}

// No node but the unreachable node 1 knows of the lost writes.
func TestS12SuspectDiskWaitsForEveryVoter(t *testing.T) {
	for name, rebootedNodes := range map[string][]clusterid.NodeID{
		"marker is ahead": nil,
		"marker is lost":  threeVoters,
	} {
		t.Run(name, func(t *testing.T) {
			runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
				c.rollBackUnobserved(3, 0)
				c.reboot(rebootedNodes...)
				for range 2 { // the second start finds more frames than node 1 remembers
					c.start(2, 3)
					c.requireNoLeader(2 * logEndTimeout)
					c.crash(2)
				}
				c.moveGroup(regionalGroup, []clusterid.NodeID{2, 3, 1})
				c.requireRecovery()
			})
		})
	}
}

func TestDiskIsProvedAgainAfterAReboot(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.reboot(threeVoters...)
		c.requireRecovery()
		time.Sleep(2 * diskCheckInterval)
		c.crash(threeVoters...)
		c.start(2, 3)
		c.write(regionalGroup, 1, 10)
	})
}

func TestRebootedVoterWaitsForADeadOne(t *testing.T) {
	runRegionalGroup(t, 4, func(t *testing.T, c *cluster) {
		c.reboot(1, 2, 4)
		c.start(2)
		c.requireNoLeader(2 * logEndTimeout)
		c.start(1)
		c.write(regionalGroup, 1, 10)
	})
}

func TestS12CopyFromBeforeJoiningIsChecked(t *testing.T) {
	runCluster(t, 1, []int{3}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, []clusterid.NodeID{1, 3})
		c.isolate(2)
		c.moveGroup(regionalGroup, threeVoters)
		time.Sleep(time.Second)
		older := c.copyDisk(2) // holds an identity and no configuration
		c.network.Heal()
		c.disconnect(2, 3)
		c.waitForPlacement(regionalGroup)
		c.rollBackUnobserved(3, 0)
		c.network.ResetConnections("node2")
		c.network.Heal()
		c.nodes[2].disk = older
		c.start(2, 3)
		c.requireNoLeader(2 * diskCheckTimeout)
		c.requireRecovery()
	})
}

// restoreUndetectably gives the crashed node id an older disk that its observers accept: it reuses the numbers of the
// lost frames, and then restarts until its ancestry no longer shows that.
func (c *cluster) restoreUndetectably(id clusterid.NodeID, older *vfs.MemFS) {
	n := c.nodes[id]
	n.disk = older
	for lost := n.marker.sequence.Load(); n.marker.sequence.Load() <= lost; c.crash(id) {
		c.start(id)
	}
	for range maxIncarnationHistoryLength {
		c.start(id)
		c.crash(id)
	}
}

// Node 4 has replaced node 1 since the snapshot, and alone has the lost writes.
func TestS12SnapshotWaitsForVotersThatItDoesNotKnow(t *testing.T) {
	runRegionalGroup(t, 4, func(t *testing.T, c *cluster) {
		older := c.copyDisk(2)
		c.moveGroup(regionalGroup, []clusterid.NodeID{4, 2, 3})
		c.waitForPlacement(regionalGroup)
		c.crash(3)
		c.write(regionalGroup, 3, 10)
		c.crash(1, 2, 4)
		c.restoreUndetectably(2, older)
		c.start(1, 2, 3)
		c.requireNoLeader(2 * logEndTimeout)
		c.start(4)
		c.write(regionalGroup, 1, 10)
		c.waitForReplicas(regionalGroup, 2, 3, 4)
	})
}

func TestS12FiveRebootedVotersTolerateOneUnresponsiveVoterButNotTwo(t *testing.T) {
	runCluster(t, 1, []int{5}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, c.listNodes())
		c.waitForReplicas(regionalGroup, c.listNodes()...)
		c.reboot(c.listNodes()...)
		c.start(1, 2, 3, 4)
		c.write(regionalGroup, 1, 10)
		c.requireRecovery()

		c.reboot(1, 3)
		older := c.copyDisk(2)
		c.write(regionalGroup, 3, 10)
		c.reboot(2, 4, 5)
		c.nodes[2].disk = older
		c.start(1, 2, 3)
		c.requireNoLeader(2 * logEndTimeout)
		c.requireRecovery()
	})
}

// The snapshot predates the group, so it has nothing to check until node 2 learns that it is an initial voter.
func TestS12SnapshotStaysSuspectForAGroupThatItDoesNotKnow(t *testing.T) {
	runCluster(t, 1, []int{3}, func(t *testing.T, c *cluster) {
		c.start()
		olderDisk, olderTopology := c.copyDisk(2), c.topology
		c.disconnect(2, 3)
		c.createGroup(regionalGroup, threeVoters)
		c.crash(3)
		c.write(regionalGroup, 3, 10)
		c.crash(1, 2)
		c.network.ResetConnections("node2")
		c.network.Heal()
		c.nodes[2].disk = olderDisk
		c.startNode(c.nodes[2], olderTopology)
		c.start(3)
		time.Sleep(2 * logEndTimeout)
		c.requireNoError(c.nodes[2].manager.SetTopology(c.topology))
		c.nodes[2].manager.ConfirmTopology()
		c.requireNoLeader(2 * diskCheckTimeout)
		c.requireRecovery()
	})
}

func TestS12MarkerExposesAnOlderDiskOfAnOnlyVoter(t *testing.T) {
	runCluster(t, 1, []int{1}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, c.listNodes())
		node, older := c.nodes[1], c.copyDisk(1)
		c.write(regionalGroup, 3, 10)
		c.crash(1)
		c.requireNoError(VerifyOnlyCopy(node.disk, "/wal", &node.marker, nil))
		testutil.ExpectError(t, VerifyOnlyCopy(older, "/wal", &node.marker, nil), "had been synced")
	})
}

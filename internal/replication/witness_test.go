package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/replication/witness"
	"regionsql/internal/topology"
	"regionsql/internal/transport/transporttest"
)

func (c *cluster) placeWitnesses(standby clusterid.NodeID, witnesses ...clusterid.NodeID) {
	placement := *c.topology.Groups[regionalGroup]
	placement.Partition = kvkey.Partition{Home: 1, Class: 1}
	placement.Standbys, placement.Witnesses = []clusterid.NodeID{standby}, witnesses
	c.publishPlacement(&placement)
}

// runWitnessedGroup has voters 1 to 3, standby 4, and witness 5. Node 6 is spare.
func runWitnessedGroup(t *testing.T, test func(*testing.T, *cluster)) {
	runCluster(t, 1, []int{3, 1, 2}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, threeVoters)
		c.placeWitnesses(4, 5)
		c.write(regionalGroup, 3, 100)
		c.waitForReports(5)
		test(t, c)
	})
}

// waitForReports waits until each of the witnesses has reported the present.
func (c *cluster) waitForReports(ids ...clusterid.NodeID) {
	c.t.Helper()
	now := time.Now().Add(time.Millisecond).UnixNano() // Earlier writes may have taken no virtual time.
	c.waitUntil("the witnesses report", 10*time.Second, func() bool {
		return !slices.ContainsFunc(ids, func(id clusterid.NodeID) bool { return c.nodes[id].witnessedClosed.Load() < now })
	})
}

func (c *cluster) describeWitness(id clusterid.NodeID) witness.LogState {
	return c.nodes[id].manager.DescribeWitnessedLogs()[regionalGroup]
}

// requireRecoverable cuts the voters off and the power of all other nodes. Their disks must then have a checkpoint and
// a log with every write through the highest reported timestamp.
func (c *cluster) requireRecoverable() {
	c.t.Helper()
	remoteNodes := c.listNodes()[len(threeVoters):]
	for id := range c.nodes {
		c.isolate(id)
	}
	c.crash(remoteNodes...)
	c.start()
	var reported, recovered hlc.Timestamp
	h, index := c.histories[regionalGroup], c.getStatus(c.topology.Groups[regionalGroup].Standbys[0], regionalGroup).DurableIndex
	for previousIndex := index + 1; previousIndex != index; {
		previousIndex = index
		for _, id := range remoteNodes {
			entries, _ := c.nodes[id].manager.ReadWitnessedLog(regionalGroup, index+1, 1000)
			for _, data := range entries {
				index++
				h.checkEntry(index, data)
			}
		}
	}
	for _, id := range remoteNodes {
		reported = max(reported, hlc.Timestamp(c.nodes[id].witnessedClosed.Load()))
		for _, r := range c.describeWitness(id).Ranges {
			h.update(func() { h.closedByIndex[r.LastIndex] = max(h.closedByIndex[r.LastIndex], r.Closed) })
			if r.LastIndex <= index {
				recovered = max(recovered, r.Closed)
			}
		}
	}
	if recovered < reported {
		c.t.Errorf("the logs continue the checkpoint to index %d, which is %v before a report", index, reported.Sub(recovered))
	}
	c.network.Heal()
}

func (h *history) checkEntry(index uint64, data []byte) {
	var timestamp hlc.Timestamp
	if data != nil {
		timestamp = hlc.Timestamp(binary.BigEndian.Uint64(data))
	}
	h.update(func() {
		if expected := h.timestampByIndex[index]; timestamp != expected {
			h.t.Errorf("witnessed entry %d has timestamp %d, expected %d", index, timestamp, expected)
		}
	})
}

func TestWitnessReportsOnlyWhatItHasSynced(t *testing.T) {
	runWitnessedGroup(t, func(t *testing.T, c *cluster) {
		c.nodes[5].witnessSyncDelay.Store(int64(time.Second))
		for range 15 {
			c.write(regionalGroup, 1, 100)
			time.Sleep(100 * time.Millisecond)
		}
		c.nodes[5].witnessSyncDelay.Store(0)
		c.requireRecoverable()
	})
}

func TestWitnessReleasesOnlyWhatTheStandbyHasMadeDurable(t *testing.T) {
	runWitnessedGroup(t, func(t *testing.T, c *cluster) {
		time.Sleep(2 * copyStateInterval)
		c.requireRecoverable()
		c.waitForReplicas(regionalGroup, 4)
		c.dropFlushedEntries(4)
		c.waitUntil("the witness releases the entries", 3*time.Second, func() bool {
			return c.describeWitness(5).GetLastRange().FirstIndex == c.getStatus(4, regionalGroup).DurableIndex+1
		})
		c.requireRecoverable()
	})
}

func TestNewWitnessStartsAtTheCheckpointOfTheStandby(t *testing.T) {
	runWitnessedGroup(t, func(t *testing.T, c *cluster) {
		c.dropFlushedEntries(4)
		c.write(regionalGroup, 3, 100)
		c.waitForReplicas(regionalGroup, 1, 2, 3, 4)
		c.dropFlushedEntries(threeVoters...)
		c.wipe(5)
		c.placeWitnesses(4, 6)
		c.waitForReports(6)
		c.requireRecoverable()
	})
}

func TestWitnessReportsNothingAfterAGapUntilACheckpointPassesIt(t *testing.T) {
	runWitnessedGroup(t, func(t *testing.T, c *cluster) {
		c.dropFlushedEntries(4)
		c.crash(4, 5)
		crashTime := time.Now().UnixNano()
		c.write(regionalGroup, 3, 100)
		c.waitForReplicas(regionalGroup, threeVoters...)
		c.dropFlushedEntries(threeVoters...)
		c.start(5)
		c.requireThroughout("the witness reports no later timestamp", 3*time.Second, func() bool {
			return c.nodes[5].witnessedClosed.Load() < crashTime
		})
		if ranges := c.describeWitness(5).Ranges; len(ranges) != 2 || ranges[1].IsContiguous {
			t.Fatalf("got ranges %+v, expected a second that is not contiguous", ranges)
		}
		c.start(4)
		c.getMachine(4, regionalGroup).refusesSnapshots.Store(true)
		c.waitUntil("the standby needs a snapshot", 5*time.Second, func() bool { return c.getStatus(4, regionalGroup).NeedsSnapshot })
		c.getMachine(4, regionalGroup).refusesSnapshots.Store(false)
		c.waitForReports(5)
		c.requireRecoverable()
	})
}

// The standby can flush, and so continue, only if the backlog comes with closed timestamps.
func TestMemoryBoundStandbyResumesWithoutASnapshot(t *testing.T) {
	for _, source := range []string{"leader", "own witness", "other witness"} {
		t.Run(source, func(t *testing.T) {
			runWitnessedGroup(t, func(t *testing.T, c *cluster) {
				witnessNode := clusterid.NodeID(5)
				if source == "own witness" {
					witnessNode = 4
				}
				c.placeWitnesses(4, witnessNode)
				standby := c.getMachine(4, regionalGroup)
				standby.isMemoryBound.Store(true)
				standby.isPaused.Store(true)
				c.write(regionalGroup, 36, 400_000)
				c.waitForReports(witnessNode)
				if status := c.getStatus(4, regionalGroup); status.AppliedIndex > 6 || status.CommittedIndex > 30 {
					t.Fatalf("the paused standby has taken the backlog: %+v", status)
				}
				if source != "leader" {
					c.dropFlushedEntries(threeVoters...)
				}
				standby.isPaused.Store(false)
				c.waitForReplicas(regionalGroup, 4)
				if count := standby.installCount.Load(); count != 0 {
					t.Errorf("the standby has installed %d snapshots", count)
				}
			})
		})
	}
}

func TestReplicaSharesTheSubscriptionOfItsWitness(t *testing.T) {
	runWitnessedGroup(t, func(t *testing.T, c *cluster) {
		c.placeWitnesses(4, 4)
		c.waitUntil("the replica cancels its own", 2*time.Second, func() bool { return c.countRemoteSources(regionalGroup, 4) == 0 })
		c.write(regionalGroup, 1, 100)
		c.getMachine(4, regionalGroup).group.NoteRead()
		time.Sleep(500 * time.Millisecond)
		initialCount := c.nodes[4].manager.GetWitnessStatistics().SyncCount
		c.requireThroughout("the replica is fresh", time.Second, c.isFresh(regionalGroup, activeLag, 4))
		if count := c.nodes[4].manager.GetWitnessStatistics().SyncCount - initialCount; count < 49 || count > 51 {
			t.Errorf("the witness synced %d times in a second, expected once per %v", count, writeCloseInterval)
		}
	})
}

func TestIdleGroupClosesFasterWhileCommitsWaitForItsExport(t *testing.T) {
	runWitnessedGroup(t, func(t *testing.T, c *cluster) {
		for range 3 { // The first call also counts as a write.
			time.Sleep(activityRetentionDuration * 2 / 3)
			c.getMachine(1, regionalGroup).group.NoteExportWait()
		}
		c.requireThroughout("the report is recent", time.Second, func() bool {
			return time.Since(time.Unix(0, c.nodes[5].witnessedClosed.Load())) <= wanRoundTrip/2+21*time.Millisecond
		})
	})
}

func TestReplacedWitnessKeepsItsLogUntilOthersHavePassedIt(t *testing.T) {
	for _, lastNode := range []clusterid.NodeID{4, 6} {
		t.Run(fmt.Sprint("last=", lastNode), func(t *testing.T) {
			runWitnessedGroup(t, func(t *testing.T, c *cluster) {
				hasLog := func() bool { return len(c.describeWitness(5).Ranges) > 0 }
				c.dropFlushedEntries(4)
				c.crash(lastNode)
				c.placeWitnesses(4, 6)
				c.crash(5)
				c.start(5)
				c.requireThroughout("node 5 has its log", 5*time.Second, hasLog)
				c.start()
				c.waitUntil("node 5 deletes its log", 5*time.Second, func() bool { return !hasLog() })
				c.requireRecoverable()
			})
		})
	}
}

func TestFencedWitnessAcceptsNothingAndIsDeletedAtRetirement(t *testing.T) {
	runWitnessedGroup(t, func(t *testing.T, c *cluster) {
		fenced := c.topology.Merge(&topology.GroupFence{Group: regionalGroup, Version: 1})
		c.requireNoError(c.nodes[5].manager.SetTopology(fenced))
		c.waitUntil("the log is fenced", time.Second, func() bool { return c.describeWitness(5).IsFenced })
		expected := c.describeWitness(5).Ranges
		c.write(regionalGroup, 3, 100)
		c.dropFlushedEntries(4)
		c.requireThroughout("the log is unchanged", 3*time.Second, func() bool {
			return slices.Equal(c.describeWitness(5).Ranges, expected)
		})
		retired := fenced.Groups[regionalGroup].Edit()
		retired.Voters = nil
		c.requireNoError(c.nodes[5].manager.SetTopology(fenced.Merge(retired)))
		if state := c.describeWitness(5); len(state.Ranges) > 0 {
			t.Errorf("the retired group still has the log %+v", state)
		}
	})
}

func TestX4RestartedNodeHasEveryGlobalEntryThatItApplied(t *testing.T) {
	runCluster(t, 1, []int{3, 1}, func(t *testing.T, c *cluster) {
		c.createGroup(clusterid.GlobalGroup, threeVoters)
		for _, id := range []clusterid.NodeID{4, 3} {
			c.nodes[id].syncDelay.Store(int64(700 * time.Millisecond))
			time.Sleep(2 * time.Second)
			c.isolate(id)
			expected := c.getStatus(id, clusterid.GlobalGroup).AppliedIndex
			c.crash(id)
			c.nodes[id].syncDelay.Store(0)
			c.start(id)
			time.Sleep(100 * time.Millisecond)
			if index := c.getStatus(id, clusterid.GlobalGroup).AppliedIndex; index < expected || expected < 5 {
				t.Errorf("node %d had applied %d entries, and has %d after its restart", id, expected, index)
			}
			c.network.Heal()
		}
	})
}

func TestWitnessesUnderRandomFaults(t *testing.T) {
	for seed := range *faultSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runCluster(t, seed, []int{3, 2, 2}, runRandomWitnessFaults) })
	}
}

func runRandomWitnessFaults(t *testing.T, c *cluster) {
	for _, id := range c.listNodes() {
		c.nodes[id].witnessSyncDelay.Store(c.random.Int64N(int64(30 * time.Millisecond)))
	}
	c.createGroup(regionalGroup, threeVoters, 6)
	c.placeWitnesses(4, 4, 6)
	ctx, stopClient := context.WithCancel(t.Context())
	var client sync.WaitGroup
	defer client.Wait()
	defer stopClient()
	client.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(43 * time.Millisecond) {
			if leader := c.findLeader(regionalGroup); leader != nil {
				leader.write(1000, 10*time.Millisecond)
			}
		}
	})
	for range 4 {
		for range 12 {
			c.injectWitnessFault()
			time.Sleep(time.Duration(c.random.Int64N(int64(1500 * time.Millisecond))))
		}
		c.requireRecoverable()
	}
	time.Sleep(5 * time.Second)
	c.waitForReplicas(regionalGroup, 4)
	c.dropFlushedEntries(4)
	c.waitForReports(c.topology.Groups[regionalGroup].Witnesses...)
	c.requireRecoverable()
}

func (c *cluster) injectWitnessFault() {
	id, fault := c.drawNode(), c.random.IntN(10)
	c.t.Logf("%s: fault %d on node %d", time.Now().Format(time.StampMilli), fault, id)
	switch fault {
	case 0:
		c.crash(id)
	case 1:
		c.crash(c.topology.Groups[regionalGroup].Witnesses...)
	case 2:
		c.isolate(id)
	case 3:
		c.network.ResetConnections(transporttest.GetHostName(id))
	case 4, 5:
		c.dropFlushedEntries(slices.DeleteFunc(c.listNodes(), func(id clusterid.NodeID) bool {
			return c.random.IntN(4) == 0 || c.nodes[id].manager == nil
		})...)
	case 6:
		order := c.random.Perm(4)
		c.placeWitnesses(4, clusterid.NodeID(4+order[0]), clusterid.NodeID(4+order[1]))
	case 7:
		if leader := c.findLeader(regionalGroup); leader != nil {
			c.crash(leader.node)
		}
	default:
		c.network.Heal()
		c.start()
	}
}

func TestExcludedGroupSendsNothingToNodesThatMissedTheExclusion(t *testing.T) {
	runWitnessedGroup(t, func(t *testing.T, c *cluster) {
		excluded := c.topology.Groups[regionalGroup].Edit()
		excluded.Partition.Class = 0
		view, expectedIndex := c.topology.Merge(excluded), c.describeWitness(5).GetLastRange().LastIndex
		for _, id := range threeVoters {
			c.requireNoError(c.nodes[id].manager.SetTopology(view))
		}
		c.write(regionalGroup, 3, 100)
		c.requireThroughout("no entry leaves the region", 3*time.Second, func() bool {
			return max(c.describeWitness(5).GetLastRange().LastIndex, c.getStatus(4, regionalGroup).CommittedIndex) == expectedIndex
		})
		c.requireNoError(errors.Join(c.nodes[4].manager.SetTopology(view), c.nodes[5].manager.SetTopology(view)))
		c.waitUntil("the copies are deleted", time.Second, func() bool {
			return len(c.describeWitness(5).Ranges) == 0 && c.getMachine(4, regionalGroup) == nil
		})
	})
}

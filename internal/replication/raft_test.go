package replication

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
)

var threeVoters = []clusterid.NodeID{1, 2, 3}

// runRegionalGroup runs test on one region whose first three nodes vote in regionalGroup.
func runRegionalGroup(t *testing.T, nodeCount int, test func(*testing.T, *cluster)) {
	runCluster(t, 1, []int{nodeCount}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, threeVoters)
		c.write(regionalGroup, 5, 10)
		test(t, c)
	})
}

func TestSingleVoterRecoversFromItsLog(t *testing.T) {
	runCluster(t, 1, []int{1}, func(t *testing.T, c *cluster) {
		groups := []clusterid.GroupID{clusterid.GlobalGroup, regionalGroup}
		for _, group := range groups {
			c.createGroup(group, []clusterid.NodeID{1})
		}
		for round := range 4 {
			for _, group := range groups {
				c.write(group, 10, 2000)
			}
			if round%2 == 1 {
				c.dropFlushedEntries(1)
				time.Sleep(time.Second)
			}
			c.crash(1)
			c.start(1)
			for _, group := range groups {
				c.waitForReplicas(group, 1)
			}
		}
		time.Sleep(5 * time.Second)
		if lead := c.getMachine(1, clusterid.GlobalGroup).getLead(); lead <= globalCloseInterval || lead > 2*globalCloseInterval {
			t.Errorf("lead = %v on a single node", lead)
		}
	})
}

func TestAcknowledgedWritesSurvivePowerLossOfAllVoters(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		for _, n := range c.nodes {
			n.syncDelay.Store(int64(3 * time.Millisecond))
		}
		for range 5 {
			c.write(regionalGroup, 20, 9000)
			c.crash(threeVoters...)
			c.start()
			c.waitForReplicas(regionalGroup, threeVoters...)
		}
	})
}

func TestRegionalFailoverTakesUnderOneSecond(t *testing.T) {
	for name, fault := range map[string]func(*cluster, ...clusterid.NodeID){"crash": (*cluster).crash, "isolate": (*cluster).isolate} {
		t.Run(name, func(t *testing.T) {
			runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
				for range 10 {
					time.Sleep(time.Duration(c.random.Int64N(int64(heartbeatInterval))))
					fault(c, 1)
					c.waitUntil("a successor commits", 900*time.Millisecond, func() bool {
						return c.getMachine(2, regionalGroup).write(1, time.Second) || c.getMachine(3, regionalGroup).write(1, time.Second)
					})
					c.network.Heal()
					c.start()
					c.waitForPlacement(regionalGroup)
				}
			})
		})
	}
}

func TestGlobalFailoverTakesUnderThreeSeconds(t *testing.T) {
	runCluster(t, 1, []int{1, 1, 1, 1, 1}, func(t *testing.T, c *cluster) {
		c.createGroup(clusterid.GlobalGroup, c.listNodes())
		c.write(clusterid.GlobalGroup, 5, 10)
		c.crash(1)
		c.waitUntil("a successor leads", 2500*time.Millisecond, func() bool { return c.findLeader(clusterid.GlobalGroup) != nil })
		c.write(clusterid.GlobalGroup, 1, 10)
	})
}

func TestLeaderCommitsWithoutItsOwnDisk(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.nodes[1].syncDelay.Store(int64(2 * time.Second))
		c.requireThroughout("writes commit on the followers' disks", 3*time.Second, func() bool {
			return c.getMachine(1, regionalGroup).write(10, 10*time.Millisecond)
		})
	})
}

func TestCommitWaitsForAQuorumOfDisks(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.nodes[1].syncDelay.Store(int64(time.Second))
		c.nodes[2].syncDelay.Store(int64(time.Second))
		if c.getMachine(1, regionalGroup).write(10, 900*time.Millisecond) {
			t.Error("a write committed with one durable copy")
		}
	})
}

func TestElectionCompletesOnSlowDisks(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.crash(1)
		c.nodes[2].syncDelay.Store(int64(300 * time.Millisecond))
		c.nodes[3].syncDelay.Store(int64(900 * time.Millisecond))
		c.write(regionalGroup, 1, 10)
	})
}

func TestSlowStateMachineKeepsTheLease(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		for _, id := range threeVoters {
			c.getMachine(id, regionalGroup).applyDelay.Store(int64(3 * time.Second))
		}
		leader := c.getMachine(1, regionalGroup)
		leader.write(10, time.Millisecond)
		c.requireThroughout("the leader has its lease", 4*time.Second, leader.group.HasLease)
	})
}

func TestLargeEntryReachesEveryReplica(t *testing.T) {
	runCluster(t, 1, []int{3, 1}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, threeVoters, 4)
		term := c.getStatus(1, regionalGroup).Term
		c.write(regionalGroup, 1, maxInflightAppendSize+1)
		c.write(regionalGroup, 3, 10)
		c.waitForReplicas(regionalGroup, 1, 2, 3, 4)
		if actual := c.getStatus(1, regionalGroup).Term; actual != term {
			t.Errorf("term = %d, expected %d", actual, term)
		}
	})
}

func TestGroupsShareLogSyncs(t *testing.T) {
	runCluster(t, 1, []int{3}, func(t *testing.T, c *cluster) {
		const groupCount, writeCount = 8, 100
		for group := range clusterid.GroupID(groupCount) {
			c.createGroup(regionalGroup+group, threeVoters)
		}
		for _, n := range c.nodes {
			n.syncDelay.Store(int64(200 * time.Microsecond))
			n.syncCount.Store(0)
		}
		var writers sync.WaitGroup
		for group := range clusterid.GroupID(groupCount) {
			writers.Go(func() {
				for range writeCount {
					if !c.getMachine(1, regionalGroup+group).write(10, time.Second) {
						t.Error("a write failed")
					}
				}
			})
		}
		writers.Wait()
		for _, n := range c.nodes {
			if count := n.syncCount.Load(); count > 2*writeCount {
				t.Errorf("node %d synced %d times for %d rounds of writes", n.id, count, writeCount)
			}
		}
	})
}

func TestStorageErrorEndsLeadership(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.nodes[1].isFull.Store(true)
		// The followers can commit this entry before the leader's log writer has run.
		c.write(regionalGroup, 1, 10)
		synctest.Wait()
		c.write(regionalGroup, 5, 10)
		if leader := c.findLeader(regionalGroup); leader.node == 1 || !c.nodes[1].hasFailed.Load() {
			t.Errorf("leader = %d, error reported = %t", leader.node, c.nodes[1].hasFailed.Load())
		}
		c.crash(1)
		c.nodes[1].isFull.Store(false)
		c.start(1)
		c.waitForPlacement(regionalGroup)
	})
}

func TestLogIsTruncatedDespiteAnIdleGroup(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		const idleGroup = regionalGroup + 1
		c.createGroup(idleGroup, threeVoters)
		c.write(regionalGroup, 100, 10_000)
		time.Sleep(maxUnflushedDuration + 2*compactionInterval)
		if c.nodes[1].manager.writer.log.CanTruncate(100) {
			t.Error("the first 100 frames are still on disk")
		}
		c.crash(threeVoters...)
		c.start()
		for _, group := range []clusterid.GroupID{regionalGroup, idleGroup} {
			c.write(group, 1, 10)
			c.waitForReplicas(group, threeVoters...)
		}
	})
}

func TestRestartedFollowerNeedsNoSnapshot(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		lastIndex := c.getStatus(1, regionalGroup).CommittedIndex
		c.crash(3)
		c.write(regionalGroup, 10, 10)
		c.requireNoError(c.nodes[1].engine.Flush())
		isCompacted := func() (result bool) {
			c.inspectGroup(1, regionalGroup, func(g *Group) { result = g.member.log.base.Index > lastIndex })
			return result
		}
		if time.Sleep(3 * compactionInterval); isCompacted() {
			t.Error("the leader dropped entries that node 3 lacks")
		}
		c.waitUntil("the leader stops waiting for node 3", maxFollowerWait, isCompacted)
	})
}

func TestFollowerCatchesUpFromSnapshot(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		member := c.getMemberID(3, regionalGroup)
		c.crash(3)
		c.write(regionalGroup, 60, 100_000)
		c.dropFlushedEntries(1, 2)
		c.start(3)
		c.crash(2)
		c.write(regionalGroup, 1, 10) // needs node 3
		c.waitForReplicas(regionalGroup, 3)
		if count := c.getMachine(3, regionalGroup).installCount.Load(); count != 1 || c.getMemberID(3, regionalGroup) != member {
			t.Errorf("installed %d snapshots, expected 1 under the same identity", count)
		}
	})
}

func TestLogIsTruncatedDespiteAGroupWithoutQuorum(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		const busyGroup = regionalGroup + 1
		c.createGroup(busyGroup, []clusterid.NodeID{1})
		c.crash(3)
		c.write(regionalGroup, 3, 10)
		c.crash(2)
		c.getMachine(1, regionalGroup).write(10, time.Millisecond) // stays uncommitted
		c.write(busyGroup, 2*maxPinnedSegmentCount, 20_000)
		c.dropFlushedEntries(1)
		time.Sleep(time.Second)
		names, err := c.nodes[1].disk.List("/wal")
		c.requireNoError(err)
		if len(names) > maxPinnedSegmentCount {
			t.Errorf("the log has %d files, expected at most %d", len(names), maxPinnedSegmentCount)
		}

		var expected, recovered uint64
		c.inspectGroup(1, regionalGroup, func(g *Group) { expected = g.member.log.getLastIndex() })
		c.crash(1)
		c.start(1)
		c.inspectGroup(1, regionalGroup, func(g *Group) { recovered = g.member.log.getLastIndex() })
		if recovered != expected {
			t.Errorf("the recovered log ends at index %d, expected %d", recovered, expected)
		}
		c.start(3)
		c.write(regionalGroup, 1, 10)
	})
}

func TestLeaderWithAStalledDiskIsReplaced(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		const stallDuration = 30 * time.Second
		c.nodes[1].syncDelay.Store(int64(stallDuration))
		c.getMachine(1, regionalGroup).applyDelay.Store(int64(stallDuration))
		c.getMachine(1, regionalGroup).write(10, time.Second)
		c.nodes[1].syncDelay.Store(0)
		c.waitUntil("node 2 serves", stallDuration/3, c.getMachine(2, regionalGroup).read)
		c.requireThroughout("node 2 serves", stallDuration/3, c.getMachine(2, regionalGroup).read)
		c.waitForPlacement(regionalGroup)
	})
}

func TestSimultaneousCampaignsDoNotSplitTheVote(t *testing.T) {
	runCluster(t, 1, []int{1, 1, 1}, func(t *testing.T, c *cluster) {
		c.createGroup(clusterid.GlobalGroup, threeVoters)
		c.write(clusterid.GlobalGroup, 5, 10)
		time.Sleep(5*time.Second + idleCloseInterval*3/4) // No entry is in flight, so the logs are equal.
		term := c.getStatus(1, clusterid.GlobalGroup).Term
		c.isolate(1)
		for _, id := range threeVoters[1:] {
			c.inspectGroup(id, clusterid.GlobalGroup, func(g *Group) { g.member.campaignAt = g.manager.readMonotonicClock() + 2*time.Second })
		}
		time.Sleep(6 * time.Second)
		if status := c.getStatus(2, clusterid.GlobalGroup); status.Term != term+1 || c.findLeader(clusterid.GlobalGroup) == nil {
			t.Errorf("term = %d, expected a leader in term %d", status.Term, term+1)
		}
	})
}

package replication

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/replication/shipping"
	"regionsql/internal/transport/link"
	"regionsql/internal/transport/transporttest"
)

// countRemoteSources returns how many subscriptions of the given nodes cross the WAN.
func (c *cluster) countRemoteSources(group clusterid.GroupID, ids ...clusterid.NodeID) (count int) {
	for _, id := range ids {
		c.inspectGroup(id, group, func(g *Group) {
			for _, source := range g.subscriber.ListSources() {
				if !g.manager.isInLocalRegion(source) {
					count++
				}
			}
		})
	}
	return count
}

// activeLag bounds the lag of a replica that has readers. It does not follow readCloseInterval, which it limits.
const activeLag = wanRoundTrip/2 + 6*time.Millisecond

// isFresh returns a condition: the closed timestamps of the given nodes lag by at most maxLag.
func (c *cluster) isFresh(group clusterid.GroupID, maxLag time.Duration, ids ...clusterid.NodeID) func() bool {
	return func() bool {
		return !slices.ContainsFunc(ids, func(id clusterid.NodeID) bool { return c.getMachine(id, group).getClosedLag() > maxLag })
	}
}

func TestRegionalLogIsRelayedInsideARegion(t *testing.T) {
	runCluster(t, 1, []int{3, 4}, func(t *testing.T, c *cluster) {
		replicas := []clusterid.NodeID{4, 5, 6, 7}
		c.createGroup(regionalGroup, threeVoters, replicas...)
		c.write(regionalGroup, 10, 10)
		c.waitForReplicas(regionalGroup, replicas...)
		time.Sleep(2 * activityRetentionDuration)
		if count := c.countRemoteSources(regionalGroup, replicas...); count != shipping.RelaysPerRegion {
			t.Errorf("the log crosses the WAN %d times", count)
		}
		idleLag := wanRoundTrip/2 + idleCloseInterval + time.Millisecond
		c.requireThroughout("idle replicas get closed timestamps", time.Second, c.isFresh(regionalGroup, idleLag, replicas...))
		c.requireThroughout("followers get closed timestamps", time.Second, c.isFresh(regionalGroup, idleLag+heartbeatInterval, 2, 3))

		c.getMachine(7, regionalGroup).group.NoteRead()
		time.Sleep(500 * time.Millisecond)
		c.requireThroughout("a read speeds up closing", time.Second, c.isFresh(regionalGroup, activeLag, replicas...))

		c.isolate(4)
		time.Sleep(time.Second)
		c.requireThroughout("the others replace their relay", time.Second, c.isFresh(regionalGroup, idleLag, 5, 6, 7))
		synctest.Wait() // The heartbeat of this instant reaches both followers, so they campaign in their order.
		c.isolate(1)
		time.Sleep(1200 * time.Millisecond)
		c.requireThroughout("the replicas follow the new leader", time.Second, c.isFresh(regionalGroup, idleLag, 5, 6, 7))
	})
}

func TestRelayReportsAReaderWithoutWaitingForItsRenewal(t *testing.T) {
	runCluster(t, 1, []int{3, 3}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, threeVoters, 4, 5, 6)
		c.write(regionalGroup, 1, 10)
		elapsed := time.Since(c.nodes[4].manager.startTime)
		time.Sleep(c.nodes[4].manager.grid.getNextTick(elapsed+2*activityRetentionDuration, shipping.RenewalInterval) + time.Millisecond - elapsed)
		c.getMachine(6, regionalGroup).group.NoteRead()
		time.Sleep(tickInterval + wanRoundTrip + idleCloseInterval)
		c.requireThroughout("a read speeds up closing", time.Second, c.isFresh(regionalGroup, activeLag, 6))
	})
}

func TestReadReplicaRecoversFromLostShipments(t *testing.T) {
	runCluster(t, 1, []int{3, 1}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, threeVoters, 4)
		for range 5 {
			c.write(regionalGroup, 30, 10)
			c.network.ResetConnections(transporttest.GetHostName(4))
			c.waitForReplicas(regionalGroup, 4)
		}
		c.wipe(4)
		c.write(regionalGroup, 30, 200_000)
		c.dropFlushedEntries(threeVoters...)
		c.write(regionalGroup, 3, 10)
		c.start(4)
		c.waitForReplicas(regionalGroup, 4)
		if count := c.getMachine(4, regionalGroup).installCount.Load(); count != 1 {
			t.Errorf("installed %d snapshots, expected 1", count)
		}
	})
}

func TestDeposedLeaderIgnoresShipments(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.isolate(1)
		expected := c.getStatus(1, regionalGroup).CommittedIndex
		c.inspectGroup(1, regionalGroup, func(g *Group) {
			g.handleEntryBatch(2, &shipping.EntryBatch{
				PreviousIndex: expected, Entries: [][]byte{nil}, Header: shipping.Header{Leader: 2, LeaderTerm: g.leaderTerm + 1},
			})
		})
		if actual := c.getStatus(1, regionalGroup).CommittedIndex; actual != expected {
			t.Errorf("committed index = %d, expected %d", actual, expected)
		}
	})
}

func runGlobalGroup(t *testing.T, test func(*testing.T, *cluster)) {
	runCluster(t, 1, []int{1, 1, 3}, func(t *testing.T, c *cluster) {
		c.nodes[1].skew, c.nodes[5].skew = -20*time.Millisecond, 20*time.Millisecond
		c.createGroup(clusterid.GlobalGroup, threeVoters)
		time.Sleep(5 * time.Second)
		test(t, c)
	})
}

func TestLateSnapshotDoesNotInterruptALeader(t *testing.T) {
	runGlobalGroup(t, func(t *testing.T, c *cluster) {
		isAborted := false
		c.inspectGroup(1, clusterid.GlobalGroup, func(g *Group) { g.queueInstall(&installation{index: 1, abort: func() { isAborted = true }}) })
		c.requireThroughout("node 1 leads", time.Second, c.getMachine(1, clusterid.GlobalGroup).read)
		if !isAborted {
			t.Error("the snapshot was not discarded")
		}
	})
}

func TestLeadCoversHealthyReplicasOnly(t *testing.T) {
	runGlobalGroup(t, func(t *testing.T, c *cluster) {
		const minLag = wanRoundTrip*3/2 + 40*time.Millisecond
		isLeadTight := func() bool { return c.getMachine(1, clusterid.GlobalGroup).getLead() < minLag+2*globalCloseInterval }
		c.requireThroughout("every replica is closed ahead of its clock", 2*time.Second, c.isFresh(clusterid.GlobalGroup, 0, c.listNodes()...))
		c.isolate(3, 4, 5)
		c.requireThroughout("a region that is cut off does not count", 3*time.Second, isLeadTight)
		c.network.Heal()
		c.requireThroughout("a region that catches up does not count", 4*time.Second, isLeadTight)
		c.requireThroughout("the region counts again", time.Second, c.isFresh(clusterid.GlobalGroup, 0, c.listNodes()...))
	})
}

func TestGlobalLogSurvivesTheLossOfEitherRelay(t *testing.T) {
	runGlobalGroup(t, func(t *testing.T, c *cluster) {
		if count := c.countRemoteSources(clusterid.GlobalGroup, 3, 4, 5); count != 1 {
			t.Errorf("%d subscriptions cross the WAN besides the voter's appends, expected 1", count)
		}
		for failed, other := range map[clusterid.NodeID]clusterid.NodeID{3: 4, 4: 3} {
			c.isolate(failed)
			c.requireThroughout("the other nodes never wait", 2*time.Second, c.isFresh(clusterid.GlobalGroup, 0, other, 5))
			c.network.Heal()
			time.Sleep(3 * time.Second)
		}
	})
}

func TestGlobalQuorumToleratesPacketLoss(t *testing.T) {
	runGlobalGroup(t, func(t *testing.T, c *cluster) {
		c.crash(3, 4, 5) // every commit now needs node 2
		setLoss := func(conditions *link.Conditions) { conditions.Loss = 0.01 }
		c.network.UpdateConditions("node1", "node2", setLoss)
		c.network.UpdateConditions("node2", "node1", setLoss)
		const writeCount = 1000
		slowCount := 0
		for range writeCount {
			if !c.getMachine(1, clusterid.GlobalGroup).write(1, wanRoundTrip+globalCloseInterval) {
				slowCount++
			}
		}
		t.Logf("%d of %d commits waited for a retransmission", slowCount, writeCount)
		if slowCount > writeCount/25 {
			t.Fail()
		}
	})
}

func TestSnapshotComesFromANeighbourWhileRelaysAreBusy(t *testing.T) {
	runCluster(t, 1, []int{1, 1, 4}, func(t *testing.T, c *cluster) {
		c.createGroup(clusterid.GlobalGroup, threeVoters)
		c.wipe(6)
		c.write(clusterid.GlobalGroup, 30, 200_000)
		c.waitForReplicas(clusterid.GlobalGroup, 1, 2, 3, 4, 5)
		c.dropFlushedEntries(1, 2, 3, 4, 5)
		for _, id := range []clusterid.NodeID{1, 2, 3, 4} {
			c.inspectGroup(id, clusterid.GlobalGroup, func(g *Group) {
				for transfer := range uint64(maxExportCount) {
					g.manager.snapshots.exports[transfer] = make(chan chunkRequest)
				}
			})
		}
		c.start(6)
		c.waitUntil("node 6 has a snapshot", 2*time.Minute, func() bool { return c.getMachine(6, clusterid.GlobalGroup).installCount.Load() > 0 })
		c.waitForReplicas(clusterid.GlobalGroup, 6)
	})
}

func TestStalledGlobalLogDrawsFewSubscriptionsFromARegion(t *testing.T) {
	runCluster(t, 1, []int{1, 1, 10}, func(t *testing.T, c *cluster) {
		c.createGroup(clusterid.GlobalGroup, threeVoters)
		time.Sleep(5 * time.Second)
		c.disconnect(1, 2)
		c.disconnect(1, 3)
		c.disconnect(2, 3)
		c.requireThroughout("only the first five replicas leave the region", 10*time.Second, func() bool {
			return c.countRemoteSources(clusterid.GlobalGroup, 8, 9, 10, 11, 12) == 0
		})
		c.network.Heal()
		c.waitUntil("every replica is fresh", 15*time.Second, c.isFresh(clusterid.GlobalGroup, 0, c.listNodes()...))
	})
}

// A candidate that crashes before its term is durable does not depose the leader of the previous term.
func TestTermWithoutALeaderDoesNotHideTheCurrentLeader(t *testing.T) {
	var g Group
	g.observeLeader(1, 2)
	g.observeLeader(0, 3)
	if g.observeLeader(1, 2); g.Leader() != 1 || g.leaderTerm != 2 {
		t.Errorf("leader %d in term %d, expected 1 in term 2", g.Leader(), g.leaderTerm)
	}
}

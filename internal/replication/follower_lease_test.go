package replication

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport/transporttest"
)

// leaseReader uses the follower lease of one node every millisecond, and checks it each time.
type leaseReader struct {
	cluster *cluster
	node    clusterid.NodeID
	clock   *hlc.Clock
	isValid atomic.Bool
}

// runLeaseCluster runs test once nodes 2 and 3 hold leases of node 1. Node 4 is a read replica.
func runLeaseCluster(t *testing.T, maxOffset time.Duration, test func(*testing.T, *cluster, *leaseReader)) {
	runCluster(t, 1, []int{4}, func(t *testing.T, c *cluster) {
		c.maxOffset = maxOffset
		c.createGroup(regionalGroup, threeVoters, 4)
		var reader *leaseReader
		for _, node := range threeVoters[1:] {
			reader = &leaseReader{cluster: c, node: node, clock: hlc.NewClock(maxOffset)}
			go ctxtime.RunEachTick(t.Context(), nil, time.Millisecond, reader.checkLease)
			c.waitUntil("the follower has a lease", time.Second, reader.isValid.Load)
		}
		test(t, c, reader)
	})
}

// checkLease requires a valid lease to cover every entry that is acknowledged, closed anywhere, or below its Through.
func (r *leaseReader) checkLease() {
	machine, h := r.cluster.getMachine(r.node, regionalGroup), r.cluster.histories[regionalGroup]
	if machine == nil {
		return
	}
	h.update(func() {
		lease := machine.group.GetFollowerLease()
		// The clocks agree, so the lowest possible uncertainty limit is the present.
		r.isValid.Store(lease != nil && r.clock.Now().Sub(lease.Through) < protocol.GetCommitWait(r.clock.MaxOffset()))
		if !r.isValid.Load() {
			return
		}
		nextIndex := lease.FirstIndex + uint64(len(lease.Entries))
		requiredThrough := lease.Through
		for _, closed := range h.closedByIndex {
			requiredThrough = max(requiredThrough, closed)
		}
		for index, timestamp := range h.timestampByIndex {
			if index >= nextIndex && (index <= h.acknowledgedIndex || timestamp <= requiredThrough) && !h.t.Failed() {
				h.t.Errorf("node %d has a valid lease without entry %d", r.node, index)
			}
		}
	})
}

// measureWrites writes every 10 ms for duration, and returns the latencies that exceed 20 ms.
func (c *cluster) measureWrites(duration time.Duration) (stalls []time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		startedAt := time.Now()
		if c.write(regionalGroup, 1, 10); time.Since(startedAt) > 20*time.Millisecond {
			stalls = append(stalls, time.Since(startedAt))
		}
	}
	return stalls
}

func TestS26UnreachableHolderStallsWritesOnceUntilItsLeaseEnds(t *testing.T) {
	runLeaseCluster(t, maxClockOffset, func(t *testing.T, c *cluster, reader *leaseReader) {
		c.isolate(3)
		if stalls := c.measureWrites(2 * time.Second); len(stalls) != 1 || stalls[0] > 150*time.Millisecond {
			t.Errorf("got the stalls %v, expected one of at most 150 ms", stalls)
		}
		c.network.Heal()
		c.waitUntil("the follower has a lease again", 5*time.Second, reader.isValid.Load)
	})
}

func TestLeaderSyncsOncePerTickWhileAQuorumHoldsLeases(t *testing.T) {
	runLeaseCluster(t, maxClockOffset, func(t *testing.T, c *cluster, _ *leaseReader) {
		const duration = time.Second
		leader := &c.nodes[1].marker.sequence
		initialSequence := leader.Load()
		if stalls := c.measureWrites(duration); len(stalls) > 0 {
			t.Errorf("got the stalls %v, expected none", stalls)
		}
		expectedCount := uint64(duration / tickInterval)
		if syncCount := leader.Load() - initialSequence; syncCount < expectedCount-1 || syncCount > expectedCount+5 {
			t.Errorf("the leader synced %d times, expected about %d", syncCount, expectedCount)
		}
		c.nodes[3].syncDelay.Store(int64(time.Second))
		for range 3 {
			startedAt := time.Now()
			if c.write(regionalGroup, 1, 10); time.Since(startedAt) > 110*time.Millisecond {
				t.Errorf("a write took %v with a stalled holder, expected at most 110 ms", time.Since(startedAt))
			}
		}
		c.nodes[3].syncDelay.Store(0)
	})
}

func TestDrainedHolderStopsWithoutStallingWrites(t *testing.T) {
	runLeaseCluster(t, maxClockOffset, func(t *testing.T, c *cluster, _ *leaseReader) {
		if err := c.nodes[3].manager.Drain(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.isolate(3)
		if stalls := c.measureWrites(time.Second); len(stalls) > 0 {
			t.Errorf("got the stalls %v, expected none", stalls)
		}
	})
}

func TestS26SlowFollowerLosesItsLease(t *testing.T) {
	faults := map[string]func(*cluster){
		"disk": func(c *cluster) { c.nodes[3].syncDelay.Store(int64(60 * time.Millisecond)) },
		"network": func(c *cluster) {
			c.network.SetRoundTrip(transporttest.GetHostName(1), transporttest.GetHostName(3), 60*time.Millisecond)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runLeaseCluster(t, maxClockOffset, func(t *testing.T, c *cluster, _ *leaseReader) {
				injectFault(c)
				c.measureWrites(500 * time.Millisecond)
				if stalls := c.measureWrites(3 * time.Second); len(stalls) > 0 {
					t.Errorf("writes still wait for the slow follower: %v", stalls)
				}
			})
		})
	}
}

func TestS26NoLeaseIsGrantedIfItWouldStallWritesForASecond(t *testing.T) {
	runCluster(t, 1, []int{3}, func(t *testing.T, c *cluster) {
		c.maxOffset = time.Second
		c.createGroup(regionalGroup, threeVoters)
		follower := c.getMachine(2, regionalGroup).group
		c.requireThroughout("the follower has no lease", time.Second, func() bool { return follower.GetFollowerLease() == nil })
	})
}

// With this clock bound a follower lease outlasts an election.
const longLeaseClockOffset = 700 * time.Millisecond

func TestS26NewLeaderWaitsForTheLeasesOfItsPredecessor(t *testing.T) {
	runLeaseCluster(t, longLeaseClockOffset, func(t *testing.T, c *cluster, _ *leaseReader) {
		c.crash(1)
		c.waitUntil("a new leader serves", 5*time.Second, func() bool { return c.findLeader(regionalGroup) != nil })
		leader := c.findLeader(regionalGroup)
		c.inspectGroup(leader.node, regionalGroup, func(g *Group) {
			// The predecessor may have granted up to the floor, on a faster clock.
			if wait := leader.clock.Now().Sub(g.getLeadership().floor); wait < protocol.GetCommitWait(leader.clock.MaxOffset()) {
				t.Errorf("the new leader serves %v above its floor", wait)
			}
		})
	})
}

func TestS26TransferWaitsForTheLeases(t *testing.T) {
	runLeaseCluster(t, longLeaseClockOffset, func(t *testing.T, c *cluster, _ *leaseReader) {
		time.Sleep(2 * stabilizationDelay)
		c.isolate(3)
		c.moveGroup(regionalGroup, []clusterid.NodeID{2, 1, 3}, 4)
		c.waitUntil("node 2 leads", 5*time.Second, c.getMachine(2, regionalGroup).read)
		c.measureWrites(100 * time.Millisecond)
	})
}

func TestS26LeaseOutlastsTheMembership(t *testing.T) {
	runLeaseCluster(t, longLeaseClockOffset, func(t *testing.T, c *cluster, _ *leaseReader) {
		time.Sleep(2 * stabilizationDelay)
		removed := c.getMemberID(3, regionalGroup)
		c.isolate(3)
		c.inspectGroup(1, regionalGroup, func(g *Group) { g.getLeadership().removeFollower(removed) })
		c.measureWrites(100 * time.Millisecond)
	})
}

func TestReplacementOfALeaseHolderStallsNoWriteForLong(t *testing.T) {
	runLeaseCluster(t, maxClockOffset, func(t *testing.T, c *cluster, _ *leaseReader) {
		c.moveGroup(regionalGroup, []clusterid.NodeID{1, 2, 4})
		if stalls := c.measureWrites(3 * time.Second); len(stalls) > 1 || slices.Max(append(stalls, 0)) > 150*time.Millisecond {
			t.Errorf("got the stalls %v", stalls)
		}
		c.waitForPlacement(regionalGroup)
	})
}

func TestS26FollowerRefusesAGrantBeyondItsLog(t *testing.T) {
	runLeaseCluster(t, maxClockOffset, func(t *testing.T, c *cluster, _ *leaseReader) {
		c.inspectGroup(3, regionalGroup, func(g *Group) {
			grant := &leaseGrant{term: g.member.log.hardState.Term}
			grant.proposed.Index, grant.proposed.Timestamp = g.member.log.getLastIndex()+1, g.manager.config.Clock.Now()
			if g.member.handleLeaseGrant(grant); g.GetFollowerLease().Through == grant.proposed.Timestamp {
				t.Error("the follower has accepted the grant of a batch that it lacks")
			}
		})
	})
}

// The leader stops renewing the lease, but still relies on the acknowledgements of its holder.
func TestS26LeaseCoversEntriesAfterTheLastGrant(t *testing.T) {
	runLeaseCluster(t, maxClockOffset, func(t *testing.T, c *cluster, _ *leaseReader) {
		holder := c.getMemberID(3, regionalGroup)
		c.inspectGroup(1, regionalGroup, func(g *Group) { g.getLeadership().getFollower(holder).lease.suspendedUntil = time.Hour })
		c.measureWrites(100 * time.Millisecond)
	})
}

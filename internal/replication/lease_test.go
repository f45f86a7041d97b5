package replication

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/transport/link"
	"regionsql/internal/transport/transporttest"
)

// requireSingleLease writes through any leader and reads on all replicas for duration. The history
// reports a read that misses an acknowledged write.
func (c *cluster) requireSingleLease(duration time.Duration) {
	c.t.Helper()
	c.requireThroughout("at most one replica has the lease", duration, func() bool {
		// A transfer takes no virtual time, so it could otherwise happen between two of the reads.
		synctest.Wait()
		leaseCount := 0
		for id := range c.nodes {
			if machine := c.getMachine(id, regionalGroup); machine != nil && machine.read() {
				leaseCount++
				defer machine.write(1, 2*time.Millisecond)
			}
		}
		return leaseCount <= 1
	})
}

func TestS3IsolatedLeaderStopsServingAndClosing(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		leader := c.getMachine(1, regionalGroup)
		leaseEnd := leader.clock.Now().Add(regionalSupportDuration)
		c.isolate(1)
		time.Sleep(regionalSupportDuration)
		c.requireThroughout("the isolated leader refuses reads", time.Second, func() bool { return !leader.read() })
		if _, closed := leader.getProgress(); closed > leaseEnd {
			t.Errorf("closed %v past the end of the lease", closed.Sub(leaseEnd))
		}
	})
}

func TestS3LeaseIsTimedFromTheRequest(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		for _, follower := range threeVoters[1:] {
			c.network.UpdateConditions(transporttest.GetHostName(follower), transporttest.GetHostName(1),
				func(conditions *link.Conditions) { conditions.Delay = 300 * time.Millisecond })
		}
		time.Sleep(2 * time.Second)
		c.waitUntil("the leader has its lease", time.Second, c.getMachine(1, regionalGroup).read)
		c.block(1, 2)
		c.block(1, 3)
		c.requireSingleLease(2 * time.Second)
	})
}

func TestS3VoterWithholdsItsVoteDuringALease(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.waitForReplicas(regionalGroup, threeVoters...)
		c.disconnect(1, 3)
		c.requireThroughout("node 3 is not elected", 3*time.Second, func() bool { return c.getStatus(3, regionalGroup).Role == RoleFollower })
	})
}

func TestS3VoterWithholdsItsVoteAcrossRestart(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.waitForReplicas(regionalGroup, threeVoters...)
		c.disconnect(1, 3)
		time.Sleep(2 * time.Second)
		c.disconnect(1, 2)
		c.crash(2)
		c.clearCeiling(2) // The wait for it would hide a missing wait for the lease.
		c.start(2)
		// The wait for node 1's check result on the disk would hide a missing wait for the lease.
		c.inspectGroup(2, regionalGroup, func(g *Group) { g.member.isVerified = true })
		c.requireThroughout("no election ends during the lease", time.Second, func() bool {
			hasSuccessor := c.getStatus(2, regionalGroup).Role == RoleLeader || c.getStatus(3, regionalGroup).Role == RoleLeader
			return !hasSuccessor || !c.getMachine(1, regionalGroup).read()
		})
	})
}

// runWithFastLeaderClock runs test with E = 500 ms and the leader's clock 450 ms ahead.
func runWithFastLeaderClock(t *testing.T, test func(*testing.T, *cluster)) {
	runCluster(t, 1, []int{3}, func(t *testing.T, c *cluster) {
		c.maxOffset, c.nodes[1].skew = 500*time.Millisecond, 450*time.Millisecond
		c.createGroup(regionalGroup, threeVoters)
		test(t, c)
	})
}

// replaceIsolatedLeader isolates node 1, and writes through its successor. The history compares the successor's clock
// and writes with node 1's reads and closed timestamps.
func replaceIsolatedLeader(_ *testing.T, c *cluster) {
	c.isolate(1)
	c.waitUntil("a successor serves", 2*time.Second, func() bool {
		leader := c.findLeader(regionalGroup)
		return leader != nil && leader.node != 1
	})
	c.write(regionalGroup, 1, 10)
}

func TestS3NewLeaderWritesAbovePredecessor(t *testing.T) {
	runWithFastLeaderClock(t, replaceIsolatedLeader)
}

// With this E a group has no follower leases, so no wait for those (S26) outlasts the clock offset.
func TestS3FloorOutlastsAFastClockWithoutFollowerLeases(t *testing.T) {
	runCluster(t, 1, []int{3}, func(t *testing.T, c *cluster) {
		c.maxOffset, c.nodes[1].skew = maxFollowerLeaseDuration, maxFollowerLeaseDuration-50*time.Millisecond
		c.createGroup(regionalGroup, threeVoters)
		replaceIsolatedLeader(t, c)
	})
}

func TestS3PlannedTransferSkipsTheClockWait(t *testing.T) {
	runWithFastLeaderClock(t, func(t *testing.T, c *cluster) {
		var drain sync.WaitGroup
		defer drain.Wait()
		drain.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if err := c.nodes[1].manager.Drain(ctx); err != nil {
				t.Error(err)
			}
		})
		c.requireSingleLease(3 * tickInterval)
		c.requireThroughout("node 2 leads", 5*time.Second, c.getMachine(2, regionalGroup).read)
	})
}

func TestS3FailedTransferNeverResumesTheLease(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(2 * stabilizationDelay)
		term := c.getStatus(1, regionalGroup).Term
		c.block(1, 2) // delays the request to campaign
		c.moveGroup(regionalGroup, []clusterid.NodeID{2, 1, 3})
		c.waitUntil("node 1 gives up its lease", time.Second, func() bool { return c.findLeader(regionalGroup) == nil })
		c.write(regionalGroup, 1, 10)
		if c.getStatus(1, regionalGroup).Term == term {
			t.Errorf("term %d serves again after its transfer", term)
		}
		c.network.Heal()
		c.requireSingleLease(3 * time.Second)
		c.waitForPlacement(regionalGroup)
	})
}

// By default chrony slews a monotonic clock by up to 1/12. The worst case is a slow leader and fast voters.
func TestS3LeaseEndsBeforeAnElectionWhenClocksAreSlewed(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		c.waitForReplicas(regionalGroup, threeVoters...)
		synctest.Wait()
		c.isolate(1)
		var heartbeatAt time.Time
		c.inspectGroup(2, regionalGroup, func(g *Group) {
			heartbeatAt = g.manager.startTime.Add(g.member.supportUntil - regionalSupportDuration)
		})
		c.waitUntil("the lease ends", time.Second, func() bool { return !c.getMachine(1, regionalGroup).read() })
		leaseEnd := time.Since(heartbeatAt) * 12 / 11
		c.waitUntil("node 2 is elected", time.Second, func() bool { return c.getStatus(2, regionalGroup).Leader == 2 })
		if election := time.Since(heartbeatAt) * 12 / 13; election < leaseEnd {
			t.Errorf("an election after %v precedes the end of the lease after %v", election, leaseEnd)
		}
	})
}

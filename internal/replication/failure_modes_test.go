package replication

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
)

// docs/failure-modes.md describes each scenario. The histories check that no closed
// timestamp regresses, that no write lands below one, and that leases exclude each other.

func TestLeaseChangesWithApplyLagAndSlowDisks(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		for _, voters := range [][]clusterid.NodeID{{2, 3, 1}, {3, 1, 2}, {1, 2, 3}, {3, 2, 1}} {
			c.nodes[voters[0]].syncDelay.Store(int64(100 * time.Millisecond))
			c.getMachine(voters[0], regionalGroup).applyDelay.Store(int64(3 * time.Second))
			c.write(regionalGroup, 1, 10)
			c.moveGroup(regionalGroup, voters)
			c.write(regionalGroup, 20, 10)
			c.waitUntil("the lease has moved", 30*time.Second, c.getMachine(voters[0], regionalGroup).group.HasLease)
		}
		c.waitForReplicas(regionalGroup, threeVoters...)
	})
}

func TestClosedTimestampAdvancesDuringMembershipChangeWithStalledFollower(t *testing.T) {
	runRegionalGroup(t, 4, func(t *testing.T, c *cluster) {
		c.getMachine(2, regionalGroup).applyDelay.Store(int64(8 * time.Second))
		c.nodes[3].syncDelay.Store(int64(100 * time.Millisecond))
		c.moveGroup(regionalGroup, []clusterid.NodeID{1, 2, 4})
		for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
			c.write(regionalGroup, 1, 10)
			if lag := c.getMachine(1, regionalGroup).getClosedLag(); lag > time.Second {
				t.Fatalf("writes commit, but the closed timestamp lags by %v", lag)
			}
		}
		c.waitForPlacement(regionalGroup)
	})
}

func TestS3ThirdLeaderWritesAboveFirstLeader(t *testing.T) {
	runWithFastLeaderClock(t, func(t *testing.T, c *cluster) {
		c.moveGroup(regionalGroup, []clusterid.NodeID{2, 3, 1})
		c.waitUntil("node 2 has the lease", 30*time.Second, func() bool {
			c.getMachine(1, regionalGroup).read()
			return c.getMachine(2, regionalGroup).group.HasLease()
		})
		c.crash(2)
		c.moveGroup(regionalGroup, []clusterid.NodeID{3, 2, 1})
		c.waitUntil("node 3 serves", 30*time.Second, c.getMachine(3, regionalGroup).read)
		c.write(regionalGroup, 1, 10)
	})
}

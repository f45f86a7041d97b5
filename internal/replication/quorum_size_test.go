package replication

import (
	"fmt"
	"testing"
	"time"

	"regionsql/internal/clusterid"
)

// With three voters, two disks would acknowledge a commit of a group that must survive the loss of two.
func TestRejoiningVotersNeverShrinkTheQuorum(t *testing.T) {
	runCluster(t, 1, []int{5}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, []clusterid.NodeID{1, 2, 3, 4, 5})
		c.wipe(4)
		c.wipe(5)
		time.Sleep(2 * memberLivenessTimeout)
		c.start(4, 5)
		for _, id := range []clusterid.NodeID{4, 5} {
			c.nodes[id].syncDelay.Store(int64(500 * time.Millisecond)) // It delays the promotions.
		}
		c.requireThroughout("the group has at least 4 voters", 5*time.Second, func() bool {
			return len(c.getStatus(1, regionalGroup).Voters) >= 4
		})
		c.waitForPlacement(regionalGroup)
	})
}

func TestVoterRejoinsAfterAnotherFailedWhileRejoining(t *testing.T) {
	for group, voters := range map[clusterid.GroupID][]clusterid.NodeID{
		regionalGroup: {1, 2, 3, 4, 5}, clusterid.GlobalGroup: {1, 2, 3, 4, 5, 6, 7},
	} {
		t.Run(fmt.Sprintf("%d voters", len(voters)), func(t *testing.T) { checkRejoinAfterFailure(t, group, voters) })
	}
}

func checkRejoinAfterFailure(t *testing.T, group clusterid.GroupID, voters []clusterid.NodeID) {
	runCluster(t, 1, []int{len(voters)}, func(t *testing.T, c *cluster) {
		countVoters := func() int { return len(c.getStatus(1, group).Voters) }
		c.createGroup(group, voters)
		c.wipe(5)
		time.Sleep(2 * memberLivenessTimeout)
		c.start(5)
		c.nodes[5].syncDelay.Store(int64(500 * time.Millisecond)) // It delays the promotion.
		c.waitUntil("the old identity of node 5 is removed", 5*time.Second, func() bool {
			return countVoters() < len(voters)
		})
		c.crash(5)
		c.wipe(4)
		c.start(4)
		c.requireThroughout("at most one voter is missing", 5*time.Second, func() bool {
			return countVoters() >= len(voters)-1
		})
		if role := c.getStatus(4, group).Role; role != RoleFollower || countVoters() != len(voters)-1 {
			t.Errorf("node 4 is a %s and group %d has %d voters, expected a follower and %d",
				role, group, countVoters(), len(voters)-1)
		}
	})
}

func TestVoterIsNotRemovedJustAfterOthersHaveFailed(t *testing.T) {
	runCluster(t, 1, []int{5}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, []clusterid.NodeID{1, 2, 3, 4, 5})
		time.Sleep(2 * stabilizationDelay)
		c.crash(4, 5)
		c.moveGroup(regionalGroup, []clusterid.NodeID{1, 3, 4, 5})
		time.Sleep(5 * time.Second)
		c.write(regionalGroup, 1, 10)
	})
}

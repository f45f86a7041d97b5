package replication

import (
	"testing"
	"time"

	"regionsql/internal/kv"
)

// With three voters, two disks would acknowledge a commit of a group that must survive the loss of two.
func TestRejoiningVotersNeverShrinkTheQuorum(t *testing.T) {
	runCluster(t, 1, []int{5}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, []kv.NodeID{1, 2, 3, 4, 5})
		c.wipe(4)
		c.wipe(5)
		time.Sleep(2 * memberLivenessTimeout)
		c.start(4, 5)
		for _, id := range []kv.NodeID{4, 5} {
			c.nodes[id].syncDelay.Store(int64(500 * time.Millisecond)) // It delays the promotions.
		}
		c.requireThroughout("the group has at least 4 voters", 5*time.Second, func() bool {
			return len(c.getStatus(1, regionalGroup).Voters) >= 4
		})
		c.waitForPlacement(regionalGroup)
	})
}

func TestVoterIsNotRemovedJustAfterOthersHaveFailed(t *testing.T) {
	runCluster(t, 1, []int{5}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, []kv.NodeID{1, 2, 3, 4, 5})
		time.Sleep(2 * stabilizationDelay)
		c.crash(4, 5)
		c.moveGroup(regionalGroup, []kv.NodeID{1, 3, 4, 5})
		time.Sleep(5 * time.Second)
		c.write(regionalGroup, 1, 10)
	})
}

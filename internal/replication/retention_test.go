package replication

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
)

// requireGlobalCatchUpFromTheLog kills the global leader, flushes a backlog on the others, and then calls disturb.
func requireGlobalCatchUpFromTheLog(t *testing.T, disturb func(c *cluster, survivors []clusterid.NodeID)) {
	runCluster(t, 1, []int{1, 1, 1}, func(t *testing.T, c *cluster) {
		survivors := []clusterid.NodeID{2, 3}
		c.createGroup(clusterid.GlobalGroup, threeVoters)
		c.write(clusterid.GlobalGroup, 5, 10)
		lastIndex := c.getStatus(1, clusterid.GlobalGroup).CommittedIndex
		c.crash(1)
		c.write(clusterid.GlobalGroup, 5, 10_000)
		time.Sleep(maxUnflushedDuration + maxFollowerWait + 2*compactionInterval)
		disturb(c, survivors)
		time.Sleep(3 * compactionInterval)
		for _, id := range survivors {
			c.inspectGroup(id, clusterid.GlobalGroup, func(g *Group) {
				if base := g.member.log.base.Index; base > lastIndex {
					t.Errorf("node %d dropped the entries through %d, but node 1 has only %d", id, base, lastIndex)
				}
			})
		}

		c.start(1)
		c.write(clusterid.GlobalGroup, 1, 10)
		c.waitForReplicas(clusterid.GlobalGroup, threeVoters...)
		if count := c.getMachine(1, clusterid.GlobalGroup).installCount.Load(); count != 0 {
			t.Errorf("node 1 installed %d snapshots, expected none", count)
		}
		c.waitForGlobalCompaction(lastIndex, 3*compactionInterval, survivors)
	})
}

func (c *cluster) waitForGlobalCompaction(index uint64, timeout time.Duration, ids []clusterid.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		c.waitUntil("the global log is compacted", timeout, func() (isCompacted bool) {
			c.inspectGroup(id, clusterid.GlobalGroup, func(g *Group) { isCompacted = g.member.log.base.Index > index })
			return isCompacted
		})
	}
}

func TestEveryGlobalVoterKeepsTheLogForAnAbsentOne(t *testing.T) {
	requireGlobalCatchUpFromTheLog(t, func(*cluster, []clusterid.NodeID) {})
}

func TestRestartedGlobalVotersKeepTheLogForAnAbsentOne(t *testing.T) {
	requireGlobalCatchUpFromTheLog(t, func(c *cluster, survivors []clusterid.NodeID) {
		c.crash(survivors...)
		c.start(survivors...)
	})
}

func TestGlobalLogIsCompactedOnceAVoterStaysAbsent(t *testing.T) {
	runCluster(t, 1, []int{1, 1, 1}, func(t *testing.T, c *cluster) {
		c.createGroup(clusterid.GlobalGroup, threeVoters)
		c.write(clusterid.GlobalGroup, 1, 10)
		c.crash(3)
		c.write(clusterid.GlobalGroup, 1, 10)
		lastIndex := c.getStatus(1, clusterid.GlobalGroup).CommittedIndex
		time.Sleep(maxUnflushedDuration + maxGlobalFollowerWait)
		c.waitForGlobalCompaction(lastIndex, 3*compactionInterval, []clusterid.NodeID{1, 2})
	})
}

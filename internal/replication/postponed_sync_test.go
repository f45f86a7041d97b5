package replication

import (
	"fmt"
	"testing"
	"time"

	"regionsql/internal/clusterid"
)

func (c *cluster) hasPostponedEntries(id clusterid.NodeID) (hasEntries bool) {
	c.inspectGroup(id, regionalGroup, func(g *Group) { hasEntries = g.manager.writer.postponedSize > 0 })
	return hasEntries
}

// crashAfterCommitWithoutHolder commits an entry that node 3 lacks, so only the disk of node 1 has it for the next election.
func crashAfterCommitWithoutHolder(c *cluster) {
	c.nodes[3].syncDelay.Store(int64(time.Second))
	c.write(regionalGroup, 1, 10)
	c.crash(1, 2, 3, 4)
	c.nodes[1].syncDelay.Store(0)
	c.nodes[3].syncDelay.Store(0)
	c.start(1, 3)
	c.write(regionalGroup, 1, 10)
	c.start(2, 4)
}

// The history of the cluster fails the test if a replica applies another entry at the index of an acknowledged one.
// With a small clock bound, the lease of a stalled holder expires before the tick at which the leader syncs.
func TestS12PowerLossKeepsCommitsWhoseSyncTheLeaderHasPostponed(t *testing.T) {
	for name, injectFault := range map[string]func(*cluster){
		"the leader":                func(c *cluster) { c.reboot(1); c.start(1) },
		"all nodes":                 func(c *cluster) { c.reboot(1, 2, 3, 4); c.start(1, 2, 3, 4) },
		"the leader and a follower": func(c *cluster) { c.reboot(1, 2); c.start(1, 2) },
		"all, and a follower loses its disk": func(c *cluster) {
			c.reboot(1, 2, 3, 4)
			c.wipe(2)
			c.start(1, 2, 3, 4)
		},
		"all, and a follower returns late": func(c *cluster) {
			c.crash(1, 2, 3, 4)
			c.start(1, 3)
			c.write(regionalGroup, 1, 10)
			c.start(2, 4)
		},
		"all, after the leader has committed without a holder": crashAfterCommitWithoutHolder,
		// The leader's sync outlasts the holder's lease, wherever the write lies between two ticks.
		"all, after a leader with a slow disk has committed without a holder": func(c *cluster) {
			c.nodes[1].syncDelay.Store(int64(100 * time.Millisecond))
			c.dropsUnsyncedData = true
			crashAfterCommitWithoutHolder(c)
		},
	} {
		for _, isFlushed := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/flushed=%t", name, isFlushed), func(t *testing.T) {
				runLeaseCluster(t, 2*time.Millisecond, func(t *testing.T, c *cluster, _ *leaseReader) {
					c.waitUntil("the leader has applied entries that it has not synced", time.Second, func() bool {
						if c.write(regionalGroup, 3, 10); isFlushed {
							c.requireNoError(c.nodes[1].engine.Flush())
						}
						return c.hasPostponedEntries(1)
					})
					injectFault(c)
					c.write(regionalGroup, 3, 10)
					c.waitForReplicas(regionalGroup, 1, 2, 3, 4)
				})
			})
		}
	}
}

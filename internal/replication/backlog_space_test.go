package replication

import (
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/clusterid"
)

// restartWithSmallDisk makes node 3 miss entryCount entries of 100 kB, and restarts it with a quarter of its reserve.
func restartWithSmallDisk(c *cluster, entryCount int) (freeBytes *atomic.Uint64, appliedIndex uint64) {
	c.write(regionalGroup, 10, 1000)
	c.waitForReplicas(regionalGroup, 3)
	appliedIndex = c.getStatus(3, regionalGroup).AppliedIndex
	c.crash(3)
	c.write(regionalGroup, entryCount, 100_000)
	freeBytes = new(atomic.Uint64)
	freeBytes.Store(64 << 20)
	c.nodes[3].measureDisk = func() (uint64, uint64) { return freeBytes.Load(), 256 << 20 }
	c.start(3)
	return freeBytes, appliedIndex
}

func TestLargeBacklogWaitsForDiskSpace(t *testing.T) {
	runRegionalGroup(t, 3, func(_ *testing.T, c *cluster) {
		freeBytes, appliedIndex := restartWithSmallDisk(c, 80)
		lacksBacklog := func() bool { return c.getStatus(3, regionalGroup).AppliedIndex < appliedIndex+10 }
		c.requireThroughout("node 3 drops the appends", 2*time.Second, lacksBacklog)
		c.crash(3)
		for _, id := range c.listNodes()[:2] { // Only their feeds keep the backlog.
			c.requireNoError(c.nodes[id].engine.Flush())
			c.nodes[id].manager.refreshDurableIndexes()
			c.inspectGroup(id, regionalGroup, func(g *Group) { g.member.log.compact(g.durableIndex, g.durableIndex) })
		}
		c.start(3)
		c.requireThroughout("node 3 takes no shipment or snapshot", 2*time.Second, lacksBacklog)
		freeBytes.Store(1 << 30)
		c.waitUntil("node 3 catches up", time.Minute, func() bool { return !lacksBacklog() })
		c.waitForReplicas(regionalGroup, 3)
	})
}

func TestSmallBacklogMayUseTheDiskReserve(t *testing.T) {
	runRegionalGroup(t, 3, func(_ *testing.T, c *cluster) {
		restartWithSmallDisk(c, 10)
		c.waitForReplicas(regionalGroup, 3)
	})
}

func TestGlobalNonVoterWaitsForDiskSpace(t *testing.T) {
	runCluster(t, 1, []int{4}, func(_ *testing.T, c *cluster) {
		c.createGroup(clusterid.GlobalGroup, threeVoters)
		c.write(clusterid.GlobalGroup, 10, 1000)
		c.waitForReplicas(clusterid.GlobalGroup, 4)
		appliedIndex := c.getStatus(4, clusterid.GlobalGroup).AppliedIndex
		c.crash(4)
		c.write(clusterid.GlobalGroup, 80, 100_000)
		var freeBytes atomic.Uint64
		freeBytes.Store(64 << 20)
		c.nodes[4].measureDisk = func() (uint64, uint64) { return freeBytes.Load(), 256 << 20 }
		c.start(4)
		lacksBacklog := func() bool { return c.getStatus(4, clusterid.GlobalGroup).AppliedIndex < appliedIndex+10 }
		c.requireThroughout("node 4 takes no shipment or snapshot", 2*time.Second, lacksBacklog)
		freeBytes.Store(1 << 30)
		c.waitUntil("node 4 catches up", time.Minute, func() bool { return !lacksBacklog() })
		c.waitForReplicas(clusterid.GlobalGroup, 4)
	})
}

// An extrapolation from the first batch, which is one large entry, would exceed maxUncheckedBacklogBytes.
func TestSmallGlobalBacklogOfUnevenEntriesMayUseTheDiskReserve(t *testing.T) {
	runCluster(t, 1, []int{4}, func(_ *testing.T, c *cluster) {
		c.createGroup(clusterid.GlobalGroup, threeVoters)
		c.write(clusterid.GlobalGroup, 10, 1000)
		c.waitForReplicas(clusterid.GlobalGroup, 4)
		c.crash(4)
		c.write(clusterid.GlobalGroup, 1, 1_500_000)
		c.write(clusterid.GlobalGroup, 100, 10)
		c.nodes[4].measureDisk = func() (uint64, uint64) { return 64 << 20, 256 << 20 }
		c.start(4)
		c.waitForReplicas(clusterid.GlobalGroup, 4)
	})
}

func TestNearlyFullGlobalNonVoterCatchesUpAfterACrash(t *testing.T) {
	runCluster(t, 1, []int{4}, func(_ *testing.T, c *cluster) {
		c.createGroup(clusterid.GlobalGroup, threeVoters)
		var freeBytes atomic.Uint64
		freeBytes.Store(1 << 30)
		c.crash(4)
		c.nodes[4].cacheBytes = 1 << 30 // The memtable then fits all entries, so the engine does not flush by itself.
		c.nodes[4].measureDisk = func() (uint64, uint64) { return freeBytes.Load(), 256 << 20 }
		c.start(4)
		c.write(clusterid.GlobalGroup, 80, 100_000)
		c.waitForReplicas(clusterid.GlobalGroup, 4)
		freeBytes.Store(100 << 20)
		time.Sleep(2 * time.Second)
		c.crash(4)
		c.start(4)
		c.waitForReplicas(clusterid.GlobalGroup, 4)
	})
}

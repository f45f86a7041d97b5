package replication

import (
	"sync"
	"testing"
	"time"
)

const pacedSyncDelay = 400 * time.Microsecond

func runPacedGroup(t *testing.T, test func(t *testing.T, c *cluster, write func())) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		time.Sleep(time.Second)
		for _, n := range c.nodes {
			n.syncDelay.Store(int64(pacedSyncDelay))
			n.syncCount.Store(0)
		}
		test(t, c, func() {
			if !c.getMachine(1, regionalGroup).write(10, time.Second) {
				t.Error("a write failed")
			}
		})
	})
}

// measureWriteCycle returns the virtual time per write of writers that pause for thinkTime after each commit.
func measureWriteCycle(writerCount int, thinkTime time.Duration, write func()) time.Duration {
	const writeCount = 200
	start := time.Now()
	var writers sync.WaitGroup
	for i := range writerCount {
		writers.Go(func() {
			time.Sleep(time.Duration(i) * pacedSyncDelay / 3)
			for range writeCount {
				write()
				time.Sleep(thinkTime)
			}
		})
	}
	writers.Wait()
	return time.Since(start) / writeCount
}

func TestSingleWriterIsNotPaced(t *testing.T) {
	runPacedGroup(t, func(t *testing.T, _ *cluster, write func()) {
		if cycle := measureWriteCycle(1, pacedSyncDelay/4, write); cycle > pacedSyncDelay*3/2 {
			t.Errorf("a write took %v with syncs of %v", cycle, pacedSyncDelay)
		}
	})
}

func TestWritersOnAnIdleNodeAreNotPaced(t *testing.T) {
	runPacedGroup(t, func(t *testing.T, _ *cluster, write func()) {
		// A write waits for at most the sync in progress and its own.
		if cycle := measureWriteCycle(8, pacedSyncDelay/4, write); cycle > pacedSyncDelay*9/4 {
			t.Errorf("a write took %v with syncs of %v", cycle, pacedSyncDelay)
		}
	})
}

func TestBatchIntervalFollowsTheQueueDelay(t *testing.T) {
	runPacedGroup(t, func(t *testing.T, c *cluster, write func()) {
		for queueDelay, interval := range map[time.Duration]time.Duration{
			2 * time.Millisecond / queueDelaysPerBatch: 2 * time.Millisecond,
			time.Second: maxBatchInterval,
		} {
			const writeCount, writesPerBatch, expected = 1000, 10, 100
			c.nodes[1].queueDelay.Store(int64(queueDelay))
			c.nodes[1].syncCount.Store(0)
			var writers sync.WaitGroup
			for range writeCount {
				writers.Go(write)
				time.Sleep(interval / writesPerBatch)
			}
			writers.Wait()
			if count := c.nodes[1].syncCount.Load(); count < expected || count > expected*5/4 {
				t.Errorf("%d syncs at a queue delay of %v, expected about %d", count, queueDelay, expected)
			}
		}
	})
}

func TestBusyNodeProposesOncePerTickOrFullBatch(t *testing.T) {
	runPacedGroup(t, func(t *testing.T, c *cluster, write func()) {
		const batchCount = 20
		c.nodes[1].isBusy.Store(true)
		for writesPerBatch, interval := range map[int]time.Duration{10: maxBatchInterval, fullBatchCommandCount: maxBatchInterval / 5} {
			c.nodes[1].syncCount.Store(0)
			var writers sync.WaitGroup
			for range batchCount * writesPerBatch {
				writers.Go(write)
				time.Sleep(interval / time.Duration(writesPerBatch))
			}
			writers.Wait()
			if count := c.nodes[1].syncCount.Load(); count < batchCount || count > batchCount*3/2 {
				t.Errorf("%d syncs with %d writes per %v, expected about %d", count, writesPerBatch, interval, batchCount)
			}
		}
	})
}

func TestClosedLoopWritersOnABusyNodeDoNotWaitForTicks(t *testing.T) {
	runPacedGroup(t, func(t *testing.T, c *cluster, write func()) {
		c.nodes[1].isBusy.Store(true)
		if cycle := measureWriteCycle(8, pacedSyncDelay/4, write); cycle > pacedSyncDelay*5/2 {
			t.Errorf("a write took %v with syncs of %v", cycle, pacedSyncDelay)
		}
	})
}

func TestUrgentCommandDoesNotWaitForTheBatchInterval(t *testing.T) {
	runPacedGroup(t, func(t *testing.T, c *cluster, write func()) {
		c.nodes[1].queueDelay.Store(int64(time.Second))
		writeUrgently := func() {
			time.AfterFunc(time.Microsecond, c.getMachine(1, regionalGroup).group.WakeUrgently)
			write()
		}
		if cycle := measureWriteCycle(1, pacedSyncDelay/4, writeUrgently); cycle > pacedSyncDelay*3/2 {
			t.Errorf("a write took %v with syncs of %v", cycle, pacedSyncDelay)
		}
	})
}

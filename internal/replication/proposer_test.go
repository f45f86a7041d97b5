package replication

import (
	"slices"
	"sync"
	"testing"
	"time"

	"regionsql/internal/clusterid"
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
	const batchCount = 20
	t.Run("tick", func(t *testing.T) {
		const writesPerTick = 10
		runPacedGroup(t, func(t *testing.T, c *cluster, write func()) {
			batches := recordBusyBatches(c, batchCount*writesPerTick, maxBatchInterval/writesPerTick, write)
			// The first write finds the node idle, and is a batch of its own.
			if len(batches) != 1+batchCount {
				t.Fatalf("got the batches %v, expected %d", batches, 1+batchCount)
			}
			for i := 2; i < len(batches); i++ {
				if interval := batches[i].committedAt - batches[i-1].committedAt; (interval - maxBatchInterval).Abs() > time.Microsecond {
					t.Errorf("batch %d committed %v after the previous one, expected %v", i, interval, maxBatchInterval)
				}
			}
		})
	})
	t.Run("full batch", func(t *testing.T) {
		runPacedGroup(t, func(t *testing.T, c *cluster, write func()) {
			const batchesPerTick = 5
			const partialBatchLimit = 1 + batchCount/batchesPerTick
			batches := recordBusyBatches(c, batchCount*fullBatchCommandCount, maxBatchInterval/batchesPerTick/fullBatchCommandCount, write)
			// Only the first write and each tick may propose a partial batch. No batch exceeds a full one.
			otherBatches := slices.DeleteFunc(batches, func(b committedBatch) bool { return b.writeCount == fullBatchCommandCount })
			isOversized := func(b committedBatch) bool { return b.writeCount > fullBatchCommandCount }
			if len(otherBatches) > partialBatchLimit || slices.ContainsFunc(otherBatches, isOversized) {
				t.Errorf("got the batches %v beside the full ones, expected at most %d partial ones", otherBatches, partialBatchLimit)
			}
		})
	})
}

// committedBatch stands for the writes that returned at one instant of virtual time.
type committedBatch struct {
	committedAt time.Duration
	writeCount  int
}

// recordBusyBatches marks node 1 as busy, and starts writeCount writes, writeInterval apart.
func recordBusyBatches(c *cluster, writeCount int, writeInterval time.Duration, write func()) (batches []committedBatch) {
	c.nodes[1].isBusy.Store(true)
	start, commitTimes := time.Now(), make([]time.Duration, writeCount)
	var writers sync.WaitGroup
	for i := range commitTimes {
		writers.Go(func() {
			write()
			commitTimes[i] = time.Since(start)
		})
		time.Sleep(writeInterval)
	}
	writers.Wait()
	slices.Sort(commitTimes)
	for i, committedAt := range commitTimes {
		if i == 0 || committedAt != commitTimes[i-1] {
			batches = append(batches, committedBatch{committedAt: committedAt})
		}
		batches[len(batches)-1].writeCount++
	}
	return batches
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

func TestBusyMachineDelaysOnlyItsOwnGroup(t *testing.T) {
	const otherGroup, busyDuration = regionalGroup + 1, 2 * time.Second
	for name, busyNodes := range map[string][]clusterid.NodeID{"leader": {1}, "followers": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
				c.createGroup(otherGroup, threeVoters)
				c.write(otherGroup, 5, 10)
				for _, node := range busyNodes {
					c.getMachine(node, regionalGroup).busyUntil.Store(time.Now().Add(busyDuration).UnixNano())
				}
				var writer sync.WaitGroup
				defer writer.Wait()
				writer.Go(func() {
					for range 3 {
						if !c.getMachine(1, regionalGroup).write(10, busyDuration+100*time.Millisecond) {
							t.Error("a write of the busy group failed")
						}
					}
				})
				for range 20 {
					if time.Sleep(busyDuration / 10); !c.getMachine(1, otherGroup).write(10, 100*time.Millisecond) {
						t.Fatal("a write of the other group failed")
					}
				}
				c.waitForReplicas(regionalGroup, threeVoters...)
			})
		})
	}
}

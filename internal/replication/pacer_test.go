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

func TestWritersThatAllWaitAvoidTheLongInterval(t *testing.T) {
	runPacedGroup(t, func(t *testing.T, _ *cluster, write func()) {
		if cycle := measureWriteCycle(8, pacedSyncDelay/4, write); cycle > shortProposalInterval*5/4 {
			t.Errorf("a write took %v, expected about %v", cycle, shortProposalInterval)
		}
	})
}

func TestIndependentWritesShareLongRounds(t *testing.T) {
	runPacedGroup(t, func(t *testing.T, c *cluster, write func()) {
		const writeCount, writesPerRound = 1000, 10
		var writers sync.WaitGroup
		for range writeCount {
			writers.Go(write)
			time.Sleep(longProposalInterval / writesPerRound)
		}
		writers.Wait()
		if count := c.nodes[1].syncCount.Load(); count > writeCount/writesPerRound*5/4 {
			t.Errorf("%d syncs for %d writes, expected one per %d", count, writeCount, writesPerRound)
		}
	})
}

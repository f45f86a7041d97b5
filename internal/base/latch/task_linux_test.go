//go:build amd64 || arm64

package latch

import (
	"runtime"
	"sync"
	"testing"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/eventloop/eventlooptest"
)

func countParkedTasks(latch *Latch) (count int) {
	for parked := latch.parkedTasks.Load(); parked != nil; parked = parked.next {
		count++
	}
	return count
}

func TestTasksParkUntilTheWriterLeaves(t *testing.T) {
	const taskCount = 10
	scheduler := eventlooptest.NewScheduler(t, 1)
	var latch Latch
	var isReleased bool
	var tasks sync.WaitGroup
	latch.Lock()
	// A task that the watchdog has detached does not wait, so tasks start until enough have parked.
	for countParkedTasks(&latch) < taskCount {
		isWaiting := make(chan struct{})
		tasks.Go(func() {
			scheduler.RunTask(func() {
				isInTurn := eventloop.IsInTurn()
				close(isWaiting)
				if latch.WaitForWriters(); isInTurn && !isReleased {
					t.Error("WaitForWriters returned while a writer held the latch")
				}
			})
		})
		<-isWaiting
	}
	isReleased = true
	latch.Unlock()
	tasks.Wait()
}

func TestNoTaskMissesARelease(t *testing.T) {
	const taskCount, iterationCount = 8, 500
	scheduler := eventlooptest.NewScheduler(t, 2)
	var latch Latch
	var incrementCount int
	var tasks sync.WaitGroup
	incrementRepeatedly := func() {
		for range iterationCount {
			latch.WaitForWriters()
			latch.Lock()
			incrementCount++
			runtime.Gosched()
			latch.Unlock()

			latch.WaitForWriters()
			latch.RLock()
			runtime.Gosched()
			latch.RUnlock()
		}
	}
	tasks.Go(incrementRepeatedly)
	for range taskCount {
		tasks.Go(func() { scheduler.RunTask(incrementRepeatedly) })
	}
	tasks.Wait()
	if expected := (taskCount + 1) * iterationCount; incrementCount != expected {
		t.Errorf("got %d increments, expected %d", incrementCount, expected)
	}
}

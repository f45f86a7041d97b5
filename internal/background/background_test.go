package background

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestProcessorsFollowLongTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var addedCount atomic.Int64
		go followTaskCount(t.Context(), func(count int) { addedCount.Store(int64(count)) })
		time.Sleep(sampleInterval / 2)
		for _, step := range []struct {
			taskCount     int64
			duration      time.Duration
			expectedCount int64
		}{
			{2, sampleInterval, 0}, {0, time.Second, 0}, {2, time.Second, 2}, {100, time.Second, maxAddedProcessors},
			{0, releaseDelay / 2, maxAddedProcessors}, {0, releaseDelay, 0},
		} {
			taskCount.Store(step.taskCount)
			if time.Sleep(step.duration); addedCount.Load() != step.expectedCount {
				t.Fatalf("step %+v: %d processors are added", step, addedCount.Load())
			}
		}
	})
}

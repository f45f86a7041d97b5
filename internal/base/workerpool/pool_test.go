package workerpool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTasksRunConcurrentlyOnReusedWorkers(t *testing.T) {
	const taskCount, maxIdleCount = 24, 16
	for _, claimCount := range []int{1, 8} {
		synctest.Test(t, func(t *testing.T) {
			var finishedCount atomic.Int64
			pool := Pool[time.Duration]{MaxIdleCount: maxIdleCount, ClaimCount: claimCount, RunTask: func(duration time.Duration) {
				time.Sleep(duration)
				finishedCount.Add(1)
			}}
			expectCounts := func(expectedFinishedCount int64, expectedIdleCount int) {
				t.Helper()
				pool.idleMutex.Lock()
				defer pool.idleMutex.Unlock()
				if finishedCount.Load() != expectedFinishedCount || len(pool.idle) != expectedIdleCount {
					t.Errorf("claim count %d: %d finished tasks and %d idle workers, expected %d and %d",
						claimCount, finishedCount.Load(), len(pool.idle), expectedFinishedCount, expectedIdleCount)
				}
			}
			for range taskCount {
				pool.StartTask(time.Second)
			}
			time.Sleep(time.Second + time.Millisecond)
			expectCounts(taskCount, maxIdleCount)

			pool.StartTask(time.Second)
			expectCounts(taskCount, maxIdleCount-claimCount)

			pool.Close()
			pool.StartTask(time.Second)
			pool.CloseAndWait()
			expectCounts(taskCount+2, 0)
		})
	}
}

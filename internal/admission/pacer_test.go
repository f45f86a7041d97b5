package admission

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestPacerStartsOneQuotaPerPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quota := pacedTasksPerProcessor * runtime.GOMAXPROCS(0)
		taskCount := quota + maxPacedTasks + 1
		started, submitted, passEnded := make(chan int, taskCount), make(chan struct{}), make(chan time.Duration)
		pacer := Pacer[int]{
			StartTask: func(task int) { <-submitted; started <- task },
			Probe:     func() time.Duration { return <-passEnded },
		}
		expectStartedCount := func(expected int) {
			t.Helper()
			if synctest.Wait(); len(started) != expected {
				t.Errorf("%d tasks have started, expected %d", len(started), expected)
			}
		}
		for task := range taskCount {
			if task == 2*quota {
				close(submitted)
				expectStartedCount(quota)
			}
			pacer.SubmitTask(task)
		}
		expectStartedCount(quota + 1) // The last task found the queue full.
		passEnded <- 0
		expectStartedCount(2*quota + 1)
		close(passEnded)
		expectStartedCount(taskCount)

		hasStarted := make([]bool, taskCount)
		for range len(started) {
			hasStarted[<-started] = true
		}
		if task := slices.Index(hasStarted, false); task >= 0 {
			t.Errorf("task %d never started", task)
		}
	})
}

//go:build amd64 || arm64

package eventloop

import (
	"testing"
	"time"
)

func TestTimerWithSlackExpiresInTheFirstTurnButSetsTheAlarmLate(t *testing.T) {
	l := newManualWorker(t).loop
	deadline := readClock() + time.Hour
	deferrable, other := &task{timerSlack: time.Hour}, new(task)
	deferrable.state.Store(stateParked)
	l.addTimer(deferrable, deadline)
	l.advanceAlarmLocked(readClock())
	if l.alarmAt != deadline+time.Hour {
		t.Errorf("the alarm is %v after the deadline, expected the slack of 1h", l.alarmAt-deadline)
	}
	l.addTimer(other, deadline+time.Minute)
	for _, step := range []struct {
		now           time.Duration
		expectedCount int
	}{{deadline - 1, 0}, {deadline, 1}, {deadline + 1, 1}} {
		l.expireTimersLocked(step.now)
		if count := l.ready.getLength(); count != step.expectedCount {
			t.Errorf("%d tasks are ready at %v from the deadline, expected %d", count, step.now-deadline, step.expectedCount)
		}
	}
	l.removeTimer(deferrable)
	if len(l.timers) != 1 || len(l.deferrableTimers) != 0 {
		t.Errorf("%d timers and %d deferrable ones remain, expected 1 and 0", len(l.timers), len(l.deferrableTimers))
	}
}

func TestSleepWithSlackEndsOnAnIdleLoop(t *testing.T) {
	startScheduler(t, 1).RunTask(func() {
		const duration = 2 * time.Millisecond
		start := time.Now()
		SleepWithSlack(t.Context(), duration, 3*duration)
		if elapsed := time.Since(start); elapsed < duration {
			t.Errorf("the sleep took %v, expected at least %v", elapsed, duration)
		}
	})
}

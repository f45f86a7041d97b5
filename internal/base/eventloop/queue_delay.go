package eventloop

import (
	"sync/atomic"
	"time"
)

const (
	delayWindow = 50 * time.Millisecond
	// A turn that outlasts maxCountedTurnDuration is one slow step or a pause of the process, not load.
	maxCountedTurnDuration = time.Millisecond
)

// delayMeter measures how long an event that arrives at a random time waits for the end of a turn. Unlike the
// mean wait of the tasks, that stays low on an idle loop whose few tasks arrive in bursts.
type delayMeter struct {
	mean atomic.Int64 // of the last window

	// These are guarded by the loop's mutex.
	windowStartedAt time.Duration
	integral        float64 // of the wait over the time of arrival
}

func (m *delayMeter) recordTurn(startedAt, now time.Duration, workerCount int) {
	duration := float64(min(now-startedAt, maxCountedTurnDuration))
	m.integral += duration * duration / 2 / float64(workerCount)
	if elapsed := now - m.windowStartedAt; elapsed >= delayWindow {
		m.mean.Store(int64(m.integral / float64(elapsed)))
		m.windowStartedAt, m.integral = now, 0
	}
}

// GetQueueDelay returns the recent mean time for which a message waits until the busiest loop polls it. That
// is a few microseconds on an idle node, and half of a turn on a saturated one.
func (s *Scheduler) GetQueueDelay() (delay time.Duration) {
	if s == nil {
		return 0
	}
	for _, l := range s.loops {
		delay = max(delay, time.Duration(l.queueDelay.mean.Load()))
	}
	return delay
}

package eventloop

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	delayWindow = 50 * time.Millisecond
	// A turn that outlasts maxCountedTurnDuration is one slow step or a pause of the process, not load.
	maxCountedTurnDuration = time.Millisecond

	busyPercent, saturatedPercent = 20, 80
	minBusyWindowCount            = int64(time.Second / delayWindow)
)

// delayMeter measures how long an event that arrives at a random time waits for the end of a turn. Unlike the
// mean wait of the tasks, that stays low on an idle loop whose few tasks arrive in bursts.
type delayMeter struct {
	// These describe the last window. utilizationPercent is its share in turns, which include waits for a processor.
	mean, utilizationPercent atomic.Int64
	// busyWindowCount is the number of consecutive windows, up to the last, that reached busyPercent.
	busyWindowCount atomic.Int64

	// These are guarded by the loop's mutex.
	windowStartedAt time.Duration
	turnTime        time.Duration
	integral        float64 // of the wait over the time of arrival
}

func (m *delayMeter) recordTurn(startedAt, now time.Duration, workerCount int) {
	duration := float64(min(now-startedAt, maxCountedTurnDuration))
	m.integral += duration * duration / 2 / float64(workerCount)
	m.turnTime += (now - startedAt) / time.Duration(workerCount)
	if elapsed := now - m.windowStartedAt; elapsed >= delayWindow {
		m.mean.Store(int64(m.integral / float64(elapsed)))
		m.utilizationPercent.Store(int64(100 * m.turnTime / elapsed))
		if m.utilizationPercent.Load() >= busyPercent {
			m.busyWindowCount.Add(1)
		} else {
			m.busyWindowCount.Store(0)
		}
		m.windowStartedAt, m.integral, m.turnTime = now, 0, 0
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

// IsBusy reports whether a loop has been busy throughout the last second. So a reaction that lowers the load
// turns itself off for a second.
func (s *Scheduler) IsBusy() bool {
	return s != nil && slices.ContainsFunc(s.loops, func(l *loop) bool {
		return l.queueDelay.busyWindowCount.Load() >= minBusyWindowCount
	})
}

// HasIdleTime reports whether no loop is near saturation. Without a scheduler that is unknown, and it returns false.
func (s *Scheduler) HasIdleTime() bool {
	return s != nil && !slices.ContainsFunc(s.loops, func(l *loop) bool {
		return l.queueDelay.utilizationPercent.Load() >= saturatedPercent
	})
}

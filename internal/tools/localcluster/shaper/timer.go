package shaper

import (
	"sync/atomic"
	"time"

	"regionsql/internal/base/eventloop"
)

// timer is a one-shot timer that one goroutine waits for and others reset.
type timer interface {
	reset(delay time.Duration)
	// wait blocks until the timer expires. It returns false once the timer is closed.
	wait() bool
	close()
}

func newTimer(scheduler *eventloop.Scheduler, isPrecise bool) (timer, error) {
	switch {
	case scheduler == nil && isPrecise:
		return newPreciseTimer()
	case scheduler == nil || isPrecise:
		return newSignalTimer(0), nil
	}
	return newSignalTimer(time.Millisecond), nil
}

// signalTimer expires at a multiple of resolution, so that deliveries share wake-ups. Off an event loop it can
// be a further millisecond late: an idle Go process sleeps in whole milliseconds.
type signalTimer struct {
	resolution time.Duration
	changed    *eventloop.Signal
	deadline   atomic.Pointer[time.Time] // nil while the timer is stopped
	isClosed   atomic.Bool
}

func newSignalTimer(resolution time.Duration) timer {
	return &signalTimer{resolution: resolution, changed: eventloop.NewSignal()}
}

func (t *signalTimer) reset(delay time.Duration) {
	t.deadline.Store(new(time.Now().Add(delay).Truncate(t.resolution).Add(t.resolution)))
	t.changed.Notify()
}

func (t *signalTimer) close() {
	t.isClosed.Store(true)
	t.changed.Notify()
}

func (t *signalTimer) wait() bool {
	for !t.isClosed.Load() {
		deadline, timeout := t.deadline.Load(), eventloop.NoTimeout
		if deadline != nil {
			timeout = time.Until(*deadline)
		}
		if !t.changed.Wait(timeout) {
			t.deadline.CompareAndSwap(deadline, nil)
			return true
		}
	}
	return false
}

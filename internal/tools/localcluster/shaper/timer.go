package shaper

import (
	"sync/atomic"
	"time"

	"regionsql/internal/base/eventloop"
)

// timerResolution lets deliveries share wake-ups.
const timerResolution = time.Millisecond

// timer is a one-shot timer that one goroutine waits for and others reset. It expires at a multiple of
// timerResolution. Off an event loop it can be a further millisecond late: an idle Go process sleeps in whole milliseconds.
type timer struct {
	changed  *eventloop.Signal
	deadline atomic.Pointer[time.Time] // nil while the timer is stopped
	isClosed atomic.Bool
}

func newTimer() *timer { return &timer{changed: eventloop.NewSignal()} }

func (t *timer) reset(delay time.Duration) {
	t.deadline.Store(new(time.Now().Add(delay).Truncate(timerResolution).Add(timerResolution)))
	t.changed.Notify()
}

func (t *timer) close() {
	t.isClosed.Store(true)
	t.changed.Notify()
}

// wait blocks until the timer expires. It returns false once the timer is closed.
func (t *timer) wait() bool {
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

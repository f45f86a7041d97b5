package shaper

import "time"

// timer is a one-shot timer that one goroutine waits for and others reset.
type timer interface {
	reset(delay time.Duration)
	// wait blocks until the timer expires. It returns false once the timer is closed.
	wait() bool
	close()
}

// runtimeTimer can expire a millisecond late: an idle Go process sleeps in whole milliseconds.
type runtimeTimer struct {
	timer  *time.Timer
	closed chan struct{}
}

func newRuntimeTimer() timer { return runtimeTimer{time.NewTimer(0), make(chan struct{})} }

func (t runtimeTimer) reset(delay time.Duration) { t.timer.Reset(delay) }
func (t runtimeTimer) close()                    { close(t.closed) }

func (t runtimeTimer) wait() bool {
	select {
	case <-t.timer.C:
		return true
	case <-t.closed:
		return false
	}
}

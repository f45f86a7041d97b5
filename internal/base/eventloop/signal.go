package eventloop

import (
	"context"
	"sync/atomic"
	"time"
)

// NoTimeout makes a wait unlimited.
const NoTimeout = time.Duration(1<<63 - 1)

// maxCancellationDelay is how long a task waits before it pays for watching its context.
const maxCancellationDelay = 20 * time.Millisecond

// Signal wakes one waiter, which is a task or a goroutine. Notifications that it has not consumed merge.
type Signal struct {
	isNotified atomic.Bool
	parkedTask atomic.Pointer[task]
	priority   Priority
	// loop, if set, polls the source of the notifications. A task that waits moves there.
	loop *loop

	// These serve a waiter that is not parked.
	blockedCount atomic.Int32
	wakeUps      chan struct{}
	timer        *time.Timer
}

// NewSignal returns a signal without a notification.
func NewSignal() *Signal { return &Signal{wakeUps: make(chan struct{}, 1)} }

// Notify ends the current or the next wait. It never blocks.
func (s *Signal) Notify() { s.notifyWithPriority(s.priority) }

func (s *Signal) notifyWithPriority(priority Priority) {
	if s.isNotified.Swap(true) {
		return
	}
	if t := s.parkedTask.Load(); t != nil {
		t.wake(priority)
	} else if s.blockedCount.Load() > 0 {
		select {
		case s.wakeUps <- struct{}{}:
		default:
		}
	}
}

// Wait consumes a notification, or returns false after timeout.
func (s *Signal) Wait(timeout time.Duration) bool {
	if t := getCurrentTask(); t != nil {
		return s.parkTask(t, timeout)
	}
	return s.blockGoroutine(timeout, nil, nil)
}

// WaitOrCancel is Wait that also returns false once ctx ends or cancelled, which may be nil, is closed.
// A task notices those up to maxCancellationDelay late. The end of ctx may also notify s.
func (s *Signal) WaitOrCancel(ctx context.Context, cancelled <-chan struct{}, timeout time.Duration) bool {
	t := getCurrentTask()
	if t == nil || ctx.Err() != nil {
		return s.blockGoroutine(timeout, ctx.Done(), cancelled)
	}
	isNotified := s.parkTask(t, min(timeout, maxCancellationDelay))
	if isNotified || timeout <= maxCancellationDelay {
		return isNotified
	}
	timeout -= maxCancellationDelay
	if cancelled != nil {
		Detach() // A parked task cannot watch a channel.
		return s.blockGoroutine(timeout, ctx.Done(), cancelled)
	}
	defer context.AfterFunc(ctx, s.Notify)()
	return s.parkTask(t, timeout) && ctx.Err() == nil
}

// Sleep returns after duration, or once ctx ends. A task parks meanwhile, and may notice the end of ctx up to
// maxCancellationDelay late.
func Sleep(ctx context.Context, duration time.Duration) { SleepWithSlack(ctx, duration, 0) }

// SleepWithSlack is Sleep that ends with the first turn after duration, and wakes a sleeping loop only slack later.
// The end of ctx may also be noticed that much later.
func SleepWithSlack(ctx context.Context, duration, slack time.Duration) {
	t := getCurrentTask()
	if t == nil {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
		return
	}
	cancelled := NewSignal()
	if duration > maxCancellationDelay {
		defer context.AfterFunc(ctx, cancelled.Notify)()
	}
	t.timerSlack = slack
	cancelled.parkTask(t, duration)
	t.timerSlack = 0
}

func (s *Signal) parkTask(t *task, timeout time.Duration) bool {
	var deadline time.Duration
	if timeout < NoTimeout/2 {
		deadline = readClock() + max(timeout, 0)
	}
	if s.loop != nil {
		t.loop = s.loop
	}
	// Notify sets isNotified before it reads parkedTask, so one side always sees the other.
	s.parkedTask.Store(t)
	defer s.parkedTask.Store(nil)
	for !s.isNotified.Swap(false) {
		if deadline != 0 && readClock() >= deadline {
			return false
		}
		t.park(deadline)
	}
	return true
}

func (s *Signal) blockGoroutine(timeout time.Duration, done, cancelled <-chan struct{}) bool {
	var expired <-chan time.Time
	if timeout != NoTimeout {
		expired = s.startTimer(timeout)
	}
	s.blockedCount.Add(1) // Like parkedTask, it changes before isNotified is read.
	defer s.blockedCount.Add(-1)
	for !s.isNotified.Swap(false) {
		select {
		case <-s.wakeUps:
		case <-expired:
			return false
		case <-done:
			return false
		case <-cancelled:
			return false
		}
	}
	return true
}

func (s *Signal) startTimer(timeout time.Duration) <-chan time.Time {
	if s.timer == nil {
		s.timer = time.NewTimer(timeout)
	} else {
		s.timer.Reset(timeout)
	}
	return s.timer.C
}

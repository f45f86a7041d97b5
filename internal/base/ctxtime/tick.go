package ctxtime

import (
	"context"
	"math/rand/v2"
	"time"

	"regionsql/internal/base/eventloop"
)

// tickOrigin is random, so that even nodes that start together do not all work at the same instant.
var tickOrigin = time.Now().Add(-rand.N(time.Second))

// WaitForTick is Sleep for periodic work. It ends at a multiple of interval, at least half an interval from
// now, so that all periodic work of an idle process shares a few wake-ups.
func WaitForTick(ctx context.Context, interval time.Duration) error {
	delay := interval - GetTickPhase(time.Now(), interval)
	if delay < interval/2 {
		delay += interval
	}
	return Sleep(ctx, delay)
}

// RunEachTick calls work after each WaitForTick until ctx ends. Short work should get a scheduler, whose timers
// wake one thread instead of the runtime's three.
func RunEachTick(ctx context.Context, scheduler *eventloop.Scheduler, interval time.Duration, work func()) {
	scheduler.RunTask(func() {
		for WaitForTick(ctx, interval) == nil {
			work()
		}
	})
}

// GetTickPhase returns the time from the last multiple of interval until now.
func GetTickPhase(now time.Time, interval time.Duration) time.Duration {
	elapsed := now.Sub(tickOrigin)
	if elapsed < 0 {
		// Virtual time precedes tickOrigin, and must not depend on it.
		elapsed = time.Duration(now.UnixNano())
	}
	return elapsed % interval
}

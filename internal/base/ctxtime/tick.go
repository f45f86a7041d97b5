package ctxtime

import (
	"context"
	"math/rand/v2"
	"time"

	"regionsql/internal/base/eventloop"
)

// maxTickSlack is the interval at which RunEachTick runs more frequent work while nothing else wakes its event loop.
const maxTickSlack = 100 * time.Millisecond

var (
	// localOrigin is random, so that nodes that share processors do not all do their background work at the same instant.
	localOrigin = time.Now().Add(-rand.N(time.Second))
	// sharedOrigin is a whole second of the wall clock, with a monotonic reading. So the periodic messages of all nodes
	// leave together and arrive in a few bursts. Clocks that differ only cost wake-ups (journal/design/shared-ticks.md).
	sharedOrigin = func(now time.Time) time.Time { return now.Add(-time.Duration(now.Nanosecond())) }(time.Now())
)

// WaitForTick is Sleep for periodic work. It ends at a multiple of interval, at least half an interval from
// now, so that all periodic work of an idle process shares a few wake-ups.
func WaitForTick(ctx context.Context, interval time.Duration) error {
	return Sleep(ctx, getTickDelay(GetTickPhase(time.Now(), interval), interval))
}

// WaitForSharedTick is WaitForTick for short work on an event loop. Its ticks are the same on all nodes.
func WaitForSharedTick(ctx context.Context, interval time.Duration) error {
	return Sleep(ctx, getTickDelay(GetSharedTickPhase(time.Now(), interval), interval))
}

func getTickDelay(phase, interval time.Duration) time.Duration {
	if delay := interval - phase; delay >= interval/2 {
		return delay
	}
	return 2*interval - phase
}

// RunEachTick calls work after each WaitForTick until ctx ends. Short work should get a scheduler, whose timers
// wake one thread instead of the runtime's three. Its ticks are then shared, and wake an idle loop only at the
// multiples of maxTickSlack.
func RunEachTick(ctx context.Context, scheduler *eventloop.Scheduler, interval time.Duration, work func()) {
	wait := WaitForTick
	if scheduler != nil {
		wait = waitForDeferrableTick
	}
	scheduler.RunTask(func() {
		for wait(ctx, interval) == nil {
			work()
		}
	})
}

func waitForDeferrableTick(ctx context.Context, interval time.Duration) error {
	now := time.Now()
	delay := getTickDelay(GetSharedTickPhase(now, interval), interval)
	slack := (maxTickSlack - GetSharedTickPhase(now.Add(delay), maxTickSlack)) % maxTickSlack
	eventloop.SleepWithSlack(ctx, delay, slack)
	return context.Cause(ctx)
}

// GetTickPhase returns the time from the last tick of WaitForTick until now.
func GetTickPhase(now time.Time, interval time.Duration) time.Duration {
	return getPhase(localOrigin, now, interval)
}

// GetSharedTickPhase returns the time from the last tick of WaitForSharedTick until now.
func GetSharedTickPhase(now time.Time, interval time.Duration) time.Duration {
	return getPhase(sharedOrigin, now, interval)
}

func getPhase(origin, now time.Time, interval time.Duration) time.Duration {
	elapsed := now.Sub(origin)
	if elapsed < 0 {
		// Virtual time precedes origin, and must not depend on it.
		elapsed = time.Duration(now.UnixNano())
	}
	return elapsed % interval
}

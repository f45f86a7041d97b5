package host

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/replica"
)

// horizon is a timestamp that only increases, with the reads that wait for it.
type horizon struct {
	// scheduler runs the reads that have waited.
	scheduler *eventloop.Scheduler
	value     atomic.Int64
	mutex     sync.Mutex
	// waiters is sorted by timestamp.
	waiters []horizonWaiter
}

type horizonWaiter struct {
	timestamp hlc.Timestamp
	resume    func()
}

// Get implements replica.Horizon.
func (h *horizon) Get() hlc.Timestamp { return hlc.Timestamp(h.value.Load()) }

func (h *horizon) countWaitersThroughLocked(timestamp hlc.Timestamp) int {
	return sort.Search(len(h.waiters), func(i int) bool { return h.waiters[i].timestamp > timestamp })
}

// wait arranges for resume to run on another goroutine once the horizon reaches timestamp. It
// returns false if too many reads wait already.
func (h *horizon) wait(timestamp hlc.Timestamp, resume func()) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case h.Get() >= timestamp:
		go resume()
	case len(h.waiters) >= replica.MaxWaitingReads:
		return false
	default:
		h.waiters = slices.Insert(h.waiters, h.countWaitersThroughLocked(timestamp), horizonWaiter{timestamp, resume})
	}
	return true
}

// await blocks until the horizon reaches timestamp, or ctx ends. It calls onPoll, unless nil, at each pollInterval.
func (h *horizon) await(ctx context.Context, timestamp hlc.Timestamp, onPoll func()) error {
	// The poll also serves a caller that wait has refused, or that reset has resumed.
	const pollInterval = 250 * time.Millisecond
	advanced := eventloop.NewSignal()
	h.wait(timestamp, advanced.Notify)
	for h.Get() < timestamp {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !advanced.WaitOrCancel(ctx, nil, pollInterval) && onPoll != nil {
			onPoll()
		}
	}
	return nil
}

func (h *horizon) advance(timestamp hlc.Timestamp) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.value.Store(int64(max(h.Get(), timestamp)))
	h.resumeWaitersLocked(h.countWaitersThroughLocked(timestamp))
}

// reset returns the horizon to zero and resumes every waiter.
func (h *horizon) reset() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.value.Store(0)
	h.resumeWaitersLocked(len(h.waiters))
}

func (h *horizon) resumeWaitersLocked(count int) {
	retries := make([]func(), count)
	for i := range retries {
		retries[i] = h.waiters[i].resume
	}
	h.waiters = slices.Delete(h.waiters, 0, count)
	startRetries(h.scheduler, retries)
}

// startRetries retries reads on one new task, which keeps storage reads out of the apply loop.
func startRetries(scheduler *eventloop.Scheduler, retries []func()) {
	if len(retries) > 0 {
		scheduler.StartUrgentTask(func() {
			for _, resume := range retries {
				resume()
				eventloop.DetachIfSlow()
			}
		})
	}
}

package replica

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"regionsql/internal/hlc"
)

// maxParkedReads bounds the reads that wait for one horizon or one intent.
const maxParkedReads = 16384

// horizon is a timestamp that only increases, with the reads that wait for it.
type horizon struct {
	value atomic.Int64
	mutex sync.Mutex
	// waiters is sorted by timestamp.
	waiters []horizonWaiter
}

type horizonWaiter struct {
	timestamp hlc.Timestamp
	resume    func()
}

func (h *horizon) get() hlc.Timestamp { return hlc.Timestamp(h.value.Load()) }

func (h *horizon) countWaitersThroughLocked(timestamp hlc.Timestamp) int {
	return sort.Search(len(h.waiters), func(i int) bool { return h.waiters[i].timestamp > timestamp })
}

// wait arranges for resume to run on another goroutine once the horizon reaches timestamp. It
// returns false if too many reads wait already.
func (h *horizon) wait(timestamp hlc.Timestamp, resume func()) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case h.get() >= timestamp:
		go resume()
	case len(h.waiters) >= maxParkedReads:
		return false
	default:
		h.waiters = slices.Insert(h.waiters, h.countWaitersThroughLocked(timestamp), horizonWaiter{timestamp, resume})
	}
	return true
}

func (h *horizon) advance(timestamp hlc.Timestamp) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.value.Store(int64(max(h.get(), timestamp)))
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
	resumptions := make([]func(), count)
	for i := range resumptions {
		resumptions[i] = h.waiters[i].resume
	}
	h.waiters = slices.Delete(h.waiters, 0, count)
	resumeAll(resumptions)
}

// resumeAll runs parked reads on one new goroutine, which keeps storage reads out of the apply loop.
func resumeAll(resumptions []func()) {
	if len(resumptions) > 0 {
		go func() {
			for _, resume := range resumptions {
				resume()
			}
		}()
	}
}

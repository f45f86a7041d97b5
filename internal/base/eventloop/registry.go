package eventloop

import (
	"sync"
	"sync/atomic"
)

const taskCacheBits = 14

var (
	// tasksByGoroutine maps the result of getGoroutine to the *task that runs on that goroutine.
	tasksByGoroutine sync.Map
	// taskCache holds recent results by hash. A lookup in the map costs several cache misses.
	taskCache [1 << taskCacheBits]atomic.Pointer[task]
)

func getCacheSlot(goroutine uintptr) *atomic.Pointer[task] {
	const fibonacciMultiplier = 0x9E3779B97F4A7C15
	return &taskCache[uint64(goroutine)*fibonacciMultiplier>>(64-taskCacheBits)]
}

// getCurrentTask returns nil outside a task. A goroutine that a task has started is outside it.
func getCurrentTask() *task {
	goroutine := getGoroutine()
	slot := getCacheSlot(goroutine)
	if t := slot.Load(); t != nil && t.goroutine.Load() == goroutine {
		return t
	}
	t, found := tasksByGoroutine.Load(goroutine)
	if !found {
		return nil
	}
	slot.Store(t.(*task))
	return t.(*task)
}

func registerTask(t *task) {
	t.goroutine.Store(getGoroutine())
	tasksByGoroutine.Store(getGoroutine(), t)
}

// unregisterTask must precede the end of t's goroutine, whose record the runtime reuses.
func unregisterTask(t *task) {
	goroutine := t.goroutine.Swap(0)
	tasksByGoroutine.Delete(goroutine)
	getCacheSlot(goroutine).CompareAndSwap(t, nil)
}

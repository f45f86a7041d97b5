package eventloop

import "regionsql/internal/base/prefetch"

const (
	// prefetchedStackBytes is about the depth of a statement that reads a local replica.
	prefetchedStackBytes = 5 << 10
	// prefetchedGoroutineBytes covers the fields of the runtime's record that a coroutine switch uses.
	prefetchedGoroutineBytes = 256
)

// taskMemory describes what a task touches in each step. Since its last one, that has usually left the processor's cache.
type taskMemory struct {
	// stackEnd is zero before the task first parks.
	stackEnd uintptr
	// workingSet is a copy, since a pointer would add a cache miss before all others.
	workingSet prefetch.WorkingSet
}

// SetWorkingSet has set prefetched before each step of the calling task. Only that task may change set afterwards,
// and then calls SetWorkingSet again.
func SetWorkingSet(set *prefetch.WorkingSet) {
	if t := getCurrentTask(); t != nil {
		t.workingSet = *set
	}
}

func (t *task) prefetchMemory() {
	if t.workingSet.IsEmpty() || t.stackEnd == 0 {
		return
	}
	goroutine := t.goroutine.Load()
	prefetch.Object(getCacheSlot(goroutine))
	prefetch.ForWrite(goroutine, prefetchedGoroutineBytes)
	prefetch.ForWrite(t.stackEnd-prefetchedStackBytes, prefetchedStackBytes)
	t.workingSet.Prefetch()
}

package eventloop

import (
	"fmt"
	"iter"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"
)

// maxStepDuration is the time after which DetachIfSlow detaches a step.
const maxStepDuration = 400 * time.Microsecond

// The states of a task.
const (
	stateRunnable = iota // queued or running
	stateWoken           // runnable, and its next park returns at once
	stateParked
)

// yieldReason is why a step has ended.
type yieldReason uint8

const (
	yieldToPark yieldReason = iota
	yieldToDetach
)

// task is a coroutine. Its plain fields belong to whoever has made it runnable, until its step ends.
type task struct {
	state     atomic.Int32
	goroutine atomic.Uintptr // the result of getGoroutine while the task lives
	loop      *loop
	resume    func() (yieldReason, bool)
	yield     func(yieldReason) bool
	done      chan struct{}

	isDetached    bool // the current step occupies no worker
	stepStartedAt time.Duration
	isExpedited   bool
	timerSlack    time.Duration // of its next park
	taskMemory

	// These are guarded by the mutex of loop.
	queuedAt   time.Duration
	deadline   time.Duration // includes timerSlack
	timerIndex int           // in loop.timers, or -1
}

func newTask(l *loop, body func()) *task {
	t := &task{loop: l, done: make(chan struct{}), timerIndex: -1}
	t.resume, _ = iter.Pull(func(yield func(yieldReason) bool) {
		t.yield = yield
		registerTask(t)
		defer unregisterTask(t)
		defer addStackToPanic()
		body()
	})
	return t
}

// addStackToPanic preserves the stack trace of a panic, which iter.Pull raises again on the worker.
func addStackToPanic() {
	if value := recover(); value != nil {
		panic(fmt.Sprintf("%v\n\n%s", value, debug.Stack()))
	}
}

// wake makes t runnable. It may be called from any goroutine.
func (t *task) wake(priority Priority) {
	wasParked := t.markRunnable()
	if !wasParked {
		return
	}
	if t.isExpedited {
		priority = High
	}
	t.workingSet.PrefetchRanges()
	t.loop.enqueueTask(t, priority)
}

// markRunnable reports whether t was parked, in which case the caller must queue it.
func (t *task) markRunnable() (wasParked bool) {
	for {
		switch t.state.Load() {
		case stateWoken:
			return false
		case stateRunnable:
			if t.state.CompareAndSwap(stateRunnable, stateWoken) {
				return false
			}
		case stateParked:
			if t.state.CompareAndSwap(stateParked, stateRunnable) {
				return true
			}
		}
	}
}

// park returns after a wake, or at deadline unless that is zero. It may also return without a reason.
func (t *task) park(deadline time.Duration) {
	if deadline != 0 {
		t.loop.addTimer(t, deadline)
		defer t.loop.removeTimer(t)
	}
	t.stackEnd = getStackEnd()
	t.yield(yieldToPark)
}

func (t *task) runStep() {
	t.isDetached = false
	t.prefetchMemory()
	t.finishStep(t.resume())
}

func (t *task) runDetachedStep() {
	t.loop.counters.detachedSteps.Add(1)
	t.isDetached = true
	t.finishStep(t.resume())
}

func (t *task) finishStep(reason yieldReason, isAlive bool) {
	switch {
	case !isAlive:
		close(t.done)
	case reason == yieldToDetach:
		go t.runDetachedStep()
	case !t.state.CompareAndSwap(stateRunnable, stateParked):
		t.state.Store(stateRunnable)
		t.loop.enqueueTask(t, High)
	}
}

// SetExpedited(true) gives the calling task High priority, whichever signal wakes it.
func SetExpedited(isExpedited bool) {
	if t := getCurrentTask(); t != nil {
		t.isExpedited = isExpedited
	}
}

// Detach frees the worker of the calling task, which continues as a goroutine until it next parks. Call it
// before a wait that is not a Signal's. Omitting it is safe, but delays other tasks by up to stallTimeout.
func Detach() {
	if t := getCurrentTask(); t != nil && !t.isDetached {
		t.yield(yieldToDetach)
	}
}

// DetachIfSlow is Detach if the current step has been running for long. A long computation calls it regularly.
func DetachIfSlow() {
	if t := getCurrentTask(); t != nil && readClock()-t.stepStartedAt > maxStepDuration {
		Detach()
	}
}

// DeferToEndOfTurn has call run once the tasks that are ready now have run. call must not block. Outside a
// turn it does nothing, and returns false.
func DeferToEndOfTurn(call func()) bool { return IsInTurn() && getCurrentTask().loop.deferCall(call) }

// IsInTurn reports whether the caller is a task that occupies a worker.
func IsInTurn() bool {
	t := getCurrentTask()
	return t != nil && !t.isDetached
}

// YieldOutsideLoop lets the goroutines that are ready now run first, so that the caller can batch their work.
// It does nothing in a task, which already runs after the tasks that became ready before it.
func YieldOutsideLoop() {
	if getCurrentTask() == nil {
		runtime.Gosched()
		time.Sleep(time.Nanosecond) // In virtual time this also waits for the goroutines on other processors.
	}
}

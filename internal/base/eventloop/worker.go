package eventloop

import (
	"runtime"
	"sync"
	"time"
)

const (
	// A worker is added when the next task has waited for queueDelayPerWorker times the number of workers, up
	// to maxQueueDelay, and at most once in that time. Each further one contends more for latches and caches.
	queueDelayPerWorker = 500 * time.Microsecond
	maxQueueDelay       = 3 * queueDelayPerWorker
	// Fewer than minQueueLength tasks would be done before a thread has woken.
	minQueueLength = 4
	// A turn runs one task of the backlog, and then, while no other task is ready, fills up to tasksPerTurn.
	tasksPerTurn = 48
	// maxTurnDuration ends a turn that still has ready tasks, so that writes and polls are not starved.
	maxTurnDuration = 200 * time.Microsecond
	// While sleeps average less than maxShortSleep, a worker keeps its thread and its processor in them, for
	// up to shortSleepTimeout. Otherwise it sleeps in the runtime's poller, which lets the process go idle.
	maxShortSleep     = 1500 * time.Microsecond
	shortSleepTimeout = 10 * time.Millisecond
	// meanSleepWeight is the number of sleeps that loop.meanSleep averages.
	meanSleepWeight = 8
)

// worker is a goroutine that runs the turns of a loop.
type worker struct {
	loop          *loop
	generation    uint64
	turnStartedAt time.Duration
	// hasLeftRuntimePoller is set while no other thread may have taken this one's place in the runtime's poller.
	hasLeftRuntimePoller bool

	// Buffers.
	events  eventBuffer
	signals []*Signal
	calls   []func()
}

var workerPool = sync.Pool{New: func() any { return new(worker) }}

func (l *loop) startWorkerLocked() {
	w := workerPool.Get().(*worker)
	w.loop, w.generation, w.hasLeftRuntimePoller = l, l.generation.Load(), false
	w.turnStartedAt = readClock()
	l.workerCount++
	l.goroutines.Go(w.runTurns)
}

func (w *worker) isReplaced() bool { return w.loop.generation.Load() != w.generation }

func (w *worker) runTurns() {
	defer workerPool.Put(w)
	for {
		for t := w.takeTask(); t != nil; t = w.takeTask() {
			t.runStep()
		}
		w.runDeferredCalls()
		w.pollEvents()
		if !w.startTurn() {
			return
		}
	}
}

// takeTask returns nil at the end of a turn.
func (w *worker) takeTask() *task {
	l, now := w.loop, readClock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !w.isReplaced() && l.needsWorkerLocked(now) {
		w.addWorkerLocked(now)
	}
	if w.isReplaced() || now-l.turnStartedAt > maxTurnDuration {
		return nil
	}
	if l.ready.getLength() == 0 {
		l.admitFromBacklogLocked()
	}
	if l.ready.getLength() == 0 {
		return nil
	}
	l.postponeWatchdogLocked(now)
	l.counters.steps.Add(1)
	t := l.ready.pop()
	t.stepStartedAt = now
	return t
}

// admitFromBacklogLocked makes the next task of the backlog ready, if the turn has room for it.
func (l *loop) admitFromBacklogLocked() {
	if l.backlogQuota > 0 && l.backlog.getLength() > 0 {
		l.backlogQuota--
		l.ready.push(l.backlog.pop())
	}
}

func (l *loop) needsWorkerLocked(now time.Duration) bool {
	if l.workerCount >= l.maxWorkerCount || l.countQueuedLocked() < minQueueLength {
		return false
	}
	longestWait := max(l.ready.getWait(now), l.backlog.getWait(now))
	delay := min(longestWait, now-l.workerAddedAt)
	return delay > min(time.Duration(l.workerCount)*queueDelayPerWorker, maxQueueDelay)
}

// addWorkerLocked yields this thread to the new worker. The runtime reserves the newest goroutine for the
// thread that started it, and another thread would sleep before it took that one.
func (w *worker) addWorkerLocked(now time.Duration) {
	l := w.loop
	l.workerAddedAt = now
	l.counters.addedWorkers.Add(1)
	l.startWorkerLocked()
	l.mutex.Unlock()
	runtime.Gosched()
	l.mutex.Lock()
}

func (w *worker) runDeferredCalls() {
	l := w.loop
	l.mutex.Lock()
	w.calls, l.deferredCalls = l.deferredCalls, w.calls[:0]
	l.mutex.Unlock()
	for _, call := range w.calls {
		call()
	}
	clear(w.calls)
}

// pollMode is how long a worker waits for events.
type pollMode uint8

const (
	noSleep pollMode = iota
	shortSleep
	longSleep
)

// pollEvents wakes the tasks whose sockets are ready. The last worker sleeps here if there is no work.
func (w *worker) pollEvents() {
	l := w.loop
	mode, startedAt := w.beginPoll()
	switch mode {
	case noSleep:
		l.poller.poll(&w.events, 0)
	case shortSleep:
		l.poller.poll(&w.events, shortSleepTimeout)
	case longSleep:
		l.poller.sleepInRuntime(&w.events)
		w.hasLeftRuntimePoller = true
	}

	l.mutex.Lock()
	if mode != noSleep {
		now := readClock()
		l.isSleeping = false
		l.meanSleep += (min(now-startedAt, 2*shortSleepTimeout) - l.meanSleep) / meanSleepWeight
		l.postponeWatchdogLocked(now)
	} else if l.isSleeping {
		l.poller.interruptSleep() // w has been replaced, and may have taken the event that should wake its successor.
	}
	for index := range w.events.count {
		w.signals = l.appendSignalsLocked(w.signals, w.events.getEvent(index))
	}
	l.mutex.Unlock()
	for _, signal := range w.signals {
		signal.Notify()
	}
	clear(w.signals)
	w.signals = w.signals[:0]
}

func (w *worker) beginPoll() (mode pollMode, now time.Duration) {
	l := w.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// By an earlier reading, an alarm whose event another worker has since taken would seem to be pending.
	now = readClock()
	l.queueDelay.recordTurn(w.turnStartedAt, now, l.workerCount)
	hasWork := l.countQueuedLocked() > 0 || len(l.deferredCalls) > 0
	mode = longSleep
	if hasWork || l.workerCount > 1 || w.isReplaced() {
		mode = noSleep
	} else if l.meanSleep < maxShortSleep {
		mode = shortSleep
	}
	if mode == longSleep {
		l.cancelNeedlessWakeUpsLocked(now)
	} else if w.hasLeftRuntimePoller {
		// The runtime's timers and the watchdog need a thread in its poller. A new goroutine wakes one.
		w.hasLeftRuntimePoller = false
		go func() {}()
	}
	if mode != noSleep {
		l.isSleeping = true
		l.counters.sleeps.Add(1)
		l.advanceAlarmLocked(now)
	}
	return mode, now
}

// startTurn returns false if w has been replaced or is no longer needed.
func (w *worker) startTurn() bool {
	l, now := w.loop, readClock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if w.isReplaced() {
		return false
	}
	l.turnStartedAt, w.turnStartedAt = now, now
	l.counters.turns.Add(1)
	l.expireTimersLocked(now)
	l.backlogQuota = min(max(tasksPerTurn-l.ready.getLength(), 1), l.backlog.getLength())
	l.admitFromBacklogLocked()
	if l.ready.getLength() == 0 && l.workerCount > 1 {
		l.workerCount--
		return false
	}
	return true
}

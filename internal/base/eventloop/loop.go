package eventloop

import (
	"container/heap"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The watchdog replaces the workers once none has begun a step for between minStallTimeout and stallTimeout.
// The range lets one system call postpone it for many steps.
const (
	minStallTimeout = 2 * time.Millisecond
	stallTimeout    = 2 * minStallTimeout
)

// loop is one set of sockets and one queue of tasks, which its workers share.
type loop struct {
	poller         *poller
	maxWorkerCount int
	goroutines     sync.WaitGroup
	counters       counters
	queueDelay     delayMeter
	// generation identifies the current workers. It changes under mutex.
	generation atomic.Uint64

	mutex sync.Mutex
	// ready holds the tasks that run next, and backlog those of Low priority.
	ready, backlog taskQueue
	// backlogQuota is the number of tasks that this turn may still take from backlog.
	backlogQuota  int
	deferredCalls []func()
	timers        timerHeap
	// deferrableTimers holds the tasks of timers that may expire before their deadline.
	deferrableTimers []*task
	watches          []*Watch // indexed by file descriptor
	// workerCount is that of the current generation, and at least 1. Only a sole worker sleeps.
	workerCount   int
	isSleeping    bool
	isClosed      bool
	turnStartedAt time.Duration
	workerAddedAt time.Duration
	// watchdogAt and alarmAt are the times for which the poller's timers are set, or zero.
	watchdogAt, alarmAt time.Duration
	// meanSleep is a moving average of the duration of a sleep.
	meanSleep time.Duration
}

func startLoop(maxWorkerCount int) (*loop, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	l := &loop{poller: p, maxWorkerCount: maxWorkerCount}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startWorkerLocked()
	l.goroutines.Go(l.runWatchdog)
	return l, nil
}

func (l *loop) close() error {
	l.mutex.Lock()
	l.isClosed = true
	l.generation.Add(1)
	l.poller.interruptSleep()
	l.poller.stopWatchdog()
	l.mutex.Unlock()
	l.goroutines.Wait()
	return l.poller.close()
}

func (l *loop) enqueueTask(t *task, priority Priority) {
	now := readClock()
	l.mutex.Lock()
	t.queuedAt = now
	if priority == Low {
		l.backlog.push(t)
	} else {
		l.ready.push(t)
	}
	needsInterrupt := l.isSleeping && l.countQueuedLocked() == 1
	l.mutex.Unlock()
	if needsInterrupt {
		l.poller.interruptSleep()
	}
}

func (l *loop) countQueuedLocked() int { return l.ready.getLength() + l.backlog.getLength() }

func (l *loop) deferCall(call func()) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isSleeping {
		return false // The caller's worker has been replaced.
	}
	l.deferredCalls = append(l.deferredCalls, call)
	return true
}

func (l *loop) addTimer(t *task, deadline time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t.deadline = deadline + t.timerSlack
	if t.timerSlack > 0 {
		l.deferrableTimers = append(l.deferrableTimers, t)
	}
	heap.Push(&l.timers, t)
	if l.isSleeping {
		l.advanceAlarmLocked(readClock())
	}
}

func (l *loop) removeTimer(t *task) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if t.timerIndex >= 0 {
		heap.Remove(&l.timers, t.timerIndex)
	}
	if t.timerSlack > 0 {
		l.deferrableTimers = slices.DeleteFunc(l.deferrableTimers, func(other *task) bool { return other == t })
	}
}

func (l *loop) expireTimersLocked(now time.Duration) {
	for _, t := range l.deferrableTimers {
		if t.timerIndex >= 0 && t.deadline-t.timerSlack <= now {
			l.timers[t.timerIndex].deadline = now
			heap.Fix(&l.timers, t.timerIndex)
		}
	}
	for len(l.timers) > 0 && l.timers[0].deadline <= now {
		t := heap.Pop(&l.timers).(*task)
		if t.markRunnable() {
			t.queuedAt = now
			l.ready.push(t)
		}
	}
}

// advanceAlarmLocked makes a sleep end by the earliest deadline. An alarm that is too early is left
// alone, which saves a system call for each of the many timers that never expire.
func (l *loop) advanceAlarmLocked(now time.Duration) {
	if len(l.timers) == 0 {
		return
	}
	if deadline := l.timers[0].deadline; l.alarmAt <= now || deadline < l.alarmAt {
		l.alarmAt = deadline
		l.poller.setAlarm(max(deadline-now, 1))
	}
}

// cancelNeedlessWakeUpsLocked precedes a long sleep.
func (l *loop) cancelNeedlessWakeUpsLocked(now time.Duration) {
	if l.watchdogAt > now {
		l.watchdogAt = 0
		l.poller.setWatchdog(0)
	}
	if l.alarmAt > now && (len(l.timers) == 0 || l.alarmAt < l.timers[0].deadline) {
		l.alarmAt = 0
		l.poller.setAlarm(0)
	}
}

// postponeWatchdogLocked maintains the invariant that the watchdog is set unless the loop sleeps.
func (l *loop) postponeWatchdogLocked(now time.Duration) {
	if l.watchdogAt < now+minStallTimeout {
		l.watchdogAt = now + stallTimeout
		l.poller.setWatchdog(stallTimeout)
	}
}

func (l *loop) runWatchdog() {
	for l.poller.waitForWatchdog() {
		l.replaceStalledWorkers()
	}
}

// replaceStalledWorkers leaves each worker to its current step. The other tasks of the turn may be about to
// block too, so each gets a goroutine. The backlog stays: most stalls are preemptions on a saturated machine.
func (l *loop) replaceStalledWorkers() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isSleeping || l.isClosed || readClock() < l.watchdogAt {
		return
	}
	l.counters.stalls.Add(1)
	for l.ready.getLength() > 0 {
		go l.ready.pop().runDetachedStep()
	}
	l.generation.Add(1)
	l.workerCount = 0
	l.startWorkerLocked()
}

//go:build amd64 || arm64

package eventloop

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/testutil"
)

// A lost wake-up in these tests shows as the test binary's timeout.

func startScheduler(t *testing.T, processorCount int) *Scheduler {
	s, err := NewScheduler(processorCount)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := s.Close(); err != nil {
			t.Error(err)
		}
	})
	return s
}

// newManualWorker returns a worker that the test drives, on a loop without a watchdog.
func newManualWorker(t *testing.T) *worker {
	p, err := newPoller()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = p.close() })
	return &worker{loop: &loop{poller: p, maxWorkerCount: 1, workerCount: 1}}
}

func (w *worker) runTurnWithoutTimeLimit() {
	w.startTurn()
	w.loop.turnStartedAt += time.Hour
	for t := w.takeTask(); t != nil; t = w.takeTask() {
		t.runStep()
	}
	w.runDeferredCalls()
}

func TestTurnRunsHighPriorityThenPartOfTheBacklogThenDeferredCalls(t *testing.T) {
	w := newManualWorker(t)
	var events []string
	for range 2 * tasksPerTurn {
		w.loop.enqueueTask(newTask(w.loop, func() { events = append(events, "low") }), Low)
	}
	w.loop.enqueueTask(newTask(w.loop, func() {
		events = append(events, "high")
		DeferToEndOfTurn(func() { events = append(events, "deferred") })
	}), High)
	w.runTurnWithoutTimeLimit()
	expected := slices.Concat([]string{"high"}, slices.Repeat([]string{"low"}, tasksPerTurn-1), []string{"deferred"})
	if !slices.Equal(events, expected) {
		t.Errorf("the turn ran %v, expected %v", events, expected)
	}
	if DeferToEndOfTurn(func() {}) {
		t.Error("a call was deferred outside a task")
	}
}

func TestHighPriorityDoesNotStarveTheBacklog(t *testing.T) {
	w, hasRun := newManualWorker(t), false
	w.loop.enqueueTask(newTask(w.loop, func() { hasRun = true }), Low)
	for range 2 * tasksPerTurn {
		w.loop.enqueueTask(newTask(w.loop, func() {}), High)
	}
	w.runTurnWithoutTimeLimit()
	if !hasRun {
		t.Error("the task of low priority did not run")
	}
}

func TestDetachFreesTheWorker(t *testing.T) {
	w, released := newManualWorker(t), make(chan struct{})
	blocking := newTask(w.loop, func() {
		time.Sleep(2 * maxStepDuration)
		DetachIfSlow()
		<-released
	})
	w.loop.enqueueTask(blocking, High)
	w.loop.enqueueTask(newTask(w.loop, func() { close(released) }), High)
	w.runTurnWithoutTimeLimit()
	<-blocking.done
}

// No task ends before all have started, and none announces that it blocks or spins.
func TestWatchdogReplacesStalledWorkers(t *testing.T) {
	testutil.SkipIfShort(t, "the test takes several seconds")
	s := startScheduler(t, 1)
	var started, tasks sync.WaitGroup
	var haveAllStarted atomic.Bool
	const taskCount = 2000
	started.Add(taskCount)
	for index := range taskCount {
		tasks.Go(func() {
			s.RunTask(func() {
				started.Done()
				for index == 0 && !haveAllStarted.Load() {
				}
				started.Wait()
				haveAllStarted.Store(true)
			})
		})
	}
	tasks.Wait()
	if stats := s.GetStats(); stats.Stalls == 0 {
		t.Errorf("no stall was counted: %+v", stats)
	}
}

// Rings of tasks and goroutines pass a token, on several loops, through every kind of wait.
func TestNoNotificationIsLost(t *testing.T) {
	const ringCount, ringSize, lapCount = 12, 4, 100
	s := startScheduler(t, 2*maxWorkersPerLoop)
	var members sync.WaitGroup
	for ring := range ringCount {
		var signals [ringSize]*Signal
		for index := range signals {
			signals[index] = NewSignal()
		}
		passCount := 0
		for index := range ringSize {
			passToken := func() {
				random := rand.New(rand.NewPCG(uint64(ring), uint64(index)))
				for lap := range lapCount {
					waitAtRandom(t.Context(), signals[index], random)
					if expected := lap*ringSize + index; passCount != expected {
						t.Errorf("ring %d is at pass %d, expected %d", ring, passCount, expected)
					}
					passCount++
					signals[(index+1)%ringSize].Notify()
				}
			}
			if index == 0 {
				members.Go(passToken)
			} else {
				members.Go(func() { s.RunTask(passToken) })
			}
		}
		signals[0].Notify()
	}
	members.Wait()
}

func waitAtRandom(ctx context.Context, signal *Signal, random *rand.Rand) {
	switch random.IntN(40) {
	case 0:
		time.Sleep(time.Duration(random.Int64N(int64(2 * stallTimeout))))
	case 1, 2, 3:
		Detach()
	}
	switch random.IntN(3) {
	case 0:
		signal.Wait(NoTimeout)
	case 1:
		signal.WaitOrCancel(ctx, nil, NoTimeout)
	case 2:
		for !signal.Wait(time.Duration(random.Int64N(int64(time.Millisecond)))) {
		}
	}
}

func TestWaitEndsByTimeoutOrCancellation(t *testing.T) {
	for _, s := range []*Scheduler{nil, startScheduler(t, 1)} {
		for _, delay := range []time.Duration{maxCancellationDelay / 4, 2 * maxCancellationDelay} {
			for cause, wait := range map[string]func(*Signal) bool{
				"timeout":                    func(signal *Signal) bool { return signal.Wait(delay) },
				"cancellable wait's timeout": func(signal *Signal) bool { return signal.WaitOrCancel(t.Context(), nil, delay) },
				"context": func(signal *Signal) bool {
					ctx, cancel := context.WithTimeout(t.Context(), delay)
					defer cancel()
					return signal.WaitOrCancel(ctx, nil, NoTimeout)
				},
				"channel": func(signal *Signal) bool {
					cancelled := make(chan struct{})
					time.AfterFunc(delay, func() { close(cancelled) })
					return signal.WaitOrCancel(t.Context(), cancelled, NoTimeout)
				},
			} {
				s.RunTask(func() {
					start := time.Now()
					if isNotified := wait(NewSignal()); isNotified || time.Since(start) < delay {
						t.Errorf("%s after %v: the wait returned %v after %v", cause, delay, isNotified, time.Since(start))
					}
				})
			}
		}
	}
}

// A replaced worker may still poll once, and so take the event that was meant to wake its successor.
func TestReplacedWorkerPassesAnInterruptOn(t *testing.T) {
	w := newManualWorker(t)
	w.loop.generation.Add(1)
	w.loop.isSleeping = true
	w.loop.poller.interruptSleep()
	w.pollEvents()
	w.loop.poller.poll(&w.events, 0)
	if w.events.count != 1 {
		t.Errorf("the sleeping worker gets %d events, expected 1", w.events.count)
	}
}

func TestLongSleepReturnsAnEventThatPrecededIt(t *testing.T) {
	w := newManualWorker(t)
	for range 3 {
		w.loop.poller.interruptSleep()
		w.loop.poller.sleepInRuntime(&w.events)
		if w.events.count != 1 {
			t.Fatalf("the sleep returned %d events, expected 1", w.events.count)
		}
	}
}

func TestStartTaskRunsEachBodyOnce(t *testing.T) {
	s := startScheduler(t, 2)
	runCounts := make([]int, 2*maxQueuedBodyCount)
	for range 2 {
		var bodies sync.WaitGroup
		for index := range runCounts {
			bodies.Add(1)
			s.StartTask(func() {
				runCounts[index]++
				bodies.Done()
			})
		}
		bodies.Wait()
	}
	if index := slices.IndexFunc(runCounts, func(count int) bool { return count != 2 }); index >= 0 {
		t.Errorf("body %d ran %d times, expected 2", index, runCounts[index])
	}
}

func TestClientDoesNotWaitForABurstOfStartedTasks(t *testing.T) {
	w := newManualWorker(t)
	s := &Scheduler{loops: []*loop{w.loop}}
	runCount, countBeforeClient := 0, -1
	for range 100 * startsPerPass {
		s.StartTask(func() { runCount++ })
	}
	w.runTurnWithoutTimeLimit()
	w.loop.enqueueTask(newTask(w.loop, func() { countBeforeClient = runCount }), Low)
	w.runTurnWithoutTimeLimit()
	if countBeforeClient != startsPerPass {
		t.Errorf("%d tasks ran before the client, expected %d", countBeforeClient, startsPerPass)
	}
}

func TestGoroutineOfATaskIsNoTask(t *testing.T) {
	startScheduler(t, 1).RunTask(func() {
		inner := make(chan *task)
		go func() { inner <- getCurrentTask() }()
		if own, other := getCurrentTask(), <-inner; own == nil || other != nil {
			t.Errorf("the current task is %p, and %p in its goroutine", own, other)
		}
	})
}

func TestPanicKeepsTheStackOfItsTask(t *testing.T) {
	defer func() {
		if message := fmt.Sprint(recover()); !strings.Contains(message, "eventloop.raisePanic") {
			t.Errorf("the panic does not name its origin: %s", message)
		}
	}()
	newTask(nil, raisePanic).runStep()
}

func raisePanic() { panic("failure") }

func TestQueueDelayIsLowWhileBurstsLeaveTheLoopIdle(t *testing.T) {
	const turnDuration = 200 * time.Microsecond
	for period, expected := range map[time.Duration]time.Duration{
		turnDuration: turnDuration / 2, 10 * turnDuration: turnDuration / 20,
	} {
		var meter delayMeter
		for now := period; now <= delayWindow; now += period {
			meter.recordTurn(now-turnDuration, now, 1)
		}
		if actual := time.Duration(meter.mean.Load()); actual != expected {
			t.Errorf("one turn per %v gives a delay of %v, expected %v", period, actual, expected)
		}
	}
}

// poll blocks in a raw system call, so a collection would wait for its timeout if the runtime sent no signal.
func TestGarbageCollectionInterruptsAPoll(t *testing.T) {
	const timeout = time.Minute
	w, startedAt, isPolling := newManualWorker(t), time.Now(), make(chan struct{})
	w.loop.poller.poll(&w.events, 0) // The interrupt descriptor is writable, which is an event.
	go func() {
		defer close(isPolling)
		isPolling <- struct{}{}
		w.loop.poller.poll(&w.events, timeout)
	}()
	for <-isPolling; ; {
		runtime.GC()
		select {
		case <-isPolling:
			if time.Since(startedAt) >= timeout {
				t.Error("the collection waited for the timeout of the poll")
			}
			return
		default:
		}
	}
}

package admission

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const passDuration = 10 * time.Millisecond

// node is a controller whose passes take passDuration while isBusy is set.
type node struct {
	*Controller
	isBusy atomic.Bool
	// spareTime, in nanoseconds, is the total of the busy passes during which hasSpareCPU was set.
	hasSpareCPU atomic.Bool
	spareTime   atomic.Int64
	// stall, in nanoseconds, lengthens the next pass.
	stall atomic.Int64
}

func startOverloadedNode(t *testing.T) *node {
	n := &node{Controller: NewController()}
	n.isBusy.Store(true)
	start := time.Now()
	measureBusyTime := func() time.Duration { return time.Since(start) - time.Duration(n.spareTime.Load()) }
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(func() { cancel(); running.Wait() })
	running.Go(func() {
		n.Run(ctx, Resource{IsSaturated: newSaturationCheck(measureBusyTime), ToleratedDelay: toleratedLocalDelay, MeasureQueueDelay: func() time.Duration {
			if !n.isBusy.Load() {
				return MeasureQueueDelay(nil)
			}
			delay := passDuration + time.Duration(n.stall.Swap(0))
			time.Sleep(delay)
			if n.hasSpareCPU.Load() {
				n.spareTime.Add(int64(passDuration))
			}
			return delay
		}})
	})
	time.Sleep(time.Second + passDuration/2)
	return n
}

type outcome struct {
	admittedCount, refusedCount int
	maxWait                     time.Duration
}

// offerLoad starts loads[class] quotas of transactions in each of passCount passes. The result waits for their outcomes.
func (n *node) offerLoad(passCount int, loads [classCount]float64) (waitForOutcomes func() [classCount]outcome) {
	var clients sync.WaitGroup
	var mutex sync.Mutex
	var outcomes [classCount]outcome
	for range passCount {
		// A pass starts at this same instant. It goes first, so that each finds the same number of arrivals.
		synctest.Wait()
		for class, load := range loads {
			for range int(load * float64(getBaseQuota())) {
				clients.Go(func() {
					start := time.Now()
					err := n.Wait(context.Background(), &Ticket{Class: Class(class)})
					mutex.Lock()
					defer mutex.Unlock()
					if outcomes[class].maxWait = max(outcomes[class].maxWait, time.Since(start)); err == nil {
						outcomes[class].admittedCount++
					} else {
						outcomes[class].refusedCount++
					}
				})
			}
		}
		time.Sleep(passDuration)
	}
	return func() [classCount]outcome {
		clients.Wait()
		return outcomes
	}
}

func runOnOverloadedNode(t *testing.T, test func(*testing.T, *node)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) { test(t, startOverloadedNode(t)) })
}

func TestSustainableLoadDoesNotWait(t *testing.T) {
	runOnOverloadedNode(t, func(t *testing.T, n *node) {
		if reads := n.offerLoad(300, [classCount]float64{Read: 0.5})()[Read]; reads.refusedCount > 0 || reads.maxWait > 0 {
			t.Errorf("at half of the capacity: %+v", reads)
		}
	})
}

func TestBurstIsNotRefused(t *testing.T) {
	runOnOverloadedNode(t, func(t *testing.T, n *node) {
		if reads := n.offerLoad(1, [classCount]float64{Read: 40})()[Read]; reads.refusedCount > 0 || reads.maxWait < 37*passDuration {
			t.Errorf("a burst of 40 quotas: %+v", reads)
		}
	})
}

func TestStallNearSaturationIsNotRefused(t *testing.T) {
	runOnOverloadedNode(t, func(t *testing.T, n *node) {
		for range 3 {
			const stall = 300 * time.Millisecond
			n.stall.Store(int64(stall))
			if reads := n.offerLoad(200, [classCount]float64{Read: 0.8})()[Read]; reads.refusedCount > 0 || reads.maxWait < stall/2 {
				t.Errorf("a stall of %v at 80%% of the capacity: %+v", stall, reads)
			}
		}
	})
}

func TestSustainedExcessIsRefusedQuicklyAndFairly(t *testing.T) {
	runOnOverloadedNode(t, func(t *testing.T, n *node) {
		const passCount = 120
		loads := [classCount]float64{Block: 0.125, Write: 0.5, Read: 0.875}
		defer n.offerLoad(2*passCount, loads)()
		outcomes := n.offerLoad(passCount, loads)()
		blocks, writes, reads := outcomes[Block], outcomes[Write], outcomes[Read]
		if total := blocks.admittedCount + writes.admittedCount + reads.admittedCount; total < (passCount-1)*getBaseQuota() || total > (passCount+7)*getBaseQuota() {
			t.Errorf("%d admissions, expected about %d", total, passCount*getBaseQuota())
		}
		if ratio := float64(reads.admittedCount) / float64(writes.admittedCount); blocks.refusedCount > 0 || ratio < 1.9 || ratio > 2.1 {
			t.Errorf("outcomes %+v, expected no refused block and two reads per write", outcomes)
		}
		if wait := max(writes.maxWait, reads.maxWait); wait > sustainedTimeout+passDuration {
			t.Errorf("a transaction waited for %v", wait)
		}
		n.isBusy.Store(false)
		if time.Sleep(1500 * time.Millisecond); n.isOverloaded.Load() {
			t.Error("the overload did not end")
		}
	})
}

func TestNodeWithSpareProcessorsAdmitsMoreThanTheBaseQuota(t *testing.T) {
	runOnOverloadedNode(t, func(t *testing.T, n *node) {
		loads := [classCount]float64{Read: 1.5}
		n.hasSpareCPU.Store(true)
		defer n.offerLoad(100, loads)()
		if reads := n.offerLoad(100, loads)()[Read]; reads.refusedCount > 0 {
			t.Errorf("with spare processors: %+v, expected no refusal", reads)
		}
		n.hasSpareCPU.Store(false)
		defer n.offerLoad(150, loads)()
		if reads := n.offerLoad(100, loads)()[Read]; reads.refusedCount == 0 || reads.admittedCount > 107*getBaseQuota() {
			t.Errorf("without spare processors: %+v, expected %d admissions per pass", reads, getBaseQuota())
		}
	})
}

func TestQuotaIsBoundedAndShrinksOnlyAfterConsecutiveLatePasses(t *testing.T) {
	const latePass = toleratedLocalDelay + 1
	sizer := newQuotaSizer(&Resource{ToleratedDelay: toleratedLocalDelay})
	for _, phase := range []struct {
		passes        []time.Duration
		hasBacklog    bool
		expectedScale int
	}{
		{[]time.Duration{passDuration}, false, 1},
		{[]time.Duration{passDuration}, true, maxScale},
		{[]time.Duration{latePass}, true, 1},
		{[]time.Duration{passDuration, latePass, time.Second, latePass}, true, maxScale},
		{[]time.Duration{latePass}, true, 1},
	} {
		for _, pass := range slices.Repeat(phase.passes, 100) {
			sizer.recordPass(pass, phase.hasBacklog)
		}
		if quota := sizer.getQuota(); quota != phase.expectedScale*getBaseQuota() {
			t.Errorf("quota %d after the passes of %+v, with a base of %d", quota, phase, getBaseQuota())
		}
	}
}

func TestClientsThatRetryAtOnceDoNotDisplaceAdmissions(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		const clientCount, refusalTime, admissionTime = 2000, 100 * time.Microsecond, 600 * time.Microsecond
		var pendingWork, admittedWork atomic.Int64
		controller := NewController()
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			controller.Run(ctx, Resource{ToleratedDelay: toleratedLocalDelay, MeasureQueueDelay: func() time.Duration {
				synctest.Wait()
				delay := max(time.Duration(pendingWork.Swap(0)), passDuration)
				time.Sleep(delay)
				return delay
			}})
		})
		time.Sleep(time.Second)
		for range clientCount {
			running.Go(func() {
				for ctx.Err() == nil {
					work := refusalTime
					if controller.Wait(ctx, &Ticket{Class: Block}) == nil {
						work = admissionTime
						admittedWork.Add(int64(work))
					}
					pendingWork.Add(int64(work))
				}
			})
		}
		time.Sleep(2 * time.Second)
		admittedWork.Store(0)
		time.Sleep(4 * time.Second)
		cancel()
		if share := time.Duration(admittedWork.Load()).Seconds() / 4; share < 0.7 {
			t.Errorf("admitted transactions had %.2f of the processors, expected at least 0.7", share)
		}
		running.Wait()
	})
}

func TestSaturatedNodeRefusesQuicklyAfterIntermittentBacklogs(t *testing.T) {
	runOnOverloadedNode(t, func(t *testing.T, n *node) {
		for range 20 {
			n.offerLoad(1, [classCount]float64{Read: 6})()
			time.Sleep(2 * overloadWindow)
		}
		burst := [classCount]float64{Read: 10}
		reads := n.offerLoad(1, burst)()[Read]
		if reads.refusedCount == 0 || reads.maxWait > 2*sustainedTimeout {
			t.Errorf("a burst on a saturated node: %+v, expected refusals within %v", reads, 2*sustainedTimeout)
		}

		n.isBusy.Store(false)
		time.Sleep(1500 * time.Millisecond)
		n.isBusy.Store(true)
		time.Sleep(time.Second)
		reads = n.offerLoad(1, burst)()[Read]
		if reads.refusedCount > 0 || reads.maxWait <= sustainedTimeout {
			t.Errorf("a burst after an idle time: %+v, expected waits over %v and no refusal", reads, sustainedTimeout)
		}
	})
}

func TestWaitEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		controller.isOverloaded.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if err := controller.Wait(ctx, &Ticket{Class: Read}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Wait returned %v, expected %v", err, context.DeadlineExceeded)
		}
	})
}

func TestRefusalsPerPassAreBounded(t *testing.T) {
	for wait, expectedQuotas := range map[time.Duration]int{
		maxSustainedTimeout: refusalsPerAdmission, burstTimeout: maxRefusalsPerAdmission,
		maxPostponedTimeout: refusalsPerAdmission, maxPostponedTimeout + 1: 9,
	} {
		synctest.Test(t, func(t *testing.T) {
			controller := NewController()
			for range 10 * getBaseQuota() {
				controller.queue.push(Read, time.Now().Add(-wait), nil)
			}
			controller.startPass(getBaseQuota(), &backlogTracker{isSustained: true}, passDuration, true)
			if count, expected := controller.CountWaiters(), (9-expectedQuotas)*getBaseQuota(); count != expected {
				t.Errorf("after %v, %d waiters remain, expected %d", wait, count, expected)
			}
		})
	}
}

func TestSuddenExcessIsRefusedWithinTheBurstTimeout(t *testing.T) {
	for _, load := range []float64{2, 1 + maxRefusalsPerAdmission} {
		runOnOverloadedNode(t, func(t *testing.T, n *node) {
			if reads := n.offerLoad(100, [classCount]float64{Read: load})()[Read]; reads.refusedCount == 0 || reads.maxWait > burstTimeout {
				t.Errorf("at %g times the capacity: %+v", load, reads)
			}
		})
	}
}

func TestPauseIsNotAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		controller, delay := NewController(), time.Duration(0)
		controller.Run(ctx, Resource{MeasureQueueDelay: func() time.Duration {
			if controller.isOverloaded.Load() {
				t.Error("one slow probe began an overload")
			}
			delay = time.Second - delay
			time.Sleep(delay)
			return delay
		}})
	})
}

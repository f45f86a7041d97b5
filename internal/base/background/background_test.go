package background

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitersShareTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, startedAt := NewCPUBucket(), time.Now()
		var waiters sync.WaitGroup
		for _, test := range []struct{ cost, expected time.Duration }{
			{time.Second, 1100 * time.Millisecond}, {100 * time.Millisecond, 200 * time.Millisecond},
		} {
			waiters.Go(func() {
				err := bucket.Wait(t.Context(), test.cost)
				elapsed := time.Since(startedAt)
				if err != nil || (elapsed-test.expected).Abs() > 4*cpuBurst {
					t.Errorf("Wait(%v) returned %v after %v, expected %v", test.cost, err, elapsed, test.expected)
				}
			})
		}
		waiters.Wait()
	})
}

func TestWaitersDoNotStarveCallersThatCannotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := NewCPUBucket()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for range 100 {
			go func() {
				if err := bucket.Wait(ctx, time.Hour); !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("Wait returned %v, expected the deadline of its context", err)
				}
			}()
		}
		const cost = 200 * time.Microsecond
		var taken time.Duration
		for ; ctx.Err() == nil; time.Sleep(cost / 4) {
			if bucket.TryTakeTokens(cost) {
				taken += cost
			}
		}
		if taken < 300*time.Millisecond || taken > 700*time.Millisecond {
			t.Errorf("TryTakeTokens took %v in a second, expected about half", taken)
		}
	})
}

func TestCostsAboveTheBurstAreChargedInFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := NewWANBucket()
		delay := bucket.TakeTokens(wanBurstBytes + wanBytesPerSecond)
		backlog := bucket.GetBacklog()
		if delay.Round(time.Millisecond) != time.Second || backlog.Round(time.Millisecond) != time.Second {
			t.Errorf("the delay is %v and the backlog %v, expected 1s", delay, backlog)
		}
	})
}

func TestSlicerPausesAfterEachSlice(t *testing.T) {
	for _, pause := range []time.Duration{0, MinPause, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var slicer Slicer
			startedAt := time.Now()
			for range 11 {
				slicer.Yield(pause)
				time.Sleep(SliceDuration / 2)
			}
			paused := time.Since(startedAt) - 11*SliceDuration/2
			if paused != 5*pause {
				t.Errorf("five slices paused for %v, expected %v each", paused, pause)
			}
		})
	}
}

func TestScheduleSpreadsWorkWithoutFallingBehind(t *testing.T) {
	const period = 100 * time.Millisecond
	for _, test := range []struct{ work, minElapsed, maxElapsed time.Duration }{
		{work: SliceDuration, minElapsed: SliceDuration, maxElapsed: SliceDuration},
		{work: period / 10, minElapsed: period / 2, maxElapsed: period},
		{work: period / 5, minElapsed: period * 9 / 10, maxElapsed: period},
		{work: 10 * period, minElapsed: 10 * period, maxElapsed: 11 * period},
	} {
		synctest.Test(t, func(t *testing.T) {
			var slicer Slicer
			schedule, startedAt := StartSchedule(period, 10*SliceDuration), time.Now()
			for range test.work / SliceDuration {
				slicer.Yield(schedule.GetPause())
				time.Sleep(SliceDuration)
			}
			if elapsed := time.Since(startedAt); elapsed < test.minElapsed || elapsed > test.maxElapsed {
				t.Errorf("%v of work took %v, expected %v to %v", test.work, elapsed, test.minElapsed, test.maxElapsed)
			}
		})
	}
}

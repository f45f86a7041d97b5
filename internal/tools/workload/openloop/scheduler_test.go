package openloop

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestArrivalsArePoissonAndIgnoreSlowOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(time.Now(), false)
		var mutex sync.Mutex
		var arrivals []time.Duration
		stream := Stream{Rate: 1000, Start: time.Second, Seed: 1, Run: func(scheduled time.Duration, _ uint64) {
			if delay := scheduler.Now() - scheduled; delay < 0 || delay > tickInterval {
				t.Errorf("the arrival at %v started after %v", scheduled, delay)
			}
			time.Sleep(time.Second)
			mutex.Lock()
			defer mutex.Unlock()
			arrivals = append(arrivals, scheduled)
		}}
		if err := scheduler.Run(t.Context(), 11*time.Second, []Stream{stream}); err != nil {
			t.Fatal(err)
		}
		slices.Sort(arrivals)
		longGapCount := 0
		for i, arrival := range arrivals[1:] {
			if arrival-arrivals[i] > time.Millisecond {
				longGapCount++
			}
		}
		fraction := float64(longGapCount) / float64(len(arrivals))
		if len(arrivals) < 9700 || len(arrivals) > 10300 || math.Abs(fraction-1/math.E) > 0.02 {
			t.Errorf("%d arrivals, %.3f of the gaps above the mean; expected about 10000 and 1/e", len(arrivals), fraction)
		}
	})
}

func TestSleepUntil(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		scheduler := NewScheduler(time.Now(), false)
		go scheduler.Run(ctx, time.Hour, nil)
		if !scheduler.SleepUntil(time.Second) || scheduler.Now() < time.Second || scheduler.Now() > time.Second+tickInterval {
			t.Errorf("SleepUntil(1s) returned at %v", scheduler.Now())
		}
		if scheduler.SleepUntil(time.Minute) || scheduler.Now() > 3*time.Second {
			t.Errorf("SleepUntil did not report the cancellation at 2s; it returned at %v", scheduler.Now())
		}
	})
}

func TestSystemTickerStartsTheSameArrivals(t *testing.T) {
	countArrivals := func(ownsProcess bool) int64 {
		var count atomic.Int64
		stream := Stream{Rate: 5000, Seed: 2, Run: func(time.Duration, uint64) { count.Add(1) }}
		if err := NewScheduler(time.Now(), ownsProcess).Run(t.Context(), 20*time.Millisecond, []Stream{stream}); err != nil {
			t.Fatal(err)
		}
		return count.Load()
	}
	if actual, expected := countArrivals(true), countArrivals(false); actual != expected || actual == 0 {
		t.Errorf("%d arrivals, expected %d", actual, expected)
	}
}

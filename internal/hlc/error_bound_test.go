package hlc

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestS2ClockFollowsTheErrorBoundOfTheTimeDaemon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := NewClock(50 * time.Millisecond)
		for _, phase := range []struct {
			description           string
			pause                 time.Duration
			firstReading          time.Duration
			estimate              time.Duration
			secondCount           int
			isRefused, lacksBound bool
		}{
			{description: "start long after an update", firstReading: 400 * time.Millisecond, secondCount: 200},
			{description: "longest polling interval", firstReading: 3 * time.Millisecond, secondCount: 2048},
			{description: "error of E/2", firstReading: 25 * time.Millisecond, estimate: 25 * time.Millisecond, secondCount: 16},
			{description: "bound above E/2", firstReading: 25001 * time.Microsecond, secondCount: 64, lacksBound: true},
			{description: "estimate above E/2", firstReading: 26 * time.Millisecond, estimate: 25001 * time.Microsecond, secondCount: 64, isRefused: true},
			{description: "loss of the source", firstReading: MaxKernelError, secondCount: 9, isRefused: true, lacksBound: true},
			{description: "return of the source", firstReading: time.Millisecond, secondCount: 16},
			{description: "update after a jump", firstReading: 90 * time.Millisecond, estimate: 85 * time.Millisecond, secondCount: 16, isRefused: true},
			{description: "update during a pause", pause: 100 * time.Second, firstReading: 51 * time.Millisecond, secondCount: 1},
			{description: "crash of the daemon", firstReading: time.Millisecond, secondCount: 5000, lacksBound: true},
		} {
			time.Sleep(phase.pause)
			for second := range time.Duration(phase.secondCount) {
				for range 2 {
					clock.RecordKernelError(KernelError{min(phase.firstReading+second*kernelErrorGrowth, MaxKernelError), phase.estimate})
					time.Sleep(time.Second / 2)
				}
			}
			if err := clock.Check(); (err != nil) != phase.isRefused || clock.LacksErrorBound() != phase.lacksBound {
				t.Errorf("got Check() = %v and LacksErrorBound() = %t, expected %+v", err, clock.LacksErrorBound(), phase)
			}
		}
	})
}

package ctxtime

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTicksAreAlignedAndAtLeastHalfAnIntervalApart(t *testing.T) {
	const interval = 100 * time.Millisecond
	for workTime, expected := range map[time.Duration]time.Duration{
		0: interval, interval * 4 / 10: interval, interval * 6 / 10: 2 * interval, interval * 31 / 10: 4 * interval,
	} {
		synctest.Test(t, func(t *testing.T) {
			_ = WaitForTick(t.Context(), interval)
			previousTick := time.Now()
			time.Sleep(workTime)
			err := WaitForTick(t.Context(), interval)
			if actual := time.Since(previousTick); actual != expected || err != nil {
				t.Errorf("after work of %v the next tick came at %v with error %v, expected %v", workTime, actual, err, expected)
			}
		})
	}
}

func TestSharedTicksAreMultiplesOnTheWallClock(t *testing.T) {
	const interval = 100 * time.Millisecond
	tick := sharedOrigin.Add(37 * interval)
	if phase := GetSharedTickPhase(tick.Add(time.Millisecond), interval); phase != time.Millisecond || tick.UnixNano()%int64(interval) != 0 {
		t.Errorf("the phase 1ms after %v is %v, expected 1ms after a multiple of %v", tick, phase, interval)
	}
}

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

package placement

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBusyMeterCountsCapacityThatOthersUse(t *testing.T) {
	for name, test := range map[string]struct {
		allowedCount                                            int
		initialIdle, finalIdle, expectedBusy, expectedContended time.Duration
	}{
		"saturated by another process": {4, time.Hour, time.Hour, time.Second, 750 * time.Millisecond},
		"one processor is idle":        {4, time.Hour, time.Hour + time.Second, 750 * time.Millisecond, 500 * time.Millisecond},
		"large idle machine":           {64, time.Hour, time.Hour + time.Minute, 250 * time.Millisecond, 0},
		"pinned to two processors":     {2, time.Hour, time.Hour + time.Second, 500 * time.Millisecond, 0},
		"unknown idle time":            {0, 0, 0, 250 * time.Millisecond, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			times := ProcessorTimes{MachineIdle: test.initialIdle, AllowedCount: test.allowedCount}
			meter := NewBusyMeter(4, func() ProcessorTimes { return times })
			time.Sleep(time.Second)
			times.Process, times.MachineIdle = time.Second, test.finalIdle
			busy, contended := meter.MeasureBusyTime(), meter.MeasureContendedTime()
			if busy != test.expectedBusy || contended != test.expectedContended {
				t.Errorf("%s: busy for %v and contended for %v, expected %v and %v", name, busy, contended, test.expectedBusy, test.expectedContended)
			}
			time.Sleep(100 * time.Millisecond)
			if later, expected := meter.MeasureBusyTime(), busy*11/10; later != expected {
				t.Errorf("%s: busy for %v after a further 100 ms, expected %v", name, later, expected)
			}
		})
	}
}

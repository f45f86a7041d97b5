package eventloop

import (
	"testing"
	"time"
)

func TestLoadSignalsFollowUtilization(t *testing.T) {
	s := &Scheduler{loops: []*loop{{}, {}}}
	var now time.Duration
	for index, phase := range []struct {
		percent, windowCount int64
		isBusy, hasIdleTime  bool
	}{
		{busyPercent - 1, minBusyWindowCount, false, true},
		{busyPercent, minBusyWindowCount, true, true},
		{saturatedPercent, 1, true, false},
		{busyPercent - 1, 1, false, true},
		{saturatedPercent, minBusyWindowCount - 1, false, false},
		{saturatedPercent - 1, 1, true, true},
	} {
		for range phase.windowCount {
			now += delayWindow
			s.loops[1].queueDelay.recordTurn(now-delayWindow*time.Duration(phase.percent)/100, now, 1)
		}
		if s.IsBusy() != phase.isBusy || s.HasIdleTime() != phase.hasIdleTime {
			t.Errorf("phase %d: IsBusy is %t and HasIdleTime %t, expected %+v", index, s.IsBusy(), s.HasIdleTime(), phase)
		}
	}
}

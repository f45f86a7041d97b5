package transport

import (
	"testing"
	"time"
)

func TestDelayedHeartbeatsPaceOnlyANodeWithoutIdleTime(t *testing.T) {
	const delay = 2 * minWriteInterval
	for hasIdleTime, expected := range map[bool]time.Duration{false: delay, true: 0} {
		var pacer writePacer
		for range queueDelayWindow {
			pacer.recordQueueDelay(delay, hasIdleTime)
		}
		if interval := pacer.getInterval(); interval != expected {
			t.Errorf("the write interval is %v with hasIdleTime %t, expected %v", interval, hasIdleTime, expected)
		}
	}
}

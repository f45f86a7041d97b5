package txn

import (
	"testing"
	"time"
)

func TestTurnsOfAGroupAreSpacedAndBounded(t *testing.T) {
	var schedule turnSchedule
	now := time.Now()
	for expected := time.Duration(0); expected <= maxTurnBacklog; expected += turnInterval {
		if delay, isReserved := schedule.reserveTurn(2, now); !isReserved || delay != expected {
			t.Fatalf("got a turn in %v (reserved: %t), expected one in %v", delay, isReserved, expected)
		}
	}
	if delay, isReserved := schedule.reserveTurn(2, now); isReserved {
		t.Errorf("got a turn in %v, expected none beyond %v", delay, maxTurnBacklog)
	}
	if delay, _ := schedule.reserveTurn(3, now); delay != 0 {
		t.Errorf("another group has its first turn in %v, expected at once", delay)
	}
	if delay, _ := schedule.reserveTurn(2, now.Add(2*maxTurnBacklog)); delay != 0 || len(schedule.nextTurns) != 1 {
		t.Errorf("after a pause, got a turn in %v and %d groups, expected 0 and 1", delay, len(schedule.nextTurns))
	}
}

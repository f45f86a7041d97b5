package router

import (
	"testing"
	"time"

	"regionsql/internal/kv"
)

func TestStalledLookupsExhaustTheTimeoutOnlyAsAMajority(t *testing.T) {
	const timeout, roundTrip, stallDelay, lookupCount = 2 * time.Second, 200 * time.Millisecond, 600 * time.Millisecond, 100
	for name, test := range map[string]struct {
		isStalled   func(index int) bool
		isExhausted bool
	}{
		"every tenth":         {func(index int) bool { return index%10 == 0 }, false},
		"burst":               {func(index int) bool { return index >= 50 && index < 55 }, false},
		"all":                 {func(int) bool { return true }, true},
		"all but every third": {func(index int) bool { return index%3 != 0 }, true},
	} {
		t.Run(name, func(t *testing.T) {
			var deadline statementDeadline
			deadline.reset(kv.StatementOptions{UnavailableTimeout: timeout})
			for index := 0; index < lookupCount && deadline.getRemaining() > 0; index++ {
				var delay time.Duration
				if test.isStalled(index) {
					delay = stallDelay
				}
				deadline.addLookupDelay(delay, CallOptions{})
				deadline.addRoundTrip(roundTrip)
			}
			// A statement that completes must retain half of the timeout for a failover.
			if remaining := deadline.getRemaining(); test.isExhausted && remaining > 0 || !test.isExhausted && remaining != timeout/2 {
				t.Errorf("%v of %v remains, expected exhaustion: %t", remaining, timeout, test.isExhausted)
			}
		})
	}
}

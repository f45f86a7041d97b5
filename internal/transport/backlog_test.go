package transport_test

import (
	"testing"
	"time"

	"regionsql/internal/transport"
	"regionsql/internal/transport/memnet"
)

func TestBacklogProbeCountsOnlyServiceTime(t *testing.T) {
	const callCount = 20
	for _, test := range []struct{ roundTrip, serviceTime, expected time.Duration }{
		{2 * millisecond, millisecond, callCount * millisecond},
		{2 * millisecond, 0, 0},
		{80 * millisecond, millisecond, callCount * millisecond},
		{80 * millisecond, 0, 0},
	} {
		runWithPair(t, test.roundTrip, func(t *testing.T, _ *memnet.Network, first, second testNode) {
			second.Handle(methodIgnore, func(transport.Request) { time.Sleep(test.serviceTime) })
			expectEcho(t, first.Transport, 2, nil)
			for range callCount {
				first.Start(2, transport.Foreground, methodIgnore, nil, func([]byte, error) {})
			}
			delays := make(chan time.Duration, 1)
			first.ProbeBacklog(2, func(delay time.Duration) { delays <- delay })
			if delay := <-delays; (delay - test.expected).Abs() > 2*millisecond {
				t.Errorf("%+v: delay %v", test, delay)
			}
		})
	}
}

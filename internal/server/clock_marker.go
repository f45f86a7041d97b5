package server

import (
	"context"
	"time"

	"regionsql/internal/base/ctxtime"
)

const clockMarkerInterval = 100 * time.Millisecond

// maintainClockVerification verifies the clock even if no client reads, and keeps its marker current, until ctx ends (S24).
// It also polls the clock's error bound.
func (n *instance) maintainClockVerification(ctx context.Context, l *layers) {
	for {
		n.recordKernelClockError(l.host.GetTopology())
		if !n.Clock.IsQuorumVerified() && n.Clock.Check() == nil {
			l.gateway.ConfirmClock()
		}
		if n.ClockMarker != nil {
			n.Clock.SyncMarker(n.ClockMarker, n.ReadUptime)
		}
		if ctxtime.WaitForTick(ctx, clockMarkerInterval) != nil {
			return
		}
	}
}

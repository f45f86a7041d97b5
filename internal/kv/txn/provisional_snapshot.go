package txn

import (
	"context"

	"regionsql/internal/hlc"
)

// After a restart with earlier clocks, other nodes may have committed above this node's clock. The global log
// resumes only once the clocks have passed those commits (S24). So a fresh snapshot is provisional until this
// process has first seen that log reach its clock.

// isClockConfirmed reports whether the global log has reached now, or the timestamp of an earlier call.
func (g *Gateway) isClockConfirmed(now hlc.Timestamp) bool {
	if g.hasSeenCurrentLog.Load() {
		return true
	}
	if g.host.GetGlobalDecided() < now {
		return false
	}
	g.hasSeenCurrentLog.Store(true)
	return true
}

// replaceProvisionalSnapshot moves the snapshot above every commit that has been acknowledged.
func (t *transaction) replaceProvisionalSnapshot(ctx context.Context) error {
	clock := t.gateway.host.Clock
	limit := max(t.snapshot, clock.Now(), clock.GetUncertaintyLimit())
	if err := clock.Check(); err != nil {
		return err
	}
	err := t.moveSnapshot(ctx, limit)
	t.isSnapshotProvisional = t.snapshot < limit
	return err
}

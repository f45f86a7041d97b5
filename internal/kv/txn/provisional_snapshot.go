package txn

import (
	"context"

	"regionsql/internal/clusterid"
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
	g.host.Clock.MarkQuorumVerified()
	g.hasSeenCurrentLog.Store(true)
	return true
}

// ConfirmClock anchors the clock if the global log has reached it.
func (g *Gateway) ConfirmClock() { g.isClockConfirmed(g.host.Clock.Now()) }

// awaitsClockConfirmation reports whether a read must be fresh, because the clock may be too early to measure a
// staleness bound from. Without a reachable global quorum, stale reads continue if the clock is quorum-verified.
func (t *transaction) awaitsClockConfirmation() bool {
	host := t.gateway.host
	if !t.snapshot.isStale() || !t.reads.hasSchema || !t.statement.RequiresConfirmedClock {
		return false
	}
	isConfirmed := t.gateway.isClockConfirmed(host.Clock.Latest())
	return !host.Clock.IsQuorumVerified() ||
		!isConfirmed && host.GetTopology().Groups[clusterid.GlobalGroup].HasQuorum(host.Transport.IsReachable)
}

func (t *transaction) mustReplaceSnapshot() bool {
	return t.snapshot.state == snapshotProvisional && t.reads.hasSchema
}

// replaceProvisionalSnapshot moves the snapshot above every commit that has been acknowledged.
func (t *transaction) replaceProvisionalSnapshot(ctx context.Context) error {
	clock := t.gateway.host.Clock
	limit := max(t.snapshot.timestamp, clock.Now(), clock.GetUncertaintyLimit())
	if err := clock.Check(); err != nil {
		return err
	}
	if t.snapshot.wasStale || t.statement.MaxStaleness > 0 {
		// A query with a staleness bound reports its timestamp, which must not lie in the future.
		if err := t.gateway.awaitClock(ctx, limit); err != nil {
			return err
		}
	}
	err := t.moveSnapshot(ctx, limit)
	if t.snapshot.timestamp >= limit {
		t.snapshot.setState(snapshotFresh)
	}
	return err
}

package txn

import (
	"context"
	"time"
)

// ExceedsStaleness implements kv.Txn.
func (t *transaction) ExceedsStaleness(bound time.Duration) bool {
	clock := t.gateway.host.Clock
	return t.snapshot != 0 && t.snapshot < max(clock.Now(), clock.GetUncertaintyLimit()).Add(-bound)
}

// RefreshSnapshot implements kv.Txn.
func (t *transaction) RefreshSnapshot(ctx context.Context) error {
	if t.failure != nil || t.isStale() {
		return t.failure // The first fresh read takes a new snapshot.
	}
	clock := t.gateway.host.Clock
	target := clock.Now()
	limit := max(target, clock.GetUncertaintyLimit())
	if err := clock.Check(); err != nil {
		return err
	}
	// S5 applies anew: a write that was prepared after the observed timestamps can now be uncertain.
	t.uncertaintyLimit, t.observedTimestamps = limit, t.observedTimestamps[:0]
	t.pins[uncertaintyLimitPin].Store(int64(limit))
	if t.isSnapshotFixed {
		target = limit
	}
	if target <= t.snapshot {
		return nil
	}
	return t.moveSnapshot(ctx, target)
}

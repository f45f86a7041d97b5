package txn

import (
	"context"
	"errors"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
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
	if len(t.views) > 0 && t.hasOnlyRead() && !t.locksReads {
		return t.deferRefresh(ctx, target, limit)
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
	err := t.tryMoveSnapshot(ctx, target)
	if errors.Is(err, errSnapshotKept) {
		return t.deferRefresh(ctx, target, limit)
	}
	return err
}

// deferRefresh keeps the snapshot for as long as each further read is the same at limit (consumeBatch). A statement
// uses the schema without a read, so that must be the same at now, which is above all acknowledged global commits.
func (t *transaction) deferRefresh(ctx context.Context, now, limit hlc.Timestamp) error {
	t.refreshTarget, t.lockedRow = limit, lockedRow{}
	t.pins[refreshTargetPin].Store(int64(limit))
	reads := []protocol.Read{{Span: kv.Span{Start: kv.SchemaVersionKey}, Columns: kv.AllColumns, Timestamp: t.snapshot}}
	changed, err := t.findChangedRead(ctx, reads, now, func(read *protocol.Read) bool { return read.Timestamp < now })
	if changed != nil {
		return t.CompleteRefresh(ctx)
	}
	return err
}

func (t *transaction) isRefreshDeferred() bool { return t.snapshot < t.refreshTarget }

// CompleteRefresh implements kv.Txn.
func (t *transaction) CompleteRefresh(ctx context.Context) error {
	if t.failure != nil || !t.isRefreshDeferred() {
		return t.failure
	}
	return t.moveSnapshot(ctx, t.refreshTarget)
}

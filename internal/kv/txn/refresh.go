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
// If it differs and the snapshot cannot move, CheckSchemaUse may stand in for that.
func (t *transaction) deferRefresh(ctx context.Context, now, limit hlc.Timestamp) error {
	t.refreshTarget, t.lockedRow = limit, lockedRow{}
	t.pins[refreshTargetPin].Store(int64(limit))
	reads := newSchemaReads(t.snapshot, kv.SchemaVersionKey)
	changed, err := t.findChangedRead(ctx, reads, now, func(read *protocol.Read) bool { return read.Timestamp < now })
	switch {
	case changed == nil:
		return err
	case !t.statement.ChecksSchemaUse:
		return t.CompleteRefresh(ctx)
	}
	if err := t.tryMoveSnapshot(ctx, limit); !errors.Is(err, errSnapshotKept) {
		return err
	}
	t.newerSchemaTimestamp = now
	return nil
}

// CheckSchemaUse implements kv.Txn.
func (t *transaction) CheckSchemaUse(ctx context.Context) error {
	if t.failure != nil || t.snapshot >= t.newerSchemaTimestamp {
		return nil
	}
	keys := t.options.SchemaUser.ListUsedSchemaKeys()
	if len(keys) == 0 {
		return t.failWithConflict(kv.GlobalHome, &newSchemaReads(t.snapshot, kv.SchemaVersionKey)[0])
	}
	reads := newSchemaReads(t.snapshot, keys...)
	changed, err := t.findChangedRead(ctx, reads, t.newerSchemaTimestamp, func(*protocol.Read) bool { return true })
	if changed != nil {
		return t.failWithConflict(kv.GlobalHome, changed)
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

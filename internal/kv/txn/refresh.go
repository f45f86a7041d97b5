package txn

import (
	"context"
	"errors"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// ExceedsStaleness implements kv.Txn.
func (t *transaction) ExceedsStaleness(bound time.Duration) bool {
	clock := t.gateway.host.Clock
	return t.snapshot.timestamp != 0 && t.snapshot.timestamp < max(clock.Now(), clock.GetUncertaintyLimit()).Add(-bound)
}

// refreshSnapshot establishes kv.RefreshedSnapshot.
func (t *transaction) refreshSnapshot(ctx context.Context) error {
	t.snapshot.wasRefreshed = true
	if t.failure != nil || t.snapshot.isStale() {
		return t.failure // The first fresh read takes a new snapshot.
	}
	clock := t.gateway.host.Clock
	target := clock.Now()
	limit := max(target, clock.GetUncertaintyLimit())
	if err := clock.Check(); err != nil {
		return err
	}
	if len(t.views) > 0 && t.hasOnlyRead() && !t.retry.locksReads {
		return t.deferRefresh(ctx, target, limit)
	}
	// S5 applies anew: a write that was prepared after the observed timestamps can now be uncertain.
	t.snapshot.uncertaintyLimit, t.snapshot.observedTimestamps = limit, t.snapshot.observedTimestamps[:0]
	t.pins[uncertaintyLimitPin].Store(int64(limit))
	if t.snapshot.isFixed() {
		target = limit
	}
	if target <= t.snapshot.timestamp {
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
	t.snapshot.refreshTarget, t.locks.lastRow = limit, lockedRow{}
	t.pins[refreshTargetPin].Store(int64(limit))
	reads := newSchemaReads(t.snapshot.timestamp, kvkey.SchemaVersionKey)
	changed, err := t.findChangedRead(ctx, reads, now, func(read *protocol.Read) bool { return read.Timestamp < now })
	switch {
	case changed == nil:
		return err
	case !t.statement.ChecksSchemaUse:
		return t.completeRefresh(ctx)
	}
	if err := t.tryMoveSnapshot(ctx, limit); !errors.Is(err, errSnapshotKept) {
		return err
	}
	t.snapshot.newerSchemaTimestamp = now
	return nil
}

// CheckSchemaUse implements kv.Txn.
func (t *transaction) CheckSchemaUse(ctx context.Context) error {
	if t.failure != nil || t.snapshot.timestamp >= t.snapshot.newerSchemaTimestamp {
		return t.CheckStatement()
	}
	keys := t.options.SchemaUser.ListUsedSchemaKeys()
	if len(keys) == 0 {
		return t.failWithConflict(clusterid.GlobalHome, &newSchemaReads(t.snapshot.timestamp, kvkey.SchemaVersionKey)[0])
	}
	reads := newSchemaReads(t.snapshot.timestamp, keys...)
	changed, err := t.findChangedRead(ctx, reads, t.snapshot.newerSchemaTimestamp, func(*protocol.Read) bool { return true })
	if changed != nil {
		return t.failWithConflict(clusterid.GlobalHome, changed)
	}
	return err
}

// completeRefresh makes the move that refreshSnapshot has deferred, if any.
func (t *transaction) completeRefresh(ctx context.Context) error {
	if t.failure != nil || !t.snapshot.isRefreshDeferred() {
		return t.failure
	}
	return t.moveSnapshot(ctx, t.snapshot.refreshTarget)
}

package txn

import (
	"context"

	"regionsql/internal/kv"
)

// meetSnapshotRequirement establishes the statement's kv.StatementOptions.Snapshot, once.
func (t *transaction) meetSnapshotRequirement(ctx context.Context) error {
	requirement := t.statement.Snapshot
	if requirement == kv.AnySnapshot {
		return nil
	}
	t.statement.Snapshot = kv.AnySnapshot
	return t.RequireSnapshot(ctx, requirement)
}

// RequireSnapshot implements kv.Txn.
func (t *transaction) RequireSnapshot(ctx context.Context, requirement kv.SnapshotRequirement) error {
	if err := t.CheckStatement(); err != nil {
		return err
	}
	switch requirement {
	case kv.RefreshedSnapshot:
		return t.refreshSnapshot(ctx)
	case kv.UndeferredSnapshot:
		return t.completeRefresh(ctx)
	case kv.CurrentSnapshot:
		if err := t.refreshSnapshot(ctx); err != nil {
			return err
		}
		return t.completeRefresh(ctx)
	case kv.FixedSnapshot:
		return t.fixSnapshot(ctx)
	case kv.FixedFreshSnapshot:
		if err := t.fixSnapshot(ctx); err != nil || !t.snapshot.wasStale {
			return err
		}
		// fixSnapshot keeps a snapshot below the uncertainty limit if an earlier read has changed there.
		return t.fixSnapshotAtLimit(ctx)
	case kv.SettledSnapshot:
		if err := t.fixSnapshot(ctx); err != nil {
			return err
		}
		return t.gateway.commitWait(ctx, t.snapshot.timestamp)
	case kv.PinnedSnapshot:
		if err := t.prepareToRead(ctx, true); err != nil {
			return err
		}
		if err := t.ConfirmSnapshot(ctx); err != nil {
			return err
		}
		return t.pinSnapshot(ctx)
	}
	return nil
}

// fixSnapshot establishes kv.FixedSnapshot.
func (t *transaction) fixSnapshot(ctx context.Context) error {
	if t.statement.stats.HasSpeculated {
		return kv.ErrRestartStatement // The client is about to see rows that rest on a guess.
	}
	if err := t.prepareToRead(ctx, false); err != nil {
		return err
	}
	if err := t.ConfirmSnapshot(ctx); err != nil {
		return err
	}
	if t.activeView != nil && t.snapshot.isRefreshDeferred() {
		return nil // The snapshot of a view is fixed, and the deferred move could only conflict with it.
	}
	if err := t.completeRefresh(ctx); err != nil {
		return err
	}
	if t.snapshot.isUncertain() && !t.reads.validity.hasSkipped() {
		if err := t.endUncertainty(ctx); err != nil {
			return err
		}
		if t.snapshot.verifiesReadsAtLimit {
			t.snapshot.markFixed()
			return nil
		}
	}
	return t.fixSnapshotAtLimit(ctx)
}

func (t *transaction) fixSnapshotAtLimit(ctx context.Context) error {
	if t.snapshot.isUncertain() || t.reads.validity.hasSkipped() {
		if err := t.moveSnapshot(ctx, max(t.snapshot.timestamp, t.snapshot.uncertaintyLimit)); err != nil {
			return err
		}
	}
	t.snapshot.markFixed()
	t.reads.omitsSpans = t.reads.omitsSpans || t.options.ReadOnly && len(t.reads.spans) >= maxReadOnlyReads
	return nil
}

package txn

import (
	"bytes"
	"context"
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// readView implements kv.ReadView. Its registration pins snapshot.
type readView struct {
	registration
	// txn is nil once the view is closed.
	txn           *transaction
	snapshot      hlc.Timestamp
	writePosition int
}

// OpenReadView implements kv.Txn.
func (t *transaction) OpenReadView() kv.ReadView {
	view := &readView{txn: t, snapshot: t.snapshot.timestamp, writePosition: t.statement.firstWrite}
	view.id, view.processID = t.id, t.processID
	view.pins[snapshotPin].Store(int64(view.snapshot))
	t.gateway.registry.add(&view.registration)
	t.views = append(t.views, view)
	return view
}

// SetActive implements kv.ReadView.
func (v *readView) SetActive(isActive bool) {
	if v.txn == nil {
		return
	}
	v.txn.activeView = nil
	if isActive {
		v.txn.activeView = v
	}
}

// IsOverwritten implements kv.ReadView.
func (v *readView) IsOverwritten(key []byte) bool {
	writes := &v.txn.writes
	visible, latest := writes.find(key, v.writePosition), writes.find(key, writes.getPosition())
	if visible == nil || latest == nil {
		return visible != latest
	}
	return visible.Kind != latest.Kind || !bytes.Equal(visible.Value, latest.Value) ||
		(visible.Value == nil) != (latest.Value == nil)
}

// Close implements kv.ReadView.
func (v *readView) Close() {
	if t := v.txn; t != nil {
		t.views = slices.DeleteFunc(t.views, func(other *readView) bool { return other == v })
		t.gateway.registry.remove(&v.registration)
		if t.activeView == v {
			t.activeView = nil
		}
		v.txn = nil
	}
}

// findSnapshotView returns the view at whose snapshot a read with options runs, or nil for the transaction's.
func (t *transaction) findSnapshotView(options kv.ReadOptions) *readView {
	if options.Lock != kv.NoLock || options.LockShared {
		return nil
	}
	return t.activeView
}

// maybeCompleteRefresh precedes a read that consumeBatch could not check.
func (t *transaction) maybeCompleteRefresh(ctx context.Context, options kv.ReadOptions) error {
	isUnchecked := options.Lock != kv.NoLock || options.LockShared || options.IsUntracked
	if isUnchecked && t.findSnapshotView(options) == nil {
		return t.completeRefresh(ctx)
	}
	return nil
}

// needsSecondSnapshot reports whether the rows of batch must be the same at a later timestamp: those of a view at
// the transaction's snapshot, where all of its reads are valid, and any others at the target of a deferred refresh.
func (t *transaction) needsSecondSnapshot(batch *readBatch) bool {
	if batch.view != nil {
		return batch.view.snapshot < t.snapshot.timestamp
	}
	return t.snapshot.isRefreshDeferred()
}

// consumeBatch calls consume, which records the reads of batch, and checks those at their second snapshot.
func (t *transaction) consumeBatch(ctx context.Context, batch *readBatch, consume func()) error {
	if !t.needsSecondSnapshot(batch) {
		consume()
		return nil
	}
	firstIndex, omitsReads := len(t.reads.spans), t.reads.omitsSpans
	t.reads.omitsSpans = false
	consume()
	t.reads.omitsSpans = omitsReads
	origin, target, reads := t.snapshot.timestamp, t.snapshot.refreshTarget, slices.Clone(t.reads.spans[firstIndex:])
	if batch.view != nil {
		origin, target, reads = batch.view.snapshot, t.snapshot.timestamp, t.reads.spans[firstIndex:]
	}
	changed, err := t.findChangedReadSince(ctx, reads, origin, target, func(*protocol.Read) bool { return true })
	if omitsReads || err != nil {
		t.discardReads(firstIndex)
	}
	switch {
	case changed == nil:
		return err
	case batch.view == nil:
		return t.completeRefresh(ctx)
	}
	return t.failWithConflict(kvkey.GetPartition(changed.Span.Start).Home, changed)
}

package txn

import (
	"context"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// A leader may answer a single query without waiting for a prepare that cannot have been acknowledged
// (S18). Requests still name the snapshot, which keeps them fresh, but the query is then serialized just
// below that prepare, and must see no change at or above it. journal/design/reads-below-prepares.md has the proof.

// validityInterval holds the timestamps, up to the snapshot, at which every read so far has the same result.
type validityInterval struct {
	// lastChange is its first timestamp, not counting readSet.newestGlobalChange.
	lastChange hlc.Timestamp
	// skippedPrepare, if set, is the first timestamp after it.
	skippedPrepare hlc.Timestamp
	// isEndPinned is set while the interval's last timestamp is pinned, and each read below the snapshot is valid there.
	isEndPinned    bool
	hasEverSkipped bool
}

func (v *validityInterval) hasSkipped() bool { return v.skippedPrepare != 0 }

func (t *transaction) maySkipPrepares() bool {
	return t.options.IsSingleQuery && t.mayReadBelowSnapshot()
}

// mayReadBelowSnapshot is false after a restart, so that skipping causes at most one.
func (t *transaction) mayReadBelowSnapshot() bool {
	needsExactSnapshot := t.snapshot.isFixed() || t.statement.exposesSnapshot
	return t.retry.restartCount == 0 && !t.snapshot.isStale() && !needsExactSnapshot
}

// getValidTimestamp returns the last timestamp of the validity interval, at which the transaction is serialized so far.
func (t *transaction) getValidTimestamp() hlc.Timestamp {
	if t.reads.validity.hasSkipped() {
		return t.reads.validity.skippedPrepare - 1
	}
	return t.snapshot.timestamp
}

// narrowValidity accounts for response, which belongs to the batch that recorded reads.
func (t *transaction) narrowValidity(response *protocol.Response, reads []protocol.Read) {
	t.reads.validity.lastChange = max(t.reads.validity.lastChange, response.LastChange)
	skipped := response.SkippedPrepare
	if skipped == 0 {
		return
	}
	t.reads.validity.isEndPinned, t.reads.validity.hasEverSkipped = false, true
	if !t.reads.validity.hasSkipped() || skipped < t.reads.validity.skippedPrepare {
		t.reads.validity.skippedPrepare = skipped
	}
	for i := range reads {
		reads[i].Timestamp = min(reads[i].Timestamp, skipped-1)
	}
}

// maybeAwaitSkippedPrepares checks the reads at the snapshot if their validity interval is empty. That
// restarts the statement, unless the skipped prepares abort.
func (t *transaction) maybeAwaitSkippedPrepares(ctx context.Context) error {
	lastChange := max(t.reads.validity.lastChange, t.reads.newestGlobalChange)
	if !t.reads.validity.hasSkipped() {
		return nil
	}
	if lastChange < t.reads.validity.skippedPrepare {
		t.reads.validity.isEndPinned = true
		t.pins[validityEndPin].Store(int64(t.getValidTimestamp()))
		return nil
	}
	return t.moveSnapshot(ctx, t.snapshot.timestamp)
}

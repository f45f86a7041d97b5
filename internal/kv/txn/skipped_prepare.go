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
}

func (v *validityInterval) hasSkipped() bool { return v.skippedPrepare != 0 }

// maySkipPrepares is false after a restart, so that skipping causes at most one.
func (t *transaction) maySkipPrepares() bool {
	needsExactSnapshot := t.snapshot.isFixed() || t.statement.exposesSnapshot
	return t.options.IsSingleQuery && t.retry.restartCount == 0 && !t.snapshot.isStale() && !needsExactSnapshot
}

// narrowValidity accounts for response, which belongs to the batch that recorded reads.
func (t *transaction) narrowValidity(response *protocol.Response, reads []protocol.Read) {
	t.reads.validity.lastChange = max(t.reads.validity.lastChange, response.LastChange)
	skipped := response.SkippedPrepare
	if skipped == 0 {
		return
	}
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
	if !t.reads.validity.hasSkipped() || lastChange < t.reads.validity.skippedPrepare {
		return nil
	}
	return t.moveSnapshot(ctx, t.snapshot.timestamp)
}

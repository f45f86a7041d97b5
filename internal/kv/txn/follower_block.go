package txn

import (
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
)

// The first queries of a block that usually goes on to write may read at followers (S26). Like a single query, the
// block then sees the rows at the end of its validityInterval, until a read or a hold meets a later change and the snapshot
// moves. Its prepares validate each read from where the follower's knowledge ended. Unlike a single query, a block cannot
// restart unnoticed, so a leader never skips a prepare for it. journal/design/follower-reads.md has the reasoning.

// mayBlockReadAtFollower excludes a transaction that relies on anything but plain reads, since only those have a known interval.
func (t *transaction) mayBlockReadAtFollower() bool {
	switch {
	case t.locks.requirement != kv.LocksAfterHolds || t.options.ReadOnly || !t.hasOnlyRead() || t.retry.isRetry():
	case t.snapshot.wasRefreshed || t.statement.ForbidsOlderSnapshot || len(t.views) > 0:
	default:
		return t.mayReadBelowSnapshot() && t.retry.history.firstStatement.BeginsWriter.IsConfident()
	}
	return false
}

// recordWriterOutcome trains the profile of a block's first statement. A block that only reads would gain a call, but
// would fail more often.
func (t *transaction) recordWriterOutcome() {
	profile := t.retry.history.firstStatement
	switch {
	case profile == nil || t.locks.requirement == kv.OptimisticLocks:
	case t.reads.validity.hasEverSkipped && pgerror.IsRetryable(t.failure) && !t.retry.hasGlobalConflict:
		profile.BeginsWriter.RecordCostlyMiss()
	case t.hasOnlyRead():
		profile.BeginsWriter.RecordMiss()
	case t.isCommitting && t.failure == nil:
		profile.BeginsWriter.RecordHit()
	}
}

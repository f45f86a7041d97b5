package txn

import (
	"bytes"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// An optional lock is one that the statement did not ask for: it has learned it (learning.go), or belongs to a
// retry (retry.go). It guesses that the transaction will write. So a transaction that has only read never fails
// for one. It releases its optional locks instead, and continues at its snapshot. If it writes after all, its
// prepare validates those reads like any others (S7).

// addReadLocks makes the tracked read c take the locks that its statement has learned, or that a retry needs.
func (t *transaction) addReadLocks(c *readCall) {
	read := &c.read
	hasOwnPolicy := read.LockRows == kv.LockSkipLocked || read.LockShared
	if hasOwnPolicy || t.snapshot.isStale() || !t.mayLockOptionally(c.Home) {
		return
	}
	lock := kv.NoReadLock
	if read.LockRows == kv.NoLock {
		lock = t.findLearnedLock(read.GetFirstKey())
		t.recordLearnedLock(learnedLock{key: read.GetFirstKey(), lock: lock, columns: read.Columns})
	}
	conflictCount := t.retry.history.globalConflictCount
	if kvkey.GetIndexID(read.GetFirstKey()).IsInternal() {
		conflictCount = t.retry.history.schemaConflictCount // A lock on the schema blocks all schema changes.
	}
	locksHome := c.Home != clusterid.GlobalHome || conflictCount >= globalConflictsBeforeLocking
	read.LockShared = lock == kv.SharedReadLock || (t.retry.locksReads && locksHome)
	c.hasOptionalLocks = read.LockRows == kv.NoLock && (read.LockShared || lock != kv.NoReadLock)
	if read.LockShared && t.retry.history.hasLockedSchema && bytes.Equal(read.GetFirstKey(), kvkey.SchemaVersionKey) {
		// The upgrade of a shared lock would deadlock with the commit of a schema change in any database.
		lock = kv.RowUpdateLock
	}
	if lock < kv.RowUpdateLock {
		return
	}
	read.LockRows = kv.LockWait
	if len(read.Keys) > 0 {
		read.Columns = kvrow.AllColumns
	} else {
		read.LockSpans = lock == kv.SpanUpdateLock
		read.AllowsMove = read.LockSpans && !t.isBulk() && t.gateway.host.GetTopology().IsVersionActive(clusterversion.Version6)
	}
}

func (t *transaction) mayLockOptionally(home clusterid.RegionID) bool {
	if t.locks.hasReleased || t.isRefused() {
		return false
	}
	if t.statement.IsLocalOnly && home != t.gateway.host.Region {
		return false
	}
	// recordLockHome fails such a transaction, which is right only if it writes.
	mustStayLocal := t.locks.hasPreceded() || t.locks.pastBudget != nil
	return home == t.gateway.host.Region || !mustStayLocal || !t.hasOnlyRead()
}

// hasOnlyRead reports whether all locks of the transaction, if any, are optional.
func (t *transaction) hasOnlyRead() bool { return !t.locks.hasRequested && t.writes.getPosition() == 0 }

// hasOptionalLockFailed reports whether batch, which has ended with err, must run again without its locks.
func (t *transaction) hasOptionalLockFailed(batch *readBatch, err error) bool {
	if !t.attempts.HasLocks() || !t.hasOnlyRead() {
		return false
	}
	return slices.ContainsFunc(batch.calls, func(c *readCall) bool {
		switch {
		case !c.hasOptionalLocks:
			return false
		case err != nil:
			return pgerror.GetCode(err) == pgerrcode.LockNotAvailable
		}
		return c.Response.Status == protocol.Deadlock || c.Response.Status == protocol.Conflict ||
			c.Response.Status == protocol.OutOfMemory
	})
}

// releaseLocks gives up the locks that no logged attempt needs, and ends optional locking. The prepare takes
// them again (S7).
func (t *transaction) releaseLocks() {
	t.locks.hasReleased, t.locks.hasExactLock = true, false
	t.locks.lastRow = lockedRow{}
	t.locks.required, t.statement.firstRequiredLock = nil, 0
	for i := range t.reads.spans {
		t.reads.spans[i].Locked = false
	}
	t.sendNotice(t.attempts.ReleaseLocks())
}

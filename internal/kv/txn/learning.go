package txn

import (
	"bytes"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Statements learn to lock. A transaction that fails because a read changed blames the statement of that
// read, in its kv.StatementProfile. Once that keeps happening, the statement locks as it reads, in every
// transaction of the gateway that may write. So transactions queue instead of failing, on any connection
// and also if the application never retries. An escrow update learns the same way to add an update lock to its
// hold, if its transactions go on to need the exact row: they would otherwise deadlock as they upgrade the holds.
//
// A lock causes waits and failures itself, and must not stay learned because of those. So a failure counts only
// for a higher lock than the statement took, and a wait only if the awaited rows changed.

// maxLearnedLocks bounds the locks whose use a transaction evaluates at its end.
const maxLearnedLocks = 16

// learnedLock stands for the locks that one statement took in one index because of its profile.
type learnedLock struct {
	// statement is an index of readSet.statements.
	statement int
	key       []byte
	lock      kv.ReadLock
	// columns are those that the statement asked for. An exclusive lock widens the read itself to all.
	columns kvrow.ColumnSet
	wait    waitOutcome
}

// waitOutcome says what a learned lock has waited for. The highest of its requests counts.
type waitOutcome uint8

const (
	noWait waitOutcome = iota
	// waitWithoutChange has delayed a read that would have stayed valid without a lock.
	waitWithoutChange
	waitForChange
)

// forgetStatementExtents attributes the reads so far, which have been rearranged, to no statement.
func (t *transaction) forgetStatementExtents() {
	t.reads.statements, t.locks.learned = append(t.reads.statements[:0], statementExtent{}), nil
}

// findLearnedLock returns the lock that the current statement has learned for the index of key.
func (t *transaction) findLearnedLock(key []byte) kv.ReadLock {
	profile := t.statement.Profile
	if profile == nil || t.options.ReadOnly || t.snapshot.isFixed() {
		return kv.NoReadLock
	}
	return profile.GetReadLock(kvkey.GetIndexID(key), t.retry.isRetry(), t.gateway.host.Clock.Latest())
}

// shouldAddUpdateLock reports whether the current statement has learned to take an update lock with hold.
func (t *transaction) shouldAddUpdateLock(hold *escrowCall) bool {
	profile, index, isRetry := t.statement.Profile, kvkey.GetIndexID(hold.write.Key), t.retry.isRetry()
	return profile != nil && profile.TakesLock(index, kv.HoldUpdateLock, isRetry, t.gateway.host.Clock.Latest())
}

func (t *transaction) recordLearnedLock(learned learnedLock) {
	if learned.lock == kv.NoReadLock {
		return
	}
	if recorded := t.findRecordedLock(learned.key); recorded != nil {
		recorded.columns |= learned.columns
	} else if len(t.locks.learned) < maxLearnedLocks {
		learned.statement = len(t.reads.statements) - 1
		t.locks.learned = append(t.locks.learned, learned)
	}
}

// findRecordedLock returns the current statement's entry for the index of key, or nil.
func (t *transaction) findRecordedLock(key []byte) *learnedLock {
	for i := range t.locks.learned {
		learned := &t.locks.learned[i]
		if learned.statement == len(t.reads.statements)-1 && kvkey.GetIndexID(learned.key) == kvkey.GetIndexID(key) {
			return learned
		}
	}
	return nil
}

// recordLockWait notes whether the locks of c, which were granted, are contended.
func (t *transaction) recordLockWait(c *readCall) {
	hasWaited := c.Response.LockWait > 0
	// All cores share the profile, so it is written only when it changes.
	if hasWaited != c.read.ExpectsWait && t.statement.Profile != nil {
		t.statement.Profile.HasWaited.Store(hasWaited)
	}
	t.recordWaitOutcome(c.read.GetFirstKey(), c.Response)
}

// recordWaitOutcome notes what a request in the index of key has waited for before its grant.
func (t *transaction) recordWaitOutcome(key []byte, grant *protocol.Response) {
	if grant.LockWait == 0 {
		return
	}
	t.locks.hasWaited = true
	learned := t.findRecordedLock(key)
	if learned == nil {
		return
	}
	learned.wait = max(learned.wait, waitWithoutChange)
	// A commit can keep its locks for the clock bound beyond its timestamp (S10).
	if grant.Timestamp.Sub(grant.LastChange) <= grant.LockWait+t.gateway.host.Clock.MaxOffset() {
		learned.wait = waitForChange
	}
}

// evaluateLearnedLocks tells the profiles, when the transaction ends, whether their locks were worth their cost.
func (t *transaction) evaluateLearnedLocks() {
	for _, learned := range t.locks.learned {
		profile, index := t.reads.statements[learned.statement].profile, kvkey.GetIndexID(learned.key)
		if profile == nil {
			continue // The statement failed without a read.
		}
		needed, now := t.findLockInHindsight(&learned), t.gateway.host.Clock.Latest()
		isCostly := learned.wait != noWait || kvkey.GetPartition(learned.key).Home != t.gateway.host.Region
		switch {
		case needed > learned.lock, needed == learned.lock && learned.wait == waitForChange:
			profile.RecordNeededLock(index, needed, now)
		case t.failure != nil:
			// The transaction may not have reached the write that needs the lock.
		case needed < learned.lock && isCostly, learned.wait == waitWithoutChange:
			profile.RecordUnneededLock(index, learned.lock, now)
		}
	}
}

func (t *transaction) findLockInHindsight(learned *learnedLock) kv.ReadLock {
	switch {
	case learned.lock != kv.HoldUpdateLock:
		return t.findNeededLock(learned.statement, kvkey.GetIndexID(learned.key), learned.columns)
	case t.reads.isReadAfter(learned.statement, learned.key, learned.columns):
		return kv.HoldUpdateLock
	}
	return kv.NoReadLock
}

// learnFromConflict blames the statements whose reads or holds t.retry.conflictingRead names.
func (t *transaction) learnFromConflict() {
	conflictingRead := t.retry.conflictingRead
	if conflictingRead == nil {
		return
	}
	index, now := kvkey.GetIndexID(conflictingRead.Span.Start), t.gateway.host.Clock.Latest()
	isBlamedRead := func(read protocol.Read) bool {
		return read.Columns == conflictingRead.Columns && read.Span.Overlaps(conflictingRead.Span)
	}
	for statement, extent := range t.reads.statements {
		isBlamedHold := func(condition conditionRead) bool {
			return conflictingRead.Span.Contains(condition.key) && t.needsExactRow(statement, &condition)
		}
		needed, taken := kv.NoReadLock, t.getTakenLock(statement, index)
		if slices.ContainsFunc(t.reads.getConditionsOf(statement), isBlamedHold) {
			needed = kv.HoldUpdateLock
		} else if slices.ContainsFunc(t.reads.getReadsOf(statement), isBlamedRead) {
			needed = t.findNeededLock(statement, index, conflictingRead.Columns&taken.columns)
		}
		// A shared lock on a global row would turn every local transaction with that statement into a global one.
		isTooSlow := needed == kv.SharedReadLock && kvkey.GetPartition(conflictingRead.Span.Start).Home == clusterid.GlobalHome
		if extent.profile != nil && needed > taken.lock && !isTooSlow && !index.IsInternal() {
			extent.profile.RecordConflict(index, needed, now)
		}
	}
}

// getTakenLock returns the learned lock of statement in index, or else kv.NoReadLock for all columns.
func (t *transaction) getTakenLock(statement int, index kvkey.IndexID) learnedLock {
	for _, learned := range t.locks.learned {
		if learned.statement == statement && kvkey.GetIndexID(learned.key) == index {
			return learned
		}
	}
	return learnedLock{columns: kvrow.AllColumns}
}

// findNeededLock returns the lock that protects the columns that statement read in index, given all that followed.
// A change of other columns is compatible with shared locks, so it needs no exclusive one.
func (t *transaction) findNeededLock(statement int, index kvkey.IndexID, columns kvrow.ColumnSet) kv.ReadLock {
	needed := kv.NoReadLock
	writtenKey := t.statement.lastWrittenKey
	hasFailedWrite := t.failure != nil && writtenKey != nil && kvkey.GetIndexID(writtenKey) == index
	holdsOtherColumns := t.statement.isLastWriteEscrow && t.statement.lastHoldColumns&columns == 0
	switch {
	case t.isBulk():
		return kv.SharedReadLock
	case hasFailedWrite && !holdsOtherColumns:
		needed = kv.RowUpdateLock
	case t.writes.getPosition() > 0 || (t.failure != nil && t.attempts.HasLocks()):
		needed = kv.SharedReadLock
	}
	for _, read := range t.reads.getReadsOf(statement) {
		if kvkey.GetIndexID(read.Span.Start) == index {
			needed = max(needed, t.findLockForWrites(read.Span, columns))
		}
	}
	return needed
}

// conflictsWithSharedLock reports whether w, which may be nil, waits for a shared lock on columns.
func (w *bufferedWrite) conflictsWithSharedLock(columns kvrow.ColumnSet) bool {
	return w != nil && w.Changed&columns != 0
}

func (t *transaction) findLockForWrites(span kvkey.Span, columns kvrow.ColumnSet) kv.ReadLock {
	needed := kv.NoReadLock
	if span.IsPoint() {
		if t.writes.find(span.Start, t.writes.getPosition()).conflictsWithSharedLock(columns) {
			needed = kv.RowUpdateLock
		}
		return needed
	}
	for written := range t.writes.listInSpan(span, false, t.writes.getPosition()) {
		if written.Changed&kvrow.Existence != 0 {
			return kv.SpanUpdateLock
		}
		if written.conflictsWithSharedLock(columns) {
			needed = kv.RowUpdateLock
		}
	}
	return needed
}

// needsExactRow reports whether the failed transaction read or tried to lock a row after statement had a hold on it.
func (t *transaction) needsExactRow(statement int, held *conditionRead) bool {
	isLocking := !t.statement.isLastWriteEscrow && bytes.Equal(t.statement.lastWrittenKey, held.key)
	return isLocking || t.reads.isReadAfter(statement, held.key, held.hold.GetColumns())
}

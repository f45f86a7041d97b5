package txn

import (
	"bytes"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// Statements learn to lock. A transaction that fails because a read changed blames the statement of that
// read, in its kv.StatementProfile. Once that keeps happening, the statement locks as it reads, in every
// transaction of the gateway that may write. So transactions queue instead of failing, on any connection
// and also if the application never retries. An escrow update learns the same way to lock exclusively, if
// its transactions go on to need the exact row: all holds would otherwise wait to be upgraded.

// maxLearnedLocks bounds the locks whose use a transaction evaluates at its end.
const maxLearnedLocks = 16

// statementExtent says where the entries of a statement begin in the read set.
type statementExtent struct {
	// profile is nil for the reads that the commit adds.
	profile                   *kv.StatementProfile
	firstRead, firstCondition int
}

// learnedLock stands for the locks that one statement took in one index because of its profile.
type learnedLock struct {
	// statement is an index of transaction.statements.
	statement int
	key       []byte
	lock      kv.ReadLock
	// columns are those that the statement asked for. An exclusive lock widens the read itself to all.
	columns kv.ColumnSet
	// replacesHold is set for an escrow update, and isReadAgain if a later statement has used its row.
	replacesHold, isReadAgain bool
	hasWaited                 bool
}

// addStatementExtent attributes the reads from now on to profile.
func (t *transaction) addStatementExtent(profile *kv.StatementProfile) {
	added := statementExtent{profile, len(t.reads), len(t.conditions)}
	last := len(t.statements) - 1
	if last >= 0 && len(t.getReadsOf(last)) == 0 && len(t.getConditionsOf(last)) == 0 {
		t.statements[last] = added
		return
	}
	t.statements = append(t.statements, added)
}

// forgetStatementExtents attributes the reads so far, which have been rearranged, to no statement.
func (t *transaction) forgetStatementExtents() {
	t.statements, t.learnedLocks = append(t.statements[:0], statementExtent{}), nil
}

func (t *transaction) getExtentAfter(statement int) statementExtent {
	if statement+1 < len(t.statements) {
		return t.statements[statement+1]
	}
	return statementExtent{firstRead: len(t.reads), firstCondition: len(t.conditions)}
}

func (t *transaction) getReadsOf(statement int) []protocol.Read {
	return t.reads[t.statements[statement].firstRead:t.getExtentAfter(statement).firstRead]
}

func (t *transaction) getConditionsOf(statement int) []conditionRead {
	return t.conditions[t.statements[statement].firstCondition:t.getExtentAfter(statement).firstCondition]
}

// findLearnedLock returns the lock that the current statement has learned for the index of key.
func (t *transaction) findLearnedLock(key []byte) kv.ReadLock {
	profile := t.statement.Profile
	if profile == nil || t.options.ReadOnly || t.isSnapshotFixed || t.isRefused() {
		return kv.NoReadLock
	}
	return profile.GetReadLock(kv.GetIndexID(key), t.history.failureCount > 0, t.gateway.host.Clock.Latest())
}

// addReadLocks makes the tracked read c take the locks that its statement has learned, or that a retry needs.
func (t *transaction) addReadLocks(c *readCall) {
	read := &c.read
	if t.isStale() || read.LockRows == kv.LockSkipLocked || read.LockShared {
		return
	}
	lock := kv.NoReadLock
	if read.LockRows == kv.NoLock {
		lock = t.findLearnedLock(read.GetFirstKey())
		t.recordLearnedLock(learnedLock{key: read.GetFirstKey(), lock: lock, columns: read.Columns})
	}
	locksHome := c.Home != kv.GlobalHome || t.history.globalConflictCount >= globalConflictsBeforeLocking
	read.LockShared = lock == kv.SharedReadLock || (t.locksReads && locksHome && !t.isRefused())
	c.hasOptionalLocks = read.LockRows == kv.NoLock && (read.LockShared || lock != kv.NoReadLock)
	if lock < kv.RowUpdateLock {
		return
	}
	read.LockRows = kv.LockWait
	if len(read.Keys) > 0 {
		read.Columns = kv.AllColumns
	} else {
		read.LockSpans = lock == kv.SpanUpdateLock
	}
}

// prefersLockToHold reports whether the current statement has learned to lock the row at key exclusively.
func (t *transaction) prefersLockToHold(key []byte) bool {
	lock := t.findLearnedLock(key)
	if lock < kv.RowUpdateLock {
		return false
	}
	t.recordLearnedLock(learnedLock{
		key: t.session.copyBytes(key), lock: lock, columns: kv.AllColumns, replacesHold: true,
	})
	return true
}

func (t *transaction) recordLearnedLock(learned learnedLock) {
	if learned.lock == kv.NoReadLock {
		return
	}
	if recorded := t.findRecordedLock(learned.key); recorded != nil {
		recorded.columns |= learned.columns
	} else if len(t.learnedLocks) < maxLearnedLocks {
		learned.statement = len(t.statements) - 1
		t.learnedLocks = append(t.learnedLocks, learned)
	}
}

// findRecordedLock returns the current statement's entry for the index of key, or nil.
func (t *transaction) findRecordedLock(key []byte) *learnedLock {
	for i := range t.learnedLocks {
		learned := &t.learnedLocks[i]
		if learned.statement == len(t.statements)-1 && kv.GetIndexID(learned.key) == kv.GetIndexID(key) {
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
	if !hasWaited {
		return
	}
	t.hasWaited = true
	if learned := t.findRecordedLock(c.read.GetFirstKey()); learned != nil {
		learned.hasWaited = true
	}
}

// recordReadOfOwnWrite notes a read of key that the write buffer answers, and that so leaves no trace in reads.
func (t *transaction) recordReadOfOwnWrite(key []byte) {
	for i := range t.learnedLocks {
		learned := &t.learnedLocks[i]
		if learned.statement < len(t.statements)-1 && bytes.Equal(learned.key, key) {
			learned.isReadAgain = true
		}
	}
}

// evaluateLearnedLocks tells the profiles, when the transaction ends, whether their locks were worth their cost.
func (t *transaction) evaluateLearnedLocks() {
	for _, learned := range t.learnedLocks {
		profile, index := t.statements[learned.statement].profile, kv.GetIndexID(learned.key)
		if profile == nil {
			continue // The statement failed without a read.
		}
		needed, now := t.findNeededLock(learned.statement, index, learned.columns), t.gateway.host.Clock.Latest()
		mayBeUnused := learned.replacesHold && !learned.isReadAgain
		if mayBeUnused && !t.isReadAfter(learned.statement, learned.key, kv.AllColumns) {
			needed = kv.NoReadLock
		}
		isCostly := learned.hasWaited || kv.GetPartition(learned.key).Home != t.gateway.host.Region
		switch {
		case needed > learned.lock, needed == learned.lock && learned.hasWaited:
			profile.RecordNeededLock(index, needed, now)
		case needed < learned.lock && isCostly && t.failure == nil:
			profile.RecordUnneededLock(index, now)
		}
	}
}

// learnFromConflict blames the statements whose reads or holds t.contested names.
func (t *transaction) learnFromConflict() {
	contested := t.contested
	if contested == nil {
		return
	}
	index, now := kv.GetIndexID(contested.Span.Start), t.gateway.host.Clock.Latest()
	isBlamedRead := func(read protocol.Read) bool {
		return read.Columns == contested.Columns && read.Span.Overlaps(contested.Span)
	}
	for statement, extent := range t.statements {
		isBlamedHold := func(condition conditionRead) bool {
			return contested.Span.Contains(condition.key) && t.needsExactRow(statement, &condition)
		}
		needed := kv.NoReadLock
		if slices.ContainsFunc(t.getConditionsOf(statement), isBlamedHold) {
			needed = kv.RowUpdateLock
		} else if slices.ContainsFunc(t.getReadsOf(statement), isBlamedRead) {
			needed = t.findNeededLock(statement, index, contested.Columns&t.getRequestedColumns(statement, index))
		}
		// A shared lock on a global row would turn every local transaction with that statement into a global one.
		isTooSlow := needed == kv.SharedReadLock && kv.GetPartition(contested.Span.Start).Home == kv.GlobalHome
		if extent.profile != nil && needed != kv.NoReadLock && !isTooSlow && !index.IsInternal() {
			extent.profile.RecordConflict(index, needed, now)
		}
	}
}

// getRequestedColumns returns the columns of the learned lock of statement in index, or all if it took none.
func (t *transaction) getRequestedColumns(statement int, index kv.IndexID) kv.ColumnSet {
	for _, learned := range t.learnedLocks {
		if learned.statement == statement && kv.GetIndexID(learned.key) == index {
			return learned.columns
		}
	}
	return kv.AllColumns
}

// findNeededLock returns the lock that protects the columns that statement read in index, given all that followed.
// A hold on other columns is compatible with shared locks. An exclusive lock would serialize such holds, and
// the resulting waits would keep it learned.
func (t *transaction) findNeededLock(statement int, index kv.IndexID, columns kv.ColumnSet) kv.ReadLock {
	needed := kv.NoReadLock
	writtenKey := t.statement.lastWrittenKey
	hasFailedWrite := t.failure != nil && writtenKey != nil && kv.GetIndexID(writtenKey) == index
	holdsOtherColumns := t.statement.isLastWriteEscrow && t.statement.lastHoldColumns&columns == 0
	switch {
	case t.isBulk():
		return kv.SharedReadLock
	case hasFailedWrite && !holdsOtherColumns:
		needed = kv.RowUpdateLock
	case t.writes.getPosition() > 0 || (t.failure != nil && t.attempts.HasLocks()):
		needed = kv.SharedReadLock
	}
	for _, read := range t.getReadsOf(statement) {
		if kv.GetIndexID(read.Span.Start) == index {
			needed = max(needed, t.findLockForWrites(read.Span, columns))
		}
	}
	return needed
}

// conflictsWithSharedLock reports whether w, which may be nil, waits for a shared lock on columns.
func (w *bufferedWrite) conflictsWithSharedLock(columns kv.ColumnSet) bool {
	return w != nil && (w.Kind != protocol.Add || w.Changed&columns != 0)
}

func (t *transaction) findLockForWrites(span kv.Span, columns kv.ColumnSet) kv.ReadLock {
	needed := kv.NoReadLock
	if span.IsPoint() {
		if t.writes.find(span.Start, t.writes.getPosition()).conflictsWithSharedLock(columns) {
			needed = kv.RowUpdateLock
		}
		return needed
	}
	for written := range t.writes.listInSpan(span, false, t.writes.getPosition()) {
		if written.Changed&kv.Existence != 0 {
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
	return isLocking || t.isReadAfter(statement, held.key, held.hold.GetColumns())
}

func (t *transaction) isReadAfter(statement int, key []byte, columns kv.ColumnSet) bool {
	return slices.ContainsFunc(t.reads[t.getExtentAfter(statement).firstRead:], func(read protocol.Read) bool {
		return read.Columns&columns&^kv.Existence != 0 && read.Span.Contains(key)
	})
}

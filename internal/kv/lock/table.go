// Package lock is a leader's table of row, column, span and escrow locks.
//
// It is a passive data structure under its owner's mutex: a request that cannot be granted gets a
// Conflict, its caller parks a Waiter on that, and TakeResumable returns the request for another try.
// The table reads no clock. The time of a request is the now of its GetOrCreateOwner.
// scheduler.go decides which of the conflicting requests goes first.
package lock

import (
	"iter"
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/keylist"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Mode is what a transaction holds on a row. Modes of one transaction accumulate.
type Mode struct {
	// Shared columns cannot be changed by others.
	Shared kvrow.ColumnSet
	// Changed columns cannot be share-locked by others. An exclusive lock names them at prepare.
	Changed kvrow.ColumnSet
	// IsExclusive excludes every other writer. A lock with Changed but without it is an escrow lock.
	IsExclusive bool
	// IsUpdate marks an update lock (update_lock.go).
	IsUpdate bool
	// IsGlobalTxn marks the locks of a global transaction that has not taken effect (global_txn.go).
	IsGlobalTxn bool
	// IsPreceding makes a request ignore the changes of global escrow holds. Only an exclusive lock keeps it.
	IsPreceding bool
	// IsEffective replaces IsGlobalTxn once that transaction has taken effect.
	IsEffective bool
	// extendsPrecedingLock marks a request by the owner of the row's preceding lock. That lock stays ahead of a hold
	// that has turned local, since HoldsEscrow makes the hold's prepare wait for it.
	extendsPrecedingLock bool
}

func (m Mode) isCrossRegion() bool { return m.IsGlobalTxn || m.IsEffective }
func (m Mode) isWriter() bool      { return m.IsExclusive || m.Changed != 0 }
func (m Mode) isShared() bool      { return !m.isWriter() && !m.IsUpdate }
func (m Mode) isEscrow() bool      { return !m.IsExclusive && m.Changed != 0 }
func (m Mode) isOnlyEscrow() bool  { return m.isEscrow() && m.Shared == 0 }

// conflictsWith reports whether a request for m must wait for held.
func (m Mode) conflictsWith(held Mode) bool {
	if m.IsPreceding && held.IsGlobalTxn && held.isEscrow() {
		held.Changed = 0
	}
	if m.extendsPrecedingLock && !held.IsEffective && held.isEscrow() {
		held.Changed = 0
	}
	writersConflict := (m.IsExclusive && held.isWriter()) || (held.IsExclusive && m.isWriter())
	columnsConflict := m.Shared&held.Changed != 0 || held.Shared&m.Changed != 0
	updatersConflict := (m.IsUpdate || m.IsExclusive) && (held.IsUpdate || held.IsExclusive)
	return writersConflict || columnsConflict || updatersConflict
}

func (m Mode) union(other Mode) Mode {
	return Mode{
		Shared:      m.Shared | other.Shared,
		Changed:     m.Changed | other.Changed,
		IsExclusive: m.IsExclusive || other.IsExclusive,
		IsUpdate:    m.IsUpdate || other.IsUpdate,
		IsGlobalTxn: m.IsGlobalTxn || other.IsGlobalTxn,
		IsPreceding: m.IsPreceding || other.IsPreceding,
		IsEffective: m.IsEffective || other.IsEffective,
	}
}

// extendedBy returns the mode of a request for m by the owner of own, which may be nil.
func (m Mode) extendedBy(own *grantedLock) Mode {
	m.extendsPrecedingLock = own != nil && own.mode.IsPreceding
	return m
}

// getHeld returns the mode that a grant of m leaves. A later request must not inherit the precedence of a read.
func (m Mode) getHeld() Mode {
	m.IsPreceding = m.IsPreceding && m.IsExclusive
	return m
}

type grantedLock struct {
	owner *Owner
	row   *rowLock
	mode  Mode
	// index is the position in row.holds.
	index  int
	escrow *escrowHold
	// replacement is set by AcquireWrite.
	replacement rowChange
	// requestNumber is that of the owner's latest request when the hold was created.
	requestNumber protocol.RequestNumber
	grantNumber   grantNumber
}

type rowLock struct {
	key   []byte
	holds []*grantedLock
	// modes counts holds by mode, so a conflict check does not depend on the number of holds.
	modes  []modeCount
	escrow *escrowState
	queue  queue
	// precedenceFailureCount counts the locks in a row that failed to precede the row's holds.
	precedenceFailureCount int
	// lastHoldCommit is the highest timestamp that RecordHoldCommits has reported for the row.
	lastHoldCommit hlc.Timestamp
	// Most rows have one hold; these spare it two allocations.
	holdsArray [1]*grantedLock
	modesArray [1]modeCount
}

type modeCount struct {
	mode  Mode
	count int
}

func (c modeCount) includesOtherThan(own *grantedLock) bool {
	return c.count > 1 || own == nil || own.mode != c.mode
}

// excludes reports whether one of the counted holds conflicts with a request for mode by the owner of own.
func (c modeCount) excludes(own *grantedLock, mode Mode) bool {
	return mode.extendedBy(own).conflictsWith(c.mode) && c.includesOtherThan(own)
}

// Table holds the locks of one group. The zero value is empty. Keys passed to it are retained.
type Table struct {
	Rows Rows
	// CountDeltas, unless nil, returns the number of holds on columns of key that committed above after.
	CountDeltas func(key []byte, columns kvrow.ColumnSet, after hlc.Timestamp) int
	budget      budget
	traffic     trafficLog
	// alignsCommitsUntil is advanced by each preceding request that meets a lock while its owner has an exact one.
	alignsCommitsUntil hlc.Timestamp

	owners    map[protocol.TxnID]*Owner
	rows      keylist.List[*rowLock]
	spans     spanTree
	spanQueue queue
	// contended lists the queues that have waiters, and those that had until recently.
	// dirty lists those whose waiters may now proceed.
	contended, dirty []*queue
	// resuming holds the waiters of a queue during resumeQueue, and is otherwise empty.
	resuming  []*Waiter
	victims   protocol.TxnList
	lastGrant grantNumber
	byteCount int

	freeOwners       freeList[Owner]
	freeRows         freeList[rowLock]
	freeHolds        freeList[grantedLock]
	freeEscrowHolds  freeList[escrowHold]
	freeEscrowStates freeList[escrowState]
	// These are the scratch space of AcquireEscrow. noHolds stays empty.
	requestedArray [4]interval
	noHolds        escrowState
}

// maybeRemoveRow removes a row lock that nothing refers to any more.
func (t *Table) maybeRemoveRow(row *rowLock) {
	if len(row.holds) == 0 && !row.queue.isContended {
		t.rows.Remove(row.key)
		t.freeEscrowStates.put(row.escrow)
		t.freeRows.put(row)
	}
}

func (t *Table) findRow(key []byte) *rowLock {
	row, _ := t.rows.Find(key)
	return row
}

// findHold searches the shorter list: a hot row has many holds, and so has a large transaction.
func (r *rowLock) findHold(owner *Owner) *grantedLock {
	if r == nil {
		return nil
	}
	holds := r.holds
	if len(owner.holds) < len(holds) {
		holds = owner.holds
	}
	for _, candidate := range holds {
		if candidate.owner == owner && candidate.row == r {
			return candidate
		}
	}
	return nil
}

// isHeldAgainst reports whether a hold other than own conflicts with mode.
func (r *rowLock) isHeldAgainst(own *grantedLock, mode Mode) bool {
	for _, held := range r.modes {
		if held.excludes(own, mode) {
			return true
		}
	}
	return false
}

// hasExclusiveHold disregards ignored. Both r and ignored may be nil.
func (r *rowLock) hasExclusiveHold(ignored *grantedLock) bool {
	return r != nil && slices.ContainsFunc(r.modes, func(held modeCount) bool {
		return held.mode.IsExclusive && held.includesOtherThan(ignored)
	})
}

func (r *rowLock) countMode(mode Mode, change int) {
	index := slices.IndexFunc(r.modes, func(held modeCount) bool { return held.mode == mode })
	if index < 0 {
		invariant.Assert(change > 0, "only a mode that is held is released")
		r.modes = append(r.modes, modeCount{mode, change})
		return
	}
	r.modes[index].count += change
	if r.modes[index].count == 0 {
		r.modes = slices.Delete(r.modes, index, index+1)
	}
}

func (r *rowLock) newRequest(owner *Owner, own *grantedLock, mode Mode) request {
	isUpgrade := own != nil
	if isUpgrade && mode.isEscrow() && own.mode.isShared() {
		// A hold beside a shared lock on other columns is like any other hold.
		isUpgrade = own.mode.Shared&mode.Changed != 0
	}
	return newRequest(owner, kvkey.Span{Start: r.key}, mode, isUpgrade)
}

// findConflictOnRow returns what, on row, keeps owner from adding mode. row and own may be nil.
func (t *Table) findConflictOnRow(owner *Owner, row *rowLock, own *grantedLock, mode Mode) *Conflict {
	if row == nil {
		return nil
	}
	asked := row.newRequest(owner, own, mode)
	if row.isHeldAgainst(own, mode) || t.findPredecessor(&row.queue, &asked) != nil {
		return &Conflict{queue: &row.queue, mode: mode}
	}
	return nil
}

func (t *Table) findRowConflict(owner *Owner, key []byte, row *rowLock, own *grantedLock, mode Mode, within *scope) *Conflict {
	if owner.isGlobalTxn && isRefusable(owner, own, mode) && t.isHotPastBudget(owner, key, mode, owner.LastRequestAt) {
		return &Conflict{span: kvkey.Span{Start: key}, mode: mode}
	}
	if conflict := t.findConflictOnRow(owner, row, own, mode); conflict != nil {
		return conflict
	}
	return t.findSpanConflict(owner, kvkey.Span{Start: key}, mode, within)
}

// Acquire adds mode to owner's lock on span, absent keys included, or returns what prevents that.
// The part of span before a conflicting row is locked even then, so that a wide span makes progress.
func (t *Table) Acquire(owner *Owner, span kvkey.Span, mode Mode) *Conflict {
	return t.AcquireMatching(owner, span, mode, "")
}

func (t *Table) acquireSpan(owner *Owner, span kvkey.Span, mode Mode, within *scope) *Conflict {
	conflict := t.findSpanConflict(owner, span, mode, within)
	if conflict != nil {
		return conflict
	}
	for _, part := range t.spans.getUncheckedParts(owner, span, mode, within) {
		conflict = t.findFirstRowConflict(owner, part, mode, within)
		if conflict != nil {
			t.maybeGrantSuffix(owner, span, mode, within)
			span.End = conflict.queue.row.key
			break
		}
	}
	t.grantSpan(owner, span, mode, within)
	return conflict
}

// maybeGrantSuffix locks the part of span after its last conflicting row, if owner already has a part of span and
// must wait again. Otherwise inserts of ascending keys could stay ahead of it for ever. A first wait leaves the
// suffix free, so that the awaited transaction can lock higher keys without a deadlock.
func (t *Table) maybeGrantSuffix(owner *Owner, span kvkey.Span, mode Mode, within *scope) {
	if t.spans.findOwnLock(owner, span, mode, within) == nil {
		return
	}
	var lastKey []byte
	for row := range t.listRows(span) {
		if t.findConflictInScope(owner, row, mode, within) != nil {
			lastKey = row.key
		}
	}
	invariant.Assert(lastKey != nil, "the span has a conflicting row")
	t.grantSpan(owner, kvkey.Span{Start: slices.Concat(lastKey, []byte{0}), End: span.End}, mode, within)
}

// findFirstRowConflict is findConflictOnRow for the rows of span, which is no point.
func (t *Table) findFirstRowConflict(owner *Owner, span kvkey.Span, mode Mode, within *scope) *Conflict {
	if span.IsEmpty() {
		return nil
	}
	for row := range t.listRows(span) {
		if conflict := t.findConflictInScope(owner, row, mode, within); conflict != nil {
			return conflict
		}
	}
	return nil
}

// findConflictInScope is findConflictOnRow for a row in the span of a request.
func (t *Table) findConflictInScope(owner *Owner, row *rowLock, mode Mode, within *scope) *Conflict {
	conflict := t.findConflictOnRow(owner, row, row.findHold(owner), mode)
	if conflict == nil || !t.mayInclude(within, kvkey.Span{Start: row.key}, rowChange{}, owner.LastRequestAt) {
		return nil
	}
	return conflict
}

func (t *Table) acquireRow(owner *Owner, key []byte, mode Mode) *Conflict {
	row := t.findRow(key)
	own := row.findHold(owner)
	if own != nil && t.coversRequest(own, mode) {
		return nil
	}
	conflict := t.findRowConflict(owner, key, row, own, mode, &scope{})
	if conflict == nil {
		t.grant(owner, key, row, own, mode)
	}
	return conflict
}

// coversRequest reports whether own suffices for mode. A shared lock and a global hold may have been granted beside
// each other, and neither then covers a request that must exclude the other (S16).
func (t *Table) coversRequest(own *grantedLock, mode Mode) bool {
	if own.mode.union(mode) != own.mode {
		return false
	}
	if mode.Changed != 0 {
		return own.mode.IsGlobalTxn || !t.isPreceded(own, Mode{Changed: mode.Changed})
	}
	return mode.isWriter() || !own.row.isHeldAgainst(own, mode)
}

// grant adds mode, which no other hold conflicts with, to owner's lock on key. row and own may be nil.
func (t *Table) grant(owner *Owner, key []byte, row *rowLock, own *grantedLock, mode Mode) *grantedLock {
	invariant.Assert(row == nil || !row.isHeldAgainst(own, mode), "incompatible locks are never both held")
	return t.addMode(owner, key, row, own, mode.getHeld())
}

func (t *Table) addMode(owner *Owner, key []byte, row *rowLock, own *grantedLock, mode Mode) *grantedLock {
	if own != nil {
		row.countMode(own.mode, -1)
	} else {
		if row == nil {
			row = t.freeRows.take()
			row.key, row.holds, row.modes, row.queue.row = key, row.holdsArray[:0], row.modesArray[:0], row
			t.rows.Insert(row)
		}
		own = t.freeHolds.take()
		own.owner, own.row, own.index = owner, row, len(row.holds)
		t.lastGrant++
		own.requestNumber, own.grantNumber = owner.LockOptions.RequestNumber, t.lastGrant
		own.mode.IsGlobalTxn, own.mode.IsEffective = owner.isGlobalTxn, owner.isEffective
		row.holds, owner.holds = append(row.holds, own), append(owner.holds, own)
		t.addBytes(owner, holdBytes+len(key))
	}
	own.mode = own.mode.union(mode)
	row.countMode(own.mode, 1)
	return own
}

// listRows iterates over the row locks in span.
func (t *Table) listRows(span kvkey.Span) iter.Seq[*rowLock] {
	return func(yield func(*rowLock) bool) {
		if span.IsPoint() {
			if row := t.findRow(span.Start); row != nil {
				yield(row)
			}
			return
		}
		t.rows.ScanBlocks(span.Start, span.End, false, func(block []*rowLock) bool {
			for _, row := range block {
				if !yield(row) {
					return false
				}
			}
			return true
		})
	}
}

// IsLockedAgainst reports whether a lock of another owner prevents AcquireMatching. It disregards waiters.
func (t *Table) IsLockedAgainst(owner *Owner, span kvkey.Span, mode Mode, predicate kv.Predicate) bool {
	within := scope{predicate: predicate}
	if t.isSpanHeldAgainst(owner, span, mode, &within) {
		return true
	}
	for row := range t.listRows(span) {
		isHeld := row.isHeldAgainst(row.findHold(owner), mode)
		if isHeld && t.mayInclude(&within, kvkey.Span{Start: row.key}, rowChange{}, owner.LastRequestAt) {
			return true
		}
	}
	return false
}

// Restore grants the locks of a logged prepare without checks: a former leader made those.
func (t *Table) Restore(owner *Owner, reads []protocol.Read, writes []protocol.Write) {
	grant := func(span kvkey.Span, mode Mode) *grantedLock {
		if !span.IsPoint() {
			mode.IsPreceding = mode.isShared() // It may have been.
			t.grantSpan(owner, span, mode, &scope{})
			return nil
		}
		row := t.findRow(span.Start)
		own := row.findHold(owner)
		// The log does not say which locks preceded escrow holds, so other modes may seem to conflict.
		invariant.Assert(!mode.IsExclusive || !row.hasExclusiveHold(own), "a row has one exclusive lock")
		return t.addMode(owner, span.Start, row, own, mode)
	}
	for _, read := range reads {
		grant(read.Span, Mode{Shared: read.Columns})
	}
	for _, write := range writes {
		granted := grant(write.GetSpan(), Mode{Changed: write.Changed, IsExclusive: write.Kind != protocol.Add})
		if write.Kind == protocol.Add {
			t.extendEscrow(granted, write.Hold)
		} else if granted != nil {
			granted.replacement = newRowChange(&write)
		}
	}
}

// IsReplacing reports whether owner has an exclusive lock on key that names changed columns, and no
// escrow hold: a new leader restores an exclusive lock from a replacement, but not from a delta.
func (t *Table) IsReplacing(owner *Owner, key []byte) bool {
	own := t.findRow(key).findHold(owner)
	return own != nil && own.mode.IsExclusive && own.mode.Changed != 0 && own.escrow == nil
}

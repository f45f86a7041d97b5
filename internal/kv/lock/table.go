// Package lock is a leader's table of row, column, span and escrow locks.
//
// It is a passive data structure under its owner's mutex: a request that cannot be granted gets a
// Conflict, its caller parks a Waiter on that, and TakeResumable returns the request for another try.
// The table reads no clock. The time of a request is the now of its GetOrCreateOwner.
package lock

import (
	"slices"

	"github.com/tidwall/btree"

	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// Mode is what a transaction holds on a row. Modes of one transaction accumulate.
type Mode struct {
	// Shared columns cannot be changed by others.
	Shared kv.ColumnSet
	// Changed columns cannot be share-locked by others. An exclusive lock names them at prepare.
	Changed kv.ColumnSet
	// IsExclusive excludes every other writer. A lock with Changed but without it is an escrow lock.
	IsExclusive bool
	// IsGlobalTxn marks the locks of a global transaction that has not taken effect (global_txn.go).
	IsGlobalTxn bool
	// IsPreceding makes an exclusive lock ignore the changes of global escrow holds.
	IsPreceding bool
	// BlocksGlobalEscrow keeps new global escrow holds off the row. One owner has it at a time.
	BlocksGlobalEscrow bool
}

func (m Mode) isWriter() bool { return m.IsExclusive || m.Changed != 0 }
func (m Mode) isEscrow() bool { return !m.IsExclusive && m.Changed != 0 }

// conflictsWith reports whether a request for m must wait for held.
func (m Mode) conflictsWith(held Mode) bool {
	if m.IsPreceding && held.IsGlobalTxn && held.isEscrow() {
		held.Changed = 0
	}
	writersConflict := (m.IsExclusive && held.isWriter()) || (held.IsExclusive && m.isWriter())
	columnsConflict := m.Shared&held.Changed != 0 || held.Shared&m.Changed != 0
	return writersConflict || columnsConflict || (held.BlocksGlobalEscrow && m.IsGlobalTxn)
}

func (m Mode) union(other Mode) Mode {
	return Mode{
		Shared:             m.Shared | other.Shared,
		Changed:            m.Changed | other.Changed,
		IsExclusive:        m.IsExclusive || other.IsExclusive,
		IsGlobalTxn:        m.IsGlobalTxn || other.IsGlobalTxn,
		IsPreceding:        m.IsPreceding || other.IsPreceding,
		BlocksGlobalEscrow: m.BlocksGlobalEscrow || other.BlocksGlobalEscrow,
	}
}

// Owner is a transaction's presence in one table. Its locks are released together or not at all.
type Owner struct {
	Txn protocol.TxnID
	// CreatedAt precedes the grant of each of the owner's locks.
	CreatedAt hlc.Timestamp
	// LastRequestAt is the time of the latest GetOrCreateOwner.
	LastRequestAt hlc.Timestamp

	holds   []*hold
	spans   []*spanLock
	waiters []*Waiter
	// precededKeys are the rows of the holds with Mode.IsPreceding.
	precededKeys             [][]byte
	isGlobalTxn, isEffective bool
}

type hold struct {
	owner *Owner
	row   *rowLock
	mode  Mode
	// index is the position in row.holds.
	index  int
	escrow *escrowHold
}

type rowLock struct {
	key   string
	holds []*hold
	// modes counts holds by mode, so a conflict check does not depend on the number of holds.
	modes  []modeCount
	escrow *escrowState
	queue  queue
	// Most rows have one hold; these spare it three allocations.
	firstHold  hold
	holdsArray [1]*hold
	modesArray [1]modeCount
}

type modeCount struct {
	mode  Mode
	count int
}

func (c modeCount) includesOtherThan(own *hold) bool {
	return c.count > 1 || own == nil || own.mode != c.mode
}

// Table holds the locks of one group. The zero value is empty. Keys passed to it are retained.
type Table struct {
	owners map[protocol.TxnID]*Owner
	rows   btree.Map[string, *rowLock]
	spans  spanTree
	// waiters holds every parked waiter, and dirty the queues whose waiters may now proceed.
	waiters map[*Waiter]struct{}
	dirty   []*queue
}

// FindOwner returns the owner for txn, or nil.
func (t *Table) FindOwner(txn protocol.TxnID) *Owner { return t.owners[txn] }

// GetOrCreateOwner returns the owner for txn.
func (t *Table) GetOrCreateOwner(txn protocol.TxnID, now hlc.Timestamp) *Owner {
	owner := t.owners[txn]
	if owner == nil {
		if t.owners == nil {
			t.owners = map[protocol.TxnID]*Owner{}
		}
		owner = &Owner{Txn: txn, CreatedAt: now, holds: make([]*hold, 0, 4)}
		t.owners[txn] = owner
	}
	owner.LastRequestAt = now
	return owner
}

// CountOwners returns the number of owners.
func (t *Table) CountOwners() int { return len(t.owners) }

// Owners iterates over all owners. The loop may release them.
func (t *Table) Owners(yield func(*Owner) bool) {
	for _, owner := range t.owners {
		if !yield(owner) {
			return
		}
	}
}

func (t *Table) findRow(key []byte) *rowLock {
	row, _ := t.rows.Get(kv.ViewKey(key))
	return row
}

// findHold searches the shorter list: a hot row has many holds, and so has a large transaction.
func (r *rowLock) findHold(owner *Owner) *hold {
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
func (r *rowLock) isHeldAgainst(own *hold, mode Mode) bool {
	mode.IsPreceding = mode.IsPreceding || own != nil && own.mode.IsPreceding
	for _, held := range r.modes {
		if mode.conflictsWith(held.mode) && held.includesOtherThan(own) {
			return true
		}
	}
	return false
}

// hasExclusiveHold disregards ignored. Both r and ignored may be nil.
func (r *rowLock) hasExclusiveHold(ignored *hold) bool {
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

// findConflict returns what keeps owner, which holds own or nil, from adding mode.
func (r *rowLock) findConflict(owner *Owner, own *hold, mode Mode) *Conflict {
	if r == nil {
		return nil
	}
	if r.isHeldAgainst(own, mode) || own == nil && r.mustQueue(owner, mode) {
		return &Conflict{queue: &r.queue, mode: mode}
	}
	return nil
}

// mustQueue reports whether owner's request for mode may not overtake the row's waiters.
func (r *rowLock) mustQueue(owner *Owner, mode Mode) bool {
	return r.queue.findStarvingWaiter(mode, nil, owner.LastRequestAt) != nil && !owner.hasPriority(mode)
}

func (t *Table) findRowConflict(owner *Owner, key []byte, row *rowLock, own *hold, mode Mode) *Conflict {
	if conflict := row.findConflict(owner, own, mode); conflict != nil {
		return conflict
	}
	return t.spans.findConflict(owner, kv.Span{Start: key}, mode)
}

// Acquire adds mode to owner's lock on span, absent keys included, or returns what prevents that.
// The part of span before a conflicting row is locked even then, so that a wide span makes progress.
func (t *Table) Acquire(owner *Owner, span kv.Span, mode Mode) *Conflict {
	if span.IsPoint() {
		return t.acquireRow(owner, span.Start, mode)
	}
	if conflict := t.findOvertakenWriter(owner, span, mode); conflict != nil {
		return conflict
	}
	conflict := t.FindConflict(owner, span, mode)
	if conflict == nil {
		t.grantSpan(owner, span, mode)
	} else if row := conflict.queue.row; row != nil {
		t.grantSpan(owner, kv.Span{Start: span.Start, End: []byte(row.key)}, mode)
	}
	return conflict
}

func (t *Table) acquireRow(owner *Owner, key []byte, mode Mode) *Conflict {
	row := t.findRow(key)
	own := row.findHold(owner)
	if own != nil && own.mode.union(mode) == own.mode {
		return nil
	}
	conflict := t.findRowConflict(owner, key, row, own, mode)
	if conflict == nil {
		t.grant(owner, key, row, own, mode)
	}
	return conflict
}

// grant adds mode, which no other hold conflicts with, to owner's lock on key. row and own may be nil.
func (t *Table) grant(owner *Owner, key []byte, row *rowLock, own *hold, mode Mode) *hold {
	invariant.Assert(row == nil || !row.isHeldAgainst(own, mode), "incompatible locks are never both held")
	return t.addMode(owner, key, row, own, mode)
}

func (t *Table) addMode(owner *Owner, key []byte, row *rowLock, own *hold, mode Mode) *hold {
	if own != nil {
		row.countMode(own.mode, -1)
	} else {
		if row == nil {
			row = &rowLock{key: kv.ViewKey(key)}
			row.holds, row.modes, row.queue.row = row.holdsArray[:0], row.modesArray[:0], row
			t.rows.Set(row.key, row)
			own = &row.firstHold
		} else {
			own = new(hold)
		}
		*own = hold{owner: owner, row: row, mode: Mode{IsGlobalTxn: owner.isGlobalTxn}, index: len(row.holds)}
		row.holds, owner.holds = append(row.holds, own), append(owner.holds, own)
	}
	own.mode = own.mode.union(mode)
	row.countMode(own.mode, 1)
	return own
}

// FindConflict returns what would prevent Acquire.
func (t *Table) FindConflict(owner *Owner, span kv.Span, mode Mode) (conflict *Conflict) {
	if span.IsPoint() {
		row := t.findRow(span.Start)
		return t.findRowConflict(owner, span.Start, row, row.findHold(owner), mode)
	}
	conflict = t.spans.findConflict(owner, span, mode)
	if conflict != nil {
		return conflict
	}
	t.rows.Ascend(kv.ViewKey(span.Start), func(key string, row *rowLock) bool {
		if key >= kv.ViewKey(span.End) {
			return false
		}
		if row.isHeldAgainst(row.findHold(owner), mode) {
			conflict = &Conflict{queue: &row.queue, mode: mode}
		}
		return conflict == nil
	})
	return conflict
}

// Restore grants the locks of a logged prepare without checks: a former leader made those.
func (t *Table) Restore(owner *Owner, reads []protocol.Read, writes []protocol.Write) {
	grant := func(span kv.Span, mode Mode) *hold {
		if !span.IsPoint() {
			t.grantSpan(owner, span, mode)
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
			granted.extendEscrow(write.Hold)
		}
	}
}

// Release drops owner with its locks, and cancels its waiters with status.
func (t *Table) Release(owner *Owner, status protocol.Status, now hlc.Timestamp) {
	invariant.Assert(t.owners[owner.Txn] == owner, "an owner is released once")
	delete(t.owners, owner.Txn)
	t.CancelWaiters(owner, status)
	for _, released := range owner.holds {
		row := released.row
		last := row.holds[len(row.holds)-1]
		row.holds[released.index], last.index = last, released.index
		row.holds = slices.Delete(row.holds, len(row.holds)-1, len(row.holds))
		row.countMode(released.mode, -1)
		row.escrow.count(released.escrow, -1)
		if released.mode.IsExclusive && row.escrow != nil {
			row.recordExclusiveRelease(owner.isEffective, now)
		}
		t.markDirty(&row.queue)
	}
	for _, span := range owner.spans {
		t.spans.remove(span)
		t.markDirty(&span.queue)
	}
	owner.holds, owner.spans = nil, nil
}

// Description is one held or awaited lock, for diagnosis.
type Description struct {
	Txn  protocol.TxnID
	Span kv.Span
	Mode Mode
	// WaitingSince is zero for a held lock.
	WaitingSince hlc.Timestamp
}

// Describe lists every lock and waiter.
func (t *Table) Describe() (descriptions []Description) {
	for txn, owner := range t.owners {
		for _, held := range owner.holds {
			descriptions = append(descriptions, Description{Txn: txn, Span: held.row.queue.getSpan(), Mode: held.mode})
		}
		for _, held := range owner.spans {
			descriptions = append(descriptions, Description{Txn: txn, Span: held.span, Mode: held.mode})
		}
		for _, waiter := range owner.waiters {
			descriptions = append(descriptions, Description{txn, waiter.queue.getSpan(), waiter.mode, waiter.since})
		}
	}
	return descriptions
}

// IsReplacing reports whether owner has an exclusive lock on key that names changed columns, and no
// escrow hold: a new leader restores an exclusive lock from a replacement, but not from a delta.
func (t *Table) IsReplacing(owner *Owner, key []byte) bool {
	own := t.findRow(key).findHold(owner)
	return own != nil && own.mode.IsExclusive && own.mode.Changed != 0 && own.escrow == nil
}

package lock

import (
	"cmp"
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/keylist"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// Owner is a transaction's presence in one table. Its shared and exclusive locks, except those of withdrawn requests,
// are released together or not at all. The table reuses an Owner after Release, so none may be kept beyond a step.
type Owner struct {
	Txn protocol.TxnID
	// LockOptions is that of the latest request.
	LockOptions protocol.LockOptions
	// CreatedAt precedes the grant of each of the owner's locks.
	CreatedAt hlc.Timestamp
	// LastRequestAt is the time of the latest GetOrCreateOwner.
	LastRequestAt hlc.Timestamp

	holds     []*grantedLock
	spans     []*spanLock
	waiters   []*Waiter
	keySets   map[Mode]*keySet
	byteCount int
	// firstActiveRequest follows every request that has been withdrawn.
	firstActiveRequest protocol.RequestNumber
	// firstUnpromotedRequest follows the latest request that was promoted, and promotedAfter is the last grant before that.
	firstUnpromotedRequest protocol.RequestNumber
	promotedAfter          grantNumber
	// precededKeys are the rows of the holds with Mode.IsPreceding.
	precededKeys [][]byte
	// isGlobalTxn and isEffective are also in the Mode of each hold.
	isGlobalTxn, isEffective bool
	// hasStalled is set from MarkStalled until the transaction turns out to be global.
	hasStalled bool
	// hasDelayedRequest is set once the owner has caused the one delay that the budget does not count.
	hasDelayedRequest bool
	// mayNotPrecede is set for the presumed retry of a transaction that failed to precede holds.
	mayNotPrecede bool
	// passesWaiters is set once the order of a queue has put the owner in a cycle.
	passesWaiters bool
	holdsArray    [8]*grantedLock
}

func (o *Owner) getFirstStart() hlc.Timestamp { return cmp.Or(o.LockOptions.FirstStart, o.Txn.Start) }

// compareAge returns a negative number if o is older than other.
func (o *Owner) compareAge(other *Owner) int {
	return cmp.Or(cmp.Compare(o.getFirstStart(), other.getFirstStart()), o.Txn.Compare(other.Txn))
}

func (o *Owner) isOlderThan(other *Owner) bool { return o.compareAge(other) < 0 }

// FindOwner returns the owner for txn, or nil.
func (t *Table) FindOwner(txn protocol.TxnID) *Owner { return t.owners[txn] }

// GetOrCreateOwner returns the owner for txn.
func (t *Table) GetOrCreateOwner(txn protocol.TxnID, now hlc.Timestamp) *Owner {
	owner := t.owners[txn]
	if owner == nil {
		if t.owners == nil {
			t.owners = map[protocol.TxnID]*Owner{}
			t.rows = keylist.New(func(row *rowLock) []byte { return row.key })
		}
		owner = t.freeOwners.take()
		owner.Txn, owner.CreatedAt, owner.holds = txn, now, owner.holdsArray[:0]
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

// Release drops owner with its locks, and cancels its waiters with status.
func (t *Table) Release(owner *Owner, status protocol.Status) {
	invariant.Assert(t.owners[owner.Txn] == owner, "an owner is released once")
	delete(t.owners, owner.Txn)
	t.CancelWaiters(owner, status)
	for _, released := range owner.holds {
		t.releaseHold(released)
	}
	for _, span := range owner.spans {
		t.spans.remove(span)
		t.markDirty(&t.spanQueue)
	}
	t.addBytes(owner, -owner.byteCount)
	t.freeOwners.put(owner)
}

// releaseHold leaves released in the holds of its owner.
func (t *Table) releaseHold(released *grantedLock) {
	row := released.row
	t.addBytes(released.owner, -holdBytes-len(row.key))
	last := row.holds[len(row.holds)-1]
	row.holds[released.index], last.index = last, released.index
	row.holds = slices.Delete(row.holds, len(row.holds)-1, len(row.holds))
	row.countMode(released.mode, -1)
	row.escrow.count(released.escrow, -1)
	t.freeEscrowHolds.put(released.escrow)
	t.freeHolds.put(released)
	t.markDirty(&row.queue)
	t.maybeRemoveRow(row)
}

// Description is one held or awaited lock, for diagnosis.
type Description struct {
	Txn  protocol.TxnID
	Span kvkey.Span
	Mode Mode
	// WaitingSince is zero for a held lock.
	WaitingSince hlc.Timestamp
}

// Describe lists every lock and waiter.
func (t *Table) Describe() (descriptions []Description) {
	for txn, owner := range t.owners {
		for _, held := range owner.holds {
			descriptions = append(descriptions,
				Description{Txn: txn, Span: kvkey.Span{Start: held.row.key}, Mode: held.mode})
		}
		for _, held := range owner.spans {
			descriptions = append(descriptions, Description{Txn: txn, Span: held.span, Mode: held.mode})
		}
		for _, waiter := range owner.waiters {
			descriptions = append(descriptions, Description{txn, waiter.span, waiter.mode, waiter.since})
		}
	}
	return descriptions
}

package lock

import (
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// The escrow holds of a global transaction, global holds for short, last for hundreds of milliseconds, and
// take effect at a timestamp that the global log announces ahead of time. A hot row always has some.
// An exclusive lock on it therefore either precedes them, if its transaction commits before any of
// them takes effect (S16), or blocks new ones and waits for the rest. Neither stops the holds of
// local transactions meanwhile. journal/hot-row-locks.md has the alternatives.

const (
	// maxPrecededRows bounds the preceding locks of one owner, which each of its prepares visits.
	maxPrecededRows = 32
	// maxPrecedenceWait is how long a request waits for a chance to precede before it blocks global holds.
	// Each exclusive lock restarts that time, or a backlog of them would keep global holds out indefinitely.
	maxPrecedenceWait = time.Second
)

// SetGlobalTxn says whether owner can commit only through the global log.
func (t *Table) SetGlobalTxn(owner *Owner, isGlobalTxn bool) {
	isGlobalTxn = isGlobalTxn && !owner.isEffective
	if isGlobalTxn == owner.isGlobalTxn {
		return
	}
	owner.isGlobalTxn = isGlobalTxn
	for _, held := range owner.holds {
		held.row.countMode(held.mode, -1)
		held.mode.IsGlobalTxn = isGlobalTxn
		held.row.countMode(held.mode, 1)
		if isGlobalTxn {
			t.markDirty(&held.row.queue)
		}
	}
}

// MarkEffective records that owner committed writes at a timestamp that the leader's clock has
// reached. Until that is settled no lock precedes them, and no hold relies on their deltas (S10).
func (t *Table) MarkEffective(owner *Owner, writes []protocol.Write) {
	owner.isEffective = true
	t.SetGlobalTxn(owner, false)
	for i := range writes {
		if writes[i].Kind != protocol.Add {
			continue
		}
		own := t.findRow(writes[i].Key).findHold(owner)
		for fields := writes[i].Value.Fields(); fields.NextIncrement(); {
			own.escrow.changes = own.escrow.changes.addEffective(fields.Column, fields.Int)
			own.row.escrow.changes = own.row.escrow.changes.addEffective(fields.Column, fields.Int)
		}
	}
}

// AcquirePreceding takes an exclusive lock on key, or returns what prevents that. The lock precedes
// global holds if isStable reports that none is about to take effect.
func (t *Table) AcquirePreceding(owner *Owner, key []byte, isStable func() bool) *Conflict {
	conflict := t.acquireRow(owner, key, Mode{IsExclusive: true})
	if conflict == nil || len(owner.precededKeys) >= maxPrecededRows {
		return conflict
	}
	conflict.mode.IsPreceding = true
	if !isStable() {
		conflict.awaitsEscrow = conflict.queue.row != nil && conflict.queue.row.escrow != nil
	} else if conflict = t.acquireRow(owner, key, conflict.mode); conflict == nil {
		owner.precededKeys = append(owner.precededKeys, key)
	}
	return conflict
}

// maybeBlockGlobalEscrow keeps new global holds off the row on which waiter needs the holds to end.
func (t *Table) maybeBlockGlobalEscrow(waiter *Waiter, now hlc.Timestamp) {
	row := waiter.queue.row
	if row == nil || row.escrow == nil || waiter.mode.isEscrow() {
		return
	}
	if row.blocksGlobalEscrow() || row.isCoolingDown(now) {
		return
	}
	if waiter.mode.IsPreceding && now.Sub(max(waiter.since, row.escrow.lastExclusiveRelease)) < maxPrecedenceWait {
		return
	}
	t.grant(waiter.owner, nil, row, row.findHold(waiter.owner), Mode{BlocksGlobalEscrow: true})
	row.escrow.globalEscrowBlockedAt = now
}

func (r *rowLock) blocksGlobalEscrow() bool {
	return slices.ContainsFunc(r.modes, func(held modeCount) bool { return held.mode.BlocksGlobalEscrow })
}

// HasPreceded reports whether one of the owner's locks was granted beside global holds.
func (o *Owner) HasPreceded() bool { return len(o.precededKeys) > 0 }

// HasPrecededIn is HasPreceded for the rows of span, which can change although they are locked.
func (o *Owner) HasPrecededIn(span kv.Span) bool {
	return slices.ContainsFunc(o.precededKeys, span.Contains)
}

// ListPrecededKeys returns the rows on which owner's locks still precede holds. isIntact is false
// if one of those holds has lost Mode.IsGlobalTxn.
func (t *Table) ListPrecededKeys(owner *Owner) (keys [][]byte, isIntact bool) {
	for _, key := range owner.precededKeys {
		row := t.findRow(key)
		if row.isHeldAgainst(row.findHold(owner), Mode{IsExclusive: true}) {
			return nil, false
		}
		if slices.ContainsFunc(row.modes, func(held modeCount) bool { return held.mode.isEscrow() }) {
			keys = append(keys, key)
		}
	}
	return keys, true
}

// AllowsReplacement reports whether the conditions of the other owners' holds stay true, in every
// outcome, once owner has replaced the row that it has locked with that of write (S16).
func (t *Table) AllowsReplacement(owner *Owner, write *protocol.Write) bool {
	row := t.findRow(write.Key)
	own := row.findHold(owner).escrow
	row.escrow.count(own, -1)
	defer row.escrow.count(own, 1)
	bounds := escrowBounds{committed: write.Value, others: row.escrow}
	return bounds.canEvaluate(row.escrow.changes) && !slices.ContainsFunc(row.escrow.forms, func(form linearForm) bool {
		worst, _, ok := bounds.evaluate(form.terms)
		return !ok || worst < form.getHighestThreshold()
	})
}

// DelaysGlobalEscrowBlocker reports whether the owner has only escrow holds, of which one is on a row that
// blocks global holds.
func (o *Owner) DelaysGlobalEscrowBlocker() bool {
	isOnBlockingRow := func(held *hold) bool { return held.row.blocksGlobalEscrow() }
	return len(o.spans) == 0 && !o.IsWaiting() && slices.ContainsFunc(o.holds, isOnBlockingRow) &&
		!slices.ContainsFunc(o.holds, func(held *hold) bool { return !held.mode.isEscrow() || held.mode.Shared != 0 })
}

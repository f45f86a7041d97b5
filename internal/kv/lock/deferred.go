package lock

import (
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// The escrow holds of a global transaction are deferred: they last for hundreds of milliseconds, and
// take effect at a timestamp that the global log announces ahead of time. A hot row always has some.
// An exclusive lock on it therefore either precedes them, if its transaction commits before any of
// them takes effect (S16), or drains them. Neither stops the holds of local transactions meanwhile.
// journal/hot-row-locks.md has the alternatives.

const (
	// maxPrecededRows bounds the preceding locks of one owner, which each of its prepares visits.
	maxPrecededRows = 32
	// maxPrecedenceWait is how long a request waits for a chance to precede before it drains the row.
	// Each exclusive lock restarts that time, or a backlog of them would keep global holds out for good.
	maxPrecedenceWait = time.Second
)

// SetDeferred says whether owner can commit only through the global log.
func (t *Table) SetDeferred(owner *Owner, isDeferred bool) {
	if isDeferred = isDeferred && !owner.isEffective; isDeferred == owner.isDeferred {
		return
	}
	owner.isDeferred = isDeferred
	for _, held := range owner.holds {
		held.row.countMode(held.mode, -1)
		held.mode.IsDeferred = isDeferred
		held.row.countMode(held.mode, 1)
		if isDeferred {
			t.markDirty(&held.row.queue)
		}
	}
}

// MarkEffective records that owner committed writes at a timestamp that the leader's clock has
// reached. Until that is settled no lock precedes them, and no hold relies on their deltas (S10).
func (t *Table) MarkEffective(owner *Owner, writes []protocol.Write) {
	owner.isEffective = true
	t.SetDeferred(owner, false)
	for i := range writes {
		if writes[i].Kind != protocol.Add {
			continue
		}
		own := t.findRow(writes[i].Key).findHold(owner)
		for fields := writes[i].Value.Fields(); fields.Next(); {
			own.escrow.changes = own.escrow.changes.addEffective(fields.Column, fields.Int)
			own.row.escrow.changes = own.row.escrow.changes.addEffective(fields.Column, fields.Int)
		}
	}
}

// AcquirePreceding takes an exclusive lock on key, or returns what prevents that. The lock precedes
// deferred holds if isStable reports that none is about to take effect.
func (t *Table) AcquirePreceding(owner *Owner, key []byte, isStable func() bool) *Conflict {
	conflict := t.acquireRow(owner, key, Mode{IsExclusive: true})
	if conflict == nil || len(owner.precededKeys) >= maxPrecededRows {
		return conflict
	}
	if conflict.mode.IsPreceding = true; !isStable() {
		conflict.awaitsEscrow = conflict.queue.row != nil && conflict.queue.row.escrow != nil
	} else if conflict = t.acquireRow(owner, key, conflict.mode); conflict == nil {
		owner.precededKeys = append(owner.precededKeys, key)
	}
	return conflict
}

// maybeStartDrain keeps new deferred holds off the row on which waiter needs the holds to end.
func (t *Table) maybeStartDrain(waiter *Waiter, now hlc.Timestamp) {
	row := waiter.queue.row
	if row == nil || row.escrow == nil || waiter.mode.isEscrow() {
		return
	}
	if row.isDraining() || row.isCoolingDown(now) {
		return
	}
	if waiter.mode.IsPreceding && now.Sub(max(waiter.since, row.escrow.lastExclusiveRelease)) < maxPrecedenceWait {
		return
	}
	t.grant(waiter.owner, nil, row, row.findHold(waiter.owner), Mode{IsDraining: true})
	row.escrow.drainStart = now
}

func (r *rowLock) isDraining() bool {
	return slices.ContainsFunc(r.modes, func(held modeCount) bool { return held.mode.IsDraining })
}

// HasPreceded reports whether one of the owner's locks was granted beside deferred holds.
func (o *Owner) HasPreceded() bool { return len(o.precededKeys) > 0 }

// HasPrecededIn is HasPreceded for the rows of span, which can change although they are locked.
func (o *Owner) HasPrecededIn(span kv.Span) bool {
	return slices.ContainsFunc(o.precededKeys, span.Contains)
}

// ListPrecededKeys returns the rows on which owner's locks still precede holds. isIntact is false
// if one of those holds is no longer deferred.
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

// DelaysDrain reports whether the owner has only escrow holds, of which one is on a draining row.
func (o *Owner) DelaysDrain() bool {
	isOnDrainingRow := func(held *hold) bool { return held.row.isDraining() }
	return len(o.spans) == 0 && !o.IsWaiting() && slices.ContainsFunc(o.holds, isOnDrainingRow) &&
		!slices.ContainsFunc(o.holds, func(held *hold) bool { return !held.mode.isEscrow() || held.mode.Shared != 0 })
}

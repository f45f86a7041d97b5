package lock

import (
	"slices"

	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// IsSatisfiedBy reports whether requested would be granted on row if there were no other holds.
func IsSatisfiedBy(requested *protocol.Hold, row kvrow.Row) bool {
	bounds := escrowBounds{committed: row, others: &escrowState{}, requested: intervals{}.widen(requested.Total)}
	return bounds.decide(requested) == protocol.OK
}

// AdmitsEqualHolds reports whether requested would be granted beside otherCount holds of the same delta, on any row within
// deviation of row.
func AdmitsEqualHolds(requested *protocol.Hold, row kvrow.Row, deviation protocol.Deviation, otherCount int64) bool {
	changes := make(intervals, 0, 4).widen(requested.Total)
	others := append(make(intervals, 0, 4), changes...)
	for i, change := range others {
		if limit := MaxEscrowMagnitude / otherCount; change.low < -limit || change.high > limit || change.low == change.high {
			return false
		}
		others[i].low, others[i].high = change.low*otherCount, change.high*otherCount
	}
	for fields, columns := row.Fields(), requested.GetColumns(); deviation > 0 && fields.Next(); {
		if other := others.get(fields.Column); fields.Column.Set()&columns != 0 {
			other.low, other.high = other.low-int64(deviation), other.high+int64(deviation)
			others = others.set(other)
		}
	}
	bounds := escrowBounds{committed: row, others: &escrowState{changes: others}, requested: changes}
	return bounds.decide(requested) == protocol.OK
}

// WouldGrantOn reports whether write, which owner has just been granted, would also be granted on
// olderRow, with or without each of uncertain. Any of the other holds may yet commit below olderRow too.
func (t *Table) WouldGrantOn(owner *Owner, write *protocol.Write, olderRow kvrow.Row, uncertain []kvrow.ChangeBound) bool {
	row := t.findRow(write.Key)
	own := row.findHold(owner).escrow
	row.escrow.count(own, -1)
	defer row.escrow.count(own, 1)
	changes := append(make(intervals, 0, 4), row.escrow.changes...)
	for _, bound := range uncertain {
		change := changes.get(bound.Column)
		change.low += bound.Low
		change.high += bound.High
		changes = changes.set(change)
	}
	// The conditions of the other holds do not concern this transaction's snapshot.
	bounds := escrowBounds{committed: olderRow, others: &escrowState{changes: changes}, requested: own.changes}
	return bounds.decide(write.Hold) == protocol.OK
}

// CheckConditions returns NoRow or Violated if that is the answer to an update of key in every outcome of the
// row's holds, so that the update needs no lock (S11). Otherwise it returns OK. committed is as for AcquireEscrow.
func (t *Table) CheckConditions(owner *Owner, key []byte, update *protocol.Hold, committed kvrow.Row) protocol.Status {
	row := t.findRow(key)
	// An exclusive lock may stand for a replacement that is undecided or not yet settled.
	isInLockedSpan := t.isSpanHeldAgainst(owner, kvkey.Span{Start: key}, Mode{IsExclusive: true}, &scope{})
	if isInLockedSpan || row.hasExclusiveHold(row.findHold(owner)) {
		return protocol.OK
	}
	bounds := escrowBounds{committed: committed, others: &escrowState{}}
	if row != nil && row.escrow != nil {
		bounds.others = row.escrow
	}
	if status := bounds.decide(update); status == protocol.NoRow || status == protocol.Violated {
		return status
	}
	return protocol.OK
}

// HasEffectiveLock reports whether a lock on key belongs to a commit that MarkEffective has reported.
func (t *Table) HasEffectiveLock(key []byte) bool {
	row := t.findRow(key)
	return row != nil && slices.ContainsFunc(row.modes, func(held modeCount) bool { return held.mode.IsEffective })
}

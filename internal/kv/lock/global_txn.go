package lock

import (
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// The escrow holds of a global transaction, global holds for short, last for hundreds of milliseconds, and
// take effect at a timestamp that the global log announces ahead of time. A hot row always has some.
// An exclusive lock on it therefore either precedes them, if its transaction commits before any of
// them takes effect (S16), or waits for them, which stops new ones. Neither stops the holds of
// local transactions meanwhile. journal/design/hot-row-locks.md has the alternatives.

const (
	// maxPrecededRows bounds the preceding locks of one owner, which each of its prepares visits.
	maxPrecededRows = 32
	// maxPrecedenceFailures is the number of failures in a row after which a row's next exclusive request,
	// which is most likely the retry, waits for the holds. That works on whichever connection a pool picks.
	maxPrecedenceFailures = 3
	// alignmentDuration is how long NeedsAlignedCommit remembers a request.
	alignmentDuration = 10 * time.Second
)

// SetGlobalTxn says whether the locks of owner last as long as those of a commit through the global log.
// A prepare must set that from its own mode before it relies on them.
func (t *Table) SetGlobalTxn(owner *Owner, isGlobalTxn bool) {
	// Two waiting requests of owner may disagree, and would wake each other without end. ReviewWaiters covers those.
	if isGlobalTxn && !owner.isGlobalTxn && len(t.resuming) == 0 {
		t.wakeWaitersOf(owner)
	}
	owner.setGlobalTxn(isGlobalTxn)
	if isGlobalTxn {
		owner.hasStalled = false
	}
}

func (o *Owner) setGlobalTxn(isGlobalTxn bool) {
	if isGlobalTxn != o.isGlobalTxn && !o.isEffective {
		o.isGlobalTxn = isGlobalTxn
		o.updateHeldModes()
	}
}

func (o *Owner) isCrossRegion() bool { return o.isGlobalTxn || o.isEffective }

func (o *Owner) updateHeldModes() {
	for _, held := range o.holds {
		held.row.countMode(held.mode, -1)
		held.mode.IsGlobalTxn, held.mode.IsEffective = o.isGlobalTxn, o.isEffective
		held.row.countMode(held.mode, 1)
	}
}

func (t *Table) wakeWaitersOf(owner *Owner) {
	for _, held := range owner.holds {
		t.markDirty(&held.row.queue)
	}
}

// MarkEffective records that owner committed writes at a timestamp that the leader's clock has
// reached. Until that is settled no lock precedes them, and no hold relies on their deltas (S10).
func (t *Table) MarkEffective(owner *Owner, writes []protocol.Write) {
	owner.isGlobalTxn, owner.isEffective = false, true
	owner.updateHeldModes()
	t.wakeWaitersOf(owner)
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
	if conflict == nil || conflict.queue == nil || conflict.queue.row == nil {
		return conflict
	}
	row := conflict.queue.row
	if owner.LockOptions.HasExactLock {
		t.alignsCommitsUntil = owner.LastRequestAt.Add(alignmentDuration)
	}
	if row.precedenceFailureCount >= maxPrecedenceFailures && row.queue.resumed != owner {
		row.precedenceFailureCount, owner.mayNotPrecede = 0, true
	}
	if owner.mayNotPrecede || len(owner.precededKeys) >= maxPrecededRows {
		return conflict
	}
	own, mode := row.findHold(owner), Mode{IsExclusive: true, IsPreceding: true}
	conflict = t.findRowConflict(owner, key, row, own, mode, &scope{})
	switch {
	case conflict != nil:
		return conflict
	case !isStable():
		return &Conflict{queue: &row.queue, mode: mode, awaitsEscrow: true}
	}
	t.grant(owner, key, row, own, mode)
	owner.precededKeys = append(owner.precededKeys, key)
	return nil
}

// NeedsAlignedCommit reports whether a global transaction with writes should commit at the same time as others. No lock
// can precede a hold for about E + D around its commit. If those intervals are scattered, a transaction that locks several hot
// rows usually waits for one while it blocks another. If they coincide, it waits only for its first row.
func (t *Table) NeedsAlignedCommit(writes []protocol.Write, now hlc.Timestamp) bool {
	return now < t.alignsCommitsUntil && slices.ContainsFunc(writes, func(write protocol.Write) bool {
		return write.Kind == protocol.Add && t.IsRowHot(write.Key, now)
	})
}

// PrecedenceOutcome says what became of the preceding locks of a transaction.
type PrecedenceOutcome uint8

const (
	// PrecedenceKept means that the transaction has prepared ahead of the holds.
	PrecedenceKept PrecedenceOutcome = iota
	// PrecedenceLost means that it failed, but that a retry may succeed.
	PrecedenceLost
	// PrecedenceImpossible means that it turned out to be a global transaction itself, or too slow to commit.
	PrecedenceImpossible
)

// RecordPrecedence counts outcome for the rows on which owner has preceded holds.
func (t *Table) RecordPrecedence(owner *Owner, outcome PrecedenceOutcome) {
	for _, key := range owner.precededKeys {
		row := t.findRow(key)
		switch outcome {
		case PrecedenceKept:
			row.precedenceFailureCount = 0
		case PrecedenceLost:
			row.precedenceFailureCount++
		case PrecedenceImpossible:
			row.precedenceFailureCount = maxPrecedenceFailures
		}
	}
}

// HasPreceded reports whether one of the owner's locks was granted beside global holds.
func (o *Owner) HasPreceded() bool { return len(o.precededKeys) > 0 }

// GetFirstPrecededKey requires HasPreceded.
func (o *Owner) GetFirstPrecededKey() []byte { return o.precededKeys[0] }

// HasPrecededIn is HasPreceded for the rows of span, which can change although they are locked.
func (o *Owner) HasPrecededIn(span kvkey.Span) bool {
	return slices.ContainsFunc(o.precededKeys, span.Contains)
}

// RecordHoldCommits records that the deltas among writes commit at commitTimestamp, which may lie in the future.
func (t *Table) RecordHoldCommits(writes []protocol.Write, commitTimestamp hlc.Timestamp) {
	for i := range writes {
		if writes[i].Kind != protocol.Add {
			continue
		}
		if row := t.findRow(writes[i].Key); row != nil {
			row.lastHoldCommit = max(row.lastHoldCommit, commitTimestamp)
		}
	}
}

// HasHoldCommitAbove reports whether a hold commits above timestamp on a row of span on which owner has preceded holds.
// Unlike the row's versions, that record outlasts a flush.
func (t *Table) HasHoldCommitAbove(owner *Owner, span kvkey.Span, timestamp hlc.Timestamp) bool {
	return slices.ContainsFunc(owner.precededKeys, func(key []byte) bool {
		return span.Contains(key) && t.findRow(key).lastHoldCommit > timestamp
	})
}

// ListPrecededKeys returns the rows on which owner's locks still precede holds. isIntact is false
// if one of those holds has taken effect.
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
	if len(write.Value) > kv.MaxEscrowRowBytes {
		return false
	}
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

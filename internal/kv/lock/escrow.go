package lock

import (
	"cmp"
	"math"
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// MaxEscrowMagnitude bounds every value, sum and Condition.Minimum that escrow computes with, so
// that int64 arithmetic cannot overflow. Larger values take the exclusive path.
const MaxEscrowMagnitude = 1 << 61

// interval bounds the change of one column over all outcomes: low <= 0 <= high.
type interval struct {
	column    kvrow.ColumnID
	low, high int64
	// effective is the part of the change that the committed row already has.
	effective int64
}

type intervals []interval

func (s intervals) get(column kvrow.ColumnID) interval {
	for _, candidate := range s {
		if candidate.column == column {
			return candidate
		}
	}
	return interval{column: column}
}

func (s intervals) set(replacement interval) intervals {
	for i := range s {
		if s[i].column == replacement.column {
			s[i] = replacement
			return s
		}
	}
	return append(s, replacement)
}

// widen extends s in place to include delta.
func (s intervals) widen(delta kvrow.Row) intervals {
	for fields := delta.Fields(); fields.NextIncrement(); {
		bounds := s.get(fields.Column)
		s = s.set(interval{fields.Column, min(bounds.low, fields.Int), max(bounds.high, fields.Int), bounds.effective})
	}
	return s
}

func (s intervals) addEffective(column kvrow.ColumnID, change int64) intervals {
	bounds := s.get(column)
	bounds.effective += change
	return s.set(bounds)
}

// getRange returns the lowest and highest change of sum(terms).
func (s intervals) getRange(terms []kv.Term) (lowest, highest int64) {
	for _, term := range terms {
		bounds := s.get(term.Column)
		lowest += min(term.Coefficient*bounds.low, term.Coefficient*bounds.high)
		highest += max(term.Coefficient*bounds.low, term.Coefficient*bounds.high)
	}
	return lowest, highest
}

// escrowHold covers every total that its transaction has asked for, since a savepoint may restore
// an earlier one.
type escrowHold struct {
	changes    intervals
	conditions []kv.Condition
	assigned   kvrow.ColumnSet
	// The arrays spare a typical hold further allocations.
	changesArray    [2]interval
	conditionsArray [3]kv.Condition
}

// escrowState summarizes the holds of a row, so that a grant does not visit them.
//
// A hold h needs its condition f >= m to be true for the worst outcome of the other holds:
// worst(f) - lowest(h, f) >= m, where worst(f) counts all holds. So each distinct f keeps the
// multiset of thresholds m + lowest(h, f), and a grant compares worst(f) with the largest.
type escrowState struct {
	changes intervals
	forms   []linearForm
	// assignedCounts counts the holds that assign each set of columns. operands covers every column that a
	// request has added to or named in a condition while the row has had locks. No new hold assigns one.
	assignedCounts map[kvrow.ColumnSet]int64
	operands       kvrow.ColumnSet

	changesArray     [2]interval
	formsArray       [3]linearForm
	thresholdsArrays [3][1]thresholdCount
}

func (t *Table) newEscrowState() *escrowState {
	s := t.freeEscrowStates.take()
	s.changes, s.forms = s.changesArray[:0], s.formsArray[:0]
	for i := range s.formsArray {
		s.formsArray[i].thresholds = s.thresholdsArrays[i][:0]
	}
	return s
}

type linearForm struct {
	terms []kv.Term
	// thresholds is sorted and not empty.
	thresholds []thresholdCount
}

func (f *linearForm) getHighestThreshold() int64 { return f.thresholds[len(f.thresholds)-1].threshold }

type thresholdCount struct {
	threshold int64
	count     int64
}

// count adds held to the summary if sign is 1, and removes it if sign is -1.
func (s *escrowState) count(held *escrowHold, sign int64) {
	if held == nil {
		return
	}
	for _, change := range held.changes {
		total := s.changes.get(change.column)
		total.low += sign * change.low
		total.high += sign * change.high
		total.effective += sign * change.effective
		invariant.Assert(total.low <= 0 && 0 <= total.high, "escrow bounds include the abort of all holds")
		s.changes = s.changes.set(total)
	}
	for _, condition := range held.conditions {
		lowest, _ := held.changes.getRange(condition.Terms)
		s.countThreshold(condition.Terms, condition.Minimum+lowest, sign)
	}
	if held.assigned != 0 {
		s.countAssigned(held.assigned, sign)
	}
}

func (s *escrowState) countAssigned(columns kvrow.ColumnSet, sign int64) {
	if s.assignedCounts == nil {
		s.assignedCounts = map[kvrow.ColumnSet]int64{}
	}
	s.assignedCounts[columns] += sign
	if s.assignedCounts[columns] == 0 {
		delete(s.assignedCounts, columns)
	}
}

// assignsAny reports whether a hold assigns one of columns, whose value then has no bounds.
func (s *escrowState) assignsAny(columns kvrow.ColumnSet) bool {
	for assigned := range s.assignedCounts {
		if assigned&columns != 0 {
			return true
		}
	}
	return false
}

func (s *escrowState) countThreshold(terms []kv.Term, threshold, sign int64) {
	formIndex := slices.IndexFunc(s.forms, func(form linearForm) bool { return slices.Equal(form.terms, terms) })
	if formIndex < 0 {
		formIndex = len(s.forms)
		s.forms = slices.Grow(s.forms, 1)[:formIndex+1]
		s.forms[formIndex].terms = terms
	}
	form := &s.forms[formIndex]
	index, found := slices.BinarySearchFunc(form.thresholds, threshold, func(entry thresholdCount, target int64) int {
		return cmp.Compare(entry.threshold, target)
	})
	if !found {
		invariant.Assert(sign > 0, "only a condition that is counted is removed")
		form.thresholds = slices.Insert(form.thresholds, index, thresholdCount{threshold, sign})
		return
	}
	form.thresholds[index].count += sign
	if form.thresholds[index].count == 0 {
		form.thresholds = slices.Delete(form.thresholds, index, index+1)
	}
	if len(form.thresholds) == 0 {
		// The form stays beyond the length, so that the next one reuses its empty thresholds.
		last := len(s.forms) - 1
		s.forms[formIndex], s.forms[last] = s.forms[last], s.forms[formIndex]
		s.forms = s.forms[:last]
	}
}

// findRelatedColumns returns operands, and the columns that share a condition of a hold with one of them.
func (s *escrowState) findRelatedColumns(operands kvrow.ColumnSet) kvrow.ColumnSet {
	operands &^= kvrow.Existence
	related := operands
	for _, form := range s.forms {
		if columns := protocol.GetConditionColumns([]kv.Condition{{Terms: form.terms}}); columns&operands != 0 {
			related |= columns
		}
	}
	return related &^ kvrow.Existence
}

// getColumns returns the columns that the hold, which may be nil, changes or has conditions on.
func (h *escrowHold) getColumns() kvrow.ColumnSet {
	if h == nil {
		return 0
	}
	columns := h.assigned | protocol.GetConditionColumns(h.conditions)
	for _, change := range h.changes {
		columns |= change.column.Set()
	}
	return columns
}

// covers reports whether the hold already guarantees requested.
func (h *escrowHold) covers(requested *protocol.Hold) bool {
	if _, assigned := requested.Total.GetDeltaColumns(); assigned&^h.assigned != 0 {
		return false
	}
	for fields := requested.Total.Fields(); fields.NextIncrement(); {
		if bounds := h.changes.get(fields.Column); fields.Int < bounds.low || fields.Int > bounds.high {
			return false
		}
	}
	return protocol.ImpliesAll(h.conditions, requested.Guards) &&
		protocol.ImpliesAll(h.conditions, requested.Constraints)
}

func (t *Table) extendEscrow(h *grantedLock, requested *protocol.Hold) {
	if h.row.escrow == nil {
		h.row.escrow = t.newEscrowState()
	}
	h.row.escrow.count(h.escrow, -1)
	if h.escrow == nil {
		h.escrow = t.freeEscrowHolds.take()
		h.escrow.changes, h.escrow.conditions = h.escrow.changesArray[:0], h.escrow.conditionsArray[:0]
	}
	_, assigned := requested.Total.GetDeltaColumns()
	h.escrow.assigned |= assigned
	h.row.escrow.operands |= requested.GetColumns()
	h.escrow.changes = h.escrow.changes.widen(requested.Total)
	h.escrow.conditions = protocol.AddConditions(h.escrow.conditions, requested.Guards)
	h.escrow.conditions = protocol.AddConditions(h.escrow.conditions, requested.Constraints)
	h.row.escrow.count(h.escrow, 1)
}

// HoldsEscrow reports whether owner's escrow lock on the row of write already guarantees it. A
// hold that has lost Mode.IsGlobalTxn does not while a lock precedes it (S16).
func (t *Table) HoldsEscrow(owner *Owner, write *protocol.Write) bool {
	own := t.findRow(write.Key).findHold(owner)
	if own == nil || own.escrow == nil || write.Changed&^own.mode.Changed != 0 || !own.escrow.covers(write.Hold) {
		return false
	}
	return own.mode.IsGlobalTxn || !t.isPreceded(own, Mode{Changed: write.Changed})
}

// isPreceded reports whether another owner's lock on the row of own, or on a span around it, excludes mode.
func (t *Table) isPreceded(own *grantedLock, mode Mode) bool {
	return own.row.isHeldAgainst(own, mode) || t.isSpanHeldAgainst(own.owner, kvkey.Span{Start: own.row.key}, mode, &scope{})
}

// AcquireEscrow decides write under S11. committed is the row now, with the deltas that MarkEffective
// has reported. It may include those of other holds that are not yet released: counting them twice
// only widens the bounds. The status is OK, NoRow, Inapplicable, Violated, or Blocked with a conflict.
func (t *Table) AcquireEscrow(owner *Owner, write *protocol.Write, committed kvrow.Row) (protocol.Status, *Conflict) {
	row := t.findRow(write.Key)
	own := row.findHold(owner)
	mode := Mode{Changed: write.Changed, IsGlobalTxn: owner.isGlobalTxn && own == nil}
	if row != nil && row.escrow == nil {
		// Even if the request waits, the row now counts as one with escrow holds.
		row.escrow = t.newEscrowState()
	}
	if conflict := t.findRowConflict(owner, write.Key, row, own, mode, &scope{change: newRowChange(write)}); conflict != nil {
		return protocol.Blocked, conflict
	}
	if committed == nil {
		return protocol.NoRow, nil
	}
	bounds := escrowBounds{committed: committed, requested: t.requestedArray[:0]}
	if row != nil {
		bounds.others = row.escrow
	} else {
		bounds.others = &t.noHolds
	}
	var held *escrowHold
	if own != nil && own.escrow != nil {
		held, bounds.requested = own.escrow, slices.Clone(own.escrow.changes)
	}
	bounds.requested = bounds.requested.widen(write.Hold.Total)
	bounds.others.count(held, -1)
	status := bounds.decide(write.Hold)
	var undecidedConditions [][]kv.Term
	if status == protocol.Blocked {
		undecidedConditions = bounds.listUndecidedConditions(write.Hold)
	}
	bounds.others.count(held, 1)

	switch status {
	case protocol.Blocked:
		// New assignments of these columns would starve the request.
		row.escrow.operands |= write.Hold.GetColumns()
		related := row.escrow.findRelatedColumns(write.Hold.GetColumns())
		return status, &Conflict{
			queue: &row.queue, mode: mode, awaitsEscrow: true, ignoredColumns: ^related, undecidedConditions: undecidedConditions,
		}
	case protocol.OK:
		// A starving hold delays only a grant, since a rejection takes no hold.
		if row != nil && row.queue.starvingCount > 0 {
			asked := row.newRequest(owner, own, mode)
			asked.grantableDelta = write.Hold.Total
			if t.findPredecessor(&row.queue, &asked) != nil {
				return protocol.Blocked, &Conflict{queue: &row.queue, mode: mode, grantableDelta: asked.grantableDelta}
			}
		}
		t.extendEscrow(t.grant(owner, write.Key, row, own, mode), write.Hold)
		t.recordTraffic(owner, write.Key)
	}
	return status, nil
}

// escrowBounds is the range of values that one request can meet.
type escrowBounds struct {
	committed kvrow.Row
	others    *escrowState
	requested intervals
}

// evaluate returns the range of sum(terms) over the outcomes of the other holds. ok is false if a
// column is NULL or the sum could exceed MaxEscrowMagnitude.
func (b *escrowBounds) evaluate(terms []kv.Term) (worst, best int64, ok bool) {
	var value int64
	var magnitude float64
	for _, term := range terms {
		field, isInteger := b.committed.GetInt(term.Column)
		if !isInteger {
			return 0, 0, false
		}
		others, requested := b.others.changes.get(term.Column), b.requested.get(term.Column)
		value += term.Coefficient * (field - others.effective)
		width := float64(others.high) - float64(others.low) + float64(requested.high) - float64(requested.low)
		magnitude += math.Abs(float64(term.Coefficient)) * (math.Abs(float64(field)) + width)
	}
	lowest, highest := b.others.changes.getRange(terms)
	return value + lowest, value + highest, magnitude < MaxEscrowMagnitude/2
}

// canEvaluate reports whether each column of changes is an integer of a safe magnitude.
func (b *escrowBounds) canEvaluate(changes intervals) bool {
	return !slices.ContainsFunc(changes, func(change interval) bool {
		_, _, ok := b.evaluate([]kv.Term{{Column: change.column, Coefficient: 1}})
		return !ok
	})
}

func (b *escrowBounds) decide(requested *protocol.Hold) protocol.Status {
	operands := requested.GetColumns()
	if _, assigned := requested.Total.GetDeltaColumns(); assigned&(operands|b.others.operands) != 0 {
		return protocol.Inapplicable
	}
	if b.others.assignsAny(operands) {
		return protocol.Blocked
	}
	if !b.canEvaluate(b.requested) {
		return protocol.Inapplicable
	}
	if status := b.decideConditions(requested.Guards, protocol.NoRow); status != protocol.OK {
		return status
	}
	if status := b.decideConditions(requested.Constraints, protocol.Violated); status != protocol.OK {
		return status
	}
	for _, form := range b.others.forms {
		if status := b.decideForm(form); status != protocol.OK {
			return status
		}
	}
	return protocol.OK
}

// decideForm returns OK if the request keeps the conditions of other holds on form true in every outcome.
func (b *escrowBounds) decideForm(form linearForm) protocol.Status {
	worst, _, ok := b.evaluate(form.terms)
	if !ok {
		return protocol.Inapplicable
	}
	lowest, _ := b.requested.getRange(form.terms)
	if lowest < 0 && worst+lowest < form.getHighestThreshold() {
		return protocol.Blocked
	}
	return protocol.OK
}

// listUndecidedConditions returns the sums that are too low for requested in some outcome of the other holds.
func (b *escrowBounds) listUndecidedConditions(requested *protocol.Hold) (forms [][]kv.Term) {
	for _, condition := range slices.Concat(requested.Guards, requested.Constraints) {
		if worst, _, ok := b.evaluate(condition.Terms); ok && worst < condition.Minimum {
			forms = append(forms, condition.Terms)
		}
	}
	for _, form := range b.others.forms {
		if b.decideForm(form) == protocol.Blocked {
			forms = append(forms, form.terms)
		}
	}
	return forms
}

// decideConditions returns OK if all conditions hold in every outcome, and whenFalse if one holds in none.
func (b *escrowBounds) decideConditions(conditions []kv.Condition, whenFalse protocol.Status) protocol.Status {
	status := protocol.OK
	for _, condition := range conditions {
		switch worst, best, ok := b.evaluate(condition.Terms); {
		case !ok:
			return protocol.Inapplicable
		case best < condition.Minimum:
			return whenFalse
		case worst < condition.Minimum:
			status = protocol.Blocked
		}
	}
	return status
}

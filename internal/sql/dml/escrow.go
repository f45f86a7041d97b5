package dml

import (
	"math"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// escrowUpdate is an UPDATE that only adds values that are independent of the target row to
// unindexed exact-numeric columns, and does not return those. Each row's change runs as kv.Txn.Add,
// so concurrent updates of the row do not wait for one another.
type escrowUpdate struct {
	linearizer
	firstSlot int
	local     int
	// candidates is nil if the statement names one row by constants.
	candidates *escrowCandidates
	// conjuncts are the terms of WHERE that became key, guards and filters.
	conjuncts []exec.Expr
	// key assigns every column of the primary key, and the region column. It is nil if candidates sets them.
	key []assignment
	// increments has the change of each of the first variables, which are in column order.
	increments []increment
	guards     []linearComparison
	checks     []escrowCheck
	// The integer operations over the row before and after the update must not overflow.
	oldOperations, newOperations []*linearExpr
	// fallibleGuards are the guards that have such operations. guardDecoder reads their columns.
	fallibleGuards []exec.Expr
	guardDecoder   *table.Decoder
	// filters are the other conjuncts of the WHERE clause. They read no changed column.
	filters []exec.Expr
	// decoder, unless nil, reads the unchanged columns that filters and RETURNING need.
	decoder *table.Decoder
}

type increment struct {
	// amount is the new value minus the old value.
	amount           *linearExpr
	scale            int
	minimum, maximum int64
}

// escrowCheck is a part of a CHECK constraint, over the new row.
type escrowCheck struct {
	linearComparison
	// isInvariant means that the old row satisfies it.
	isInvariant bool
}

// escrowBuffers is the memory that executions reuse.
type escrowBuffers struct {
	request kv.Escrow
	terms   []kv.Term
}

// compileEscrow returns nil if the update needs exclusive locks.
func (m *modification) compileEscrow(scope *plan.Scope, source *plan.Source, hasFrom bool, returning []exec.Expr) (*escrowUpdate, error) {
	base := escrowUpdate{linearizer: linearizer{rules: m.rowRules}, firstSlot: m.firstSlot}
	if m.table.Locality.Kind == schema.Global || !base.addIncrements(m.assignments) || base.changesAny(m.listExclusiveOrdinals()) ||
		base.changesAny(m.listReadOrdinals(m.firstSlot, returning...)) || !base.addChecks(m.rebuild) {
		return nil, nil
	}
	// Computing the keys saves the read that searching for them needs.
	for _, computesKeys := range [...]bool{true, false} {
		e := base
		if computesKeys && !e.addKeyConjuncts(source.Conjuncts, hasFrom) || !computesKeys && !e.addGuardConjuncts(source.Conjuncts) {
			continue
		}
		if hasFrom || !computesKeys {
			if err := e.planCandidates(scope, source, returning); err != nil {
				return nil, err
			} else if e.candidates == nil {
				continue
			}
		}
		if computesKeys {
			e.addDecoder(returning)
		}
		e.guardDecoder = m.layout.Primary().NewDecoder(m.listReadOrdinals(m.firstSlot, e.fallibleGuards...))
		e.local = scope.AllocateLocal()
		return &e, nil
	}
	return nil, nil
}

// addKeyConjuncts divides conjuncts into the key, guards and filters, and reports whether they
// determine the key. If hasFrom is set, it leaves those that do not read the target to the join.
func (e *escrowUpdate) addKeyConjuncts(conjuncts []exec.Expr, hasFrom bool) bool {
	unbound := e.rules.layout.ListPrimaryKeyOrdinals()
	for _, conjunct := range conjuncts {
		if hasFrom && e.rules.listReadOrdinals(e.firstSlot, conjunct) == nil {
			continue
		}
		e.conjuncts = append(e.conjuncts, conjunct)
		if bound, ok := e.matchKeyEquality(conjunct, unbound); ok {
			e.key = append(e.key, bound)
			unbound = slices.DeleteFunc(unbound, func(ordinal int) bool { return ordinal == bound.ordinal })
		} else if guards := e.convertComparison(conjunct, e.firstSlot); guards != nil && !e.isIndependent(conjunct, e.firstSlot) {
			e.addGuards(conjunct, guards)
		} else {
			e.filters = append(e.filters, conjunct)
		}
	}
	return len(unbound) == 0 && !e.changesAny(e.rules.listReadOrdinals(e.firstSlot, e.filters...)) && !slices.ContainsFunc(e.filters, needsPlan)
}

// addGuardConjuncts reports whether all of conjuncts that read a changed column are guards, and adds them.
func (e *escrowUpdate) addGuardConjuncts(conjuncts []exec.Expr) bool {
	for _, conjunct := range conjuncts {
		if !e.changesAny(e.rules.listReadOrdinals(e.firstSlot, conjunct)) {
			continue
		}
		guards := e.convertComparison(conjunct, e.firstSlot)
		if guards == nil {
			return false
		}
		e.conjuncts = append(e.conjuncts, conjunct)
		e.addGuards(conjunct, guards)
	}
	return true
}

func (e *escrowUpdate) addDecoder(returning []exec.Expr) {
	read := e.rules.listReadOrdinals(e.firstSlot, slices.Concat(e.filters, returning)...)
	isKnown := func(ordinal int) bool {
		kind := e.rules.table.Columns[ordinal].Type.Info().Kind
		return slices.Contains(e.rules.layout.ListPrimaryKeyOrdinals(), ordinal) && (kind == types.IntKind || kind == types.StringKind || kind == types.UUIDKind)
	}
	if read = slices.DeleteFunc(read, isKnown); len(read) > 0 || len(e.filters) > 0 {
		e.decoder = e.rules.layout.Primary().NewDecoder(read)
	}
}

// addGuards adds guards, which are the conversion of conjunct.
func (e *escrowUpdate) addGuards(conjunct exec.Expr, guards []linearComparison) {
	e.guards = append(e.guards, guards...)
	if operations := guards[0].difference.appendIntegerOperations(nil); operations != nil {
		e.oldOperations, e.fallibleGuards = append(e.oldOperations, operations...), append(e.fallibleGuards, conjunct)
	}
}

// needsPlan reports whether only the planned source may evaluate conjunct.
func needsPlan(conjunct exec.Expr) bool {
	return exec.IsVolatile(conjunct) || exec.Contains(conjunct, func(e exec.Expr) bool { _, ok := e.(*exec.Subquery); return ok })
}

// listExclusiveOrdinals returns the columns whose new value a write has to know.
func (w *writer) listExclusiveOrdinals() []int {
	ordinals := append(w.listIndexedOrdinals(), w.listReadOrdinals(w.firstSlot, listValues(w.generated)...)...)
	for _, key := range w.foreignKeys {
		ordinals = append(ordinals, key.childOrdinals...)
	}
	if w.rebuild != nil {
		ordinals = append(ordinals, w.rebuild.listExclusiveOrdinals(w.rowRules)...)
	}
	return ordinals
}

func (e *escrowUpdate) changesAny(ordinals []int) bool {
	return slices.ContainsFunc(e.ordinals[:len(e.increments)], func(changed int) bool { return slices.Contains(ordinals, changed) })
}

func (e *escrowUpdate) addIncrements(assignments []assignment) bool {
	for _, a := range slices.SortedFunc(slices.Values(assignments), func(a, b assignment) int { return a.ordinal - b.ordinal }) {
		columnType := e.rules.table.Columns[a.ordinal].Type
		// The cast to the column's type is exact if the delta is, and the range constraints hold.
		if cast, ok := a.value.(*exec.Cast); ok && cast.Type() == columnType {
			a.value = cast.Input
		}
		column := e.getVariable(a.ordinal)
		amount := combineLinear('-', e.convert(a.value, e.firstSlot), column)
		if amount == nil {
			return false
		}
		if count, ok := amount.countVariable(column.variable); count != 0 || !ok {
			return false
		}
		// The column's range already bounds the new value, amount.left.
		e.oldOperations = amount.left.right.appendIntegerOperations(amount.left.left.appendIntegerOperations(e.oldOperations))
		scale, minimum, maximum, _ := columnType.EscrowRange()
		e.increments = append(e.increments, increment{amount, scale, minimum, maximum})
	}
	return true
}

// addChecks adds the CHECK constraints of the table, and those of pending unless that is nil.
func (e *escrowUpdate) addChecks(pending *rebuild) bool {
	checks := slices.Clip(e.rules.checks)
	if pending != nil {
		for _, c := range pending.target.checks {
			checks = append(checks, check{c.Check, pending.convertToSource(c.condition)})
		}
	}
	for i, c := range checks {
		for _, conjunct := range exec.SplitConjuncts(c.condition) {
			if !c.NotValid && !e.changesAny(e.rules.listReadOrdinals(e.rules.firstSlot, conjunct)) {
				continue
			}
			comparisons := e.convertComparison(conjunct, e.rules.firstSlot)
			if comparisons == nil {
				return false
			}
			e.newOperations = comparisons[0].difference.appendIntegerOperations(e.newOperations)
			for _, comparison := range comparisons {
				e.checks = append(e.checks, escrowCheck{comparison, !c.NotValid && i < len(e.rules.checks)})
			}
		}
	}
	return true
}

// matchKeyEquality recognizes "column = value" for one of the columns at ordinals.
func (e *escrowUpdate) matchKeyEquality(conjunct exec.Expr, ordinals []int) (assignment, bool) {
	call, ok := conjunct.(*exec.Call)
	if !ok || !call.Function.IsComparison || call.Function.Name != "=" {
		return assignment{}, false
	}
	for i, argument := range call.Arguments {
		column, ok := stripWidening(argument).(*exec.ColumnRef)
		if value := call.Arguments[1-i]; ok && slices.Contains(ordinals, column.Slot-e.firstSlot) &&
			e.isIndependent(value, e.firstSlot) && table.HaveEqualKeys(column.Type(), value.Type()) {
			return assignment{column.Slot - e.firstSlot, value}, true
		}
	}
	return assignment{}, false
}

// run updates one row. It returns isDone = false if the update has to run under an exclusive lock.
func (e *escrowUpdate) run(b *batch, emit func() error) (rowCount int64, isDone bool, err error) {
	s := b.state
	buffers, row := exec.GetLocal[escrowBuffers](s, e.local), b.getSlots(s, e.firstSlot)
	request := &buffers.request
	if !e.buildKey(s, row, request) || !e.buildChanges(s, buffers) || b.hasWritten(row) {
		return 0, false, nil
	}
	if e.decoder != nil {
		if matches, err := readMatchingRow(s, e.decoder, kv.NoLock, request.Key, row, e.filters); !matches {
			return 0, true, err
		}
	}
	var result kv.EscrowResult
	if b.rebuild != nil && b.rebuild.rebuildsPrimaryIndex() {
		result, err = b.rebuild.addToBoth(b, row, request)
	} else {
		result, err = s.Txn.Add(s.Ctx, request)
	}
	if err == nil && result == kv.EscrowNoRow && e.fallibleGuards != nil {
		// A guard that is false in exact arithmetic may overflow in its own type.
		_, err = readMatchingRow(s, e.guardDecoder, kv.NoLock, request.Key, row, e.fallibleGuards)
	}
	if err != nil || result != kv.EscrowApplied {
		return 0, result == kv.EscrowNoRow, err
	}
	if b.tracksRows {
		b.writtenRows.add(request.Key)
	}
	return 1, true, emit()
}

func (e *escrowUpdate) buildKey(s *exec.State, row []types.Value, request *kv.Escrow) bool {
	if applyAssignments(s, e.key, row) != nil || slices.ContainsFunc(e.key, func(a assignment) bool { return row[a.ordinal].IsNull() }) {
		return false
	}
	home, err := e.rules.layout.GetHome(row)
	request.Key = e.rules.layout.Primary().AppendKey(request.Key[:0], home, row)
	return err == nil
}

// readMatchingRow reports whether the row exists and passes filters.
func readMatchingRow(s *exec.State, decoder *table.Decoder, lock kv.LockPolicy, key []byte, row []types.Value, filters []exec.Expr) (bool, error) {
	key = slices.Clone(key) // Decoded values may alias it.
	stored := make([]kv.Row, 1)
	if err := s.Txn.Get(s.Ctx, [][]byte{key}, kv.ReadOptions{Columns: decoder.Columns, Lock: lock}, stored); err != nil || stored[0] == nil {
		return false, err
	}
	if err := decoder.Decode(key, stored[0], row); err != nil {
		return false, err
	}
	for _, filter := range filters {
		if result, err := filter.Eval(s); err != nil || !result.Bool() {
			return false, err
		}
	}
	return true, nil
}

// buildChanges fills the delta, the guards and the constraints of the request.
func (e *escrowUpdate) buildChanges(s *exec.State, buffers *escrowBuffers) bool {
	c := calculator{state: s, variableCount: len(e.ordinals)}
	request := &buffers.request
	request.Delta, request.Guards, request.Constraints, buffers.terms = kv.NewRow(request.Delta), request.Guards[:0], request.Constraints[:0], buffers.terms[:0]
	for _, guard := range e.guards {
		var form affineForm
		c.evaluate(guard.difference, &form)
		request.Guards = append(request.Guards, e.buildCondition(&c, buffers, &form, guard.isStrict))
	}
	var deltas [maxEscrowColumns]int64
	for i, change := range e.increments {
		deltas[i] = c.evaluateDelta(change.amount, change.scale)
		request.Delta = request.Delta.AppendInt(e.rules.table.Columns[e.ordinals[i]].ID, deltas[i])
		if change.maximum == math.MaxInt64 {
			continue
		}
		headroom := affineForm{variables: 1 << i}
		if deltas[i] > 0 {
			headroom.coefficients[i], headroom.constant = -1, c.add(change.maximum, -deltas[i])
		} else {
			headroom.coefficients[i], headroom.constant = 1, c.add(deltas[i], -change.minimum)
		}
		buffers.addConstraint(e.buildCondition(&c, buffers, &headroom, false))
	}
	for _, check := range e.checks {
		var form affineForm
		c.evaluate(check.difference, &form)
		if shift := c.applyDeltas(&form, deltas[:len(e.increments)]); shift < 0 || !check.isInvariant {
			buffers.addConstraint(e.buildCondition(&c, buffers, &form, check.isStrict))
		}
	}
	e.excludeOverflow(&c, buffers, e.oldOperations, nil)
	e.excludeOverflow(&c, buffers, e.newOperations, deltas[:len(e.increments)])
	return !c.hasFailed
}

// excludeOverflow constrains the results of operations, on the row plus deltas, to their types. It
// omits the bounds that follow from the ranges of the columns.
func (e *escrowUpdate) excludeOverflow(c *calculator, buffers *escrowBuffers, operations []*linearExpr, deltas []int64) {
	for _, operation := range operations {
		_, _, maximum, _ := operation.result.EscrowRange()
		for _, sign := range [...]int64{1, -1} {
			var headroom affineForm
			c.evaluate(operation, &headroom)
			c.applyDeltas(&headroom, deltas)
			c.multiplyForm(&headroom, sign)
			// A narrower range is safe: outside it, the update runs under an exclusive lock.
			if headroom.constant = c.add(headroom.constant, min(maximum, math.MaxInt64/2)); e.canBeNegative(&headroom) {
				buffers.addConstraint(e.buildCondition(c, buffers, &headroom, false))
			}
		}
	}
}

// canBeNegative reports whether form is negative for some values within the ranges of its columns.
func (e *escrowUpdate) canBeNegative(form *affineForm) bool {
	lowest := float64(form.constant)
	for i, ordinal := range e.ordinals {
		_, minimum, maximum, _ := e.rules.table.Columns[ordinal].Type.EscrowRange()
		coefficient := float64(form.coefficients[i])
		lowest += min(coefficient*float64(minimum), coefficient*float64(maximum))
	}
	return lowest < 0
}

// buildCondition converts "form >= 0", or "form > 0" if isStrict is set.
func (e *escrowUpdate) buildCondition(c *calculator, buffers *escrowBuffers, form *affineForm, isStrict bool) kv.Condition {
	start := len(buffers.terms)
	for i, ordinal := range e.ordinals {
		if form.variables&(1<<i) != 0 {
			buffers.terms = append(buffers.terms, kv.Term{Column: e.rules.table.Columns[ordinal].ID, Coefficient: form.coefficients[i]})
		}
	}
	condition := kv.Condition{Terms: buffers.terms[start:], Minimum: c.multiply(form.constant, -1)}
	if isStrict {
		condition.Minimum = c.add(condition.Minimum, 1)
	}
	c.hasFailed = c.hasFailed || len(condition.Terms) == 0
	return condition
}

// addConstraint adds constraint unless a guard implies it.
func (b *escrowBuffers) addConstraint(constraint kv.Condition) {
	for _, guard := range b.request.Guards {
		if guard.Minimum >= constraint.Minimum && slices.Equal(guard.Terms, constraint.Terms) {
			return
		}
	}
	b.request.Constraints = append(b.request.Constraints, constraint)
}

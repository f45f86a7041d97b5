package dml

import (
	"fmt"
	"slices"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// escrowUpdate is an UPDATE whose changes are independent of the target row: it adds values to unindexed
// exact-numeric columns, its counters, and may assign values to others.
// Each row's change runs as kv.Txn.Add, so concurrent updates of the row do not wait for one another.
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
	// assignments are in column order. assignmentChecks are the parts of CHECK constraints that read them.
	assignments      []assignment
	assignmentChecks []exec.Expr
	// thresholds are the comparisons in index predicates that read a counter.
	thresholds []linearComparison
	// The integer operations over the row before and after the update must not overflow.
	oldOperations, newOperations []*linearExpr
	// fallibleGuards are the guards that have such operations. guardDecoder reads their columns.
	fallibleGuards []exec.Expr
	guardDecoder   *table.Decoder
	// filters are the other conjuncts of the WHERE clause. They read no changed column.
	filters []exec.Expr
	// decoder, unless nil, reads the unchanged columns that filters and RETURNING need.
	decoder     *table.Decoder
	fullDecoder *table.Decoder
	// returnedOrdinals, unless nil, is a RETURNING list that is evaluated after the commit.
	returnedOrdinals []int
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

// compileEscrow sets m.escrow and m.exclusiveReason.
func (m *modification) compileEscrow(
	scope *plan.Scope, source *plan.Source, hasFrom bool, returning []exec.Expr,
) error {
	base := m.newEscrowUpdate()
	m.exclusiveReason = base.addChanges(m, source, returning)
	if m.exclusiveReason != "" {
		if !hasFrom {
			m.escrow = m.compileReturningAtCommit(scope, source, returning)
		}
		return nil
	}
	// Computing the keys saves the read that searching for them needs.
	computed := base
	if computed.addKeyConjuncts(source.Conjuncts, hasFrom) {
		computed.addDecoder(returning)
		if !hasFrom {
			m.escrow = computed.finishCompiling(scope)
			return nil
		}
		if err := m.planCandidates(&computed, scope, source, returning); err != nil || m.escrow != nil {
			return err
		}
	}
	if !hasFrom {
		m.escrow = base.compileKeyList(scope, source.Conjuncts, returning)
		if m.escrow != nil {
			return nil
		}
	}
	searched := base
	if !searched.addGuardConjuncts(source.Conjuncts) {
		m.exclusiveReason = "WHERE uses a counter outside a linear comparison"
		return nil
	}
	return m.planCandidates(&searched, scope, source, returning)
}

func (m *modification) newEscrowUpdate() escrowUpdate {
	return escrowUpdate{linearizer: linearizer{rules: m.rowRules}, firstSlot: m.firstSlot}
}

func (e *escrowUpdate) finishCompiling(scope *plan.Scope) *escrowUpdate {
	primary := e.rules.layout.Primary()
	e.guardDecoder = primary.NewDecoder(e.rules.listReadOrdinals(e.firstSlot, e.fallibleGuards...))
	e.fullDecoder = primary.NewFullDecoder()
	e.local = scope.AllocateLocal()
	return e
}

// addChanges adds the SET list of m and the rules that concern it. It returns why the update needs
// exclusive locks, or "".
func (e *escrowUpdate) addChanges(
	m *modification, source *plan.Source, returning []exec.Expr,
) (exclusiveReason string) {
	if m.table.Locality.Kind == schema.Global {
		return "the table is global"
	}
	if source.HasProjections() {
		return "SET has a subquery"
	}
	exclusiveReason = e.addSetList(m.assignments)
	if exclusiveReason != "" {
		return exclusiveReason
	}
	for _, use := range m.listExactUses() {
		if ordinal := e.findChanged(use.ordinals); ordinal >= 0 {
			return e.describeColumn(ordinal, use.description)
		}
	}
	if ordinal := e.findCounter(m.listReadOrdinals(m.firstSlot, returning...)); ordinal >= 0 {
		return e.describeColumn(ordinal, "is a counter and is used in RETURNING")
	}
	if ordinal := e.findAssigned(m.listReadOrdinals(m.firstSlot, source.Conjuncts...)); ordinal >= 0 {
		return e.describeColumn(ordinal, "is assigned and is used in WHERE")
	}
	exclusiveReason = e.addThresholds()
	if exclusiveReason != "" {
		return exclusiveReason
	}
	return e.addChecks(m.rebuild)
}

// addSetList divides setList into increments and assignments.
func (e *escrowUpdate) addSetList(setList []assignment) (exclusiveReason string) {
	compareOrdinals := func(a, b assignment) int { return a.ordinal - b.ordinal }
	for _, a := range slices.SortedFunc(slices.Values(setList), compareOrdinals) {
		if e.isIndependent(a.value, e.firstSlot) {
			e.assignments = append(e.assignments, a)
			continue
		}
		isIncrement := e.addIncrement(a)
		if !isIncrement {
			return e.describeColumn(a.ordinal, "is set to neither a constant nor itself plus a constant")
		}
	}
	return ""
}

func (e *escrowUpdate) describeColumn(ordinal int, description string) string {
	return fmt.Sprintf(`column "%s" %s`, e.rules.table.Columns[ordinal].Name, description)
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
		} else if guards := e.convertComparison(conjunct, e.firstSlot); guards != nil &&
			!e.isIndependent(conjunct, e.firstSlot) {
			e.addGuards(conjunct, guards)
		} else {
			e.filters = append(e.filters, conjunct)
		}
	}
	return len(unbound) == 0 && !e.readsCounter(e.firstSlot, e.filters...) && !slices.ContainsFunc(e.filters, needsPlan)
}

// addGuardConjuncts reports whether all of conjuncts that read a changed column are guards, and adds them.
func (e *escrowUpdate) addGuardConjuncts(conjuncts []exec.Expr) bool {
	for _, conjunct := range conjuncts {
		if !e.readsCounter(e.firstSlot, conjunct) {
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
		// Equal values of other kinds, such as 1.5 and 1.50, can be told apart.
		equalsKey := kind == types.IntKind || kind == types.StringKind || kind == types.UUIDKind
		return e.isAssigned(ordinal) || equalsKey && slices.Contains(e.rules.layout.ListPrimaryKeyOrdinals(), ordinal)
	}
	read = slices.DeleteFunc(read, isKnown)
	if len(read) > 0 || len(e.filters) > 0 {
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
	return exec.IsVolatile(conjunct) ||
		exec.Contains(conjunct, func(e exec.Expr) bool { _, ok := e.(*exec.Subquery); return ok })
}

// columnUse says why a write has to know the exact values of some columns.
type columnUse struct {
	ordinals    []int
	description string
}

func (w *writer) listExactUses() []columnUse {
	uses := []columnUse{
		{w.listEntryOrdinals(), "is in an index"},
		{w.listReadOrdinals(w.firstSlot, listValues(w.generated)...), "is used by a generated column"},
	}
	for _, generated := range w.generated {
		uses = append(uses, columnUse{[]int{generated.ordinal}, "is generated"})
	}
	for _, key := range w.foreignKeys {
		uses = append(uses, columnUse{key.childOrdinals, "is in a foreign key"})
	}
	if w.rebuild != nil {
		uses = append(uses, columnUse{
			w.rebuild.listExclusiveOrdinals(w.rowRules), "is used by a running schema change",
		})
	}
	return uses
}

func (e *escrowUpdate) isCounter(ordinal int) bool {
	return slices.Contains(e.ordinals[:len(e.increments)], ordinal)
}

func (e *escrowUpdate) isAssigned(ordinal int) bool {
	return slices.ContainsFunc(e.assignments, func(a assignment) bool { return a.ordinal == ordinal })
}

// findCounter, findAssigned and findChanged return such a column among ordinals, or -1.
func (e *escrowUpdate) findCounter(ordinals []int) int  { return findOrdinal(ordinals, e.isCounter) }
func (e *escrowUpdate) findAssigned(ordinals []int) int { return findOrdinal(ordinals, e.isAssigned) }
func (e *escrowUpdate) findChanged(ordinals []int) int {
	return max(e.findCounter(ordinals), e.findAssigned(ordinals))
}

func findOrdinal(ordinals []int, matches func(ordinal int) bool) int {
	if index := slices.IndexFunc(ordinals, matches); index >= 0 {
		return ordinals[index]
	}
	return -1
}

// readsCounter reports whether expressions over the row at firstSlot read a counter.
func (e *escrowUpdate) readsCounter(firstSlot int, expressions ...exec.Expr) bool {
	return e.findCounter(e.rules.listReadOrdinals(firstSlot, expressions...)) >= 0
}

// addIncrement reports whether a adds an independent value to its column, which then becomes the next variable.
func (e *escrowUpdate) addIncrement(a assignment) bool {
	columnType := e.rules.table.Columns[a.ordinal].Type
	// The cast to the column's type is exact if the delta is, and the range constraints hold.
	if cast, ok := a.value.(*exec.Cast); ok && cast.Type() == columnType {
		a.value = cast.Input
	}
	column := e.getVariable(a.ordinal)
	amount := combineLinear('-', e.convert(a.value, e.firstSlot), column)
	// Applications lock a row by assigning a column to itself.
	if amount == nil || amount.left.left == nil {
		return false
	}
	if count, ok := amount.countVariable(column.variable); count != 0 || !ok {
		return false
	}
	// The column's range already bounds the new value, amount.left.
	e.oldOperations = amount.left.left.appendIntegerOperations(e.oldOperations)
	e.oldOperations = amount.left.right.appendIntegerOperations(e.oldOperations)
	scale, minimum, maximum, _ := columnType.EscrowRange()
	e.increments = append(e.increments, increment{amount, scale, minimum, maximum})
	return true
}

// addChecks adds the CHECK constraints of the table, and those of pending unless that is nil.
func (e *escrowUpdate) addChecks(pending *rebuild) (exclusiveReason string) {
	checks := slices.Clip(e.rules.checks)
	if pending != nil {
		for _, c := range pending.target.checks {
			checks = append(checks, check{c.Check, pending.convertToSource(c.condition)})
		}
	}
	for i, c := range checks {
		for _, conjunct := range exec.SplitConjuncts(c.condition) {
			if !c.NotValid && e.findChanged(e.rules.listReadOrdinals(e.rules.firstSlot, conjunct)) < 0 {
				continue
			}
			problem := e.addCheckConjunct(conjunct, !c.NotValid && i < len(e.rules.checks))
			if problem != "" {
				return fmt.Sprintf(`check constraint "%s" %s`, c.Name, problem)
			}
		}
	}
	return ""
}

func (e *escrowUpdate) addCheckConjunct(conjunct exec.Expr, isInvariant bool) (problem string) {
	read := e.rules.listReadOrdinals(e.rules.firstSlot, conjunct)
	if e.findAssigned(read) >= 0 {
		if slices.ContainsFunc(read, func(ordinal int) bool { return !e.isAssigned(ordinal) }) {
			return "relates an assigned column to another column"
		}
		e.assignmentChecks = append(e.assignmentChecks, conjunct)
		return ""
	}
	comparisons := e.convertComparison(conjunct, e.rules.firstSlot)
	if comparisons == nil {
		return "is not a linear comparison"
	}
	e.newOperations = comparisons[0].difference.appendIntegerOperations(e.newOperations)
	for _, comparison := range comparisons {
		e.checks = append(e.checks, escrowCheck{comparison, isInvariant})
	}
	return ""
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

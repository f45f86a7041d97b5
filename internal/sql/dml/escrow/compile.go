package escrow

import (
	"fmt"
	"slices"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// update is an UPDATE whose changes are independent of the target row: it adds values to unindexed
// exact-numeric columns, its counters, and may assign values to others.
// Each row's change runs as kv.Txn.Add, so concurrent updates of the row do not wait for one another.
type update struct {
	linearizer
	firstSlot int
	local     int
	// candidates is nil if the statement names one row by constants.
	candidates *candidateSource
	// conjuncts are the terms of WHERE that became key, guards and filters.
	conjuncts []exec.Expr
	// key assigns every column of the primary key, and the region column. It is nil if candidates sets them.
	key []Assignment
	// increments has the change of each of the first variables, which are in column order.
	increments []increment
	guards     []linearComparison
	checks     []linearCheck
	// assignments are in column order. assignmentChecks are the parts of CHECK constraints that read them.
	assignments      []Assignment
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

// linearCheck is a part of a CHECK constraint, over the new row.
type linearCheck struct {
	linearComparison
	// isInvariant means that the old row satisfies it.
	isInvariant bool
}

// compileEscrow sets p.escrow and p.exclusiveReason.
func (p *Plan) compileEscrow(scope *plan.Scope, source *plan.Source) error {
	hasFrom, returning := p.HasFrom, p.Returning
	base := p.newUpdate()
	p.exclusiveReason = base.addChanges(p, source, returning)
	if p.exclusiveReason != "" {
		if !hasFrom {
			p.escrow = p.compileReturningAtCommit(scope, source, returning)
		}
		return nil
	}
	// Computing the keys saves the read that searching for them needs.
	computed := base
	if computed.addKeyConjuncts(source.Conjuncts, hasFrom) {
		computed.addDecoder(returning)
		if !hasFrom {
			p.escrow = computed.finishCompiling(scope)
			return nil
		}
		if err := p.planCandidates(&computed, scope, source, returning); err != nil || p.escrow != nil {
			return err
		}
	}
	if !hasFrom {
		p.escrow = base.compileKeyList(scope, source.Conjuncts, returning)
		if p.escrow != nil {
			return nil
		}
	}
	searched := base
	if !searched.addGuardConjuncts(source.Conjuncts) {
		p.exclusiveReason = "WHERE uses a counter outside a linear comparison"
		return nil
	}
	return p.planCandidates(&searched, scope, source, returning)
}

func (p *Plan) newUpdate() update {
	return update{linearizer: linearizer{table: p.Table}, firstSlot: p.FirstSlot}
}

func (e *update) finishCompiling(scope *plan.Scope) *update {
	primary := e.table.Layout.Primary()
	e.guardDecoder = primary.NewDecoder(e.table.listReadOrdinals(e.firstSlot, e.fallibleGuards...))
	e.fullDecoder = primary.NewFullDecoder()
	e.local = scope.AllocateLocal()
	return e
}

// addChanges adds the SET list of p and the rules that concern it. It returns why the update needs
// exclusive locks, or "".
func (e *update) addChanges(
	p *Plan, source *plan.Source, returning []exec.Expr,
) (exclusiveReason string) {
	if p.Table.Layout.Table.Locality.Kind == schema.Global {
		return "the table is global"
	}
	if source.HasProjections() {
		return "SET has a subquery"
	}
	exclusiveReason = e.addSetList(p.Assignments)
	if exclusiveReason != "" {
		return exclusiveReason
	}
	for _, use := range p.Table.ExactUses {
		if ordinal := e.findChanged(use.Ordinals); ordinal >= 0 {
			return e.describeColumn(ordinal, use.Description)
		}
	}
	if ordinal := e.findCounter(p.Table.listReadOrdinals(p.FirstSlot, returning...)); ordinal >= 0 {
		return e.describeColumn(ordinal, "is a counter and is used in RETURNING")
	}
	if ordinal := e.findAssigned(p.Table.listReadOrdinals(p.FirstSlot, source.Conjuncts...)); ordinal >= 0 {
		return e.describeColumn(ordinal, "is assigned and is used in WHERE")
	}
	exclusiveReason = e.addThresholds()
	if exclusiveReason != "" {
		return exclusiveReason
	}
	return e.addChecks()
}

// addSetList divides setList into increments and assignments.
func (e *update) addSetList(setList []Assignment) (exclusiveReason string) {
	compareOrdinals := func(a, b Assignment) int { return a.Ordinal - b.Ordinal }
	for _, a := range slices.SortedFunc(slices.Values(setList), compareOrdinals) {
		if e.isIndependent(a.Value, e.firstSlot) {
			e.assignments = append(e.assignments, a)
			continue
		}
		isIncrement := e.addIncrement(a)
		if !isIncrement {
			return e.describeColumn(a.Ordinal, "is set to neither a constant nor itself plus a constant")
		}
	}
	return ""
}

func (e *update) describeColumn(ordinal int, description string) string {
	return fmt.Sprintf(`column "%s" %s`, e.table.getColumn(ordinal).Name, description)
}

// addKeyConjuncts divides conjuncts into the key, guards and filters, and reports whether they
// determine the key. If hasFrom is set, it leaves those that do not read the target to the join.
func (e *update) addKeyConjuncts(conjuncts []exec.Expr, hasFrom bool) bool {
	unbound := e.table.Layout.ListPrimaryKeyOrdinals()
	for _, conjunct := range conjuncts {
		if hasFrom && e.table.listReadOrdinals(e.firstSlot, conjunct) == nil {
			continue
		}
		e.conjuncts = append(e.conjuncts, conjunct)
		if bound, ok := e.matchKeyEquality(conjunct, unbound); ok {
			e.key = append(e.key, bound)
			unbound = slices.DeleteFunc(unbound, func(ordinal int) bool { return ordinal == bound.Ordinal })
		} else if guards := e.convertComparison(conjunct, e.firstSlot); guards != nil &&
			!e.isIndependent(conjunct, e.firstSlot) {
			e.addGuards(conjunct, guards)
		} else {
			e.filters, e.effects = append(e.filters, conjunct), e.effects|exec.GetEffects(conjunct)
		}
	}
	return len(unbound) == 0 && !e.readsCounter(e.firstSlot, e.filters...) && !slices.ContainsFunc(e.filters, exec.NeedsPlan)
}

// addGuardConjuncts reports whether all of conjuncts that read a changed column are guards, and adds them.
func (e *update) addGuardConjuncts(conjuncts []exec.Expr) bool {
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

func (e *update) addDecoder(returning []exec.Expr) {
	read := e.table.listReadOrdinals(e.firstSlot, slices.Concat(e.filters, returning)...)
	isKnown := func(ordinal int) bool {
		kind := e.table.getColumn(ordinal).Type.Info().Kind
		// Equal values of other kinds, such as 1.5 and 1.50, can be told apart.
		equalsKey := kind == types.IntKind || kind == types.StringKind || kind == types.UUIDKind
		return e.isAssigned(ordinal) || equalsKey && slices.Contains(e.table.Layout.ListPrimaryKeyOrdinals(), ordinal)
	}
	read = slices.DeleteFunc(read, isKnown)
	if len(read) > 0 || len(e.filters) > 0 {
		e.decoder = e.table.Layout.Primary().NewDecoder(read)
	}
}

// addGuards adds guards, which are the conversion of conjunct.
func (e *update) addGuards(conjunct exec.Expr, guards []linearComparison) {
	e.guards = append(e.guards, guards...)
	if operations := guards[0].difference.appendIntegerOperations(nil); operations != nil {
		e.oldOperations, e.fallibleGuards = append(e.oldOperations, operations...), append(e.fallibleGuards, conjunct)
	}
}

func (e *update) isCounter(ordinal int) bool {
	return slices.Contains(e.ordinals[:len(e.increments)], ordinal)
}

func (e *update) isAssigned(ordinal int) bool {
	return slices.ContainsFunc(e.assignments, func(a Assignment) bool { return a.Ordinal == ordinal })
}

// findCounter, findAssigned and findChanged return such a column among ordinals, or -1.
func (e *update) findCounter(ordinals []int) int  { return findOrdinal(ordinals, e.isCounter) }
func (e *update) findAssigned(ordinals []int) int { return findOrdinal(ordinals, e.isAssigned) }
func (e *update) findChanged(ordinals []int) int {
	return max(e.findCounter(ordinals), e.findAssigned(ordinals))
}

func findOrdinal(ordinals []int, matches func(ordinal int) bool) int {
	if index := slices.IndexFunc(ordinals, matches); index >= 0 {
		return ordinals[index]
	}
	return -1
}

// readsCounter reports whether expressions over the row at firstSlot read a counter.
func (e *update) readsCounter(firstSlot int, expressions ...exec.Expr) bool {
	return e.findCounter(e.table.listReadOrdinals(firstSlot, expressions...)) >= 0
}

// addIncrement reports whether a adds an independent value to its column, which then becomes the next variable.
func (e *update) addIncrement(a Assignment) bool {
	columnType := e.table.getColumn(a.Ordinal).Type
	// The cast to the column's type is exact if the delta is, and the range constraints hold.
	if cast, ok := a.Value.(*exec.Cast); ok && cast.Type() == columnType {
		a.Value = cast.Input
	}
	column := e.getVariable(a.Ordinal)
	amount := combineLinear('-', e.convert(a.Value, e.firstSlot), column)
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

// addChecks adds the CHECK constraints of the table.
func (e *update) addChecks() (exclusiveReason string) {
	for _, c := range e.table.Checks {
		for _, conjunct := range exec.SplitConjuncts(c.Condition) {
			holdsForOldRow := !c.NotValid && !exec.DependsOnOtherRows(conjunct)
			if holdsForOldRow && e.findChanged(e.table.listReadOrdinals(e.table.FirstSlot, conjunct)) < 0 {
				continue
			}
			problem := e.addCheckConjunct(conjunct, holdsForOldRow && !c.IsPending)
			if problem != "" {
				return fmt.Sprintf(`check constraint "%s" %s`, c.Name, problem)
			}
		}
	}
	return ""
}

func (e *update) addCheckConjunct(conjunct exec.Expr, isInvariant bool) (problem string) {
	if exec.NeedsPlan(conjunct) {
		return "calls a volatile function"
	}
	read := e.table.listReadOrdinals(e.table.FirstSlot, conjunct)
	if e.findAssigned(read) >= 0 {
		if slices.ContainsFunc(read, func(ordinal int) bool { return !e.isAssigned(ordinal) }) {
			return "relates an assigned column to another column"
		}
		e.assignmentChecks = append(e.assignmentChecks, conjunct)
		e.effects |= exec.GetEffects(conjunct)
		return ""
	}
	comparisons := e.convertComparison(conjunct, e.table.FirstSlot)
	if comparisons == nil {
		return "is not a linear comparison"
	}
	e.newOperations = comparisons[0].difference.appendIntegerOperations(e.newOperations)
	for _, comparison := range comparisons {
		e.checks = append(e.checks, linearCheck{comparison, isInvariant})
	}
	return ""
}

// matchKeyEquality recognizes "column = value" for one of the columns at ordinals.
func (e *update) matchKeyEquality(conjunct exec.Expr, ordinals []int) (Assignment, bool) {
	call, ok := conjunct.(*exec.Call)
	if !ok || !call.Function.IsComparison || call.Function.Name != "=" {
		return Assignment{}, false
	}
	for i, argument := range call.Arguments {
		column, ok := stripWidening(argument).(*exec.ColumnRef)
		if value := call.Arguments[1-i]; ok && slices.Contains(ordinals, column.Slot-e.firstSlot) &&
			e.isIndependent(value, e.firstSlot) && table.HaveEqualKeys(column.Type(), value.Type()) {
			return Assignment{column.Slot - e.firstSlot, value}, true
		}
	}
	return Assignment{}, false
}

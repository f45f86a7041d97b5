package plan

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

const groupByClause = "GROUP BY"

// bindGrouping binds GROUP BY, and rewrites all that is evaluated after it in terms of the groups.
func (s *Scope) bindGrouping(clause []*pg_query.Node, isDistinct bool) {
	q := s.query
	q.isGrouped = q.isGrouped || clause != nil || q.aggregates != nil || q.having != nil
	if !q.isGrouped {
		return
	}
	if q.readsWorkingTable && q.aggregates != nil {
		s.raiseAt(noLocation, pgerrcode.InvalidRecursion,
			"aggregate functions are not allowed in a recursive query's recursive term")
	}
	q.groupedOutputs = map[int]int{}
	q.groupingSets = s.inClause(groupByClause, setReturningCalls).bindGroupKeys(clause)
	if isDistinct {
		slices.SortFunc(q.groupingSets, slices.Compare)
		q.groupingSets = slices.CompactFunc(q.groupingSets, slices.Equal)
	}
	s.joinGroupedSetCalls()
	if len(q.groupingSets) > 1 {
		s.addGroupingSets()
	}
	s.hasGroupedMergedQuery = s.hasGroupedMergedQuery || q.hasMergedQuery && s.viewDepth == 0
	ungrouped := q.from.listSlots().Subtract(q.listGroupedSlots())
	for _, expression := range q.listGroupedExpressions() {
		*expression = exec.Rewrite(*expression, func(e exec.Expr) exec.Expr {
			reference := q.findGroupedValue(e)
			// A subquery may read a slot through a merged column that is a key. Only checkGroupingUnmerged can tell.
			if _, isSubquery := e.(*exec.Subquery); reference == nil && !(isSubquery && q.hasMergedQuery) {
				rejectUngrouped(e, ungrouped)
			}
			return reference
		})
	}
	for _, call := range q.aggregates {
		for i, argument := range call.Arguments {
			if call.Filter == nil && shouldBatch(argument) {
				call.Arguments[i] = s.project(&q.groupInputs, argument)
			}
		}
	}
}

// checkGroupingUnmerged raises the grouping errors that merged subqueries hide, by compiling statement without
// merging any. Grouping applies to the columns of a subquery, not to the expressions that they stand for.
// A stored view was checked when it was created.
func checkGroupingUnmerged(environment Environment, statement *pg_query.Node, parameterTypes []types.Type) {
	environment.Statistics, environment.OnLiteralUse = nil, nil
	scope := NewScope(&environment)
	scope.ctx, scope.keepsSubqueries, scope.searchStepCount = environment.Ctx, true, maxSearchSteps
	scope.declareParameters(parameterTypes)
	err := pgerror.Catch(func() { scope.compileStatement(statement) })
	scope.checkCancellation()
	if code := pgerror.GetCode(err); code == pgerrcode.GroupingError || code == pgerrcode.OutOfMemory {
		pgerror.Raise(err)
	}
}

// joinGroupedSetCalls moves the set-returning calls on which group keys depend to the FROM clause.
func (s *Scope) joinGroupedSetCalls() {
	q := s.query
	needed := exec.CollectSlots(q.groupKeys...).With(mapSlice(q.groupInputs,
		func(a exec.Assignment) exec.Expr { return a.Value })...)
	for depth, calls := range slices.Backward(q.setCalls) {
		calls, q.setCalls[depth] = partitionSlice(calls, func(call *exec.SetCall) bool {
			return call.Slots.Overlaps(needed)
		})
		if calls != nil {
			scan, outerSlots := s.newFunctionScan(calls)
			needed = needed.Union(outerSlots)
			q.from.join(exec.InnerJoin,
				newGraph(fixedSource{scan, listRowCount}, scan.ListSlots(), dependencies{outerSlots: outerSlots}), nil)
		}
	}
	q.setCalls = filterSlice(q.setCalls, func(calls []*exec.SetCall) bool { return calls != nil })
}

// rejectLateValues rejects a group key that names an output column which is computed after grouping.
func (q *query) rejectLateValues(key exec.Expr) {
	slots := exec.CollectSlots(key)
	isUsed := func(call *exec.AggregateCall) bool { return slots.Contains(call.Slot) }
	switch {
	case slices.ContainsFunc(q.aggregates, isUsed), exec.Contains(key, isGroupingCall):
		pgerror.Raise(pgerror.New(pgerrcode.GroupingError, "aggregate functions are not allowed in GROUP BY"))
	case slices.ContainsFunc(q.windows, func(w *window) bool { return slices.ContainsFunc(w.calls, isUsed) }):
		pgerror.Raise(pgerror.New(pgerrcode.WindowingError, "window functions are not allowed in GROUP BY"))
	}
}

// listGroupedSlots returns the input slots that are constant within a group: the keys, and the
// columns of each table whose primary key is among them.
func (q *query) listGroupedSlots() exec.SlotSet {
	keys := exec.CollectSlots(q.groupKeys...)
	grouped := keys
	q.from.visitTables(false, func(table *tableSource, _ bool) {
		if table.listPrimaryKeySlots().IsSubset(keys) {
			grouped = grouped.Union(table.slots)
		}
	})
	return grouped
}

// listGroupedExpressions returns the expressions that are evaluated on groups.
func (q *query) listGroupedExpressions() []*exec.Expr {
	expressions := []*exec.Expr{&q.having}
	addValues := func(values []exec.Expr) {
		for i := range values {
			expressions = append(expressions, &values[i])
		}
	}
	addKeys := func(keys []sortKey) {
		for i := range keys {
			expressions = append(expressions, &keys[i].value)
		}
	}
	for i := range q.columns {
		expressions = append(expressions, &q.columns[i].value)
	}
	addValues(q.distinctKeys)
	addKeys(q.ordering)
	for _, w := range q.windows {
		addValues(w.partition)
		addKeys(w.ordering)
		for _, call := range w.calls {
			addValues(call.Arguments)
			expressions = append(expressions, &call.Filter)
		}
	}
	for _, call := range slices.Concat(q.setCalls...) {
		addValues(call.Arguments)
	}
	return expressions
}

func rejectUngrouped(expression exec.Expr, ungrouped exec.SlotSet) {
	switch e := expression.(type) {
	case *exec.ColumnRef:
		if ungrouped.Contains(e.Slot) {
			pgerror.Raise(pgerror.New(pgerrcode.GroupingError,
				`column "%s" must appear in the GROUP BY clause or be used in an aggregate function`, e.Name))
		}
	case *exec.Subquery:
		if e.OuterSlots.Overlaps(ungrouped) {
			pgerror.Raise(pgerror.New(pgerrcode.GroupingError, "subquery uses an ungrouped column from outer query"))
		}
	}
}

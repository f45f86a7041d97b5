package plan

import (
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// plan returns the operators of q. The filters of requested are further terms of its WHERE clause.
func (q *query) plan(c *compiler, requested request) path {
	rowGoal := requested.rowGoal
	if q.hasSideEffects || q.offset != nil {
		rowGoal = nil
	}
	// rowLimit is a row goal that is never exceeded.
	var rowLimit exec.Expr
	if q.limit != nil {
		if rowGoal = newTemporary(types.Int8, q.goalSlot); !q.withTies {
			rowLimit = rowGoal
		}
	}
	q.planRecheck(requested.filters)
	result := q.planInput(c, requested.filters, rowGoal)
	if q.isGrouped {
		result = q.planGrouping(result)
	}
	result.node = q.planWindows(result.node)
	lockedTables := q.listLockedTables(result)
	if len(lockedTables) > 0 || q.postponesSetCalls() {
		result = q.planSetCalls(c, q.planSorting(result, nil))
	} else {
		result = q.planSorting(q.planSetCalls(c, result), rowLimit)
	}
	for _, table := range lockedTables {
		result.node = &exec.LockRows{Input: result.node, Layout: table.layout, FirstSlot: table.firstSlot, Policy: table.lock, RowLimit: rowLimit, Recheck: table.recheck}
	}
	if q.limit != nil || q.offset != nil {
		result = q.planLimit(result)
	}
	result.node = addProjection(result.node, q.outputProjections, rowGoal)
	if q.correlatedTables != nil {
		result.node = &exec.With{Input: result.node, Tables: q.correlatedTables}
	}
	return result
}

// planRecheck sets the recheck of the table of a SKIP LOCKED query, unless the query has a join.
func (q *query) planRecheck(filters []exec.Expr) {
	if len(q.from.relations) != 1 {
		return
	}
	table, ok := q.from.relations[0].source.(*tableSource)
	if !ok || table.lock != kv.LockSkipLocked {
		return
	}
	fixed, repeated := partitionSlice(slices.Concat(q.from.conjuncts, filters), exec.IsVolatile)
	for _, assignment := range q.keyProjections {
		fixed = append(fixed, assignment.Value)
	}
	table.recheck = &exec.Recheck{Condition: exec.NewAnd(repeated...), FixedSlots: exec.CollectSlots(fixed...).Intersect(table.slots)}
}

// planInput plans FROM and WHERE. It compares the best plan with the best one that needs no sort.
func (q *query) planInput(c *compiler, filters []exec.Expr, rowGoal exec.Expr) path {
	isStreaming := !q.isGrouped && q.windows == nil
	if isStreaming && q.ordering == nil {
		return q.from.plan(c, request{filters: filters, rowGoal: rowGoal, mayLock: true})
	}
	unordered := q.from.plan(c, request{filters: filters, mayLock: rowGoal == nil})
	if !isStreaming {
		return q.planExtrema(c, filters, unordered)
	}
	if !c.canSearch() {
		return unordered
	}
	ordering := mapSlice(q.ordering, func(key sortKey) sortKey {
		for _, assignment := range q.keyProjections {
			if assignment.Slot == key.value.(*exec.ColumnRef).Slot {
				return sortKey{assignment.Value, key.order}
			}
		}
		return key
	})
	ordered := q.from.plan(c, request{filters: filters, ordering: ordering, rowGoal: rowGoal, mayLock: true})
	if rowGoal != nil {
		ordered.cost *= min(1, estimateCount(q.limit)/unordered.rowCount)
	}
	if ordered.isOrdered && ordered.cost <= unordered.cost+sortCost*unordered.rowCount {
		return ordered
	}
	return unordered
}

// estimateCount returns the value of a constant count, and a small number for any other.
func estimateCount(count exec.Expr) float64 {
	constant, ok := count.(*exec.Constant)
	switch {
	case !ok:
		return prefixRowCount
	case constant.Value.IsNull():
		return tableRowCount
	}
	return float64(max(1, constant.Value.Int()))
}

// planExtrema returns a plan that reads only the rows that decide the aggregates, if all are min or
// max and that costs less than complete. Otherwise it returns complete.
func (q *query) planExtrema(c *compiler, filters []exec.Expr, complete path) path {
	if q.groupKeys != nil || q.aggregates == nil || q.hasSideEffects || len(q.from.relations) != 1 || complete.isSingleRow() {
		return complete
	}
	rows := &exec.Append{Slots: q.from.listSlots()}
	result := path{node: rows, rowCount: float64(len(q.aggregates))}
	for _, call := range q.aggregates {
		if name := call.Function.Name; name != "min" && name != "max" || call.Filter != nil || !c.canSearch() {
			return complete
		}
		first := q.from.plan(c, request{
			filters:  append(slices.Clone(filters), c.newCall(isNotNullFunction, call.Arguments[0])),
			ordering: []sortKey{{call.Arguments[0], types.KeyOrder{Descending: call.Function.Name == "max"}}},
			rowGoal:  newInteger(1),
		})
		if result.cost += seekCost + first.cost/complete.rowCount; !first.isOrdered || result.cost >= complete.cost {
			return complete
		}
		rows.Inputs = append(rows.Inputs, &exec.Limit{Input: first.node, Count: newInteger(1), GoalSlot: c.allocateSlots(1)})
	}
	return result
}

func (q *query) planGrouping(input path) path {
	node := &exec.Aggregate{Input: addProjection(input.node, q.groupInputs, nil), GroupSlots: listSlots(q.groupKeys), Calls: q.aggregates}
	if q.expansion != nil {
		q.planGroupingSets(node)
	}
	result := path{node: node, rowCount: 1, cost: input.cost + input.rowCount}
	if q.groupKeys != nil {
		result.rowCount = max(minUncertainRowCount, input.rowCount/prefixRowCount)
	}
	return result.addFilters(exec.SplitConjuncts(q.having), nil)
}

// postponesSetCalls reports whether the set-returning calls run after ORDER BY and DISTINCT ON. As in
// PostgreSQL, they do if the query has an ORDER BY and no key depends on any of them.
func (q *query) postponesSetCalls() bool {
	if q.setCalls == nil || q.ordering == nil {
		return false
	}
	keySlots := exec.CollectSlots(q.distinctKeys...)
	for _, key := range q.ordering {
		keySlots = keySlots.With(key.value)
	}
	for _, assignment := range q.keyProjections {
		keySlots = keySlots.With(assignment.Value)
	}
	isKey := func(call *exec.SetCall) bool { return call.Slots.Overlaps(keySlots) }
	return !slices.ContainsFunc(slices.Concat(q.setCalls...), isKey)
}

func (q *query) planSetCalls(c *compiler, input path) path {
	for _, calls := range q.setCalls {
		loop := &exec.NestedLoop{Join: exec.Join{Left: input.node}}
		loop.Right, loop.OuterSlots = c.newFunctionScan(calls)
		input.node, input.rowCount = loop, input.rowCount*prefixRowCount
	}
	return input
}

// planSorting adds DISTINCT and ORDER BY.
func (q *query) planSorting(input path, rowLimit exec.Expr) path {
	input.node = addProjection(input.node, q.keyProjections, nil)
	if q.isDistinctOn {
		rowLimit = nil
	} else if q.distinctKeys != nil {
		input.node = &exec.Distinct{Input: input.node, Slots: listSlots(q.distinctKeys)}
	}
	if q.ordering != nil && !input.isOrdered && !input.isSingleRow() {
		input.node = &exec.Sort{Input: input.node, Keys: convertOrdering(q.ordering), RowLimit: rowLimit}
		input.cost += sortCost * input.rowCount
	}
	if q.isDistinctOn {
		input.node = &exec.Distinct{Input: input.node, Slots: listSlots(q.distinctKeys)}
	}
	return input
}

// listLockedTables returns the tables whose rows must be locked and that input has not locked.
func (q *query) listLockedTables(input path) (tables []*tableSource) {
	q.from.visitTables(false, func(table *tableSource, isNullable bool) {
		if table.lock != kv.NoLock && isNullable {
			pgerror.Raise(pgerror.Unsupported("FOR UPDATE on the nullable side of an outer join"))
		}
		if table.lock != kv.NoLock && !slices.Contains(input.lockedTables, table) {
			tables = append(tables, table)
		}
	})
	return tables
}

func (q *query) planLimit(input path) path {
	limit := &exec.Limit{Input: input.node, Count: q.limit, Offset: q.offset, GoalSlot: q.goalSlot}
	if q.withTies {
		limit.TieSlots = exec.ListSortSlots(convertOrdering(q.ordering))
	} else if q.limit != nil {
		input.rowCount = min(input.rowCount, estimateCount(q.limit))
	}
	input.node = limit
	return input
}

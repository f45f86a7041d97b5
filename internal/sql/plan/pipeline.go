package plan

import (
	"math"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// pipeline plans the operators of a query for one request.
type pipeline struct {
	*query
	*compiler
	// filters are further terms of the WHERE clause.
	filters []exec.Expr
	// rowLimit is a rowGoal that is never exceeded. Either may be nil.
	rowGoal, rowLimit exec.Expr
	// readCount is the estimated value of rowGoal, and infinite without one.
	readCount float64
	// consumerFraction is the part of the query's result that will be read.
	consumerFraction float64
}

func (q *query) newPipeline(c *compiler, requested request) *pipeline {
	p := &pipeline{query: q, compiler: c, filters: requested.filters, readCount: math.Inf(1),
		consumerFraction: requested.getReadFraction()}
	if !q.hasSideEffects && q.offset == nil {
		p.rowGoal = requested.rowGoal
	}
	if q.limit != nil {
		p.rowGoal = newTemporary(types.Int8, q.goalSlot)
		p.readCount = max(1, c.estimateCount(q.limit, math.Inf(1))+c.estimateCount(q.offset, 0))
		if !q.withTies {
			p.rowLimit = p.rowGoal
		}
	} else if isConstant(p.rowGoal) {
		p.readCount = c.estimateCount(p.rowGoal, math.Inf(1))
	}
	return p
}

// plan returns the operators of q. The filters of requested are further terms of its WHERE clause.
func (q *query) plan(c *compiler, requested request) path {
	p := q.newPipeline(c, requested)
	q.planRecheck(requested.filters)
	result := p.selectRows()
	for _, table := range q.listLockedTables(result) {
		hasSideEffects := q.from.getDependencies().hasSideEffects || slices.ContainsFunc(requested.filters, exec.IsVolatile)
		result.node = &exec.LockRows{Input: result.node, Layout: table.layout, FirstSlot: table.firstSlot,
			Policy: table.lock, RowLimit: p.rowLimit, HasSideEffects: hasSideEffects, Recheck: table.recheck, StoredRow: table.storedRow}
	}
	if q.limit != nil || q.offset != nil {
		result.node = addProjection(result.node, q.offsetProjections, nil)
		result = p.planLimit(result)
	}
	result.node = addProjection(result.node, q.outputProjections, p.rowGoal)
	if q.correlatedTables != nil {
		result.node = &exec.With{Input: result.node, Tables: q.correlatedTables}
	}
	return result
}

// finishRows adds everything between WHERE and the locks to input, whose rows are in the order available.
func (p *pipeline) finishRows(input path, available []sortKey) path {
	if p.isGrouped {
		input = p.planGrouping(input, available != nil)
	}
	input, available = p.planWindows(input, available)
	if len(p.listLockedTables(input)) > 0 || p.postponesSetCalls() {
		return p.planSetCalls(p.planSorting(input, available, nil))
	}
	return p.planSorting(p.planSetCalls(input), available, p.rowLimit)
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
	table.recheck = &exec.Recheck{
		Condition: exec.NewAnd(repeated...), FixedSlots: exec.CollectSlots(fixed...).Intersect(table.slots),
		Filter: table.convertConjuncts(repeated),
	}
}

// planGrouping adds GROUP BY and HAVING. isSorted means that the rows of each group are adjacent.
func (p *pipeline) planGrouping(input path, isSorted bool) path {
	node := &exec.Aggregate{Input: addProjection(input.node, p.groupInputs, nil), GroupSlots: listSlots(p.groupKeys),
		Calls: p.aggregates, IsSorted: isSorted}
	if p.expansion != nil {
		p.planGroupingSets(node)
	}
	result := path{node: node, estimate: input.estimate}
	result.isSingleRow = p.groupKeys == nil
	result.setRowCount(p.estimateGroups(p.groupKeys, input.rowCount))
	if isSorted {
		result.addBlockingCost(comparisonCost*input.rowCount, 1/result.rowCount)
	} else {
		result.addBlockingCost(hashProbeCost*input.rowCount+hashBuildCost*result.rowCount, 1)
	}
	return p.addFilters(result, exec.SplitConjuncts(p.having), nil)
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

func (p *pipeline) planSetCalls(input path) path {
	for _, calls := range p.setCalls {
		loop := &exec.NestedLoop{Join: exec.Join{Left: input.node}}
		loop.Right, loop.OuterSlots = p.newFunctionScan(calls)
		input.node, input.isSingleRow = loop, false
		input.setRowCount(input.rowCount * listRowCount)
	}
	return input
}

// planSorting adds DISTINCT and ORDER BY.
func (p *pipeline) planSorting(input path, available []sortKey, rowLimit exec.Expr) path {
	input.node = addProjection(input.node, p.keyProjections, nil)
	if p.isDistinctOn {
		return p.planDistinct(p.addSort(input, available, p.ordering, nil))
	}
	return p.addSort(p.planDistinct(input), available, p.ordering, rowLimit)
}

func (p *pipeline) planDistinct(input path) path {
	if p.distinctKeys != nil {
		if p.hasSideEffects && !p.isDistinctOn {
			p.compiler.statement.DeduplicatesSideEffects = true
		}
		input.node = &exec.Distinct{Input: input.node, Slots: listSlots(p.distinctKeys)}
		input.cost += hashProbeCost * input.rowCount
		input.setRowCount(p.estimateGroups(p.distinctKeys, input.rowCount))
	}
	return input
}

// listLockedTables returns the tables whose rows must be locked and that input has not locked.
func (q *query) listLockedTables(input path) (tables []*tableSource) {
	q.from.visitTables(false, func(table *tableSource, isNullable bool) {
		if table.lock != kv.NoLock && isNullable {
			pgerror.Raise(pgerror.Unsupported("FOR UPDATE on the nullable side of an outer join"))
		}
		if table.lock != kv.NoLock && (table.compiler.locksRowsAtFetch || !slices.Contains(input.lockedTables, table)) {
			tables = append(tables, table)
		}
	})
	return tables
}

func (p *pipeline) planLimit(input path) path {
	limit := &exec.Limit{Input: input.node, Count: p.limit, Offset: p.offset, GoalSlot: p.goalSlot}
	count, hasConstantCount := p.limit.(*exec.Constant)
	if p.withTies {
		limit.TieSlots = exec.ListSortSlots(convertOrdering(p.ordering))
	} else if hasConstantCount && !count.Value.IsNull() && count.Value.Int() <= 1 {
		input.isSingleRow = true
	}
	input.node, input.cost = limit, input.getCost(estimateReadFraction(p.readCount, input.rowCount))
	input.setRowCount(min(input.rowCount, p.readCount))
	return input
}

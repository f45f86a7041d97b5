package plan

import (
	"slices"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// The planner keeps no statistics. It assumes that every table is large and that an equality on
// an indexed column is selective, which favours the plans whose worst case is mild.
const (
	tableRowCount    = 100_000
	computedRowCount = 100
	// prefixRowCount is the rows that share the value of a column that is not unique.
	prefixRowCount = 10
	// minUncertainRowCount is the lowest estimate that is not a guarantee.
	minUncertainRowCount = 5
	equalitySelectivity  = 0.1
	otherSelectivity     = 0.4

	// Costs are in units of one row of a scan.
	seekCost      = 3
	hashBuildCost = 4
	sortCost      = 1
)

// source is a relation that can be planned.
type source interface {
	// plan may be called repeatedly. Its results may share nodes, so only one may run at a time.
	plan(c *compiler, requested request) path
}

// request is what a consumer asks of a source.
type request struct {
	// filters must be applied. The slots that the source does not produce count as constants.
	filters []exec.Expr
	// ordering is preferred at any cost, if an index provides it.
	ordering []sortKey
	// rowGoal, unless nil, is the number of rows that the consumer expects to read.
	rowGoal exec.Expr
	// mayLock allows a table to lock as it reads. isFiltered means that a later join or filter may drop its rows.
	mayLock, isFiltered bool
}

// path is a plan with its estimates.
type path struct {
	node exec.Node
	// rowCount is 1 only if the plan cannot produce more.
	rowCount, cost float64
	isOrdered      bool
	// lockedTables lock their rows as they read them.
	lockedTables []*tableSource
}

func (p path) isSingleRow() bool { return p.rowCount == 1 }

// isBetterThan ranks the paths that answer one request.
func (p path) isBetterThan(other path) bool {
	if p.isOrdered != other.isOrdered {
		return p.isOrdered
	}
	return p.cost+p.rowCount < other.cost+other.rowCount
}

func estimateFiltered(rowCount float64, filters []exec.Expr) float64 {
	if rowCount == 1 {
		return 1
	}
	for _, filter := range filters {
		if isEquality(filter) {
			rowCount *= equalitySelectivity
		} else {
			rowCount *= otherSelectivity
		}
	}
	return max(rowCount, minUncertainRowCount)
}

// shouldBatch reports whether expression is best evaluated for many rows at once, by an exec.Apply.
func shouldBatch(expression exec.Expr) bool {
	return exec.HasCorrelatedRead(expression) && !exec.IsVolatile(expression)
}

func newApply(kind exec.JoinKind, left, right exec.Node, outerSlots exec.SlotSet, rowGoal exec.Expr) *exec.Apply {
	return &exec.Apply{NestedLoop: exec.NestedLoop{Join: exec.Join{Kind: kind, Left: left}, Right: right, OuterSlots: outerSlots}, RowGoal: rowGoal}
}

func (p path) addFilters(filters []exec.Expr, rowGoal exec.Expr) path {
	batched, plain := partitionSlice(filters, shouldBatch)
	if len(plain) > 0 {
		p.node = &exec.Filter{Input: p.node, Condition: exec.NewAnd(plain...)}
	}
	if len(batched) > 0 {
		test := &exec.Filter{Input: exec.SingleRow, Condition: exec.NewAnd(batched...)}
		p.node = newApply(exec.SemiJoin, p.node, test, exec.CollectSlots(batched...), widenRowGoal(rowGoal))
	}
	p.rowCount = estimateFiltered(p.rowCount, filters)
	return p
}

func addProjection(input exec.Node, assignments []exec.Assignment, rowGoal exec.Expr) exec.Node {
	batched, plain := partitionSlice(assignments, func(a exec.Assignment) bool { return shouldBatch(a.Value) })
	if len(batched) > 0 {
		values := mapSlice(batched, func(a exec.Assignment) exec.Expr { return a.Value })
		input = newApply(exec.InnerJoin, input, &exec.Project{Input: exec.SingleRow, Assignments: batched}, exec.CollectSlots(values...), rowGoal)
	}
	if len(plain) > 0 {
		input = &exec.Project{Input: input, Assignments: plain}
	}
	return input
}

// minFilteredRowGoal is the least number of rows worth a request if a filter may reject them.
const minFilteredRowGoal = 32

var widenFunction = newPrimitive("widen", types.Int8, func(values []types.Value) types.Value {
	if values[0].IsNull() {
		return types.Null
	}
	return types.NewInt(max(values[0].Int(), minFilteredRowGoal))
})

// widenRowGoal returns the goal for the input of an operator that drops rows.
func widenRowGoal(rowGoal exec.Expr) exec.Expr {
	if rowGoal == nil {
		return nil
	}
	return &exec.Call{Operation: exec.NewOperation(types.Int8, rowGoal), Function: widenFunction}
}

// fixedSource is a source with only one plan.
type fixedSource struct {
	node     exec.Node
	rowCount float64
}

func (f fixedSource) plan(_ *compiler, requested request) path {
	return path{node: f.node, rowCount: f.rowCount, cost: f.rowCount}.addFilters(requested.filters, requested.rowGoal)
}

// embedQuery returns q as a FROM item. A simple query is merged into the graph that contains it,
// and its columns stand for their expressions, unless an outer join has to make those NULL.
func (s *Scope) embedQuery(q *query, alias string, isNullable bool) (*joinGraph, []column) {
	canSubstitute := (s.query == nil || !s.query.hasGroupingSetSyntax) && !slices.ContainsFunc(q.columns, func(output column) bool {
		reference, isReference := output.value.(*exec.ColumnRef)
		return !isSmall(output.value) || isNullable && (!isReference || reference.Slot < q.firstSlot)
	})
	if isNullable && q.from.findInnerRelation() == nil {
		canSubstitute = false // No relation of q could tell whether its row is present.
	}
	if canSubstitute && q.acceptsFilters() && !q.isGrouped && q.setCalls == nil && q.distinctKeys == nil && q.ordering == nil &&
		q.windows == nil && q.outputProjections == nil && q.correlatedTables == nil {
		return q.from, q.columns
	}
	columns, slots := s.allocateColumns(alias, q.columns)
	return newGraph(derivedSource{q, slots}, slots, q.dependencies), columns
}

// derivedSource is a query whose outputs are stored in slots.
type derivedSource struct {
	query *query
	slots exec.SlotSet
}

func (d derivedSource) plan(c *compiler, requested request) path {
	var pushed, remaining []exec.Expr
	for _, filter := range requested.filters {
		if translated := d.translateFilter(filter); translated != nil {
			pushed = append(pushed, translated)
		} else {
			remaining = append(remaining, filter)
		}
	}
	inner := request{filters: pushed, rowGoal: requested.rowGoal}
	if len(remaining) > 0 {
		inner.rowGoal = widenRowGoal(inner.rowGoal)
	}
	result, projection := d.query.plan(c, inner), &exec.Project{}
	for i, slot := range d.slots {
		projection.Assignments = append(projection.Assignments, exec.Assignment{Slot: slot, Value: d.query.columns[i].value})
	}
	projection.Input = result.node
	return path{node: projection, rowCount: result.rowCount, cost: result.cost}.addFilters(remaining, requested.rowGoal)
}

// acceptsFilters reports whether some filters on the outputs of q may move to its WHERE clause.
func (q *query) acceptsFilters() bool {
	return !q.hasSideEffects && q.limit == nil && q.offset == nil
}

// translateFilter returns filter as a term of the query's WHERE clause, or nil if that would change the result.
func (d derivedSource) translateFilter(filter exec.Expr) exec.Expr {
	q := d.query
	if !q.acceptsFilters() || exec.IsVolatile(filter) || hasCorrelatedSubquery(filter) || q.hasEmptyGroupingSet() {
		return nil
	}
	// The filter must remove whole groups, partitions and sets of duplicates.
	allowed := q.from.listSlots()
	if q.isGrouped {
		allowed = q.listGroupedSlots().Intersect(allowed)
	}
	for _, w := range q.windows {
		allowed = allowed.Intersect(exec.CollectSlots(w.partition...))
	}
	if q.isDistinctOn {
		allowed = allowed.Intersect(exec.CollectSlots(q.distinctKeys...))
	}
	used, hasGrown := exec.SlotSet{}, false
	translated := exec.Rewrite(filter, func(e exec.Expr) exec.Expr {
		reference, ok := e.(*exec.ColumnRef)
		if !ok || !d.slots.Contains(reference.Slot) {
			return nil
		}
		value := q.columns[reference.Slot-d.slots[0]].value
		used, hasGrown = used.With(value), hasGrown || getSlot(value) < 0
		return value
	})
	if !used.IsSubset(allowed) || hasGrown && !isSmall(translated) {
		return nil
	}
	return translated
}

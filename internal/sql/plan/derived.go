package plan

import (
	"slices"

	"regionsql/internal/sql/exec"
)

// maxMergedNodes replaces maxRepeatedNodes for the columns of an innermost query, which no merge has multiplied yet.
const maxMergedNodes = 512

// embedQuery returns q as a FROM item. A simple query is merged into the graph that contains it,
// and its columns stand for their expressions, unless an outer join has to make those NULL.
func (s *Scope) embedQuery(q *query, alias string, isNullable bool) (*joinGraph, []column) {
	maxNodeCount := maxMergedNodes
	if q.hasMergedQuery {
		maxNodeCount = maxRepeatedNodes
	}
	needsOwnSlot := func(output column) bool {
		reference, isReference := output.value.(*exec.ColumnRef)
		return exceedsNodeCount(output.value, maxNodeCount) || isNullable && (!isReference || reference.Slot < q.firstSlot)
	}
	outputs := s.inlineOutputProjections(q)
	canSubstitute := !slices.ContainsFunc(outputs, needsOwnSlot)
	if isNullable && q.from.findInnerRelation() == nil {
		canSubstitute = false // No relation of q could tell whether its row is present.
	}
	isMergeable := q.isSimple() && (!s.keepsSubqueries || s.viewDepth > 0) &&
		(s.query == nil || !s.query.hasGroupingSetSyntax)
	if canSubstitute && isMergeable {
		s.markMergedQuery()
		return q.from, outputs
	} else if isNullable && isMergeable {
		return s.embedNullableQuery(q, alias)
	}
	columns, slots := s.allocateColumns(alias, q.columns)
	return newGraph(derivedSource{q, slots}, slots, q.dependencies), columns
}

func (s *Scope) markMergedQuery() {
	if s.query != nil {
		s.query.hasMergedQuery = true
	}
}

// embedNullableQuery returns q unmerged. A column that is strict in the row of q is NULL wherever that row is
// absent, so it stands for its expression, whose inputs become further outputs of q.
func (s *Scope) embedNullableQuery(q *query, alias string) (*joinGraph, []column) {
	ownSlots, outputs := q.from.listSlots(), slices.Clone(q.columns)
	isOwnColumn := func(e exec.Expr) bool {
		reference, ok := e.(*exec.ColumnRef)
		return ok && ownSlots.Contains(reference.Slot)
	}
	var strictIndexes []int
	indexBySlot := map[int]int{}
	for i, output := range q.columns {
		if isOwnColumn(output.value) {
			indexBySlot[getSlot(output.value)] = i
		}
	}
	for i, output := range q.columns {
		value := output.value
		if getSlot(value) >= 0 || !isSmall(value) || !isStrictIn(value, isOwnColumn) || hasCorrelatedSubquery(value) {
			continue
		}
		strictIndexes = append(strictIndexes, i)
		exec.Walk(value, func(e exec.Expr) bool {
			if _, isAdded := indexBySlot[getSlot(e)]; isOwnColumn(e) && !isAdded {
				indexBySlot[getSlot(e)] = len(outputs)
				outputs = append(outputs, column{name: exec.Format(e), value: e})
			}
			return true
		})
	}
	columns, slots := s.allocateColumns(alias, outputs)
	for _, i := range strictIndexes {
		s.markMergedQuery()
		columns[i].value = s.setCollation(exec.Rewrite(q.columns[i].value, func(e exec.Expr) exec.Expr {
			if !isOwnColumn(e) {
				return nil
			}
			return columns[indexBySlot[getSlot(e)]].value
		}), s.getCollation(columns[i].value))
	}
	return newGraph(extendedSource{q, outputs, slots}, slots, q.dependencies), slices.Clip(columns[:len(q.columns)])
}

// extendedSource is a derivedSource with outputs in place of the columns of its query.
type extendedSource struct {
	query   *query
	outputs []column
	slots   exec.SlotSet
}

func (e extendedSource) plan(c *compiler, requested request) path {
	extended := *e.query
	extended.columns = e.outputs
	return derivedSource{&extended, e.slots}.plan(c, requested)
}

// inlineOutputProjections returns the columns of q with their own expressions, which an outer query
// then evaluates only for the rows and branches that need them.
func (c *compiler) inlineOutputProjections(q *query) []column {
	return mapSlice(q.columns, func(output column) column {
		for _, projection := range q.outputProjections {
			if reference, ok := output.value.(*exec.ColumnRef); ok && reference.Slot == projection.Slot {
				output.value = c.setCollation(projection.Value, c.getCollation(reference))
			}
		}
		return output
	})
}

// isSimple reports whether q needs no operator after its FROM and WHERE clauses, apart from its outputProjections.
func (q *query) isSimple() bool {
	keepsRows := q.isStreaming() && q.setCalls == nil && q.distinctKeys == nil && q.ordering == nil
	return keepsRows && q.acceptsFilters() && q.correlatedTables == nil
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
	inner := request{filters: pushed, rowGoal: requested.rowGoal, readFraction: requested.readFraction}
	if len(remaining) > 0 {
		inner.rowGoal = widenRowGoal(inner.rowGoal)
	}
	d.query = d.limitByRowNumber(remaining)
	q, isOrdered := d.applyOrdering(requested.ordering)
	// PostgreSQL sorts locked rows again, and so has read them all before the transaction can change one.
	isOrdered = isOrdered && !(c.locksRowsAtFetch && q.hasSideEffects && len(q.listLockedTables(path{})) > 0)
	result, projection := q.plan(c, inner), &exec.Project{}
	for i, slot := range d.slots {
		projection.Assignments = append(projection.Assignments, exec.Assignment{
			Slot: slot, Value: d.query.columns[i].value,
		})
	}
	projection.Input = result.node
	result = path{node: projection, estimate: result.estimate, isOrdered: isOrdered}
	return c.addFilters(result, remaining, requested.rowGoal)
}

// limitByRowNumber returns the query with a LIMIT if one of filters rejects all rows after some row_number().
func (d derivedSource) limitByRowNumber(filters []exec.Expr) *query {
	q := d.query
	keepsWindowRows := q.acceptsFilters() && q.ordering == nil && q.distinctKeys == nil && q.setCalls == nil
	if !keepsWindowRows || len(q.windows) != 1 || len(q.windows[0].partition) > 0 {
		return q
	}
	for _, term := range slices.Concat(mapSlice(filters, listComparisons)...) {
		slot := getSlot(term.subject)
		isUpperBound := slices.Contains([]string{"<", "<=", "="}, term.operator) &&
			exec.IsStatementConstant(term.operand)
		isRowNumber := func(call *exec.AggregateCall) bool {
			return call.Function.Name == "row_number" && call.Slot == getSlot(q.columns[slot-d.slots[0]].value)
		}
		if isUpperBound && d.slots.Contains(slot) && slices.ContainsFunc(q.windows[0].calls, isRowNumber) {
			limited := *q
			limited.limit = widenRowGoal(term.operand) // The operand may be negative.
			return &limited
		}
	}
	return q
}

// applyOrdering returns a query with the same rows, and whether those follow ordering.
func (d derivedSource) applyOrdering(ordering []sortKey) (_ *query, isOrdered bool) {
	q := d.query
	var keys []sortKey
	for _, key := range ordering {
		slot := getSlot(key.value)
		if !d.slots.Contains(slot) {
			return q, false
		}
		value := stripCasts(q.columns[slot-d.slots[0]].value)
		isComputedLast := func(a exec.Assignment) bool { return a.Slot == getSlot(value) }
		switch {
		case isConstant(value):
		case getSlot(value) < 0 || slices.ContainsFunc(q.outputProjections, isComputedLast):
			return q, false
		default:
			keys = append(keys, sortKey{value, key.order})
		}
	}
	if ordering == nil || q.ordering != nil || q.isDistinctOn || !q.acceptsFilters() {
		return q, ordering != nil && countSortedKeys(q.ordering, keys) == len(keys)
	}
	ordered := *q
	ordered.ordering = keys
	return &ordered, true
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

package plan

import (
	"cmp"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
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
	// readFraction, unless zero, is the part of the rows that the consumer is estimated to read.
	readFraction float64
	// mayLock allows a table to lock as it reads. isFiltered means that a later join or filter may drop its rows.
	mayLock, isFiltered bool
}

func (r request) getReadFraction() float64 { return cmp.Or(r.readFraction, 1) }

// prefers ranks two paths that answer r. Each row that they produce will cost its consumer something.
func (r request) prefers(a, b path) bool {
	if a.isOrdered != b.isOrdered {
		return a.isOrdered
	}
	fraction := r.getReadFraction()
	return a.getCost(fraction)+fraction*a.rowCount < b.getCost(fraction)+fraction*b.rowCount
}

// path is a plan with its estimates.
type path struct {
	node exec.Node
	estimate
	// isOrdered is set if the rows follow request.ordering.
	isOrdered bool
	// lockedTables lock their rows as they read them.
	lockedTables []*tableSource
}

// shouldBatch reports whether expression is best evaluated for many rows at once, by an exec.Apply.
func shouldBatch(expression exec.Expr) bool {
	return exec.HasCorrelatedRead(expression) && !exec.IsVolatile(expression)
}

func newApply(kind exec.JoinKind, left, right exec.Node, outerSlots exec.SlotSet, rowGoal exec.Expr) *exec.Apply {
	return &exec.Apply{
		NestedLoop: exec.NestedLoop{Join: exec.Join{Kind: kind, Left: left}, Right: right, OuterSlots: outerSlots},
		RowGoal:    rowGoal,
	}
}

func (c *compiler) addFilters(p path, filters []exec.Expr, rowGoal exec.Expr) path {
	batched, plain := partitionSlice(filters, shouldBatch)
	if len(plain) > 0 {
		p.node = &exec.Filter{Input: p.node, Condition: c.cacheConstants(exec.NewAnd(plain...))}
	}
	if len(batched) > 0 {
		test := &exec.Filter{Input: exec.SingleRow, Condition: exec.NewAnd(batched...)}
		p.node = newApply(exec.SemiJoin, p.node, test, exec.CollectSlots(batched...), widenRowGoal(rowGoal))
	}
	p.cost += p.rowCount * (filterCost*float64(len(plain)) + seekCost*float64(len(batched)))
	p.setRowCount(p.rowCount * c.estimateSelectivity(filters))
	return p
}

// cacheConstants makes condition compute its parts that are the same for all rows only once.
func (c *compiler) cacheConstants(condition exec.Expr) exec.Expr {
	return exec.Rewrite(condition, func(part exec.Expr) exec.Expr {
		switch stripCasts(part).(type) {
		case *exec.Once:
			return part
		case *exec.Call, *exec.Cast:
			if exec.IsStatementConstant(part) {
				if c.cachedConstants[part] == nil {
					c.cachedConstants[part] = c.evalOnce(part)
				}
				return c.cachedConstants[part]
			}
		}
		return nil
	})
}

func addProjection(input exec.Node, assignments []exec.Assignment, rowGoal exec.Expr) exec.Node {
	batched, plain := partitionSlice(assignments, func(a exec.Assignment) bool { return shouldBatch(a.Value) })
	if len(batched) > 0 {
		values := mapSlice(batched, func(a exec.Assignment) exec.Expr { return a.Value })
		input = newApply(exec.InnerJoin, input, &exec.Project{Input: exec.SingleRow, Assignments: batched},
			exec.CollectSlots(values...), rowGoal)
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
	node exec.Node
	// rowCount is 1 only if node cannot produce more.
	rowCount float64
}

func (f fixedSource) plan(c *compiler, requested request) path {
	rows := path{node: f.node, estimate: estimate{rowCount: f.rowCount, cost: f.rowCount, isSingleRow: f.rowCount == 1}}
	return c.addFilters(rows, requested.filters, requested.rowGoal)
}

package plan

import (
	"slices"

	"regionsql/internal/sql/exec"
)

// outerRowCount is how often a correlated query is assumed to run.
const outerRowCount = 40

// planFirst plans the first relation. If it is compared with an outer row and no index helps, it
// is hashed once for all outer rows.
func (p *joinPlanner) planFirst(r *relation, conditions []exec.Expr) path {
	requested := p.requested
	requested.filters = conditions
	direct := r.source.plan(p.compiler, requested)
	_, shared := r.splitConditions(conditions)
	if len(shared) == 0 || direct.isOrdered || !r.isConstant() || !p.canSearch() {
		return direct
	}
	hashed, right := p.planHashJoin(singleRowPath, r, conditions)
	isNarrowed := direct.cost < right.cost/2
	if len(hashed.node.(*exec.HashJoin).LeftKeys) == 0 || isNarrowed || direct.isSingleRow {
		return direct
	}
	return hashed
}

func (r *relation) isConstant() bool { return len(r.outerSlots) == 0 && !r.hasSideEffects }

// planInnerJoin is planJoin that may also hash the rows so far, and probe them with those of r.
func (p *joinPlanner) planInnerJoin(left *partialJoin, r *relation, conditions []exec.Expr) path {
	best := p.planJoin(left.path, r, conditions)
	if left.isSingleRow || !p.maySwapInputs || !r.isConstant() || !p.canSearch() {
		return best
	}
	local, shared := r.splitConditions(conditions)
	leftSlots := p.slots.Subtract(left.missingSlots)
	probing := r.source.plan(p.compiler, request{filters: local})
	join := newHashJoin(exec.InnerJoin, probing.node, left.node, leftSlots, shared)
	swapped := p.estimateHashJoin(join, probing, left.path, leftSlots, shared)
	swapped.rowCount = best.rowCount
	if len(join.LeftKeys) > 0 && len(best.lockedTables) == 0 && p.requested.prefers(swapped, best) {
		return swapped
	}
	return best
}

// planOuterJoin is planJoin for a left, semi or anti join.
func (p *joinPlanner) planOuterJoin(left path, r *relation) path {
	joined := p.planJoin(left, r, r.on)
	table, isTable := r.source.(*tableSource)
	if r.kind != exec.LeftJoin || !isTable || slices.ContainsFunc(r.on, exec.IsVolatile) {
		return joined
	}
	if table.selectAccess(request{filters: r.on}).isSingleRow {
		joined.node = &exec.OptionalJoin{Join: joined.node, Left: left.node, RightSlots: r.slots}
	}
	return joined
}

// planJoin chooses between reading r once, into a hash table, and reading it for each left row.
func (p *joinPlanner) planJoin(left path, r *relation, conditions []exec.Expr) path {
	if r.outerSlots.Overlaps(p.slots) {
		return p.planParameterizedJoin(left, r, conditions)
	}
	hashed, right := p.planHashJoin(left, r, conditions)
	if _, isTable := r.source.(*tableSource); !isTable && (r.hasSideEffects || !p.canSearch()) {
		return hashed
	}
	parameterized := p.planParameterizedJoin(left, r, conditions)
	hashed.isSingleRow = hashed.isSingleRow || parameterized.isSingleRow
	hashed.rowCount = min(hashed.rowCount, parameterized.rowCount)
	parameterized.rowCount = hashed.rowCount
	// Repeating a read that the left row does not narrow would be quadratic if the estimate is wrong.
	isNarrowed := parameterized.cost-left.cost < left.rowCount*right.cost/2
	if (isNarrowed || left.isSingleRow && !p.isCorrelated) && !p.requested.prefers(hashed, parameterized) {
		return parameterized
	}
	return hashed
}

// estimateJoin returns the path of a join. matches describes the right rows of one left row, and
// setupCost precedes the first of them.
func estimateJoin(node exec.Node, kind exec.JoinKind, left path, matches estimate, setupCost float64) path {
	const minUnmatchedFraction = 0.1
	result := left
	rowsPerRow, costPerRow := matches.rowCount, matches.cost
	switch kind {
	case exec.InnerJoin:
		result.isSingleRow = left.isSingleRow && matches.isSingleRow
	case exec.LeftJoin:
		result.isSingleRow = left.isSingleRow && matches.isSingleRow
		rowsPerRow = max(1, matches.rowCount)
	case exec.SemiJoin:
		rowsPerRow = min(1, matches.rowCount)
		costPerRow = matches.getCost(1 / max(1, matches.rowCount))
	case exec.AntiJoin:
		rowsPerRow = max(minUnmatchedFraction, 1-matches.rowCount)
		costPerRow = matches.getCost(1 / max(1, matches.rowCount))
	}
	result.node = node
	result.startupCost += setupCost
	result.cost += setupCost + left.rowCount*costPerRow
	result.setRowCount(left.rowCount * rowsPerRow)
	return result
}

func (p *joinPlanner) planHashJoin(left path, r *relation, conditions []exec.Expr) (joined, right path) {
	local, shared := r.splitConditions(conditions)
	right = r.source.plan(p.compiler, request{filters: local})
	join := newHashJoin(r.kind, left.node, right.node, r.slots, shared)
	join.IsRightConstant = r.isConstant() && p.isCorrelated
	return p.estimateHashJoin(join, left, right, r.slots, shared), right
}

// estimateHashJoin also decides how far join reads ahead. conditions include its keys.
func (p *joinPlanner) estimateHashJoin(join *exec.HashJoin, left, right path, rightSlots exec.SlotSet,
	conditions []exec.Expr) path {
	buildCost := right.cost + hashBuildCost*right.rowCount
	switch {
	case join.IsRightConstant:
		buildCost /= outerRowCount
	case len(join.LeftKeys) == 0:
	case left.rowCount < right.rowCount:
		join.ReadAhead = exec.LongReadAhead
	default:
		join.ReadAhead = exec.ShortReadAhead
	}
	if !p.fitsInMemory(rightSlots, right.rowCount) {
		const overflowFactor = 20
		buildCost *= overflowFactor
	}
	matchCount := right.rowCount * p.estimateSelectivity(conditions)
	residual := exec.SplitConjuncts(join.Condition)
	keyConditions := filterSlice(conditions, func(condition exec.Expr) bool {
		return !slices.Contains(residual, condition)
	})
	candidateCount := right.rowCount * p.estimateSelectivity(keyConditions)
	matches := estimate{rowCount: matchCount, startupCost: hashProbeCost,
		cost:        hashProbeCost + filterCost*candidateCount,
		isSingleRow: right.isSingleRow}
	return estimateJoin(join, join.Kind, left, matches, buildCost)
}

// fitsInMemory reports whether a hash table of rowCount rows is known to need at most half of the default budget.
func (c *compiler) fitsInMemory(slots exec.SlotSet, rowCount float64) bool {
	const entryBytes, valueBytes = 32, 40
	hasUnknownSize := func(t *tableSource) bool { return t.statistics == nil && slots.Contains(t.firstSlot) }
	if rowCount > computedRowCount && slices.ContainsFunc(c.tables, hasUnknownSize) {
		return false
	}
	usedSlots := filterSlice(slots, func(slot int) bool { return c.isSlotUsed[slot] })
	return rowCount*float64(entryBytes+valueBytes*len(usedSlots)) <= exec.DefaultMemoryLimit/2
}

// newHashJoin takes as keys the equalities between an expression over rightSlots and one over other slots.
func newHashJoin(
	kind exec.JoinKind, left, right exec.Node, rightSlots exec.SlotSet, conditions []exec.Expr,
) *exec.HashJoin {
	join := &exec.HashJoin{Join: exec.Join{Kind: kind, Left: left}, Right: right}
	join.Condition = exec.NewAnd(filterSlice(conditions, func(condition exec.Expr) bool {
		if !isEquality(condition) || exec.IsVolatile(condition) {
			return true
		}
		for _, term := range listComparisons(condition) {
			slots := exec.CollectSlots(term.subject)
			if len(slots) > 0 && slots.IsSubset(rightSlots) && !readsAny(term.operand, rightSlots) {
				join.LeftKeys = append(join.LeftKeys, term.operand)
				join.RightKeys = append(join.RightKeys, term.subject)
				return false
			}
		}
		return true
	})...)
	return join
}

// planParameterizedJoin reads r for each left row, with conditions as its filters.
func (p *joinPlanner) planParameterizedJoin(left path, r *relation, conditions []exec.Expr) path {
	table, isTable := r.source.(*tableSource)
	if !isTable || slices.ContainsFunc(conditions, shouldBatch) {
		return p.planNestedLoop(left, r, conditions)
	}
	lookup := p.planLookupJoin(left, r.kind, table, conditions)
	isSearchable := func(index boundIndex) bool { return len(table.listTokenSearches(&index, conditions)) > 0 }
	if slices.ContainsFunc(conditions, isDisjunction) || slices.ContainsFunc(table.invertedIndexes, isSearchable) {
		if union := p.planNestedLoop(left, r, conditions); union.cost < lookup.cost {
			return union
		}
	}
	return lookup
}

func (p *joinPlanner) planLookupJoin(left path, kind exec.JoinKind, table *tableSource, conditions []exec.Expr) path {
	requested := request{filters: conditions}
	if left.isSingleRow && !left.isOrdered {
		requested.ordering, requested.readFraction = p.requested.ordering, p.requested.readFraction
	}
	access := table.selectAccess(requested)
	node := &exec.LookupJoin{
		Join:      exec.Join{Kind: kind, Left: left.node, Condition: exec.NewAnd(access.residual...)},
		TableRead: table.newRead(access, p.requested.rowGoal),
	}
	// Unlike the rows of a path, the matches of one left row may be fewer than one.
	matches := access.estimate
	matches.rowCount = min(matches.rowCount, table.getRowCount()*p.estimateSelectivity(conditions))
	result := estimateJoin(node, kind, left, matches, access.setupCost)
	result.isOrdered = result.isOrdered || access.isOrdered
	if table.shouldLockOnRead(access, p.requested, left.estimate) {
		node.Lock, result.lockedTables = table.lock, append(slices.Clip(left.lockedTables), table)
	}
	return result
}

func (p *joinPlanner) planNestedLoop(left path, r *relation, conditions []exec.Expr) path {
	requested := request{filters: conditions}
	if r.kind == exec.SemiJoin || r.kind == exec.AntiJoin {
		requested.rowGoal = newInteger(1)
	}
	right := r.source.plan(p.compiler, requested)
	apply := newApply(r.kind, left.node, right.node, r.outerSlots.With(conditions...).Subtract(r.slots),
		p.requested.rowGoal)
	if left.isSingleRow || r.hasSideEffects || slices.ContainsFunc(conditions, exec.IsVolatile) {
		return estimateJoin(&apply.NestedLoop, r.kind, left, right.estimate, 0)
	}
	right.startupCost += coroutineCost
	right.cost += coroutineCost
	return estimateJoin(apply, r.kind, left, right.estimate, 0)
}

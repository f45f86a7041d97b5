package plan

import (
	"slices"

	"regionsql/internal/sql/exec"
)

// joinPlanner orders the relations of one graph. From each possible first relation it repeatedly
// joins the one that is cheapest to add.
type joinPlanner struct {
	*compiler
	graph        *joinGraph
	slots        exec.SlotSet
	requested    request
	isCorrelated bool
	// maySwapInputs is false if it matters how often the joined relations are read.
	maySwapInputs bool
}

// partialJoin is a plan for some relations of the graph.
type partialJoin struct {
	// path has no node before the first relation.
	path
	remaining []*relation
	// missingSlots are the slots of remaining, and conjuncts the conditions that read any of them.
	missingSlots exec.SlotSet
	conjuncts    []exec.Expr
}

func newJoinPlanner(c *compiler, graph *joinGraph, requested request) *joinPlanner {
	dependencies := graph.getDependencies()
	isCorrelated := len(dependencies.outerSlots) > 0
	return &joinPlanner{compiler: c, graph: graph, slots: graph.listSlots(), requested: requested,
		isCorrelated: isCorrelated, maySwapInputs: !isCorrelated && !dependencies.hasSideEffects}
}

var singleRowPath = path{node: exec.SingleRow, estimate: estimate{rowCount: 1, isSingleRow: true}}

func (p *joinPlanner) search() path {
	if len(p.graph.relations) == 0 {
		return singleRowPath
	}
	if len(p.graph.relations) > 1 {
		p.statistics.AreRelevant = true
	}
	empty := &partialJoin{remaining: p.graph.relations, missingSlots: p.slots, conjuncts: p.graph.conjuncts}
	return p.selectBest(empty.remaining, func(first *relation) *partialJoin {
		join := p.extend(empty, first)
		if join == nil {
			join = p.startWithSemiJoin(empty, first)
		}
		for join != nil && len(join.remaining) > 0 {
			left := join
			join = p.selectBest(p.listCandidates(left), func(next *relation) *partialJoin {
				return p.extend(left, next)
			})
		}
		return join
	}).path
}

// listCandidates returns the remaining relations. Those that a condition connects with left come first, so that a
// search that is cut short forms no cross product. A lateral relation that can follow left precedes every cross product,
// which would multiply its executions.
func (p *joinPlanner) listCandidates(left *partialJoin) []*relation {
	joinedSlots := p.slots.Subtract(left.missingSlots)
	var connectedSlots []int
	for _, conjunct := range left.conjuncts {
		if readsAny(conjunct, joinedSlots) {
			connectedSlots = append(connectedSlots, exec.CollectSlots(conjunct)...)
		}
	}
	connected, others := partitionSlice(left.remaining, func(r *relation) bool {
		return slices.ContainsFunc(connectedSlots, r.slots.Contains)
	})
	isLateral := func(r *relation) bool {
		return r.outerSlots.Overlaps(joinedSlots) && !r.listDependencies().Overlaps(left.missingSlots)
	}
	if slices.ContainsFunc(left.remaining, isLateral) {
		others = filterSlice(others, func(r *relation) bool { return r.listDependencies().Overlaps(joinedSlots) })
	}
	return append(connected, others...)
}

// selectBest returns the best result of try that is not nil.
func (p *joinPlanner) selectBest(relations []*relation, try func(*relation) *partialJoin) (best *partialJoin) {
	for _, r := range relations {
		candidate := try(r)
		if candidate != nil && (best == nil || p.requested.prefers(candidate.path, best.path)) {
			best = candidate
		}
		if best != nil && !p.canSearch() {
			break
		}
	}
	return best
}

// remove returns j without r among its remaining relations, and the conditions that this completes.
func (j *partialJoin) remove(r *relation) (next *partialJoin, completed []exec.Expr) {
	next = &partialJoin{missingSlots: j.missingSlots.Subtract(r.slots)}
	next.remaining = filterSlice(j.remaining, func(other *relation) bool { return other != r })
	next.conjuncts, completed = partitionSlice(j.conjuncts, func(conjunct exec.Expr) bool {
		return readsAny(conjunct, next.missingSlots)
	})
	return next, completed
}

// extend joins r to left, or returns nil if r depends on a relation that left lacks.
func (p *joinPlanner) extend(left *partialJoin, r *relation) *partialJoin {
	p.checkCancellation()
	if r.listDependencies().Overlaps(left.missingSlots) {
		return nil
	}
	p.searchStepCount += len(left.remaining) + len(left.conjuncts) + len(r.on)
	next, completed := left.remove(r)
	switch {
	case left.node == nil && r.kind == exec.InnerJoin:
		next.path = p.planFirst(r, completed)
	case left.node == nil:
		next.path = p.addFilters(p.planJoin(singleRowPath, r, r.on), completed, nil)
	case r.kind == exec.InnerJoin:
		next.path = p.planInnerJoin(left, r, completed)
	default:
		next.path = p.addFilters(p.planOuterJoin(left.path, r), completed, nil)
	}
	return next
}

// startWithSemiJoin lets the distinct keys of an IN subquery drive the join, or returns nil.
func (p *joinPlanner) startWithSemiJoin(empty *partialJoin, r *relation) *partialJoin {
	if r.kind != exec.SemiJoin || r.outerSlots.Overlaps(p.slots) {
		return nil
	}
	local, shared := r.splitConditions(r.on)
	keys := newHashJoin(r.kind, nil, nil, r.slots, shared)
	keySlots := mapSlice(keys.RightKeys, getSlot)
	isConstantKey := func(key exec.Expr) bool { return !readsAny(key, p.slots) }
	if keys.Condition != nil || slices.Contains(keySlots, -1) || slices.ContainsFunc(keys.LeftKeys, isConstantKey) {
		return nil
	}
	next, _ := empty.remove(r)
	next.conjuncts = append(next.conjuncts, shared...)
	next.path = r.source.plan(p.compiler, request{filters: local})
	if !next.isSingleRow {
		if p.locksRowsAtFetch && r.hasSideEffects {
			// As in PostgreSQL, the first fetch reads the whole subquery. A sort without keys keeps its order.
			next.node = &exec.Sort{Input: next.node}
		}
		next.node = &exec.Distinct{Input: next.node, Slots: keySlots}
		next.cost += hashProbeCost * next.rowCount
		next.setRowCount(p.estimateGroupCount(keys.RightKeys, local, next.rowCount))
		next.cost += hashBuildCost * next.rowCount
	}
	return next
}

// splitConditions separates the conditions that can filter r by itself from the others.
func (r *relation) splitConditions(conditions []exec.Expr) (local, shared []exec.Expr) {
	return partitionSlice(conditions, func(condition exec.Expr) bool {
		return exec.CollectSlots(condition).IsSubset(r.slots) && !exec.IsVolatile(condition)
	})
}

package plan

import (
	"slices"

	"regionsql/internal/sql/exec"
)

// joinGraph is a set of relations to join in any order that their dependencies allow, and the
// conditions on the joined row. Without relations it has one row.
type joinGraph struct {
	relations []*relation
	conjuncts []exec.Expr
}

// relation is a source within a joinGraph.
type relation struct {
	dependencies
	source source
	slots  exec.SlotSet
	// kind is the join that has the relation as its right side. on is empty for an inner join.
	kind exec.JoinKind
	on   []exec.Expr
}

func newGraph(source source, slots exec.SlotSet, dependencies dependencies) *joinGraph {
	return &joinGraph{relations: []*relation{{dependencies: dependencies, source: source, slots: slots}}}
}

// listDependencies returns the slots that must be set before r is joined.
func (r *relation) listDependencies() exec.SlotSet {
	return r.outerSlots.With(r.on...).Subtract(r.slots)
}

func (g *joinGraph) listSlots() exec.SlotSet {
	return exec.SlotSet{}.Union(slices.Concat(mapSlice(g.relations,
		func(r *relation) exec.SlotSet { return r.slots })...))
}

func (g *joinGraph) getDependencies() dependencies {
	result := dependencies{exec.CollectSlots(g.conjuncts...), slices.ContainsFunc(g.conjuncts, exec.IsVolatile)}
	for _, r := range g.relations {
		result.outerSlots = result.outerSlots.Union(r.listDependencies())
		result.hasSideEffects = result.hasSideEffects || r.hasSideEffects || slices.ContainsFunc(r.on, exec.IsVolatile)
	}
	result.outerSlots = result.outerSlots.Subtract(g.listSlots())
	return result
}

func (g *joinGraph) addCondition(condition exec.Expr) {
	g.conjuncts = append(g.conjuncts, listConjuncts(condition)...)
}

// join makes g the join of g and other, which it consumes. condition may be nil.
func (g *joinGraph) join(kind exec.JoinKind, other *joinGraph, condition exec.Expr) {
	if kind == exec.InnerJoin {
		g.relations, g.conjuncts = append(g.relations, other.relations...), append(g.conjuncts, other.conjuncts...)
		g.addCondition(condition)
		return
	}
	// A filter on the right side means the same in the join's condition, where it may become a key.
	on, slots := other.conjuncts, other.listSlots()
	if len(other.relations) != 1 || other.relations[0].kind != exec.InnerJoin {
		other.conjuncts, on = partitionSlice(on, func(conjunct exec.Expr) bool {
			return exec.CollectSlots(conjunct).IsSubset(slots)
		})
		other = newGraph(other, slots, other.getDependencies())
	}
	right := other.relations[0]
	right.kind, right.on = kind, append(on, listConjuncts(condition)...)
	g.relations = append(g.relations, right)
}

// visitTables visits the tables whose columns are part of the joined row.
func (g *joinGraph) visitTables(isNullable bool, visit func(table *tableSource, isNullable bool)) {
	for _, r := range g.relations {
		if r.kind != exec.SemiJoin && r.kind != exec.AntiJoin {
			visitSourceTables(r.source, isNullable || r.kind == exec.LeftJoin, visit)
		}
	}
}

func visitSourceTables(from source, isNullable bool, visit func(table *tableSource, isNullable bool)) {
	switch source := from.(type) {
	case *tableSource:
		visit(source, isNullable)
	case *partitionedSource:
		visit(source.table, isNullable)
	case deniedSource:
		visit(source.table, isNullable)
	case *joinGraph:
		source.visitTables(isNullable, visit)
	case *markedSource:
		visitSourceTables(source.input, isNullable, visit)
	case *fullJoinSource:
		source.left.visitTables(true, visit)
		source.right.visitTables(true, visit)
	}
}

func (g *joinGraph) plan(c *compiler, requested request) path {
	c.checkCancellation()
	g = &joinGraph{slices.Clone(g.relations), slices.Concat(g.conjuncts, requested.filters)}
	g.conjuncts = slices.Concat(mapSlice(g.conjuncts, c.simplifyOptionalFilter)...)
	g.reduceOuterJoins()
	g.extractSubqueryKeys(c)
	slots := g.listSlots()
	// Late conditions are tested on the joined rows, because they are costly or must see each one.
	late, early := partitionSlice(g.conjuncts, func(conjunct exec.Expr) bool {
		return exec.IsVolatile(conjunct) || exec.HasCorrelatedRead(conjunct) && readsAny(conjunct, slots)
	})
	early, oneTime := partitionSlice(early, func(conjunct exec.Expr) bool { return readsAny(conjunct, slots) })
	g.conjuncts = propagateConstants(early, slots)
	g.deriveDisjunctions()
	rowGoal := requested.rowGoal
	if len(late) > 0 || len(g.relations) > 1 {
		requested.isFiltered, requested.rowGoal = true, widenRowGoal(rowGoal)
	}
	if slices.ContainsFunc(late, exec.IsVolatile) {
		requested.mayLock = false // The condition may wait, as for an advisory lock, and must hold no row lock then.
	}
	result := c.addFilters(newJoinPlanner(c, g, requested).search(), late, rowGoal)
	if len(oneTime) > 0 {
		result.node = &exec.Filter{Input: result.node, Condition: exec.NewAnd(oneTime...), IsOneTime: true}
	}
	return result
}

// reduceOuterJoins makes a left join an inner one if a condition rejects the rows without a match.
func (g *joinGraph) reduceOuterJoins() {
	for i, r := range slices.Backward(g.relations) {
		if r.kind == exec.LeftJoin && slices.ContainsFunc(g.conjuncts, func(conjunct exec.Expr) bool {
			return rejectsNull(conjunct, r.slots)
		}) {
			g.relations[i] = &relation{dependencies: r.dependencies, source: r.source, slots: r.slots}
			g.conjuncts = append(g.conjuncts, r.on...)
		}
	}
}

// deriveDisjunctions adds "a.x = 1 OR a.x = 2" for "(a.x = 1 AND b.y = 1) OR (a.x = 2 AND b.y = 2)", so that
// a is filtered before the join. It takes only comparisons of a plain column, which cannot fail on any row.
func (g *joinGraph) deriveDisjunctions() {
	disjunctions := filterSlice(g.conjuncts, isDisjunction)
	for _, disjunction := range disjunctions[:min(len(disjunctions), maxDerivedConjuncts)] {
		slots := exec.CollectSlots(disjunction)
		for _, r := range g.relations {
			if r.kind != exec.InnerJoin || !slots.Overlaps(r.slots) || slots.IsSubset(r.slots) {
				continue
			}
			arms := mapSlice(exec.GetArguments(disjunction), func(arm exec.Expr) exec.Expr {
				return exec.NewAnd(filterSlice(exec.SplitConjuncts(arm), r.isComparedWithConstant)...)
			})
			if !slices.Contains(arms, nil) {
				g.conjuncts = append(g.conjuncts, exec.NewOr(arms...))
			}
		}
	}
}

func (r *relation) isComparedWithConstant(condition exec.Expr) bool {
	return slices.ContainsFunc(listComparisons(condition), func(term comparison) bool {
		return !term.isLossy && r.slots.Contains(getSlot(term.subject)) && exec.IsStatementConstant(term.operand)
	})
}

// extractSubqueryKeys rewrites "b.x = (subquery on a)" so that the subquery is a relation of one
// row. The condition can then drive a lookup in b, where it would otherwise filter all pairs.
func (g *joinGraph) extractSubqueryKeys(c *compiler) {
	// The subquery must not read laterSlots, which are joined after it.
	extract := func(conjunct exec.Expr, laterSlots exec.SlotSet) exec.Expr {
		for _, term := range listComparisons(conjunct) {
			index := slices.IndexFunc(g.relations, func(r *relation) bool { return readsAny(term.subject, r.slots) })
			if term.operator != "=" || index < 0 || !shouldBatch(term.operand) ||
				readsAny(term.operand, g.relations[index].slots.Union(laterSlots)) {
				continue
			}
			key := newNamedRef(term.operand.Type(), c.allocateSlots(1), "subquery")
			row := fixedSource{&exec.Values{Rows: [][]exec.Expr{{term.operand}}, FirstSlot: key.Slot}, 1}
			g.join(exec.InnerJoin,
				newGraph(row, exec.SlotSet{key.Slot}, dependencies{outerSlots: exec.CollectSlots(term.operand)}), nil)
			return replaceExpression(conjunct, term.operand, key)
		}
		return conjunct
	}
	g.conjuncts = mapSlice(g.conjuncts, func(conjunct exec.Expr) exec.Expr { return extract(conjunct, nil) })
	for i, r := range g.relations {
		if slices.ContainsFunc(r.on, shouldBatch) {
			on := mapSlice(r.on, func(conjunct exec.Expr) exec.Expr { return extract(conjunct, r.slots) })
			g.relations[i] = &relation{r.dependencies, r.source, r.slots, r.kind, on}
		}
	}
}

type fullJoinSource struct {
	left, right *joinGraph
	conditions  []exec.Expr
}

func newFullJoin(left, right *joinGraph, condition exec.Expr) *joinGraph {
	source := &fullJoinSource{left, right, listConjuncts(condition)}
	both := &joinGraph{
		slices.Concat(left.relations, right.relations), slices.Concat(left.conjuncts,
			right.conjuncts, source.conditions),
	}
	return newGraph(source, both.listSlots(), both.getDependencies())
}

func (f *fullJoinSource) plan(c *compiler, requested request) path {
	left, right := f.left.plan(c, request{}), f.right.plan(c, request{})
	join := newHashJoin(exec.FullJoin, left.node, right.node, f.right.listSlots(), f.conditions)
	buildCost := right.cost + hashBuildCost*right.rowCount
	result := path{node: join, estimate: estimate{
		rowCount: left.rowCount + right.rowCount, startupCost: left.startupCost + buildCost,
		cost: left.cost + buildCost,
	}}
	return c.addFilters(result, requested.filters, requested.rowGoal)
}

package plan

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// PostgreSQL has the same limits.
const (
	maxGroupingSets      = 4096
	maxCubeElements      = 12
	maxGroupingArguments = 31
)

// groupingFunction is GROUPING(). It is bound with the arguments as written. bindGrouping replaces
// those with the index of the current grouping set and an array of the result in each set.
var groupingFunction = newPrimitive("GROUPING", types.Int4, func(arguments []types.Value) types.Value {
	return arguments[1].Array().Elements[arguments[0].Int()]
})

func isGroupingCall(expression exec.Expr) bool {
	call, ok := expression.(*exec.Call)
	return ok && call.Function == groupingFunction
}

func isGroupingSet(node *pg_query.Node) bool { return node.GetGroupingSet() != nil }

// isKeyList recognizes (a, b), which in GROUP BY is two keys and not a record.
func isKeyList(node *pg_query.Node) bool {
	return node.GetRowExpr().GetRowFormat() == pg_query.CoercionForm_COERCE_IMPLICIT_CAST
}

func (s *Scope) bindGroupingCall(node *pg_query.GroupingFunc) exec.Expr {
	if len(node.Args) > maxGroupingArguments {
		s.raiseAt(node.Location, pgerrcode.TooManyArguments, "GROUPING must have at most %d arguments",
			maxGroupingArguments)
	}
	if s.allowed&aggregateCalls == 0 {
		s.raiseAt(node.Location, pgerrcode.GroupingError, "grouping operations are not allowed in %s", s.clause)
	}
	arguments := s.inClause("GROUPING", 0).bindExpressions(node.Args)
	if slots := exec.CollectSlots(arguments...); len(slots) == 0 {
		raiseUngroupedArgument()
	} else if !slots.Overlaps(s.query.from.listSlots()) {
		s.checkAt(node.Location, pgerror.Unsupported("GROUPING of the columns of an outer query"))
	}
	s.query.isGrouped = true
	return &exec.Call{Operation: exec.NewOperation(types.Int4, arguments...), Function: groupingFunction}
}

func raiseUngroupedArgument() {
	pgerror.Raise(pgerror.New(pgerrcode.GroupingError,
		"arguments to GROUPING must be grouping expressions of the associated query level"))
}

// bindGroupKeys adds the keys within nodes to the query, and returns the cross product of their grouping sets.
func (s *Scope) bindGroupKeys(nodes []*pg_query.Node) []exec.SlotSet {
	sets := []exec.SlotSet{nil}
	for _, node := range nodes {
		sets = multiplyGroupingSets(sets, s.bindGroupingElement(node))
	}
	return sets
}

func multiplyGroupingSets(left, right []exec.SlotSet) (product []exec.SlotSet) {
	checkGroupingSetCount(len(left) * len(right))
	for _, first := range left {
		for _, second := range right {
			product = append(product, first.Union(second))
		}
	}
	return product
}

func checkGroupingSetCount(count int) {
	if count > maxGroupingSets {
		pgerror.Raise(pgerror.New(pgerrcode.StatementTooComplex, "too many grouping sets present (maximum %d)",
			maxGroupingSets))
	}
}

func (s *Scope) bindGroupingElement(node *pg_query.Node) []exec.SlotSet {
	q := s.query
	q.groupingElementCount++
	checkColumnCount(q.groupingElementCount)
	if isKeyList(node) {
		return s.bindGroupKeys(node.GetRowExpr().Args)
	} else if isGroupingSet(node) {
		return s.bindGroupingSet(node.GetGroupingSet())
	}
	key := s.bindKey(node)
	requireComparable(key.Type(), "equality")
	q.rejectLateValues(key)
	outputIndex := s.findOutputColumn(node)
	if outputIndex < 0 {
		outputIndex = slices.IndexFunc(q.columns, func(output column) bool { return exec.AreEqual(output.value, key) })
	}
	key = s.project(&q.groupInputs, key)
	if !containsEqual(q.groupKeys, key) {
		q.groupKeys = append(q.groupKeys, key)
		q.groupedOutputs[getSlot(key)] = outputIndex
	} else if q.hasGroupingSetSyntax && q.groupedOutputs[getSlot(key)] != outputIndex {
		// These are two keys, but separateDuplicateKeys finds only those that are given by name or position.
		pgerror.Raise(pgerror.Unsupported("grouping sets over two output columns with the same expression"))
	}
	return []exec.SlotSet{{getSlot(key)}}
}

func (s *Scope) bindGroupingSet(node *pg_query.GroupingSet) (sets []exec.SlotSet) {
	if node.Kind == pg_query.GroupingSetKind_GROUPING_SET_CUBE && len(node.Content) > maxCubeElements {
		s.raiseAt(node.Location, pgerrcode.TooManyColumns, "CUBE is limited to %d elements", maxCubeElements)
	} else if node.Kind != pg_query.GroupingSetKind_GROUPING_SET_SETS {
		sets = []exec.SlotSet{nil}
	}
	for _, child := range node.Content {
		switch element := s.bindGroupingElement(child); node.Kind {
		case pg_query.GroupingSetKind_GROUPING_SET_ROLLUP:
			sets = append(sets, sets[len(sets)-1].Union(element[0]))
		case pg_query.GroupingSetKind_GROUPING_SET_CUBE:
			sets = append(sets, multiplyGroupingSets(sets, element)...)
		default:
			sets = append(sets, element...)
		}
		checkGroupingSetCount(len(sets))
	}
	return sets
}

// addGroupingSets gives each key that some set lacks a second slot, which is NULL in that set, while
// aggregates still see the first. The index of the set becomes a further key.
func (s *Scope) addGroupingSets() {
	q := s.query
	node := &exec.GroupingSets{Sets: make([]exec.SlotSet, len(q.groupingSets)), IndexSlot: s.allocateSlots(1)}
	for i, key := range q.groupKeys {
		if !slices.ContainsFunc(q.groupingSets, func(set exec.SlotSet) bool { return !set.Contains(getSlot(key)) }) {
			continue
		}
		q.rejectConstantKey(getSlot(key))
		slot := s.allocateSlots(1)
		node.Keys = append(node.Keys, exec.Assignment{Slot: slot, Value: key})
		q.groupKeys[i] = newNamedRef(key.Type(), slot, exec.Format(key))
		for index, set := range q.groupingSets {
			if set.Contains(getSlot(key)) {
				node.Sets[index] = append(node.Sets[index], slot)
			}
		}
	}
	q.expansion, q.groupKeys = node, append(q.groupKeys, newNamedRef(types.Int8, node.IndexSlot, "grouping set"))
	for _, call := range q.aggregates {
		if slices.ContainsFunc(call.ListExpressions(), exec.IsVolatile) {
			pgerror.Raise(pgerror.Unsupported("a volatile function within an aggregate over grouping sets"))
		}
	}
}

// rejectConstantKey rejects a key that could not be told apart from an equal constant elsewhere in q.
func (q *query) rejectConstantKey(slot int) {
	for _, input := range q.groupInputs {
		if input.Slot == slot && !exec.CollectSlots(input.Value).Overlaps(q.from.listSlots()) {
			pgerror.Raise(pgerror.Unsupported("a key of a grouping set that uses no column"))
		}
	}
}

// findGroupedValue returns what stands for expression after grouping, or nil if that is expression itself.
func (q *query) findGroupedValue(expression exec.Expr) exec.Expr {
	if isGroupingCall(expression) {
		return q.resolveGroupingCall(exec.GetArguments(expression))
	}
	if q.expansion != nil {
		slot := q.findKeySlot(expression)
		for _, key := range q.expansion.Keys {
			if getSlot(key.Value) == slot {
				return newNamedRef(expression.Type(), key.Slot, exec.Format(expression))
			} else if subquery, ok := expression.(*exec.Subquery); ok &&
				subquery.OuterSlots.Contains(getSlot(key.Value)) && slot < 0 {
				pgerror.Raise(pgerror.Unsupported("a subquery that uses a key of a grouping set"))
			}
		}
	}
	return findProjection(q.groupInputs, expression)
}

// findKeySlot returns the slot that holds expression before grouping, or -1.
func (q *query) findKeySlot(expression exec.Expr) int {
	if reference, ok := cmp.Or(findProjection(q.groupInputs, expression), expression).(*exec.ColumnRef); ok {
		return reference.Slot
	}
	return -1
}

func (q *query) resolveGroupingCall(arguments []exec.Expr) exec.Expr {
	masks := make([]int64, len(q.groupingSets))
	for _, argument := range arguments {
		slot, isKey := q.findKeySlot(argument), false
		for i, set := range q.groupingSets {
			masks[i] <<= 1
			if set.Contains(slot) {
				isKey = true
			} else {
				masks[i]++
			}
		}
		if !isKey {
			raiseUngroupedArgument()
		}
	}
	if q.expansion == nil {
		return exec.NewConstant(types.Int4, types.NewInt(0))
	}
	results := exec.NewConstant(pgerror.Must(types.ArrayOf(types.Int4)), types.NewArray(mapSlice(masks, types.NewInt)))
	return &exec.Call{
		Operation: exec.NewOperation(types.Int4, q.groupKeys[len(q.groupKeys)-1], results), Function: groupingFunction,
	}
}

// planGroupingSets puts the expansion below aggregate.
func (q *query) planGroupingSets(aggregate *exec.Aggregate) {
	expansion := *q.expansion
	expansion.Input, aggregate.Input = aggregate.Input, &expansion
	for index, set := range q.groupingSets {
		if len(set) == 0 {
			aggregate.EmptySets = append(aggregate.EmptySets, index)
		}
	}
}

// hasEmptyGroupingSet reports whether q has a group even if its input has no rows.
func (q *query) hasEmptyGroupingSet() bool {
	return slices.ContainsFunc(q.groupingSets, func(set exec.SlotSet) bool { return len(set) == 0 })
}

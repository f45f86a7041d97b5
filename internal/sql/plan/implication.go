package plan

import (
	"slices"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// ImplyAll reports whether all goals are provably true for a row for which all facts are true.
func ImplyAll(facts, goals []exec.Expr) bool {
	return matchAll(goals, func(goal exec.Expr) bool {
		return slices.ContainsFunc(facts, func(fact exec.Expr) bool { return impliesCondition(fact, goal) })
	})
}

func matchAll[T any](elements []T, matches func(T) bool) bool {
	return !slices.ContainsFunc(elements, func(element T) bool { return !matches(element) })
}

func impliesCondition(fact, goal exec.Expr) bool {
	if exec.AreEqual(fact, goal) {
		return true
	}
	if !isSmall(fact) || !isSmall(goal) {
		return false // The search is exponential in the nesting of AND and OR.
	}
	impliesGoal := func(part exec.Expr) bool { return impliesCondition(part, goal) }
	followsFromFact := func(part exec.Expr) bool { return impliesCondition(fact, part) }
	switch {
	case isConjunction(goal):
		return matchAll(exec.GetArguments(goal), followsFromFact)
	case isDisjunction(fact):
		return matchAll(exec.GetArguments(fact), impliesGoal)
	case isDisjunction(goal) && slices.ContainsFunc(exec.GetArguments(goal), followsFromFact):
		return true
	case isConjunction(fact):
		return slices.ContainsFunc(exec.GetArguments(fact), impliesGoal)
	}
	for _, known := range listComparisons(fact) {
		if slices.ContainsFunc(listComparisons(goal), known.impliesComparison) {
			return true
		}
	}
	return false
}

func isConjunction(condition exec.Expr) bool {
	_, ok := condition.(*exec.And)
	return ok
}

func (c comparison) impliesComparison(goal comparison) bool {
	if goal.isLossy || c.operator == isNullOperator || !areSameValue(c.subject, goal.subject) {
		return false
	}
	if goal.operator == isNotNullOperator {
		return true
	}
	operator, values := c.listAlternatives()
	goalOperator, goalValues := goal.listAlternatives()
	return len(values) > 0 && matchAll(values, func(value types.Value) bool {
		return slices.ContainsFunc(goalValues, func(goalValue types.Value) bool {
			return impliesOperator(operator, goalOperator, types.Compare(value, goalValue))
		})
	})
}

// maxProofListLength bounds the IN lists that a proof compares pairwise. PostgreSQL has the same limit.
const maxProofListLength = 100

// listAlternatives returns the constants of which the subject satisfies operator with at least one. It returns
// none if the operand is not constant or has a NULL.
func (c comparison) listAlternatives() (operator string, values []types.Value) {
	constant, ok := c.operand.(*exec.Constant)
	switch {
	case !ok || constant.Value.IsNull():
		return "", nil
	case c.operator != inListOperator:
		return c.operator, []types.Value{constant.Value}
	}
	elements := constant.Value.Array().Elements
	if len(elements) > maxProofListLength || slices.ContainsFunc(elements, types.Value.IsNull) {
		return "", nil
	}
	return "=", elements
}

// The bits of the orders of two values for which a comparison is true.
const (
	lessOrder = 1 << iota
	equalOrder
	greaterOrder
	anyOrder = lessOrder | equalOrder | greaterOrder
)

var operatorOrders = map[string]int{
	"<": lessOrder, "<=": lessOrder | equalOrder, "=": equalOrder,
	">": greaterOrder, ">=": greaterOrder | equalOrder, "<>": lessOrder | greaterOrder,
}

// impliesOperator reports whether "x operator a" implies "x goalOperator b", where order compares a with b.
func impliesOperator(operator, goalOperator string, order int) bool {
	// possible starts as the orders of x and a, and becomes those of x and b.
	possible := operatorOrders[operator]
	switch {
	case order < 0 && possible&greaterOrder == 0:
		possible = lessOrder
	case order > 0 && possible&lessOrder == 0:
		possible = greaterOrder
	case order != 0:
		possible = anyOrder
	}
	return possible&^operatorOrders[goalOperator] == 0
}

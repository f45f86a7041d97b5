package plan

import (
	"slices"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
)

// Assumptions are conditions on the parameters, with the results that a plan relies on. Unlike a Class they affect
// its result, so the plan may run only with arguments for which they hold.
type Assumptions struct {
	conditions []exec.Expr
	results    []bool
	layout     exec.Layout
}

// HoldFor reports whether each condition has its assumed result.
func (a *Assumptions) HoldFor(arguments Arguments) bool {
	for i, condition := range a.conditions {
		value, isKnown := evaluator{arguments, a.layout}.evaluate(condition)
		if !isKnown || value.Bool() != a.results[i] {
			return false
		}
	}
	return true
}

// assumeCondition decides a condition that depends on nothing but the parameters, if their values are known.
func (c *compiler) assumeCondition(condition exec.Expr) (isTrue, isKnown bool) {
	isMutable := func(e exec.Expr) bool { return exec.GetOwnVolatility(e) != builtin.Immutable }
	if !exec.CanEvaluateInAdvance(condition) || exec.Contains(condition, isMutable) {
		return false, false
	}
	value, isKnown := c.newEvaluator().evaluate(condition)
	if isConstant(condition) {
		return value.Bool(), true
	}
	c.statistics.AreRelevant, c.statistics.Classifier.mayAssume = true, true
	assumptions := &c.statistics.Assumptions
	if isKnown && !slices.Contains(assumptions.conditions, condition) {
		assumptions.conditions = append(assumptions.conditions, condition)
		assumptions.results = append(assumptions.results, value.Bool())
		assumptions.layout = c.statement.Layout
	}
	return value.Bool(), isKnown
}

// simplifyOptionalFilter turns a term of WHERE such as "$1 IS NULL OR a = $1" into "a = $1", or into no term.
func (c *compiler) simplifyOptionalFilter(filter exec.Expr) []exec.Expr {
	if !isDisjunction(filter) || exec.IsVolatile(filter) {
		return []exec.Expr{filter}
	}
	var undecided []exec.Expr
	for _, arm := range exec.GetArguments(filter) {
		isTrue, isKnown := c.assumeCondition(arm)
		if !isKnown {
			undecided = append(undecided, arm)
		} else if isTrue {
			return nil
		}
	}
	if len(undecided) == 0 || len(undecided) == len(exec.GetArguments(filter)) {
		return []exec.Expr{filter}
	}
	return exec.SplitConjuncts(exec.NewOr(undecided...))
}

package plan

import (
	"slices"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// PostgreSQL's planner folds constants, which decides whether a statement fails. This file has the same effect.

func isNullConstant(expression exec.Expr) bool {
	constant, ok := expression.(*exec.Constant)
	return ok && constant.Value.IsNull()
}

// isUnfoldedConstant reports an operation on constants that simplify left in place, as it does if that fails.
func isUnfoldedConstant(expression exec.Expr) bool {
	return isFoldable(expression) && matchAll(exec.GetArguments(expression), isConstant)
}

// foldNulls replaces each strict operation on a constant NULL by NULL, so that its other operands cannot fail.
// It must follow the checks of grouping, which apply to those operands too.
func foldNulls(expression exec.Expr) exec.Expr {
	if !exec.Contains(expression, isNullConstant) || exec.Contains(expression, isUnfoldedConstant) {
		return expression
	}
	isNull := map[exec.Expr]bool{}
	markNulls(expression, isNull)
	return exec.Rewrite(expression, func(e exec.Expr) exec.Expr {
		if isNull[e] && !isConstant(e) {
			return exec.NewConstant(e.Type(), types.Null)
		}
		return nil
	})
}

// foldsToNull reports whether expression is a constant NULL, or a strict operation on one.
func foldsToNull(expression exec.Expr) bool { return isStrictIn(expression, isNullConstant) }

// isStrictIn reports whether isOperand accepts expression, or an operand whose NULL makes expression NULL.
func isStrictIn(expression exec.Expr, isOperand func(exec.Expr) bool) bool {
	switch e := expression.(type) {
	case *exec.Cast:
		return isStrictIn(e.Input, isOperand)
	case *exec.Call:
		return !e.Function.CalledOnNull &&
			slices.ContainsFunc(e.Arguments, func(argument exec.Expr) bool { return isStrictIn(argument, isOperand) })
	}
	return isOperand(expression)
}

// isDecidedByConstant reports an AND with a constant false operand, or an OR with a constant true one.
func isDecidedByConstant(expression exec.Expr) bool {
	_, isAnd := expression.(*exec.And)
	_, isOr := expression.(*exec.Or)
	return (isAnd || isOr) && slices.ContainsFunc(exec.GetArguments(expression), func(operand exec.Expr) bool {
		constant, ok := operand.(*exec.Constant)
		return ok && !constant.Value.IsNull() && constant.Value.Bool() == isOr
	})
}

// moveConstantsFirst orders the operands of AND or OR so that no volatile one runs if a constant decides the result.
// Folding would not suffice, because a session replaces literals with parameters.
func moveConstantsFirst(operands []exec.Expr) []exec.Expr {
	constants, others := partitionSlice(operands, func(operand exec.Expr) bool {
		return isDecidedByConstant(operand) || exec.IsStatementConstant(operand) && !exec.FollowsSettings(operand)
	})
	if len(constants) == 0 || !slices.ContainsFunc(others, hasVolatileCall) {
		return operands
	}
	return append(constants, others...)
}

// bindBranch calls bind for an operand of CASE or COALESCE, whose references are not live if it isUnreachable.
func (c *compiler) bindBranch(isUnreachable bool, bind func()) {
	referenceCount := len(c.liveReferences)
	bind()
	if isUnreachable {
		c.liveReferences = c.liveReferences[:referenceCount]
	}
}

// foldResultNulls folds all that follows WHERE. A set-returning call that is folded away adds no rows.
func (q *query) foldResultNulls() {
	for _, expression := range q.listGroupedExpressions() {
		*expression = foldNulls(*expression)
	}
	q.dropUnreachableAggregates()
	for depth, calls := range slices.Backward(q.setCalls) {
		used := q.collectResultSlots()
		q.setCalls[depth] = filterSlice(calls, func(call *exec.SetCall) bool { return call.Slots.Overlaps(used) })
	}
	q.setCalls = filterSlice(q.setCalls, func(calls []*exec.SetCall) bool { return calls != nil })
}

func (q *query) collectResultSlots() exec.SlotSet {
	return exec.CollectSlots(mapSlice(q.listGroupedExpressions(), func(e *exec.Expr) exec.Expr { return *e })...)
}

// dropUnreachableAggregates removes the aggregates with volatile arguments whose results only folded expressions read.
func (q *query) dropUnreachableAggregates() {
	isVolatile := func(call *exec.AggregateCall) bool {
		return slices.ContainsFunc(call.ListExpressions(), hasVolatileCall)
	}
	if !slices.ContainsFunc(q.aggregates, isVolatile) {
		return
	}
	for _, expression := range q.listGroupedExpressions() {
		*expression = exec.Rewrite(*expression, func(e exec.Expr) exec.Expr {
			if _, isOr := e.(*exec.Or); isDecidedByConstant(e) {
				return exec.NewConstant(types.Bool, types.NewBool(isOr))
			}
			return nil
		})
	}
	used := q.collectResultSlots()
	q.aggregates = filterSlice(q.aggregates, func(call *exec.AggregateCall) bool {
		return used.Contains(call.Slot) || !isVolatile(call)
	})
}

func markNulls(expression exec.Expr, isNull map[exec.Expr]bool) {
	hasNullOperand := false
	for _, operand := range exec.GetArguments(expression) {
		markNulls(operand, isNull)
		hasNullOperand = hasNullOperand || isNull[operand]
	}
	switch e := expression.(type) {
	case *exec.Constant:
		isNull[e] = e.Value.IsNull()
	case *exec.Cast:
		isNull[e] = hasNullOperand
	case *exec.Call:
		isNull[e] = hasNullOperand && !e.Function.CalledOnNull
	}
}

// requireConstants adds to the statement's EagerConstants the operations on constants and parameters within
// expression, unless another constant may make them unreachable. expression may be nil.
func (c *compiler) requireConstants(expression exec.Expr) {
	if expression == nil {
		return
	}
	if isFoldable(expression) {
		c.statement.EagerConstants = append(c.statement.EagerConstants, expression)
		return
	}
	_, isCase := expression.(*exec.Case)
	for i, operand := range exec.GetArguments(expression) {
		c.requireConstants(operand)
		isCaseResult := isCase && i%2 == 1
		if exec.IsConditional(expression) && !isCaseResult && mayFold(operand) {
			return
		}
	}
}

// isFoldable counts a parameter as a constant, because a session replaces literals with parameters.
func isFoldable(expression exec.Expr) bool {
	if exec.GetOwnVolatility(expression) != builtin.Immutable {
		return false
	}
	switch e := expression.(type) {
	case *exec.Cast:
		_, isParameter := e.Input.(*exec.Parameter)
		return isConstant(e.Input) || isParameter && e.Conversion.Eval != nil
	case *exec.Call:
		return matchAll(e.Arguments, func(operand exec.Expr) bool {
			_, isParameter := operand.(*exec.Parameter)
			return isParameter || isConstant(operand)
		})
	}
	return false
}

// mayFold reports whether expression may have one value for all rows.
func mayFold(expression exec.Expr) bool {
	if _, isColumn := expression.(*exec.ColumnRef); isColumn {
		return false
	}
	if exec.IsConditional(expression) {
		return slices.ContainsFunc(exec.GetArguments(expression), mayFold)
	}
	return matchAll(exec.GetArguments(expression), mayFold)
}

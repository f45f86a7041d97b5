package exec

import "regionsql/internal/sql/builtin"

// This file is the one rule for what an expression may do. Code that evaluates an expression early, twice, on another
// node or without a snapshot asks it. For a whole statement, with the defaults, checks, domains and triggers of its tables,
// the planner keeps the union in Statement.CallEffects.

// GetOwnEffects returns the effects of expression's operation, without its operands.
func GetOwnEffects(expression Expr) builtin.Effects {
	switch e := expression.(type) {
	case *Call:
		return e.Function.GetEffects()
	case *DomainCheck:
		return e.Validator.GetEffects()
	case *Subquery:
		if e.IsVolatile {
			return builtin.ReadsTables | builtin.Varies | builtin.AllEffects
		}
		return builtin.ReadsTables
	}
	return 0
}

// GetEffects returns what an evaluation of expression may do besides returning a value. expression may be nil.
func GetEffects(expression Expr) (effects builtin.Effects) {
	Walk(expression, func(e Expr) bool {
		effects |= GetOwnEffects(e)
		return true
	})
	return effects
}

// MayCallRoutine reports whether expression, which has no subquery, may call a user-defined function.
func MayCallRoutine(expression Expr) bool { return GetEffects(expression).HasAny(builtin.ReadsTables) }

// CanEvaluateInAdvance reports whether expression needs no row, and a further evaluation is unobservable even if it fails.
func CanEvaluateInAdvance(expression Expr) bool {
	return IsStatementConstant(expression) && GetEffects(expression) == 0
}

// CanEvaluateForEstimate is CanEvaluateInAdvance, but also accepts routines that use no table. Only their notices are observable.
func CanEvaluateForEstimate(expression Expr) bool {
	return IsStatementConstant(expression) && !Contains(expression, func(e Expr) bool {
		call, isCall := e.(*Call)
		return GetOwnEffects(e) != 0 && !(isCall && call.Function.UsesNoTable)
	})
}

// OnlyReadsThroughRoutines reports whether CanEvaluateForEstimate is false only because routines may read tables. An evaluation
// then needs the statement's snapshot and locks, and can fail as any read does.
func OnlyReadsThroughRoutines(expression Expr) bool {
	return IsStatementConstant(expression) && !CanEvaluateForEstimate(expression) && !Contains(expression, func(e Expr) bool {
		_, isCall := e.(*Call)
		effects := GetOwnEffects(e)
		return effects != 0 && (!isCall || effects != builtin.ReadsTables)
	})
}

// NeedsPlan reports whether only the operator that was planned for expression may evaluate it.
func NeedsPlan(expression Expr) bool {
	return GetEffects(expression).HasAny(builtin.Varies) || Contains(expression, isSubquery)
}

func isSubquery(expression Expr) bool {
	_, ok := expression.(*Subquery)
	return ok
}

// DependsOnOtherRows reports whether a write of another row may change the value of expression. It trusts IMMUTABLE.
func DependsOnOtherRows(expression Expr) bool {
	return Contains(expression, func(e Expr) bool {
		call, isCall := e.(*Call)
		isImmutable := isCall && call.Function.Volatility == builtin.Immutable
		return !isImmutable && GetOwnEffects(e).HasAny(builtin.ReadsTables|builtin.RunsStatements)
	})
}

// GetEffects returns those of all conditions of v, which may be nil.
func (v *Validator) GetEffects() builtin.Effects {
	if v == nil {
		return 0
	}
	return v.effects
}

// ComputeEffects follows the last change of v.
func (v *Validator) ComputeEffects() {
	v.effects = v.Element.GetEffects()
	for _, field := range v.Fields {
		v.effects |= field.GetEffects()
	}
	for _, condition := range v.Conditions {
		v.effects |= GetEffects(condition.Expr)
	}
}

// ReadsTables reports whether st reads rows at the snapshot of its start, itself or through a function.
func (st *Statement) ReadsTables() bool {
	return len(st.Accesses) > 0 || st.CallEffects.HasAny(builtin.ReadsTables)
}

// IsImmutable reports whether the result depends only on the parameters, and on the results of st.Routines.
func (st *Statement) IsImmutable() bool {
	return !st.HasStableOperations && !st.HasSessionLiteral && !st.HasCurrentTimeLiteral && !st.DependsOnTimeZone && len(st.Accesses) == 0 &&
		(len(st.Routines) > 0 || st.CallEffects == 0)
}

// HasAdvisoryCalls reports whether the statement takes or releases advisory locks.
func (st *Statement) HasAdvisoryCalls() bool { return st.CallEffects.HasAny(builtin.UsesAdvisoryLocks) }

package exec

import (
	"reflect"
	"slices"
	"strings"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/types"
)

// GetArguments returns the operands of expression. The caller must not modify them.
func GetArguments(expression Expr) []Expr { return expression.getOperation().Arguments }

// Walk calls visit on expression and, while visit returns true, on its operands. It does not enter
// the plans of subqueries. expression may be nil.
func Walk(expression Expr, visit func(Expr) bool) {
	if expression != nil && visit(expression) {
		for _, argument := range GetArguments(expression) {
			Walk(argument, visit)
		}
	}
}

// Contains reports whether matches is true of expression or of any expression within it.
func Contains(expression Expr, matches func(Expr) bool) (found bool) {
	Walk(expression, func(e Expr) bool {
		found = found || matches(e)
		return !found
	})
	return found
}

// VisitSlots calls visit for each slot of the current row that expression reads.
func VisitSlots(expression Expr, visit func(slot int)) {
	Walk(expression, func(e Expr) bool {
		switch e := e.(type) {
		case *ColumnRef:
			visit(e.Slot)
		case *Subquery:
			for _, slot := range e.OuterSlots {
				visit(slot)
			}
		}
		return true
	})
}

// SplitConjuncts returns the operands of nested ANDs. It returns nil for a nil condition.
func SplitConjuncts(condition Expr) (conjuncts []Expr) {
	Walk(condition, func(e Expr) bool {
		_, isAnd := e.(*And)
		if !isAnd {
			conjuncts = append(conjuncts, e)
		}
		return isAnd
	})
	return conjuncts
}

// GetOwnVolatility returns the volatility of expression's operation, without its operands.
func GetOwnVolatility(expression Expr) builtin.Volatility {
	switch e := expression.(type) {
	case *Call:
		return e.Function.Volatility
	case *ArrayComparison:
		return e.Operator.Volatility
	case *Cast:
		return e.Conversion.Volatility
	case *Subquery:
		if e.IsVolatile && len(e.OuterSlots) > 0 {
			return builtin.Volatile
		}
		return builtin.Stable
	}
	return builtin.Immutable
}

// IsVolatile reports whether two evaluations of expression on one row may differ.
func IsVolatile(expression Expr) bool {
	return Contains(expression, func(e Expr) bool { return GetOwnVolatility(e) == builtin.Volatile })
}

// IsStatementConstant reports whether expression is free of columns, subqueries and volatile calls.
func IsStatementConstant(expression Expr) bool {
	return !Contains(expression, func(e Expr) bool {
		switch e.(type) {
		case *ColumnRef, *Temporary, *Subquery:
			return true
		}
		return GetOwnVolatility(e) == builtin.Volatile
	})
}

// FollowsSettings reports whether the value of expression may change with a setting in the course of a
// statement. As in PostgreSQL, a literal and an uncorrelated subquery do not.
func FollowsSettings(expression Expr) bool {
	switch e := expression.(type) {
	case *Once:
		return e.FollowsSettings
	case *Subquery:
		return false
	case *Cast:
		if e.Input.Type().Is(types.Unknown) {
			return false
		}
	}
	return GetOwnVolatility(expression) != builtin.Immutable ||
		slices.ContainsFunc(GetArguments(expression), FollowsSettings)
}

// IsConditional reports whether expression may skip some of its operands.
func IsConditional(expression Expr) bool {
	switch expression.(type) {
	case *And, *Or, *Case, *Coalesce:
		return true
	}
	return false
}

// AreEqual reports whether two expressions, which may be nil, have the same structure.
func AreEqual(a, b Expr) bool {
	if a == b {
		return true
	}
	if reflect.TypeOf(a) != reflect.TypeOf(b) || !areEqualTypes(a.Type(), b.Type()) {
		return false
	}
	switch a := a.(type) {
	case *ColumnRef:
		return a.Slot == b.(*ColumnRef).Slot
	case *Subquery:
		if !areEqualSubqueries(a, b.(*Subquery)) {
			return false
		}
	}
	return a.getLabel() == b.getLabel() && slices.EqualFunc(GetArguments(a), GetArguments(b), AreEqual)
}

// areEqualTypes also compares the field names of records, which conversions to JSON reveal.
func areEqualTypes(a, b types.Type) bool {
	if a.Record == nil || b.Record == nil {
		return a.Is(b)
	}
	return a.Is(b) && slices.EqualFunc(a.Record.Fields, b.Record.Fields, func(a, b types.Field) bool {
		return a.Name == b.Name && areEqualTypes(a.Type, b.Type)
	})
}

func areEqualSubqueries(a, b *Subquery) bool {
	hasSameInputs := a.Owner == b.Owner && slices.Equal(a.OuterSlots, b.OuterSlots)
	return hasSameInputs && AreEqual(a.Test, b.Test) && a.GetFingerprint() == b.GetFingerprint()
}

// Rewrite returns a copy of expression in which each outermost expression for which replace does
// not return nil is replaced. expression may be nil.
func Rewrite(expression Expr, replace func(Expr) Expr) Expr {
	if expression == nil {
		return nil
	}
	if replacement := replace(expression); replacement != nil {
		return replacement
	}
	arguments := slices.Clone(GetArguments(expression))
	for i, argument := range arguments {
		arguments[i] = Rewrite(argument, replace)
	}
	if slices.Equal(arguments, GetArguments(expression)) {
		return expression
	}
	if cast, ok := expression.(*Cast); ok {
		return NewCast(arguments[0], cast.Result, cast.Conversion)
	}
	result := Clone(expression)
	result.getOperation().Arguments = arguments
	return result
}

// Format returns expression as EXPLAIN prints it.
func Format(expression Expr) string {
	label, arguments := expression.getLabel(), GetArguments(expression)
	isInfix := len(arguments) > 1 && strings.ContainsAny(label, "+-*/<>=~!@#%^&|?")
	switch expression.(type) {
	case *Cast, *DomainCheck, *Once:
		return Format(arguments[0]) + label
	case *And, *Or:
		isInfix = true
	case *Call:
		if strings.HasPrefix(label, "IS ") && len(arguments) == 1 {
			return "(" + Format(arguments[0]) + " " + label + ")"
		}
	default:
		if len(arguments) == 0 {
			return label
		}
	}
	if isInfix {
		return "(" + formatList(arguments, " "+label+" ") + ")"
	}
	return label + "(" + formatList(arguments, ", ") + ")"
}

func formatList(expressions []Expr, separator string) string {
	texts := make([]string, len(expressions))
	for i, expression := range expressions {
		texts[i] = Format(expression)
	}
	return strings.Join(texts, separator)
}

// ListReadOrdinals returns the columns that expressions read from a row of columnCount slots from firstSlot.
func ListReadOrdinals(firstSlot, columnCount int, expressions ...Expr) (ordinals []int) {
	for _, slot := range CollectSlots(expressions...).Intersect(NewSlotRange(firstSlot, columnCount)) {
		ordinals = append(ordinals, slot-firstSlot)
	}
	return ordinals
}

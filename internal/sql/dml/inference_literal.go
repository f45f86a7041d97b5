package dml

import (
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/types"
)

// respellLiterals replaces each literal in the expressions of a conflict target by one of stored with its value.
func respellLiterals(expressions, stored []exec.Expr, scope *plan.Scope) (respelled []exec.Expr) {
	findStored := func(literal exec.Expr) (found exec.Expr) {
		for _, root := range stored {
			exec.Walk(root, func(candidate exec.Expr) bool {
				if found == nil && isSameLiteral(literal, candidate, scope) {
					found = candidate
				}
				return found == nil
			})
		}
		return found
	}
	for _, expression := range expressions {
		respelled = append(respelled, exec.Rewrite(expression, findStored))
	}
	return respelled
}

func isSameLiteral(literal, stored exec.Expr, scope *plan.Scope) bool {
	t, text, storedText := literal.Type(), getDateTimeText(literal), getDateTimeText(stored)
	if text == "" || storedText == "" || !t.IsExactly(stored.Type()) {
		return false
	}
	storedValue, err := parseStoredLiteral(t, storedText)
	if err != nil {
		return false
	}
	value, err := scope.ParseSessionLiteral(t, text)
	return err == nil && types.Equal(value, storedValue)
}

func parseStoredLiteral(t types.Type, text string) (types.Value, error) {
	return types.ParseText(nil, t, text)
}

// evaluateInstants replaces each timestamptz literal in conjuncts by the constant that parse returns, since
// plan.ImplyAll can order only constants.
func evaluateInstants(conjuncts []exec.Expr, parse func(types.Type, string) (types.Value, error)) []exec.Expr {
	var evaluated []exec.Expr
	evaluateInstant := func(literal exec.Expr) exec.Expr {
		if once, ok := literal.(*exec.Once); ok {
			literal = once.Arguments[0]
		}
		t, text := literal.Type(), getDateTimeText(literal)
		if text == "" || !t.Is(types.TimestampTZ) || plan.IsCurrentTimeLiteral(t, text) {
			return nil
		}
		value, err := parse(t, text)
		if err != nil {
			return nil
		}
		return exec.NewConstant(t, value)
	}
	for _, conjunct := range conjuncts {
		evaluated = append(evaluated, exec.Rewrite(conjunct, evaluateInstant))
	}
	return evaluated
}

// getDateTimeText returns the text of a date or time literal, or of an array of those, or "" for any other expression.
func getDateTimeText(expression exec.Expr) string {
	t := expression.Type()
	if t.IsArray() {
		t = t.Element()
	}
	if cast, ok := expression.(*exec.Cast); ok && t.Category() == types.DateTimeCategory {
		if constant, ok := cast.Input.(*exec.Constant); ok && constant.Value.Kind() == types.StringKind {
			return constant.Value.Text()
		}
	}
	return ""
}

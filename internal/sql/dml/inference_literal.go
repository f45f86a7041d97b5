package dml

import (
	"time"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// respellLiterals replaces each literal in the expressions of a conflict target by one of stored with its value.
func respellLiterals(expressions, stored []exec.Expr, isDayFirst bool) (respelled []exec.Expr) {
	findStored := func(literal exec.Expr) (found exec.Expr) {
		for _, root := range stored {
			exec.Walk(root, func(candidate exec.Expr) bool {
				if found == nil && isSameLiteral(literal, candidate, isDayFirst) {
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

func isSameLiteral(literal, stored exec.Expr, isDayFirst bool) bool {
	t, text, storedText := literal.Type(), getDateTimeText(literal), getDateTimeText(stored)
	if text == "" || storedText == "" || !t.IsExactly(stored.Type()) {
		return false
	}
	storedValue, err := types.ParseText(nil, t, storedText)
	if err != nil {
		return false
	}
	// Sessions of all time zones share a plan, so text is read in the zone in which the index was defined.
	env := types.Env{IsDayFirst: isDayFirst}
	if local, err := types.ParseText(nil, types.Timestamp, storedText); err == nil && t.Is(types.TimestampTZ) {
		offset := time.Duration(local.Int()-storedValue.Int()) * time.Microsecond
		env.Location = time.FixedZone("", int(offset.Seconds()))
	}
	value, err := types.ParseText(&env, t, text)
	return err == nil && types.Equal(value, storedValue)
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

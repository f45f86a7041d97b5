package plan

import (
	"math"
	"slices"
	"strings"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// comparison is a condition read as "subject operator operand". Besides the six comparison
// operators there are the following.
type comparison struct {
	subject  exec.Expr
	operator string
	operand  exec.Expr
	// isLossy marks a comparison that the condition implies but does not equal.
	isLossy bool
}

const (
	inListOperator    = "= ANY"
	isNullOperator    = "IS NULL"
	isNotNullOperator = "IS NOT NULL"
)

var commutedOperators = map[string]string{"=": "=", "<>": "<>", "<": ">", "<=": ">=", ">": "<", ">=": "<="}

func (c comparison) isBound() bool {
	return c.operator != "<>" && (c.operator[0] == '<' || c.operator[0] == '>')
}

// getSource returns the expression of the statement from which the operand is computed.
func (c comparison) getSource() exec.Expr {
	if c.isLossy {
		return exec.GetArguments(c.operand)[0]
	}
	return c.operand
}

// listComparisons returns the ways to read condition as a comparison in the order of keys.
func listComparisons(condition exec.Expr) []comparison {
	switch e := condition.(type) {
	case *exec.ColumnRef:
		return []comparison{{subject: e, operator: "=", operand: exec.NewConstant(types.Bool, types.True)}}
	case *exec.ArrayComparison:
		if e.Operator.IsComparison && e.Operator.Name == "=" && !e.IsAll {
			return []comparison{{subject: e.Arguments[0], operator: inListOperator, operand: e.Arguments[1]}}
		}
	case *exec.Call:
		return listCallComparisons(e)
	}
	return nil
}

func listCallComparisons(call *exec.Call) []comparison {
	switch function, arguments := call.Function, call.Arguments; {
	case function.IsComparison:
		terms := []comparison{
			{subject: arguments[0], operator: function.Name, operand: arguments[1]},
			{subject: arguments[1], operator: commutedOperators[function.Name], operand: arguments[0]},
		}
		return slices.Concat(terms, terms[0].listDateBounds(), terms[1].listDateBounds())
	case (function == isNullFunction || function == isNotNullFunction) && !arguments[0].Type().IsComposite():
		return []comparison{{subject: arguments[0], operator: function.Name, operand: newUntypedNull()}}
	case function == notFunction:
		return []comparison{{subject: arguments[0], operator: "=", operand: exec.NewConstant(types.Bool, types.False)}}
	case function.Name == "~~" && arguments[0].Type().Is(types.Text) && exec.IsStatementConstant(arguments[1]):
		return listPatternBounds(arguments[0], arguments[1])
	}
	return nil
}

// The strings that match a LIKE pattern lie between these functions of it. No UTF-8 text has the byte 0xFF.
var patternStartFunction, patternEndFunction = newPatternBound("pattern_start",
	""), newPatternBound("pattern_end", "\xFF")

func newPatternBound(name, suffix string) *builtin.Function {
	return newPrimitive(name, types.Text, func(values []types.Value) types.Value {
		return types.NewString(getPatternPrefix(values[0]) + suffix)
	})
}

func getPatternPrefix(pattern types.Value) string {
	return pattern.Text()[:strings.IndexAny(pattern.Text()+"%", `%_\`)]
}

func listPatternBounds(subject, pattern exec.Expr) []comparison {
	head := pattern
	for call, ok := head.(*exec.Call); ok && call.Function.Name == "||"; call, ok = head.(*exec.Call) {
		head = call.Arguments[0]
	}
	if constant, ok := head.(*exec.Constant); ok && getPatternPrefix(constant.Value) == "" {
		return nil
	}
	return []comparison{
		{
			subject,
			">=", &exec.Call{Operation: exec.NewOperation(types.Text, pattern), Function: patternStartFunction}, true,
		},
		{
			subject, "<", &exec.Call{Operation: exec.NewOperation(types.Text, pattern), Function: patternEndFunction},
			true,
		},
	}
}

// listDateBounds returns the bounds of a date that c implies if it compares that date with a timestamp.
func (c comparison) listDateBounds() (bounds []comparison) {
	cast, isCast := c.subject.(*exec.Cast)
	if !isCast || !cast.Input.Type().Is(types.Date) || c.operator == "<>" {
		return nil
	}
	if !cast.Result.Is(types.Timestamp) && !cast.Result.Is(types.TimestampTZ) {
		return nil
	}
	if c.operator[0] != '<' {
		lower := newDateBound("day_before", c.operand, -1, math.MinInt64)
		bounds = append(bounds, comparison{cast.Input, ">=", lower, true})
	}
	if c.operator[0] != '>' {
		upper := newDateBound("day_after", c.operand, 1, math.MaxInt64)
		bounds = append(bounds, comparison{cast.Input, "<=", upper, true})
	}
	return bounds
}

// newDateBound adds dayCount to the date of timestamp. That margin covers a change of the time zone's
// offset around midnight. A timestamp without a finite date yields unbounded.
func newDateBound(name string, timestamp exec.Expr, dayCount, unbounded int64) exec.Expr {
	toDate, _ := builtin.FindCast(timestamp.Type(), types.Date, builtin.Explicit)
	function := &builtin.Function{Name: name, Result: types.Date, Volatility: toDate.Volatility}
	function.Eval = func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
		date, err := toDate.Eval(c, arguments[0])
		if err != nil || date.Int() <= math.MinInt32 || date.Int() >= math.MaxInt32 {
			return types.NewInt(unbounded), nil
		}
		return types.NewInt(date.Int() + dayCount), nil
	}
	return &exec.Call{Operation: exec.NewOperation(types.Date, timestamp), Function: function}
}

func isEquality(condition exec.Expr) bool {
	call, ok := condition.(*exec.Call)
	return ok && call.Function.IsComparison && call.Function.Name == "="
}

func isDisjunction(condition exec.Expr) bool {
	_, ok := condition.(*exec.Or)
	return ok
}

// stripCasts removes the casts that leave a value as it is.
func stripCasts(expression exec.Expr) exec.Expr {
	for {
		cast, ok := expression.(*exec.Cast)
		if !ok || cast.Conversion.Eval != nil {
			return expression
		}
		expression = cast.Input
	}
}

func areSameValue(a, b exec.Expr) bool { return exec.AreEqual(stripCasts(a), stripCasts(b)) }

// getSlot returns the slot whose value expression is, or -1.
func getSlot(expression exec.Expr) int {
	if reference, ok := stripCasts(expression).(*exec.ColumnRef); ok {
		return reference.Slot
	}
	return -1
}

func readsAny(expression exec.Expr, slots exec.SlotSet) (found bool) {
	exec.VisitSlots(expression, func(slot int) { found = found || slots.Contains(slot) })
	return found
}

// rejectsNull reports whether condition is known not to be true when all of slots are NULL.
func rejectsNull(condition exec.Expr, slots exec.SlotSet) bool {
	return slices.ContainsFunc(listComparisons(condition), func(term comparison) bool {
		return term.operator != isNullOperator &&
			isStrictIn(term.subject, func(e exec.Expr) bool { return slots.Contains(getSlot(e)) })
	})
}

func replaceExpression(within, old, replacement exec.Expr) exec.Expr {
	return exec.Rewrite(within, func(e exec.Expr) exec.Expr {
		if e == old {
			return replacement
		}
		return nil
	})
}

// listConjuncts splits condition, drops TRUE, and adds the terms that all arms of an OR share.
func listConjuncts(condition exec.Expr) (conjuncts []exec.Expr) {
	for _, conjunct := range exec.SplitConjuncts(foldNulls(condition)) {
		if or, ok := conjunct.(*exec.Or); ok && !exec.IsVolatile(or) {
			common := exec.SplitConjuncts(or.Arguments[0])
			common = common[:min(len(common), maxDerivedConjuncts)]
			for _, arm := range or.Arguments[1:] {
				terms := exec.SplitConjuncts(arm)
				common = filterSlice(common, func(term exec.Expr) bool { return containsEqual(terms, term) })
			}
			conjuncts = append(conjuncts, common...)
		}
		if constant, ok := conjunct.(*exec.Constant); !ok || !constant.Value.Bool() {
			conjuncts = append(conjuncts, conjunct)
		}
	}
	return conjuncts
}

// maxDerivedConjuncts bounds the conditions that one inference adds.
const maxDerivedConjuncts = 64

// propagateConstants adds "b = k" for "a = b" and "a = k", where k reads none of slots; likewise for "a = ANY (k)".
func propagateConstants(conjuncts []exec.Expr, slots exec.SlotSet) []exec.Expr {
	equals := map[int][]exec.Expr{}
	for _, conjunct := range conjuncts {
		for _, term := range listComparisons(conjunct) {
			if slot := getSlot(term.subject); term.operator == "=" && slots.Contains(slot) &&
				slots.Contains(getSlot(term.operand)) {
				equals[slot] = append(equals[slot], term.operand)
			}
		}
	}
	type fact struct {
		slot     int
		constant exec.Expr
	}
	isKnown, maxCount := map[fact]bool{}, len(conjuncts)+maxDerivedConjuncts
	for i := 0; i < len(conjuncts) && len(conjuncts) < maxCount; i++ {
		for _, term := range listComparisons(conjuncts[i]) {
			if term.operator != "=" && term.operator != inListOperator || readsAny(term.operand, slots) {
				continue
			}
			isKnown[fact{getSlot(term.subject), term.operand}] = true
			for _, other := range equals[getSlot(term.subject)] {
				if derived := (fact{getSlot(other), term.operand}); !isKnown[derived] && !other.Type().Is(types.Bool) {
					isKnown[derived] = true
					conjuncts = append(conjuncts, replaceExpression(conjuncts[i], term.subject, other))
				}
			}
		}
	}
	return conjuncts
}

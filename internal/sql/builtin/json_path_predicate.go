package builtin

import (
	"cmp"
	"strings"

	"regionsql/internal/sql/jsonpath"
	"regionsql/internal/sql/regex"
	"regionsql/internal/sql/types"
)

// truth is a value of three-valued logic, ordered so that AND is min and OR is max.
type truth uint8

const (
	isFalse truth = iota
	isUndecided
	isTrue
)

// truthNames holds each truth as JSON.
var truthNames = [...]string{"false", "null", "true"}

func newTruth(condition bool) truth {
	if condition {
		return isTrue
	}
	return isFalse
}

// testPredicate returns no itemError.
func (q *pathQuery) testPredicate(n *jsonpath.Node) (truth, error) {
	switch n.Kind {
	case jsonpath.Comparison, jsonpath.StartsWith, jsonpath.LikeRegex:
		result, err := q.testPairs(n)
		return result, dropItemError(err)
	case jsonpath.Exists:
		exists, err := q.hasItem(n.Operands[0])
		if err != nil {
			return isUndecided, dropItemError(err)
		}
		return newTruth(exists), nil
	}
	left, err := q.testPredicate(n.Operands[0])
	switch {
	case n.Kind == jsonpath.Not:
		return isTrue - left, err
	case n.Kind == jsonpath.IsUnknown:
		return newTruth(left == isUndecided), err
	case err != nil || left == newTruth(n.Text == "||"):
		return left, err
	}
	right, err := q.testPredicate(n.Operands[1])
	if n.Text == "||" {
		return max(left, right), err
	}
	return min(left, right), err
}

// testPairs is true if n holds for any pair of items of its operands. In strict mode, no pair may be undecided.
func (q *pathQuery) testPairs(n *jsonpath.Node) (result truth, err error) {
	operands := [2][]pathItem{nil, make([]pathItem, 1)} // like_regex has one operand.
	for i, operand := range n.Operands {
		if operands[i], err = q.collectItems(operand, i == 0 || n.Kind == jsonpath.Comparison); err != nil {
			return isUndecided, err
		}
	}
	for _, left := range operands[0] {
		for _, right := range operands[1] {
			outcome, err := q.testPair(n, left, right)
			if err = cmp.Or(err, q.countWork(left)); err != nil || outcome == isUndecided && q.IsStrict || outcome == isTrue && !q.IsStrict {
				return outcome, err
			}
			result = max(result, outcome)
		}
	}
	return result, nil
}

func (item pathItem) isString() bool { return item.Type == types.JSONString && item.dateTime == nil }

func (q *pathQuery) testPair(n *jsonpath.Node, left, right pathItem) (truth, error) {
	switch {
	case n.Kind == jsonpath.Comparison:
		return q.compareItems(n.Text, left, right)
	case n.Kind == jsonpath.StartsWith && left.isString() && right.isString():
		return newTruth(strings.HasPrefix(left.Text, right.Text)), nil
	case n.Kind == jsonpath.LikeRegex && left.isString():
		q.context.alphabet = regex.Unicode
		search, err := q.context.startSearch(left.Text, n.Text, n.GetRegexFlags())
		if err != nil {
			return isUndecided, err
		}
		matches, err := search.pattern.HasMatch(search.ctx, left.Text)
		return newTruth(matches), err
	}
	return isUndecided, nil
}

func (q *pathQuery) compareItems(operator string, left, right pathItem) (_ truth, err error) {
	var order int
	switch {
	case (left.Type == types.JSONNull) != (right.Type == types.JSONNull):
		return newTruth(operator == "!="), nil
	case left.dateTime != nil && right.dateTime != nil && left.dateTime.t.Is(types.Time) == right.dateTime.t.Is(types.Time):
		order, err = q.compareDateTimes(*left.dateTime, *right.dateTime)
	case left.Type != right.Type || left.Type >= types.JSONArray || left.dateTime != nil || right.dateTime != nil:
		return isUndecided, nil
	default:
		order = types.CompareJSON(left.JSONNode, right.JSONNode)
	}
	if operator == "!=" {
		return newTruth(order != 0), err
	}
	return newTruth(strings.IndexByte(operator, "<=>"[order+1]) >= 0), err
}

package builtin

import (
	"cmp"
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/jsonpath"
	"regionsql/internal/sql/types"
)

// pathItem is an SQL/JSON item: a shallow node that has a Source.
type pathItem struct {
	types.JSONNode
	// dateTime is set for a result of datetime(), whose node is its ISO string.
	dateTime *pathDateTime
}

// itemSink receives the items of a sequence. Its error ends the evaluation.
type itemSink func(pathItem) error

func newParsedItem(source string) pathItem {
	return pathItem{JSONNode: types.NewCanonicalJSONB(source).ShallowJSON()}
}

func newStringItem(text string) pathItem {
	return pathItem{JSONNode: types.JSONNode{Type: types.JSONString, Text: text, Source: string(types.AppendJSONString(nil, text))}}
}

func newNumberItem(number Value) pathItem {
	text := types.FormatText(nil, types.Numeric, number)
	return pathItem{JSONNode: types.JSONNode{Type: types.JSONNumber, Text: text, Source: text}}
}

func (item pathItem) getNumber() Value {
	number, _ := types.ParseNumeric(item.Text) // A jsonb number is a valid numeric.
	return number
}

func (item pathItem) visitChildren(visit itemSink) error {
	for child := range item.ScanChildren {
		if err := visit(pathItem{JSONNode: child}); err != nil {
			return err
		}
	}
	return nil
}

// visitUnwrapped visits item, or its elements if it is an array in lax mode.
func (q *pathQuery) visitUnwrapped(item pathItem, visit itemSink) error {
	if item.Type == types.JSONArray && !q.IsStrict {
		return item.visitChildren(visit)
	}
	return visit(item)
}

// countWork checks for cancellation now and then, so that a small query can still be folded.
func (q *pathQuery) countWork(item pathItem) error {
	const bytesPerItem, bytesPerCheck = 64, 64 << 10
	if q.workBytes += bytesPerItem + len(item.Source); q.workBytes < bytesPerCheck {
		return nil
	}
	q.workBytes = 0
	return q.context.checkCancellation()
}

func (q *pathQuery) collectItems(n *jsonpath.Node, unwraps bool) (items []pathItem, err error) {
	var meter memory.Meter
	addItem := func(item pathItem) (err error) {
		items, err = memory.Append(items, item)
		return cmp.Or(err, meter.Add(len(item.Source)), types.CheckArrayLength(len(items)))
	}
	err = q.evaluate(n, func(item pathItem) error {
		if unwraps {
			return q.visitUnwrapped(item, addItem)
		}
		return addItem(item)
	})
	return items, err
}

var errItemFound = errors.New("builtin: the path has an item")

// hasItem stops at the first item in lax mode. In strict mode a later error counts too.
func (q *pathQuery) hasItem(n *jsonpath.Node) (exists bool, err error) {
	if n.Kind == jsonpath.Sign && n.Accessors == nil && !q.IsStrict { // As in PostgreSQL, other operands are no error.
		operands, err := q.collectItems(n.Operands[0], true)
		return slices.ContainsFunc(operands, func(item pathItem) bool { return item.Type == types.JSONNumber }), err
	}
	err = q.evaluate(n, func(pathItem) error {
		if exists = true; q.IsStrict {
			return nil
		}
		return errItemFound
	})
	if err == errItemFound {
		return true, nil
	}
	return exists, err
}

func (q *pathQuery) evaluate(n *jsonpath.Node, emit itemSink) error {
	if n.Kind == jsonpath.Sign {
		return q.evaluateSign(n, emit)
	}
	item, err := q.evaluateOperation(n)
	if err != nil {
		return err
	}
	return q.applyAccessors(item, n.Accessors, emit)
}

// evaluateOperation returns the value of n without its accessors.
func (q *pathQuery) evaluateOperation(n *jsonpath.Node) (pathItem, error) {
	switch n.Kind {
	case jsonpath.Keyword, jsonpath.Number:
		return newParsedItem(n.Text), nil
	case jsonpath.String:
		return newStringItem(n.Text), nil
	case jsonpath.Variable:
		return q.getVariable(n.Text)
	case jsonpath.Document:
		return newParsedItem(q.document.Text()), nil
	case jsonpath.Current:
		return q.current, nil
	case jsonpath.Last:
		return newNumberItem(types.NewNumeric(int64(q.lastIndex), 0)), nil
	case jsonpath.Arithmetic:
		return q.evaluateArithmetic(n)
	}
	result, err := q.testPredicate(n)
	return newParsedItem(truthNames[result]), err
}

func (item pathItem) findMember(name string) (pathItem, bool) {
	for member := range item.ScanChildren {
		if member.Key == name {
			return pathItem{JSONNode: member}, true
		}
	}
	return pathItem{}, false
}

func (q *pathQuery) getVariable(name string) (pathItem, error) {
	if q.variables.IsNull() {
		return newParsedItem("null"), nil
	}
	value, exists := newParsedItem(q.variables.Text()).findMember(name)
	if !exists {
		return value, pgerror.New(pgerrcode.UndefinedObject, `could not find jsonpath variable "%s"`, name)
	}
	return value, nil
}

func isSingleNumber(items []pathItem) bool {
	return len(items) == 1 && items[0].Type == types.JSONNumber
}

func (q *pathQuery) evaluateArithmetic(n *jsonpath.Node) (_ pathItem, err error) {
	var operands [2][]pathItem
	for i := range operands {
		if operands[i], err = q.collectItems(n.Operands[i], true); err != nil {
			return pathItem{}, err
		}
	}
	for i, side := range [...]string{"left", "right"} {
		if !isSingleNumber(operands[i]) {
			return pathItem{}, newItemError(pgerrcode.SingletonSQLJSONItemRequired,
				"%s operand of jsonpath operator %s is not a single numeric value", side, n.Text)
		}
	}
	result, err := numericOperators[n.Text](operands[0][0].getNumber(), operands[1][0].getNumber())
	if err != nil {
		return pathItem{}, itemError{err}
	}
	return newNumberItem(result), nil
}

func (q *pathQuery) evaluateSign(n *jsonpath.Node, emit itemSink) error {
	operands, err := q.collectItems(n.Operands[0], true)
	for i := 0; i < len(operands) && err == nil; i++ {
		operand := operands[i]
		if operand.Type != types.JSONNumber {
			return newItemError(pgerrcode.SQLJSONNumberNotFound, "operand of unary jsonpath operator %s is not a numeric value", n.Text)
		} else if n.Text == "-" {
			operand = newNumberItem(types.NegateNumeric(operand.getNumber()))
		}
		err = q.applyAccessors(operand, n.Accessors, emit)
	}
	return err
}

func (q *pathQuery) newStructuralError(code, format string, arguments ...any) error {
	if q.ignoresStructure {
		return nil
	}
	return newItemError(code, format, arguments...)
}

func (q *pathQuery) applyAccessors(item pathItem, accessors []*jsonpath.Node, emit itemSink) error {
	if err := q.countWork(item); err != nil {
		return err
	} else if len(accessors) == 0 {
		return emit(item)
	}
	accessor, next := accessors[0], func(item pathItem) error { return q.applyAccessors(item, accessors[1:], emit) }
	switch {
	case accessor.Kind == jsonpath.Elements || accessor.Kind == jsonpath.AllElements:
		return q.selectElements(item, accessor, next)
	case accessor.Kind == jsonpath.Descendants:
		defer func(previous bool) { q.ignoresStructure = previous }(q.ignoresStructure)
		q.ignoresStructure = true
		return q.selectDescendants(item, accessor, 0, next)
	case accessor.Kind == jsonpath.Method && (accessor.Text == "type" || accessor.Text == "size"):
		return q.applyMethod(item, accessor, next)
	}
	return q.visitUnwrapped(item, func(item pathItem) error { return q.applyToUnwrapped(item, accessor, next) })
}

func (q *pathQuery) applyToUnwrapped(item pathItem, accessor *jsonpath.Node, emit itemSink) error {
	switch isObject := item.Type == types.JSONObject; accessor.Kind {
	case jsonpath.Member:
		if !isObject {
			return q.newStructuralError(pgerrcode.SQLJSONMemberNotFound, "jsonpath member accessor can only be applied to an object")
		} else if member, exists := item.findMember(accessor.Text); exists {
			return emit(member)
		}
		return q.newStructuralError(pgerrcode.SQLJSONMemberNotFound, `JSON object does not contain key "%s"`, accessor.Text)
	case jsonpath.AllMembers:
		if !isObject {
			return q.newStructuralError(pgerrcode.SQLJSONObjectNotFound, "jsonpath wildcard member accessor can only be applied to an object")
		}
		return item.visitChildren(emit)
	case jsonpath.Filter:
		previous := q.current
		q.current = item
		result, err := q.testPredicate(accessor.Operands[0])
		if q.current = previous; err != nil || result != isTrue {
			return err
		}
		return emit(item)
	}
	return q.applyMethod(item, accessor, emit)
}

func (q *pathQuery) selectDescendants(item pathItem, accessor *jsonpath.Node, level int, emit itemSink) error {
	isSelectedLeaf := accessor.MinLevel == jsonpath.LastLevel && accessor.MaxLevel == jsonpath.LastLevel &&
		level > 0 && item.Type < types.JSONArray
	err := q.countWork(item)
	if err == nil && (level >= accessor.MinLevel || isSelectedLeaf) {
		err = emit(item)
	}
	if err != nil || level >= accessor.MaxLevel {
		return err
	}
	return item.visitChildren(func(child pathItem) error { return q.selectDescendants(child, accessor, level+1, emit) })
}

func (q *pathQuery) selectElements(item pathItem, accessor *jsonpath.Node, emit itemSink) (err error) {
	elements := []pathItem{item}
	switch {
	case item.Type == types.JSONArray && accessor.Kind == jsonpath.AllElements:
		return item.visitChildren(emit)
	case item.Type == types.JSONArray:
		elements = nil
		err = item.visitChildren(func(element pathItem) (err error) {
			elements, err = memory.Append(elements, element)
			return err
		})
	case q.IsStrict:
		return q.newStructuralError(pgerrcode.SQLJSONArrayNotFound, "jsonpath array accessor can only be applied to an array")
	case accessor.Kind == jsonpath.AllElements:
		return emit(item)
	}
	defer func(previous int) { q.lastIndex = previous }(q.lastIndex)
	q.lastIndex = len(elements) - 1
	for i := 0; i < len(accessor.Operands) && err == nil; i += 2 {
		err = q.selectRange(elements, accessor.Operands[i], accessor.Operands[i+1], emit)
	}
	return err
}

// selectRange takes a nil upperBound for a single subscript.
func (q *pathQuery) selectRange(elements []pathItem, lowerBound, upperBound *jsonpath.Node, emit itemSink) error {
	first, err := q.evaluateSubscript(lowerBound)
	last := first
	if err == nil && upperBound != nil {
		last, err = q.evaluateSubscript(upperBound)
	}
	if err == nil && (first < 0 || first > last || last >= len(elements)) {
		err = q.newStructuralError(pgerrcode.InvalidSQLJSONSubscript, "jsonpath array subscript is out of bounds")
	}
	for i := max(first, 0); i <= min(last, len(elements)-1) && err == nil; i++ {
		err = emit(elements[i])
	}
	return err
}

func (q *pathQuery) evaluateSubscript(n *jsonpath.Node) (int, error) {
	items, err := q.collectItems(n, false)
	if err != nil {
		return 0, err
	} else if !isSingleNumber(items) {
		return 0, newItemError(pgerrcode.InvalidSQLJSONSubscript, "jsonpath array subscript is not a single numeric value")
	}
	index, err := convertToInteger(types.Int4, types.RoundNumeric(items[0].getNumber(), 0, types.RoundTowardZero))
	if err != nil {
		return 0, newItemError(pgerrcode.InvalidSQLJSONSubscript, "jsonpath array subscript is out of integer range")
	}
	return int(index.Int()), nil
}

package builtin

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	for _, function := range []struct {
		name, arguments string
		binary          BinaryFunc
	}{
		{"array_append", "(anycompatiblearray, anycompatible)", adaptCheckedBinary(func(array, v Value) (Value, error) {
			return insertElement(array, len(getElements(array)), v)
		})},
		{
			"array_prepend", "(anycompatible, anycompatiblearray)",
			adaptCheckedBinary(func(v, array Value) (Value, error) { return insertElement(array, 0, v) }),
		},
		{"array_cat", "(anycompatiblearray, anycompatiblearray)", adaptCheckedBinary(concatenateArrays)},
	} {
		defineBinary(function.name+function.arguments+" anycompatiblearray nonstrict", function.binary)
		defineOperator("||"+function.arguments+" anycompatiblearray nonstrict", function.binary)
	}
	contains := func(c *Context, outer, inner Value) (Value, error) {
		count, err := countContained(c, outer, inner)
		return types.NewBool(count == len(getElements(inner))), err
	}
	overlaps := func(c *Context, outer, inner Value) (Value, error) {
		count, err := countContained(c, outer, inner)
		return types.NewBool(count > 0), err
	}
	for name, test := range map[string]BinaryFunc{"@>": contains, "<@": swapArguments(contains), "&&": overlaps} {
		declareIn(operators, name+"(anyarray, anyarray) bool", Function{Binary: test, Specialize: requireOrdering})
	}
	defineArrayShapeFunctions()
	defineArraySearchFunctions()

	arrayToString := func(c *Context, argumentTypes []types.Type, arguments []Value) (Value, error) {
		joined, err := joinValues(c, []types.Type{argumentTypes[0].Element()}, getElements(arguments[0]),
			arguments[1].Text(), getOptional(arguments, 2, types.Null))
		return nullUnless(countNulls(arguments[:2]) == 0, joined), err
	}
	for _, optional := range []string{"", ", text"} {
		defineTyped("array_to_string(anyarray, text"+optional+") text stable nonstrict", arrayToString)
		DefineSet("string_to_table(text, text"+optional+") text nonstrict", splitToValues)
		Define("string_to_array(text, text"+optional+") text[] nonstrict",
			func(c *Context, arguments []Value) (Value, error) {
				elements, err := splitToValues(c, arguments)
				return nullUnless(!arguments[0].IsNull(), types.NewArray(elements)), err
			})
	}
	DefineSet("unnest(anyarray) anyelement", func(_ *Context, arguments []Value) ([]Value, error) {
		return getElements(arguments[0]), nil
	})
}

func defineArrayShapeFunctions() {
	for name, measure := range map[string]func(types.Dimension) int32{
		"array_length": func(d types.Dimension) int32 { return d.Length },
		"array_lower":  func(d types.Dimension) int32 { return d.LowerBound },
		"array_upper":  types.Dimension.UpperBound,
	} {
		defineBinary(name+"(anyarray, int4) int4", adaptBinary(func(array Value, axis int) Value {
			return nullUnless(axis >= 1 && axis <= countDimensions(array), newInt(measure(getDimension(array, axis))))
		}))
	}
	Define("cardinality(anyarray) int4", adaptUnary(func(array Value) int { return len(getElements(array)) }))
	Define("array_ndims(anyarray) int4", adaptUnary(func(array Value) Value {
		return nullUnless(countDimensions(array) > 0, newInt(countDimensions(array)))
	}))
	Define("array_dims(anyarray) text", adaptUnary(func(array Value) Value {
		return nullUnless(countDimensions(array) > 0, types.NewBytes(array.Array().AppendBounds(nil)))
	}))
	defineBinary("array_fill(anynonarray, int4[]) anyarray nonstrict", adaptCheckedBinary(fillArray))
	DefineSet("generate_subscripts(anyarray, int4) int4", listSubscripts)
	DefineSet("generate_subscripts(anyarray, int4, bool) int4", listSubscripts)
}

func defineArraySearchFunctions() {
	for signature, search := range map[string]EvalFunc{
		"array_position(anycompatiblearray, anycompatible) int4":                             findFirstPosition,
		"array_position(anycompatiblearray, anycompatible, int4) int4":                       findFirstPosition,
		"array_positions(anycompatiblearray, anycompatible) int4[]":                          findPositions,
		"array_remove(anycompatiblearray, anycompatible) anycompatiblearray":                 removeElements,
		"array_replace(anycompatiblearray, anycompatible, anycompatible) anycompatiblearray": replaceElements,
	} {
		Declare(signature+" nonstrict", Function{Eval: search, Specialize: requireOrdering})
	}
}

// elementComparer compares values until the statement is cancelled. Its results are valid only if err is nil.
type elementComparer struct {
	context *Context
	err     error
}

func (e *elementComparer) compare(a, b Value) int {
	// Smaller values are quick to compare, so calls on them can still be folded.
	const minInterruptibleBytes = 32
	if max(a.GetPayloadSize(), b.GetPayloadSize()) >= minInterruptibleBytes {
		e.err = e.context.checkCancellation()
	}
	if e.err != nil {
		return 0
	}
	if areContainers(a, b) {
		return types.CompareContainers(a, b, e.compare)
	}
	return types.Compare(a, b)
}

func areContainers(a, b Value) bool {
	return a.Kind() == b.Kind() && (a.Kind() == types.ArrayKind || a.Kind() == types.RecordKind)
}

// CompareValues is types.Compare, but checks for cancellation between the elements of arrays and records.
func (c *Context) CompareValues(a, b Value) (int, error) {
	if !areContainers(a, b) {
		return types.Compare(a, b), nil
	}
	comparer := elementComparer{context: c}
	order := types.CompareContainers(a, b, comparer.compare)
	return order, comparer.err
}

func removeElements(c *Context, arguments []Value) (Value, error) {
	array, target := arguments[0], arguments[1]
	if array.IsNull() {
		return types.Null, nil
	}
	elements, comparer := slices.Clone(getElements(array)), elementComparer{context: c}
	kept := slices.DeleteFunc(elements, func(v Value) bool { return comparer.compare(v, target) == 0 })
	return types.NewArrayFrom(getDimension(array, 1).LowerBound, kept), cmp.Or(requireOneDimension(array), comparer.err)
}

func replaceElements(c *Context, arguments []Value) (Value, error) {
	if arguments[0].IsNull() {
		return types.Null, nil
	}
	elements, comparer := slices.Clone(getElements(arguments[0])), elementComparer{context: c}
	for i, element := range elements {
		if comparer.compare(element, arguments[1]) == 0 {
			elements[i] = arguments[2]
		}
	}
	return types.NewShapedArray(elements, arguments[0].Array().Dimensions), comparer.err
}

// getList returns the elements of an argument that must not have several dimensions.
func getList(array Value) ([]Value, error) {
	if getDimension(array, 2).Length > 0 {
		return nil, pgerror.New(pgerrcode.ArraySubscriptError, "wrong number of array subscripts")
	}
	return getElements(array), nil
}

// getElements treats a NULL array as empty.
func getElements(array Value) []Value {
	if array.IsNull() {
		return nil
	}
	return array.Array().Elements
}

func countDimensions(array Value) int {
	if array.IsNull() {
		return 0
	}
	return len(array.Array().Dimensions)
}

// getDimension returns the 1-based axis of array, or an empty dimension if there is none.
func getDimension(array Value, axis int) types.Dimension {
	if axis < 1 || axis > countDimensions(array) {
		return types.Dimension{LowerBound: 1}
	}
	return array.Array().Dimensions[axis-1]
}

func collectArray(listElements func(*Context, []Value) ([]Value, error)) EvalFunc {
	return func(c *Context, arguments []Value) (Value, error) {
		elements, err := listElements(c, arguments)
		return types.NewArray(elements), err
	}
}

func newCheckedArray(elements []Value, dimensions ...types.Dimension) (Value, error) {
	_, err := types.CountElements(dimensions)
	return types.NewShapedArray(elements, dimensions), err
}

func requireOneDimension(array Value) error {
	if getDimension(array, 2).Length > 0 {
		return pgerror.Unsupported("searching for elements in multidimensional arrays")
	}
	return nil
}

func insertElement(array Value, index int, element Value) (Value, error) {
	if getDimension(array, 2).Length > 0 {
		return types.Null, pgerror.New(pgerrcode.DataException, "argument must be empty or one-dimensional array")
	}
	elements, dimension := getElements(array), getDimension(array, 1)
	if canAppendInPlace(dimension) && index == len(elements) {
		return array.Array().AppendElement(element)
	}
	dimension.Length++
	return newCheckedArray(slices.Concat(elements[:index], []Value{element}, elements[index:]), dimension)
}

// canAppendInPlace reports whether dimension is too long to copy, and stays within the limits with one more element.
func canAppendInPlace(dimension types.Dimension) bool {
	const minLength = 16
	return dimension.Length >= minLength && dimension.UpperBound() < math.MaxInt32-1 && types.CheckArrayLength(int(dimension.Length)+1) == nil
}

func concatenateArrays(left, right Value) (Value, error) {
	switch {
	case countDimensions(right) == 0 && !left.IsNull():
		return left, nil
	case countDimensions(left) == 0:
		return right, nil
	}
	outer, inner := left.Array().Dimensions, right.Array().Dimensions
	added := int32(1)
	switch {
	case len(outer) == len(inner):
		added, inner = inner[0].Length, inner[1:]
	case len(outer) < len(inner):
		outer, inner = inner, outer
	}
	if !slices.Equal(outer[1:], inner) {
		return types.Null, pgerror.New(pgerrcode.ArraySubscriptError, "cannot concatenate incompatible arrays")
	}
	outer = slices.Clone(outer)
	outer[0].Length += added
	return newCheckedArray(slices.Concat(getElements(left), getElements(right)), outer...)
}

// countContained counts the elements of inner, NULLs excepted, that occur in outer.
func countContained(c *Context, outer, inner Value) (count int, err error) {
	comparer := elementComparer{context: c}
	sorted := slices.SortedFunc(slices.Values(getElements(outer)), comparer.compare)
	for _, element := range getElements(inner) {
		if _, found := slices.BinarySearchFunc(sorted, element, comparer.compare); found && !element.IsNull() {
			count++
		}
	}
	return count, comparer.err
}

func findPositions(c *Context, arguments []Value) (Value, error) {
	if err := requireOneDimension(arguments[0]); err != nil {
		return types.Null, err
	}
	elements, lowerBound := getElements(arguments[0]), int64(getDimension(arguments[0], 1).LowerBound)
	start := getOptional(arguments, 2, types.NewInt(lowerBound))
	canMatch := countDimensions(arguments[0]) > 0 && (!arguments[1].IsNull() || countNulls(elements) > 0)
	if start.IsNull() && canMatch {
		return types.Null, pgerror.New(pgerrcode.NullValueNotAllowedDataException, "initial position must not be null")
	}
	var positions []Value
	comparer := elementComparer{context: c}
	for i, element := range elements {
		if position := lowerBound + int64(i); position >= start.Int() && comparer.compare(element, arguments[1]) == 0 {
			positions = append(positions, types.NewInt(position))
		}
	}
	return nullUnless(!arguments[0].IsNull(), types.NewArray(positions)), comparer.err
}

func findFirstPosition(c *Context, arguments []Value) (Value, error) {
	positions, err := findPositions(c, arguments)
	return getOptional(getElements(positions), 0, types.Null), err
}

func fillArray(element, shape Value) (Value, error) {
	lengths, err := getList(shape)
	if err != nil {
		return types.Null, err
	}
	if shape.IsNull() || countNulls(lengths) > 0 {
		return types.Null, pgerror.New(pgerrcode.NullValueNotAllowedDataException, "dimension values cannot be null")
	}
	var dimensions []types.Dimension
	for _, length := range lengths {
		dimensions = append(dimensions, types.Dimension{Length: int32(length.Int()), LowerBound: 1})
	}
	count, err := types.CountElements(dimensions)
	if err != nil {
		return types.Null, err
	}
	elements, err := memory.Grow([]Value{}, count)
	if err != nil {
		return types.Null, err
	}
	for range count {
		elements = append(elements, element)
	}
	return types.NewShapedArray(elements, dimensions), nil
}

func listSubscripts(_ *Context, arguments []Value) (subscripts []Value, _ error) {
	dimension := getDimension(arguments[0], int(arguments[1].Int()))
	for i := range dimension.Length {
		subscripts = append(subscripts, newInt(dimension.LowerBound+i))
	}
	if getOptional(arguments, 2, types.False).Bool() {
		slices.Reverse(subscripts)
	}
	return subscripts, nil
}

func splitToValues(_ *Context, arguments []Value) (values []Value, _ error) {
	text, nullText := arguments[0].Text(), getOptional(arguments, 2, types.Null)
	if text == "" {
		return nil, nil
	}
	parts, count := splitString(text, arguments[1].Text())
	if arguments[1].IsNull() {
		parts, count = strings.SplitSeq(text, ""), utf8.RuneCountInString(text)
	}
	if err := types.CheckArrayLength(count); err != nil {
		return nil, err
	}
	values, err := memory.Grow(values, count)
	if err != nil {
		return nil, err
	}
	for part := range parts {
		values = append(values, nullUnless(nullText.IsNull() || part != nullText.Text(), types.NewString(part)))
	}
	return values, nil
}

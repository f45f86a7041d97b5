package builtin

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

const orderedTypes = integerTypes +
	" float4 float8 numeric text bpchar date time timestamp timestamptz interval oid anyarray"

func init() {
	newCount := func() Accumulator { return new(countAccumulator) }
	Declare("count() int8", Function{NewAccumulator: newCount})
	Declare("count(any) int8", Function{NewAccumulator: newCount})
	for name, order := range map[string]int{"min": -1, "max": 1} {
		for _, signature := range expandSignature(name+"(T) T", orderedTypes+" anyenum pg_lsn inet tid") {
			extreme := &fold{combine: func(c *Context, state, v Value) (Value, error) {
				return selectExtreme(c, state, v, order)
			}}
			Declare(signature, Function{NewAccumulator: extreme.newAccumulator, Specialize: requireOrdering})
		}
	}
	and := adaptBinary(func(a, b int64) int64 { return a & b })
	or := adaptBinary(func(a, b int64) int64 { return a | b })
	defineFold("bool_and every(bool) bool", and, nil)
	defineFold("bool_or(bool) bool", or, nil)
	for _, signature := range expandSignature("(T) T", integerTypes) {
		defineFold("bit_and"+signature, and, nil)
		defineFold("bit_or"+signature, or, nil)
		defineFold("bit_xor"+signature, adaptBinary(func(a, b int64) int64 { return a ^ b }), nil)
	}
	defineSums()
	defineCollection("array_agg(anynonarray) anyarray nonstrict",
		func(_ *Context, _ []types.Type, values []Value) (Value, error) {
			return types.NewArray(values), nil
		})
	defineCollection("array_agg(anyarray) anyarray nonstrict", aggregateArrays)
	for _, signature := range expandSignature("string_agg(T, T) T nonstrict", "text bytea") {
		Declare(signature, Function{
			RetainsInput: true, NewAccumulator: func() Accumulator { return new(stringAccumulator) },
		})
	}
}

// selectExtreme returns state if it compares to v as order. Of equal values, which may print differently,
// PostgreSQL keeps the first for character(n) and the last for other types.
func selectExtreme(c *Context, state, v Value, order int) (Value, error) {
	comparison, err := c.CompareValues(state, v)
	if comparison == order || comparison == 0 && v.Kind() == types.PaddedStringKind {
		return state, err
	}
	return v, err
}

func aggregateArrays(_ *Context, argumentTypes []types.Type, arrays []Value) (Value, error) {
	if _, err := types.ArrayOf(argumentTypes[0]); err != nil {
		return types.Null, err
	}
	for _, array := range arrays {
		if err := checkAccumulatedArray(array, arrays[0]); err != nil {
			return types.Null, err
		}
	}
	return BuildArray(arrays, true)
}

func checkAccumulatedArray(array, first Value) error {
	switch {
	case array.IsNull():
		return pgerror.New(pgerrcode.NullValueNotAllowedDataException, "cannot accumulate null arrays")
	case len(getElements(first)) == 0:
		return pgerror.New(pgerrcode.ArraySubscriptError, "cannot accumulate empty arrays")
	case !slices.Equal(array.Array().Dimensions, first.Array().Dimensions):
		return pgerror.New(pgerrcode.ArraySubscriptError, "cannot accumulate arrays of different dimensionality")
	}
	return nil
}

func defineSums() {
	toNumeric := func(sum Value, _ int64) (Value, error) { return convertToNumeric(types.Int8, sum), nil }
	for _, signature := range expandSignature("sum(T) int8", "int2 int4") {
		defineFold(signature, addExactly, func(sum Value, _ int64) (Value, error) {
			return convertToInteger(types.Int8, sum)
		})
	}
	defineFold("sum(int8) numeric", addExactly, toNumeric)
	defineFold("sum(numeric) numeric", addExactly, nil)
	for _, signature := range expandSignature("avg(T) numeric", integerTypes+" numeric") {
		defineFold(signature, addExactly, func(sum Value, count int64) (Value, error) {
			return types.DivideNumerics(convertToNumeric(types.Int8, sum), newWholeNumeric(count))
		})
	}
	for _, t := range []types.Type{types.Float4, types.Float8} {
		sum := &fold{combine: func(_ *Context, a, b Value) (Value, error) { return addFloats(t, a.Float(), b.Float()) }}
		// Float addition is not associative, so the wrapper hides Merge and AddState.
		newSum := func() Accumulator { return struct{ Accumulator }{sum.newAccumulator()} }
		Declare("sum("+t.Name()+") "+t.Name(), Function{NewAccumulator: newSum})
	}
	defineFold("sum(interval) interval", adaptCheckedBinary(addIntervals), nil)
	defineFold("avg(interval) interval", adaptCheckedBinary(addIntervals), func(sum Value, count int64) (Value, error) {
		return divideInterval(sum.Interval(), float64(count))
	})
}

// addExactly adds integers or numerics. A sum of integers stays an integer until it overflows.
func addExactly(_ *Context, sum, v Value) (Value, error) {
	areIntegers := sum.Kind() == types.IntKind && v.Kind() == types.IntKind
	if total, fits := types.AddInt64(sum.Int(), v.Int()); fits && areIntegers {
		return types.NewInt(total), nil
	}
	return types.AddNumerics(convertToNumeric(types.Int8, sum), convertToNumeric(types.Int8, v))
}

type countAccumulator struct{ count int64 }

func (a *countAccumulator) Add(*Context, []Value) error {
	a.count++
	return nil
}

func (a *countAccumulator) Merge(_ *Context, other Accumulator) error {
	a.count += other.(*countAccumulator).count
	return nil
}

func (a *countAccumulator) GetState() (Value, int64) { return types.Null, a.count }

func (a *countAccumulator) AddState(_ *Context, _ Value, count int64) error {
	a.count += count
	return nil
}

func (a *countAccumulator) Result(*Context) (Value, error) { return types.NewInt(a.count), nil }

// fold is an aggregate whose state starts as the first value. finish is optional.
type fold struct {
	combine BinaryFunc
	finish  func(state Value, count int64) (Value, error)
}

type foldAccumulator struct {
	*fold
	state Value
	count int64
}

func defineFold(signature string, combine BinaryFunc, finish func(state Value, count int64) (Value, error)) {
	definition := &fold{combine, finish}
	Declare(signature, Function{NewAccumulator: definition.newAccumulator})
}

func (f *fold) newAccumulator() Accumulator { return &foldAccumulator{fold: f} }

func (a *foldAccumulator) Add(c *Context, arguments []Value) error {
	return a.AddState(c, arguments[0], 1)
}

func (a *foldAccumulator) Merge(c *Context, other Accumulator) error {
	partial := other.(*foldAccumulator)
	return a.AddState(c, partial.state, partial.count)
}

func (a *foldAccumulator) GetState() (Value, int64) { return a.state, a.count }

func (a *foldAccumulator) AddState(c *Context, state Value, count int64) (err error) {
	a.count += count
	if a.count == count {
		a.state = state
	} else if count > 0 {
		a.state, err = a.combine(c, a.state, state)
	}
	return err
}

func (a *foldAccumulator) Result(*Context) (Value, error) {
	if a.count == 0 || a.finish == nil {
		return a.state, nil
	}
	return a.finish(a.state, a.count)
}

// typedFunc computes a result from values and the argument types of the call.
type typedFunc = func(c *Context, argumentTypes []types.Type, values []Value) (Value, error)

// collectionAccumulator keeps the arguments of all rows, concatenated.
type collectionAccumulator struct {
	argumentTypes []types.Type
	finish        typedFunc
	values        []Value
}

func defineCollection(signature string, finish typedFunc) { Declare(signature, newCollection(finish)) }

func newCollection(finish typedFunc) Function {
	return Function{Kind: AggregateKind, RetainsInput: true, Specialize: func(f *Function) error {
		f.NewAccumulator = func() Accumulator {
			return &collectionAccumulator{argumentTypes: f.Arguments, finish: finish}
		}
		return nil
	}}
}

func (a *collectionAccumulator) Add(_ *Context, arguments []Value) error {
	a.values = append(a.values, arguments...)
	return types.CheckArrayLength(len(a.values) / len(arguments))
}

func (a *collectionAccumulator) Result(c *Context) (Value, error) {
	if len(a.values) == 0 {
		return types.Null, nil
	}
	return a.finish(c, a.argumentTypes, slices.Clip(a.values))
}

// stringAccumulator only appends, so results that alias its buffer stay valid.
type stringAccumulator struct {
	buffer   []byte
	hasValue bool
}

func (a *stringAccumulator) Add(_ *Context, arguments []Value) error {
	if arguments[0].IsNull() {
		return nil
	}
	if a.hasValue {
		a.buffer = append(a.buffer, arguments[1].Text()...)
	}
	a.buffer, a.hasValue = append(a.buffer, arguments[0].Text()...), true
	return types.CheckValueSize(len(a.buffer))
}

func (a *stringAccumulator) Result(*Context) (Value, error) {
	return nullUnless(a.hasValue, types.NewBytes(a.buffer)), nil
}

package builtin

import (
	"cmp"
	"maps"
	"slices"

	"regionsql/internal/sql/types"
)

// Kind says how a function is called.
type Kind uint8

// The kinds of function.
const (
	ScalarKind Kind = iota
	AggregateKind
	WindowKind
	SetReturningKind
)

// Volatility says when two calls with equal arguments return equal results.
type Volatility uint8

const (
	// Immutable results never change, so a plan may fold the call.
	Immutable Volatility = iota
	// Stable results are constant within a statement, and may depend on the session.
	Stable
	// Volatile functions must run once for each evaluation.
	Volatile
	// FloatFormatted results depend on extra_float_digits, so a plan must not fold the call. As in
	// PostgreSQL, indexes and generated columns accept them like Immutable ones. Only a resolved
	// function or cast has this volatility.
	FloatFormatted
)

// Function is one overload of a function or operator. In the result of ResolveFunction or
// ResolveOperator, Arguments has one concrete type per actual argument, to which the caller casts
// implicitly, and Result is concrete.
type Function struct {
	Name      string
	Kind      Kind
	Arguments []types.Type
	// Variadic lets the last of Arguments occur one or more times.
	Variadic   bool
	Result     types.Type
	Volatility Volatility
	Effects    Effects
	// IsRoutine marks a function that a user has defined. It has one column, which may be a record.
	IsRoutine bool
	// UsesNoTable marks a routine whose body is known to neither read nor write a table. It is computed only for a volatile
	// one within a mutation, and for another one whose arguments are constant within the statement.
	UsesNoTable bool
	// IsAuthorized marks a call of a routine for which its statement has already checked the EXECUTE privilege.
	IsAuthorized bool
	// CalledOnNull is false for a strict function. If an argument of a strict function is NULL, the
	// caller skips the call: the result is NULL, an empty set, or a row that the aggregate ignores.
	CalledOnNull bool

	// Eval implements ScalarKind. No implementation retains its argument slice.
	Eval EvalFunc
	// Binary, if not nil, is a faster equivalent of Eval for two arguments.
	Binary BinaryFunc
	// IsComparison marks the operators = <> < <= > >= whose result follows from types.Compare on
	// the arguments, and so from their key encodings.
	IsComparison bool

	// NewAccumulator implements AggregateKind. count(*) is count without arguments.
	NewAccumulator func() Accumulator
	// RetainsInput marks an aggregate whose state grows with its input, which memory budgets count.
	RetainsInput bool
	// IsOrderedSet marks an aggregate that is called with WITHIN GROUP. Its arguments are the direct
	// ones followed by the sort expression, and its rows arrive in that order.
	IsOrderedSet bool
	// CheckResult, if not nil, gets the direct argument of an ordered-set aggregate and its result, also for no rows.
	// It returns the result unless the argument is invalid.
	CheckResult EvalFunc
	// Window implements WindowKind, and handles NULL arguments itself.
	Window func(row *WindowRow) (types.Value, error)
	// Generate implements SetReturningKind.
	Generate func(c *Context, arguments []types.Value) (Generator, error)
	// Columns are the output columns of a set-returning function. With several, Result is a record.
	// A single column that has the function's name takes the table alias as its name.
	Columns []types.Field
	// NeedsColumnList marks a function that returns untyped records. The caller clears it after
	// setting Columns from the column definition list.
	NeedsColumnList bool
	// NeedsDomainCheck marks a function whose caller must check the constraints of the domains in its result.
	NeedsDomainCheck bool

	// Specialize, if not nil, completes the resolved copy of a function that depends on the types
	// of its arguments.
	Specialize func(resolved *Function) error
}

// EvalFunc computes a scalar function.
type EvalFunc func(c *Context, arguments []types.Value) (types.Value, error)

// BinaryFunc computes a scalar function of two arguments.
type BinaryFunc func(c *Context, left, right types.Value) (types.Value, error)

// Accumulator is the state of an aggregate over one group.
type Accumulator interface {
	// Add takes one row. It may retain the values, but not the slice.
	Add(c *Context, arguments []types.Value) error
	// Result returns the aggregate of the rows so far. More rows may be added afterwards.
	Result(c *Context) (types.Value, error)
}

// MergingAccumulator is an Accumulator that sliding window frames can evaluate in linear time.
type MergingAccumulator interface {
	Accumulator
	// Merge adds the rows of other, which belongs to the same function.
	Merge(c *Context, other Accumulator) error
}

// PartialAccumulator is an Accumulator whose state another node can compute.
type PartialAccumulator interface {
	Accumulator
	// GetState returns what AddState needs to add the rows so far to another accumulator of the function.
	GetState() (state types.Value, rowCount int64)
	AddState(c *Context, state types.Value, rowCount int64) error
}

// Generator writes the next row of a set into row, which has one slot per column. It returns false
// after the last row.
type Generator func(row []types.Value) (bool, error)

// WindowRow is the position of the current row in its sorted partition. Indexes start at 0 and
// ends are exclusive.
type WindowRow struct {
	Index, RowCount int
	// PeerStart and PeerEnd bound the rows that sort equal; PeerGroup counts the earlier such groups.
	PeerStart, PeerEnd, PeerGroup int
	FrameStart, FrameEnd          int
	// GetArgument returns an argument of the call as evaluated on a row of the partition.
	GetArgument func(rowIndex, argumentIndex int) types.Value
}

var (
	functions = map[string][]*Function{}
	operators = map[string][]*Function{}
)

func addOverload(registry map[string][]*Function, f Function) {
	f.complete()
	registry[f.Name] = append(registry[f.Name], &f)
}

// complete derives Kind and Eval from the implementation that is set.
func (f *Function) complete() {
	switch {
	case f.NewAccumulator != nil:
		f.Kind = AggregateKind
	case f.Window != nil:
		f.Kind = WindowKind
	case f.Generate != nil:
		f.Kind = SetReturningKind
	case f.Eval == nil && f.Binary != nil:
		binary := f.Binary
		f.Eval = func(c *Context, arguments []types.Value) (types.Value, error) {
			return binary(c, arguments[0], arguments[1])
		}
	}
}

// GetKind returns the kind that the overloads of name share, and whether any exists.
func GetKind(name string) (Kind, bool) {
	if overloads := functions[name]; len(overloads) > 0 {
		return overloads[0].Kind, true
	}
	return ScalarKind, false
}

// ListFunctions returns all overloads, ordered by name. The caller must not modify them.
func ListFunctions() []*Function { return listOverloads(functions) }

// ListOperators is ListFunctions for the operators.
func ListOperators() []*Function { return listOverloads(operators) }

func listOverloads(registry map[string][]*Function) (all []*Function) {
	for _, name := range slices.Sorted(maps.Keys(registry)) {
		all = append(all, slices.SortedFunc(slices.Values(registry[name]), func(a, b *Function) int {
			return slices.CompareFunc(a.Arguments, b.Arguments, func(a, b types.Type) int {
				return cmp.Compare(a.OID, b.OID)
			})
		})...)
	}
	return all
}

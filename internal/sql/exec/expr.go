package exec

import (
	"reflect"
	"strconv"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/types"
)

// Expr is a typed scalar expression.
type Expr interface {
	Eval(s *State) (types.Value, error)
	Type() types.Type
	// getLabel names the operation, with every attribute that affects its result.
	getLabel() string
	getOperation() *Operation
}

// Operation is the part that all expressions share.
type Operation struct {
	Result    types.Type
	Arguments []Expr
}

// NewOperation returns the Operation that computes a value of type result from arguments.
func NewOperation(result types.Type, arguments ...Expr) Operation {
	return Operation{Result: result, Arguments: arguments}
}

// Type returns the type of the result.
func (o *Operation) Type() types.Type { return o.Result }

func (o *Operation) getOperation() *Operation { return o }

// Clone returns a copy of expression that shares its operands.
func Clone(expression Expr) Expr {
	clone := reflect.New(reflect.TypeOf(expression).Elem())
	clone.Elem().Set(reflect.ValueOf(expression).Elem())
	return clone.Interface().(Expr)
}

// Constant is a value known at compile time.
type Constant struct {
	Operation
	Value types.Value
}

// NewConstant returns value as an expression of type t.
func NewConstant(t types.Type, value types.Value) *Constant { return &Constant{NewOperation(t), value} }

func (e *Constant) Eval(*State) (types.Value, error) { return e.Value, nil }

func (e *Constant) getLabel() string {
	switch {
	case e.Value.IsNull():
		return "NULL"
	case e.Result.Is(types.Bool):
		return strconv.FormatBool(e.Value.Bool())
	case e.Result.IsInteger() || e.Result.IsObjectIdentifier():
		return strconv.FormatInt(e.Value.Int(), 10)
	}
	return types.QuoteLiteral(types.FormatText(nil, e.Result, e.Value))
}

// Parameter is $n, where n is Index + 1.
type Parameter struct {
	Operation
	Index int
}

func (e *Parameter) Eval(s *State) (types.Value, error) { return s.Parameters[e.Index], nil }
func (e *Parameter) getLabel() string                   { return "$" + strconv.Itoa(e.Index+1) }

// ColumnRef reads a slot of the current row.
type ColumnRef struct {
	Operation
	Slot int
	// Name appears in EXPLAIN and in error messages.
	Name string
}

// NewColumnRef returns a reference to slot.
func NewColumnRef(t types.Type, slot int) *ColumnRef {
	return &ColumnRef{NewOperation(t), slot, "?column?"}
}

func (e *ColumnRef) Eval(s *State) (types.Value, error) { return s.Slots[e.Slot], nil }
func (e *ColumnRef) getLabel() string                   { return e.Name }

// Temporary is a slot that belongs to no row. With an argument it stores that argument's value
// first, which lets an expression use a value several times and evaluate it once.
type Temporary struct {
	Operation
	Slot int
}

func (e *Temporary) Eval(s *State) (types.Value, error) {
	err := s.evalInto(s.Slots[e.Slot:], e.Arguments)
	return s.Slots[e.Slot], err
}

func (e *Temporary) getLabel() string { return "value" }

// Call applies a scalar function or an operator.
type Call struct {
	Operation
	Function *builtin.Function
}

func (e *Call) Eval(s *State) (types.Value, error) {
	function := e.Function
	if function.Binary == nil {
		return e.evalOnStack(s)
	}
	left, err := e.Arguments[0].Eval(s)
	if err != nil {
		return types.Null, err
	}
	right, err := e.Arguments[1].Eval(s)
	if err != nil || (left.IsNull() || right.IsNull()) && !function.CalledOnNull {
		return types.Null, err
	}
	if needsReservation(left, right) {
		return e.evalReserved(s, left, right)
	}
	return s.checkResult(function.Binary(&s.Context.Context, left, right))
}

func (e *Call) evalReserved(s *State, arguments ...types.Value) (types.Value, error) {
	return s.checkResult(callReserved(&e.Operation, arguments, false, func() (types.Value, error) {
		if e.Function.Binary != nil {
			return e.Function.Binary(&s.Context.Context, arguments[0], arguments[1])
		}
		return e.Function.Eval(&s.Context.Context, arguments)
	}))
}

func (e *Call) evalOnStack(s *State) (types.Value, error) {
	base := len(s.arguments)
	defer func() { s.arguments = s.arguments[:base] }()
	for _, argument := range e.Arguments {
		value, err := argument.Eval(s)
		if err != nil {
			return types.Null, err
		}
		s.arguments = append(s.arguments, value)
	}
	if !e.Function.CalledOnNull && containsNull(s.arguments[base:]) {
		return types.Null, nil
	}
	if needsReservation(s.arguments[base:]...) {
		return e.evalReserved(s, s.arguments[base:]...)
	}
	return s.checkResult(e.Function.Eval(&s.Context.Context, s.arguments[base:]))
}

// checkResult passes on the result of a function, unless that exceeds a limit.
func (s *State) checkResult(value types.Value, err error) (types.Value, error) {
	if err == nil {
		err = value.CheckExtent()
	}
	return s.meterResult(value, err)
}

func (e *Call) getLabel() string { return e.Function.Name }

// Cast converts Input, which is also its only argument.
type Cast struct {
	Operation
	Input      Expr
	Conversion builtin.Cast
}

// NewCast returns input converted to type t.
func NewCast(input Expr, t types.Type, conversion builtin.Cast) *Cast {
	return &Cast{NewOperation(t, input), input, conversion}
}

func (e *Cast) Eval(s *State) (types.Value, error) {
	value, err := e.Input.Eval(s)
	if err != nil || value.IsNull() || e.Conversion.Eval == nil {
		return value, err
	}
	if needsReservation(value) {
		return s.meterResult(callReserved(&e.Operation, []types.Value{value}, true, func() (types.Value, error) {
			return e.Conversion.Eval(&s.Context.Context, value)
		}))
	}
	return s.meterResult(e.Conversion.Eval(&s.Context.Context, value))
}

func (e *Cast) getLabel() string { return "::" + e.Result.String() }

// Once evaluates its argument, which is constant within a statement, once per execution.
type Once struct {
	Operation
	Local int
	// FollowsSettings repeats the evaluation after a setting has changed, as by set_config.
	FollowsSettings bool
}

type cachedValue struct {
	execution, settingsVersion uint64
	value                      types.Value
}

func (e *Once) Eval(s *State) (types.Value, error) {
	s = s.root
	cache := GetLocal[cachedValue](s, e.Local)
	if cache.execution != s.execution || e.FollowsSettings && cache.settingsVersion != s.SettingsVersion {
		value, err := e.Arguments[0].Eval(s)
		if err != nil {
			return types.Null, err
		}
		*cache = cachedValue{s.execution, s.SettingsVersion, value}
	}
	return cache.value, nil
}

func (e *Once) getLabel() string { return "" }

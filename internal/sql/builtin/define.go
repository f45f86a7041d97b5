package builtin

import (
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// Value abbreviates the signatures of implementations.
type Value = types.Value

// Declare registers the implementation in function under a signature such as
//
//	"length char_length(text) int4"
//	"concat_ws(text, any...) text stable nonstrict"
//	"json_each(json) table key text value json"
//
// that is: the names, the argument types, the result type or the output columns, and attributes.
// A malformed signature is a programming error and panics.
func Declare(signature string, function Function) { declareIn(functions, signature, function) }

// Define declares a scalar function.
func Define(signature string, eval EvalFunc) { Declare(signature, Function{Eval: eval}) }

// defineTyped declares a scalar function that needs the types of its actual arguments.
func defineTyped(signature string, eval typedFunc) {
	Declare(signature, Function{Specialize: func(f *Function) error {
		f.Eval = func(c *Context, arguments []Value) (Value, error) { return eval(c, f.Arguments, arguments) }
		return nil
	}})
}

func defineBinary(signature string, binary BinaryFunc) { Declare(signature, Function{Binary: binary}) }

func defineOperator(signature string, binary BinaryFunc) {
	declareIn(operators, signature, Function{Binary: binary})
}

func definePrefixOperator(signature string, eval EvalFunc) {
	declareIn(operators, signature, Function{Eval: eval})
}

// DefineSet declares a set-returning function that computes all its rows at once, concatenated.
func DefineSet(signature string, listRows func(c *Context, arguments []Value) ([]Value, error)) {
	Declare(signature, Function{Generate: func(c *Context, arguments []Value) (Generator, error) {
		values, err := listRows(c, arguments)
		return func(row []Value) (bool, error) {
			count := copy(row, values)
			values = values[count:]
			return count > 0, nil
		}, err
	}})
}

func declareIn(registry map[string][]*Function, signature string, f Function) {
	names, rest, _ := strings.Cut(signature, "(")
	argumentList, rest, _ := strings.Cut(rest, ")")
	argumentList, f.Variadic = strings.CutSuffix(argumentList, "...")
	for name := range strings.FieldsSeq(argumentList) {
		f.Arguments = append(f.Arguments, MustLookupType(strings.TrimSuffix(name, ",")))
	}
	var result []string
	for word := range strings.FieldsSeq(rest) {
		switch word {
		case "stable":
			f.Volatility = Stable
		case "volatile":
			f.Volatility = Volatile
		case "nonstrict":
			f.CalledOnNull = true
		default:
			if effects, ok := effectNames[word]; ok {
				f.Effects |= effects
			} else {
				result = append(result, word)
			}
		}
	}
	for i := 1; i < len(result); i += 2 {
		f.Columns = append(f.Columns, types.Field{Name: result[i], Type: MustLookupType(result[i+1])})
	}
	f.Result = MustLookupType(result[len(result)-1])
	for name := range strings.FieldsSeq(names) {
		f.Name = name
		addOverload(registry, f)
	}
}

// MustLookupType returns the type that a declaration names, such as "int4" or "text[]".
func MustLookupType(name string) types.Type {
	if element, isArray := strings.CutSuffix(name, "[]"); isArray {
		name = "_" + element
	}
	t, err := types.Lookup(name)
	if err != nil {
		panic(fmt.Sprintf("builtin: declaration: %v", err))
	}
	return t
}

// expandSignature returns one copy of signature per type name, with each "T" replaced by that name.
func expandSignature(signature, typeNames string) (signatures []string) {
	for name := range strings.FieldsSeq(typeNames) {
		signatures = append(signatures, strings.ReplaceAll(signature, "T", name))
	}
	return signatures
}

// native is a Go type that the adapters below convert to and from Value.
type native interface {
	Value | string | []byte | int | int64 | float64 | bool | types.Duration
}

// findConverter returns the candidate that has type F.
func findConverter[F any](candidates ...any) F {
	for _, candidate := range candidates {
		if converter, ok := candidate.(F); ok {
			return converter
		}
	}
	panic("builtin: native type without a converter")
}

func getDecoder[T native]() func(Value) T {
	return findConverter[func(Value) T](Value.Text, Value.Bytes, Value.Int, Value.Float, Value.Bool, Value.Interval,
		func(v Value) Value { return v }, func(v Value) int { return int(v.Int()) })
}

func getEncoder[T native]() func(T) Value {
	return findConverter[func(T) Value](types.NewString, types.NewBytes, types.NewInt, types.NewFloat,
		types.NewBool, types.NewInterval,
		func(v Value) Value { return v }, newInt[int])
}

func newInt[T ~int | ~int32 | ~uint32](number T) Value { return types.NewInt(int64(number)) }

func adaptUnary[A, R native](function func(A) R) EvalFunc {
	decode, encode := getDecoder[A](), getEncoder[R]()
	return func(_ *Context, arguments []Value) (Value, error) { return encode(function(decode(arguments[0]))), nil }
}

func adaptCheckedUnary[A, R native](function func(A) (R, error)) EvalFunc {
	decode, encode := getDecoder[A](), getEncoder[R]()
	return func(_ *Context, arguments []Value) (Value, error) {
		result, err := function(decode(arguments[0]))
		return encode(result), err
	}
}

func adaptBinary[A, B, R native](function func(A, B) R) BinaryFunc {
	return adaptCheckedBinary(func(left A, right B) (R, error) { return function(left, right), nil })
}

func adaptCheckedBinary[A, B, R native](function func(A, B) (R, error)) BinaryFunc {
	decodeLeft, decodeRight, encode := getDecoder[A](), getDecoder[B](), getEncoder[R]()
	return func(_ *Context, left, right Value) (Value, error) {
		result, err := function(decodeLeft(left), decodeRight(right))
		return encode(result), err
	}
}

// adaptRaisingBinary is adaptBinary for a function that may raise an error.
func adaptRaisingBinary[A, B, R native](function func(A, B) R) BinaryFunc {
	return adaptCheckedBinary(func(left A, right B) (_ R, err error) {
		defer pgerror.RecoverRaised(&err)
		return function(left, right), nil
	})
}

func swapArguments(binary BinaryFunc) BinaryFunc {
	return func(c *Context, left, right Value) (Value, error) { return binary(c, right, left) }
}

func returnArgument(_ *Context, arguments []Value) (Value, error) { return arguments[0], nil }

// getOptional returns the argument at index, or fallback if the call omits it.
func getOptional(arguments []Value, index int, fallback Value) Value {
	if index < len(arguments) {
		return arguments[index]
	}
	return fallback
}

func newParameterError(format string, arguments ...any) error {
	return pgerror.New(pgerrcode.InvalidParameterValue, format, arguments...)
}

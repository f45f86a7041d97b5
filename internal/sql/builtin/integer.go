package builtin

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"

	"regionsql/internal/sql/types"
)

const integerTypes = "int2 int4 int8"

func init() {
	for left := range strings.FieldsSeq(integerTypes) {
		for right := range strings.FieldsSeq(integerTypes) {
			defineIntegerArithmetic(left, right, MustLookupType(max(left, right)))
		}
		defineIntegerFunctions(MustLookupType(left))
	}
	Define("to_hex(int4) text", adaptUnary(func(number int64) string {
		return strconv.FormatUint(uint64(uint32(number)), 16)
	}))
	Define("to_hex(int8) text", adaptUnary(func(number int64) string { return strconv.FormatUint(uint64(number), 16) }))
}

func defineIntegerArithmetic(left, right string, result types.Type) {
	signature := fmt.Sprintf("(%s, %s) %s", left, right, result.Name())
	for name, operate := range map[string]func(a, b int64) (int64, bool){
		"+": types.AddInt64, "-": types.SubtractInt64, "*": types.MultiplyInt64,
	} {
		defineOperator(name+signature, func(_ *Context, a, b Value) (Value, error) {
			number, fits := operate(a.Int(), b.Int())
			return checkInteger(result, number, fits)
		})
	}
	defineOperator("/"+signature, func(_ *Context, a, b Value) (Value, error) {
		if b.Int() == 0 {
			return types.Null, types.NewDivisionByZeroError()
		}
		return checkInteger(result, a.Int()/b.Int(), a.Int() != math.MinInt64 || b.Int() != -1)
	})
}

func defineIntegerFunctions(t types.Type) {
	expand := strings.NewReplacer("T", t.Name()).Replace
	checkAbsolute := func(number int64, fits bool) (Value, error) {
		return checkInteger(t, max(number, -number), fits && number != math.MinInt64)
	}
	modulo := func(_ *Context, a, b Value) (Value, error) {
		if b.Int() == 0 {
			return types.Null, types.NewDivisionByZeroError()
		}
		return types.NewInt(a.Int() % b.Int()), nil
	}
	defineOperator(expand("%(T, T) T"), modulo)
	defineBinary(expand("mod(T, T) T"), modulo)
	definePrefixOperator(expand("+(T) T"), returnArgument)
	definePrefixOperator(expand("-(T) T"), adaptCheckedUnary(func(number int64) (Value, error) {
		return checkInteger(t, -number, number != math.MinInt64)
	}))
	absolute := adaptCheckedUnary(func(number int64) (Value, error) { return checkAbsolute(number, true) })
	definePrefixOperator(expand("@(T) T"), absolute)
	Define(expand("abs(T) T"), absolute)

	unusedBits, shiftMask := 64-8*t.Size(), int64(max(8*t.Size(), 32)-1)
	defineOperator(expand("&(T, T) T"), adaptBinary(func(a, b int64) int64 { return a & b }))
	defineOperator(expand("|(T, T) T"), adaptBinary(func(a, b int64) int64 { return a | b }))
	defineOperator(expand("#(T, T) T"), adaptBinary(func(a, b int64) int64 { return a ^ b }))
	defineOperator(expand("<<(T, int4) T"),
		adaptBinary(func(a, b int64) int64 { return a << (b & shiftMask) << unusedBits >> unusedBits }))
	defineOperator(expand(">>(T, int4) T"), adaptBinary(func(a, b int64) int64 { return a >> (b & shiftMask) }))
	definePrefixOperator(expand("~(T) T"), adaptUnary(func(number int64) int64 { return ^number }))
	if t.Is(types.Int2) {
		return
	}
	getDivisor := func(a, b int64) int64 { return new(big.Int).GCD(nil, nil, big.NewInt(a), big.NewInt(b)).Int64() }
	defineBinary(expand("gcd(T, T) T"),
		adaptCheckedBinary(func(a, b int64) (Value, error) { return checkAbsolute(getDivisor(a, b), true) }))
	defineBinary(expand("lcm(T, T) T"), adaptCheckedBinary(func(a, b int64) (Value, error) {
		return checkAbsolute(types.MultiplyInt64(a/max(1, getDivisor(a, b)), b))
	}))
}

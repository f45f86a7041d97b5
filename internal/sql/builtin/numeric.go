package builtin

import (
	"strings"

	"regionsql/internal/sql/types"
)

var numericOperators = map[string]func(a, b Value) (Value, error){
	"+": types.AddNumerics, "-": types.SubtractNumerics, "*": types.MultiplyNumerics,
	"/": types.DivideNumerics, "%": types.ModuloNumerics,
}

func init() {
	for name, operate := range numericOperators {
		defineOperator(name+"(numeric, numeric) numeric", func(_ *Context, a, b Value) (Value, error) {
			return operate(a, b)
		})
	}
	definePrefixOperator("+(numeric) numeric", returnArgument)
	definePrefixOperator("-(numeric) numeric", adaptUnary(types.NegateNumeric))
	definePrefixOperator("@(numeric) numeric", adaptUnary(getAbsoluteNumeric))
	Define("abs(numeric) numeric", adaptUnary(getAbsoluteNumeric))
	defineBinary("mod(numeric, numeric) numeric", adaptCheckedBinary(types.ModuloNumerics))
	defineBinary("div(numeric, numeric) numeric", func(_ *Context, a, b Value) (Value, error) {
		return types.DivideNumericsToScale(a, b, 0, types.RoundTowardZero)
	})
	for signature, rounding := range map[string]types.Rounding{
		"round(numeric)": types.RoundHalfAway, "round(numeric, int4)": types.RoundHalfAway,
		"floor(numeric)": types.RoundFloor,
		"trunc(numeric)": types.RoundTowardZero, "trunc(numeric, int4)": types.RoundTowardZero,
		"ceil ceiling(numeric)": types.RoundCeiling,
	} {
		Define(signature+" numeric", func(_ *Context, arguments []Value) (Value, error) {
			scale := int(getOptional(arguments, 1, types.NewInt(0)).Int())
			scale = min(max(scale, -types.MaxNumericDigits-1), types.MaxNumericScale)
			return types.CheckNumericRange(types.RoundNumeric(arguments[0], scale, rounding))
		})
	}
	Define("sign(numeric) numeric", adaptUnary(func(v Value) Value {
		if v.IsNaN() {
			return v
		}
		return types.NewNumeric(int64(v.Sign()), 0)
	}))
	for name, getScale := range map[string]func(Value) int{"scale": Value.Scale, "min_scale": getMinimumScale} {
		Define(name+"(numeric) int4", adaptUnary(func(v Value) Value {
			return nullUnless(v.IsFinite(), newInt(getScale(v)))
		}))
	}
	Define("trim_scale(numeric) numeric",
		adaptUnary(func(v Value) Value { return types.RoundNumeric(v, getMinimumScale(v), types.RoundHalfAway) }))
}

func nullUnless(condition bool, v Value) Value {
	if !condition {
		return types.Null
	}
	return v
}

func getAbsoluteNumeric(v Value) Value {
	if v.Sign() < 0 {
		return types.NegateNumeric(v)
	}
	return v
}

func getMinimumScale(v Value) int {
	_, fraction, _ := strings.Cut(types.FormatText(nil, types.Numeric, v), ".")
	return len(strings.TrimRight(fraction, "0"))
}

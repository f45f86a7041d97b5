package builtin

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

const radiansPerDegree = math.Pi / 180

func init() {
	for _, left := range []string{"float4", "float8"} {
		defineFloatArithmetic(left, "float4", MustLookupType(left))
		defineFloatArithmetic(left, "float8", types.Float8)
		unary := "(" + left + ") " + left
		definePrefixOperator("+"+unary, returnArgument)
		definePrefixOperator("-"+unary, adaptUnary(func(x float64) float64 { return -x }))
		definePrefixOperator("@"+unary, adaptUnary(math.Abs))
		Define("abs"+unary, adaptUnary(math.Abs))
	}
	unaryFunctions := map[string]func(float64) float64{
		"ceil ceiling": math.Ceil, "floor": math.Floor, "round": math.RoundToEven, "trunc": math.Trunc,
		"cot": func(x float64) float64 { return 1 / libmFunctions["tan"](x) },
	}
	maps.Copy(unaryFunctions, libmFunctions)
	for names, function := range unaryFunctions {
		Define(names+"(float8) float8", adaptCheckedUnary(func(x float64) (float64, error) {
			result := function(x)
			if math.IsNaN(result) && !math.IsNaN(x) {
				return 0, pgerror.New(pgerrcode.NumericValueOutOfRange, "input is out of range")
			}
			return result, nil
		}))
	}
	Define("degrees(float8) float8", adaptCheckedUnary(func(x float64) (Value, error) {
		return checkFloat(types.Float8, x/radiansPerDegree, isInfinite(x), x == 0)
	}))
	Define("radians(float8) float8", adaptCheckedUnary(func(x float64) (Value, error) {
		return checkFloat(types.Float8, x*radiansPerDegree, isInfinite(x), x == 0)
	}))
	Define("sign(float8) float8", adaptUnary(func(x float64) float64 { return float64(getFloatSign(x, 0)) }))
	squareRoot := adaptCheckedUnary(func(x float64) (float64, error) {
		return math.Sqrt(x), checkSquareRoot(getFloatSign(x, 1))
	})
	Define("sqrt(float8) float8", squareRoot)
	definePrefixOperator("|/(float8) float8", squareRoot)
	definePrefixOperator("||/(float8) float8", adaptUnary(libmFunctions["cbrt"]))
	Define("exp(float8) float8", adaptCheckedUnary(func(x float64) (Value, error) {
		return checkFloat(types.Float8, computeExp(x), isInfinite(x), isInfinite(x))
	}))
	Define("ln(float8) float8", adaptCheckedUnary(func(x float64) (float64, error) {
		return computeLn(x), checkLogarithm(getFloatSign(x, 1))
	}))
	Define("log log10(float8) float8", adaptCheckedUnary(func(x float64) (float64, error) {
		return computeLog10(x), checkLogarithm(getFloatSign(x, 1))
	}))
	defineBinary("power pow(float8, float8) float8", adaptCheckedBinary(raiseFloat))
	defineOperator("^(float8, float8) float8", adaptCheckedBinary(raiseFloat))
	defineBinary("atan2(float8, float8) float8", adaptBinary(computeAtan2))
	Define("pi() float8", ReturnConstant(types.NewFloat(math.Pi)))
	Define("random() float8 volatile only_varies", func(*Context, []Value) (Value, error) {
		return types.NewFloat(rand.Float64()), nil
	})
}

// ReturnConstant implements a function that always returns v.
func ReturnConstant(v Value) EvalFunc {
	return func(*Context, []Value) (Value, error) { return v, nil }
}

func isInfinite(x float64) bool { return math.IsInf(x, 0) }

func getFloatSign(x float64, signOfNaN int) int {
	if math.IsNaN(x) {
		return signOfNaN
	}
	return cmp.Compare(x, 0)
}

// checkFloat rounds result to the precision of t, and rejects an infinity or a zero that only
// overflow or underflow can explain.
func checkFloat(t types.Type, result float64, mayBeInfinite, mayBeZero bool) (Value, error) {
	if t.Is(types.Float4) {
		result = float64(float32(result))
	}
	switch {
	case isInfinite(result) && !mayBeInfinite:
		return types.Null, pgerror.New(pgerrcode.NumericValueOutOfRange, "value out of range: overflow")
	case result == 0 && !mayBeZero:
		return types.Null, pgerror.New(pgerrcode.NumericValueOutOfRange, "value out of range: underflow")
	}
	return types.NewFloat(result), nil
}

func addFloats(t types.Type, a, b float64) (Value, error) {
	return checkFloat(t, a+b, isInfinite(a) || isInfinite(b), true)
}

func defineFloatArithmetic(left, right string, t types.Type) {
	signature := fmt.Sprintf("(%s, %s) %s", left, right, t.Name())
	defineOperator("+"+signature, func(_ *Context, a, b Value) (Value, error) {
		return addFloats(t, a.Float(), b.Float())
	})
	defineOperator("-"+signature, func(_ *Context, a, b Value) (Value, error) {
		return addFloats(t, a.Float(), -b.Float())
	})
	defineOperator("*"+signature, adaptCheckedBinary(func(a, b float64) (Value, error) {
		return checkFloat(t, a*b, isInfinite(a) || isInfinite(b), a == 0 || b == 0)
	}))
	defineOperator("/"+signature, adaptCheckedBinary(func(a, b float64) (Value, error) {
		if b == 0 && !math.IsNaN(a) {
			return types.Null, types.NewDivisionByZeroError()
		}
		return checkFloat(t, a/b, isInfinite(a), a == 0 || isInfinite(b))
	}))
}

func checkSquareRoot(sign int) error {
	if sign < 0 {
		return pgerror.New(pgerrcode.InvalidArgumentForPowerFunction, "cannot take square root of a negative number")
	}
	return nil
}

func checkLogarithm(sign int) error {
	if sign > 0 {
		return nil
	}
	return pgerror.New(pgerrcode.InvalidArgumentForLogarithm, "cannot take logarithm of %s",
		[...]string{"a negative number", "zero"}[sign+1])
}

func checkPower(baseSign, exponentSign int, isIntegerExponent bool) error {
	switch {
	case baseSign == 0 && exponentSign < 0:
		return pgerror.New(pgerrcode.InvalidArgumentForPowerFunction, "zero raised to a negative power is undefined")
	case baseSign < 0 && !isIntegerExponent:
		return pgerror.New(pgerrcode.InvalidArgumentForPowerFunction,
			"a negative number raised to a non-integer power yields a complex result")
	}
	return nil
}

func raiseFloat(base, exponent float64) (Value, error) {
	err := checkPower(getFloatSign(base, 1), getFloatSign(exponent, 1), !(math.Floor(exponent) < exponent))
	if err != nil {
		return types.Null, err
	}
	hasInfinity := isInfinite(base) || isInfinite(exponent)
	return checkFloat(types.Float8, computePower(base, exponent), hasInfinity, hasInfinity || base == 0)
}

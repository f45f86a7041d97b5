package builtin

import (
	"math"
	"strconv"

	"regionsql/internal/sql/types"
)

// The scale of an inexact result follows from an estimate of its weight, the decimal exponent. It is part
// of the result's text, so the estimates here are as coarse as PostgreSQL's.

const (
	// maxExponentialArgument bounds the magnitude of x in e^x.
	maxExponentialArgument = 6000
	digitsPerExponent      = 0.434294481903252
)

var (
	numericOne                     = types.NewNumeric(1, 0)
	minimumNearOne, maximumNearOne = types.NewNumeric(9, 1), types.NewNumeric(11, 1)
)

func init() {
	Define("sqrt(numeric) numeric", adaptCheckedUnary(computeNumericSquareRoot))
	Define("exp(numeric) numeric", adaptCheckedUnary(computeNumericExponential))
	Define("ln(numeric) numeric", adaptCheckedUnary(computeNaturalLogarithm))
	Define("log log10(numeric) numeric", adaptCheckedUnary(func(v Value) (Value, error) {
		return computeLogarithm(types.NewNumeric(10, 0), v)
	}))
	defineBinary("log(numeric, numeric) numeric", adaptCheckedBinary(computeLogarithm))
	defineBinary("power pow(numeric, numeric) numeric", adaptCheckedBinary(raiseNumeric))
	defineOperator("^(numeric, numeric) numeric", adaptCheckedBinary(raiseNumeric))
}

// selectScale gives a result of about 10^weight 16 significant digits and at least minimumScale decimals.
func selectScale(weight, minimumScale int) int {
	return min(max(types.MinSignificantDigits-weight, minimumScale, 0), types.MaxResultScale)
}

// approximateNumeric returns the float nearest to v. A finite v saturates where the range ends.
func approximateNumeric(v Value) float64 {
	number, _ := strconv.ParseFloat(types.FormatText(nil, types.Numeric, v), 64) // Only the range can be wrong.
	if !v.IsFinite() {
		return number
	}
	return min(max(number, -math.MaxFloat64), math.MaxFloat64)
}

func computeNumericSquareRoot(v Value) (Value, error) {
	if err := checkSquareRoot(v.Sign()); err != nil || !v.IsFinite() {
		return v, err
	}
	groupWeight, _ := v.GetLeadingGroup()
	return types.ComputeSquareRoot(v, selectScale(2*groupWeight+1, v.Scale())), nil
}

func computeNumericExponential(v Value) (Value, error) {
	if !v.IsFinite() {
		return types.FloatToNumeric(math.Exp(approximateNumeric(v)), 1), nil
	}
	return computeFromLogarithm(approximateNumeric(v), v.Scale(), func(weight, scale int) Value {
		return types.ComputeExponential(v, weight, scale)
	})
}

// computeFromLogarithm selects the scale for a result of about e^logarithm, and bounds the work of compute.
func computeFromLogarithm(logarithm float64, minimumScale int, compute func(weight, scale int) Value) (Value, error) {
	switch {
	case logarithm >= maxExponentialArgument:
		return types.Null, types.NewNumericOverflowError()
	case logarithm <= -maxExponentialArgument:
		return types.NewNumeric(0, types.MaxResultScale), nil
	}
	weight := int(logarithm * digitsPerExponent)
	return compute(weight, selectScale(weight, minimumScale)), nil
}

func isNearOne(v Value) bool {
	return types.Compare(v, minimumNearOne) >= 0 && types.Compare(v, maximumNearOne) <= 0
}

func subtractOne(nearOne Value) Value {
	difference, _ := types.SubtractNumerics(nearOne, numericOne) // Cannot overflow.
	return difference
}

// estimateLogarithm returns ln v for a positive v, from its first two base-10000 digits.
func estimateLogarithm(v Value) float64 {
	groupWeight, group := v.GetLeadingGroup()
	if max(groupWeight, -groupWeight) > 50 { // Beyond that, v may not fit in a float.
		return math.Log(float64(group)) + float64(4*groupWeight)*math.Ln10
	}
	return math.Log(approximateNumeric(types.RoundNumeric(v, 4-4*groupWeight, types.RoundTowardZero)))
}

func estimateLogarithmWeight(v Value) int {
	if !isNearOne(v) {
		return int(computeLog10(math.Abs(estimateLogarithm(v))))
	}
	groupWeight, group := subtractOne(v).GetLeadingGroup()
	return 4*groupWeight + int(computeLog10(float64(max(group, 1))))
}

func computeNaturalLogarithm(v Value) (Value, error) {
	if err := checkLogarithm(v.Sign()); err != nil || !v.IsFinite() {
		return v, err
	}
	return types.ComputeNaturalLogarithm(v, selectScale(estimateLogarithmWeight(v), v.Scale())), nil
}

func computeLogarithm(base, v Value) (Value, error) {
	if base.IsNaN() || v.IsNaN() {
		return types.NumericNaN, nil
	}
	if err := checkLogarithm(min(base.Sign(), v.Sign())); err != nil {
		return types.Null, err
	}
	switch {
	case !base.IsFinite():
		return types.DivideNumerics(v, base) // 0, or NaN for an infinite v.
	case !v.IsFinite():
		return v, nil
	case types.Equal(base, numericOne):
		return types.Null, types.NewDivisionByZeroError()
	}
	weight := estimateLogarithmWeight(v) - estimateLogarithmWeight(base)
	return types.ComputeLogarithm(base, v, selectScale(weight, max(base.Scale(), v.Scale()))), nil
}

func isWholeNumeric(v Value) bool {
	return types.Equal(v, types.RoundNumeric(v, 0, types.RoundTowardZero))
}

func isOddNumeric(v Value) bool {
	remainder, _ := types.ModuloNumerics(getAbsoluteNumeric(v), types.NewNumeric(2, 0)) // The divisor is not 0.
	return types.Equal(remainder, numericOne)
}

func raiseNumeric(base, exponent Value) (Value, error) {
	if err := checkPower(base.Sign(), exponent.Sign(), isWholeNumeric(exponent)); err != nil {
		return types.Null, err
	}
	if exponent.IsNaN() {
		return raiseWithSpecialOperand(base, exponent), nil // 1 for the base 1, but not for -1.
	}
	power, err := raiseMagnitude(getAbsoluteNumeric(base), exponent)
	if err == nil && base.Sign() < 0 && isOddNumeric(exponent) {
		power = types.NegateNumeric(power)
	}
	return power, err
}

func raiseMagnitude(base, exponent Value) (Value, error) {
	if !base.IsFinite() || !exponent.IsFinite() {
		return raiseWithSpecialOperand(base, exponent), nil
	}
	count, isInteger := exponent.ScaledInt(0)
	switch {
	case isInteger && int64(int32(count)) == count:
		return raiseToInteger(base, int32(count))
	case base.Sign() == 0:
		return types.NewNumeric(0, types.MinSignificantDigits), nil
	}
	const estimateDigits = 8
	estimateScale := max(0, estimateDigits-estimateLogarithmWeight(base))
	product, err := types.MultiplyNumerics(types.ComputeNaturalLogarithm(base, estimateScale), exponent)
	if err != nil {
		return types.Null, err
	}
	logarithm := approximateNumeric(types.RoundNumeric(product, estimateScale, types.RoundHalfAway))
	return computeFromLogarithm(logarithm, max(base.Scale(), exponent.Scale()), func(weight, scale int) Value {
		return types.ComputePower(base, exponent, weight, scale)
	})
}

func raiseWithSpecialOperand(base, exponent Value) Value {
	switch growth := types.Compare(base, numericOne) * exponent.Sign(); {
	case growth == 0:
		return numericOne
	case base.IsNaN() || exponent.IsNaN():
		return types.NumericNaN
	case growth > 0:
		return types.NumericInfinity
	}
	return types.NewNumeric(0, 0)
}

// raiseToInteger selects a scale that does not depend on the magnitude of the result.
func raiseToInteger(base Value, exponent int32) (Value, error) {
	var logarithm float64
	if isNearOne(base) {
		logarithm = math.Log1p(approximateNumeric(subtractOne(base)))
	} else if base.Sign() != 0 {
		logarithm = estimateLogarithm(base)
	}
	weight, scale := int(logarithm*float64(exponent)*digitsPerExponent), selectScale(0, base.Scale())
	maxError := max(weight, -weight)/100 + 1 // The estimate is within 1%.
	switch {
	case weight-maxError > types.MaxNumericDigits:
		return types.Null, types.NewNumericOverflowError()
	case weight+maxError < -scale:
		return types.NewNumeric(0, scale), nil
	}
	return types.ComputeIntegerPower(base, exponent, weight+maxError, scale)
}

package types

import (
	"math"
	"math/big"
)

// This file computes roots, logarithms and powers of finite numerics, rounded to a given scale.

// guardDigits are computed beyond the scale of an inexact result. Rounding half of them away first restores
// a result that is an exact tie in decimal, such as 0.15^9 at scale 17, which no binary fraction can hold.
const guardDigits = 40

// ComputeSquareRoot returns the square root of v, which is not negative.
func ComputeSquareRoot(v Value, scale int) Value {
	square := RoundNumeric(v, 2*(scale+1), RoundTowardZero).getCoefficient()
	return RoundNumeric(newBigNumeric(new(big.Int).Sqrt(square), scale+1), scale, RoundHalfAway)
}

// ComputeExponential returns e^v, which is about 10^weight.
func ComputeExponential(v Value, weight, scale int) Value {
	return roundFloat(computeExp(v.toFloat(max(weight+scale, 0))), scale)
}

// ComputeNaturalLogarithm returns ln v for a positive v.
func ComputeNaturalLogarithm(v Value, scale int) Value {
	return roundFloat(computeLn(v.toFloat(scale)), scale)
}

// ComputeLogarithm returns the logarithm of a positive v to a positive base other than 1.
func ComputeLogarithm(base, v Value, scale int) Value {
	digitCount := scale + 2*base.Scale() // The divisor can be as small as 10^-base.Scale().
	quotient := computeLn(v.toFloat(digitCount))
	return roundFloat(quotient.Quo(quotient, computeLn(base.toFloat(digitCount))), scale)
}

// ComputePower returns base^exponent, which is about 10^weight, for a positive base.
func ComputePower(base, exponent Value, weight, scale int) Value {
	digitCount := max(weight+scale, 0) + base.Scale() // A logarithm near 0 has up to base.Scale() leading zeros.
	logarithm := computeLn(base.toFloat(digitCount))
	return roundFloat(computeExp(logarithm.Mul(logarithm, exponent.toFloat(digitCount))), scale)
}

// ComputeIntegerPower returns base^exponent, which is about 10^weight. base is not 0 if exponent is negative.
func ComputeIntegerPower(base Value, exponent int32, weight, scale int) (Value, error) {
	square := base.toFloat(max(weight+scale, 0))
	power := newFloatLike(square, 1)
	for remaining := getMagnitude(int64(exponent)); remaining > 0; remaining /= 2 {
		if remaining%2 == 1 {
			power.Mul(power, square)
		}
		square.Mul(square, square)
	}
	if exponent < 0 {
		power.Quo(big.NewFloat(1), power)
	}
	return CheckNumericRange(roundFloat(power, scale))
}

// toFloat returns v with digitCount significant digits and guardDigits more.
func (v Value) toFloat(digitCount int) *big.Float {
	precision := uint(float64(digitCount+guardDigits) * math.Log2(10))
	number := new(big.Float).SetPrec(precision).SetInt(v.getCoefficient())
	return number.Quo(number, new(big.Float).SetInt(getPowerOfTen(v.Scale())))
}

func newFloatLike(model *big.Float, value int64) *big.Float {
	return new(big.Float).SetPrec(model.Prec()).SetInt64(value)
}

func roundFloat(number *big.Float, scale int) Value {
	number.Mul(number, new(big.Float).SetInt(getPowerOfTen(scale+guardDigits)))
	coefficient, _ := number.Int(nil)
	guarded := RoundNumeric(newBigNumeric(coefficient, scale+guardDigits), scale+guardDigits/2, RoundHalfAway)
	return RoundNumeric(guarded, scale, RoundHalfAway)
}

// isNegligible reports whether adding term would leave sum unchanged.
func isNegligible(term, sum *big.Float) bool {
	return term.Sign() == 0 || sum.MantExp(nil)-term.MantExp(nil) > int(sum.Prec())
}

// computeExp sums the Taylor series of e^(x / 2^k) and squares the sum k times.
func computeExp(x *big.Float) *big.Float {
	halvingCount := max(0, x.MantExp(nil)+int(math.Sqrt(float64(x.Prec()))))
	reduced := new(big.Float).SetMantExp(x, -halvingCount)
	reduced.SetPrec(x.Prec() + uint(halvingCount)) // Each squaring loses a bit.
	sum, term := newFloatLike(reduced, 1), newFloatLike(reduced, 1)
	for index := 1.0; !isNegligible(term, sum); index++ {
		term.Mul(term, reduced)
		term.Quo(term, big.NewFloat(index))
		sum.Add(sum, term)
	}
	for range halvingCount {
		sum.Mul(sum, sum)
	}
	return sum
}

// computeLn solves e^y = x by Halley's method, starting from a float64. Each step triples the correct bits.
func computeLn(x *big.Float) *big.Float {
	const estimateBits = 30
	mantissa := new(big.Float)
	exponent := x.MantExp(mantissa)
	fraction, _ := mantissa.Float64()
	y := big.NewFloat(math.Log(2*fraction) + float64(exponent-1)*math.Ln2) // Exactly 0 for x = 1.
	for correctBits := uint(estimateBits); correctBits < x.Prec(); correctBits *= 3 {
		y.SetPrec(min(3*correctBits, x.Prec()) + 64)
		power := computeExp(y)
		correction := newFloatLike(y, 0).Sub(x, power)
		correction.Quo(correction, power.Add(power, x))
		y.Add(y, correction.Add(correction, correction))
	}
	return y
}

package types

import (
	"cmp"
	"math"
	"math/big"
	"math/bits"
	"unsafe"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// A numeric is coefficient * 10^-scale, where scale >= 0 is also the number of digits displayed.
// The coefficient is inline exactly when its magnitude fits in 63 bits. NaN and the infinities have
// the scale specialScale and a coefficient that orders them.
const (
	specialScale = -1
	// MaxNumericScale and MaxNumericDigits bound the digits after and before the decimal point.
	MaxNumericScale  = 16383
	MaxNumericDigits = 131072
	// maxInlineDigits is the number of decimal digits that always fit in an int64.
	maxInlineDigits = 18
)

// The numerics that are not finite.
var (
	NumericNegativeInfinity = Value{kind: NumericKind, first: -1, second: specialScale}
	NumericInfinity         = Value{kind: NumericKind, first: 1, second: specialScale}
	NumericNaN              = Value{kind: NumericKind, first: 2, second: specialScale}
)

var powersOfTen = [maxInlineDigits + 1]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10,
	1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}

// NewNumeric returns coefficient * 10^-scale. scale is not negative.
func NewNumeric(coefficient int64, scale int) Value {
	if coefficient == math.MinInt64 {
		return newBigNumeric(big.NewInt(coefficient), scale)
	}
	return Value{kind: NumericKind, first: coefficient, second: int64(scale)}
}

// newBigNumeric takes ownership of coefficient. scale may be negative.
func newBigNumeric(coefficient *big.Int, scale int) Value {
	if scale < 0 {
		coefficient, scale = shiftDecimal(coefficient, -scale), 0
	}
	if coefficient.BitLen() < 64 {
		return Value{kind: NumericKind, first: coefficient.Int64(), second: int64(scale)}
	}
	return Value{
		kind: NumericKind, pointer: unsafe.Pointer(coefficient), first: int64(coefficient.Sign()), second: int64(scale),
	}
}

// CheckNumericRange returns v, or 22003 if it exceeds MaxNumericScale or MaxNumericDigits.
func CheckNumericRange(v Value) (Value, error) {
	const minBitsPerDigit = 3
	maxDigitCount := MaxNumericDigits + v.Scale()
	isNearLimit := v.pointer != nil && v.getCoefficient().BitLen() > minBitsPerDigit*maxDigitCount
	if v.Scale() > MaxNumericScale || isNearLimit && v.getCoefficient().CmpAbs(getPowerOfTen(maxDigitCount)) >= 0 {
		return Null, NewNumericOverflowError()
	}
	return v, nil
}

// NewNumericOverflowError reports a numeric beyond MaxNumericDigits or MaxNumericScale.
func NewNumericOverflowError() error {
	return pgerror.New(pgerrcode.NumericValueOutOfRange, "value overflows numeric format")
}

// NewDivisionByZeroError returns the error 22012.
func NewDivisionByZeroError() error { return pgerror.New(pgerrcode.DivisionByZero, "division by zero") }

// getCoefficient returns the coefficient of a finite numeric. The caller must not modify it.
func (v Value) getCoefficient() *big.Int {
	if v.kind == NumericKind && v.pointer != nil {
		return (*big.Int)(v.pointer)
	}
	return big.NewInt(v.first)
}

// Scale returns the digits after the decimal point of a finite numeric.
func (v Value) Scale() int { return int(v.second) }

// IsFinite reports whether a numeric is neither NaN nor infinite.
func (v Value) IsFinite() bool { return v.second != specialScale }

// IsNaN reports whether a numeric is NaN.
func (v Value) IsNaN() bool { return !v.IsFinite() && v.first == NumericNaN.first }

// Sign returns -1, 0 or 1 for a numeric or an integer. NaN counts as positive.
func (v Value) Sign() int { return cmp.Compare(v.first, 0) }

func (v Value) isInline() bool { return v.pointer == nil && v.IsFinite() }

func getPowerOfTen(exponent int) *big.Int {
	if exponent <= maxInlineDigits {
		return big.NewInt(powersOfTen[exponent])
	}
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil)
}

func shiftDecimal(coefficient *big.Int, digits int) *big.Int {
	power := getPowerOfTen(digits)
	return power.Mul(power, coefficient)
}

func getMagnitude(value int64) uint64 {
	if value < 0 {
		return -uint64(value)
	}
	return uint64(value)
}

// AddInt64 returns a + b and whether it fits.
func AddInt64(a, b int64) (int64, bool) { return a + b, (a+b > a) == (b > 0) }

// SubtractInt64 returns a - b and whether it fits.
func SubtractInt64(a, b int64) (int64, bool) { return a - b, (a-b < a) == (b > 0) }

// MultiplyInt64 returns a * b and whether it fits.
func MultiplyInt64(a, b int64) (int64, bool) {
	high, low := bits.Mul64(getMagnitude(a), getMagnitude(b))
	return a * b, high == 0 && (low < 1<<63 || low == 1<<63 && (a < 0) != (b < 0))
}

// ScaledInt returns v * 10^scale for an integer or a numeric, and whether that is an exact int64.
func (v Value) ScaledInt(scale int) (int64, bool) {
	shift := scale - v.Scale()
	switch {
	case !v.IsFinite():
		return 0, false
	case v.pointer == nil && shift == 0:
		return v.first, true
	case v.pointer == nil && shift > 0 && shift <= maxInlineDigits:
		return MultiplyInt64(v.first, powersOfTen[shift])
	case v.pointer == nil && shift < 0 && shift >= -maxInlineDigits:
		return v.first / powersOfTen[-shift], v.first%powersOfTen[-shift] == 0
	}
	quotient, remainder := shiftDecimal(v.getCoefficient(), max(shift, 0)), new(big.Int)
	quotient.QuoRem(quotient, getPowerOfTen(max(-shift, 0)), remainder)
	return quotient.Int64(), remainder.Sign() == 0 && quotient.IsInt64()
}

// alignInline returns the coefficients of a and b at their larger scale, if both fit.
func alignInline(a, b Value) (left, right int64, ok bool) {
	if !a.isInline() || !b.isInline() {
		return 0, 0, false
	}
	if a.second == b.second {
		return a.first, b.first, true
	}
	scale := max(a.Scale(), b.Scale())
	left, leftFits := a.ScaledInt(scale)
	right, rightFits := b.ScaledInt(scale)
	return left, right, leftFits && rightFits
}

// alignBig returns copies of the coefficients of a and b at their larger scale.
func alignBig(a, b Value) (left, right *big.Int, scale int) {
	scale = max(a.Scale(), b.Scale())
	return shiftDecimal(a.getCoefficient(), scale-a.Scale()), shiftDecimal(b.getCoefficient(), scale-b.Scale()), scale
}

// getSpecialRank orders -Infinity, the finite numerics, Infinity and NaN.
func (v Value) getSpecialRank() int64 {
	if v.IsFinite() {
		return 0
	}
	return v.first
}

func compareNumerics(a, b Value) int {
	if left, right, ok := alignInline(a, b); ok {
		return cmp.Compare(left, right)
	}
	if !a.IsFinite() || !b.IsFinite() {
		return cmp.Compare(a.getSpecialRank(), b.getSpecialRank())
	}
	left, right, _ := alignBig(a, b)
	return left.Cmp(right)
}

// reduceToFloat keeps only what decides an operation with a non-finite operand.
func (v Value) reduceToFloat() float64 {
	switch {
	case v.IsFinite():
		return float64(v.Sign())
	case v.IsNaN():
		return math.NaN()
	}
	return math.Inf(v.Sign())
}

// NegateNumeric returns -v.
func NegateNumeric(v Value) Value {
	if v.pointer != nil {
		return newBigNumeric(new(big.Int).Neg(v.getCoefficient()), v.Scale())
	}
	if !v.IsNaN() {
		v.first = -v.first
	}
	return v
}

// AddNumerics returns a + b.
func AddNumerics(a, b Value) (Value, error) { return CheckNumericRange(AddUnbounded(a, b)) }

// AddUnbounded returns a + b as an intermediate result, which may exceed the limits of numeric.
func AddUnbounded(a, b Value) Value {
	if left, right, ok := alignInline(a, b); ok {
		if sum, fits := AddInt64(left, right); fits {
			return NewNumeric(sum, max(a.Scale(), b.Scale()))
		}
	}
	if !a.IsFinite() || !b.IsFinite() {
		return FloatToNumeric(a.reduceToFloat()+b.reduceToFloat(), 1)
	}
	left, right, scale := alignBig(a, b)
	return newBigNumeric(left.Add(left, right), scale)
}

// SubtractNumerics returns a - b.
func SubtractNumerics(a, b Value) (Value, error) { return AddNumerics(a, NegateNumeric(b)) }

// MultiplyNumerics returns a * b.
func MultiplyNumerics(a, b Value) (Value, error) {
	product := MultiplyUnbounded(a, b)
	if product.Scale() > MaxNumericScale {
		product = RoundNumeric(product, MaxNumericScale, RoundHalfAway)
	}
	return CheckNumericRange(product)
}

// MultiplyUnbounded returns a * b as an intermediate result, which may exceed the limits of numeric.
func MultiplyUnbounded(a, b Value) Value {
	if !a.IsFinite() || !b.IsFinite() {
		return FloatToNumeric(a.reduceToFloat()*b.reduceToFloat(), 1)
	}
	scale := a.Scale() + b.Scale()
	if product, fits := MultiplyInt64(a.first, b.first); fits && a.isInline() && b.isInline() {
		return NewNumeric(product, scale)
	}
	return newBigNumeric(new(big.Int).Mul(a.getCoefficient(), b.getCoefficient()), scale)
}

// GetLeadingGroup returns the exponent and value of the first base-10000 digit of a finite numeric.
// PostgreSQL derives the scale of inexact results from them.
func (v Value) GetLeadingGroup() (weight, group int) {
	if v.Sign() == 0 {
		return 0, 0
	}
	var scratch [20]byte
	digits := v.appendDigits(scratch[:0])
	exponent := len(digits) - 1 - v.Scale()
	for i := range exponent&3 + 1 {
		group *= 10
		if i < len(digits) {
			group += int(digits[i] - '0')
		}
	}
	return exponent >> 2, group
}

// Inexact results have at least MinSignificantDigits digits and at most MaxResultScale decimals.
const (
	MinSignificantDigits = 16
	MaxResultScale       = 1000
)

// DivideNumerics returns a / b with the scale that PostgreSQL chooses.
func DivideNumerics(a, b Value) (Value, error) {
	leftWeight, leftGroup := a.GetLeadingGroup()
	rightWeight, rightGroup := b.GetLeadingGroup()
	weight := leftWeight - rightWeight
	if leftGroup <= rightGroup {
		weight--
	}
	scale := min(max(MinSignificantDigits-4*weight, a.Scale(), b.Scale(), 0), MaxResultScale)
	return DivideNumericsToScale(a, b, scale, RoundHalfAway)
}

// DivideNumericsToScale returns a / b rounded to scale.
func DivideNumericsToScale(a, b Value, scale int, rounding Rounding) (Value, error) {
	if b.Sign() == 0 && !a.IsNaN() {
		return Null, NewDivisionByZeroError()
	}
	if !a.IsFinite() || !b.IsFinite() {
		return FloatToNumeric(a.reduceToFloat()/b.reduceToFloat(), 1), nil
	}
	left, right, _ := alignBig(a, b)
	return CheckNumericRange(newBigNumeric(divideRounded(shiftDecimal(left, scale), right, rounding), scale))
}

// ModuloNumerics returns the remainder of a / b, which has the sign of a.
func ModuloNumerics(a, b Value) (Value, error) {
	switch {
	case b.Sign() == 0 && !a.IsNaN():
		return Null, NewDivisionByZeroError()
	case !a.IsFinite() || b.IsNaN():
		return NumericNaN, nil
	case !b.IsFinite():
		return a, nil
	}
	left, right, scale := alignBig(a, b)
	return newBigNumeric(left.Rem(left, right), scale), nil
}

// Rounding is a rounding mode.
type Rounding uint8

// The modes of round, trunc, floor and ceil.
const (
	RoundHalfAway Rounding = iota
	RoundTowardZero
	RoundFloor
	RoundCeiling
)

// incrementsMagnitude decides an inexact quotient of the given sign.
func (r Rounding) incrementsMagnitude(sign int, isHalfOrMore bool) bool {
	switch r {
	case RoundHalfAway:
		return isHalfOrMore
	case RoundFloor:
		return sign < 0
	case RoundCeiling:
		return sign > 0
	}
	return false
}

func divideRounded(dividend, divisor *big.Int, rounding Rounding) *big.Int {
	quotient, remainder := new(big.Int).QuoRem(dividend, divisor, new(big.Int))
	sign := remainder.Sign() * divisor.Sign()
	if rounding.incrementsMagnitude(sign, remainder.Lsh(remainder, 1).CmpAbs(divisor) >= 0) {
		quotient.Add(quotient, big.NewInt(int64(sign)))
	}
	return quotient
}

// RoundNumeric returns v with scale decimals. A negative scale rounds to a multiple of 10^-scale.
func RoundNumeric(v Value, scale int, rounding Rounding) Value {
	dropped := v.Scale() - scale
	switch {
	case dropped == 0 || !v.IsFinite():
		return v
	case dropped < 0:
		if coefficient, fits := v.ScaledInt(scale); fits {
			return NewNumeric(coefficient, scale)
		}
		return newBigNumeric(shiftDecimal(v.getCoefficient(), -dropped), scale)
	case v.isInline() && dropped <= maxInlineDigits && scale >= 0:
		divisor := powersOfTen[dropped]
		quotient, remainder := v.first/divisor, v.first%divisor
		sign := cmp.Compare(remainder, 0)
		if rounding.incrementsMagnitude(sign, 2*getMagnitude(remainder) >= uint64(divisor)) {
			quotient += int64(sign)
		}
		return NewNumeric(quotient, scale)
	}
	return newBigNumeric(divideRounded(v.getCoefficient(), getPowerOfTen(dropped), rounding), scale)
}

func applyNumericPrecision(v Value, precision, scale int) (Value, error) {
	v = RoundNumeric(v, scale, RoundHalfAway)
	digits := precision - scale + v.Scale()
	var fits bool
	switch {
	case !v.IsFinite():
		fits = v.IsNaN()
	case v.isInline():
		fits = digits > maxInlineDigits || getMagnitude(v.first) < uint64(powersOfTen[digits])
	default:
		fits = v.getCoefficient().CmpAbs(getPowerOfTen(digits)) < 0
	}
	if fits {
		return v, nil
	}
	return Null, withDetail(pgerror.New(pgerrcode.NumericValueOutOfRange, "numeric field overflow"),
		"A field with precision %d, scale %d must round to an absolute value less than 10^%d.",
		precision, scale, precision-scale)
}

package types

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// appendDigits appends the decimal digits of the coefficient's magnitude.
func (v Value) appendDigits(buffer []byte) []byte {
	if v.pointer == nil {
		return strconv.AppendUint(buffer, getMagnitude(v.first), 10)
	}
	return append(buffer, strings.TrimPrefix(v.getCoefficient().String(), "-")...)
}

func appendNumericText(buffer []byte, v Value) []byte {
	if v.IsNaN() {
		return append(buffer, "NaN"...)
	}
	if v.Sign() < 0 {
		buffer = append(buffer, '-')
	}
	if !v.IsFinite() {
		return append(buffer, "Infinity"...)
	}
	var scratch [20]byte
	digits := v.appendDigits(scratch[:0])
	point := len(digits) - v.Scale()
	switch {
	case v.Scale() == 0:
		return append(buffer, digits...)
	case point > 0:
		return append(append(append(buffer, digits[:point]...), '.'), digits[point:]...)
	}
	return append(appendZeros(append(buffer, "0."...), -point), digits...)
}

func appendZeros(buffer []byte, count int) []byte {
	for range count {
		buffer = append(buffer, '0')
	}
	return buffer
}

func isDigit(c byte) bool { return c-'0' < 10 }

func cutDigits(text string) (digits, rest string) {
	length := 0
	for length < len(text) && isDigit(text[length]) {
		length++
	}
	return text[:length], text[length:]
}

func cutSign(text string) (isNegative bool, rest string) {
	rest, isNegative = strings.CutPrefix(text, "-")
	if isNegative {
		return true, rest
	}
	return false, strings.TrimPrefix(text, "+")
}

// CutPaddedInteger parses the integer after any white space at the start of text. Beyond int64 it saturates.
func CutPaddedInteger(text string) (number int64, rest string, hasDigits bool) {
	text = skipSpace(text)
	number, rest, _ = CutInteger(text, 64)
	return number, rest, len(rest) < len(text)
}

// ParseNumeric parses the text format of numeric.
func ParseNumeric(text string) (Value, error) {
	isNegative, rest := cutSign(trimSpace(text))
	whole, rest := cutDigits(rest)
	var fraction string
	if strings.HasPrefix(rest, ".") {
		fraction, rest = cutDigits(rest[1:])
	}
	if whole == "" && fraction == "" {
		if special, err := strconv.ParseFloat(trimSpace(text), 64); err == nil {
			return FloatToNumeric(special, 1), nil
		}
		return Null, newSyntaxError(Numeric, text)
	}
	scale := len(fraction)
	if rest != "" {
		exponent, tail, hasDigits := CutPaddedInteger(rest[1:])
		hasExponent := rest[0]|0x20 == 'e' && hasDigits
		if hasExponent && getMagnitude(exponent) >= math.MaxInt32/2 {
			return Null, NewNumericOverflowError()
		}
		if !hasExponent || tail != "" {
			return Null, newSyntaxError(Numeric, text)
		}
		scale -= int(exponent)
	}
	return newNumericFromDigits(isNegative, whole, fraction, scale)
}

// newNumericFromDigits builds the numeric whose coefficient is the digits of high followed by low.
func newNumericFromDigits(isNegative bool, high, low string, scale int) (v Value, err error) {
	high = strings.TrimLeft(high, "0")
	if scale < 0 && high == "" && strings.Trim(low, "0") == "" { // Zero with any exponent.
		return NewNumeric(0, 0), nil
	}
	digitCount := len(high) + len(low)
	switch {
	case scale > MaxNumericScale || digitCount-scale > MaxNumericDigits:
		return Null, NewNumericOverflowError()
	case digitCount <= maxInlineDigits && scale >= 0:
		var coefficient int64
		for _, part := range [...]string{high, low} {
			for i := range len(part) {
				coefficient = coefficient*10 + int64(part[i]-'0')
			}
		}
		v = NewNumeric(coefficient, scale)
	default:
		coefficient, ok := new(big.Int).SetString("0"+high+low, 10)
		if !ok {
			return Null, newCorruptionError("numeric")
		}
		v = newBigNumeric(coefficient, scale)
	}
	if isNegative {
		v = NegateNumeric(v)
	}
	return v, nil
}

// FloatToNumeric rounds value to significantDigits and drops trailing zeros.
func FloatToNumeric(value float64, significantDigits int) Value {
	switch {
	case math.IsNaN(value):
		return NumericNaN
	case math.IsInf(value, 1):
		return NumericInfinity
	case math.IsInf(value, -1):
		return NumericNegativeInfinity
	}
	v, _ := ParseNumeric(strconv.FormatFloat(value, 'g', significantDigits, 64)) // Every finite float is in range.
	return v
}

// The binary format is four 16-bit fields (group count, weight of the first group, sign, scale)
// followed by the base-10000 groups.
const (
	binaryNumericHeader   = 8
	binaryNumericNegative = 0x4000
)

var (
	binarySpecialSigns = []uint16{0xF000, 0xD000, 0xC000}
	specialNumerics    = []Value{NumericNegativeInfinity, NumericInfinity, NumericNaN}
)

func (v Value) getSpecialIndex() int { return int(max(v.first, 0)) }

func appendNumericBinary(buffer []byte, v Value) []byte {
	if !v.IsFinite() {
		return binary.BigEndian.AppendUint64(buffer, uint64(binarySpecialSigns[v.getSpecialIndex()])<<16)
	}
	if v.Sign() == 0 {
		return binary.BigEndian.AppendUint64(buffer, uint64(v.Scale()))
	}
	var scratch [28]byte
	digits := v.appendDigits(append(scratch[:0], "000"...))
	exponent := len(digits) - 4 - v.Scale()
	digits = bytes.TrimRight(digits[exponent&3:], "0")
	digits = appendZeros(digits, -len(digits)&3)
	header := uint64(len(digits)/4)<<48 | uint64(uint16(exponent>>2))<<32 | uint64(v.Scale())
	if v.Sign() < 0 {
		header |= binaryNumericNegative << 16
	}
	buffer = binary.BigEndian.AppendUint64(buffer, header)
	for ; len(digits) > 0; digits = digits[4:] {
		var group uint16
		for _, digit := range digits[:4] {
			group = group*10 + uint16(digit-'0')
		}
		buffer = binary.BigEndian.AppendUint16(buffer, group)
	}
	return buffer
}

func parseNumericBinary(data []byte) (Value, error) {
	if len(data) < binaryNumericHeader || len(data) != binaryNumericHeader+2*int(binary.BigEndian.Uint16(data)) {
		return Null, newBinaryFormatError(Numeric)
	}
	weight := int(int16(binary.BigEndian.Uint16(data[2:])))
	sign, scale := binary.BigEndian.Uint16(data[4:]), int(binary.BigEndian.Uint16(data[6:]))
	if index := slices.Index(binarySpecialSigns, sign); index >= 0 {
		return specialNumerics[index], nil
	}
	groups := data[binaryNumericHeader:]
	isValid := sign&^binaryNumericNegative == 0 && scale <= MaxNumericScale
	var inline int64
	for i := 0; i < len(groups); i += 2 {
		group := binary.BigEndian.Uint16(groups[i:])
		isValid = isValid && group < 10000
		inline = inline*10000 + int64(group)
	}
	if !isValid {
		return Null, newBinaryFormatError(Numeric)
	}
	var v Value
	switch digitCount, storedScale := 2*len(groups), 2*len(groups)-4*(weight+1); {
	case digitCount+max(-storedScale, 0) > maxInlineDigits:
		v = newBigNumeric(combineGroups(groups), storedScale)
	case storedScale < 0:
		v = NewNumeric(inline*powersOfTen[-storedScale], 0)
	default:
		v = NewNumeric(inline, storedScale)
	}
	if sign == binaryNumericNegative {
		v = NegateNumeric(v)
	}
	return RoundNumeric(v, scale, RoundTowardZero), nil
}

// combineGroups converts big-endian base-10000 groups by halves, which is subquadratic.
func combineGroups(groups []byte) *big.Int {
	switch len(groups) {
	case 0:
		return new(big.Int)
	case 2:
		return big.NewInt(int64(binary.BigEndian.Uint16(groups)))
	}
	middle := len(groups) / 4 * 2
	high := shiftDecimal(combineGroups(groups[:middle]), 2*(len(groups)-middle))
	return high.Add(high, combineGroups(groups[middle:]))
}

package types

import (
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// ApplyModifier fits v, a value of t's base type, to t's length, precision or scale. A string that
// is too long is truncated if isExplicit, and is otherwise an error.
func ApplyModifier(t Type, v Value, isExplicit bool) (Value, error) {
	if t.Modifier < 0 || v.IsNull() {
		return v, nil
	}
	if precision, scale, ok := t.NumericPrecision(); ok {
		return applyNumericPrecision(v, precision, scale)
	}
	if length, ok := t.MaxLength(); ok {
		return applyLength(t, v, length, isExplicit)
	}
	switch {
	case v.kind == ArrayKind:
		return MapArray(v, func(element Value) (Value, error) {
			return ApplyModifier(t.Element(), element, isExplicit)
		})
	case t.IsBitString():
		return applyBitLength(t, v, isExplicit)
	case t.OID == IntervalOID:
		return NewInterval(applyIntervalModifier(v.Interval(), t.Modifier)), nil
	case t.Category() == DateTimeCategory && t.OID != DateOID && v.IsFiniteTimestamp():
		return NewInt(roundMicroseconds(v.first, t.Modifier)), nil
	}
	return v, nil
}

func applyLength(t Type, v Value, length int, isExplicit bool) (Value, error) {
	text := v.Text()
	if len(text) > length {
		end := GetCharacterOffset(text, length)
		if !isExplicit && trimPadding(text[end:]) != "" {
			return Null, pgerror.New(pgerrcode.StringDataRightTruncationDataException, "value too long for type %s",
				t.StripDomain())
		}
		text = text[:end]
	}
	if t.OID == BPCharOID {
		return NewPaddedString(text + strings.Repeat(" ", length-utf8.RuneCountInString(text))), nil
	}
	return NewString(text), nil
}

// GetCharacterOffset returns the byte length of the first count characters of text.
func GetCharacterOffset(text string, count int) int {
	for offset := range text {
		if count <= 0 {
			return offset
		}
		count--
	}
	return len(text)
}

func roundMicroseconds(microseconds int64, precision int32) int64 {
	if precision >= maxTimePrecision {
		return microseconds
	}
	unit := powersOfTen[maxTimePrecision-precision]
	remainder := microseconds % unit
	if rounded, fits := AddInt64(microseconds-remainder, 2*remainder/unit*unit); fits {
		return rounded
	}
	return microseconds - remainder
}

package types

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
)

// Compare orders two values of the same kind as PostgreSQL's default ordering under the C collation
// does. NULL sorts last and equals NULL; NaN sorts above all numbers and equals NaN.
func Compare(a, b Value) int {
	if a.kind != b.kind {
		return cmp.Compare(a.kind-1, b.kind-1) // NullKind wraps around to the end.
	}
	switch a.kind {
	case IntKind:
		return cmp.Compare(a.first, b.first)
	case StringKind:
		return strings.Compare(a.Text(), b.Text())
	case PaddedStringKind:
		return strings.Compare(trimPadding(a.Text()), trimPadding(b.Text()))
	case FloatKind:
		return cmp.Compare(getOrderedFloatBits(a.Float()), getOrderedFloatBits(b.Float()))
	case NumericKind:
		return compareNumerics(a, b)
	case UUIDKind:
		return cmp.Or(cmp.Compare(uint64(a.first), uint64(b.first)), cmp.Compare(uint64(a.second), uint64(b.second)))
	case IntervalKind:
		leftDays, leftMicroseconds := a.Interval().normalize()
		rightDays, rightMicroseconds := b.Interval().normalize()
		return cmp.Or(cmp.Compare(leftDays, rightDays), cmp.Compare(leftMicroseconds, rightMicroseconds))
	case JSONBKind:
		return compareDocuments(a, b)
	case ArrayKind, RecordKind:
		return CompareContainers(a, b, Compare)
	}
	return 0
}

// CompareContainers is Compare for two arrays or two records, whose elements or fields compareChildren orders.
func CompareContainers(a, b Value, compareChildren func(a, b Value) int) int {
	if order := slices.CompareFunc(a.getChildren(), b.getChildren(), compareChildren); order != 0 || a.kind == RecordKind {
		return order
	}
	var left, right [2*MaxArrayDimensions + 1]int64
	return slices.Compare(a.Array().appendShape(left[:0]), b.Array().appendShape(right[:0]))
}

func compareDocuments(a, b Value) int {
	switch {
	case a.Text() == b.Text():
		return 0
	case isEmptyJSONArray(a):
		return -1
	case isEmptyJSONArray(b):
		return 1
	}
	return CompareJSON(a.JSON(), b.JSON())
}

// Equal reports whether a IS NOT DISTINCT FROM b.
func Equal(a, b Value) bool {
	if a.kind == StringKind && b.kind == StringKind {
		return a.Text() == b.Text()
	}
	return Compare(a, b) == 0
}

// AppendGroupKey appends a self-delimiting key that is the same exactly for Equal values.
func AppendGroupKey(buffer []byte, v Value) []byte {
	if v.kind == StringKind {
		return append(binary.AppendUvarint(append(buffer, tagString), uint64(v.first)), v.Text()...)
	}
	return appendAscendingKey(buffer, v)
}

func trimPadding(text string) string { return strings.TrimRight(text, " ") }

// getOrderedFloatBits maps floats to integers in SQL order, merging the zeros and the NaNs.
func getOrderedFloatBits(value float64) uint64 {
	switch {
	case math.IsNaN(value):
		return math.MaxUint64
	case value < 0:
		return ^math.Float64bits(value)
	}
	return math.Float64bits(value) | 1<<63
}

// appendShape appends what orders arrays with equal elements: the dimension count, the lengths and
// the lower bounds.
func (a *Array) appendShape(shape []int64) []int64 {
	if len(a.Elements) == 0 {
		return append(shape, 0)
	}
	shape = append(shape, int64(len(a.Dimensions)))
	for _, dimension := range a.Dimensions {
		shape = append(shape, int64(dimension.Length))
	}
	for _, dimension := range a.Dimensions {
		shape = append(shape, int64(dimension.LowerBound))
	}
	return shape
}

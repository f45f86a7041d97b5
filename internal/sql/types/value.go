package types

import (
	"encoding/binary"
	"math"
	"unsafe"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// Kind is the representation of a Value. Several types share one kind.
type Kind uint8

const (
	NullKind Kind = iota
	// IntKind holds booleans (0 or 1), integers, object identifiers, dates (days since 2000-01-01),
	// times (microseconds since midnight) and timestamps (microseconds since 2000-01-01).
	IntKind
	// FloatKind holds float8, and float4 after rounding to single precision.
	FloatKind
	NumericKind
	// StringKind holds text, varchar, name, "char", bytea, json and untyped literals.
	StringKind
	// PaddedStringKind holds character(n), whose trailing spaces do not count in comparisons.
	PaddedStringKind
	// JSONBKind holds the canonical text of a jsonb document.
	JSONBKind
	UUIDKind
	IntervalKind
	ArrayKind
	RecordKind
)

// Value is an immutable SQL value. The zero Value is NULL. Only arrays, records and numerics
// beyond 18 digits allocate. A Value does not know its Type. Do not use ==; use Equal.
//
// It has four fields so that the compiler keeps it in registers.
type Value struct {
	// pointer addresses string bytes, a big.Int, an Array or a RecordValue.
	pointer unsafe.Pointer
	// first is the integer, the float's bits, the string length, the numeric coefficient, the
	// interval's microseconds or the high half of the UUID.
	first int64
	// second is the numeric scale, the interval's months and days, or the low half of the UUID.
	second int64
	kind   Kind
}

// Common values.
var (
	Null      Value
	True      = NewBool(true)
	False     = NewBool(false)
	VoidValue = NewString("")
)

// Kind returns the representation of v.
func (v Value) Kind() Kind { return v.kind }

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.kind == NullKind }

// NewBool returns a boolean.
func NewBool(value bool) Value {
	var number int64
	if value {
		number = 1
	}
	return NewInt(number)
}

// Bool returns a boolean's value; NULL yields false.
func (v Value) Bool() bool { return v.first != 0 }

// NewInt returns a value of IntKind. The caller has checked the range of its type.
func NewInt(value int64) Value { return Value{kind: IntKind, first: value} }

// Int returns the content of a value of IntKind.
func (v Value) Int() int64 { return v.first }

// NewFloat returns a float8, or a float4 if value has single precision.
func NewFloat(value float64) Value {
	return Value{kind: FloatKind, first: int64(math.Float64bits(value))}
}

// Float returns the content of a float4 or float8.
func (v Value) Float() float64 { return math.Float64frombits(uint64(v.first)) }

func newStringOfKind(kind Kind, text string) Value {
	return Value{kind: kind, pointer: unsafe.Pointer(unsafe.StringData(text)), first: int64(len(text))}
}

// aliasString returns data as a string without copying. data must never change afterwards.
func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// NewString returns a value of StringKind.
func NewString(text string) Value { return newStringOfKind(StringKind, text) }

// NewBytes returns a value of StringKind that aliases data, which must never change afterwards.
func NewBytes(data []byte) Value { return NewString(aliasString(data)) }

// NewPaddedString returns a character(n) value. text includes its padding.
func NewPaddedString(text string) Value { return newStringOfKind(PaddedStringKind, text) }

// Text returns the content of a value of StringKind, PaddedStringKind or JSONBKind. It returns ""
// for any other kind.
func (v Value) Text() string {
	if v.kind-StringKind > JSONBKind-StringKind {
		return ""
	}
	return unsafe.String((*byte)(v.pointer), v.first)
}

// Bytes returns Text without copying. The caller must not modify the result.
func (v Value) Bytes() []byte {
	text := v.Text()
	return unsafe.Slice(unsafe.StringData(text), len(text))
}

// NewUUID returns a uuid.
func NewUUID(id [16]byte) Value {
	return Value{
		kind: UUIDKind, first: int64(binary.BigEndian.Uint64(id[:])), second: int64(binary.BigEndian.Uint64(id[8:])),
	}
}

// UUID returns the content of a uuid.
func (v Value) UUID() (id [16]byte) {
	v.appendUUIDBytes(id[:0])
	return id
}

func (v Value) appendUUIDBytes(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(v.first)), uint64(v.second))
}

// Duration is the content of an interval. Its parts are independent, as in PostgreSQL.
type Duration struct {
	Months, Days int32
	Microseconds int64
}

// NewInterval returns an interval.
func NewInterval(d Duration) Value {
	return Value{kind: IntervalKind, first: d.Microseconds, second: int64(d.Months)<<32 | int64(uint32(d.Days))}
}

// Interval returns the content of an interval.
func (v Value) Interval() Duration {
	return Duration{Months: int32(v.second >> 32), Days: int32(v.second), Microseconds: v.first}
}

// Array is the content of an array value.
type Array struct {
	// Elements are in row-major order.
	Elements []Value
	// Dimensions is empty for an array without elements, unless NewVector made it.
	Dimensions []Dimension
	extent     extent
	// buffer is set by AppendElement.
	buffer *arrayBuffer
}

// Dimension is the extent of an array along one axis.
type Dimension struct{ Length, LowerBound int32 }

// NewArray returns a one-dimensional array with lower bound 1. It keeps elements.
func NewArray(elements []Value) Value { return NewArrayFrom(1, elements) }

// NewArrayFrom returns a one-dimensional array with lowerBound. It keeps elements.
func NewArrayFrom(lowerBound int32, elements []Value) Value {
	storage := &struct {
		array      Array
		dimensions [1]Dimension
	}{dimensions: [1]Dimension{{int32(len(elements)), lowerBound}}}
	storage.array = Array{elements, storage.dimensions[:min(1, len(elements))], measureChildren(elements), nil}
	return Value{kind: ArrayKind, pointer: unsafe.Pointer(&storage.array)}
}

// NewVector returns an int2vector or oidvector, which has a dimension even if it is empty. It keeps elements.
func NewVector(elements []Value) Value {
	dimensions := []Dimension{{Length: int32(len(elements))}}
	return Value{kind: ArrayKind, pointer: unsafe.Pointer(&Array{elements, dimensions, measureChildren(elements), nil})}
}

// NewShapedArray returns an array whose dimensions multiply to len(elements). It keeps both slices.
func NewShapedArray(elements []Value, dimensions []Dimension) Value {
	if len(elements) == 0 {
		dimensions = nil
	}
	return Value{kind: ArrayKind, pointer: unsafe.Pointer(&Array{elements, dimensions, measureChildren(elements), nil})}
}

// Array returns the content of an array, or nil for any other kind. The caller must not modify it.
func (v Value) Array() *Array {
	if v.kind != ArrayKind {
		return nil
	}
	return (*Array)(v.pointer)
}

// RecordValue is the content of a record. It carries its field types, which the type record lacks.
type RecordValue struct {
	Fields []Field
	Values []Value
	extent extent
}

// GetField returns the field at index, or 42804 unless that has the type expected. The type of an expression
// does not guarantee this, because records of all shapes mix in arrays, functions and recursive queries.
func (r *RecordValue) GetField(index int, expected Type) (Value, error) {
	if index >= len(r.Fields) {
		return Null, pgerror.New(pgerrcode.DatatypeMismatch, "attribute number %d exceeds number of columns %d",
			index+1, len(r.Fields))
	}
	if actual := r.Fields[index].Type; !actual.IsExactly(expected) && !actual.Base().IsExactly(expected) {
		return Null, pgerror.New(pgerrcode.DatatypeMismatch, "attribute %d has type %s, but the query expects %s",
			index+1, actual, expected)
	}
	return r.Values[index], nil
}

// NewRecord returns a record. It keeps both slices, which have equal lengths.
func NewRecord(fields []Field, values []Value) Value {
	return Value{kind: RecordKind, pointer: unsafe.Pointer(&RecordValue{fields, values, measureChildren(values)})}
}

// Record returns the content of a record, or nil for any other kind. The caller must not modify it.
func (v Value) Record() *RecordValue {
	if v.kind != RecordKind {
		return nil
	}
	return (*RecordValue)(v.pointer)
}

// getChildren returns the elements of an array or the fields of a record.
func (v Value) getChildren() []Value {
	switch v.kind {
	case ArrayKind:
		return v.Array().Elements
	case RecordKind:
		return v.Record().Values
	}
	return nil
}

// GetPayloadSize returns the bytes of the text of v, or of its array without the elements' own payloads.
func (v Value) GetPayloadSize() int {
	return len(v.Text()) + len(v.getChildren())*int(unsafe.Sizeof(v))
}

// MemorySize estimates the bytes that v keeps alive, for memory budgets.
func (v Value) MemorySize() int {
	size := int(unsafe.Sizeof(v)) + len(v.Text())
	if v.kind == NumericKind && v.pointer != nil {
		size += v.getCoefficient().BitLen() / 8
	}
	for _, child := range v.getChildren() {
		size += child.MemorySize()
	}
	return size
}

// MeasureValues returns the sum of the MemorySize of values.
func MeasureValues(values []Value) (byteCount int) {
	for _, value := range values {
		byteCount += value.MemorySize()
	}
	return byteCount
}

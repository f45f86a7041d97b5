package types

import (
	"math/big"
	"slices"
	"unsafe"

	"regionsql/internal/base/codec"
)

// UntypedRow encodes values without their types, for a temporary file or a partial aggregate. It keeps the field
// lists of their records.
type UntypedRow struct {
	// Values has the same length for every row. Decoded values may alias the input.
	Values     []Value
	fieldLists [][]Field
}

// ContainsRecord reports whether only the UntypedRow that encodes v can decode it.
func (v Value) ContainsRecord() bool {
	return v.kind == RecordKind || slices.ContainsFunc(v.getChildren(), Value.ContainsRecord)
}

// Code implements codec.Message.
func (r *UntypedRow) Code(c *codec.Codec) {
	for i := range r.Values {
		r.codeValue(c, &r.Values[i])
	}
}

func (r *UntypedRow) codeValue(c *codec.Codec, target *Value) {
	var v Value
	if !c.Decoding() {
		v = *target
	}
	switch codec.Uint(c, &v.kind); v.kind {
	case NullKind:
	case StringKind, PaddedStringKind, JSONBKind:
		data := v.Bytes()
		codec.Bytes(c, &data)
		v = newStringOfKind(v.kind, aliasString(data))
	case ArrayKind:
		v = r.codeArray(c, v.Array())
	case RecordKind:
		v = r.codeRecord(c, v.Record())
	default:
		codec.Int(c, &v.first)
		codec.Int(c, &v.second)
		if v.kind == NumericKind {
			codeLargeCoefficient(c, &v)
		}
	}
	if c.Decoding() {
		*target = v
	}
}

func codeLargeCoefficient(c *codec.Codec, v *Value) {
	var magnitude []byte
	if v.pointer != nil {
		magnitude = v.getCoefficient().Bytes()
	}
	codec.Bytes(c, &magnitude)
	if c.Decoding() && len(magnitude) > 0 {
		coefficient := new(big.Int).SetBytes(magnitude)
		v.pointer = unsafe.Pointer(coefficient)
		if v.Sign() < 0 {
			coefficient.Neg(coefficient)
		}
	}
}

// codeArray and codeRecord take a nil source when they decode.
func (r *UntypedRow) codeArray(c *codec.Codec, source *Array) Value {
	var array Array
	if source != nil {
		array = *source
	}
	codec.Slice(c, &array.Elements, r.codeValue)
	codec.Slice(c, &array.Dimensions, func(c *codec.Codec, dimension *Dimension) {
		codec.Int(c, &dimension.Length)
		codec.Int(c, &dimension.LowerBound)
	})
	return NewShapedArray(array.Elements, array.Dimensions)
}

func (r *UntypedRow) codeRecord(c *codec.Codec, source *RecordValue) Value {
	var values []Value
	var index int
	if source != nil {
		values = source.Values
		index = slices.IndexFunc(r.fieldLists, func(fields []Field) bool { return slices.Equal(fields, source.Fields) })
		if index < 0 {
			index, r.fieldLists = len(r.fieldLists), append(r.fieldLists, source.Fields)
		}
	}
	codec.Int(c, &index)
	codec.Slice(c, &values, r.codeValue)
	return NewRecord(r.fieldLists[index], values)
}

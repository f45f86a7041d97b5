package types

import (
	"encoding/binary"
	"math"
	"slices"

	"regionsql/internal/kvrow"
)

// EscrowRange reports whether t is an exact numeric type that rows store as an integer field, which
// escrow can change. The field holds the value * 10^scale, within [minimum, maximum].
func (t Type) EscrowRange() (scale int, minimum, maximum int64, ok bool) {
	switch t.OID {
	case Int2OID:
		return 0, math.MinInt16, math.MaxInt16, true
	case Int4OID:
		return 0, math.MinInt32, math.MaxInt32, true
	case Int8OID:
		return 0, math.MinInt64, math.MaxInt64, true
	}
	if precision, scale, ok := t.NumericPrecision(); ok && precision <= maxInlineDigits && scale >= 0 {
		return scale, 1 - powersOfTen[precision], powersOfTen[precision] - 1, true
	}
	return 0, 0, 0, false
}

// AppendField appends v, which has been cast to t, as column of row. NULL appends nothing.
//
// Values of IntKind, and finite numerics with an EscrowRange, are integer fields. Strings and jsonb
// are their text. Everything else is the output of appendStoredBytes.
func AppendField(row kvrow.Row, column kvrow.ColumnID, t Type, v Value) kvrow.Row {
	switch v.kind {
	case NullKind:
		return row
	case IntKind:
		return row.AppendInt(column, v.first)
	case StringKind, PaddedStringKind, JSONBKind:
		return row.AppendBytes(column, v.Bytes())
	case UUIDKind:
		id := v.UUID()
		return row.AppendBytes(column, id[:])
	case NumericKind:
		if scale, _, _, ok := t.EscrowRange(); ok {
			if scaled, isExact := v.ScaledInt(scale); isExact {
				return row.AppendInt(column, scaled)
			}
		}
	}
	// The payload is built in the row's spare capacity, beyond the longest field header.
	payloadStart := len(row) + 2*binary.MaxVarintLen32
	staged := appendStoredBytes(slices.Grow(row, payloadStart-len(row))[:payloadStart], t, v)
	return kvrow.Row(staged[:len(row)]).AppendBytes(column, staged[payloadStart:])
}

// DecodeField decodes the current field of fields. The value may alias the row.
func DecodeField(fields *kvrow.FieldReader, t Type) (Value, error) {
	if fields.IsBytes {
		return decodeStoredBytes(t, fields.Bytes)
	}
	if _, scale, ok := t.NumericPrecision(); ok {
		return NewNumeric(fields.Int, scale), nil
	}
	if t.Info().Kind != IntKind {
		return Null, newCorruptionError("row")
	}
	return NewInt(fields.Int), nil
}

// getStoredType returns the type whose binary format stores the values of t: ranks, not labels.
func (t Type) getStoredType() Type {
	switch t = t.StripDomain(); {
	case t.Definition == nil:
		return t
	case t.IsEnum():
		return Int8
	}
	return Int8Array
}

// appendStoredBytes appends v, which is not NULL, as text, as a stored record or in PostgreSQL's binary format.
func appendStoredBytes(buffer []byte, t Type, v Value) []byte {
	switch {
	case v.kind >= StringKind && v.kind <= JSONBKind:
		return append(buffer, v.Text()...)
	case t.Definition == nil || t.Record == nil:
		return AppendBinary(buffer, t.getStoredType(), v)
	case v.kind == ArrayKind:
		return appendArrayBinary(buffer, t.Element(), v.Array(), appendStoredBytes)
	}
	return appendStoredRecord(buffer, t, v.Record())
}

func decodeStoredBytes(t Type, data []byte) (Value, error) {
	switch kind := t.Info().Kind; {
	case kind >= StringKind && kind <= JSONBKind:
		return newStringOfKind(kind, aliasString(data)), nil
	case t.Definition == nil || t.Record == nil:
		return parseBaseBinary(t.getStoredType(), data)
	case kind == ArrayKind:
		return parseArrayBinary(t, data, decodeStoredBytes)
	}
	return decodeStoredRecord(data, t)
}

// AppendValue appends v, NULL included, in a lossless self-delimiting form for another node.
func AppendValue(buffer []byte, t Type, v Value) []byte {
	return appendSizedBinary(buffer, t, v, appendStoredBytes)
}

// DecodeValue decodes the output of AppendValue. The value may alias data.
func DecodeValue(data []byte, t Type) (v Value, rest []byte, err error) {
	payload, rest, ok := cutSizedBinary(data)
	if !ok {
		return Null, nil, newCorruptionError("value")
	}
	if payload != nil {
		v, err = decodeStoredBytes(t, payload)
	}
	return v, rest, err
}

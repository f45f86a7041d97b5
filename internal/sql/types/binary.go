package types

import (
	"encoding/binary"
	"math"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/textsearch"
)

const (
	jsonbVersion = 1
	nullLength   = math.MaxUint32
)

// AppendBinary appends the binary format of v, which is not NULL.
func AppendBinary(buffer []byte, t Type, v Value) []byte {
	switch v.kind {
	case IntKind:
		if t.Definition != nil && t.IsEnum() {
			return appendLabel(buffer, t, v)
		}
		if t.OID == Int4OID && v.first != int64(int32(v.first)) || t.OID == Int2OID && v.first != int64(int16(v.first)) {
			// A column has such a value if a recovery of the global group has lost its widening (S21).
			pgerror.Raise(NewRangeError(t))
		}
		if t.OID == LSNOID {
			return binary.BigEndian.AppendUint64(buffer, v.LSN())
		}
		return appendBigEndian(buffer, uint64(v.first), t.Size())
	case FloatKind:
		if t.OID == Float4OID {
			return binary.BigEndian.AppendUint32(buffer, math.Float32bits(float32(v.Float())))
		}
		return binary.BigEndian.AppendUint64(buffer, uint64(v.first))
	case NumericKind:
		return appendNumericBinary(buffer, v)
	case UUIDKind:
		return v.appendUUIDBytes(buffer)
	case IntervalKind:
		d := v.Interval()
		return appendInt32s(binary.BigEndian.AppendUint64(buffer, uint64(d.Microseconds)), d.Days, d.Months)
	case ArrayKind:
		return appendArrayBinary(buffer, t.Element(), v.Array(), AppendBinary)
	case RecordKind:
		record, start := v.Record(), len(buffer)
		buffer = appendInt32s(buffer, int32(len(record.Fields)))
		for i, field := range record.Fields {
			buffer = appendInt32s(buffer, int32(field.Type.GetCatalogOID()))
			buffer = appendSizedBinary(buffer, field.Type, record.Values[i], AppendBinary)
			RaiseIfTooLarge(len(buffer) - start)
		}
		return buffer
	}
	switch {
	case t.IsBitString():
		return appendBitStringBinary(buffer, v.Text())
	case t.OID == TIDOID:
		pgerror.Raise(errOpaqueTID)
	case t.OID == HstoreOID:
		return appendHstoreBinary(buffer, v)
	case t.IsNetwork():
		return appendNetworkBinary(buffer, t, v.Network())
	case t.OID == TSVectorOID:
		return v.TextVector().AppendBinary(buffer)
	case t.OID == TSQueryOID:
		return v.TextQuery().AppendBinary(buffer)
	case t.OID == JSONBOID || t.OID == JSONPathOID:
		buffer = append(buffer, jsonbVersion)
	case t.OID == CharOID && v.Text() == "":
		buffer = append(buffer, 0)
	}
	return append(buffer, v.Text()...)
}

func appendBigEndian(buffer []byte, value uint64, size int16) []byte {
	switch size {
	case 1:
		return append(buffer, byte(value))
	case 2:
		return binary.BigEndian.AppendUint16(buffer, uint16(value))
	case 4:
		return binary.BigEndian.AppendUint32(buffer, uint32(value))
	}
	return binary.BigEndian.AppendUint64(buffer, value)
}

func appendInt32s(buffer []byte, values ...int32) []byte {
	for _, value := range values {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(value))
	}
	return buffer
}

// encodeFunc and decodeFunc implement either the binary format or the stored one.
type (
	encodeFunc func(buffer []byte, t Type, v Value) []byte
	decodeFunc func(t Type, data []byte) (Value, error)
)

func appendSizedBinary(buffer []byte, t Type, v Value, encode encodeFunc) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, nullLength)
	if v.IsNull() {
		return buffer
	}
	start := len(buffer)
	buffer = encode(buffer, t, v)
	binary.BigEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
	return buffer
}

// cutSizedBinary splits off the output of appendSizedBinary. payload is nil for NULL.
func cutSizedBinary(data []byte) (payload, rest []byte, ok bool) {
	if len(data) < 4 {
		return nil, nil, false
	}
	length, data := binary.BigEndian.Uint32(data), data[4:]
	if int(length) > len(data) {
		return nil, data, length == nullLength
	}
	return data[:length], data[length:], true
}

func appendArrayBinary(buffer []byte, element Type, array *Array, encode encodeFunc) []byte {
	var hasNull int32
	for _, v := range array.Elements {
		if v.IsNull() {
			hasNull = 1
		}
	}
	buffer = appendInt32s(buffer, int32(len(array.Dimensions)), hasNull, int32(element.GetCatalogOID()))
	for _, dimension := range array.Dimensions {
		buffer = appendInt32s(buffer, dimension.Length, dimension.LowerBound)
	}
	start := len(buffer)
	for _, v := range array.Elements {
		buffer = appendSizedBinary(buffer, element, v, encode)
		RaiseIfTooLarge(len(buffer) - start)
	}
	return buffer
}

// ParseBinary parses the binary format of t and applies t's modifier as an assignment does. The
// value may alias data, which must never change afterwards. No binary format depends on the Env.
func ParseBinary(_ *Env, t Type, data []byte) (Value, error) {
	v, err := parseBaseBinary(t, data)
	if err != nil {
		return Null, err
	}
	return ApplyModifier(t, v, false)
}

func parseBaseBinary(t Type, data []byte) (Value, error) {
	info := t.Info()
	if info.Category == EnumCategory {
		return ParseText(nil, t, string(data))
	}
	if info.Size > 0 && len(data) != int(info.Size) && (info.Kind != StringKind || t.OID == CharOID) {
		return Null, newBinaryFormatError(t)
	}
	switch info.Kind {
	case IntKind:
		return parseIntKindBinary(t, data)
	case FloatKind:
		if t.OID == Float4OID {
			return NewFloat(float64(math.Float32frombits(binary.BigEndian.Uint32(data)))), nil
		}
		return NewFloat(math.Float64frombits(binary.BigEndian.Uint64(data))), nil
	case NumericKind:
		return parseNumericBinary(data)
	case UUIDKind:
		return NewUUID([16]byte(data)), nil
	case IntervalKind:
		return NewInterval(Duration{Microseconds: int64(binary.BigEndian.Uint64(data)), Days: readInt32(data[8:]),
			Months: readInt32(data[12:])}), nil
	case ArrayKind:
		return parseArrayBinary(t, data, parseBaseBinary)
	case RecordKind:
		return parseRecordBinary(t, data)
	}
	switch t.OID {
	case ByteaOID:
		return NewBytes(data), nil
	case TIDOID:
		return Null, errOpaqueTID
	case CharOID:
		return NewChar(data[0]), nil
	case BitOID, VarbitOID:
		return parseBitStringBinary(t, data)
	case HstoreOID:
		return parseHstoreBinary(data)
	case InetOID, CIDROID:
		return parseNetworkBinary(t, data)
	case TSVectorOID:
		return convertTextSearchInput(data, textsearch.DecodeVector, NewTextVector)
	case TSQueryOID:
		return convertTextSearchInput(data, textsearch.DecodeQuery, NewTextQuery)
	case JSONBOID, JSONPathOID:
		if len(data) == 0 || data[0] != jsonbVersion {
			return Null, newBinaryFormatError(t)
		}
		data = data[1:]
	}
	return ParseText(nil, t.Base(), aliasString(data))
}

func readInt32(data []byte) int32 { return int32(binary.BigEndian.Uint32(data)) }

func parseIntKindBinary(t Type, data []byte) (Value, error) {
	switch t.OID {
	case BoolOID:
		return NewBool(data[0] != 0), nil
	case Int2OID:
		return NewInt(int64(int16(binary.BigEndian.Uint16(data)))), nil
	case Int4OID:
		return NewInt(int64(readInt32(data))), nil
	case DateOID:
		if v := NewInt(int64(readInt32(data))); !v.IsFiniteDate() {
			return v, nil
		}
		return CheckDate(int64(readInt32(data)))
	}
	if len(data) == 4 {
		return NewInt(int64(binary.BigEndian.Uint32(data))), nil
	}
	v := NewInt(int64(binary.BigEndian.Uint64(data)))
	switch {
	case t.OID == LSNOID:
		return NewLSN(uint64(v.first)), nil
	case t.OID == TimeOID && (v.first < 0 || v.first > MicrosecondsPerDay):
		return Null, NewRangeError(t)
	case t.OID != Int8OID && v.IsFiniteTimestamp():
		return CheckTimestamp(v.first, true)
	}
	return v, nil
}

func parseArrayBinary(t Type, data []byte, decode decodeFunc) (Value, error) {
	const headerSize, dimensionSize = 12, 8
	if len(data) < headerSize || int(binary.BigEndian.Uint32(data)) > (len(data)-headerSize)/dimensionSize {
		return Null, newBinaryFormatError(t)
	}
	element := t.Element()
	if oid := binary.BigEndian.Uint32(data[8:]); !acceptsBinaryOID(element, oid) {
		return Null, pgerror.New(pgerrcode.DatatypeMismatch,
			"binary data has array element type %d instead of expected %d", oid, element.OID)
	}
	dimensions := make([]Dimension, readInt32(data))
	data = data[headerSize:]
	for i := range dimensions {
		dimensions[i], data = Dimension{readInt32(data), readInt32(data[4:])}, data[dimensionSize:]
	}
	count, err := CountElements(dimensions)
	if err != nil {
		return Null, err
	}
	if count > len(data)/4 {
		return Null, newBinaryFormatError(t)
	}
	elements := make([]Value, count)
	for i := range elements {
		payload, rest, ok := cutSizedBinary(data)
		if !ok {
			return Null, newBinaryFormatError(t)
		}
		data = rest
		if payload != nil {
			if elements[i], err = decode(element, payload); err != nil {
				return Null, err
			}
		}
	}
	if len(data) > 0 {
		return Null, newBinaryFormatError(t)
	}
	return NewShapedArray(elements, dimensions), nil
}

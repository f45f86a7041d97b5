package types

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strings"
)

// KeyOrder is the sort order of one key column. The zero value is ASC NULLS LAST.
type KeyOrder struct{ Descending, NullsFirst bool }

// An encoded value is a tag followed by a payload whose end the tag lets a reader find. The encoding
// depends on the value only, so equal values of any width or scale have equal keys. A descending
// value is the complement of the ascending one: tags below 0x80 are ascending, and none is 0xFF.
const (
	tagEnd = 0x02 // closes a list
	// An integer of n significant big-endian bytes has the tag tagIntZero + n, or - n if negative.
	tagIntZero = 0x18
	tagFixed8  = 0x28 // float
	tagFixed16 = 0x29 // uuid, interval
	// A string is its bytes, with 0x00 escaped as 0x00 0xFF, then 0x00 0x01.
	tagString = 0x2A
	// A list is ascending values, then tagEnd.
	tagList             = 0x2B
	tagNegativeInfinity = 0x30
	// tagNegative has the complement of tagPositive's payload.
	tagNegative = 0x31
	tagZero     = 0x32
	// tagPositive has a 3-byte biased exponent, the digits without trailing zeros, then 0x00.
	tagPositive = 0x33
	tagInfinity = 0x34
	tagNaN      = 0x35
	tagNull     = 0x7E

	tagNullFirst = 0x01
	tagNullLast  = 0xFE

	exponentBias = 1 << 23
)

var specialNumericTags = []byte{tagNegativeInfinity, tagInfinity, tagNaN}

// AppendKey appends v so that keys compare bytewise as their values do under order, if their type
// HasOrderedKeys.
func AppendKey(buffer []byte, v Value, order KeyOrder) []byte {
	if v.IsNull() {
		if order.NullsFirst {
			return append(buffer, tagNullFirst)
		}
		return append(buffer, tagNullLast)
	}
	start := len(buffer)
	buffer = appendAscendingKey(buffer, v)
	if order.Descending {
		complementBytes(buffer[start:])
	}
	return buffer
}

// AppendSortKey is AppendKey for a key that is not stored. It follows Compare for every type.
func AppendSortKey(buffer []byte, v Value, order KeyOrder) []byte {
	return AppendKey(buffer, replaceEmptyJSONArrays(v), order)
}

// HasOrderedKeys reports whether the stored keys of t sort as Compare does. PostgreSQL sorts the jsonb
// document [] before all others, but the stored format has it among the arrays.
func (t Type) HasOrderedKeys() bool {
	return !t.Contains(func(part Type) bool { return part.Info().Kind == JSONBKind })
}

func isEmptyJSONArray(v Value) bool { return v.kind == JSONBKind && v.Text() == "[]" }

func containsEmptyJSONArray(v Value) bool {
	return isEmptyJSONArray(v) || slices.ContainsFunc(v.getChildren(), containsEmptyJSONArray)
}

// replaceEmptyJSONArrays substitutes an empty record, whose key precedes that of any document.
func replaceEmptyJSONArrays(v Value) Value {
	if !containsEmptyJSONArray(v) {
		return v
	}
	children := slices.Clone(v.getChildren())
	for i, child := range children {
		children[i] = replaceEmptyJSONArrays(child)
	}
	if v.kind == ArrayKind {
		return NewShapedArray(children, v.Array().Dimensions)
	}
	return NewRecord(nil, children)
}

// IsNullKey reports whether the first value of key is NULL.
func IsNullKey(key []byte) bool {
	return len(key) > 0 && (key[0] == tagNullFirst || key[0] == tagNullLast)
}

// IsKeyLossless reports whether DecodeKey restores a value of type t exactly. For other types it
// returns an Equal value that may print differently, such as 1.5 for 1.50.
func (t Type) IsKeyLossless() bool {
	switch t.Info().Kind {
	case IntKind, StringKind, UUIDKind:
		return true
	case NumericKind, PaddedStringKind:
		return t.Modifier >= modifierHeader
	}
	return false
}

func complementBytes(data []byte) {
	for i := range data {
		data[i] = ^data[i]
	}
}

func appendAscendingKey(buffer []byte, v Value) []byte {
	switch v.kind {
	case IntKind:
		return appendIntKey(buffer, v.first)
	case StringKind:
		return appendStringKey(buffer, v.Text())
	case PaddedStringKind:
		return appendStringKey(buffer, trimPadding(v.Text()))
	case UUIDKind:
		return v.appendUUIDBytes(append(buffer, tagFixed16))
	case FloatKind:
		return binary.BigEndian.AppendUint64(append(buffer, tagFixed8), getOrderedFloatBits(v.Float()))
	case NumericKind:
		return appendNumericKey(buffer, v)
	case IntervalKind:
		days, microseconds := v.Interval().normalize()
		buffer = binary.BigEndian.AppendUint64(append(buffer, tagFixed16), uint64(days)^1<<63)
		return binary.BigEndian.AppendUint64(buffer, uint64(microseconds))
	case JSONBKind:
		return appendAscendingKey(buffer, v.JSON().toSortValue())
	case RecordKind:
		return appendListKey(buffer, v.getChildren())
	case ArrayKind:
		buffer = appendListKey(append(buffer, tagList), v.getChildren())
		var scratch [2*MaxArrayDimensions + 1]int64
		for _, number := range v.Array().appendShape(scratch[:0]) {
			buffer = appendIntKey(buffer, number)
		}
		return append(buffer, tagEnd)
	}
	return append(buffer, tagNull)
}

func appendIntKey(buffer []byte, value int64) []byte {
	length := (bits.Len64(uint64(value)) + 7) / 8
	tag := tagIntZero + length
	if value < 0 {
		length = max(1, (bits.Len64(^uint64(value))+7)/8)
		tag = tagIntZero - length
	}
	buffer = append(buffer, byte(tag))
	for shift := 8 * (length - 1); shift >= 0; shift -= 8 {
		buffer = append(buffer, byte(value>>shift))
	}
	return buffer
}

func appendStringKey(buffer []byte, text string) []byte {
	if strings.IndexByte(text, 0) >= 0 {
		text = strings.ReplaceAll(text, "\x00", "\x00\xFF")
	}
	return append(append(append(buffer, tagString), text...), 0, 1)
}

func appendListKey(buffer []byte, values []Value) []byte {
	start := len(buffer)
	buffer = append(buffer, tagList)
	for _, v := range values {
		buffer = appendAscendingKey(buffer, v)
		RaiseIfTooLarge(len(buffer) - start)
	}
	return append(buffer, tagEnd)
}

func appendNumericKey(buffer []byte, v Value) []byte {
	if !v.IsFinite() {
		return append(buffer, specialNumericTags[v.getSpecialIndex()])
	}
	buffer = append(buffer, byte(tagZero+v.Sign()))
	if v.Sign() == 0 {
		return buffer
	}
	var scratch [20]byte
	digits := v.appendDigits(scratch[:0])
	start, exponent := len(buffer), len(digits)-v.Scale()+exponentBias
	buffer = append(buffer, byte(exponent>>16), byte(exponent>>8), byte(exponent))
	buffer = append(append(buffer, bytes.TrimRight(digits, "0")...), 0)
	if v.Sign() < 0 {
		complementBytes(buffer[start:])
	}
	return buffer
}

// SkipKey returns what follows the first value of key.
func SkipKey(key []byte) ([]byte, error) {
	for depth := 0; ; {
		tag, length := measureKeyToken(key)
		switch tag {
		case tagList:
			depth++
		case tagEnd:
			depth--
		}
		if length <= 0 || length > len(key) || depth < 0 {
			return nil, newCorruptionError("key")
		}
		key = key[length:]
		if depth == 0 {
			return key, nil
		}
	}
}

// measureKeyToken returns the ascending tag and the length of the scalar or list delimiter that
// starts key. The length is 0, or exceeds len(key), if key is malformed.
func measureKeyToken(key []byte) (tag byte, length int) {
	if len(key) == 0 {
		return 0, 0
	}
	mask := byte(int8(key[0]) >> 7)
	measureUntil := func(start int, terminator byte, terminatorLength int) int {
		if index := bytes.IndexByte(key[min(start, len(key)):], terminator); index >= 0 {
			return start + index + terminatorLength
		}
		return 0
	}
	switch tag = key[0] ^ mask; tag {
	case tagNullFirst, tagNull, tagEnd, tagList, tagNegativeInfinity, tagZero, tagInfinity, tagNaN:
		return tag, 1
	case tagFixed8:
		return tag, 9
	case tagFixed16:
		return tag, 17
	case tagPositive:
		return tag, measureUntil(4, mask, 1)
	case tagNegative:
		return tag, measureUntil(4, ^mask, 1)
	case tagString:
		length = measureUntil(1, mask, 2)
		for length > 0 && length <= len(key) && key[length-1] == ^mask {
			length = measureUntil(length, mask, 2)
		}
		return tag, length
	}
	if size := getMagnitude(int64(tag) - tagIntZero); size <= 8 {
		return tag, 1 + int(size)
	}
	return tag, 0
}

// DecodeKey decodes the first value of key, of either order. The value may alias key.
func DecodeKey(key []byte, t Type) (v Value, rest []byte, err error) {
	rest, err = SkipKey(key)
	if err != nil || IsNullKey(key) || key[0] == tagNull {
		return Null, rest, err
	}
	encoded := key[:len(key)-len(rest)]
	if encoded[0] >= 0x80 {
		if t.Info().Kind == IntKind {
			return NewInt(decodeIntKey(encoded, 0xFF)), rest, nil
		}
		encoded = bytes.Clone(encoded)
		complementBytes(encoded)
	}
	v, err = decodeAscendingKey(encoded, t)
	return v, rest, err
}

func decodeIntKey(encoded []byte, mask byte) (value int64) {
	if encoded[0]^mask < tagIntZero {
		value = -1
	}
	for _, c := range encoded[1:] {
		value = value<<8 | int64(c^mask)
	}
	return value
}

// decodeAscendingKey decodes exactly one value that SkipKey has accepted.
func decodeAscendingKey(encoded []byte, t Type) (Value, error) {
	tag, payload := encoded[0], encoded[1:]
	switch kind := t.Info().Kind; {
	case kind == IntKind:
		return NewInt(decodeIntKey(encoded, 0)), nil
	case tag == tagString && (kind == StringKind || kind == PaddedStringKind):
		text := aliasString(payload[:len(payload)-2])
		if strings.IndexByte(text, 0) >= 0 {
			text = strings.ReplaceAll(text, "\x00\xFF", "\x00")
		}
		if kind == StringKind {
			return NewString(text), nil
		}
		return ApplyModifier(t, NewPaddedString(text), true)
	case tag == tagFixed16 && kind == UUIDKind:
		return NewUUID([16]byte(payload)), nil
	case tag == tagFixed16 && kind == IntervalKind:
		return NewInterval(denormalizeDuration(int64(binary.BigEndian.Uint64(payload)^1<<63),
			int64(binary.BigEndian.Uint64(payload[8:])))), nil
	case tag == tagFixed8 && kind == FloatKind:
		ordered := binary.BigEndian.Uint64(payload)
		if ordered < 1<<63 {
			return NewFloat(math.Float64frombits(^ordered)), nil
		}
		return NewFloat(math.Float64frombits(ordered &^ (1 << 63))), nil
	case tag >= tagNegativeInfinity && tag <= tagNaN && kind == NumericKind:
		v, err := decodeNumericKey(tag, payload)
		if _, scale, ok := t.NumericPrecision(); ok && err == nil {
			v = RoundNumeric(v, max(scale, v.Scale()), RoundHalfAway)
		}
		return v, err
	case tag == tagList && kind == ArrayKind:
		return decodeArrayKey(payload, t.Element())
	case tag == tagList && t.IsNamedComposite():
		return decodeRecordKey(payload, t.Record.Fields)
	case tag == tagList && kind == JSONBKind:
		node, _, err := decodeJSONKey(encoded)
		if err != nil {
			return Null, err
		}
		return NewJSONB(node), nil
	}
	return Null, newCorruptionError("key")
}

func decodeNumericKey(tag byte, payload []byte) (Value, error) {
	if index := bytes.IndexByte(specialNumericTags, tag); index >= 0 {
		return specialNumerics[index], nil
	}
	if tag == tagZero {
		return NewNumeric(0, 0), nil
	}
	if tag == tagNegative {
		payload = bytes.Clone(payload)
		complementBytes(payload)
	}
	exponent := int(payload[0])<<16 | int(payload[1])<<8 | int(payload[2]) - exponentBias
	digits := aliasString(payload[3 : len(payload)-1])
	return newNumericFromDigits(tag == tagNegative, digits, "", len(digits)-exponent)
}

// decodeListItems decodes values of type t up to and including the next tagEnd.
func decodeListItems(key []byte, t Type) (values []Value, rest []byte, err error) {
	for len(key) == 0 || key[0] != tagEnd {
		var v Value
		if v, key, err = DecodeKey(key, t); err != nil {
			return nil, nil, err
		}
		values = append(values, v)
	}
	return values, key[1:], nil
}

func decodeArrayKey(payload []byte, element Type) (Value, error) {
	elements, rest, err := decodeListItems(payload[1:], element)
	if err != nil {
		return Null, err
	}
	shape, _, err := decodeListItems(rest, Int4)
	if err != nil || len(shape)%2 == 0 {
		return Null, newCorruptionError("key")
	}
	dimensions := make([]Dimension, len(shape)/2)
	for i := range dimensions {
		dimensions[i] = Dimension{int32(shape[1+i].Int()), int32(shape[1+len(dimensions)+i].Int())}
	}
	if count, err := CountElements(dimensions); err != nil || count != len(elements) {
		return Null, newCorruptionError("key")
	}
	return NewShapedArray(elements, dimensions), nil
}

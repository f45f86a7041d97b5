package types

import (
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// A value of type bit or bit varying is its text format, one character for each bit. That sorts as the bits do.

// IsBitString reports whether t is bit or bit varying. Its Modifier is then a number of bits.
func (t Type) IsBitString() bool { return t.OID == BitOID || t.OID == VarbitOID }

func parseBitString(text string) (Value, error) {
	if text == "" || text[0]|0x20 != 'x' {
		if text != "" && text[0]|0x20 == 'b' {
			text = text[1:]
		}
		if invalid := strings.TrimLeft(text, "01"); invalid != "" {
			return Null, pgerror.New(pgerrcode.InvalidTextRepresentation, `"%.1s" is not a valid binary digit`, invalid)
		}
		return NewString(text), nil
	}
	if err := CheckValueSize(4 * len(text[1:])); err != nil {
		return Null, err
	}
	var bits []byte
	for _, digit := range text[1:] {
		number, err := strconv.ParseUint(string(digit), 16, 4)
		if err != nil {
			return Null, pgerror.New(pgerrcode.InvalidTextRepresentation, `"%c" is not a valid hexadecimal digit`, digit)
		}
		bits = AppendBits(bits, int64(number), 4)
	}
	return NewBytes(bits), nil
}

// AppendBits appends the lowest bitCount bits of number, extended by its sign.
func AppendBits(bits []byte, number int64, bitCount int) []byte {
	for shift := bitCount - 1; shift >= 0; shift-- {
		bits = append(bits, '0'+byte(number>>shift&1))
	}
	return bits
}

func applyBitLength(t Type, v Value, isExplicit bool) (Value, error) {
	switch bits, length := v.Text(), int(t.Modifier); {
	case len(bits) == length || len(bits) < length && t.OID == VarbitOID:
		return v, nil
	case isExplicit:
		return NewString(bits[:min(length, len(bits))] + strings.Repeat("0", max(0, length-len(bits)))), nil
	case t.OID == BitOID:
		return Null, pgerror.New(pgerrcode.StringDataLengthMismatch, "bit string length %d does not match type bit(%d)",
			len(bits), length)
	default:
		return Null, pgerror.New(pgerrcode.StringDataRightTruncationDataException,
			"bit string too long for type bit varying(%d)", length)
	}
}

func appendBitStringBinary(buffer []byte, bits string) []byte {
	buffer = appendInt32s(buffer, int32(len(bits)))
	for i := range len(bits) {
		if i%8 == 0 {
			buffer = append(buffer, 0)
		}
		buffer[len(buffer)-1] |= bits[i] & 1 << (7 - i%8)
	}
	return buffer
}

func parseBitStringBinary(t Type, data []byte) (Value, error) {
	if len(data) < 4 || (int(binary.BigEndian.Uint32(data))+7)/8 != len(data)-4 {
		return Null, newBinaryFormatError(t)
	}
	if err := CheckValueSize(8 * len(data[4:])); err != nil {
		return Null, err
	}
	var bits []byte
	for _, packed := range data[4:] {
		bits = AppendBits(bits, int64(packed), 8)
	}
	return NewBytes(bits[:readInt32(data)]), nil
}

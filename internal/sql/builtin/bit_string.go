package builtin

import (
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	for _, operator := range []struct {
		symbol, name string
		combine      func(a, b byte) byte
	}{
		{"&", "AND", func(a, b byte) byte { return a & b }},
		{"|", "OR", func(a, b byte) byte { return a | b }},
		{"#", "XOR", func(a, b byte) byte { return a ^ b | '0' }},
	} {
		defineOperator(operator.symbol+"(bit, bit) bit", adaptCheckedBinary(func(left, right string) ([]byte, error) {
			if len(left) != len(right) {
				return nil, pgerror.New(pgerrcode.StringDataLengthMismatch, "cannot %s bit strings of different sizes", operator.name)
			}
			bits := []byte(left)
			for i := range bits {
				bits[i] = operator.combine(bits[i], right[i])
			}
			return bits, nil
		}))
	}
	definePrefixOperator("~(bit) bit", adaptUnary(strings.NewReplacer("0", "1", "1", "0").Replace))
	defineOperator("<<(bit, int4) bit", adaptBinary(shiftBitsLeft))
	defineOperator(">>(bit, int4) bit", adaptBinary(func(bits string, count int) string { return shiftBitsLeft(bits, -count) }))
	defineOperator("||(varbit, varbit) varbit", concatenateStrings)
	Define("length bit_length(bit) int4", adaptUnary(countBytes))
	Define("octet_length(bit) int4", adaptUnary(func(bits string) int { return (len(bits) + 7) / 8 }))
	Define("bit_count(bit) int8", adaptUnary(func(bits string) int { return strings.Count(bits, "1") }))
	defineSubstringFunctions("bit", clampByteOffset, countBytes)
	defineBinary("get_bit(bit, int4) int4", adaptCheckedBinary(getBit))
	Define("set_bit(bit, int4, int4) bit", setBit)
}

func shiftBitsLeft(bits string, count int) string {
	zeros := strings.Repeat("0", min(max(count, -count), len(bits)))
	if count < 0 {
		return zeros + bits[:len(bits)-len(zeros)]
	}
	return bits[len(zeros):] + zeros
}

func getBit(bits string, index int) (int, error) {
	if index < 0 || index >= len(bits) {
		return 0, pgerror.New(pgerrcode.ArraySubscriptError, "bit index %d out of valid range (0..%d)", index, len(bits)-1)
	}
	return int(bits[index] - '0'), nil
}

func setBit(_ *Context, arguments []Value) (Value, error) {
	bits, index, bit := []byte(arguments[0].Text()), int(arguments[1].Int()), arguments[2].Int()
	if _, err := getBit(arguments[0].Text(), index); err != nil {
		return types.Null, err
	} else if bit != 0 && bit != 1 {
		return types.Null, newParameterError("new bit must be 0 or 1")
	}
	bits[index] = '0' + byte(bit)
	return types.NewBytes(bits), nil
}

func findBitStringCast(from, to types.Type) (Cast, CastContext) {
	switch {
	case from.IsBitString() && to.IsBitString():
		return Cast{}, Implicit
	case to.Is(types.Bit) && (from.Is(types.Int4) || from.Is(types.Int8)):
		return Cast{Eval: func(_ *Context, v Value) (Value, error) {
			return types.NewBytes(types.AppendBits(nil, v.Int(), max(1, int(to.Modifier)))), nil
		}}, Explicit
	case from.Is(types.Bit) && (to.Is(types.Int4) || to.Is(types.Int8)):
		return Cast{Eval: func(_ *Context, v Value) (Value, error) {
			bitCount := 8 * int(to.Size())
			if len(v.Text()) > bitCount {
				return types.Null, types.NewRangeError(to)
			}
			number, err := strconv.ParseUint("0"+v.Text(), 2, bitCount)
			return types.NewInt(int64(number) << (64 - bitCount) >> (64 - bitCount)), err
		}}, Explicit
	}
	return Cast{}, forbidden
}

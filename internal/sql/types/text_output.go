package types

import (
	"encoding/hex"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"

	"regionsql/internal/base/pgerror"
)

// FormatText returns the text format of v, which is not NULL.
func FormatText(env *Env, t Type, v Value) string { return aliasString(AppendText(nil, env, t, v)) }

// AppendText appends the text format of v, which is not NULL.
func AppendText(buffer []byte, env *Env, t Type, v Value) []byte {
	switch v.kind {
	case IntKind:
		return appendIntKindText(buffer, env, t, v)
	case NumericKind:
		return appendNumericText(buffer, v)
	case FloatKind:
		return appendFloatText(buffer, env, t, v.Float())
	case UUIDKind:
		id := v.UUID()
		buffer = hex.AppendEncode(buffer, id[:4])
		for _, group := range [...][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
			buffer = hex.AppendEncode(append(buffer, '-'), group)
		}
		return buffer
	case IntervalKind:
		if env != nil && env.HasISOIntervals {
			return appendISOInterval(buffer, v.Interval())
		}
		return appendIntervalText(buffer, v.Interval())
	case ArrayKind:
		return appendArrayText(buffer, env, t, v.Array())
	case RecordKind:
		return appendRecordText(buffer, env, v.Record())
	}
	switch {
	case t.OID == ByteaOID:
		return hex.AppendEncode(append(buffer, `\x`...), v.Bytes())
	case t.OID == TIDOID:
		pgerror.Raise(errOpaqueTID)
	case t.OID == HstoreOID:
		return appendHstoreText(buffer, v)
	case t.IsNetwork():
		return append(buffer, FormatNetwork(t, v.Network())...)
	case t.OID == TSVectorOID:
		return v.TextVector().AppendText(buffer)
	case t.OID == CharOID && v.Text() >= "\x80":
		return fmt.Appendf(buffer, `\%03o`, v.Text()[0])
	}
	return append(buffer, v.Text()...)
}

func appendIntKindText(buffer []byte, env *Env, t Type, v Value) []byte {
	switch t.OID {
	case Int2OID, Int4OID, Int8OID:
	case BoolOID:
		return append(buffer, "ft"[v.first&1])
	case DateOID, TimestampOID, TimestampTZOID:
		return appendDateTimeText(buffer, env, t, v, false)
	case LSNOID:
		return appendLSN(buffer, v)
	case TimeOID:
		return appendClock(buffer, uint64(v.first))
	default:
		if t.IsEnum() {
			return appendLabel(buffer, t, v)
		}
		// The catalog may have to qualify the dictionary of an extension.
		if object := GetTextSearchObject(t, v); object != nil && (object.OID != UnaccentDictionaryOID || !env.canResolve(t)) {
			return append(buffer, object.Name...)
		}
		if !env.canResolve(t) {
			break
		}
		if v.first == 0 {
			return append(buffer, '-')
		}
		if name := env.Names.GetObjectName(t, OID(v.first)); name != "" {
			return append(buffer, name...)
		}
	}
	return strconv.AppendInt(buffer, v.first, 10)
}

// FloatDigits returns the decimal digits that a float4 or float8 always preserves.
func (t Type) FloatDigits() int {
	if t.OID == Float4OID {
		return 6
	}
	return 15
}

func appendFloatText(buffer []byte, env *Env, t Type, value float64) []byte {
	if math.IsNaN(value) || math.IsInf(value, 0) {
		return appendNumericText(buffer, FloatToNumeric(value, 1))
	}
	if env != nil && env.FloatDigitsDropped > 0 {
		return strconv.AppendFloat(buffer, value, 'g', max(1, t.FloatDigits()+1-env.FloatDigitsDropped), 64)
	}
	format, bitSize, smallestFixed, largestExactInteger := byte('f'), 64, 1e-4, 0x1p53
	if t.OID == Float4OID {
		bitSize, smallestFixed, largestExactInteger = 32, float64(float32(1e-4)), 0x1p24
	}
	magnitude := math.Abs(value)
	if value != 0 && (magnitude < smallestFixed || magnitude >= math.Pow10(t.FloatDigits())) {
		format = 'e'
	}
	if math.Abs(value) > largestExactInteger {
		return append(buffer, formatLargeFloat(value, bitSize)...)
	}
	return strconv.AppendFloat(buffer, value, format, -1, bitSize)
}

// formatLargeFloat returns the shortest text that is nearer to value than to any other float. Package
// strconv also accepts a text exactly halfway between two floats, which only a large float can have.
func formatLargeFloat(value float64, bitSize int) string {
	text := strconv.FormatFloat(value, 'e', -1, bitSize)
	mantissa, _, _ := strings.Cut(text, "e")
	_, fraction, _ := strings.Cut(mantissa, ".")
	for precision := len(fraction); !identifiesFloat(text, value, bitSize); precision++ {
		text = strconv.FormatFloat(value, 'e', precision, bitSize)
	}
	return text
}

// identifiesFloat reports whether the numbers on both sides of text, an integer, round to value.
func identifiesFloat(text string, value float64, bitSize int) bool {
	number, _ := new(big.Rat).SetString(text)
	for _, offset := range []*big.Rat{big.NewRat(-1, 2), big.NewRat(1, 2)} {
		neighbor := offset.Add(offset, number).FloatString(1)
		if rounded, _ := strconv.ParseFloat(neighbor, bitSize); rounded != value {
			return false
		}
	}
	return true
}

var recordFieldEscaper = strings.NewReplacer(`"`, `""`, `\`, `\\`)

func appendRecordText(buffer []byte, env *Env, record *RecordValue) []byte {
	start := len(buffer)
	buffer = append(buffer, '(')
	for i, v := range record.Values {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		if v.IsNull() {
			continue
		}
		text := FormatText(env, record.Fields[i].Type, v)
		if text == "" || strings.ContainsAny(text, `"\(),`+whitespace) {
			text = `"` + recordFieldEscaper.Replace(text) + `"`
		}
		buffer = append(buffer, text...)
		RaiseIfTooLarge(len(buffer) - start)
	}
	return append(buffer, ')')
}

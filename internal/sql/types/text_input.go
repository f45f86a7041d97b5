package types

import (
	"encoding/hex"
	"errors"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/textsearch"
)

const (
	whitespace = " \t\n\r\v\f"
	// MaxNameBytes is the length to which a name is truncated.
	MaxNameBytes = 63
)

func isSpace(c byte) bool { return c == ' ' || c-'\t' <= '\r'-'\t' }

func skipSpace(text string) string {
	for text != "" && isSpace(text[0]) {
		text = text[1:]
	}
	return text
}

func trimSpace(text string) string {
	for text != "" && isSpace(text[len(text)-1]) {
		text = text[:len(text)-1]
	}
	return skipSpace(text)
}

// ValidateText returns 22021 unless text is UTF-8 without NUL bytes.
func ValidateText(text string) error {
	if utf8.ValidString(text) && strings.IndexByte(text, 0) < 0 {
		return nil
	}
	for {
		character, size := utf8.DecodeRuneInString(text)
		if character == 0 || character == utf8.RuneError && size == 1 {
			return pgerror.New(pgerrcode.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8": 0x%02x`,
				text[0])
		}
		text = text[size:]
	}
}

// ParseText parses the text format of t and applies t's modifier as an assignment does. The value
// may alias text.
func ParseText(env *Env, t Type, text string) (Value, error) {
	if err := ValidateText(text); err != nil {
		return Null, err
	}
	v, err := parseBaseText(env, t, text)
	if err != nil {
		return Null, err
	}
	return ApplyModifier(t, v, false)
}

func parseBaseText(env *Env, t Type, text string) (Value, error) {
	switch t = t.StripDomain(); t.OID {
	case TextOID, VarcharOID, UnknownOID, NodeTreeOID, ACLItemOID, RefCursorOID:
		return NewString(text), nil
	case Int2OID, Int4OID, Int8OID:
		return parseInteger(t, text, 8*int(t.Size()))
	case NumericOID:
		return ParseNumeric(text)
	case BoolOID:
		if value, ok := ParseBool(text); ok {
			return NewBool(value), nil
		}
		return Null, newSyntaxError(t, text)
	case Float4OID, Float8OID:
		return parseFloat(t, text)
	case BPCharOID:
		return NewPaddedString(text), nil
	case NameOID:
		return NewString(TruncateName(text)), nil
	case CharOID:
		return parseChar(text), nil
	case ByteaOID:
		return parseBytea(text)
	case UUIDOID:
		return parseUUID(text)
	case DateOID, TimeOID, TimestampOID, TimestampTZOID:
		return parseDateTime(env, t, text)
	case IntervalOID:
		return parseInterval(text, t.Modifier)
	case JSONOID:
		_, err := ParseJSON(text)
		return NewString(text), err
	case JSONBOID:
		return parseJSONB(text)
	case JSONPathOID:
		return normalizeJSONPath(text)
	case TSVectorOID:
		return convertTextSearchInput(text, textsearch.ParseVector, NewTextVector)
	case TSQueryOID:
		return convertTextSearchInput(text, textsearch.ParseQuery, NewTextQuery)
	case RegConfigOID, RegDictionaryOID:
		if t.OID == RegConfigOID && env.canResolve(t) {
			return parseObjectIdentifier(env, t, text)
		}
		return parseTextSearchObject(t, text)
	case BitOID, VarbitOID:
		return parseBitString(text)
	case InetOID, CIDROID:
		return parseNetwork(t, text)
	case HstoreOID:
		return parseHstore(text)
	case LSNOID:
		return parseLSN(text)
	case TIDOID:
		return Null, errOpaqueTID
	case XIDOID:
		if !isPlainDecimal(text) { // PostgreSQL reads octal and hexadecimal too, and takes any other text for 0.
			return Null, pgerror.Unsupported(`the input "%s" for type xid`, text)
		}
	case VoidOID:
		return VoidValue, nil
	case Int2VectorOID, OidVectorOID:
		return parseVector(t.Element(), text)
	}
	switch t.Info().Kind {
	case ArrayKind:
		return parseArray(env, t.Element(), text)
	case RecordKind:
		return parseRecord(env, t, text)
	case IntKind:
		if t.IsEnum() {
			return parseLabel(t, text)
		}
		return parseObjectIdentifier(env, t, text)
	}
	return Null, pgerror.Unsupported("input of type %s", t)
}

// ParseBool parses the spellings of a boolean: any unambiguous prefix of true, false, yes, no, on
// and off, and 1 and 0.
func ParseBool(text string) (value, ok bool) {
	switch strings.ToLower(trimSpace(text)) {
	case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1":
		return true, true
	case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0":
		return false, true
	}
	return false, false
}

// isPlainDecimal reports whether text is the text format of a uint32.
func isPlainDecimal(text string) bool {
	number, err := strconv.ParseUint(text, 10, 32)
	return err == nil && strconv.FormatUint(number, 10) == text
}

func newInputRangeError(t Type, text string) error {
	return pgerror.New(pgerrcode.NumericValueOutOfRange, `value "%s" is out of range for type %s`, text, t)
}

func parseInteger(t Type, text string, bitSize int) (Value, error) {
	number, err := strconv.ParseInt(trimSpace(text), 10, bitSize)
	if err == nil {
		return NewInt(number), nil
	}
	// PostgreSQL reads the digits as a negative number, and reports its overflow before any text after it.
	_, unsigned := cutSign(trimSpace(text))
	digits, rest := cutDigits(unsigned)
	_, _, fitsIfNegative := CutInteger("-"+digits, bitSize)
	if digits == "" || rest != "" && fitsIfNegative {
		return Null, newSyntaxError(t, text)
	}
	return Null, newInputRangeError(t, text)
}

func parseObjectIdentifier(env *Env, t Type, text string) (Value, error) {
	if digits, rest := cutDigits(text); env.canResolve(t) && (digits == "" || rest != "") {
		if text == "-" {
			return NewInt(0), nil
		}
		oid, err := env.Names.LookupObject(t, text)
		return NewInt(int64(oid)), err
	}
	v, err := parseInteger(t, text, 64)
	if err == nil && (v.first < math.MinInt32 || v.first > math.MaxUint32) {
		err = newInputRangeError(t, text)
	}
	return NewInt(int64(uint32(v.first))), err
}

// normalizeFloatText rewrites what C accepts and package strconv does not: a sign before NaN, and a
// hexadecimal number without an exponent.
func normalizeFloatText(text string) string {
	_, unsigned := cutSign(text)
	switch {
	case strings.EqualFold(unsigned, "nan"):
		return unsigned
	case len(unsigned) > 1 && unsigned[1]|0x20 == 'x' && !strings.ContainsAny(text, "pP"):
		return text + "p0"
	}
	return text
}

func parseFloat(t Type, text string) (Value, error) {
	number, err := strconv.ParseFloat(normalizeFloatText(trimSpace(text)), 8*int(t.Size()))
	if errors.Is(err, strconv.ErrSyntax) || strings.Contains(text, "_") {
		return Null, newSyntaxError(t, text)
	}
	hasUnderflow := false
	if number == 0 {
		mantissa, _, _ := strings.Cut(strings.ToLower(text), "e")
		hasUnderflow = strings.ContainsAny(mantissa, "123456789")
	}
	if err != nil || hasUnderflow {
		return Null, pgerror.New(pgerrcode.NumericValueOutOfRange, `"%s" is out of range for type %s`, text, t)
	}
	return NewFloat(number), nil
}

// TruncateName returns the whole characters within the first MaxNameBytes of text.
func TruncateName(text string) string {
	end := min(len(text), MaxNameBytes)
	for end > 0 && end < len(text) && !utf8.RuneStart(text[end]) {
		end--
	}
	return text[:end]
}

// parseOctalEscape decodes a leading backslash with three octal digits.
func parseOctalEscape(text string) (byte, bool) {
	if len(text) < 4 || text[0] != '\\' {
		return 0, false
	}
	code, err := strconv.ParseUint(text[1:4], 8, 8)
	return byte(code), err == nil
}

// NewChar returns a "char". The zero byte is the empty string.
func NewChar(code byte) Value {
	if code == 0 {
		return NewString("")
	}
	return NewString(string([]byte{code}))
}

func parseChar(text string) Value {
	if code, ok := parseOctalEscape(text); ok && len(text) == 4 {
		return NewChar(code)
	}
	return NewString(text[:min(1, len(text))])
}

func parseBytea(text string) (Value, error) {
	if digits, ok := strings.CutPrefix(text, `\x`); ok {
		return DecodeHex(digits)
	}
	return DecodeEscapedBytes(text)
}

// DecodeHex converts pairs of hexadecimal digits, with optional whitespace between the pairs, to a bytea.
func DecodeHex(text string) (_ Value, err error) {
	data := make([]byte, 0, len(text)/2)
	for digits := range strings.FieldsFuncSeq(text, IsEncodingSpace) {
		data, err = hex.AppendDecode(data, NewString(digits).Bytes())
		if invalid, ok := errors.AsType[hex.InvalidByteError](err); ok {
			return Null, pgerror.New(pgerrcode.InvalidParameterValue, `invalid hexadecimal digit: "%c"`, byte(invalid))
		}
		if err != nil {
			return Null, pgerror.New(pgerrcode.InvalidParameterValue, "invalid hexadecimal data: odd number of digits")
		}
	}
	return NewBytes(data), nil
}

// IsEncodingSpace reports whether hexadecimal and base64 input skip character.
func IsEncodingSpace(character rune) bool {
	return character == ' ' || character == '\n' || character == '\t' || character == '\r'
}

// DecodeEscapedBytes converts bytea's escape format.
func DecodeEscapedBytes(text string) (Value, error) {
	data := make([]byte, 0, len(text))
	for text != "" {
		if code, ok := parseOctalEscape(text); ok {
			data, text = append(data, code), text[4:]
		} else if strings.HasPrefix(text, `\\`) {
			data, text = append(data, '\\'), text[2:]
		} else if text[0] != '\\' {
			data, text = append(data, text[0]), text[1:]
		} else {
			return Null, pgerror.New(pgerrcode.InvalidTextRepresentation, "invalid input syntax for type bytea")
		}
	}
	return NewBytes(data), nil
}

// parseUUID accepts 32 hexadecimal digits, optionally in braces and with a hyphen after any group
// of four.
func parseUUID(text string) (Value, error) {
	rest := text
	if strings.HasPrefix(rest, "{") && strings.HasSuffix(rest, "}") {
		rest = rest[1 : len(rest)-1]
	}
	var digits [32]byte
	count := 0
	for ; count < len(digits) && len(rest) >= 4; count += 4 {
		rest = rest[copy(digits[count:], rest[:4]):]
		if count+4 < len(digits) {
			rest = strings.TrimPrefix(rest, "-")
		}
	}
	var id [16]byte
	if _, err := hex.Decode(id[:], digits[:]); err != nil || rest != "" {
		return Null, newSyntaxError(UUID, text)
	}
	return NewUUID(id), nil
}

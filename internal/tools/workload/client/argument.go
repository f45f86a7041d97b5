package client

import (
	"encoding/hex"
	"strconv"
	"strings"
)

// Cents is a non-negative numeric value of scale 2, in hundredths.
type Cents int

func (c Cents) String() string { return string(AppendValue(nil, c)) }

// UUID is a value of the SQL type uuid.
type UUID [16]byte

func (u UUID) String() string { return string(AppendValue(nil, u)) }

// ParseUUID parses the text format. It returns the zero UUID for malformed text.
func ParseUUID(text []byte) UUID {
	decoded, err := hex.DecodeString(strings.ReplaceAll(string(text), "-", ""))
	if err != nil || len(decoded) != len(UUID{}) {
		return UUID{}
	}
	return UUID(decoded)
}

// keyDigitCount pads the number of a text key, so that keys sort as their numbers do.
const keyDigitCount = 10

// Key is a non-negative identifier: an integer if Prefix is empty, and otherwise text such as SKU-0000000042.
type Key struct {
	Prefix string
	Number int
}

func (k Key) appendText(buffer []byte) []byte {
	var digitBuffer [20]byte
	digits := strconv.AppendInt(digitBuffer[:0], int64(k.Number), 10)
	if k.Prefix != "" {
		buffer = append(buffer, k.Prefix...)
		for range keyDigitCount - len(digits) {
			buffer = append(buffer, '0')
		}
	}
	return append(buffer, digits...)
}

// AppendValue appends the text format of an int, string, Cents, Key or UUID.
func AppendValue(buffer []byte, value any) []byte {
	switch value := value.(type) {
	case int:
		return strconv.AppendInt(buffer, int64(value), 10)
	case string:
		return append(buffer, value...)
	case Cents:
		return append(strconv.AppendInt(buffer, int64(value/100), 10), '.', byte('0'+value/10%10), byte('0'+value%10))
	case Key:
		return value.appendText(buffer)
	case UUID:
		for _, part := range [][]byte{value[:4], value[4:6], value[6:8], value[8:10]} {
			buffer = append(hex.AppendEncode(buffer, part), '-')
		}
		return hex.AppendEncode(buffer, value[10:])
	}
	// Formatting value here would move every argument of every statement to the heap.
	panic("client: value is not an int, string, Cents, Key or UUID")
}

// InlineArguments replaces each placeholder $n of sql with a literal. The only
// dollar signs in sql must be those of placeholders.
func InlineArguments(sql string, arguments ...any) string {
	var text []byte
	for {
		before, after, found := strings.Cut(sql, "$")
		text = append(text, before...)
		if !found {
			return string(text)
		}
		sql = strings.TrimLeft(after, "0123456789")
		argument := arguments[parseInt([]byte(after[:len(after)-len(sql)]))-1]
		if isNumber(argument) {
			text = AppendValue(text, argument)
		} else {
			text = append(text, "'"+strings.ReplaceAll(string(AppendValue(nil, argument)), "'", "''")+"'"...)
		}
	}
}

func isNumber(value any) bool {
	switch value := value.(type) {
	case int, Cents:
		return true
	case Key:
		return value.Prefix == ""
	}
	return false
}

var copyEscaper = strings.NewReplacer(`\`, `\\`, "\t", `\t`, "\n", `\n`, "\r", `\r`)

// AppendCopyValue is AppendValue for COPY's text format.
func AppendCopyValue(buffer []byte, value any) []byte {
	if text, ok := value.(string); ok {
		return append(buffer, copyEscaper.Replace(text)...)
	}
	return AppendValue(buffer, value)
}

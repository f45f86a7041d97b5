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

// AppendValue appends the text format of an int, string, Cents or UUID.
func AppendValue(buffer []byte, value any) []byte {
	switch value := value.(type) {
	case int:
		return strconv.AppendInt(buffer, int64(value), 10)
	case string:
		return append(buffer, value...)
	case Cents:
		return append(strconv.AppendInt(buffer, int64(value/100), 10), '.', byte('0'+value/10%10), byte('0'+value%10))
	case UUID:
		for _, part := range [][]byte{value[:4], value[4:6], value[6:8], value[8:10]} {
			buffer = append(hex.AppendEncode(buffer, part), '-')
		}
		return hex.AppendEncode(buffer, value[10:])
	}
	// Formatting value here would move every argument of every statement to the heap.
	panic("client: value is not an int, string, Cents or UUID")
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
		switch argument := arguments[parseInt([]byte(after[:len(after)-len(sql)]))-1]; argument.(type) {
		case int, Cents:
			text = AppendValue(text, argument)
		default:
			text = append(text, "'"+strings.ReplaceAll(string(AppendValue(nil, argument)), "'", "''")+"'"...)
		}
	}
}

var copyEscaper = strings.NewReplacer(`\`, `\\`, "\t", `\t`, "\n", `\n`, "\r", `\r`)

// AppendCopyValue is AppendValue for COPY's text format.
func AppendCopyValue(buffer []byte, value any) []byte {
	if text, ok := value.(string); ok {
		return append(buffer, copyEscaper.Replace(text)...)
	}
	return AppendValue(buffer, value)
}

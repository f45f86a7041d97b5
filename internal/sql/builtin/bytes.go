package builtin

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	defineOperator("||(bytea, bytea) bytea", concatenateStrings)
	Define("length(bytea) int4", adaptUnary(countBytes))
	defineSubstringFunctions("bytea", clampByteOffset, countBytes)
	defineBinary("get_byte(bytea, int4) int4", adaptCheckedBinary(func(data string, index int) (int, error) {
		if index < 0 || index >= len(data) {
			return 0, pgerror.New(pgerrcode.ArraySubscriptError, "index %d out of valid range, 0..%d",
				index, len(data)-1)
		}
		return int(data[index]), nil
	}))
	defineBinary("encode(bytea, text) text", adaptCheckedBinary(encodeBytes))
	defineBinary("decode(text, text) bytea", adaptCheckedBinary(decodeBytes))
	defineBinary("convert_to(text, name) bytea", adaptCheckedBinary(convertEncoding))
	defineBinary("convert_from(bytea, name) text", adaptCheckedBinary(convertEncoding))
	for _, signature := range expandSignature("md5(T) text", "text bytea") {
		Define(signature, adaptUnary(func(data []byte) string {
			digest := md5.Sum(data)
			return hex.EncodeToString(digest[:])
		}))
	}
	for _, name := range []string{"sha224", "sha256", "sha384", "sha512"} {
		Define(name+"(bytea) bytea", adaptUnary(func(data []byte) []byte { return computeHash(hashesByName[name](), data) }))
	}
}

func countBytes(data string) int { return len(data) }

func clampByteOffset(data string, offset int) int { return min(max(offset, 0), len(data)) }

const base64BytesPerLine = 57

func encodeBytes(data []byte, format string) (encoded []byte, err error) {
	switch strings.ToLower(format) {
	case "hex":
		encoded = hex.AppendEncode(nil, data)
	case "base64":
		for line := range slices.Chunk(data, base64BytesPerLine) {
			encoded = base64.StdEncoding.AppendEncode(encoded, line)
			if len(line) == base64BytesPerLine {
				encoded = append(encoded, '\n')
			}
		}
	case "escape":
		for _, c := range data {
			switch {
			case c == 0 || c >= 0x80:
				encoded = fmt.Appendf(encoded, `\%03o`, c)
			case c == '\\':
				encoded = append(encoded, c, c)
			default:
				encoded = append(encoded, c)
			}
		}
	default:
		return nil, newParameterError(`unrecognized encoding: "%s"`, format)
	}
	return encoded, types.CheckValueSize(len(encoded))
}

func decodeBytes(text, format string) (Value, error) {
	switch strings.ToLower(format) {
	case "hex":
		return types.DecodeHex(text)
	case "escape":
		return types.DecodeEscapedBytes(text)
	case "base64":
		return decodeBase64(text)
	}
	return types.Null, newParameterError(`unrecognized encoding: "%s"`, format)
}

// decodeBase64 accepts groups after the padding, as PostgreSQL does. Each is as short as the padded one.
func decodeBase64(text string) (Value, error) {
	const groupLength = 4
	text = strings.Join(strings.FieldsFunc(text, types.IsEncodingSpace), "")
	decoded, err := base64.StdEncoding.DecodeString(strings.ReplaceAll(text, "=", "A"))
	if err != nil {
		return types.Null, newParameterError("%v", err)
	}
	paddingOffset := strings.IndexByte(text, '=')
	if paddingOffset < 0 {
		return types.NewBytes(decoded), nil
	}
	fullByteCount, bytesPerGroup := paddingOffset/groupLength*3, paddingOffset%groupLength-1
	if bytesPerGroup < 1 {
		return types.Null, newParameterError(`unexpected "=" while decoding base64 sequence`)
	}
	data := decoded[:fullByteCount]
	for group := range slices.Chunk(decoded[fullByteCount:], 3) {
		data = append(data, group[:bytesPerGroup]...)
	}
	return types.NewBytes(data), nil
}

func convertEncoding(text, encoding string) (string, error) {
	if !strings.EqualFold(strings.ReplaceAll(encoding, "-", ""), "utf8") {
		return "", pgerror.Unsupported("encoding %s", encoding)
	}
	return text, types.ValidateText(text)
}

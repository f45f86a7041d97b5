package builtin

import (
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	getLength := func(data string) int { return len(data) }
	defineOperator("||(bytea, bytea) bytea", concatenateStrings)
	Define("length(bytea) int4", adaptUnary(getLength))
	defineSubstringFunctions("bytea", func(data string, count int) int { return min(max(count, 0), len(data)) },
		getLength)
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
	for name, newHash := range map[string]func() hash.Hash{
		"sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New,
	} {
		Define(name+"(bytea) bytea", adaptUnary(func(data []byte) []byte {
			digest := newHash()
			digest.Write(data)
			return digest.Sum(nil)
		}))
	}
	Define("gen_random_uuid uuidv4 uuid_generate_v4() uuid volatile", func(*Context, []Value) (Value, error) {
		return generateUUID(4), nil
	})
	Define("uuidv7() uuid volatile", func(*Context, []Value) (Value, error) { return generateUUID(7), nil })
}

// generateUUID follows RFC 9562. Version 7 starts with the time, to 1/4096 of a millisecond.
func generateUUID(version byte) Value {
	var id [16]byte
	rand.Read(id[:])
	if version == 7 {
		now := time.Now()
		binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16|uint64(now.Nanosecond()%1e6*4096/1e6))
	}
	id[6], id[8] = id[6]&0x0F|version<<4, id[8]&0x3F|0x80
	return types.NewUUID(id)
}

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

package types

import (
	"encoding/binary"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// IsComposite reports whether the values of t are records.
func (t Type) IsComposite() bool { return t.Info().Kind == RecordKind }

// IsNamedComposite reports whether t is a composite type, a row type or a domain over one. It then has a Record.
func (t Type) IsNamedComposite() bool { return t.Category() == CompositeCategory }

func parseRecord(env *Env, t Type, literal string) (_ Value, err error) {
	if !t.IsNamedComposite() {
		return Null, pgerror.New(pgerrcode.FeatureNotSupported, "input of anonymous composite types is not implemented")
	}
	reject := func(detail string) (Value, error) {
		return Null, withDetail(
			pgerror.New(pgerrcode.InvalidTextRepresentation, `malformed record literal: "%s"`, literal), "%s", detail)
	}
	rest, isOpened := strings.CutPrefix(skipSpace(literal), "(")
	if !isOpened {
		return reject("Missing left parenthesis.")
	}
	values := make([]Value, len(t.Record.Fields))
	for i, field := range t.Record.Fields {
		if i > 0 {
			if rest[0] != ',' {
				return reject("Too few columns.")
			}
			rest = rest[1:]
		}
		text, length := scanRecordField(rest)
		if rest = rest[length:]; rest == "" {
			return reject("Unexpected end of input.")
		}
		if length > 0 {
			if values[i], err = ParseText(env, field.Type, text); err != nil {
				return Null, err
			}
		}
	}
	if !strings.HasPrefix(rest, ")") {
		return reject("Too many columns.")
	}
	if skipSpace(rest[1:]) != "" {
		return reject("Junk after right parenthesis.")
	}
	return NewRecord(t.Record.Fields, values), nil
}

// scanRecordField returns the unescaped text of source up to the first unquoted comma or closing parenthesis, and
// the offset of that delimiter. The offset is len(source) if there is none.
func scanRecordField(source string) (text string, offset int) {
	var unescaped []byte
	for isQuoted := false; offset < len(source); offset++ {
		switch character, hasNext := source[offset], offset+1 < len(source); {
		case hasNext && (character == '\\' || isQuoted && character == '"' && source[offset+1] == '"'):
			offset++
			unescaped = append(unescaped, source[offset])
		case character == '"':
			isQuoted = !isQuoted
		case !isQuoted && (character == ',' || character == ')'):
			return aliasString(unescaped), offset
		default:
			unescaped = append(unescaped, character)
		}
	}
	return "", offset
}

// acceptsBinaryOID reports whether binary data may label a value of type t with oid. As in PostgreSQL, the OIDs of
// user-defined types are not compared, because they differ between clusters.
func acceptsBinaryOID(t Type, oid OID) bool {
	const firstUnassignedOID = 10000
	return oid == t.OID || oid >= firstUnassignedOID || t.Definition != nil
}

func parseRecordBinary(t Type, data []byte) (_ Value, err error) {
	if !t.IsNamedComposite() {
		return parseRecord(nil, t, "")
	}
	if len(data) < 4 {
		return Null, newBinaryFormatError(t)
	}
	values := make([]Value, len(t.Record.Fields))
	if count := readInt32(data); int(count) != len(values) {
		return Null, pgerror.New(pgerrcode.DatatypeMismatch, "wrong number of columns: %d, expected %d", count, len(values))
	}
	data = data[4:]
	for i, field := range t.Record.Fields {
		payload, rest, ok := cutSizedBinary(data[min(4, len(data)):])
		if !ok {
			return Null, newBinaryFormatError(t)
		}
		if oid := binary.BigEndian.Uint32(data); !acceptsBinaryOID(field.Type, oid) {
			return Null, pgerror.New(pgerrcode.DatatypeMismatch,
				"binary data has type %d instead of expected %d in record column %d", oid, field.Type.OID, i+1)
		}
		if data = rest; payload != nil {
			if values[i], err = ParseBinary(nil, field.Type, payload); err != nil {
				return Null, err
			}
		}
	}
	if len(data) > 0 {
		return Null, newBinaryFormatError(t)
	}
	return NewRecord(t.Record.Fields, values), nil
}

// storedRecordFormat starts a stored record, so that its payload is never empty.
const storedRecordFormat = 1

// appendStoredRecord appends the ID and the value of each field that is not NULL. So adding, dropping or renaming a
// field rewrites no row.
func appendStoredRecord(buffer []byte, t Type, record *RecordValue) []byte {
	start := len(buffer)
	buffer = append(buffer, storedRecordFormat)
	for i, field := range t.Record.Fields {
		if v := pgerror.Must(record.GetField(i, field.Type)); !v.IsNull() {
			buffer = AppendValue(binary.AppendUvarint(buffer, uint64(field.ID)), field.Type, v)
			RaiseIfTooLarge(len(buffer) - start)
		}
	}
	return buffer
}

func decodeStoredRecord(data []byte, t Type) (_ Value, err error) {
	if len(data) == 0 || data[0] != storedRecordFormat {
		return Null, newCorruptionError("record")
	}
	fields, index := t.Record.Fields, 0
	values := make([]Value, len(fields))
	for data = data[1:]; len(data) > 0 && err == nil; {
		id, length := binary.Uvarint(data)
		payload, rest, ok := cutSizedBinary(data[max(length, 0):])
		if length <= 0 || !ok {
			return Null, newCorruptionError("record")
		}
		for index < len(fields) && uint64(fields[index].ID) < id {
			index++
		}
		if data = rest; index < len(fields) && uint64(fields[index].ID) == id {
			values[index], err = decodeStoredBytes(fields[index].Type, payload)
		}
	}
	return NewRecord(fields, values), err
}

func decodeRecordKey(key []byte, fields []Field) (_ Value, err error) {
	values := make([]Value, len(fields))
	for i := 0; i < len(fields) && err == nil; i++ {
		values[i], key, err = DecodeKey(key, fields[i].Type)
	}
	return NewRecord(fields, values), err
}

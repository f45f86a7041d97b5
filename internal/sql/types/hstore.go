package types

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// A value of type hstore is a jsonb object whose members are strings or null. Both types order their keys alike.

// NewHstoreMember returns the pair of key and value, which is a text or NULL.
func NewHstoreMember(key string, value Value) JSONNode {
	if value.IsNull() {
		return JSONNode{Type: JSONNull, Key: key, Text: "null"}
	}
	return JSONNode{Type: JSONString, Key: key, Text: value.Text()}
}

// NewHstore returns the hstore of members, which it reorders. Of those with equal keys it keeps the first.
func NewHstore(members []JSONNode) (Value, error) {
	slices.Reverse(members)
	object := JSONNode{Type: JSONObject, Children: members}
	object.SortMembers()
	text := NewJSONB(object).Text()
	if err := CheckValueSize(len(text)); err != nil {
		return Null, err
	}
	return parseJSONB(text) // That enforces the limit on the number of members.
}

var hstoreEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

func appendHstoreText(buffer []byte, v Value) []byte {
	appendQuoted := func(text string) { buffer = append(append(append(buffer, '"'), hstoreEscaper.Replace(text)...), '"') }
	for i, member := range v.JSON().Children {
		if i > 0 {
			buffer = append(buffer, ", "...)
		}
		appendQuoted(member.Key)
		if buffer = append(buffer, "=>"...); member.Type == JSONNull {
			buffer = append(buffer, "NULL"...)
		} else {
			appendQuoted(member.Text)
		}
	}
	return buffer
}

func parseHstore(text string) (Value, error) {
	var members []JSONNode
	for rest := skipSpace(text); rest != ""; rest = skipSpace(rest) {
		key, _, hasKey := scanHstoreWord(&rest, '=')
		afterArrow, hasArrow := strings.CutPrefix(skipSpace(rest), "=>")
		rest = skipSpace(afterArrow)
		word, isQuoted, hasValue := scanHstoreWord(&rest, ',')
		if rest = skipSpace(rest); !hasKey || !hasArrow || !hasValue || rest != "" && !consumeByte(&rest, ',') {
			return Null, pgerror.New(pgerrcode.SyntaxError, "syntax error in hstore, in pair %d", len(members)+1)
		}
		if len(members) >= MaxJSONNodes {
			return Null, pgerror.New(pgerrcode.ProgramLimitExceeded, "hstore has more than %d pairs", MaxJSONNodes)
		}
		value := NewString(word)
		if !isQuoted && strings.EqualFold(word, "null") {
			value = Null
		}
		members = append(members, NewHstoreMember(key, value))
	}
	return NewHstore(members)
}

// scanHstoreWord consumes a key or a value. An unquoted one ends at a space, or at terminator after its first byte.
func scanHstoreWord(text *string, terminator byte) (word string, isQuoted, isValid bool) {
	if *text == "" || terminator == '=' && (*text)[0] == '=' {
		return "", false, false
	}
	rest, isQuoted := strings.CutPrefix(*text, `"`)
	var content []byte
	for ; rest != ""; rest = rest[1:] {
		switch c := rest[0]; {
		case isQuoted && c == '"':
			*text = rest[1:]
			return string(content), true, true
		case !isQuoted && len(content) > 0 && (c == terminator || isSpace(c)):
			*text = rest
			return string(content), false, true
		case c == '\\':
			if rest = rest[1:]; rest == "" {
				return "", isQuoted, false
			}
		}
		content = append(content, rest[0])
	}
	*text = ""
	return string(content), isQuoted, !isQuoted
}

func appendHstoreBinary(buffer []byte, v Value) []byte {
	members := v.JSON().Children
	buffer = appendInt32s(buffer, int32(len(members)))
	for _, member := range members {
		if buffer = append(appendInt32s(buffer, int32(len(member.Key))), member.Key...); member.Type == JSONNull {
			buffer = appendInt32s(buffer, -1)
		} else {
			buffer = append(appendInt32s(buffer, int32(len(member.Text))), member.Text...)
		}
	}
	return buffer
}

func parseHstoreBinary(data []byte) (_ Value, err error) {
	defer pgerror.RecoverRaised(&err)
	readLength := func() int {
		if len(data) < 4 || int(readInt32(data)) > len(data)-4 {
			pgerror.Raise(newBinaryFormatError(Hstore))
		}
		length := readInt32(data)
		data = data[4:]
		return int(length)
	}
	readText := func() Value {
		length := readLength()
		if length < 0 {
			return Null
		}
		text := aliasString(data[:length])
		data = data[length:]
		pgerror.Raise(ValidateText(text))
		return NewString(text)
	}
	count := readLength()
	if count < 0 || count > MaxJSONNodes {
		return Null, pgerror.New(pgerrcode.ProgramLimitExceeded, "hstore has more than %d pairs", MaxJSONNodes)
	}
	var members []JSONNode
	for range count {
		key := readText()
		if key.IsNull() {
			return Null, pgerror.New(pgerrcode.NullValueNotAllowedDataException, "null value not allowed for hstore key")
		}
		members = append(members, NewHstoreMember(key.Text(), readText()))
	}
	if len(data) > 0 {
		return Null, newBinaryFormatError(Hstore)
	}
	return NewHstore(members)
}

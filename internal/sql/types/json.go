package types

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// JSONType is the type of a JSON node. The order is jsonb's sort order.
type JSONType uint8

// The JSON types.
const (
	JSONNull JSONType = iota
	JSONString
	JSONNumber
	JSONBoolean
	JSONArray
	JSONObject
)

func (t JSONType) String() string {
	return [...]string{"null", "string", "number", "boolean", "array", "object"}[t]
}

// JSONNode is a parsed JSON value. In a jsonb tree, numbers are in numeric's text format, and
// object members are unique and sorted by key length, then key.
type JSONNode struct {
	Type JSONType
	// Key is the name of an object member.
	Key string
	// Text is the content of a string, or the token of another scalar.
	Text string
	// Source is the node's text in the parsed document. It is empty in a constructed node.
	Source   string
	Children []JSONNode
}

// JSON returns the tree of a json or jsonb value. The caller owns the tree.
func (v Value) JSON() JSONNode {
	node, _ := ParseJSON(v.Text()) // The value was validated on input.
	return node
}

// NewJSONB returns the jsonb value of a jsonb tree.
func NewJSONB(node JSONNode) Value { return NewCanonicalJSONB(aliasString(node.appendCanonical(nil))) }

// NewCanonicalJSONB returns the jsonb value whose text is the Source of a node of a jsonb value.
func NewCanonicalJSONB(source string) Value { return newStringOfKind(JSONBKind, source) }

func compareJSONKeys(a, b string) int {
	return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}

// SortMembers puts the members of an object in jsonb's order. The last duplicate of a key wins.
func (n *JSONNode) SortMembers() {
	slices.Reverse(n.Children)
	slices.SortStableFunc(n.Children, func(a, b JSONNode) int { return compareJSONKeys(a.Key, b.Key) })
	n.Children = slices.CompactFunc(n.Children, func(a, b JSONNode) bool { return a.Key == b.Key })
}

// FindMember returns the index of the last member of an object that is named key, or -1.
func (n JSONNode) FindMember(key string) int {
	for i := len(n.Children) - 1; i >= 0 && n.Type == JSONObject; i-- {
		if n.Children[i].Key == key {
			return i
		}
	}
	return -1
}

func (n JSONNode) appendCanonical(buffer []byte) []byte { return n.appendIndented(buffer, "") }

// AppendPretty appends n with one line per member, as jsonb_pretty does. It stops early once
// buffer exceeds MaxValueBytes.
func (n JSONNode) AppendPretty(buffer []byte) []byte { return n.appendIndented(buffer, "\n") }

// appendIndented starts each line with lineStart, or writes a single line if that is empty.
func (n JSONNode) appendIndented(buffer []byte, lineStart string) []byte {
	brackets := "[]"
	switch n.Type {
	case JSONNull:
		return append(buffer, "null"...)
	case JSONString:
		return AppendJSONString(buffer, n.Text)
	case JSONNumber, JSONBoolean:
		return append(buffer, n.Text...)
	case JSONObject:
		brackets = "{}"
	}
	separator, childLineStart := ", ", ""
	if lineStart != "" {
		separator, childLineStart = ",", lineStart+"    "
	}
	buffer = append(buffer, brackets[0])
	for i, child := range n.Children {
		if lineStart != "" && len(buffer) > MaxValueBytes {
			return buffer
		}
		if i > 0 {
			buffer = append(buffer, separator...)
		}
		buffer = append(buffer, childLineStart...)
		if n.Type == JSONObject {
			buffer = append(AppendJSONString(buffer, child.Key), ": "...)
		}
		buffer = child.appendIndented(buffer, childLineStart)
	}
	return append(append(buffer, lineStart...), brackets[1])
}

// The characters with a short escape sequence, and the letters of those sequences.
const (
	jsonEscapedCharacters = "\"\\\b\f\n\r\t"
	jsonEscapeLetters     = `"\bfnrt`
)

// AppendJSONString appends text as a JSON string, escaping only what JSON requires.
func AppendJSONString(buffer []byte, text string) []byte {
	buffer = append(buffer, '"')
	for _, c := range []byte(text) {
		if c >= ' ' && c != '"' && c != '\\' {
			buffer = append(buffer, c)
		} else if index := strings.IndexByte(jsonEscapedCharacters, c); index >= 0 {
			buffer = append(buffer, '\\', jsonEscapeLetters[index])
		} else {
			buffer = fmt.Appendf(buffer, `\u%04x`, c)
		}
	}
	return append(buffer, '"')
}

// CompareJSON orders two jsonb trees.
func CompareJSON(a, b JSONNode) int {
	if a.Type != b.Type {
		return cmp.Compare(a.Type, b.Type)
	}
	if a.Type < JSONArray {
		return Compare(a.getSortScalar(), b.getSortScalar())
	}
	return Compare(a.toSortValue(), b.toSortValue())
}

// getSortScalar returns what orders nodes of one type first: a scalar's content or the child count.
func (n JSONNode) getSortScalar() Value {
	switch n.Type {
	case JSONNumber:
		number, _ := ParseNumeric(n.Text) // A jsonb number is a valid numeric.
		return number
	case JSONString, JSONBoolean:
		return NewString(n.Text)
	}
	return NewInt(int64(len(n.Children)))
}

// toSortValue returns a record that sorts as n does: the type, the sort scalar, then the key and
// the sort value of each child.
func (n JSONNode) toSortValue() Value {
	values := []Value{NewInt(int64(n.Type)), n.getSortScalar()}
	for _, child := range n.Children {
		if n.Type == JSONObject {
			values = append(values, NewString(child.Key))
		}
		values = append(values, child.toSortValue())
	}
	return NewRecord(nil, values)
}

// decodeJSONKey decodes the ascending key of a sort value.
func decodeJSONKey(key []byte) (node JSONNode, rest []byte, err error) {
	decodeNext := func(t Type) (v Value) {
		if err == nil {
			v, rest, err = DecodeKey(rest, t)
		}
		return v
	}
	rest = key[min(1, len(key)):]
	switch node.Type = JSONType(decodeNext(Int4).Int()); node.Type {
	case JSONNumber:
		node.Text = FormatText(nil, Numeric, decodeNext(Numeric))
	case JSONString, JSONBoolean:
		node.Text = decodeNext(Text).Text()
	default:
		for count := decodeNext(Int4).Int(); count > 0 && err == nil; count-- {
			var name string
			if node.Type == JSONObject {
				name = decodeNext(Text).Text()
			}
			var child JSONNode
			child, rest, err = decodeJSONKey(rest)
			child.Key = name
			node.Children = append(node.Children, child)
		}
	}
	return node, rest[min(1, len(rest)):], err
}

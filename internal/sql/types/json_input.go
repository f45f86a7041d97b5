package types

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// Limits of a JSON document. Every function that builds one enforces them, so parsing a value of
// type json or jsonb cannot fail.
const (
	MaxJSONDepth = 1000
	MaxJSONNodes = 1 << 21
)

// jsonParser exists beside encoding/json because json functions return the exact source text of a
// node, and keep duplicate keys and their order.
type jsonParser struct {
	rest    string
	isJSONB bool
	// decodesStrings rejects the escapes that text cannot hold, which the input of json accepts.
	decodesStrings         bool
	numberBytes, nodeCount int
}

// ParseJSON parses a json document, keeping its order, duplicate keys and number spellings.
func ParseJSON(text string) (JSONNode, error) { return (&jsonParser{rest: text}).parseDocument() }

// CheckJSONEscapes returns an error if a json value holds \u0000 or half of a surrogate pair. A function
// that reads the keys or strings of a json value calls it first.
func (v Value) CheckJSONEscapes() error {
	if v.kind == JSONBKind || !strings.Contains(v.Text(), `\u`) {
		return nil
	}
	_, err := (&jsonParser{rest: v.Text(), decodesStrings: true}).parseDocument()
	return err
}

func parseJSONB(text string) (Value, error) {
	node, err := (&jsonParser{rest: text, isJSONB: true, decodesStrings: true}).parseDocument()
	if err != nil {
		return Null, err
	}
	return NewJSONB(node), nil
}

func (p *jsonParser) newError() error {
	err := pgerror.New(pgerrcode.InvalidTextRepresentation, "invalid input syntax for type json")
	if p.rest == "" {
		return withDetail(err, "The input string ended unexpectedly.")
	}
	return withDetail(err, `Unexpected input at "%.20s".`, p.rest)
}

func (p *jsonParser) parseDocument() (JSONNode, error) {
	node, err := p.parseValue(0)
	p.skipSpace()
	if err == nil && p.rest != "" {
		err = p.newError()
	}
	return node, err
}

func (p *jsonParser) skipSpace() string {
	for p.rest != "" && p.rest[0] <= ' ' &&
		(p.rest[0] == ' ' || p.rest[0] == '\n' || p.rest[0] == '\t' || p.rest[0] == '\r') {
		p.rest = p.rest[1:]
	}
	return p.rest
}

func (p *jsonParser) consume(delimiter byte) bool {
	if p.skipSpace() == "" || p.rest[0] != delimiter {
		return false
	}
	p.rest = p.rest[1:]
	return true
}

func (p *jsonParser) consumeWord(word string) (found bool) {
	p.rest, found = strings.CutPrefix(p.rest, word)
	return found
}

func (p *jsonParser) parseValue(depth int) (node JSONNode, err error) {
	if depth > MaxJSONDepth {
		return node, pgerror.New(pgerrcode.StatementTooComplex, "JSON nesting exceeds the maximum depth of %d",
			MaxJSONDepth)
	}
	p.nodeCount++
	if p.nodeCount > MaxJSONNodes {
		return node, pgerror.New(pgerrcode.ProgramLimitExceeded, "JSON document exceeds the maximum of %d values",
			MaxJSONNodes)
	}
	start := p.skipSpace()
	switch {
	case p.consume('"'):
		node.Type = JSONString
		node.Text, err = p.parseString()
	case p.consume('{'):
		node.Type = JSONObject
		node.Children, err = p.parseChildren('}', depth)
		if p.isJSONB {
			node.SortMembers()
		}
	case p.consume('['):
		node.Type = JSONArray
		node.Children, err = p.parseChildren(']', depth)
	case p.consumeWord("null"):
	case p.consumeWord("true") || p.consumeWord("false"):
		node.Type, node.Text = JSONBoolean, start[:len(start)-len(p.rest)]
	default:
		node.Type = JSONNumber
		node.Text, err = p.parseNumber()
	}
	node.Source = start[:len(start)-len(p.rest)]
	return node, err
}

func (p *jsonParser) parseChildren(closer byte, depth int) (children []JSONNode, err error) {
	for !p.consume(closer) {
		if children != nil && !p.consume(',') {
			return nil, p.newError()
		}
		var key string
		if closer == '}' {
			if key, err = p.parseKey(); err != nil {
				return nil, err
			}
		}
		child, err := p.parseValue(depth + 1)
		if err != nil {
			return nil, err
		}
		child.Key = key
		children = append(children, child)
	}
	return children, nil
}

func (p *jsonParser) parseKey() (string, error) {
	if !p.consume('"') {
		return "", p.newError()
	}
	key, err := p.parseString()
	if err == nil && !p.consume(':') {
		err = p.newError()
	}
	return key, err
}

func (p *jsonParser) parseNumber() (string, error) {
	digits, rest := cutDigits(strings.TrimPrefix(p.rest, "-"))
	isValid := digits == "0" || digits != "" && digits[0] != '0'
	if strings.HasPrefix(rest, ".") {
		digits, rest = cutDigits(rest[1:])
		isValid = isValid && digits != ""
	}
	if rest != "" && rest[0]|0x20 == 'e' {
		_, rest = cutSign(rest[1:])
		digits, rest = cutDigits(rest)
		isValid = isValid && digits != ""
	}
	if !isValid {
		return "", p.newError()
	}
	token := p.rest[:len(p.rest)-len(rest)]
	p.rest = rest
	if !p.isJSONB {
		return token, nil
	}
	number, err := ParseNumeric(token)
	if err != nil {
		return "", err
	}
	// An exponent expands to its digits, so a short document could otherwise become huge.
	text := FormatText(nil, Numeric, number)
	p.numberBytes += len(text)
	return text, CheckValueSize(p.numberBytes)
}

// parseString parses what follows an opening quote.
func (p *jsonParser) parseString() (string, error) {
	var unescaped []byte
	for {
		var run string
		run, p.rest = cutWhile(p.rest, 0, func(c byte) bool { return c >= ' ' && c != '"' && c != '\\' })
		if rest, ok := strings.CutPrefix(p.rest, `"`); ok {
			p.rest = rest
			if unescaped == nil {
				return run, nil
			}
			return aliasString(unescaped) + run, nil
		}
		character, err := p.parseEscape()
		if err != nil {
			return "", err
		}
		unescaped = utf8.AppendRune(append(unescaped, run...), character)
	}
}

func (p *jsonParser) parseEscape() (rune, error) {
	if len(p.rest) >= 2 && p.rest[0] == '\\' {
		if index := strings.IndexByte(jsonEscapeLetters+"/", p.rest[1]); index >= 0 {
			p.rest = p.rest[2:]
			return rune((jsonEscapedCharacters + "/")[index]), nil
		}
	}
	character, ok := p.parseCodeUnit()
	if ok && utf16.IsSurrogate(character) {
		low, _ := p.parseCodeUnit()
		character = utf16.DecodeRune(character, low)
		ok = character != utf8.RuneError || !p.decodesStrings
	}
	switch {
	case !ok:
		return 0, p.newError()
	case character == 0 && p.decodesStrings:
		return 0, withDetail(pgerror.New(pgerrcode.UntranslatableCharacter, "unsupported Unicode escape sequence"),
			`\u0000 cannot be converted to text.`)
	}
	return character, nil
}

func (p *jsonParser) parseCodeUnit() (rune, bool) {
	if len(p.rest) < 6 || !strings.HasPrefix(p.rest, `\u`) {
		return 0, false
	}
	code, err := strconv.ParseUint(p.rest[2:6], 16, 16)
	if err == nil {
		p.rest = p.rest[6:]
	}
	return rune(code), err == nil
}

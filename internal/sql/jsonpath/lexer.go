package jsonpath

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

type tokenKind uint8

const (
	endToken tokenKind = iota
	symbolToken
	wordToken
	stringToken
	variableToken
	numberToken
)

const (
	whitespace = " \t\n\r\f"
	// wordTerminators are the characters that an unquoted word has only as escape sequences.
	wordTerminators = `?%$.[]{}()|&!=<>@#,*:-+/"` + whitespace
)

var (
	numberPattern = regexp.MustCompile(`^(?:(?:0|[1-9]\d*)(?:\.\d*)?|\.\d+)(?:[eE][-+]?\d+)?`)
	codePattern   = regexp.MustCompile(`^\\(?:x([[:xdigit:]]{2})|u([[:xdigit:]]{4})|u\{([[:xdigit:]]{1,6})\})`)
	longSymbols   = []string{"**", "&&", "||", "==", "!=", "<>", "<=", ">="}
)

// lexer holds the current token. It reports errors by pgerror.Raise.
type lexer struct {
	kind tokenKind
	// text is the token without its quotes and escape sequences.
	text string
	rest string
}

func (l *lexer) raiseSyntaxError() {
	if l.kind == endToken {
		pgerror.Raise(pgerror.New(pgerrcode.SyntaxError, "syntax error at end of jsonpath input"))
	}
	pgerror.Raise(pgerror.New(pgerrcode.SyntaxError, `syntax error at or near "%s" of jsonpath input`, l.text))
}

func (l *lexer) startsWord() bool {
	return l.rest != "" && strings.IndexByte(wordTerminators, l.rest[0]) < 0
}

func (l *lexer) readToken() {
	l.kind, l.text = endToken, ""
	for l.rest = strings.TrimLeft(l.rest, whitespace); strings.HasPrefix(l.rest, "/*"); {
		_, rest, isClosed := strings.Cut(l.rest[len("/*"):], "*/")
		if !isClosed {
			l.raiseSyntaxError()
		}
		l.rest = strings.TrimLeft(rest, whitespace)
	}
	switch number := numberPattern.FindString(l.rest); {
	case l.rest == "":
	case number != "":
		if l.kind, l.text, l.rest = numberToken, number, l.rest[len(number):]; l.startsWord() {
			l.raiseSyntaxError()
		}
	case l.rest[0] == '"':
		l.kind, l.text = stringToken, l.readText()
	case l.startsWord():
		l.kind, l.text = wordToken, l.readText()
	default:
		l.readSymbol()
	}
}

func (l *lexer) readSymbol() {
	length := 1
	if slices.Contains(longSymbols, l.rest[:min(2, len(l.rest))]) {
		length = 2
	}
	l.kind, l.text, l.rest = symbolToken, l.rest[:length], l.rest[length:]
	if l.text == "<>" {
		l.text = "!="
	} else if l.text == "$" && (l.startsWord() && l.rest[0] != '\\' || strings.HasPrefix(l.rest, `"`)) {
		l.kind, l.text = variableToken, l.readText()
	}
}

// readText reads a word or a quoted string.
func (l *lexer) readText() string {
	var text []byte
	var isQuoted bool
	for l.rest, isQuoted = strings.CutPrefix(l.rest, `"`); isQuoted || l.startsWord(); {
		switch {
		case l.rest == "" || l.rest == `\` || strings.HasPrefix(l.rest, "\\\n"):
			l.raiseSyntaxError()
		case l.rest[0] == '"':
			l.rest = l.rest[1:]
			return string(text)
		case l.rest[0] != '\\':
			text, l.rest = append(text, l.rest[0]), l.rest[1:]
		case l.rest[1] == 'u' || l.rest[1] == 'x':
			text = utf8.AppendRune(text, l.readCodePoint())
		default:
			character := l.rest[1]
			if index := strings.IndexByte("bfnrtv", character); index >= 0 {
				character = "\b\f\n\r\t\v"[index]
			}
			text, l.rest = append(text, character), l.rest[2:]
		}
	}
	return string(text)
}

func (l *lexer) readCodeUnit() rune {
	match := codePattern.FindStringSubmatch(l.rest)
	if match == nil {
		pgerror.Raise(pgerror.New(pgerrcode.SyntaxError, "invalid escape sequence in jsonpath input"))
	}
	l.rest = l.rest[len(match[0]):]
	return rune(pgerror.Must(strconv.ParseInt(strings.Join(match[1:], ""), 16, 32)))
}

func (l *lexer) readCodePoint() rune {
	character := l.readCodeUnit()
	switch {
	case character == 0:
		pgerror.Raise(pgerror.New(pgerrcode.UntranslatableCharacter, "unsupported Unicode escape sequence"))
	case character > utf8.MaxRune:
		pgerror.Raise(pgerror.New(pgerrcode.SyntaxError, "invalid Unicode code point"))
	case utf16.IsSurrogate(character):
		var low rune
		if strings.HasPrefix(l.rest, `\u`) {
			low = l.readCodeUnit()
		}
		if character = utf16.DecodeRune(character, low); character == utf8.RuneError {
			pgerror.Raise(pgerror.New(pgerrcode.InvalidTextRepresentation, "unpaired Unicode surrogate in jsonpath input"))
		}
	}
	return character
}

package textsearch

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"
)

// scanner reads the parts that the text formats of tsvector and tsquery share.
type scanner struct{ typeName, input, rest string }

// isSpace excludes the no-break spaces, as the C library does.
func isSpace(character rune) bool {
	return unicode.IsSpace(character) && !strings.ContainsRune("\u0085\u00a0\u2007\u202f", character)
}

func (s *scanner) skipSpace() { s.rest = strings.TrimLeftFunc(s.rest, isSpace) }

func (s *scanner) consume(prefix string) (isFound bool) {
	s.rest, isFound = strings.CutPrefix(s.rest, prefix)
	return isFound
}

func (s *scanner) isAtSpaceOrEnd() bool {
	character, size := utf8.DecodeRuneInString(s.rest)
	return size == 0 || isSpace(character)
}

func (s *scanner) require(isValid bool) {
	if !isValid {
		fail(pgerrcode.SyntaxError, `syntax error in %s: "%s"`, s.typeName, s.input)
	}
}

// readLexeme reads a quoted lexeme, or an unquoted one up to a space or one of terminators. The first character is
// never a terminator.
func (s *scanner) readLexeme(terminators string) string {
	var lexeme []byte
	isQuoted := s.consume("'")
	for {
		if isQuoted && s.consume("'") && !strings.HasPrefix(s.rest, "'") ||
			!isQuoted && (s.isAtSpaceOrEnd() || lexeme != nil && strings.IndexByte(terminators, s.rest[0]) >= 0) {
			s.require(lexeme != nil)
			return string(lexeme)
		}
		s.consume(`\`)
		s.require(s.rest != "")
		lexeme, s.rest = append(lexeme, s.rest[0]), s.rest[1:]
	}
}

// readNumber saturates above maxDistance. It returns -1 if there is no digit.
func (s *scanner) readNumber() int {
	number := -1
	for ; s.rest != "" && isDigit(s.rest[0]); s.rest = s.rest[1:] {
		number = min(10*max(number, 0)+int(s.rest[0]-'0'), maxDistance+1)
	}
	return number
}

func (s *scanner) readWeight() (_ Weight, isFound bool) {
	if s.rest == "" {
		return 0, false
	}
	weight, isFound := ParseWeight(s.rest[0])
	if !isFound {
		return 0, false
	}
	s.rest = s.rest[1:]
	return weight, true
}

func appendQuoted(buffer []byte, lexeme string) []byte {
	buffer = append(buffer, '\'')
	for _, character := range []byte(lexeme) {
		if character == '\'' || character == '\\' {
			buffer = append(buffer, character)
		}
		buffer = append(buffer, character)
	}
	return append(buffer, '\'')
}

package parse

import "strings"

const whitespace = " \t\n\r\f\v"

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	tokenComment
	// tokenWord is a keyword or an unquoted identifier.
	tokenWord
	tokenQuotedIdentifier
	// tokenNumber includes any trailing letters, which are an exponent, a radix or an error.
	tokenNumber
	// tokenString is a terminated '...' literal without a prefix or a continuation.
	tokenString
	// tokenOtherString is any other string literal, or an unterminated string or comment.
	tokenOtherString
	tokenParameter
	// tokenSymbol is one byte of punctuation or of an operator.
	tokenSymbol
)

type token struct {
	kind  tokenKind
	start int
	text  string
}

func (t token) isSymbol(symbol byte) bool { return t.kind == tokenSymbol && t.text[0] == symbol }

// isWord reports whether t is keyword, which is in lower case.
func (t token) isWord(keyword string) bool {
	return t.kind == tokenWord && len(t.text) == len(keyword) && strings.EqualFold(t.text, keyword)
}

// lexer splits SQL text without calling into C. On text that PostgreSQL's scanner accepts, both
// agree on the bounds of every comment, quoted token and word; FuzzLexer checks that.
type lexer struct {
	source   string
	position int
	// blanked, unless nil, is a copy of source in which the lexer overwrites the comments within string constants.
	blanked []byte
}

func isDigit(b byte) bool        { return '0' <= b && b <= '9' }
func isWordStart(b byte) bool    { return 'a' <= b|0x20 && b|0x20 <= 'z' || b == '_' || b >= 0x80 }
func isAlphanumeric(b byte) bool { return isWordStart(b) || isDigit(b) }
func isWordPart(b byte) bool     { return isAlphanumeric(b) || b == '$' }
func isWhitespace(b byte) bool   { return b == ' ' || '\t' <= b && b <= '\r' }
func isInLine(b byte) bool       { return b != '\n' && b != '\r' }

// peek returns the byte at offset from the position, or 0 past the end.
func (l *lexer) peek(offset int) byte {
	if l.position+offset < len(l.source) {
		return l.source[l.position+offset]
	}
	return 0
}

func (l *lexer) skipWhile(matches func(byte) bool) {
	for l.position < len(l.source) && matches(l.source[l.position]) {
		l.position++
	}
}

func (l *lexer) next() token {
	l.skipWhile(isWhitespace)
	start := l.position
	if start == len(l.source) {
		return token{kind: tokenEnd, start: start}
	}
	kind := l.scanToken()
	return token{kind: kind, start: start, text: l.source[start:l.position]}
}

func (l *lexer) scanToken() tokenKind {
	first, second := l.peek(0), l.peek(1)
	switch {
	case second == '\'' && strings.IndexByte("eEbBxXnN", first) >= 0:
		l.position++
		l.scanString(first|0x20 == 'e')
		return tokenOtherString
	case isWordStart(first):
		l.skipWhile(isWordPart)
		return tokenWord
	case isDigit(first) || first == '.' && isDigit(second):
		l.scanNumber()
		return tokenNumber
	case first == '\'':
		return l.scanString(false)
	case first == '"':
		l.scanQuoted(false)
		return tokenQuotedIdentifier
	case first == '$':
		return l.scanDollar()
	case first == '-' && second == '-':
		l.skipWhile(isInLine)
		return tokenComment
	case first == '/' && second == '*':
		return l.scanBlockComment()
	}
	l.position++
	return tokenSymbol
}

func (l *lexer) scanNumber() {
	l.skipWhile(isAlphanumeric)
	if l.peek(0) == '.' && l.peek(1) != '.' {
		l.position++
		l.skipWhile(isAlphanumeric)
	}
	if l.source[l.position-1]|0x20 == 'e' && (l.peek(0) == '+' || l.peek(0) == '-') && isDigit(l.peek(1)) {
		l.position++
		l.skipWhile(isAlphanumeric)
	}
}

// scanQuoted consumes text between the quote at the position and its match, and reports whether
// the match exists.
func (l *lexer) scanQuoted(hasEscapes bool) bool {
	quote := l.peek(0)
	for l.position++; l.position < len(l.source); l.position++ {
		current := l.source[l.position]
		if current == '\\' && hasEscapes || current == quote && l.peek(1) == quote {
			l.position++
		} else if current == quote {
			l.position++
			return true
		}
	}
	l.position = len(l.source)
	return false
}

func (l *lexer) scanString(hasEscapes bool) tokenKind {
	kind := tokenString
	for l.scanQuoted(hasEscapes) {
		if !l.skipToContinuation() {
			return kind
		}
		kind = tokenOtherString
	}
	return tokenOtherString
}

// skipToContinuation advances to a quote that continues the previous string: one that follows
// only whitespace and -- comments, with at least one newline.
func (l *lexer) skipToContinuation() bool {
	ahead, hasNewline := *l, false
	for {
		switch current := ahead.peek(0); {
		case isWhitespace(current):
			hasNewline = hasNewline || !isInLine(current)
			ahead.position++
		case current == '-' && ahead.peek(1) == '-':
			ahead.skipWhile(isInLine)
		case current == '\'' && hasNewline:
			for i := l.position; l.blanked != nil && i < ahead.position; i++ {
				if isInLine(l.blanked[i]) {
					l.blanked[i] = ' '
				}
			}
			*l = ahead
			return true
		default:
			return false
		}
	}
}

// blankContinuationComments overwrites each byte of the comments between the parts of a string constant with a
// space. Unlike PostgreSQL, pg_query allows no comment there.
func blankContinuationComments(source string) string {
	if !strings.Contains(source, "--") {
		return source
	}
	scanner := lexer{source: source, blanked: []byte(source)}
	for scanner.next().kind != tokenEnd {
	}
	return string(scanner.blanked)
}

func (l *lexer) scanDollar() tokenKind {
	start := l.position
	l.position++
	if isDigit(l.peek(0)) {
		l.skipWhile(isDigit)
		return tokenParameter
	}
	l.skipWhile(isAlphanumeric)
	if l.peek(0) != '$' {
		l.position = start + 1
		return tokenSymbol
	}
	l.position++
	_, rest, _ := strings.Cut(l.source[l.position:], l.source[start:l.position])
	l.position = len(l.source) - len(rest)
	return tokenOtherString
}

func (l *lexer) scanBlockComment() tokenKind {
	l.position += 2
	for depth := 1; depth > 0; l.position++ {
		if l.position == len(l.source) {
			return tokenOtherString
		} else if l.peek(0) == '/' && l.peek(1) == '*' {
			depth++
			l.position++
		} else if l.peek(0) == '*' && l.peek(1) == '/' {
			depth--
			l.position++
		}
	}
	return tokenComment
}

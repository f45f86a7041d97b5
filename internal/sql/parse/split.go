package parse

import (
	"slices"
	"strings"
)

// CutStatement splits source after its first statement, without parsing. The statement keeps its
// leading comments and starts at byte offset start. It is "" if source holds no statement.
func CutStatement(source string) (statement string, start int, rest string) {
	scanner := lexer{source: source}
	start, end, depth := -1, -1, 0
	// A BEGIN ATOMIC body counts as a parenthesis. Its END, unlike that of CASE, follows a semicolon or ATOMIC.
	var previous token
	for isInBody := false; ; {
		current := scanner.next()
		isSeparator := depth <= 0 && current.isSymbol(';')
		switch {
		case end >= 0 && (isSeparator || current.kind == tokenEnd):
			return source[start:end], start, source[scanner.position:]
		case current.kind == tokenEnd:
			return "", 0, ""
		case isSeparator:
			start = -1
			continue
		case current.isSymbol('('):
			depth++
		case current.isSymbol(')'):
			depth--
		case depth == 0 && previous.isWord("begin") && current.isWord("atomic") && definesRoutine(source[start:]):
			depth, isInBody = 1, true
		case isInBody && current.isWord("end") && (previous.isSymbol(';') || previous.isWord("atomic")):
			depth, isInBody = 0, false
		}
		if current.kind != tokenComment {
			previous = current
		}
		if start < 0 {
			start = current.start
		}
		if current.kind != tokenComment || end >= 0 && current.isStalenessHint() {
			end = scanner.position
		}
	}
}

// definesRoutine reports whether text starts with CREATE [OR REPLACE] FUNCTION or PROCEDURE.
func definesRoutine(text string) bool {
	for scanner := (lexer{source: text}); ; {
		current := scanner.next()
		if current.kind != tokenComment && !current.isWord("create") && !current.isWord("or") && !current.isWord("replace") {
			return current.isWord("function") || current.isWord("procedure")
		}
	}
}

// StartsWithKeyword reports whether the first token of text after its comments is one of keywords, which are in lower case.
func StartsWithKeyword(text string, keywords ...string) bool {
	scanner := lexer{source: text}
	first := scanner.next()
	for first.kind == tokenComment {
		first = scanner.next()
	}
	return slices.ContainsFunc(keywords, first.isWord)
}

// CountTokens returns the number of tokens of text, to which the memory of its tree is proportional.
func CountTokens(text string) (count int) {
	for scanner := (lexer{source: text}); scanner.next().kind != tokenEnd; {
		count++
	}
	return count
}

// Redact returns text without comments and with ? in place of each literal, so that it can be logged.
func Redact(text string) string {
	var redacted strings.Builder
	scanner, previousEnd := lexer{source: text}, 0
	for current := scanner.next(); current.kind != tokenEnd; current = scanner.next() {
		switch current.kind {
		case tokenComment:
			continue
		case tokenNumber, tokenString, tokenOtherString:
			current.text = "?"
		}
		if current.start > previousEnd && redacted.Len() > 0 {
			redacted.WriteByte(' ')
		}
		redacted.WriteString(current.text)
		previousEnd = scanner.position
	}
	return redacted.String()
}

package parse

import (
	"strings"

	"regionsql/internal/sql/types"
)

// Token is a word, literal or symbol of a text that embeds SQL.
type Token struct {
	// Start is the byte offset of Text.
	Start int
	Text  string
	// Name is the identifier that the token denotes, or a parameter such as "$1". It is empty for any other token.
	Name     string
	IsString bool
}

// GetEnd returns the byte offset after t.
func (t Token) GetEnd() int { return t.Start + len(t.Text) }

// Is reports whether t is the symbol or the unquoted keyword text.
func (t Token) Is(text string) bool {
	return len(t.Text) == len(text) && strings.EqualFold(t.Text, text)
}

// ListTokens returns the tokens of source without its comments. Each symbol has one byte, except for .. := << and >>.
func ListTokens(source string) (tokens []Token) {
	scanner := lexer{source: source}
	for current := scanner.next(); current.kind != tokenEnd; current = scanner.next() {
		converted := Token{Start: current.start, Text: current.text}
		switch current.kind {
		case tokenComment:
			continue
		case tokenWord, tokenQuotedIdentifier:
			converted.Name = types.ParseIdentifier(current.text)
		case tokenParameter:
			converted.Name = current.text
		case tokenString, tokenOtherString:
			converted.IsString = true
		case tokenSymbol:
			switch pair := source[current.start:min(current.start+2, len(source))]; pair {
			case "..", ":=", "<<", ">>":
				converted.Text = pair
				scanner.position++
			}
		}
		tokens = append(tokens, converted)
	}
	return tokens
}

package inverted

import (
	"regionsql/internal/sql/textsearch"
	"regionsql/internal/sql/trigram"
)

// The token of a lexeme has, below its constant bit, five bits for the column and for each of the first
// prefixCharacterCount characters, and a hash. So the lexemes that start alike have a range of tokens.
const (
	bitsPerCharacter     = 5
	prefixCharacterCount = 9
	lexemeHashBits       = 12
)

// getPrefixRange returns the tokens of the lexemes that start with prefix.
func (c Column) getPrefixRange(prefix string) Query {
	const mask = 1<<bitsPerCharacter - 1
	token, shift := Token(1<<bitsPerCharacter|c.Position&mask), lexemeHashBits+prefixCharacterCount*bitsPerCharacter
	for _, character := range prefix {
		if shift == lexemeHashBits {
			break
		}
		token, shift = token<<bitsPerCharacter|Token(character&mask), shift-bitsPerCharacter
	}
	return Query{First: token << shift, Last: token<<shift | (1<<shift - 1)}
}

func (c Column) getLexemeToken(lexeme string) Token {
	return c.getPrefixRange(lexeme).First | c.getRoot().extend(elementKind, lexeme)&(1<<lexemeHashBits-1)
}

func (c Column) convertTextQuery(q *textsearch.Query) Query {
	switch {
	case q == nil:
		return requireCount(1, nil)
	case q.Operator == textsearch.Not:
		return Query{}
	case q.Operator == textsearch.Or:
		return requireCount(1, []Query{c.convertTextQuery(q.Left), c.convertTextQuery(q.Right)})
	case q.Operator != textsearch.Term:
		return Intersect(c.convertTextQuery(q.Left), c.convertTextQuery(q.Right))
	case q.IsPrefix:
		return c.getPrefixRange(q.Lexeme)
	}
	token := c.getLexemeToken(q.Lexeme)
	return Query{First: token, Last: token}
}

func (c Column) appendTrigramTokens(tokens []Token, trigrams trigram.Set) []Token {
	for _, t := range trigrams {
		tokens = append(tokens, 1<<62|c.getRoot()<<24|Token(t))
	}
	return tokens
}

func (s Search) buildTrigramQuery(operand string, similarityThreshold float64) Query {
	trigrams := trigram.Extract(operand)
	if s.Operator == "~~" || s.Operator == "~~*" {
		trigrams = trigram.ExtractFromPattern(operand)
	}
	leaves := listLeaves(s.appendTrigramTokens(nil, trigrams))
	if s.Operator[0] == '%' {
		return requireCount(trigrams.GetMinSharedCount(similarityThreshold), leaves)
	}
	return Intersect(leaves...)
}

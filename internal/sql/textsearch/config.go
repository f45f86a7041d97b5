package textsearch

import (
	"strings"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/english"
)

// Dictionary returns the lexeme of a word, or "" for a stop word.
type Dictionary func(word string) string

// maxStemmedBytes is the length above which PostgreSQL does not stem a word.
const maxStemmedBytes = 1000

// englishStopWords is the English list of the Snowball project, in the version that PostgreSQL uses.
var englishStopWords = func() map[string]bool {
	words := map[string]bool{}
	for word := range strings.FieldsSeq(`
		a about above after again against all am an and any are as at be because been before being below between both but
		by can did do does doing don down during each few for from further had has have having he her here hers herself him
		himself his how i if in into is it its itself just me more most my myself no nor not now of off on once only or
		other our ours ourselves out over own s same she should so some such t than that the their theirs them themselves
		then there these they this those through to too under until up very was we were what when where which while who
		whom why will with you your yours yourself yourselves`) {
		words[word] = true
	}
	return words
}()

// StemEnglish is the dictionary english_stem.
func StemEnglish(word string) string {
	if word = strings.ToLower(word); englishStopWords[word] {
		return ""
	} else if len(word) > maxStemmedBytes {
		return word
	}
	stemmer := snowballstem.NewEnv(word)
	english.Stem(stemmer)
	return stemmer.Current()
}

// Converter turns text into vectors and queries under one configuration.
type Converter struct {
	Mappings *Mappings
	// Poll is called regularly, and may raise an error.
	Poll func()
}

// visitLexemes numbers the words of text, with its stop words, after lastOffset. It returns the last number.
func (c Converter) visitLexemes(text string, lastOffset int, visit func(lexeme string, offset int)) int {
	Tokenize(text, c.Poll, func(kind TokenKind, token string) {
		if len(token) > maxLexemeBytes {
			return
		}
		lexeme, isRecognized := c.Mappings.findLexeme(kind, token)
		if isRecognized {
			lastOffset++
		}
		if lexeme != "" && len(lexeme) <= maxLexemeBytes {
			visit(lexeme, lastOffset)
		}
	})
	return lastOffset
}

// BuildVector implements to_tsvector. No phrase continues from one of texts to the next.
func (c Converter) BuildVector(texts ...string) Vector {
	// A long document has an entry for each lexeme, and not for each word.
	const compactionInterval = 1 << 18
	entries, positions, lastOffset := make([]Entry, 0, 16), make([]Position, 0, 16), 0
	for _, text := range texts {
		hasLexeme := false
		lastOffset = c.visitLexemes(text, lastOffset, func(lexeme string, offset int) {
			if len(positions) == compactionInterval {
				entries, positions = NewVector(entries).ListEntries(), nil
			}
			hasLexeme, positions = true, append(positions, newPosition(offset, 0))
			entries = append(entries, Entry{lexeme, positions[len(positions)-1:]})
		})
		if hasLexeme {
			lastOffset++
		}
	}
	return encodeEntries(entries, maxPositionsCount-1)
}

// expandTerm joins the lexemes of term by operator. If it has none, the result is a placeholder.
func (c Converter) expandTerm(operator Operator, term Query) (result *Query) {
	previousOffset := 0
	c.visitLexemes(term.Lexeme, 0, func(lexeme string, offset int) {
		next, distance := term, 0
		if next.Lexeme = lexeme; operator == Phrase {
			distance = min(offset-previousOffset, maxDistance)
		}
		result, previousOffset = Combine(operator, distance, result, &next), offset
	})
	if result == nil {
		return &Query{nodeCount: 1}
	}
	return result
}

func (c Converter) expandPhrase(term Query) *Query { return c.expandTerm(Phrase, term) }

// BuildQuery implements to_tsquery.
func (c Converter) BuildQuery(text string) *Query {
	return removePlaceholders(parseQuery(text, c.expandPhrase)).query
}

// BuildPlainQuery implements plainto_tsquery.
func (c Converter) BuildPlainQuery(text string) *Query {
	return removePlaceholders(c.expandTerm(And, Query{Lexeme: text, nodeCount: 1})).query
}

// BuildPhraseQuery implements phraseto_tsquery.
func (c Converter) BuildPhraseQuery(text string) *Query {
	return removePlaceholders(c.expandPhrase(Query{Lexeme: text, nodeCount: 1})).query
}

// BuildWebQuery implements websearch_to_tsquery.
func (c Converter) BuildWebQuery(text string) *Query {
	return removePlaceholders(parseWebQuery(text, c.expandPhrase)).query
}

// paddedQuery has the distances that removed stop words took before and after a query, which an enclosing phrase must
// add to its own. They are equal if nothing remains.
type paddedQuery struct {
	query         *Query
	before, after int
}

func removePlaceholders(q *Query) paddedQuery {
	switch {
	case q == nil || q.Operator == Term && q.Lexeme == "":
		return paddedQuery{}
	case q.Operator == Term:
		return paddedQuery{query: q}
	case q.Operator == Not:
		operand := removePlaceholders(q.Right)
		return paddedQuery{operand.query.Negate(), operand.before, operand.after}
	}
	left, right := removePlaceholders(q.Left), removePlaceholders(q.Right)
	if q.Operator != Phrase {
		switch {
		case left.query != nil && right.query != nil:
			return paddedQuery{query: Combine(q.Operator, 0, left.query, right.query)}
		case left.query != nil || right.query == nil && left.before > right.before:
			return left
		}
		return right
	}
	gap := min(left.after+q.distance+right.before, maxDistance)
	result := paddedQuery{Combine(Phrase, gap, left.query, right.query), left.before, right.after}
	if left.query == nil {
		result.before = gap
	}
	if right.query == nil {
		result.after = gap
	}
	return result
}

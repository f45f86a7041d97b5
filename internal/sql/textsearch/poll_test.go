package textsearch

import (
	"strings"
	"testing"
)

// Each text makes a single token scan to its end.
func TestTokenizePollsWithinAToken(t *testing.T) {
	const repeatCount = 2000
	for _, text := range []string{`<a "` + strings.Repeat("x", repeatCount), strings.Repeat("/.", repeatCount)} {
		pollCount, pollsBeforeFirstToken := 0, -1
		Tokenize(text, func() { pollCount++ }, func(TokenKind, string) {
			if pollsBeforeFirstToken < 0 {
				pollsBeforeFirstToken = pollCount
			}
		})
		if pollsBeforeFirstToken < repeatCount {
			t.Errorf("%.8s: %d polls before the first token, expected at least %d", text, pollsBeforeFirstToken, repeatCount)
		}
	}
}

func TestTagLongerThanItsUninterruptedPrefix(t *testing.T) {
	for _, text := range []string{`<a b="` + strings.Repeat("x>", 600) + `">`, "<!--" + strings.Repeat("x>", 600) + "-->"} {
		var tokens []string
		Tokenize(text+"word", func() {}, func(_ TokenKind, token string) { tokens = append(tokens, token) })
		if len(tokens) != 2 || tokens[0] != text {
			t.Errorf("%.8s: got %d tokens, expected the tag and a word", text, len(tokens))
		}
	}
}

func TestMatchesPollsForEachTerm(t *testing.T) {
	term, pollCount := &Query{Operator: Term, Lexeme: "a"}, 0
	query := &Query{Operator: Or, Left: term, Right: &Query{Operator: Phrase, Left: term, Right: term}}
	if query.Matches("", func() { pollCount++ }); pollCount != 3 {
		t.Errorf("got %d polls, expected 3", pollCount)
	}
}

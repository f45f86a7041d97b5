package builtin

import (
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	defineMatchOperators("~~", matchLike)
	defineMatchOperators("~~*", func(c *Context, text, pattern string) (bool, error) {
		return matchLike(c, c.convertToLower(text), c.convertToLower(pattern))
	})
	defineBinary("like_escape(text, text) text", adaptCheckedBinary(convertLikeEscape))
	defineBinary("similar_to_escape(text, text) text", adaptCheckedBinary(convertSimilarPattern))
	Define("similar_to_escape(text) text",
		adaptCheckedUnary(func(pattern string) (string, error) { return convertSimilarPattern(pattern, `\`) }))
}

// defineMatchOperators defines the operator name and its negation.
func defineMatchOperators(name string, match func(c *Context, text, pattern string) (bool, error)) {
	for _, signature := range expandSignature(name+"(T, text) bool", "text bpchar") {
		for prefix, expected := range map[string]bool{"": true, "!": false} {
			defineOperator(prefix+signature, func(c *Context, text, pattern Value) (Value, error) {
				matches, err := match(c, text.Text(), pattern.Text())
				return types.NewBool(matches == expected), err
			})
		}
	}
}

// likeStepsPerCancelCheck bounds the work of a quadratic match after its statement is cancelled.
const likeStepsPerCancelCheck = 1 << 20

// matchLike backtracks only to the latest "%", so it takes at most len(text) * len(pattern) steps.
func matchLike(c *Context, text, pattern string) (bool, error) {
	var retryText, retryPattern string
	canRetry := false
	for step := 1; text != ""; step++ {
		if step%likeStepsPerCancelCheck == 0 && c.checkCancellation() != nil {
			return false, c.checkCancellation()
		}
		literal := strings.TrimPrefix(pattern, `\`)
		switch {
		case pattern == "%":
			return true, nil
		case pattern == `\`:
			return false, newTrailingEscapeError()
		case strings.HasPrefix(pattern, "%"):
			pattern = pattern[1:]
			retryText, retryPattern, canRetry = text, pattern, true
		case strings.HasPrefix(pattern, "_"):
			text, pattern = skipCharacter(text), pattern[1:]
		case literal != "" && literal[0] == text[0]:
			text, pattern = text[1:], literal[1:]
		case canRetry:
			retryText = skipCharacter(retryText)
			text, pattern = retryText, retryPattern
		default:
			return false, nil
		}
	}
	pattern = strings.TrimLeft(pattern, "%")
	if pattern == `\` && strings.TrimLeft(retryPattern, "%_") == `\` {
		return false, newTrailingEscapeError()
	}
	return pattern == "", nil
}

func newTrailingEscapeError() error {
	return pgerror.New(pgerrcode.InvalidEscapeSequence, "LIKE pattern must not end with escape character")
}

func skipCharacter(text string) string {
	_, size := utf8.DecodeRuneInString(text)
	return text[size:]
}

// parseEscapeCharacter returns -1 for the empty string, which disables escaping.
func parseEscapeCharacter(escape string) (rune, error) {
	character, size := utf8.DecodeRuneInString(escape)
	switch {
	case size < len(escape):
		return 0, pgerror.New(pgerrcode.InvalidEscapeSequence, "invalid escape string")
	case size == 0:
		return -1, nil
	}
	return character, nil
}

// convertLikeEscape rewrites pattern to use the backslash as its escape character.
func convertLikeEscape(pattern, escape string) (string, error) {
	escapeCharacter, err := parseEscapeCharacter(escape)
	var result strings.Builder
	isEscaped := false
	for _, character := range pattern {
		switch wasEscaped := isEscaped; {
		case wasEscaped:
			isEscaped = false
		case character == escapeCharacter:
			isEscaped, character = true, '\\'
		case character == '\\':
			result.WriteByte('\\')
		}
		result.WriteRune(character)
	}
	return result.String(), err
}

var similarReplacements = map[rune]string{'%': ".*", '_': ".", '(': "(?:", '.': `\.`, '^': `\^`, '$': `\$`}

// similarSeparators replace the escaped double quotes, which enclose the part that substring returns.
// The part before them takes as little as it can, and the part between them as much.
var similarSeparators = []string{"){1,1}?(", "){1,1}(?:"}

// convertSimilarPattern translates a SIMILAR TO pattern into a regular expression.
func convertSimilarPattern(pattern, escape string) (string, error) {
	escapeCharacter, err := parseEscapeCharacter(escape)
	if err != nil {
		return "", err
	}
	var result strings.Builder
	var brackets bracketTracker
	isEscaped, separators := false, similarSeparators
	for _, character := range pattern {
		replacement := string(character)
		switch {
		case isEscaped && character == '"' && brackets.depth == 0:
			if len(separators) == 0 {
				return "", pgerror.New(pgerrcode.InvalidUseOfEscapeCharacter,
					"SQL regular expression may not contain more than two escape-double-quote separators")
			}
			isEscaped, replacement, separators = false, separators[0], separators[1:]
		case !isEscaped && character == escapeCharacter:
			isEscaped, replacement = true, ""
		case isEscaped || character == '\\':
			isEscaped, replacement = false, `\`+replacement
			brackets.position = afterMember
		case brackets.depth > 0 || character == '[':
			brackets.trackCharacter(character)
		case similarReplacements[character] != "":
			replacement = similarReplacements[character]
		}
		result.WriteString(replacement)
	}
	return "^(?:" + result.String() + ")$", nil
}

// bracketTracker follows the nesting of bracket expressions, in which a leading "]" is a member.
type bracketTracker struct {
	depth    int
	position bracketPosition
}

type bracketPosition uint8

const (
	afterOpeningBracket bracketPosition = iota
	afterNegation
	afterMember
)

func (b *bracketTracker) trackCharacter(character rune) {
	previous := b.position
	b.position = afterMember
	switch {
	case character == '[' && b.depth == 0:
		b.depth, b.position = 1, afterOpeningBracket
	case character == '[':
		b.depth++
	case character == ']' && previous == afterMember:
		b.depth--
	case character == '^' && previous == afterOpeningBracket:
		b.position = afterNegation
	}
}

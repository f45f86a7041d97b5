// Package regex implements PostgreSQL's advanced regular expressions, without back references and
// lookaround. Package regexp cannot stand in: it chooses other extents and groups, its word boundaries
// see only ASCII, and its matches cannot be cancelled.
//
// A match has two steps. An automaton finds the leftmost match, which is the longest or the shortest as
// the whole pattern prefers. Then, only if groups are needed, that extent is divided among the parts of
// the pattern by their own preferences (section 9.7.3.5 of the PostgreSQL manual).
package regex

import (
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

const (
	maxPatternBytes    = 64 << 10
	maxRepetitionCount = 255
	maxNestingDepth    = 1000
	// maxElementCount bounds a pattern with its repetitions expanded.
	maxElementCount = 1 << 17
)

// Pattern is a compiled regular expression. It holds the scratch space of its searches, so only one
// goroutine may use it at a time.
type Pattern struct {
	automaton
	root       fragment
	groupCount int
	alphabet   Alphabet
	// prefix is the text with which every match starts.
	prefix string
	simulation
	dfaStates []*dfaState
}

// Compile parses pattern. flags are the option letters of PostgreSQL's functions, without "g".
func Compile(pattern, flags string, alphabet Alphabet) (compiled *Pattern, _ error) {
	err := pgerror.Catch(func() { compiled = buildPattern(pattern, flags, alphabet) })
	return compiled, err
}

func buildPattern(pattern, flags string, alphabet Alphabet) *Pattern {
	if len(pattern)+len(flags) > maxPatternBytes {
		const format = "regular expression exceeds the maximum of %d bytes"
		pgerror.Raise(pgerror.New(pgerrcode.ProgramLimitExceeded, format, maxPatternBytes))
	}
	p := &parser{rest: pattern, alphabet: alphabet}
	for _, flag := range flags {
		isValid := p.setOption(flag)
		if !isValid {
			pgerror.Raise(pgerror.New(pgerrcode.InvalidParameterValue, `invalid regular expression option: "%c"`, flag))
		}
	}
	tree := p.parsePattern()
	compiled := &Pattern{groupCount: p.groupCount, alphabet: alphabet}
	compiled.root = compiled.addNode(tree, compiled.addState(), true)
	compiled.prefix = compiled.findPrefix()
	compiled.visitedSteps = make([]uint64, len(compiled.edges[forward]))
	return compiled
}

// Size returns the number of elements of the pattern with its repetitions expanded.
func (p *Pattern) Size() int { return p.elementCount }

func (p *Pattern) findPrefix() string {
	var prefix strings.Builder
	for current := p.root.begin; len(p.edges[forward][current]) == 1; {
		only := p.edges[forward][current][0]
		if only.class != nil {
			character, isSingle := only.class.getSingleCharacter()
			if !isSingle || !utf8.ValidRune(character) {
				break
			}
			prefix.WriteRune(character)
		}
		current = only.target
	}
	return prefix.String()
}

type options struct {
	ignoresCase bool
	// excludesNewline keeps "." and negated brackets from matching a line feed.
	excludesNewline bool
	// anchorsLines lets "^" and "$" match next to a line feed.
	anchorsLines bool
	// isExpanded ignores white space and comments in the pattern.
	isExpanded bool
	isLiteral  bool
}

func (o *options) setOption(letter rune) (isValid bool) {
	switch letter {
	case 'i', 'c':
		o.ignoresCase = letter == 'i'
	case 'n', 'm', 'p', 'w', 's':
		o.excludesNewline = strings.ContainsRune("nmp", letter)
		o.anchorsLines = strings.ContainsRune("nmw", letter)
	case 'x', 't':
		o.isExpanded = letter == 'x'
	case 'q':
		o.isLiteral = true
	case 'b', 'e':
		pgerror.Raise(pgerror.Unsupported(`the regular expression option "%c"`, letter))
	default:
		return false
	}
	return true
}

func raiseSyntaxError(reason string) {
	pgerror.Raise(pgerror.New(pgerrcode.InvalidRegularExpression, "invalid regular expression: %s", reason))
}

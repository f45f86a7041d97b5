package regex

import (
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"regionsql/internal/base/pgerror"
)

// This file parses escapes and bracket expressions.

const (
	invalidEscape      = `invalid escape \ sequence`
	invalidRange       = "invalid character range"
	unbalancedBrackets = "brackets [] not balanced"
)

var (
	constraintEscapes = map[string]constraint{
		"A": textStart, "Z": textEnd, "m": wordStart, "M": wordEnd, "y": wordBoundary, "Y": noWordBoundary,
	}
	classEscapes = map[string]func(rune) bool{
		"d": isDigit, "s": isSpace, "w": isWordCharacter,
		"D": negatePredicate(isDigit), "S": negatePredicate(isSpace), "W": negatePredicate(isWordCharacter),
	}
	characterEscapes = map[rune]rune{
		'a': '\a', 'b': '\b', 'B': '\\', 'e': 0x1B, 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', 'v': '\v',
	}
)

func (p *parser) peekByte() string { return p.rest[:min(1, len(p.rest))] }

func (p *parser) newClass() *class { return &class{alphabet: p.alphabet} }

func (p *parser) newCharacterNode(character rune) *node {
	single := p.newClass()
	single.addCharacter(character, p.ignoresCase)
	return newClassNode(single)
}

func (p *parser) newNegatedNode(excluded *class) *node {
	if p.excludesNewline {
		excluded.addCharacter('\n', false)
	}
	excluded.isNegated = true
	return newClassNode(excluded)
}

func newClassNode(complete *class) *node {
	complete.cacheASCII()
	return &node{kind: classNode, class: complete}
}

// parseEscape parses what follows a backslash outside brackets.
func (p *parser) parseEscape() *node {
	letter := p.peekByte()
	if constraint, isConstraint := constraintEscapes[letter]; isConstraint {
		p.consume(letter)
		return &node{kind: constraintNode, constraint: constraint}
	}
	if predicate := classEscapes[letter]; predicate != nil {
		p.consume(letter)
		members := p.newClass()
		members.predicates = append(members.predicates, predicate)
		return newClassNode(members)
	}
	return p.newCharacterNode(p.parseCharacterEscape())
}

func (p *parser) parseCharacterEscape() rune {
	if p.startsWithDigit() {
		return p.parseOctalEscape()
	}
	letter := p.readCharacter(invalidEscape)
	switch letter {
	case 'c':
		return p.readCharacter(invalidEscape) & 0x1F
	case 'u':
		return p.parseCodePoint(16, 4, 4)
	case 'U':
		return p.parseCodePoint(16, 8, 8)
	case 'x':
		return p.parseCodePoint(16, 1, len(p.rest))
	}
	if character, isKnown := characterEscapes[letter]; isKnown {
		return character
	}
	if letter < utf8.RuneSelf && isAlphabetic(letter) {
		raiseSyntaxError(invalidEscape)
	}
	return letter
}

// parseOctalEscape refuses what is a back reference instead: a single digit, or the number of a group.
func (p *parser) parseOctalEscape() rune {
	digits := p.rest[:len(p.rest)-len(strings.TrimLeftFunc(p.rest, isDigit))]
	number, _ := strconv.Atoi(digits) // Saturates.
	switch {
	case digits[0] == '0':
	case number <= p.groupCount:
		pgerror.Raise(pgerror.Unsupported(`\%s in a regular expression`, digits))
	case len(digits) == 1:
		raiseSyntaxError("invalid backreference number")
	case digits[0] > '3': // A third digit would exceed one byte.
		return p.parseCodePoint(8, 1, 2)
	}
	return p.parseCodePoint(8, 1, 3)
}

func (p *parser) parseCodePoint(base, minDigitCount, maxDigitCount int) rune {
	var code uint32 // Wraps around, as in PostgreSQL.
	digitCount := 0
	for ; digitCount < maxDigitCount; digitCount++ {
		digit, err := strconv.ParseUint(p.peekByte(), base, 8)
		if err != nil {
			break
		}
		code = code*uint32(base) + uint32(digit)
		p.rest = p.rest[1:]
	}
	if digitCount < minDigitCount || code >= math.MaxInt32 {
		raiseSyntaxError(invalidEscape)
	}
	return rune(code)
}

// parseBrackets parses what follows an opening bracket.
func (p *parser) parseBrackets() *node {
	switch {
	case p.consume("[:<:]]"):
		return &node{kind: constraintNode, constraint: wordStart}
	case p.consume("[:>:]]"):
		return &node{kind: constraintNode, constraint: wordEnd}
	}
	isNegated := p.consume("^")
	members := p.newClass()
	p.parseBracketItem(members) // The first item may start with "]" or "-".
	for !p.consume("]") {
		if p.startsWithRangeDash() {
			raiseSyntaxError(invalidRange)
		}
		p.parseBracketItem(members)
	}
	if isNegated {
		return p.newNegatedNode(members)
	}
	return newClassNode(members)
}

func (p *parser) startsWithRangeDash() bool { return p.startsWith("-") && !p.startsWith("-]") }

func (p *parser) parseBracketItem(members *class) {
	switch {
	case p.consume("[:"):
		members.predicates = append(members.predicates, p.parseClassName())
	case p.consume("[="):
		members.addCharacter(p.parseCollatingElement("=]"), p.ignoresCase)
	case len(p.rest) > 1 && p.rest[0] == '\\' && classEscapes[p.rest[1:2]] != nil:
		members.predicates = append(members.predicates, classEscapes[p.rest[1:2]])
		p.rest = p.rest[2:]
	default:
		p.parseRange(members)
	}
}

// parseRange parses one character, or two with a dash between them.
func (p *parser) parseRange(members *class) {
	first := p.parseRangeBound()
	if !p.startsWithRangeDash() {
		members.addCharacter(first, p.ignoresCase)
		return
	}
	p.consume("-")
	last := p.parseRangeBound()
	if last < first {
		raiseSyntaxError(invalidRange)
	}
	members.addRange(first, last, p.ignoresCase)
}

func (p *parser) parseRangeBound() rune {
	switch {
	case p.startsWith("[:") || p.startsWith("[="):
		raiseSyntaxError(invalidRange)
	case p.consume("[."):
		return p.parseCollatingElement(".]")
	case p.consume(`\`):
		return p.parseCharacterEscape()
	}
	return p.readCharacter(unbalancedBrackets)
}

func (p *parser) readUntil(terminator string) string {
	text, rest, found := strings.Cut(p.rest, terminator)
	if !found || text == "" {
		raiseSyntaxError(unbalancedBrackets)
	}
	p.rest = rest
	return text
}

func (p *parser) parseClassName() func(rune) bool {
	name := p.readUntil(":]")
	if p.ignoresCase && (name == "lower" || name == "upper") {
		name = "alpha"
	}
	if namedClasses[name] == nil {
		raiseSyntaxError("invalid character class")
	}
	return namedClasses[name]
}

func (p *parser) parseCollatingElement(terminator string) rune {
	name := p.readUntil(terminator)
	character, size := utf8.DecodeRuneInString(name)
	if size < len(name) {
		pgerror.Raise(pgerror.Unsupported("a named collating element in a regular expression"))
	}
	return character
}

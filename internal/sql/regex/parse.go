package regex

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"regionsql/internal/base/pgerror"
)

type nodeKind uint8

const (
	sequenceNode nodeKind = iota
	classNode
	constraintNode
	alternationNode
	repetitionNode
	groupNode
)

// preference says which of its possible extents a part of a pattern takes.
type preference uint8

const (
	noPreference preference = iota
	prefersLongest
	prefersShortest
)

// traits are the properties that a node derives from its parts.
type traits struct {
	preference preference
	// isMixed marks a node whose parts have both preferences.
	isMixed  bool
	hasGroup bool
}

// combineTraits returns the traits of first followed by second. The first preference wins.
func combineTraits(first, second traits) traits {
	hasConflict := first.preference|second.preference == prefersLongest|prefersShortest
	return traits{
		preference: cmp.Or(first.preference, second.preference),
		isMixed:    first.isMixed || second.isMixed || hasConflict,
		hasGroup:   first.hasGroup || second.hasGroup,
	}
}

// unbounded is the maxCount of a repetition without an upper bound.
const unbounded = -1

// node is a part of a parsed pattern. The zero node matches the empty string.
type node struct {
	kind nodeKind
	traits
	children           []*node
	class              *class
	constraint         constraint
	minCount, maxCount int
	groupNumber        int
}

func (n *node) addChild(child *node) {
	n.children = append(n.children, child)
	n.traits = combineTraits(n.traits, child.traits)
}

// parser raises its errors with pgerror.Raise.
type parser struct {
	options
	alphabet          Alphabet
	rest              string
	groupCount, depth int
}

func (p *parser) startsWith(prefix string) bool { return strings.HasPrefix(p.rest, prefix) }

func (p *parser) consume(prefix string) (found bool) {
	p.rest, found = strings.CutPrefix(p.rest, prefix)
	return found
}

// readCharacter raises reasonIfMissing at the end of the pattern.
func (p *parser) readCharacter(reasonIfMissing string) rune {
	if p.rest == "" {
		raiseSyntaxError(reasonIfMissing)
	}
	character, size := utf8.DecodeRuneInString(p.rest)
	p.rest = p.rest[size:]
	return character
}

func (p *parser) skipExpandedSpace() {
	for p.isExpanded {
		p.rest = strings.TrimLeftFunc(p.rest, isSpace)
		if !p.startsWith("#") {
			return
		}
		_, p.rest, _ = strings.Cut(p.rest, "\n")
	}
}

func (p *parser) skipComments() {
	for p.skipExpandedSpace(); p.startsWith("(?#"); p.skipExpandedSpace() {
		_, p.rest, _ = strings.Cut(p.rest, ")")
	}
}

func (p *parser) parsePattern() *node {
	switch {
	case p.isLiteral && (p.isExpanded || p.excludesNewline || p.anchorsLines):
		raiseSyntaxError(`option "q" conflicts with the other options`)
	case p.isLiteral || p.consume("***="):
		p.isLiteral = true
	default:
		p.consume("***:")
		p.parseEmbeddedOptions()
	}
	if p.isLiteral {
		literal := &node{}
		for _, character := range p.rest {
			literal.addChild(p.newCharacterNode(character))
		}
		return literal
	}
	tree := p.parseAlternation()
	if p.rest != "" {
		raiseSyntaxError(unbalancedParentheses)
	}
	return tree
}

const (
	unbalancedParentheses = "parentheses () not balanced"
	invalidOption         = "invalid embedded option"
	invalidCount          = "invalid repetition count(s)"
	invalidOperand        = "quantifier operand invalid"
)

func (p *parser) parseEmbeddedOptions() {
	letters, hasOpener := strings.CutPrefix(p.rest, "(?")
	first, _ := utf8.DecodeRuneInString(letters)
	if !hasOpener || !isAlphabetic(first) {
		return
	}
	p.rest = letters
	for !p.consume(")") {
		isValid := p.setOption(p.readCharacter(invalidOption))
		if !isValid {
			raiseSyntaxError(invalidOption)
		}
	}
}

func (p *parser) parseAlternation() *node {
	branch := p.parseBranch()
	if !p.startsWith("|") {
		return branch
	}
	alternation := &node{kind: alternationNode, traits: traits{preference: prefersLongest}}
	alternation.addChild(branch)
	for p.consume("|") {
		alternation.addChild(p.parseBranch())
	}
	return alternation
}

// parseBranch returns a sequence whose children each choose their extent in turn. Adjacent pieces that
// have no group and agree in preference choose together, so they form one child.
func (p *parser) parseBranch() *node {
	branch, run := &node{}, &node{}
	endRun := func() {
		if len(run.children) > 0 {
			branch.addChild(run)
			run = &node{}
		}
	}
	for p.skipComments(); p.rest != "" && !p.startsWith("|") && !p.startsWith(")"); p.skipComments() {
		piece := p.parsePiece()
		if combined := combineTraits(run.traits, piece.traits); combined.isMixed || combined.hasGroup {
			endRun()
			branch.addChild(piece)
		} else {
			run.addChild(piece)
		}
	}
	endRun()
	return branch
}

// parsePiece parses a constraint, or an atom with its quantifier.
func (p *parser) parsePiece() *node {
	atom := p.parseAtom()
	if atom.kind == constraintNode {
		return atom
	}
	p.skipComments()
	repetition := &node{kind: repetitionNode, maxCount: unbounded, traits: traits{preference: prefersLongest}}
	switch {
	case p.consume("*"):
	case p.consume("+"):
		repetition.minCount = 1
	case p.consume("?"):
		repetition.maxCount = 1
	case p.startsWithBounds():
		p.parseBounds(repetition)
	default:
		return atom
	}
	isNonGreedy := p.consume("?")
	if isNonGreedy && repetition.preference != noPreference {
		repetition.preference = prefersShortest
	}
	if repetition.maxCount == 0 {
		return &node{}
	}
	repetition.addChild(atom)
	return repetition
}

func (p *parser) startsWithDigit() bool { return p.rest != "" && isDigit(rune(p.rest[0])) }

// startsWithBounds is false for a brace that no digit follows, which is an ordinary character.
func (p *parser) startsWithBounds() bool {
	lookahead := *p
	hasBrace := lookahead.consume("{")
	lookahead.skipExpandedSpace()
	return hasBrace && lookahead.startsWithDigit()
}

func (p *parser) parseBounds(repetition *node) {
	p.consume("{")
	repetition.minCount = p.parseCount()
	if p.consume(",") {
		repetition.maxCount = p.parseCount()
	} else {
		repetition.maxCount, repetition.preference = repetition.minCount, noPreference
	}
	isClosed := p.consume("}")
	if !isClosed || repetition.maxCount != unbounded && repetition.minCount > repetition.maxCount {
		raiseSyntaxError(invalidCount)
	}
}

// parseCount returns unbounded if no digit follows.
func (p *parser) parseCount() int {
	count := unbounded
	for p.skipExpandedSpace(); p.startsWithDigit(); p.skipExpandedSpace() {
		count = 10*max(count, 0) + int(p.readCharacter(invalidCount)-'0')
		if count > maxRepetitionCount {
			raiseSyntaxError(invalidCount)
		}
	}
	return count
}

func (p *parser) parseAtom() *node {
	if p.startsWithBounds() {
		raiseSyntaxError(invalidOperand)
	}
	character := p.readCharacter(invalidOperand)
	switch character {
	case '*', '+', '?':
		raiseSyntaxError(invalidOperand)
	case '(':
		return p.parseGroup()
	case '[':
		return p.parseBrackets()
	case '.':
		return p.newNegatedNode(p.newClass())
	case '^':
		return p.newAnchorNode(textStart, lineStart)
	case '$':
		return p.newAnchorNode(textEnd, lineEnd)
	case '\\':
		return p.parseEscape()
	}
	return p.newCharacterNode(character)
}

func (p *parser) newAnchorNode(ofText, ofLine constraint) *node {
	if p.anchorsLines {
		return &node{kind: constraintNode, constraint: ofLine}
	}
	return &node{kind: constraintNode, constraint: ofText}
}

// parseGroup parses what follows an opening parenthesis.
func (p *parser) parseGroup() *node {
	for _, opener := range []string{"?=", "?!", "?<=", "?<!"} {
		if p.startsWith(opener) {
			pgerror.Raise(pgerror.Unsupported("(%s in a regular expression", opener))
		}
	}
	group := &node{}
	if !p.consume("?:") {
		p.groupCount++
		group = &node{kind: groupNode, groupNumber: p.groupCount, traits: traits{hasGroup: true}}
	}
	p.depth++
	if p.depth > maxNestingDepth {
		raiseSyntaxError(tooComplex)
	}
	group.addChild(p.parseAlternation())
	p.depth--
	if !p.consume(")") {
		raiseSyntaxError(unbalancedParentheses)
	}
	return group
}

package regex

import (
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"regionsql/internal/base/pgerror"
)

// A filter runs one pattern on many rows, so HasMatch caches the steps of the automaton on ASCII text as a
// deterministic automaton. These limits bound its memory. Beyond them, the general search runs instead.
const (
	maxCachedStateCount  = 64
	maxCachedPatternSize = 512
)

// transition is one of the constants, or firstCachedState plus the index of the next dfaState.
type transition uint8

const (
	notComputed transition = iota
	matchFound
	matchImpossible
	notCacheable
	firstCachedState
)

// precedingKind is all that a constraint can observe of the character before a position.
type precedingKind uint8

const (
	afterTextStart precedingKind = iota
	afterNewline
	afterWordCharacter
	afterOtherCharacter
)

func (p *Pattern) getPrecedingKind(precedingText string) precedingKind {
	character, _ := utf8.DecodeLastRuneInString(precedingText)
	switch {
	case precedingText == "":
		return afterTextStart
	case character == '\n':
		return afterNewline
	case p.alphabet.classify(character, isWordCharacter):
		return afterWordCharacter
	}
	return afterOtherCharacter
}

// endOfText is the input symbol after the last character.
const endOfText = utf8.RuneSelf

// dfaState is the set of states that have just consumed a character. Their further edges depend on the next one.
type dfaState struct {
	members     []state
	preceding   precedingKind
	transitions [endOfText + 1]transition
}

// HasMatch reports whether Find would succeed.
func (p *Pattern) HasMatch(ctx context.Context, text string) (hasMatch bool, _ error) {
	start := strings.Index(text, p.prefix)
	if start < 0 {
		return false, nil
	}
	err := pgerror.Catch(func() {
		outcome := p.runDFA(ctx, text, start)
		if outcome == notCacheable {
			hasMatch = p.findLeftmost(ctx, text, start, prefersShortest) != NoMatch
		} else {
			hasMatch = outcome == matchFound
		}
	})
	return hasMatch, err
}

func (p *Pattern) runDFA(ctx context.Context, text string, start int) transition {
	if p.Size() > maxCachedPatternSize {
		return notCacheable
	}
	next := p.internState(nil, p.getPrecedingKind(text[:start]))
	for offset := start; next >= firstCachedState; offset++ {
		symbol := rune(endOfText)
		if offset < len(text) {
			symbol = rune(text[offset])
			if symbol >= utf8.RuneSelf {
				return notCacheable
			}
		}
		current := p.dfaStates[next-firstCachedState]
		if current.transitions[symbol] == notComputed {
			current.transitions[symbol] = p.computeTransition(ctx, current, text, offset)
		}
		next = current.transitions[symbol]
	}
	return next
}

func (p *Pattern) computeTransition(ctx context.Context, from *dfaState, text string, offset int) transition {
	r := p.startPass(ctx, text, forward, p.root.end, offset)
	r.addThreads(p.root.begin, 0)
	for _, member := range from.members {
		r.addThreads(member, 0)
	}
	switch {
	case r.matchStart >= 0:
		return matchFound
	case offset == len(text):
		return matchImpossible
	}
	character := rune(text[offset])
	var members []state
	for _, t := range r.threads {
		if t.class.contains(character) {
			members = append(members, t.target)
		}
	}
	if members == nil && p.isAnchored() {
		return matchImpossible
	}
	slices.Sort(members)
	return p.internState(members, p.getPrecedingKind(text[:offset+1]))
}

func (p *Pattern) internState(members []state, preceding precedingKind) transition {
	for index, existing := range p.dfaStates {
		if existing.preceding == preceding && slices.Equal(existing.members, members) {
			return firstCachedState + transition(index)
		}
	}
	if len(p.dfaStates) == maxCachedStateCount {
		return notCacheable
	}
	p.dfaStates = append(p.dfaStates, &dfaState{members: members, preceding: preceding})
	return firstCachedState + transition(len(p.dfaStates)-1)
}

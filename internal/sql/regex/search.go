package regex

import (
	"context"
	"strings"
	"unicode/utf8"

	"regionsql/internal/base/pgerror"
)

// Span is a range of bytes of the text.
type Span struct{ Start, End int }

// NoMatch is the span of a failed search, and of a group that took no part in the match.
var NoMatch = Span{-1, -1}

// visitsPerCancelCheck bounds the work of a search after its statement is cancelled.
const visitsPerCancelCheck = 1 << 14

// thread is a path through the automaton that began at the offset start and waits at a consuming edge.
type thread struct {
	class  *class
	target state
	start  int
}

// simulation is the scratch space in which the automaton follows all paths at once.
type simulation struct {
	threads, previousThreads []thread
	pendingStates            []state
	// visitedSteps holds for each state the last step, counted over all searches, that reached it.
	visitedSteps []uint64
	step         uint64
	// uncheckedVisits counts the states visited since the last check for cancellation.
	uncheckedVisits int
}

// pass runs one fragment over text in one direction. It raises the cause of ctx's cancellation.
type pass struct {
	*Pattern
	ctx       context.Context
	text      string
	direction direction
	goal      state
	offset    int
	// matchStart is the start of the thread that reached goal at offset, or -1.
	matchStart int
}

func (p *Pattern) startPass(ctx context.Context, text string, d direction, goal state, offset int) pass {
	p.threads = p.threads[:0]
	r := pass{Pattern: p, ctx: ctx, text: text, direction: d, goal: goal}
	r.moveTo(offset)
	return r
}

func (r *pass) moveTo(offset int) {
	r.offset, r.matchStart = offset, -1
	r.step++
	if r.uncheckedVisits >= visitsPerCancelCheck {
		r.uncheckedVisits = 0
		pgerror.Raise(context.Cause(r.ctx))
	}
}

// addThreads follows the edges from origin that consume nothing. Threads are added in the order of their
// starts, so the leftmost one claims each state.
func (r *pass) addThreads(origin state, start int) {
	pending := append(r.pendingStates[:0], origin)
	for len(pending) > 0 {
		current := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if r.visitedSteps[current] == r.step {
			continue
		}
		r.visitedSteps[current] = r.step
		r.uncheckedVisits++
		if current == r.goal {
			r.matchStart = start
			continue
		}
		for _, e := range r.edges[r.direction][current] {
			if e.class != nil {
				r.threads = append(r.threads, thread{e.class, e.target, start})
			} else if e.constraint == noConstraint || e.constraint.holdsAt(r.text, r.offset, r.alphabet) {
				pending = append(pending, e.target)
			}
		}
	}
	r.pendingStates = pending
}

// consumeCharacter advances the threads that started before startLimit, and drops the others.
func (r *pass) consumeCharacter(startLimit int) {
	character, size := utf8.DecodeRuneInString(r.text[r.offset:])
	if r.direction == backward {
		character, size = utf8.DecodeLastRuneInString(r.text[:r.offset])
		size = -size
	}
	r.moveTo(r.offset + size)
	r.threads, r.previousThreads = r.previousThreads[:0], r.threads
	for _, t := range r.previousThreads {
		if t.start < startLimit && t.class.contains(character) {
			r.addThreads(t.target, t.start)
		}
	}
}

// Find returns the first match in text that starts at or after offset, or NoMatch. It takes time in
// proportion to the size of the pattern times the length of the text, and fails if ctx is cancelled.
func (p *Pattern) Find(ctx context.Context, text string, offset int) (match Span, _ error) {
	err := pgerror.Catch(func() { match = p.findLeftmost(ctx, text, offset, p.root.preference) })
	return match, err
}

func (p *Pattern) findLeftmost(ctx context.Context, text string, offset int, extent preference) Span {
	r := p.startPass(ctx, text, forward, p.root.end, offset)
	match := NoMatch
	startLimit := len(text) + 1 // Only a thread that starts before it can improve on match.
	if p.isAnchored() {
		startLimit = 1
	}
	for {
		if r.offset < startLimit {
			if len(r.threads) == 0 && r.matchStart < 0 && p.prefix != "" {
				distance := strings.Index(text[r.offset:], p.prefix)
				if distance < 0 {
					return NoMatch
				}
				r.moveTo(r.offset + distance)
			}
			r.addThreads(p.root.begin, r.offset)
		}
		if r.matchStart >= 0 {
			match, startLimit = Span{r.matchStart, r.offset}, r.matchStart+1
			if extent == prefersShortest {
				startLimit = r.matchStart
			}
		}
		canImprove := r.offset < startLimit || len(r.threads) > 0 && r.threads[0].start < startLimit
		if r.offset == len(text) || !canImprove {
			return match
		}
		r.consumeCharacter(startLimit)
	}
}

func (p *Pattern) isAnchored() bool {
	first := p.edges[forward][p.root.begin]
	return len(first) == 1 && first[0].constraint == textStart
}

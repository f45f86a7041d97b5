package regex

import (
	"context"
	"fmt"
	"slices"

	"regionsql/internal/base/pgerror"
)

// FindGroups divides a match that Find returned. The result holds the match and then each group.
func (p *Pattern) FindGroups(ctx context.Context, text string, match Span) ([]Span, error) {
	d := divider{p, ctx, text, slices.Repeat([]Span{NoMatch}, 1+p.groupCount)}
	d.groups[0] = match
	err := pgerror.Catch(func() { d.divideSpan(&p.root, match) })
	return d.groups, err
}

// divider assigns the parts of a match to the fragments of its pattern.
type divider struct {
	pattern *Pattern
	ctx     context.Context
	text    string
	groups  []Span
}

// offsetSet holds offsets of the text as bits, by their distance from origin.
type offsetSet struct {
	origin, farthest int
	words            []uint64
}

func (s *offsetSet) locateBit(offset int) (index int, mask uint64) {
	distance := max(offset-s.origin, s.origin-offset)
	return distance / 64, 1 << (distance % 64)
}

// add takes offsets in the order of their distance.
func (s *offsetSet) add(offset int) {
	index, mask := s.locateBit(offset)
	s.words = append(s.words, make([]uint64, index+1-len(s.words))...)
	s.words[index] |= mask
	s.farthest = offset
}

func (s *offsetSet) contains(offset int) bool {
	index, mask := s.locateBit(offset)
	return index < len(s.words) && s.words[index]&mask != 0
}

// findOffsets returns the offsets between first and last at which a path from origin reaches goal.
func (d *divider) findOffsets(way direction, origin, goal state, first, last int) *offsetSet {
	offsets := &offsetSet{origin: first}
	r := d.pattern.startPass(d.ctx, d.text, way, goal, first)
	r.addThreads(origin, 0)
	for {
		if r.matchStart >= 0 {
			offsets.add(r.offset)
		}
		if r.offset == last || len(r.threads) == 0 {
			return offsets
		}
		r.consumeCharacter(1)
	}
}

// findEnds returns the ends of the prefixes of span that f matches.
func (d *divider) findEnds(f *fragment, span Span) *offsetSet {
	return d.findOffsets(forward, f.begin, f.end, span.Start, span.End)
}

// findStarts returns the starts of the suffixes of span that lead from begin to end.
func (d *divider) findStarts(begin, end state, span Span) *offsetSet {
	return d.findOffsets(backward, end, begin, span.End, span.Start)
}

// chooseEnd returns where f prefers to end, among the offsets from minimum on where the rest can start.
func (d *divider) chooseEnd(f *fragment, span Span, minimum int, restStarts *offsetSet) int {
	ends, chosen := d.findEnds(f, span), -1
	for offset := minimum; offset <= ends.farthest; offset++ {
		if ends.contains(offset) && restStarts.contains(offset) {
			chosen = offset
			if f.preference == prefersShortest {
				break
			}
		}
	}
	if chosen < 0 { // A bug, but it affects no shared state, so only the statement fails.
		pgerror.Raise(fmt.Errorf("internal error: cannot divide the match %v of a regular expression", span))
	}
	return chosen
}

// divideSpan records the groups of f, which matches span.
func (d *divider) divideSpan(f *fragment, span Span) {
	if f.children == nil {
		return
	}
	switch f.kind {
	case groupNode:
		d.groups[f.groupNumber] = span
		d.divideSpan(&f.children[0], span)
	case sequenceNode:
		d.divideSequence(f, span)
	case alternationNode:
		d.divideFirstMatch(f.children, span)
	case repetitionNode:
		d.divideRepetition(f, span)
	}
}

func (d *divider) divideFirstMatch(candidates []fragment, span Span) {
	for i := range candidates {
		if d.findEnds(&candidates[i], span).contains(span.End) {
			d.divideSpan(&candidates[i], span)
			return
		}
	}
}

func (d *divider) divideSequence(f *fragment, span Span) {
	lastIndex := len(f.children) - 1
	for i := range lastIndex {
		child := &f.children[i]
		end := d.chooseEnd(child, span, span.Start, d.findStarts(child.end, f.end, span))
		d.divideSpan(child, Span{span.Start, end})
		span.Start = end
	}
	d.divideSpan(&f.children[lastIndex], span)
}

// divideRepetition cuts span into iterations that are not empty, by the preference of the operand, and
// reports the groups of the last. An empty span gets one iteration, unless the operand prefers the shortest.
func (d *divider) divideRepetition(f *fragment, span Span) {
	operand := &f.children[0]
	if span.Start == span.End {
		if operand.preference != prefersShortest {
			d.divideFirstMatch(f.children, span)
		}
		return
	}
	var restStarts *offsetSet
	for index := 0; ; index++ {
		if index < len(f.remainders) {
			restStarts = d.findStarts(f.remainders[index], f.end, span)
		}
		end := d.chooseEnd(operand, span, span.Start+1, restStarts)
		if end == span.End {
			d.divideSpan(operand, span)
			return
		}
		span.Start = end
	}
}

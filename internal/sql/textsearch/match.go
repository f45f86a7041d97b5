package textsearch

import (
	"slices"
	"strings"
)

// Matches implements the operator @@. poll is called regularly, and may raise an error.
func (q *Query) Matches(v Vector, poll func()) bool { return q != nil && q.evaluate(v, poll) }

// document is a vector, or the part of one that a cover spans.
type document interface {
	// findTerm appends the positions at which term occurs. lacksPositions is set if a lexeme without any matches.
	findTerm(term *Query, positions []Position) (_ []Position, lacksPositions bool)
}

func (q *Query) acceptsLexeme(lexeme string) bool {
	return lexeme == q.Lexeme || q.IsPrefix && strings.HasPrefix(lexeme, q.Lexeme)
}

func (q *Query) rejectsWeight(position Position) bool {
	return q.weightMask != 0 && q.weightMask&(1<<position.GetWeight()) == 0
}

func (v Vector) findTerm(term *Query, positions []Position) (_ []Position, lacksPositions bool) {
	for lexeme, encoded := range v.Iterate {
		if term.acceptsLexeme(lexeme) {
			positions, lacksPositions = encoded.appendTo(positions), lacksPositions || encoded == ""
		} else if lexeme > term.Lexeme {
			break
		}
	}
	return slices.DeleteFunc(positions, term.rejectsWeight), lacksPositions
}

func (q *Query) evaluate(d document, poll func()) bool {
	switch q.Operator {
	case Term:
		poll()
		positions, lacksPositions := d.findTerm(q, nil)
		return len(positions) > 0 || lacksPositions
	case Not:
		return !q.Right.evaluate(d, poll)
	case And:
		return q.Left.evaluate(d, poll) && q.Right.evaluate(d, poll)
	case Or:
		return q.Left.evaluate(d, poll) || q.Right.evaluate(d, poll)
	}
	found := q.locate(d, poll)
	return !found.isUnknown && !found.isEmpty()
}

// occurrences says where an operand of a phrase matches.
type occurrences struct {
	// ends has the offset of the last word of each match, or with isComplement the offsets at which none ends.
	ends         []int
	isComplement bool
	// isUnknown is set if the answer depends on a lexeme without positions.
	isUnknown bool
	// width is the distance from the first word of a match to its last.
	width int
}

func (o occurrences) isEmpty() bool { return len(o.ends) == 0 && !o.isComplement && !o.isUnknown }

func (q *Query) locate(d document, poll func()) (result occurrences) {
	switch q.Operator {
	case Term:
		poll()
		positions, lacksPositions := d.findTerm(q, nil)
		for _, position := range normalizePositions(positions) {
			result.ends = append(result.ends, position.GetOffset())
		}
		result.isUnknown = lacksPositions
		return result
	case Not:
		result = q.Right.locate(d, poll)
		result.isComplement = !result.isComplement
		return result
	}
	left, right := q.Left.locate(d, poll), q.Right.locate(d, poll)
	if left.isEmpty() && right.isEmpty() || q.Operator != Or && (left.isEmpty() || right.isEmpty()) {
		return occurrences{}
	} else if left.isUnknown || right.isUnknown {
		return occurrences{isUnknown: true}
	}
	for _, operand := range []*occurrences{&left, &right} {
		if operand.isEmpty() {
			operand.width = 0
		}
	}
	// The operands of And and Or must start at the same word.
	result.width = max(left.width, right.width)
	leftShift, rightShift := result.width-left.width, result.width-right.width
	if q.Operator == Phrase {
		result.width, leftShift, rightShift = left.width+q.distance+right.width, q.distance+right.width, 0
	}
	combine := func(inLeft, inRight bool) bool { return inLeft && inRight || q.Operator == Or && (inLeft || inRight) }
	result.isComplement = combine(left.isComplement, right.isComplement)
	addIfListed := func(end int) {
		if combine(left.contains(end-leftShift), right.contains(end-rightShift)) != result.isComplement {
			result.ends = append(result.ends, end)
		}
	}
	for _, end := range left.ends {
		addIfListed(end + leftShift)
	}
	for _, end := range right.ends {
		addIfListed(end + rightShift)
	}
	slices.Sort(result.ends)
	result.ends = slices.Compact(result.ends)
	return result
}

func (o occurrences) contains(end int) bool {
	_, isListed := slices.BinarySearch(o.ends, end)
	return isListed != o.isComplement
}

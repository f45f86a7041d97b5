package inverted

import (
	"cmp"
	"slices"
)

// Query is a condition on the tokens of a row: that it has one from First to Last, or else that it satisfies MinCount of
// Operands. The zero Query accepts every row.
type Query struct {
	First, Last Token
	MinCount    int
	Operands    []Query
}

// maxRequiredCount bounds the operands of a conjunction. More would cost reads, and rarely exclude a row.
const maxRequiredCount = 16

// IsLeaf reports whether q is a range of tokens.
func (q Query) IsLeaf() bool { return q.First != 0 }

// AcceptsAll reports whether q accepts even a row without tokens, which no index can find.
func (q Query) AcceptsAll() bool { return !q.IsLeaf() && q.MinCount == 0 }

// requireCount returns a query that has no trivial operand. It modifies operands.
func requireCount(minCount int, operands []Query) Query {
	nontrivial := operands[:0]
	for _, operand := range operands {
		if operand.AcceptsAll() {
			minCount--
		} else if operand.IsLeaf() || len(operand.Operands) > 0 {
			nontrivial = append(nontrivial, operand)
		}
	}
	switch {
	case minCount <= 0:
		return Query{}
	case minCount > len(nontrivial):
		return Query{MinCount: 1}
	case len(nontrivial) == 1:
		return nontrivial[0]
	case minCount == len(nontrivial):
		minCount = min(minCount, maxRequiredCount)
		nontrivial = nontrivial[:minCount]
	}
	return Query{MinCount: minCount, Operands: nontrivial}
}

// Intersect returns a query that accepts the rows that all of operands accept. It modifies operands.
func Intersect(operands ...Query) Query { return requireCount(len(operands), operands) }

func listLeaves(tokens []Token) (leaves []Query) {
	slices.Sort(tokens)
	for _, token := range slices.Compact(tokens) {
		leaves = append(leaves, Query{First: token, Last: token})
	}
	return leaves
}

// RemoveRanges returns a weaker query whose leaves are single tokens. The entries of each are in primary key order.
func (q Query) RemoveRanges() Query {
	if q.First != q.Last {
		return Query{}
	} else if q.IsLeaf() {
		return q
	}
	operands := make([]Query, len(q.Operands))
	for i, operand := range q.Operands {
		operands[i] = operand.RemoveRanges()
	}
	return requireCount(q.MinCount, operands)
}

// AppendLeaves appends all leaves, from left to right.
func (q Query) AppendLeaves(leaves []Query) []Query {
	if q.IsLeaf() {
		return append(leaves, q)
	}
	for _, operand := range q.Operands {
		leaves = operand.AppendLeaves(leaves)
	}
	return leaves
}

// ListCoveringLeaves returns narrow leaves, one of which each accepted row satisfies, and their total width.
func (q Query) ListCoveringLeaves() (leaves []Query, tokenCount float64) {
	if q.IsLeaf() {
		return []Query{q}, float64(q.Last-q.First) + 1
	}
	type cover struct {
		leaves     []Query
		tokenCount float64
	}
	covers := make([]cover, len(q.Operands))
	for i, operand := range q.Operands {
		covers[i].leaves, covers[i].tokenCount = operand.ListCoveringLeaves()
	}
	slices.SortStableFunc(covers, func(a, b cover) int { return cmp.Compare(a.tokenCount, b.tokenCount) })
	for _, c := range covers[:len(covers)-q.MinCount+1] {
		leaves, tokenCount = append(leaves, c.leaves...), tokenCount+c.tokenCount
	}
	return leaves, tokenCount
}

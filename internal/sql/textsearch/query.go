package textsearch

import (
	"fmt"

	"github.com/jackc/pgerrcode"
)

// Operator is the kind of a node. The values are those of the binary format.
type Operator uint8

// The kinds of node.
const (
	Term Operator = iota
	Not
	And
	Or
	Phrase
)

// maxNodeCount also bounds the depth of every recursion over a query.
const maxNodeCount = 1 << 15

// Query is a node of an immutable tsquery. The empty query is nil.
type Query struct {
	Operator Operator
	// Left is nil for Not.
	Left, Right *Query
	// Lexeme is empty in the placeholder of a stop word, which only a query under construction has.
	Lexeme   string
	IsPrefix bool
	// weightMask has a bit for each Weight that a term accepts. Without any, it accepts all.
	weightMask          uint8
	distance, nodeCount int
}

func checkNodeCount(count int) {
	if count > maxNodeCount {
		fail(pgerrcode.ProgramLimitExceeded, "tsquery has more than %d nodes", maxNodeCount)
	}
}

func checkDistance(distance int) {
	if distance < 0 || distance > maxDistance {
		fail(pgerrcode.InvalidParameterValue,
			"distance in phrase operator must be an integer value between zero and %d inclusive", maxDistance)
	}
}

// CountNodes returns the number of terms and operators.
func (q *Query) CountNodes() int {
	if q == nil {
		return 0
	}
	return q.nodeCount
}

// Combine applies a binary operator. If one operand is empty, the result is the other.
func Combine(operator Operator, distance int, left, right *Query) *Query {
	if checkDistance(distance); left == nil {
		return right
	} else if right == nil {
		return left
	}
	nodeCount := left.nodeCount + right.nodeCount + 1
	checkNodeCount(nodeCount)
	return &Query{Operator: operator, Left: left, Right: right, distance: distance, nodeCount: nodeCount}
}

// Negate returns !q.
func (q *Query) Negate() *Query {
	if q == nil {
		return nil
	}
	checkNodeCount(q.nodeCount + 1)
	return &Query{Operator: Not, Right: q, nodeCount: q.nodeCount + 1}
}

// AppendTerms appends the terms from right to left.
func (q *Query) AppendTerms(terms []*Query) []*Query {
	if q == nil {
		return terms
	} else if q.Operator == Term {
		return append(terms, q)
	}
	return q.Left.AppendTerms(q.Right.AppendTerms(terms))
}

// RemoveNegations returns a query without Not that matches every vector that q matches, or nil if there is none.
func (q *Query) RemoveNegations() *Query {
	if q == nil || q.Operator == Not {
		return nil
	} else if q.Operator == Term {
		return q
	}
	left, right := q.Left.RemoveNegations(), q.Right.RemoveNegations()
	if q.Operator == Or && (left == nil || right == nil) {
		return nil
	}
	return Combine(q.Operator, q.distance, left, right)
}

var precedences = [...]int{Or: 1, And: 2, Phrase: 3, Not: 4, Term: 5}

// String returns the text format, which is also how a tsquery is stored.
func (q *Query) String() string { return string(q.appendText(nil, 0)) }

func (q *Query) appendText(buffer []byte, minPrecedence int) []byte {
	if q == nil {
		return buffer
	}
	precedence := precedences[q.Operator]
	switch {
	case precedence < minPrecedence:
		return append(q.appendText(append(buffer, "( "...), 0), " )"...)
	case q.Operator == Term:
		return q.appendTermText(buffer)
	case q.Operator == Not:
		return q.Right.appendText(append(buffer, '!'), precedence)
	}
	switch buffer = q.Left.appendText(buffer, precedence); {
	case q.Operator == And:
		return q.Right.appendText(append(buffer, " & "...), precedence)
	case q.Operator == Or:
		return q.Right.appendText(append(buffer, " | "...), precedence)
	case q.distance == 1:
		return q.Right.appendText(append(buffer, " <-> "...), precedence+1)
	}
	return q.Right.appendText(fmt.Appendf(buffer, " <%d> ", q.distance), precedence+1)
}

func (q *Query) appendTermText(buffer []byte) []byte {
	if buffer = appendQuoted(buffer, q.Lexeme); q.IsPrefix {
		buffer = append(buffer, ":*"...)
	} else if q.weightMask != 0 {
		buffer = append(buffer, ':')
	}
	for weight := len(weightLabels) - 1; weight >= 0; weight-- {
		if q.weightMask&(1<<weight) != 0 {
			buffer = append(buffer, weightLabels[weight])
		}
	}
	return buffer
}

// Package jsonpath parses and prints the SQL/JSON path language. Package builtin evaluates it.
package jsonpath

import (
	"math"
	"strings"
)

// Path is a parsed value of type jsonpath.
type Path struct {
	IsStrict bool
	Root     *Node
}

// Kind is the operation of a Node.
type Kind uint8

// The kinds, in three groups: expressions, predicates and accessors.
const (
	// Keyword is null, true or false. Text holds the content of it, a Number, a String or a Variable.
	Keyword Kind = iota
	Number
	String
	Variable
	Document
	Current
	Last
	// Text holds the operator of Arithmetic, Sign, Comparison and Connective.
	Arithmetic
	Sign

	Comparison
	Connective
	Not
	IsUnknown
	Exists
	StartsWith
	// LikeRegex has its pattern in Text.
	LikeRegex

	// Text holds the name of a Member or Method.
	Member
	AllMembers
	// Elements has two Operands for each subscript. The second is nil unless that is a range.
	Elements
	AllElements
	Descendants
	Filter
	Method
)

// LastLevel is the keyword last as a level of Descendants.
const LastLevel = math.MaxInt32

// Node is an expression, a predicate or an accessor.
type Node struct {
	Kind     Kind
	Text     string
	Operands []*Node
	// Accessors are applied in turn to each result of the node.
	Accessors []*Node
	// Flags, of LikeRegex, is a subsequence of regexFlags.
	Flags string
	// MinLevel and MaxLevel bound Descendants, inclusively.
	MinLevel, MaxLevel int
}

// IsPredicate reports whether the operation of n yields true, false or unknown.
func (n *Node) IsPredicate() bool { return n.Kind >= Comparison && n.Kind <= LikeRegex }

const regexFlags = "ismxq"

// GetRegexFlags converts Flags for regex.Compile.
func (n *Node) GetRegexFlags() string {
	has := func(flag string) bool { return strings.Contains(n.Flags, flag) }
	flags := "c"
	if has("i") {
		flags = "i"
	}
	switch {
	case has("q"):
		return flags + "q"
	case has("s") && has("m"):
		return flags + "w"
	case has("s"):
		return flags + "s"
	case has("m"):
		return flags + "n"
	}
	return flags + "p"
}

// The precedences, from the loosest.
const (
	orPrecedence = iota + 1
	andPrecedence
	comparisonPrecedence
	sumPrecedence
	productPrecedence
	signPrecedence
	primaryPrecedence
)

var binaryPrecedences = map[string]int{
	"||": orPrecedence, "&&": andPrecedence, "==": comparisonPrecedence, "!=": comparisonPrecedence,
	"<": comparisonPrecedence, "<=": comparisonPrecedence, ">": comparisonPrecedence, ">=": comparisonPrecedence,
	"starts": comparisonPrecedence, "like_regex": comparisonPrecedence,
	"+": sumPrecedence, "-": sumPrecedence, "*": productPrecedence, "/": productPrecedence, "%": productPrecedence,
}

func (n *Node) getPrecedence() int {
	switch n.Kind {
	case Arithmetic, Comparison, Connective:
		return binaryPrecedences[n.Text]
	case StartsWith, LikeRegex:
		return comparisonPrecedence
	case Sign:
		return signPrecedence
	}
	return primaryPrecedence
}

package jsonpath

import (
	"slices"
	"strconv"
	"strings"
)

// Format returns the text of p, which Parse reads as an equal path. quote returns a JSON string.
func (p *Path) Format(quote func(string) string) string {
	f := formatter{quote: quote}
	if p.IsStrict {
		f.WriteString("strict ")
	}
	f.writeNode(p.Root, signPrecedence)
	return f.String()
}

type formatter struct {
	strings.Builder
	quote func(string) string
}

// writeNode encloses n in parentheses unless it binds tighter than outerPrecedence.
func (f *formatter) writeNode(n *Node, outerPrecedence int) {
	isEnclosed := n.getPrecedence() <= outerPrecedence || n.Accessors != nil && (n.Kind == Number || n.Kind >= Arithmetic)
	if isEnclosed {
		f.WriteString("(")
	}
	f.writeOperation(n)
	if isEnclosed {
		f.WriteString(")")
	}
	for _, accessor := range n.Accessors {
		f.writeOperation(accessor)
	}
}

// delimiters holds the text before and after the only operand, if any, of the kinds without other attributes.
var delimiters = map[Kind][2]string{
	Document: {"$"}, Current: {"@"}, Last: {"last"}, AllMembers: {".*"}, AllElements: {"[*]"},
	Not: {"!(", ")"}, IsUnknown: {"(", ") is unknown"}, Exists: {"exists (", ")"}, Filter: {"?(", ")"},
}

func (f *formatter) writeDelimited(prefix string, operands []*Node, suffix string) {
	f.WriteString(prefix)
	for _, operand := range operands {
		f.writeNode(operand, 0)
	}
	f.WriteString(suffix)
}

func (f *formatter) writeOperation(n *Node) {
	switch n.Kind {
	case Keyword, Number:
		f.WriteString(n.Text)
	case String:
		f.WriteString(f.quote(n.Text))
	case Variable:
		f.WriteString("$" + f.quote(n.Text))
	case Member:
		f.WriteString("." + f.quote(n.Text))
	case Method:
		f.writeDelimited("."+n.Text+"(", n.Operands, ")")
	case Arithmetic, Comparison, Connective, StartsWith:
		f.writeNode(n.Operands[0], n.getPrecedence())
		f.WriteString(" " + n.Text + " ")
		f.writeNode(n.Operands[1], n.getPrecedence())
	case Sign:
		f.WriteString(n.Text)
		f.writeNode(n.Operands[0], signPrecedence)
	case LikeRegex:
		f.writeNode(n.Operands[0], signPrecedence)
		f.WriteString(" like_regex " + f.quote(n.Text))
		if n.Flags != "" {
			f.WriteString(" flag " + f.quote(n.Flags))
		}
	case Elements:
		separator := "["
		for bounds := range slices.Chunk(n.Operands, 2) {
			f.writeDelimited(separator, bounds[:1], "")
			if separator = ","; bounds[1] != nil {
				f.writeDelimited(" to ", bounds[1:], "")
			}
		}
		f.WriteString("]")
	case Descendants:
		f.WriteString(".**")
		if n.MinLevel == n.MaxLevel {
			f.WriteString("{" + formatLevel(n.MinLevel) + "}")
		} else if n.MinLevel != 0 || n.MaxLevel != LastLevel {
			f.WriteString("{" + formatLevel(n.MinLevel) + " to " + formatLevel(n.MaxLevel) + "}")
		}
	default:
		f.writeDelimited(delimiters[n.Kind][0], n.Operands, delimiters[n.Kind][1])
	}
}

func formatLevel(level int) string {
	if level == LastLevel {
		return "last"
	}
	return strconv.Itoa(level)
}

package inverted

import (
	"slices"
	"strings"

	"regionsql/internal/sql/jsonpath"
	"regionsql/internal/sql/types"
)

// Search finds the values for which "value Operator operand" may be true.
type Search struct {
	Column
	Operator string
}

// IsSupported reports whether the index can answer s.
func (s Search) IsSupported() bool {
	operators := "@> @? @@ ? ?| ?&"
	switch {
	case s.Type.IsArray():
		operators = "@> <@ && ="
	case s.Type.Is(types.TSVector):
		operators = "@@ @@@"
	case s.hasTrigrams():
		operators = "~~ ~~* = % %> %>>"
	case s.OmitsKeys:
		operators = "@> @? @@"
	}
	return slices.Contains(strings.Fields(operators), s.Operator)
}

// BuildQuery returns a condition that each match satisfies. Only the operators of pg_trgm use similarityThreshold.
func (s Search) BuildQuery(operand types.Value, similarityThreshold float64) Query {
	switch {
	case operand.IsNull():
		return requireCount(1, nil)
	case s.Type.Is(types.TSVector):
		return s.convertTextQuery(operand.TextQuery())
	case s.hasTrigrams():
		return s.buildTrigramQuery(operand.Text(), similarityThreshold)
	case s.Operator == "<@" || s.Operator == "&&" || s.Operator == "?|":
		return requireCount(1, listLeaves(s.listTokens(operand)))
	}
	return Intersect(listLeaves(s.listTokens(operand))...)
}

// listTokens returns the tokens of the operand of a search of an array or of jsonb. They may repeat.
func (s Search) listTokens(operand types.Value) (tokens []Token) {
	switch {
	case s.Operator == "?":
		return []Token{s.getKeyToken(operand.Text())}
	case s.Operator == "?|" || s.Operator == "?&":
		for _, key := range operand.Array().Elements {
			if !key.IsNull() {
				tokens = append(tokens, s.getKeyToken(key.Text()))
			}
		}
		return tokens
	case s.Operator == "@?" || s.Operator == "@@":
		return s.listPathTokens(operand.Text())
	case s.Operator == "=":
		return s.AppendTokens(nil, operand)
	case s.Operator == "<@":
		return s.appendElementTokens([]Token{s.getEmptyArrayToken()}, operand)
	case operand.Kind() == types.JSONBKind:
		document := operand.JSON()
		return appendScalarTokens(nil, s.getRoot(), &document)
	}
	return s.appendElementTokens(nil, operand)
}

func (s Search) listPathTokens(text string) []Token {
	path, _ := types.ParseJSONPath(text) // The value was validated on input.
	collector := pathCollector{root: s.getRoot()}
	if s.Operator == "@@" {
		collector.addPredicate(path.Root, collector.root)
	} else {
		collector.addExpression(path.Root, collector.root)
	}
	return collector.tokens
}

// pathCollector finds the tests "path == literal" that a jsonpath requires. current is always the path of @.
type pathCollector struct {
	root   Token
	tokens []Token
}

// addExpression adds the tokens without which node has no result. It returns the path of the results, if that is known.
func (c *pathCollector) addExpression(node *jsonpath.Node, current Token) (path Token, isKnown bool) {
	if path = current; node.Kind == jsonpath.Document {
		path = c.root
	} else if node.Kind != jsonpath.Current {
		return 0, false
	}
	for _, accessor := range node.Accessors {
		switch accessor.Kind {
		case jsonpath.Member:
			path = path.extend(memberKind, accessor.Text)
		case jsonpath.Filter:
			c.addPredicate(accessor.Operands[0], path)
		case jsonpath.Elements, jsonpath.AllElements:
		default:
			return 0, false
		}
	}
	return path, true
}

// addPredicate adds the tokens without which node is not true.
func (c *pathCollector) addPredicate(node *jsonpath.Node, current Token) {
	switch {
	case len(node.Accessors) > 0:
	case node.Kind == jsonpath.Exists:
		c.addExpression(node.Operands[0], current)
	case node.Kind == jsonpath.Connective && node.Text == "&&":
		c.addPredicate(node.Operands[0], current)
		c.addPredicate(node.Operands[1], current)
	case node.Kind == jsonpath.Comparison && node.Text == "==":
		for i, literal := range node.Operands {
			if scalar, isLiteral := convertLiteral(literal); isLiteral {
				if path, isKnown := c.addExpression(node.Operands[1-i], current); isKnown {
					c.tokens = append(c.tokens, path.extendByScalar(scalar.Type, scalar.Text))
				}
			}
		}
	}
}

// convertLiteral returns the scalar that node denotes, as a parsed document has it.
func convertLiteral(node *jsonpath.Node) (_ types.JSONNode, isLiteral bool) {
	switch {
	case len(node.Accessors) > 0:
		return types.JSONNode{}, false
	case node.Kind == jsonpath.String:
		return types.JSONNode{Type: types.JSONString, Text: node.Text}, true
	case node.Kind == jsonpath.Number:
		return types.JSONNode{Type: types.JSONNumber, Text: node.Text}, true
	case node.Text == "null":
		return types.JSONNode{Type: types.JSONNull}, node.Kind == jsonpath.Keyword
	}
	return types.JSONNode{Type: types.JSONBoolean, Text: node.Text}, node.Kind == jsonpath.Keyword
}

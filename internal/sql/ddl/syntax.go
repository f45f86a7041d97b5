package ddl

import (
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/types"
)

func parseExpression(text string) *pg_query.Node { return pgerror.Must(parse.ParseExpression(text)) }

func formatExpression(node *pg_query.Node) string { return pgerror.Must(parse.DeparseExpression(node)) }

func listStrings(nodes []*pg_query.Node) []string {
	texts := make([]string, len(nodes))
	for i, node := range nodes {
		texts[i] = formatArgument(node)
	}
	return texts
}

func getLastString(nodes []*pg_query.Node) string { return formatArgument(nodes[len(nodes)-1]) }

// formatArgument returns the text of a name or of an option's value. An absent value is "true".
func formatArgument(node *pg_query.Node) string {
	switch n := node.GetNode().(type) {
	case nil:
		return "true"
	case *pg_query.Node_Integer:
		return strconv.Itoa(int(n.Integer.Ival))
	case *pg_query.Node_Float:
		return n.Float.Fval
	case *pg_query.Node_Boolean:
		return strconv.FormatBool(n.Boolean.Boolval)
	case *pg_query.Node_TypeName:
		return strings.Join(listStrings(n.TypeName.Names), ".")
	case *pg_query.Node_AConst:
		if text := n.AConst.GetSval(); text != nil {
			return text.Sval
		}
		return formatExpression(node)
	}
	return node.GetString_().GetSval()
}

func parseBoolean(name, text string) bool {
	value, err := types.ParseText(nil, types.Bool, text)
	if err != nil {
		fail(pgerrcode.InvalidParameterValue, `invalid value for boolean option "%s": %s`, name, text)
	}
	return value.Bool()
}

// indexOptions returns the arguments of options by name. An option without an argument has a nil entry.
func indexOptions(options []*pg_query.Node) map[string]*pg_query.Node {
	arguments := map[string]*pg_query.Node{}
	for _, node := range options {
		option := node.GetDefElem()
		if _, isRepeated := arguments[option.Defname]; isRepeated {
			fail(pgerrcode.SyntaxError, "conflicting or redundant options")
		}
		arguments[option.Defname] = option.Arg
	}
	return arguments
}

// newRangeVar converts [[database.]schema.]name.
func newRangeVar(names []string) *pg_query.RangeVar {
	const maxParts = 3
	if len(names) == 0 || len(names) > maxParts {
		fail(pgerrcode.SyntaxError, "improper relation name: %s", strings.Join(names, "."))
	}
	parts := append(make([]string, maxParts-len(names)), names...)
	return &pg_query.RangeVar{Catalogname: parts[0], Schemaname: parts[1], Relname: parts[2]}
}

// parseRelationName converts a relation name that was written inside a string.
func parseRelationName(text string) *pg_query.RangeVar {
	parts := pgerror.Must(types.SplitQualifiedName(text))
	return newRangeVar(parts[:])
}

func isCascade(behavior pg_query.DropBehavior) bool {
	return behavior == pg_query.DropBehavior_DROP_CASCADE
}

package plan

import (
	"cmp"
	"reflect"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"google.golang.org/protobuf/proto"
	"regionsql/internal/sql/builtin"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
)

func mapSlice[From, To any](elements []From, convert func(From) To) []To {
	results := make([]To, len(elements))
	for i, element := range elements {
		results[i] = convert(element)
	}
	return results
}

func filterSlice[T any](elements []T, matches func(T) bool) []T {
	matching, _ := partitionSlice(elements, matches)
	return matching
}

func partitionSlice[T any](elements []T, matches func(T) bool) (matching, others []T) {
	for _, element := range elements {
		if matches(element) {
			matching = append(matching, element)
		} else {
			others = append(others, element)
		}
	}
	return matching, others
}

// listNames returns the texts of string nodes, and "" for any other node.
func listNames(nodes []*pg_query.Node) []string {
	return mapSlice(nodes, func(node *pg_query.Node) string { return node.GetString_().GetSval() })
}

// getBuiltinName joins a qualified name and omits the schema pg_catalog. It omits any schema of the functions
// of extensions, because stored expressions keep a schema's name after it is renamed.
func getBuiltinName(nodes []*pg_query.Node) string {
	if name := getLastName(nodes); len(nodes) == 2 && builtin.IsExtensionFunction(name) {
		return name
	}
	return strings.TrimPrefix(strings.Join(listNames(nodes), "."), "pg_catalog.")
}

// getLastName returns the text of the last string among nodes, or "".
func getLastName(nodes []*pg_query.Node) (name string) {
	for _, node := range nodes {
		if text := node.GetString_(); text != nil {
			name = text.Sval
		}
	}
	return name
}

func endsWithStar(nodes []*pg_query.Node) bool {
	return len(nodes) > 0 && nodes[len(nodes)-1].GetAStar() != nil
}

// IsStar reports whether node is *, name.* or (record).*, which a list expands to its columns.
func IsStar(node *pg_query.Node) bool {
	return endsWithStar(node.GetColumnRef().GetFields()) || endsWithStar(node.GetAIndirection().GetIndirection())
}

func getNodeName(node *pg_query.Node) string {
	name := strings.TrimPrefix(reflect.TypeOf(node.Node).Elem().Name(), "Node_")
	return cmp.Or(nodeKeywords[name], name)
}

// nodeKeywords has the SQL syntax of the unsupported nodes.
var nodeKeywords = map[string]string{
	"CurrentOfExpr": "CURRENT OF", "RangeTableSample": "TABLESAMPLE", "RangeTableFunc": "XMLTABLE", "XmlExpr": "XMLELEMENT or another XML function",
	"XmlSerialize": "XMLSERIALIZE", "JsonTable": "JSON_TABLE", "JsonIsPredicate": "IS JSON", "JsonObjectConstructor": "JSON_OBJECT",
	"JsonArrayConstructor": "JSON_ARRAY", "JsonArrayQueryConstructor": "JSON_ARRAY", "JsonObjectAgg": "JSON_OBJECTAGG", "JsonArrayAgg": "JSON_ARRAYAGG",
	"TypeCast": "CAST", "CoalesceExpr": "COALESCE", "MinMaxExpr": "GREATEST or LEAST", "AExpr": "NULLIF",
}

// getValueFunctionName returns the keyword of a function without parentheses, such as current_date.
func getValueFunctionName(function *pg_query.SQLValueFunction) string {
	return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(function.Op.String(), "SVFOP_"), "_N"))
}

// inferColumnName returns PostgreSQL's name for an output column without an alias. A name that is
// not strong yields to the type name of an enclosing cast.
func inferColumnName(node *pg_query.Node) (name string, isStrong bool) {
	switch n := node.GetNode().(type) {
	case *pg_query.Node_ColumnRef:
		name = getLastName(n.ColumnRef.Fields)
	case *pg_query.Node_AIndirection:
		name = getLastName(n.AIndirection.Indirection)
		if name == "" {
			return inferColumnName(n.AIndirection.Arg)
		}
	case *pg_query.Node_FuncCall:
		name = getLastName(n.FuncCall.Funcname)
	case *pg_query.Node_TypeCast:
		name, isStrong = inferColumnName(n.TypeCast.Arg)
		if !isStrong {
			return getLastName(n.TypeCast.TypeName.Names), false
		}
	case *pg_query.Node_CaseExpr:
		name, isStrong = inferColumnName(n.CaseExpr.Defresult)
		if !isStrong {
			return "case", false
		}
	case *pg_query.Node_CollateClause:
		return inferColumnName(n.CollateClause.Arg)
	case *pg_query.Node_SubLink:
		name = inferSubqueryName(n.SubLink)
	case *pg_query.Node_AExpr:
		if n.AExpr.Kind == pg_query.A_Expr_Kind_AEXPR_NULLIF {
			name = "nullif"
		}
	case *pg_query.Node_AArrayExpr:
		name = "array"
	case *pg_query.Node_GroupingFunc:
		name = "grouping"
	case *pg_query.Node_RowExpr:
		name = "row"
	case *pg_query.Node_CoalesceExpr:
		name = "coalesce"
	case *pg_query.Node_MinMaxExpr:
		name = strings.ToLower(strings.TrimPrefix(n.MinMaxExpr.Op.String(), "IS_"))
	case *pg_query.Node_SqlvalueFunction:
		name = getValueFunctionName(n.SqlvalueFunction)
	}
	if name == "" {
		return "?column?", false
	}
	return name, true
}

// InferIndexColumnName returns the name of an index's column whose value is expression.
func InferIndexColumnName(expression *pg_query.Node) string {
	if name, _ := inferColumnName(expression); name != "?column?" {
		return name
	}
	return "expr"
}

func inferSubqueryName(link *pg_query.SubLink) string {
	switch link.SubLinkType {
	case pg_query.SubLinkType_EXISTS_SUBLINK:
		return "exists"
	case pg_query.SubLinkType_ARRAY_SUBLINK:
		return "array"
	case pg_query.SubLinkType_EXPR_SUBLINK:
		selection := link.Subselect.GetSelectStmt()
		for selection.Larg != nil {
			selection = selection.Larg
		}
		if len(selection.TargetList) == 0 {
			return "column1"
		}
		return getTargetName(selection.TargetList[0].GetResTarget())
	}
	return ""
}

func getTargetName(target *pg_query.ResTarget) string {
	if target.Name != "" {
		return target.Name
	}
	name, _ := inferColumnName(target.Val)
	return name
}

// countRelationNames returns how often each unqualified relation name occurs in tree.
func countRelationNames(tree proto.Message) map[string]int {
	counts := map[string]int{}
	for _, name := range parse.ListNodes[*pg_query.RangeVar](tree) {
		if name.Schemaname == "" {
			counts[name.Relname]++
		}
	}
	return counts
}

func parseSelect(text string) *pg_query.SelectStmt {
	return pgerror.Must(parse.ParseOne(text)).Node.GetSelectStmt()
}

package pgcatalog

import (
	"slices"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// newViewEnvironment returns an environment in which stored queries compile.
func (s snapshot) newViewEnvironment() plan.Environment {
	return plan.Environment{
		Catalog: s.Catalog, Database: s.session.CurrentDatabase(), FindVirtualTable: FindVirtualTable,
		Regions: s.Catalog.GetRegions([]string{s.session.GatewayRegion()}), User: schema.RootRoleOID, IsStored: true,
	}
}

// formatView returns a query from which CREATE VIEW recreates the view oid, with its column names.
func (s snapshot) formatView(oid schema.OID) string {
	view := s.Catalog.GetTable(oid)
	if view == nil || !view.HasQuery() {
		return ""
	}
	text, hasColumnNames := view.Query, false
	// If the query no longer parses or compiles, its stored text is still the best description.
	if query, err := parse.ParseOne(text); err == nil {
		compiled, err := plan.Compile(new(s.newViewEnvironment()), query.Node, nil)
		hasColumnNames = err == nil && slices.EqualFunc(compiled.Columns, listVisibleColumns(view),
			func(output exec.Column, column schema.Column) bool { return output.Name == column.Name })
		s.keepsRandomUUIDNames = len(listColumnNamingUUIDCalls(query.Node)) > 0
		if s.getLocalityForm() != nativeForm && makeQueryPortable(query.Node) {
			if portable, err := parse.Deparse(query.Node); err == nil {
				text = portable
			}
		}
	}
	if !hasColumnNames {
		// Renaming the select list instead would change what ORDER BY, GROUP BY and DISTINCT ON refer to.
		names := mapSlice(listVisibleColumns(view), func(column schema.Column) string { return types.QuoteIdentifier(column.Name) })
		text = "SELECT * FROM (" + text + ") renamed(" + strings.Join(names, ", ") + ")"
	}
	return " " + s.formatExpression(text, true) + ";"
}

func isGatewayRegionCall(node *pg_query.Node) bool {
	names := node.GetFuncCall().GetFuncname()
	return len(names) > 0 && names[len(names)-1].GetString_().GetSval() == "gateway_region"
}

// getRespelledCallName returns the function that node calls if respellRandomUUIDCalls renames it, or else "".
func getRespelledCallName(node *pg_query.Node) string {
	names := node.GetFuncCall().GetFuncname()
	if len(names) == 0 {
		return ""
	}
	name := names[len(names)-1].GetString_().GetSval()
	return chooseValue(name == "uuid_generate_v4" || name == "uuidv4", name, "")
}

// listColumnNamingUUIDCalls returns the calls in a ROWS FROM of several functions that must not be renamed,
// because each names a column.
func listColumnNamingUUIDCalls(query *pg_query.Node) (calls []*pg_query.Node) {
	for _, item := range parse.ListNodes[*pg_query.RangeFunction](query) {
		for _, function := range item.Functions {
			if call := function.GetList().Items[0]; len(item.Functions) > 1 && getRespelledCallName(call) != "" {
				calls = append(calls, call)
			}
		}
	}
	return calls
}

// renameRandomUUIDCalls does to query what respellRandomUUIDCalls does to text, and keeps the names of its columns.
func renameRandomUUIDCalls(query *pg_query.Node) (isChanged bool) {
	keptCalls := listColumnNamingUUIDCalls(query)
	for _, item := range parse.ListNodes[*pg_query.RangeFunction](query) {
		if name := getRespelledCallName(item.Functions[0].GetList().Items[0]); name != "" && item.Alias == nil {
			item.Alias = &pg_query.Alias{Aliasname: name}
		}
	}
	plan.PreserveTargetNames(query, func() {
		for _, node := range parse.ListNodes[*pg_query.Node](query) {
			if getRespelledCallName(node) != "" && !slices.Contains(keptCalls, node) {
				node.GetFuncCall().Funcname, isChanged = []*pg_query.Node{pg_query.MakeStrNode("gen_random_uuid")}, true
			}
		}
	})
	return isChanged
}

// makeQueryPortable prepares query for inlineGatewayRegion, whose constant names no column and cannot be
// a FROM item. It also gives each subquery the alias that PostgreSQL 15 requires.
func makeQueryPortable(query *pg_query.Node) (isChanged bool) {
	isChanged = renameRandomUUIDCalls(query)
	for _, target := range parse.ListNodes[*pg_query.ResTarget](query) {
		value := target.Val
		for value.GetTypeCast() != nil {
			value = value.GetTypeCast().Arg
		}
		if target.Name == "" && isGatewayRegionCall(value) {
			target.Name, isChanged = "gateway_region", true
		}
	}
	for _, item := range parse.ListNodes[*pg_query.RangeFunction](query) {
		if call := &item.Functions[0].GetList().Items[0]; isGatewayRegionCall(*call) {
			*call = pg_query.MakeFuncCallNode([]*pg_query.Node{pg_query.MakeStrNode("concat")}, []*pg_query.Node{*call}, 0)
			(*call).GetFuncCall().Funcformat, isChanged = pg_query.CoercionForm_COERCE_EXPLICIT_CALL, true
			if item.Alias == nil {
				item.Alias = &pg_query.Alias{Aliasname: "gateway_region"}
			}
		}
	}
	for i, item := range parse.ListNodes[*pg_query.RangeSubselect](query) {
		if item.Alias == nil {
			item.Alias, isChanged = &pg_query.Alias{Aliasname: "unnamed_subquery_" + strconv.Itoa(i+1)}, true
		}
	}
	return isChanged
}

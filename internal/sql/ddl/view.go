package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// A view is stored as text. This file also rewrites that text when a relation in it changes, so
// that the view keeps its meaning.

func (s *statement) createView(create *pg_query.ViewStmt) {
	rejectIf(create.WithCheckOption != pg_query.ViewCheckOption_NO_CHECK_OPTION, "WITH CHECK OPTION")
	rejectIf(len(create.Options) > 0, "a view option")
	rejectParameters(create.Query)
	stored := proto.CloneOf(create.Query)
	query := pgerror.Must(plan.Compile(s.newFreezingEnvironment(), stored, nil))
	if len(query.Mutations) > 0 {
		fail(pgerrcode.FeatureNotSupported, "views must not contain data-modifying statements in WITH")
	}
	var view *schema.Table
	replaced := s.editor.FindTable(s.resolveCreationNamespace(create.View.Schemaname).OID, create.View.Relname)
	if !create.Replace || replaced == nil {
		view = s.startRelation(create.View, schema.ViewKind, false)
	} else if view = schema.Clone(requireOwner(s, replaced)); view.Kind != schema.ViewKind {
		fail(pgerrcode.WrongObjectType, `"%s" is not a view`, view.Name)
	}
	view.Columns, view.NextColumnID = nil, 1
	appendResultColumns(view, query.Columns, create.Aliases)
	s.setViewQuery(view, stored)
	for _, access := range query.Accesses {
		if access.Table.OID == view.OID {
			fail(pgerrcode.InvalidObjectDefinition, `infinite recursion detected in rules for relation "%s"`, view.Name)
		}
	}
	if replaced != nil {
		s.checkReplacedColumns(replaced, view)
	}
	s.editor.Put(view)
}

// setViewQuery qualifies the relation names in query and records them as dependencies.
func (s *statement) setViewQuery(view *schema.Table, query *pg_query.Node) {
	s.qualifyTypeNames(query)
	dependencies := s.bindRelationLiterals(query)
	visitRelationNames(query, nil, func(node *pg_query.Node) {
		name, find := node.GetRangeVar(), s.Environment.FindVirtualTable
		if namespace := cmp.Or(name.Schemaname, "pg_catalog"); find != nil && find(namespace, name.Relname) != nil {
			name.Catalogname, name.Schemaname = "", namespace
			return
		}
		relation := s.resolveRelation(name, anyKind)
		name.Catalogname, name.Schemaname = "", s.editor.GetNamespace(relation.Namespace).Name
		dependencies = append(dependencies, relation.OID)
	})
	view.Query, view.Dependencies = pgerror.Must(parse.Deparse(query)), slices.Compact(slices.Sorted(slices.Values(dependencies)))
}

func (s *statement) checkReplacedColumns(old, view *schema.Table) {
	if len(view.Columns) < len(old.Columns) {
		fail(pgerrcode.InvalidTableDefinition, "cannot drop columns from view")
	}
	for i, column := range view.Columns {
		switch {
		case i >= len(old.Columns):
			s.freezeViewColumns(old, "", column.Name)
		case column.Name != old.Columns[i].Name:
			fail(pgerrcode.InvalidTableDefinition, `cannot change name of view column "%s" to "%s"`, old.Columns[i].Name, column.Name)
		case !column.Type.IsExactly(old.Columns[i].Type):
			fail(pgerrcode.InvalidTableDefinition, `cannot change data type of view column "%s" from %s to %s`, column.Name, old.Columns[i].Type, column.Type)
		default:
			view.Columns[i].Comment = old.Columns[i].Comment
		}
	}
}

// visitRelationNames calls visit for each RangeVar node in a FROM clause that names no WITH query.
// visit may replace the node's content.
func visitRelationNames(root proto.Message, commonTables []string, visit func(*pg_query.Node)) {
	if query, ok := root.(*pg_query.SelectStmt); ok && query.WithClause != nil {
		outerCount := len(commonTables)
		for _, node := range query.WithClause.Ctes {
			commonTables = append(slices.Clip(commonTables), node.GetCommonTableExpr().Ctename)
		}
		for i, node := range query.WithClause.Ctes {
			visible := commonTables[:outerCount+i]
			if query.WithClause.Recursive {
				visible = commonTables
			}
			visitRelationNames(node, visible, visit)
		}
	}
	parse.WalkChildren(root, func(message proto.Message) bool {
		switch m := message.(type) {
		case *pg_query.WithClause, *pg_query.LockingClause:
			return false
		case *pg_query.SelectStmt:
			visitRelationNames(m, commonTables, visit)
			return false
		case *pg_query.Node:
			if name := m.GetRangeVar(); name != nil && (name.Schemaname != "" || !slices.Contains(commonTables, name.Relname)) {
				visit(m)
				return false
			}
		}
		return true
	})
}

func (s *statement) listDependents(oid schema.OID, kind schema.Kind) []*schema.Table {
	return s.editor.FilterTables(func(t *schema.Table) bool { return t.Kind == kind && slices.Contains(t.Dependencies, oid) })
}

// visitUses parses the query of view, calls visit for each node that names relation and returns the tree.
func (s *statement) visitUses(view, relation *schema.Table, visit func(query, node *pg_query.Node)) *pg_query.Node {
	query := pgerror.Must(parse.ParseOne(view.Query)).Node
	visitRelationNames(query, nil, func(node *pg_query.Node) {
		if name := node.GetRangeVar(); name.Relname == relation.Name && name.Schemaname == s.editor.GetNamespace(relation.Namespace).Name {
			visit(query, node)
		}
	})
	return query
}

func (s *statement) rewriteViews(relation *schema.Table, rewrite func(query, node *pg_query.Node)) {
	for _, view := range s.listDependents(relation.OID, schema.ViewKind) {
		updateDescriptor(s, view, func(t *schema.Table) { t.Query = pgerror.Must(parse.Deparse(s.visitUses(t, relation, rewrite))) })
	}
}

func getAlias(name *pg_query.RangeVar) *pg_query.Alias {
	return cmp.Or(name.Alias, &pg_query.Alias{Aliasname: name.Relname})
}

// renameInViews makes the views on relation use the name that it is about to get.
func (s *statement) renameInViews(relation *schema.Table, namespaceName, relationName string) {
	s.rewriteViews(relation, func(_, node *pg_query.Node) {
		name := node.GetRangeVar()
		if relationName != name.Relname {
			name.Alias = getAlias(name)
		}
		name.Schemaname, name.Relname = namespaceName, relationName
	})
}

// usesAllColumns reports whether query may use columns of name without naming them.
func usesAllColumns(query *pg_query.Node, name *pg_query.RangeVar) bool {
	isStar := func(reference *pg_query.ColumnRef, qualifiers ...string) bool {
		return slices.Equal(listStrings(reference.GetFields()), append(qualifiers, ""))
	}
	for _, selection := range parse.ListNodes[*pg_query.SelectStmt](query) {
		if slices.ContainsFunc(selection.FromClause, func(item *pg_query.Node) bool { return isJoined(item, name) }) {
			return len(getAlias(name).Colnames) > 0 ||
				slices.ContainsFunc(selection.TargetList, func(n *pg_query.Node) bool { return isStar(n.GetResTarget().Val.GetColumnRef()) }) ||
				slices.ContainsFunc(parse.ListNodes[*pg_query.JoinExpr](selection), func(j *pg_query.JoinExpr) bool { return j.IsNatural || j.Alias != nil }) ||
				slices.ContainsFunc(parse.ListNodes[*pg_query.ColumnRef](selection), func(r *pg_query.ColumnRef) bool {
					return isStar(r, getAlias(name).Aliasname) || isStar(r, name.Schemaname, name.Relname)
				})
		}
	}
	return true
}

// isJoined reports whether the FROM item is name, or a join that has it as an input.
func isJoined(item *pg_query.Node, name *pg_query.RangeVar) bool {
	if join := item.GetJoinExpr(); join != nil {
		return isJoined(join.Larg, name) || isJoined(join.Rarg, name)
	}
	return item.GetRangeVar() == name
}

func containsName(query *pg_query.Node, names ...string) bool {
	return slices.ContainsFunc(parse.ListNodes[*pg_query.Node](query), func(node *pg_query.Node) bool {
		return node.GetString_() != nil && slices.Contains(names, node.GetString_().Sval)
	})
}

// freezeViewColumns hides from the views on relation that its column oldName becomes newName, or
// that it gains newName if oldName is empty. Where a view could notice, it replaces the relation by
// a subquery with the present columns.
func (s *statement) freezeViewColumns(relation *schema.Table, oldName, newName string) {
	s.rewriteViews(relation, func(query, node *pg_query.Node) {
		name := node.GetRangeVar()
		usesAll := usesAllColumns(query, name)
		if !usesAll && !containsName(query, oldName, newName) {
			return
		}
		var targets []string
		for _, column := range relation.Columns {
			target := types.QuoteIdentifier(column.Name)
			if column.Name == oldName {
				target = types.QuoteIdentifier(newName) + " AS " + target
			}
			if !column.Hidden && (usesAll || containsName(query, column.Name) || containsWholeRow(query, getAlias(name).Aliasname)) {
				targets = append(targets, target)
			}
		}
		text := "SELECT " + strings.Join(targets, ", ") + " FROM " + types.QuoteIdentifier(name.Schemaname) + "." + types.QuoteIdentifier(name.Relname)
		node.Node = &pg_query.Node_RangeSubselect{RangeSubselect: &pg_query.RangeSubselect{Subquery: pgerror.Must(parse.ParseOne(text)).Node, Alias: getAlias(name)}}
	})
}

func containsWholeRow(query *pg_query.Node, alias string) bool {
	return slices.ContainsFunc(parse.ListNodes[*pg_query.ColumnRef](query), func(r *pg_query.ColumnRef) bool {
		return slices.Equal(listStrings(r.Fields), []string{alias})
	})
}

// listViewsOnColumn returns the views that use the column id of relation.
func (s *statement) listViewsOnColumn(relation *schema.Table, id kv.ColumnID) []*schema.Table {
	return slices.DeleteFunc(s.listDependents(relation.OID, schema.ViewKind), func(view *schema.Table) bool {
		environment := *s.Environment
		environment.Catalog, environment.User, environment.Source = s.base, schema.RootRoleOID, ""
		isUsed := false
		environment.OnColumnUse = func(tableOID uint32, number int16) {
			isUsed = isUsed || tableOID == relation.OID && kv.ColumnID(number) == id
		}
		pgerror.Must(plan.Compile(&environment, pgerror.Must(parse.ParseOne(view.Query)).Node, nil))
		return !isUsed
	})
}

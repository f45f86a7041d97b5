package ddl

import (
	"cmp"
	"slices"
	"sync"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// A view is stored as text. This file also rewrites that text when a relation in it changes, so
// that the view keeps its meaning.

func (s *statement) createView(create *pg_query.ViewStmt) {
	rejectIf(create.WithCheckOption != pg_query.ViewCheckOption_NO_CHECK_OPTION, "WITH CHECK OPTION")
	rejectIf(len(create.Options) > 0, "a view option")
	stored, query := s.bindViewQuery(create.Query)
	var view *schema.Table
	name := proto.CloneOf(create.View)
	readsTemporary := slices.ContainsFunc(query.Accesses, func(access exec.Access) bool { return access.Table.IsTemporary() })
	if readsTemporary && name.Relpersistence != temporaryPersistence {
		name.Relpersistence = temporaryPersistence
		s.addNotice(pgerrcode.SuccessfulCompletion, `view "%s" will be a temporary view`, name.Relname)
	}
	replaced := s.editor.FindTable(s.resolveRelationNamespace(name).OID, name.Relname)
	if !create.Replace || replaced == nil {
		view = s.startRelation(name, schema.ViewKind, false)
	} else {
		view = schema.Clone(requireOwner(s, replaced))
		if view.Kind != schema.ViewKind {
			fail(pgerrcode.WrongObjectType, `"%s" is not a view`, view.Name)
		}
	}
	view.Columns, view.NextColumnID = nil, 1
	s.appendResultColumns(view, query.Columns, create.Aliases)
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

// bindViewQuery returns a copy of original whose literals mean the same in every session, and its plan.
func (s *statement) bindViewQuery(original *pg_query.Node) (stored *pg_query.Node, query *exec.Statement) {
	rejectParameters(original)
	stored = proto.CloneOf(original)
	s.freezeLiterals(stored, func(environment *plan.Environment) {
		query = pgerror.Must(plan.Compile(environment, stored, nil))
	})
	if len(query.Mutations) > 0 {
		fail(pgerrcode.FeatureNotSupported, "views must not contain data-modifying statements in WITH")
	}
	return stored, query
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
	view.Query = pgerror.Must(parse.Deparse(query))
	view.Dependencies = slices.Compact(slices.Sorted(slices.Values(dependencies)))
}

func (s *statement) checkReplacedColumns(old, view *schema.Table) {
	if len(view.Columns) < len(old.Columns) {
		fail(pgerrcode.InvalidTableDefinition, "cannot drop columns from view")
	}
	for i, column := range view.Columns {
		switch {
		case i >= len(old.Columns):
			preceding := *view
			preceding.Columns = view.Columns[:i]
			s.hideNewColumnFromViews(&preceding, column.Name)
		case column.Name != old.Columns[i].Name:
			fail(pgerrcode.InvalidTableDefinition, `cannot change name of view column "%s" to "%s"`,
				old.Columns[i].Name, column.Name)
		case !column.Type.IsExactly(old.Columns[i].Type):
			fail(pgerrcode.InvalidTableDefinition, `cannot change data type of view column "%s" from %s to %s`,
				column.Name, old.Columns[i].Type, column.Type)
		default:
			view.Columns[i].Comment = old.Columns[i].Comment
		}
	}
}

type statementWithCommonTables interface{ GetWithClause() *pg_query.WithClause }

// visitRelationNames calls visit for each RangeVar node in a FROM clause that names no WITH query.
// visit may replace the node's content.
func visitRelationNames(root proto.Message, commonTables []string, visit func(*pg_query.Node)) {
	if query, ok := root.(statementWithCommonTables); ok && query.GetWithClause() != nil {
		outerCount := len(commonTables)
		for _, node := range query.GetWithClause().Ctes {
			commonTables = append(slices.Clip(commonTables), node.GetCommonTableExpr().Ctename)
		}
		for i, node := range query.GetWithClause().Ctes {
			visible := commonTables[:outerCount+i]
			if query.GetWithClause().Recursive {
				visible = commonTables
			}
			visitRelationNames(node, visible, visit)
		}
	}
	parse.WalkChildren(root, func(message proto.Message) bool {
		switch m := message.(type) {
		case *pg_query.WithClause, *pg_query.LockingClause:
			return false
		case *pg_query.Node:
			name := m.GetRangeVar()
			if name != nil && (name.Schemaname != "" || !slices.Contains(commonTables, name.Relname)) {
				visit(m)
				return false
			}
		case statementWithCommonTables:
			visitRelationNames(message, commonTables, visit)
			return false
		}
		return true
	})
}

// listDependentViews returns the views and materialized views whose queries name the relation oid.
func (s *statement) listDependentViews(oid schema.OID) []*schema.Table {
	return s.editor.FilterTables(func(t *schema.Table) bool { return t.HasQuery() && slices.Contains(t.Dependencies, oid) })
}

// rewriteViews calls rewrite for each use of relation in a view, and stores the changed queries.
func (s *statement) rewriteViews(relation *schema.Table, rewrite func(relationUse)) {
	namespaceName := s.editor.GetNamespace(relation.Namespace).Name
	for _, view := range s.listDependentViews(relation.OID) {
		text, getStars := view.Query, func() starExpansions { return nil }
		if original := s.base.GetTable(view.OID); original != nil && text == original.Query {
			text = s.aliasAmbiguousRelations(text)
			getStars = sync.OnceValue(func() starExpansions { return s.listStarExpansions(text) })
		}
		query := pgerror.Must(parse.ParseOne(text)).Node
		visitRelationNames(query, nil, func(node *pg_query.Node) {
			if name := node.GetRangeVar(); name.Relname == relation.Name && name.Schemaname == namespaceName {
				rewrite(relationUse{relation: relation, query: query, node: node, name: name, getStars: getStars})
			}
		})
		updateDescriptor(s, view, func(t *schema.Table) { t.Query = pgerror.Must(parse.Deparse(query)) })
	}
}

// renameInViews makes the views on relation use the name that it is about to get.
func (s *statement) renameInViews(relation *schema.Table, namespaceName, relationName string) {
	s.rewriteViews(relation, func(use relationUse) {
		if relationName != use.name.Relname || containsName(use.query, use.name.Schemaname) {
			use.ensureAlias()
		}
		use.name.Schemaname, use.name.Relname = namespaceName, relationName
	})
}

package ddl

import (
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// This file keeps the stored values and the stored text that use a row type valid when the columns of its relation change.

// findStoringColumn returns a table column whose values contain the type oid, or nil.
func (s *statement) findStoringColumn(oid types.OID) (*schema.Table, *schema.Column) {
	containsType := func(column schema.Column) bool { return column.Type.DependsOn(oid) }
	for _, user := range s.editor.FilterTables(func(t *schema.Table) bool {
		return t.Kind == schema.TableKind && slices.ContainsFunc(t.Columns, containsType)
	}) {
		return user, &user.Columns[slices.IndexFunc(user.Columns, containsType)]
	}
	return nil, nil
}

// requireUnstoredRowType precedes a change of relation that the stored values of its row type would need too.
func (s *statement) requireUnstoredRowType(relation *schema.Table) {
	if user, column := s.findStoringColumn(schema.GetRowTypeOID(relation.OID)); user != nil {
		subject := "its row type"
		if relation.Kind == schema.CompositeKind {
			subject = "it"
		}
		fail(pgerrcode.FeatureNotSupported, `cannot alter %s "%s" because column "%s.%s" uses %s`,
			relation.Kind, relation.Name, user.Name, column.Name, subject)
	}
}

// requireUnindexedRowType precedes a change of the number of columns of relation, which a key depends on.
func (s *statement) requireUnindexedRowType(relation *schema.Table) {
	oid := schema.GetRowTypeOID(relation.OID)
	s.editor.FilterTables(func(user *schema.Table) bool {
		for _, index := range user.Indexes {
			rejectIf(slices.ContainsFunc(index.Columns, func(part schema.IndexColumn) bool {
				return part.Type.DependsOn(oid) || part.Column != 0 && user.GetColumn(part.Column).Type.DependsOn(oid)
			}), `adding or dropping a field of type "%s", which is in the key of index "%s",`, relation.Name, index.Name)
		}
		return false
	})
}

// propagateFields checks the changes of columns that lead from original to relation.
func (s *statement) propagateFields(original, relation *schema.Table) {
	oldFields, fields := s.base.GetRowType(original).Record.Fields, s.editor.GetRowType(relation).Record.Fields
	if !slices.EqualFunc(oldFields, fields, func(a, b types.Field) bool { return a.ID == b.ID }) {
		s.requireUnindexedRowType(relation)
		s.checkExpandingViews(relation)
	}
	if s.hasChangedFields(relation.OID) {
		s.rejectCapturedNames(original, relation)
	}
	for _, old := range oldFields {
		switch column := relation.GetColumn(kvrow.ColumnID(old.ID)); {
		case column == nil:
		case !column.Type.IsExactly(old.Type):
			s.requireUnstoredRowType(relation)
			s.visitFieldUses(relation, old, func(user schema.Descriptor, _ *pg_query.String) {
				rejectIf(true, `altering the type of the field "%s", which %s uses,`, old.Name, describeObject(user))
			})
		}
	}
}

// renameFieldUses makes stored text use the name that column of relation is about to get.
func (s *statement) renameFieldUses(relation *schema.Table, column *schema.Column, newName string) {
	field := types.Field{Name: column.Name, ID: int16(column.ID)}
	s.visitFieldUses(relation, field, func(user schema.Descriptor, name *pg_query.String) {
		rejectIf(name == nil, `renaming the field "%s", which %s reads as a column,`, column.Name, describeObject(user))
		name.Sval = newName
	})
}

// dropFieldDependents removes the views and expressions that select column from the row type of relation.
func (d *dropper) dropFieldDependents(relation *schema.Table, column schema.Column) {
	var users []schema.Descriptor
	d.visitFieldUses(relation, types.Field{Name: column.Name, ID: int16(column.ID)},
		func(user schema.Descriptor, _ *pg_query.String) { users = append(users, user) })
	for _, user := range users {
		d.dropDependentParts(user, dependency{isInTree: func(tree *pg_query.Node) bool {
			return d.listFieldUses(user, tree)[plan.FieldUse{TypeOID: schema.GetRowTypeOID(relation.OID), ID: int16(column.ID)}] != nil
		}})
	}
}

// mayExpandRecord reports whether tree has (record).* or a function in FROM.
func mayExpandRecord(tree *pg_query.Node) bool {
	return slices.ContainsFunc(parse.ListNodes[*pg_query.Node](tree), func(node *pg_query.Node) bool {
		return node.GetRangeFunction() != nil || node.GetAIndirection() != nil && plan.IsStar(node)
	})
}

// listPossibleFieldUsers returns the descriptors whose stored text may select a field of a record.
func (s *statement) listPossibleFieldUsers() []schema.Descriptor {
	hasSelection := func(text *string) bool { return strings.Contains(*text, ").") || strings.Contains(*text, "].") }
	return s.editor.FilterDescriptors(func(descriptor schema.Descriptor) bool {
		if namespace := s.editor.GetNamespace(schema.GetTypeNamespace(descriptor)); namespace == nil || namespace.Database != s.resolver.Database {
			return false
		}
		view, isRelation := descriptor.(*schema.Table)
		return isRelation && strings.Contains(view.Query, "(") || isRelation && hasSelection(&view.Query) ||
			slices.ContainsFunc(listStoredExpressions(descriptor), hasSelection)
	})
}

// visitFieldUses calls visit for each use in stored text of field, which belongs to the row type of relation. name is
// as in plan.Environment.OnFieldUse, and visit may change it.
func (s *statement) visitFieldUses(relation *schema.Table, field types.Field, visit func(user schema.Descriptor, name *pg_query.String)) {
	expected := plan.FieldUse{TypeOID: schema.GetRowTypeOID(relation.OID), ID: field.ID}
	for _, user := range s.listPossibleFieldUsers() {
		edited, isEdited := schema.Clone(user), false
		visitStoredTrees(edited, "", func(tree *pg_query.Node) (isChanged bool) {
			if !containsName(tree, field.Name) && !mayExpandRecord(tree) {
				return false
			}
			plan.PreserveTargetNames(tree, func() {
				for _, name := range s.listFieldUses(user, tree)[expected] {
					visit(user, name)
					isChanged = isChanged || name != nil && name.Sval != field.Name
				}
			})
			isEdited = isEdited || isChanged
			return isChanged
		})
		if isEdited {
			s.editor.Put(edited)
		}
	}
}

// listFieldUses compiles tree, which belongs to user, in s.base.
func (s *statement) listFieldUses(user schema.Descriptor, tree *pg_query.Node) map[plan.FieldUse][]*pg_query.String {
	uses, environment := map[plan.FieldUse][]*pg_query.String{}, s.newStoredEnvironment(s.base)
	environment.OnFieldUse = func(use plan.FieldUse, name *pg_query.String) { uses[use] = append(uses[use], name) }
	// Text that only an earlier release compiles has no named composite type, so errors do not matter.
	if tree.GetSelectStmt() != nil {
		_, _ = plan.Compile(environment, tree, nil)
	} else {
		scope := plan.NewScope(environment)
		if isTriggerCondition(tree) {
			scope.AddTriggerRows(getExpressionRow(user))
		} else {
			scope.AddRow(getExpressionRow(user), user.GetObject().Name)
		}
		_, _ = scope.CompileExpression(tree)
	}
	return uses
}

// checkExpandingViews rejects a change of the columns of relation that would shift those of a view.
func (s *statement) checkExpandingViews(relation *schema.Table) {
	for _, user := range s.listPossibleFieldUsers() {
		view, original := s.editor.GetTable(user.GetObject().OID), s.base.GetTable(user.GetObject().OID)
		if view == nil || original == nil || !view.HasQuery() || view.OID == relation.OID {
			continue
		}
		query := pgerror.Must(parse.ParseOne(original.Query)).Node
		if !mayExpandRecord(query) || !slices.ContainsFunc(slices.Collect(maps.Keys(s.listFieldUses(view, query))),
			func(use plan.FieldUse) bool { return use.TypeOID == schema.GetRowTypeOID(relation.OID) }) {
			continue
		}
		before := pgerror.Must(plan.Compile(s.newStoredEnvironment(s.base), query, nil))
		after, err := plan.Compile(s.newStoredEnvironment(s.editor.Catalog), pgerror.Must(parse.ParseOne(view.Query)).Node, nil)
		rejectIf(err != nil || len(after.Columns) < len(view.Columns) || !slices.EqualFunc(before.Columns[:len(view.Columns)],
			after.Columns[:len(view.Columns)], func(a, b exec.Column) bool { return a.Name == b.Name }),
			`adding a field to type "%s", which view "%s" expands,`, relation.Name, view.Name)
	}
}

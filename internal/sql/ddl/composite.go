package ddl

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/schema"
)

func (s *statement) createComposite(create *pg_query.CompositeTypeStmt) {
	s.requireUnusedTypeName(s.resolveCreationNamespace(create.Typevar.Schemaname).OID, create.Typevar.Relname)
	composite := s.startRelation(create.Typevar, schema.CompositeKind, false)
	composite.Grants = schema.NewTypeGrants()
	for _, node := range create.Coldeflist {
		s.setAttributeType(appendColumn(composite, schema.Column{Name: node.GetColumnDef().Colname}), node.GetColumnDef())
	}
	s.editor.Put(composite)
}

func (s *statement) setAttributeType(attribute *schema.Column, definition *pg_query.ColumnDef) {
	attribute.Type = s.resolveColumnType(definition.TypeName)
	checkColumnType(attribute)
	s.setCollation(attribute, definition.CollClause)
}

// resolveColumnOwner is resolveRelation for any relation, composite types included.
func (s *statement) resolveColumnOwner(name *pg_query.RangeVar) *schema.Table {
	relation, _, _ := s.resolver.ResolveRelation(name.Catalogname, name.Schemaname, name.Relname)
	if relation == nil || relation.Kind != schema.CompositeKind {
		return s.resolveRelation(name, anyKind)
	}
	return relation
}

// alterComposite implements ADD, DROP and ALTER ATTRIBUTE.
func (s *statement) alterComposite(alter *pg_query.AlterTableStmt) {
	b := s.editTable(requireOwner(s, s.resolveColumnOwner(alter.Relation)))
	if b.table.Kind != schema.CompositeKind {
		fail(pgerrcode.WrongObjectType, `"%s" is not a composite type`, b.table.Name)
	}
	for _, node := range slices.SortedStableFunc(slices.Values(alter.Cmds), func(first, second *pg_query.Node) int {
		return getCommandPhase(first.GetAlterTableCmd()) - getCommandPhase(second.GetAlterTableCmd())
	}) {
		switch command := node.GetAlterTableCmd(); command.Subtype {
		case pg_query.AlterTableType_AT_AddColumn:
			definition := command.Def.GetColumnDef()
			requireUnusedColumnName(b.table, definition.Colname)
			s.spellOutExpandingViews(b.table)
			s.setAttributeType(appendColumn(b.table, schema.Column{Name: definition.Colname}), definition)
		case pg_query.AlterTableType_AT_AlterColumnType:
			s.setAttributeType(resolveColumn(b.table, command.Name), command.Def.GetColumnDef())
		default:
			b.applyCommand(command)
		}
	}
	b.finish()
}

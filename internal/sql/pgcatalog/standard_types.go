package pgcatalog

import (
	"strconv"

	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// This file produces the views of information_schema that describe user-defined types.

// setTypeName sets prefix_catalog, prefix_schema and prefix_name.
func (s *rowSet) setTypeName(r row, prefix string, t types.Type) row {
	namespace := catalogNamespace
	if t.Definition != nil {
		namespace = t.Definition.NamespaceName
	}
	return r.set(prefix+"_catalog", s.session.CurrentDatabase(), prefix+"_schema", namespace,
		prefix+"_name", s.Catalog.GetTypeName(t))
}

func addStandardDomains(s *rowSet) {
	for _, u := range s.listDomains() {
		if s.Catalog.HasPrivilege(s.User, u, schema.Usage) {
			added := s.add("domain_default", nullIfEmpty(s.formatExpression(u.Domain.Default, false)), "dtd_identifier", "1")
			s.setTypeName(added, "domain", s.Catalog.GetDefinedType(u))
			s.setTypeName(added, "udt", u.Domain.BaseType).setDataType(u.Domain.BaseType)
			if base := u.Domain.BaseType; base.IsArray() { // Unlike the view columns, this one never says ARRAY.
				added.set("data_type", chooseValue(base.Definition != nil, "USER-DEFINED", base.Base().String()))
			}
		}
	}
}

func addDomainConstraints(s *rowSet) {
	for _, c := range s.listDomainConstraints() {
		s.setName(s.setConstraintName(s.add(), c), "domain", c.table, c.table.Name)
	}
}

func addColumnDomainUsage(s *rowSet) {
	for _, table := range s.listAccessibleTables(schema.TableKind, schema.ViewKind) {
		for _, column := range listVisibleColumns(table) {
			if column.Type.IsDomain() {
				s.setTypeName(s.addTableRow(table, "column_name", column.Name), "domain", column.Type)
			}
		}
	}
}

func addUserDefinedTypes(s *rowSet) {
	for _, composite := range s.listAccessibleTables(schema.CompositeKind) {
		s.setName(s.add(), "user_defined_type", composite, composite.Name)
	}
}

func addStandardAttributes(s *rowSet) {
	for _, composite := range s.listAccessibleTables(schema.CompositeKind) {
		for _, column := range composite.Columns {
			added := s.add("attribute_name", column.Name, "ordinal_position", column.ID,
				"dtd_identifier", strconv.Itoa(int(column.ID)))
			s.setTypeName(s.setName(added, "udt", composite, composite.Name), "attribute_udt", column.Type).setDataType(column.Type)
		}
	}
}

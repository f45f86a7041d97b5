package pgcatalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

func formatYesOrNo(condition bool) string { return chooseValue(condition, "YES", "NO") }

// listAccessibleTables returns the relations of the given kinds on which the user has a privilege.
func (s snapshot) listAccessibleTables(kinds ...schema.Kind) []*schema.Table {
	return slices.DeleteFunc(s.listTables(), func(table *schema.Table) bool {
		return !slices.Contains(kinds, table.GetSQLKind()) || s.IsOfOtherSession(s.Catalog.GetNamespace(table.Namespace)) ||
			!s.Catalog.HasPrivilege(s.User, table, schema.GetAllPrivileges(table))
	})
}

// setName sets prefix_catalog, prefix_schema and prefix_name for an object in the schema of table.
func (s *rowSet) setName(r row, prefix string, table *schema.Table, name string) row {
	return r.set(prefix+"_catalog", s.session.CurrentDatabase(), prefix+"_schema", s.getNamespaceName(table),
		prefix+"_name", name)
}

func (s *rowSet) addTableRow(table *schema.Table, namesAndValues ...any) row {
	return s.setName(s.add(namesAndValues...), "table", table, table.Name)
}

func addStandardSchemata(s *rowSet) {
	addSchema := func(name string, owner schema.OID) {
		s.add("catalog_name", s.session.CurrentDatabase(), "schema_name", name, "schema_owner", s.getRoleName(owner))
	}
	for _, name := range slices.Sorted(maps.Keys(systemNamespaceOIDs)) {
		addSchema(name, schema.RootRoleOID)
	}
	for _, namespace := range s.Catalog.ListNamespaces(s.Database) {
		if s.Catalog.HasPrivilege(s.User, namespace, schema.Usage|schema.Create) && !s.IsOfOtherSession(namespace) {
			addSchema(namespace.Name, namespace.Owner)
		}
	}
}

func addStandardTables(s *rowSet) {
	for _, table := range s.listAccessibleTables(schema.TableKind, schema.ViewKind) {
		isTable := table.Kind == schema.TableKind
		s.addTableRow(table, "table_type", chooseValue(table.IsTemporary(), "LOCAL TEMPORARY", chooseValue(isTable, "BASE TABLE", "VIEW")),
			"is_insertable_into", formatYesOrNo(isTable))
	}
}

func addStandardViews(s *rowSet) {
	for _, view := range s.listAccessibleTables(schema.ViewKind) {
		s.addTableRow(view, "view_definition", s.formatView(view.OID), "check_option", "NONE")
	}
}

func addStandardColumns(s *rowSet) {
	ownedSequences := map[[2]uint32]*schema.Sequence{}
	for _, table := range s.listTables() {
		if sequence := table.Sequence; sequence != nil {
			ownedSequences[[2]uint32{sequence.OwnerTable, uint32(sequence.OwnerColumn)}] = sequence
		}
	}
	for _, table := range s.listAccessibleTables(schema.TableKind, schema.ViewKind) {
		for _, column := range listVisibleColumns(table) {
			added := s.addTableRow(table, "column_name", column.Name, "ordinal_position", column.ID,
				"is_nullable", formatYesOrNo(!column.NotNull), "dtd_identifier",
				strconv.Itoa(int(column.ID)), "is_updatable", formatYesOrNo(table.Kind == schema.TableKind),
				"is_generated", chooseValue(column.Generated != "", "ALWAYS", "NEVER"),
				chooseValue(column.Generated != "", "generation_expression", "column_default"),
				nullIfEmpty(s.formatExpression(s.labelLiteral(getDefaultExpression(column), column.Type), false)))
			t := column.Type
			if t.IsDomain() {
				s.setTypeName(added, "domain", t).set("is_nullable", formatYesOrNo(!column.NotNull && !s.Catalog.GetDomain(t).NotNull))
				t = t.Definition.BaseType
			}
			s.setTypeName(added, "udt", t).setDataType(t)
			if sequence := ownedSequences[[2]uint32{table.OID, uint32(column.ID)}]; column.Identity != 0 &&
				sequence != nil {
				added.set("is_identity", "YES", "identity_generation",
					chooseValue(column.Identity == schema.IdentityAlways, "ALWAYS", "BY DEFAULT"))
				added.setSequence(sequence,
					"identity_start", "identity_increment", "identity_minimum", "identity_maximum", "identity_cycle")
			}
		}
	}
}

var binaryPrecisions = map[types.OID]int{
	types.Int2OID: 16, types.Int4OID: 32, types.Int8OID: 64, types.Float4OID: 24, types.Float8OID: 53,
}

func (r row) setDataType(t types.Type) {
	r.set("data_type", chooseValue(t.IsArray(), "ARRAY", t.Base().String()))
	switch length, hasLength := t.MaxLength(); {
	case t.Definition != nil:
		r.set("data_type", chooseValue(t.IsArray() && !t.IsDomain(), "ARRAY", "USER-DEFINED"))
	case t.IsBitString() && t.Modifier > 0:
		r.set("character_maximum_length", t.Modifier)
	case hasLength:
		r.set("character_maximum_length", length, "character_octet_length", 4*length)
	case t.Is(types.Text) || t.Is(types.Varchar):
		r.set("character_octet_length", 1<<30)
	case binaryPrecisions[t.OID] != 0:
		r.set("numeric_precision", binaryPrecisions[t.OID], "numeric_precision_radix", 2,
			"numeric_scale", chooseValue(t.IsInteger(), types.NewInt(0), types.Null))
	case t.Is(types.Numeric):
		r.set("numeric_precision_radix", 10)
		if precision, scale, ok := t.NumericPrecision(); ok {
			r.set("numeric_precision", precision, "numeric_scale", scale)
		}
	case t.Category() == types.DateTimeCategory || t.Is(types.Interval):
		r.set("datetime_precision", chooseValue(t.Is(types.Date), 0, min(uint16(t.Modifier), 6)))
	}
}

// setSequence takes the names of the columns for start, increment, minimum, maximum and cycle.
func (r row) setSequence(sequence *schema.Sequence, columns ...string) {
	for i, number := range []int64{sequence.Start, sequence.Increment, sequence.Minimum, sequence.Maximum} {
		r.set(columns[i], strconv.FormatInt(number, 10))
	}
	r.set(columns[4], formatYesOrNo(sequence.Cycle))
}

func addStandardSequences(s *rowSet) {
	for _, table := range s.listAccessibleTables(schema.SequenceKind) {
		if column := s.getOwnerColumn(table.Sequence); column == nil || column.Identity == 0 {
			added := s.setName(s.add(), "sequence", table, table.Name)
			added.setDataType(table.Sequence.Type)
			added.setSequence(table.Sequence,
				"start_value", "increment", "minimum_value", "maximum_value", "cycle_option")
		}
	}
}

func (s snapshot) listAccessibleConstraints(kinds ...byte) []constraint {
	return slices.DeleteFunc(s.listConstraints(s.listAccessibleTables(schema.TableKind)), func(c constraint) bool {
		return !slices.Contains(kinds, c.kind)
	})
}

func (s *rowSet) setConstraintName(r row, c constraint) row {
	return s.setName(r, "constraint", c.table, c.Name)
}

// listNotNullConstraints returns the check constraints that the standard sees in NOT NULL.
func (s snapshot) listNotNullConstraints() (checks []constraint) {
	for _, table := range s.listAccessibleTables(schema.TableKind) {
		for _, column := range listVisibleColumns(table) {
			if column.NotNull {
				check := constraint{table: table, expression: column.Name + " IS NOT NULL"}
				check.Name = fmt.Sprintf("%d_%d_%d_not_null", table.Namespace, table.OID, column.ID)
				checks = append(checks, check)
			}
		}
	}
	return checks
}

func addTableConstraints(s *rowSet) {
	for _, c := range s.listNotNullConstraints() {
		s.setConstraintName(s.addTableRow(c.table, "constraint_type", "CHECK"), c)
	}
	for _, c := range s.listAccessibleConstraints(primaryKeyConstraint, uniqueConstraint,
		foreignKeyConstraint, checkConstraint) {
		added := s.setConstraintName(s.addTableRow(c.table, "constraint_type", constraintKeywords[c.kind]), c)
		if c.kind == uniqueConstraint {
			added.set("nulls_distinct", formatYesOrNo(!c.index.NullsNotDistinct))
		} else if key := c.foreignKey; key != nil {
			added.set("is_deferrable", formatYesOrNo(key.Deferrable),
				"initially_deferred", formatYesOrNo(key.InitiallyDeferred))
		}
	}
}

func addKeyColumnUsage(s *rowSet) {
	for _, c := range s.listAccessibleConstraints(primaryKeyConstraint, uniqueConstraint, foreignKeyConstraint) {
		for i, id := range c.Columns {
			added := s.setConstraintName(s.addTableRow(c.table, "column_name", c.table.GetColumn(id).Name,
				"ordinal_position", i+1), c)
			if c.foreignKey != nil {
				added.set("position_in_unique_constraint",
					slices.Index(c.index.ListColumnIDs(), c.foreignKey.ParentColumns[i])+1)
			}
		}
	}
}

func addConstraintColumnUsage(s *rowSet) {
	for _, c := range s.listAccessibleConstraints(primaryKeyConstraint, uniqueConstraint,
		foreignKeyConstraint, checkConstraint) {
		table, columns := c.table, c.Columns
		if c.foreignKey != nil {
			table, columns = c.parent, c.foreignKey.ParentColumns
		}
		for _, id := range columns {
			s.setConstraintName(s.addTableRow(table, "column_name", table.GetColumn(id).Name), c)
		}
	}
}

func addReferentialConstraints(s *rowSet) {
	for _, c := range s.listAccessibleConstraints(foreignKeyConstraint) {
		added := s.add("match_option", chooseValue(c.foreignKey.MatchFull, "FULL", "NONE"),
			"update_rule", actionKeywords[c.foreignKey.OnUpdate], "delete_rule", actionKeywords[c.foreignKey.OnDelete])
		s.setName(s.setConstraintName(added, c), "unique_constraint", c.parent, c.index.Name)
	}
}

func addConstraintTableUsage(s *rowSet) {
	for _, c := range s.listAccessibleConstraints(primaryKeyConstraint, uniqueConstraint, foreignKeyConstraint) {
		s.setConstraintName(s.addTableRow(chooseValue(c.foreignKey != nil, c.parent, c.table)), c)
	}
}

func addViewTableUsage(s *rowSet) {
	relations := s.listAccessibleTables(schema.TableKind, schema.ViewKind)
	for _, view := range s.listAccessibleTables(schema.ViewKind) {
		for _, used := range relations {
			if slices.Contains(view.Dependencies, used.OID) {
				s.setName(s.addTableRow(used), "view", view, view.Name)
			}
		}
	}
}

func addColumnColumnUsage(s *rowSet) {
	for _, table := range s.listAccessibleTables(schema.TableKind) {
		for _, column := range table.Columns {
			for _, name := range pgerror.Must(parse.ListColumnNames(column.Generated)) {
				s.addTableRow(table, "column_name", name, "dependent_column", column.Name)
			}
		}
	}
}

func addCheckConstraints(s *rowSet) {
	for _, c := range s.listNotNullConstraints() {
		s.setConstraintName(s.add("check_clause", c.expression), c)
	}
	for _, c := range append(s.listAccessibleConstraints(checkConstraint), s.listDomainConstraints()...) {
		s.setConstraintName(s.add("check_clause", "("+s.formatExpression(c.expression, false)+")"), c)
	}
}

func addTablePrivileges(s *rowSet) {
	for _, table := range s.listAccessibleTables(schema.TableKind, schema.ViewKind) {
		for _, grant := range addOwnerGrant(table) {
			for i, name := range schema.PrivilegeNames {
				if grant.Privileges>>i&1 != 0 {
					s.addTableRow(table, "grantor", s.getRoleName(cmp.Or(grant.Grantor, table.Owner)),
						"privilege_type", name,
						"grantee", chooseValue(grant.Grantee == schema.PublicRole,
							"PUBLIC", s.getRoleName(grant.Grantee)),
						"is_grantable", formatYesOrNo(grant.Grantee == table.Owner || grant.Grantable>>i&1 != 0),
						"with_hierarchy", formatYesOrNo(name == "SELECT"))
				}
			}
		}
	}
}

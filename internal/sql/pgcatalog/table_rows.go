package pgcatalog

import (
	"fmt"
	"slices"

	"regionsql/internal/kvrow"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

func addClasses(s *rowSet) {
	for _, r := range relations {
		s.add("oid", getClusterOID(s.Catalog, r.OID), "relname", r.name,
			"relnamespace", systemNamespaceOIDs[r.namespace],
			"relnatts", len(r.Columns), "relkind", chooseValue(r.OID < firstViewOID, schema.TableKind, schema.ViewKind))
	}
	tables := s.listTables()
	// PostgreSQL implements foreign keys as triggers, and clients look for them only if relhastriggers.
	hasForeignKeys := map[schema.OID]bool{}
	for _, table := range tables {
		for _, key := range table.ForeignKeys {
			hasForeignKeys[table.OID], hasForeignKeys[key.Parent] = true, true
		}
	}
	for _, table := range tables {
		indexes, persistence := listVisibleIndexes(table), getPersistence(s.Catalog, table)
		class := s.add("oid", table.OID, "relpersistence", persistence, "relname", table.Name, "relnamespace", table.Namespace,
			"relowner", table.Owner, "relkind", table.GetSQLKind(), "relnatts", countAttributes(table),
			"relchecks", len(table.Checks), "relhasindex", len(indexes) > 0,
			"relhasrules", table.HasQuery(), "relispopulated", table.Materialization != schema.Unpopulated,
			"relhastriggers", hasForeignKeys[table.OID] || len(table.Triggers) > 0,
			"reloptions", s.listStorageOptions(table), "relacl", chooseValue(table.Kind == schema.CompositeKind, types.Null, s.listACL(table)),
			"reltype", chooseValue(table.Kind == schema.SequenceKind, 0, schema.GetRowTypeOID(table.OID)))
		if table.Kind == schema.TableKind {
			class.set("relam", heapMethodOID, "relreplident", table.GetReplicaIdentityCode(),
				"relrowsecurity", table.RowSecurity.IsEnabled, "relforcerowsecurity", table.RowSecurity.IsForced)
			class.set("reltuples", types.NewFloat(float64(float32(s.session.EstimateRowCount(table.OID)))))
			setPartitioning(class, table)
		}
		for _, index := range indexes {
			s.add("oid", index.OID, "relname", index.Name, "relnamespace", table.Namespace, "relowner", table.Owner,
				"relkind", chooseValue(table.PartitionKey != nil, "I", "i"), "relispartition", index.Inherited != 0,
				"relpersistence", persistence, "relam", chooseValue(index.IsInverted, ginMethodOID, btreeMethodOID),
				"relnatts", len(index.Columns)+len(index.Include))
		}
	}
}

// listIndexAttributes returns the key columns and the included columns of index.
func listIndexAttributes(table *schema.Table, index *schema.Index) (fields []types.Field) {
	for i, id := range append(index.ListColumnIDs(), index.Include...) {
		if column := table.GetColumn(id); column != nil {
			fields = append(fields, types.Field{Name: column.Name, Type: column.Type})
		} else {
			fields = append(fields, types.Field{Name: "expr", Type: index.Columns[i].Type})
		}
	}
	return fields
}

// countAttributes returns the number of the last visible column.
func countAttributes(table *schema.Table) int {
	for _, column := range slices.Backward(table.Columns) {
		if !column.Hidden {
			return int(column.ID)
		}
	}
	return 0
}

func addAttributes(s *rowSet) {
	addAttribute := func(oid schema.OID, number int, name string, t types.Type) row {
		return s.add("attrelid", oid, "attnum", number, "attname", name, "atttypid", t.GetCatalogOID(),
			"atttypmod", getCatalogModifier(t),
			"attlen", t.Size(), "attndims", chooseValue(t.IsArray(), 1, 0), "attcollation", getCollation(t),
			"attbyval", isPassedByValue(t), "attalign", getAlignment(t), "attstorage", getStorage(t))
	}
	addFields := func(oid schema.OID, fields []types.Field) {
		for i, field := range fields {
			addAttribute(oid, i+1, field.Name, field.Type)
		}
	}
	for _, r := range relations {
		addFields(getClusterOID(s.Catalog, r.OID), r.Columns)
	}
	for _, table := range s.listTables() {
		options := s.listFirstColumnOptions(table)
		for number := 1; number <= countAttributes(table); number++ {
			column := table.GetColumn(kvrow.ColumnID(number))
			if column == nil || column.Hidden { // pg_dump requires consecutive numbers.
				s.add("attrelid", table.OID, "attnum", number,
					"attname", fmt.Sprintf("........pg.dropped.%d........", number), "attisdropped", true)
				continue
			}
			addAttribute(table.OID, int(column.ID), column.Name, column.Type).set("attnotnull", column.NotNull,
				"atthasdef", s.getAttributeDefault(table, *column) != "", "attidentity", column.Identity,
				"attcollation", getColumnCollation(column),
				"attgenerated", chooseValue(column.Generated != "", "s", ""), "attoptions", options,
				"attislocal", table.PartitionBound == nil, "attinhcount", chooseValue(table.PartitionBound == nil, 0, 1))
			options = nil
		}
		for _, index := range listVisibleIndexes(table) {
			addFields(index.OID, listIndexAttributes(table, index))
		}
	}
}

// visitColumnDefaults numbers the defaults, which have no stored OID, in the order of their columns.
func (s snapshot) visitColumnDefaults(
	visit func(oid schema.OID, table *schema.Table, column kvrow.ColumnID, expression string),
) {
	oid := schema.FirstUserOID
	for _, table := range s.listTables() {
		for _, column := range listVisibleColumns(table) {
			if expression := s.getAttributeDefault(table, column); expression != "" {
				visit(oid, table, column.ID, expression)
				oid++
			}
		}
	}
}

func addColumnDefaults(s *rowSet) {
	s.visitColumnDefaults(func(oid schema.OID, table *schema.Table, column kvrow.ColumnID, expression string) {
		s.add("oid", oid, "adrelid", table.OID, "adnum", column,
			"adbin", s.labelLiteral(expression, table.GetColumn(column).Type))
	})
}

func addIndexes(s *rowSet) {
	for _, table := range s.listTables() {
		for _, index := range listVisibleIndexes(table) {
			var options []int
			var classes []schema.OID
			var expressions string
			attributes := listIndexAttributes(table, index)
			for i, column := range index.Columns {
				classes = append(classes, index.FindOperatorClass(i, attributes[i].Type).OID)
				options = append(options, chooseValue(column.Descending, 1, 0)|chooseValue(column.NullsFirst, 2, 0))
				expressions += chooseValue(expressions != "" && column.Expression != "", ", ", "") + column.Expression
			}
			keys := attributes[:len(index.Columns)]
			s.add("indexrelid", index.OID, "indrelid", table.OID, "indnatts", len(attributes), "indnkeyatts", len(keys),
				"indisunique", index.Unique, "indnullsnotdistinct", index.NullsNotDistinct,
				"indisvalid", s.Catalog.IsIndexComplete(table, index.OID),
				"indisprimary", index == table.PrimaryIndex(), "indisreplident", index.IsReplicaIdentity,
				"indkey", toVector(append(index.ListColumnIDs(), index.Include...)), "indoption", toVector(options),
				"indcollation", toVector(mapSlice(keys, func(key types.Field) schema.OID {
					return getCollation(key.Type)
				})),
				"indclass", toVector(classes),
				"indexprs", nullIfEmpty(expressions), "indpred", nullIfEmpty(index.Predicate))
		}
	}
}

func addConstraints(s *rowSet) {
	s.addTriggerConstraints()
	for _, c := range s.listDomainConstraints() {
		s.add("oid", c.OID, "conname", c.Name, "connamespace", c.table.Namespace, "contype", c.kind, "contypid", c.table.OID,
			"convalidated", !c.NotValid, "conbin", c.expression, "confupdtype", " ", "confdeltype", " ", "confmatchtype", " ")
	}
	for _, c := range s.listConstraints(s.listTables()) {
		added := s.add("oid", c.OID, "conname", c.Name, "connamespace", c.table.Namespace, "contype", c.kind,
			"conrelid", c.table.OID, "convalidated", !c.NotValid, "connoinherit", c.kind != checkConstraint,
			"conkey", c.Columns, "conbin", nullIfEmpty(c.expression), "confupdtype", " ", "confdeltype", " ",
			"confmatchtype", " ")
		if s.setInheritance(added, c); c.index != nil {
			added.set("conindid", c.index.OID)
		}
		if key := c.foreignKey; key != nil {
			added.set("confrelid", key.Parent, "confkey", key.ParentColumns, "confupdtype", key.OnUpdate,
				"confdeltype", key.OnDelete, "confmatchtype", chooseValue(key.MatchFull, "f", "s"),
				"condeferrable", key.Deferrable, "condeferred", key.InitiallyDeferred)
		}
	}
}

func addSequences(s *rowSet) {
	for _, table := range s.listTables() {
		if sequence := table.Sequence; sequence != nil {
			s.add("seqrelid", table.OID, "seqtypid", sequence.Type.OID, "seqstart", sequence.Start,
				"seqincrement", sequence.Increment, "seqmax", sequence.Maximum, "seqmin", sequence.Minimum,
				"seqcache", max(sequence.Cache, 1), "seqcycle", sequence.Cycle)
		}
	}
}

// addViewRules gives each view a rule that has the view's OID.
func addViewRules(s *rowSet) {
	for _, table := range s.listTables() {
		if table.HasQuery() {
			s.add("oid", table.OID, "ev_class", table.OID)
		}
	}
}

// addDependencies lists the dependencies on relations, from which pg_dump derives its order.
func addDependencies(s *rowSet) {
	const normal, automatic, internal = "n", "a", "i"
	s.addTypeDependencies()
	s.addRoutineDependencies()
	s.addExtensionMembers()
	s.addTriggerDependencies()
	environment := s.newViewEnvironment()
	addDependency := func(catalog string, oid, referenced schema.OID, column kvrow.ColumnID, kind string) {
		s.add("classid", getCatalogOID(catalog), "objid", oid, "refclassid", getCatalogOID("pg_class"),
			"refobjid", referenced, "refobjsubid", column, "deptype", kind)
	}
	for _, table := range s.listTables() {
		switch table.GetSQLKind() {
		case schema.SequenceKind:
			if column := s.getOwnerColumn(table.Sequence); column != nil {
				isIdentity := column.Identity != 0 && slices.Contains(schema.ListDefaultSequences(column.Default), table.OID)
				addDependency("pg_class", table.OID, table.Sequence.OwnerTable, column.ID,
					chooseValue(isIdentity, internal, automatic))
			}
		case schema.ViewKind, schema.MaterializedViewKind:
			s.addNormalDependency("pg_class", table.OID, "pg_namespace", table.Namespace) // pg_dump orders refreshes from this row.
			addDependency("pg_rewrite", table.OID, table.OID, 0, internal)
			for _, referenced := range schema.ListDefaultSequences(table.Query) {
				if !slices.Contains(table.Dependencies, referenced) { // It is an index.
					addDependency("pg_rewrite", table.OID, referenced, 0, normal)
				}
			}
			for _, referenced := range table.Dependencies {
				addDependency("pg_rewrite", table.OID, referenced, 0, normal)
				if plan.NeedsPrimaryKey(environment, table, referenced) {
					s.add("classid", getCatalogOID("pg_rewrite"), "objid", table.OID, "deptype", normal,
						"refclassid", getCatalogOID("pg_constraint"),
						"refobjid", s.Catalog.GetTable(referenced).PrimaryIndex().ConstraintOID)
				}
			}
		default:
			if target := s.findColocationTarget(table); target != nil {
				addDependency("pg_class", table.OID, target.OID, 0, normal)
			}
			for _, check := range table.Checks {
				s.addRelationDependencies("pg_constraint", check.OID, check.Expression)
			}
		}
	}
	for _, c := range s.listConstraints(s.listTables()) {
		if c.foreignKey != nil {
			addDependency("pg_constraint", c.OID, c.index.OID, 0, normal)
			for i, column := range c.Columns {
				addDependency("pg_constraint", c.OID, c.table.OID, column, automatic)
				addDependency("pg_constraint", c.OID, c.parent.OID, c.foreignKey.ParentColumns[i], normal)
			}
		} else if c.index != nil {
			s.add("classid", getCatalogOID("pg_class"), "objid", c.index.OID, "deptype", internal,
				"refclassid", getCatalogOID("pg_constraint"), "refobjid", c.OID)
			for _, column := range c.Columns {
				addDependency("pg_constraint", c.OID, c.table.OID, column, automatic)
			}
		}
	}
	s.visitColumnDefaults(func(oid schema.OID, table *schema.Table, column kvrow.ColumnID, expression string) {
		addDependency("pg_attrdef", oid, table.OID, column, automatic)
		for _, literal := range regclassLiteral.FindAllString(expression, -1) {
			if referenced, ok := s.resolveRegclassLiteral(literal); ok {
				addDependency("pg_attrdef", oid, referenced, 0, normal)
			}
		}
	})
}

func (s *rowSet) addDescription(catalog string, oid schema.OID, comment string, namesAndValues ...any) {
	if comment != "" {
		s.add("classoid", getCatalogOID(catalog), "objoid", oid, "description", comment).set(namesAndValues...)
	}
}

func addDescriptions(s *rowSet) {
	s.visitTriggers(func(_ *schema.Table, t *schema.Trigger) {
		if s.addDescription("pg_trigger", t.OID, t.Comment); t.Constraint != nil {
			s.addDescription("pg_constraint", t.Constraint.OID, t.Constraint.Comment)
		}
	})
	addReplicationDescriptions(s)
	for _, routine := range s.listRoutines() {
		s.addDescription("pg_proc", routine.OID, routine.Comment)
	}
	for _, extension := range s.getDatabase().Extensions {
		s.addDescription("pg_extension", extension.OID, extension.Comment)
	}
	for _, configuration := range s.Catalog.ListSearchConfigurations(s.Database) {
		s.addDescription("pg_ts_config", configuration.OID, configuration.Comment)
	}
	for _, userType := range s.Catalog.ListUserTypes(s.Database) {
		s.addDescription("pg_type", userType.OID, userType.Comment)
	}
	for _, namespace := range s.Catalog.ListNamespaces(s.Database) {
		s.addDescription("pg_namespace", namespace.OID, namespace.Comment)
	}
	for _, table := range s.listTables() {
		if table.Kind == schema.CompositeKind {
			s.addDescription("pg_type", schema.GetRowTypeOID(table.OID), table.Comment)
		} else {
			s.addDescription("pg_class", table.OID, table.Comment)
		}
		for _, column := range listVisibleColumns(table) {
			s.addDescription("pg_class", table.OID, column.Comment, "objsubid", column.ID)
		}
		for _, index := range listVisibleIndexes(table) {
			s.addDescription("pg_class", index.OID, index.Comment)
		}
	}
	for _, c := range append(s.listConstraints(s.listTables()), s.listDomainConstraints()...) {
		s.addDescription("pg_constraint", c.OID, c.Comment)
	}
}

// getPersistence returns pg_class.relpersistence. A sequence has that of its owner, as in PostgreSQL.
func getPersistence(catalog *schema.Catalog, table *schema.Table) string {
	if table.IsTemporary() {
		return "t"
	} else if table.Sequence != nil && table.Sequence.OwnerTable != 0 {
		table = catalog.GetTable(table.Sequence.OwnerTable)
	}
	return chooseValue(table != nil && table.IsUnlogged, "u", "p")
}

package ddl

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// tableBuilder accumulates the clauses of one CREATE TABLE, ALTER TABLE or CREATE INDEX.
type tableBuilder struct {
	*statement
	// original is nil for a new table. table is a private copy until finish.
	original, table *schema.Table
	// change collects what the existing rows need.
	change schema.Change
	// validatedNames has the constraints of VALIDATE CONSTRAINT.
	validatedNames []string
	// fillDefaults has the default with which each column of change.Fill was added.
	fillDefaults map[kvrow.ColumnID]string
	// generations has the expression of each new generated column.
	generations map[kvrow.ColumnID]*pg_query.Node
	// constraintNames is valid during addConstraints, which frees no name.
	constraintNames nameGenerator
	// needsRewrite means that all indexes are built anew.
	needsRewrite bool
	// needsOneTransaction means that concurrent writers could not reproduce the conversions or the defaults.
	needsOneTransaction bool
}

func (s *statement) editTable(original *schema.Table) *tableBuilder {
	return &tableBuilder{statement: s, original: original, table: schema.Clone(original),
		fillDefaults: map[kvrow.ColumnID]string{}, generations: map[kvrow.ColumnID]*pg_query.Node{},
		change: schema.Change{Conversions: map[kvrow.ColumnID]string{}, Sequences: map[kvrow.ColumnID]*schema.Table{}}}
}

// buildTable returns the builder of a table from startRelation, which foreign keys can then name.
func (s *statement) buildTable(created *schema.Table) *tableBuilder {
	s.editor.Put(schema.Clone(created))
	created.Indexes = []schema.Index{{Hidden: true}}
	return &tableBuilder{statement: s, table: created, generations: map[kvrow.ColumnID]*pg_query.Node{}}
}

// finish completes the descriptor, puts it into the catalog and plans the pass over its rows.
func (b *tableBuilder) finish() {
	if b.table.Kind == schema.CompositeKind {
		b.editor.Put(b.table)
		return
	}
	if primary := b.table.PrimaryIndex(); len(primary.Columns) == 0 {
		rowID := appendColumn(b.table, schema.Column{Name: "rowid", Type: types.UUID, NotNull: true, Hidden: true})
		primary.OID, primary.Name, primary.Unique = b.allocateOID(), b.table.Name+"_rowid", true
		primary.Columns = []schema.IndexColumn{{Column: rowID.ID}}
		b.change.Fill = append(b.change.Fill, rowID.ID)
	}
	if b.table.PartitionKey != nil {
		b.checkPartitionKey()
	}
	b.assignStorage(b.table, b.needsRewrite)
	b.recordKeyEncoding()
	if b.needsRewrite && b.IsImplicit {
		b.table.CopiedStorageID = b.table.PrimaryIndex().StorageID
	}
	// PostgreSQL evaluates CHECK constraints in this order.
	slices.SortFunc(b.table.Checks, func(first, second schema.Check) int {
		return cmp.Compare(first.Name, second.Name)
	})
	if !b.table.HasQuery() {
		setDefaultDependencies(b.table)
	}
	if slices.ContainsFunc(b.table.Parameters, schema.IsExpiryParameter) {
		rejectIf(b.table.HasQuery() || b.table.IsTemporary(), "row expiry in a materialized view or a temporary table")
		pgerror.Must(b.table.ResolveExpiry(b.table.GetOwnExpiryParameters()))
	}
	b.applyRegionFrom()
	b.checkRegionOfChildren()
	b.addCrossRegionNotices()
	b.editor.Put(b.table)
	if b.original != nil {
		b.planRowWork()
	}
}

// assignStorage gives empty storage to the new indexes of target, or to all of them. An index keeps
// its keyspace, and with it its ranges and its colocation.
func (s *statement) assignStorage(target *schema.Table, replacesAll bool) {
	for i := range target.Indexes {
		if index := &target.Indexes[i]; replacesAll || index.StorageID == 0 {
			index.StorageID = s.allocateOID()
			index.MarkUpToDate()
			if index.Keyspace = cmp.Or(index.Keyspace, index.StorageID); target.IsTemporary() {
				index.StorageID += schema.TemporaryStorageOffset
			}
		}
	}
}

func setDefaultDependencies(target *schema.Table) {
	var sequences []schema.OID
	for _, column := range target.Columns {
		sequences = append(sequences, schema.ListDefaultSequences(column.Default)...)
	}
	target.Dependencies = slices.Compact(slices.Sorted(slices.Values(sequences)))
}

// getTable returns the current version of the table oid, which may be the one being built.
func (b *tableBuilder) getTable(oid schema.OID) *schema.Table {
	if oid == b.table.OID {
		return b.table
	}
	return b.editor.GetTable(oid)
}

// listReferences returns the foreign keys that refer to the table being built.
func (b *tableBuilder) listReferences() []schema.Reference {
	references := slices.DeleteFunc(b.editor.ListReferences(b.table.OID), func(r schema.Reference) bool {
		return r.Child.OID == b.table.OID
	})
	for _, key := range b.table.ForeignKeys {
		if key.Parent == b.table.OID {
			references = append(references, schema.Reference{Child: b.table, ForeignKey: key})
		}
	}
	return references
}

func (b *tableBuilder) isRelationNameUsed(name string) bool {
	owner := b.findNameOwner(b.table.Namespace, name)
	return owner != nil && owner.OID != b.table.OID || name == b.table.Name || b.table.FindIndex(name) != nil
}

// findConstraint returns the CHECK, FOREIGN KEY or trigger constraint name, or else the index of the PRIMARY
// KEY or UNIQUE constraint name.
func findConstraint(owner *schema.Table, name string) (*schema.Constraint, *schema.Index) {
	if i := slices.IndexFunc(owner.Checks, func(c schema.Check) bool { return c.Name == name }); i >= 0 {
		return &owner.Checks[i].Constraint, nil
	}
	if i := slices.IndexFunc(owner.ForeignKeys, func(k schema.ForeignKey) bool { return k.Name == name }); i >= 0 {
		return &owner.ForeignKeys[i].Constraint, nil
	}
	if trigger := owner.FindConstraintTrigger(name); trigger != nil {
		return &trigger.Constraint.Constraint, nil
	}
	if index := owner.FindIndex(name); index != nil && index.ConstraintOID != 0 {
		return nil, index
	}
	return nil, nil
}

func (b *tableBuilder) isConstraintNameUsed(name string) bool {
	constraint, index := findConstraint(b.table, name)
	return constraint != nil || index != nil
}

func (b *tableBuilder) listColumnNames(ids []kvrow.ColumnID) []string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = b.table.GetColumn(id).Name
	}
	return names
}

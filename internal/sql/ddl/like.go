package ddl

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
)

// The bits of TableLikeClause.Options.
const (
	likeComments = 1 << iota
	_
	likeConstraints
	likeDefaults
	likeGenerated
	likeIdentity
	likeIndexes
)

// copyDefinition implements LIKE. Like every storage parameter, the locality is not copied.
func (b *tableBuilder) copyDefinition(like *pg_query.TableLikeClause) {
	source := schema.Clone(b.resolveColumnOwner(like.Relation))
	rejectIf(source.OID == b.table.OID, "LIKE on the table being created")
	if source.Kind == schema.CompositeKind {
		b.requirePrivilege(source, schema.Usage)
	} else {
		b.requirePrivilege(source, schema.Select)
	}
	if like.Options&likeComments == 0 {
		clearComments(source)
	}
	ids := map[kvrow.ColumnID]kvrow.ColumnID{}
	for _, column := range source.Columns {
		if !column.Hidden {
			ids[column.ID] = b.copyColumn(&column, like.Options).ID
		}
	}
	defer func(previous bool) { b.Environment.HasBoundCalls = previous }(b.Environment.HasBoundCalls)
	b.Environment.HasBoundCalls = true
	for _, check := range source.Checks {
		if like.Options&likeConstraints != 0 && !check.IsPartitionBound {
			b.requireUnusedConstraintName(check.Name)
			b.addCheck(&pg_query.Constraint{Conname: check.Name, RawExpr: parseExpression(check.Expression)})
			b.table.Checks[len(b.table.Checks)-1].Comment = check.Comment
		}
	}
	for i, index := range source.Indexes {
		if like.Options&likeIndexes != 0 && !index.Hidden {
			b.copyIndex(index, i == 0, ids)
		}
	}
}

func clearComments(source *schema.Table) {
	for i := range source.Columns {
		source.Columns[i].Comment = ""
	}
	for i := range source.Checks {
		source.Checks[i].Comment = ""
	}
	for i := range source.Indexes {
		source.Indexes[i].Comment = ""
	}
}

func (b *tableBuilder) copyColumn(source *schema.Column, options uint32) *schema.Column {
	column := appendColumn(b.table, schema.Column{
		Name: source.Name, Type: b.requireTypeUsage(source.Type), NotNull: source.NotNull, Collation: source.Collation,
	})
	column.Comment = source.Comment
	if options&likeGenerated != 0 {
		column.Generated = source.Generated
	}
	if options&likeDefaults != 0 && source.Identity == 0 {
		column.Default = source.Default
	}
	if options&likeIdentity != 0 && source.Identity != 0 {
		column.Identity = source.Identity
		b.addOwnedSequence(column, nil)
		updateDescriptor(b.statement, b.findOwnedSequence(column), func(t *schema.Table) {
			copied := *b.editor.GetTable(schema.ListDefaultSequences(source.Default)[0]).Sequence
			copied.StateID = t.Sequence.StateID
			copied.Restart = copied.Start
			copied.OwnerTable = b.table.OID
			copied.OwnerColumn = column.ID
			t.Sequence = &copied
		})
	}
	return column
}

// copyIndex adds index, a private copy, after translating its columns through ids.
func (b *tableBuilder) copyIndex(index schema.Index, isPrimary bool, ids map[kvrow.ColumnID]kvrow.ColumnID) {
	copied := schema.Index{Columns: index.Columns, Unique: index.Unique, NullsNotDistinct: index.NullsNotDistinct, IsInverted: index.IsInverted,
		Predicate: index.Predicate, Comment: index.Comment}
	for i, part := range index.Columns {
		copied.Columns[i].Column = ids[part.Column]
	}
	for _, id := range index.Include {
		copied.Include = append(copied.Include, ids[id])
	}
	if index.ConstraintOID == 0 {
		b.addIndex(copied, "idx")
		return
	}
	copied.ConstraintOID = b.allocateOID()
	if isPrimary {
		b.setPrimaryKey(copied)
	} else {
		b.addIndex(copied, "key")
	}
}

package pgcatalog

import (
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
)

// snapshot is the schema as one statement sees it.
type snapshot struct {
	*schema.Resolver
	session builtin.Session
	// keepsRandomUUIDNames disables respellRandomUUIDCalls while one view is formatted.
	keepsRandomUUIDNames bool
	// txn is set only in a rowSet.
	txn kv.Txn
}

// getSnapshot makes the transaction depend on the whole catalog.
func getSnapshot(c *builtin.Context) snapshot {
	s := getUnrecordedSnapshot(c)
	s.RecordUse(0)
	return s
}

func getUnrecordedSnapshot(c *builtin.Context) snapshot {
	return snapshot{Resolver: c.Catalog.(*schema.Resolver), session: c.Session}
}

func (s snapshot) listTables() []*schema.Table { return s.Catalog.ListTables(s.Database) }

func (s snapshot) getNamespaceName(table *schema.Table) string {
	return s.Catalog.GetNamespace(table.Namespace).Name
}

func listVisibleColumns(table *schema.Table) []schema.Column {
	return slices.DeleteFunc(slices.Clone(table.Columns), func(column schema.Column) bool { return column.Hidden })
}

func listVisibleIndexes(table *schema.Table) (indexes []*schema.Index) {
	for i := range table.Indexes {
		if !table.Indexes[i].Hidden {
			indexes = append(indexes, &table.Indexes[i])
		}
	}
	return indexes
}

// getDefaultExpression returns what pg_attrdef holds for column, or "".
func getDefaultExpression(column schema.Column) string {
	return chooseValue(column.Identity != 0, "", column.Default+column.Generated)
}

// The values of pg_constraint.contype.
const (
	primaryKeyConstraint byte = 'p'
	uniqueConstraint     byte = 'u'
	checkConstraint      byte = 'c'
	foreignKeyConstraint byte = 'f'
)

var constraintKeywords = map[byte]string{
	primaryKeyConstraint: "PRIMARY KEY", uniqueConstraint: "UNIQUE", checkConstraint: "CHECK",
	foreignKeyConstraint: "FOREIGN KEY",
}

// constraint is a constraint of any kind.
type constraint struct {
	schema.Constraint
	kind  byte
	table *schema.Table
	// index implements a key. For a foreign key it is the referenced index of parent.
	index      *schema.Index
	parent     *schema.Table
	foreignKey *schema.ForeignKey
	expression string
}

func (s snapshot) listConstraints(tables []*schema.Table) (constraints []constraint) {
	for _, table := range tables {
		for _, index := range listVisibleIndexes(table) {
			if index.ConstraintOID != 0 {
				constraints = append(constraints, constraint{
					Constraint: schema.Constraint{
						OID: index.ConstraintOID, Name: index.Name, Columns: index.ListColumnIDs(),
						Comment: index.ConstraintComment,
					},
					kind:  chooseValue(index == table.PrimaryIndex(), primaryKeyConstraint, uniqueConstraint),
					table: table, index: index,
				})
			}
		}
		for _, check := range table.Checks {
			if check.IsPartitionBound {
				continue
			}
			constraints = append(constraints, constraint{
				Constraint: check.Constraint, kind: checkConstraint, table: table, expression: check.Expression,
			})
		}
		for _, key := range table.ForeignKeys {
			parent := s.Catalog.GetTable(key.Parent)
			constraints = append(constraints,
				constraint{Constraint: key.Constraint, kind: foreignKeyConstraint, table: table,
					index:  &parent.Indexes[max(parent.FindUniqueIndex(key.ParentColumns), 0)],
					parent: parent, foreignKey: &key})
		}
	}
	return constraints
}

func (s snapshot) findConstraint(oid schema.OID) (constraint, bool) {
	for _, candidate := range s.listConstraints(s.Catalog.FilterTables(func(table *schema.Table) bool {
		return slices.ContainsFunc(table.Indexes, func(index schema.Index) bool {
			return index.ConstraintOID == oid
		}) ||
			slices.ContainsFunc(table.Checks, func(check schema.Check) bool { return check.OID == oid }) ||
			slices.ContainsFunc(table.ForeignKeys, func(key schema.ForeignKey) bool { return key.OID == oid })
	})) {
		if candidate.OID == oid {
			return candidate, true
		}
	}
	for _, candidate := range s.listDomainConstraints() {
		if candidate.OID == oid {
			return candidate, true
		}
	}
	return constraint{}, false
}

// getOwnerColumn returns the column that owns sequence, or nil.
func (s snapshot) getOwnerColumn(sequence *schema.Sequence) *schema.Column {
	if owner := s.Catalog.GetTable(sequence.OwnerTable); owner != nil {
		return owner.GetColumn(sequence.OwnerColumn)
	}
	return nil
}

package schema

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/types"
)

// Kind is pg_class.relkind.
type Kind byte

// The kinds of relation.
const (
	TableKind    Kind = 'r'
	ViewKind     Kind = 'v'
	SequenceKind Kind = 'S'
	// CompositeKind is a composite type, which has only columns.
	CompositeKind Kind = 'c'
)

// String returns the noun that messages use.
func (k Kind) String() string {
	switch k {
	case ViewKind:
		return "view"
	case MaterializedViewKind:
		return "materialized view"
	case SequenceKind:
		return "sequence"
	case CompositeKind:
		return "type"
	}
	return "table"
}

// Table is a relation: a table, a view or a sequence. A row in memory is a []types.Value that is
// parallel to Columns; a position in it is an ordinal. Expressions are stored as SQL text over the
// current column names.
type Table struct {
	Object
	Namespace OID
	Kind      Kind
	// Columns is ordered by ID. Dropped columns are absent.
	Columns      []Column
	NextColumnID kvrow.ColumnID
	// Indexes starts with the primary index. It is empty for a view or a sequence.
	Indexes     []Index      `json:",omitempty"`
	Checks      []Check      `json:",omitempty"`
	ForeignKeys []ForeignKey `json:",omitempty"`
	// Triggers is ordered by name.
	Triggers []*Trigger `json:",omitempty"`
	// PartitionKey is set for a partitioned table, and PartitionBound for a partition.
	PartitionKey   *PartitionKey   `json:",omitempty"`
	PartitionBound *PartitionBound `json:",omitempty"`
	Locality       Locality        `json:",omitzero"`
	// Parameters are the storage parameters as the user wrote them: pg_class.reloptions.
	Parameters []Parameter `json:",omitempty"`
	// Dependencies are the relations that a view's query or a table's defaults name.
	Dependencies []OID `json:",omitempty"`
	// Query is a view's SELECT, with schema-qualified relation names. Its output matches Columns by position.
	Query    string    `json:",omitempty"`
	Sequence *Sequence `json:",omitempty"`
	// Materialization is set if the relation is a table that stores the result of Query.
	Materialization Materialization `json:",omitempty" version:"5"`
	OnCommit        OnCommit        `json:",omitempty" version:"5"`
	// IsUnlogged only keeps the table out of change feeds.
	IsUnlogged bool `json:",omitzero" version:"6"`
	// Change is the online schema change in progress. Readers ignore it.
	Change *Change `json:",omitempty"`
	// Publications lists those that name the table.
	Publications    []PublicationEntry `json:",omitempty"`
	ReplicaIdentity ReplicaIdentity    `json:",omitempty"`
	// PreviousKeyEncodings has an element for each rewrite that has changed the encoding of the primary key.
	PreviousKeyEncodings []KeyEncoding `json:",omitzero" version:"6"`
	// LastTruncation and CopiedStorageID tell a decoder why the primary index has new storage. The latter is from the last
	// rewrite that was the only statement of its transaction.
	LastTruncation  Truncation  `json:",omitzero"`
	CopiedStorageID uint32      `json:",omitempty"`
	RepairState     RepairState `json:"Damage,omitzero"`
}

// MaxColumnID bounds the columns of a table, dropped ones included, as in PostgreSQL.
const MaxColumnID = 1600

// Parameter is one storage parameter.
type Parameter struct{ Name, Value string }

// Identity is pg_attribute.attidentity, or 0.
type Identity byte

// The kinds of identity column.
const (
	IdentityAlways    Identity = 'a'
	IdentityByDefault Identity = 'd'
)

// Column is one column of a relation.
type Column struct {
	// ID is also pg_attribute.attnum.
	ID      kvrow.ColumnID
	Name    string
	Type    types.Type
	NotNull bool `json:",omitempty"`
	// Collation is the name of the collation. If it is empty, the column has that of its type.
	Collation string `json:",omitempty"`
	// Hidden marks a column that SQL cannot name and that * omits, such as the key of a table
	// without a primary key.
	Hidden bool `json:",omitempty"`
	// Default is the DEFAULT expression. An identity column has a call of nextval here.
	Default  string   `json:",omitempty"`
	Identity Identity `json:",omitempty"`
	// Generated is the expression of GENERATED ALWAYS AS (...) STORED.
	Generated string `json:",omitempty"`
	// Missing, if set, is a row whose only field is the value in rows older than the column.
	Missing kvrow.Row `json:",omitempty"`
	Comment string    `json:",omitempty"`
}

// LocalityKind is the value of the storage parameter locality.
type LocalityKind string

// The localities.
const (
	Global        LocalityKind = "global"
	Regional      LocalityKind = "regional"
	RegionalByRow LocalityKind = "regional_by_row"
)

// Locality says where the entries of all indexes of a table are homed.
type Locality struct {
	Kind LocalityKind
	// Partition is the table's partition. For RegionalByRow only its Class counts.
	Partition kvkey.Partition
	// RegionColumn, for RegionalByRow, is the NOT NULL text column that names each row's home.
	RegionColumn kvrow.ColumnID `json:",omitempty"`
}

// IsUnreplicated reports whether t is a table with read_replicas = 0.
func (t *Table) IsUnreplicated() bool {
	return t.Kind == TableKind && t.Locality.Kind != Global && t.Locality.Partition.Class == 0
}

// Index is a primary or secondary index.
type Index struct {
	OID  OID
	Name string
	// Keyspace and StorageID form the key prefix. A StorageID is never reused.
	Keyspace, StorageID uint32
	// Columns are as declared. Package table derives the columns of the stored key from them.
	Columns []IndexColumn
	Include []kvrow.ColumnID `json:",omitempty"`
	// Unique holds across all regions, whether or not Columns has the region column.
	Unique           bool `json:",omitempty"`
	NullsNotDistinct bool `json:",omitempty"`
	// IsInverted marks a GIN index, which has an entry for each token of a row. See package inverted.
	IsInverted bool `json:",omitempty"`
	// Predicate is the WHERE clause of a partial index.
	Predicate string `json:",omitempty"`
	// EvaluationVersion is the CurrentEvaluationVersion of the release that evaluated the expressions and Predicate.
	EvaluationVersion int `json:",omitempty"`
	// UpgradedHomes has the homes in which the entries of an outdated index already have CurrentEvaluationVersion.
	UpgradedHomes []clusterid.RegionID `json:",omitempty"`
	// ConstraintOID is set if the index implements a PRIMARY KEY or UNIQUE constraint of the same name.
	ConstraintOID     OID  `json:",omitempty"`
	IsReplicaIdentity bool `json:",omitempty"`
	// Inherited, in a partition, is the index of its parent that this one stands for, or zero.
	Inherited OID `json:",omitempty"`
	// Hidden marks the primary index of a table without a primary key.
	Hidden            bool   `json:",omitempty"`
	Comment           string `json:",omitempty"`
	ConstraintComment string `json:",omitempty"`
}

// IndexColumn is a table column, or an Expression of Type if Column is zero.
type IndexColumn struct {
	Column     kvrow.ColumnID `json:",omitempty"`
	Expression string         `json:",omitempty"`
	Type       types.Type     `json:",omitzero"`
	Descending bool           `json:",omitempty"`
	NullsFirst bool           `json:",omitempty"`
	// OperatorClass is empty for the default of the column's type.
	OperatorClass string `json:",omitempty"`
}

// Constraint holds what CHECK and FOREIGN KEY constraints have in common.
type Constraint struct {
	OID  OID
	Name string
	// Columns are the constrained columns: pg_constraint.conkey.
	Columns []kvrow.ColumnID
	// Inherited is as in Index.
	Inherited OID `json:",omitempty"`
	// NotValid means that rows older than the constraint may violate it.
	NotValid bool   `json:",omitempty"`
	Comment  string `json:",omitempty"`
}

// Check is a CHECK constraint.
type Check struct {
	Constraint
	Expression string
	// IsPartitionBound marks the check of a partition's bounds, which has no name and is in no catalog.
	IsPartitionBound bool `json:",omitempty"`
}

// Action is a referential action, as in pg_constraint.confdeltype.
type Action byte

// The referential actions.
const (
	NoAction   Action = 'a'
	Restrict   Action = 'r'
	Cascade    Action = 'c'
	SetNull    Action = 'n'
	SetDefault Action = 'd'
)

// ChangesChildren reports whether a deletes or updates the referencing rows.
func (a Action) ChangesChildren() bool { return a != NoAction && a != Restrict }

// ForeignKey is a FOREIGN KEY constraint. Parent has a unique index on exactly ParentColumns.
type ForeignKey struct {
	Constraint
	Parent                        OID
	ParentColumns                 []kvrow.ColumnID
	OnUpdate, OnDelete            Action
	MatchFull                     bool `json:",omitempty"`
	Deferrable, InitiallyDeferred bool `json:",omitempty"`
	// SharedRegion is set if the key also requires each child to be in its parent's region.
	SharedRegion SharedRegion `json:",omitzero"`
}

// SharedRegion holds the region columns of the two tables of a foreign key.
type SharedRegion struct {
	Column, ParentColumn kvrow.ColumnID
	// MayHaveOrphans is set before a subscription commits a child without its parent, and until the next validation. Every
	// writer then moves the children of a new parent key out of the other regions.
	MayHaveOrphans bool `json:",omitzero" version:"6"`
}

// SharesRegion reports whether each child must be in its parent's region.
func (k *ForeignKey) SharesRegion() bool { return k.SharedRegion != SharedRegion{} }

// ListMatchedColumns returns the columns in which a child equals its parent: the declared ones, then SharedRegion.
func (k *ForeignKey) ListMatchedColumns() (columns, parentColumns []kvrow.ColumnID) {
	if !k.SharesRegion() {
		return k.Columns, k.ParentColumns
	}
	columns = append(slices.Clip(k.Columns), k.SharedRegion.Column)
	return columns, append(slices.Clip(k.ParentColumns), k.SharedRegion.ParentColumn)
}

// FindRegionKey returns the first of keys that shares its parent's region, or nil.
func FindRegionKey(keys []ForeignKey) *ForeignKey {
	for i := range keys {
		if keys[i].SharesRegion() {
			return &keys[i]
		}
	}
	return nil
}

// Sequence holds the parameters of a sequence. Its current value is a separate row.
type Sequence struct {
	Type                                      types.Type
	Start, Increment, Minimum, Maximum, Cache int64
	Cycle                                     bool `json:",omitempty"`
	// StateID names the row that holds the current value; while that is absent, the next value is
	// Restart. A random StateID keeps rolled-back sequences apart, and a new one restarts the sequence.
	StateID, Restart int64
	// OwnerTable and OwnerColumn are set by OWNED BY, serial and identity.
	OwnerTable  OID            `json:",omitempty"`
	OwnerColumn kvrow.ColumnID `json:",omitempty"`
}

// Change is a schema change that has to visit the rows. While it is set, writers convert each row
// to Target, enforce Target's constraints and maintain the indexes that only Target has.
type Change struct {
	// ID is random. The job that runs the change has the same.
	ID     int64
	Target *Table
	// Conversions are the expressions, over the table's row, of the Target columns whose values change.
	Conversions map[kvrow.ColumnID]string `json:",omitempty"`
	// Every writer evaluates Conversions and the defaults of Fill with the role and the settings (see types.Env)
	// of the statement that started the change, and as of StartTime in Unix microseconds.
	User                        OID `json:",omitempty"`
	TimeZone                    string
	FloatDigitsDropped          int  `json:",omitempty"`
	HasISOIntervals, IsDayFirst bool `json:",omitempty"`
	StartTime                   int64
	// Fill lists the new, still hidden columns in which each write replaces NULL: by a value of the
	// column's entry in Sequences, or else by its volatile Default, or else by a row identifier.
	Fill []kvrow.ColumnID `json:",omitempty"`
	// Sequences are created together with Target, so they are not in the catalog yet.
	Sequences map[kvrow.ColumnID]*Table `json:",omitempty"`
	// ForeignKeys are the new foreign keys that writers already enforce, without actions.
	ForeignKeys []ForeignKey `json:",omitempty"`
}

// CloneWithoutChange returns t as it was before its Change. NextColumnID stays, because rows may
// have values in the filled columns.
func (t *Table) CloneWithoutChange() *Table {
	restored := Clone(t)
	restored.Columns, restored.Change = restored.Columns[:len(t.Columns)-len(t.Change.Fill)], nil
	return restored
}

// PrimaryIndex returns the index that stores the rows of a table.
func (t *Table) PrimaryIndex() *Index { return &t.Indexes[0] }

// FindColumn returns the ordinal of the visible column name, or -1.
func (t *Table) FindColumn(name string) int {
	for i := range t.Columns {
		if t.Columns[i].Name == name && !t.Columns[i].Hidden {
			return i
		}
	}
	return -1
}

// GetOrdinal returns the ordinal of the column id, or -1.
func (t *Table) GetOrdinal(id kvrow.ColumnID) int {
	for i := min(int(id), len(t.Columns)) - 1; i >= 0; i-- {
		if t.Columns[i].ID == id {
			return i
		}
	}
	return -1
}

// GetOrdinals returns the ordinals of the columns ids.
func (t *Table) GetOrdinals(ids []kvrow.ColumnID) []int {
	ordinals := make([]int, len(ids))
	for i, id := range ids {
		ordinals[i] = t.GetOrdinal(id)
	}
	return ordinals
}

// GetColumn returns the column id, or nil.
func (t *Table) GetColumn(id kvrow.ColumnID) *Column {
	if ordinal := t.GetOrdinal(id); ordinal >= 0 {
		return &t.Columns[ordinal]
	}
	return nil
}

// FindIndex returns the visible index name, or nil.
func (t *Table) FindIndex(name string) *Index {
	for i := range t.Indexes {
		if t.Indexes[i].Name == name && !t.Indexes[i].Hidden {
			return &t.Indexes[i]
		}
	}
	return nil
}

// FindUniqueIndex returns the position of the first total unique index on exactly columns, in any
// order, or -1.
func (t *Table) FindUniqueIndex(columns []kvrow.ColumnID) int {
	return slices.IndexFunc(t.Indexes, func(index Index) bool {
		return index.Unique && index.Predicate == "" &&
			slices.Equal(slices.Sorted(slices.Values(index.ListColumnIDs())), slices.Sorted(slices.Values(columns)))
	})
}

// HasStorage reports whether one of the table's indexes has storageID.
func (t *Table) HasStorage(storageID uint32) bool {
	return slices.ContainsFunc(t.Indexes, func(index Index) bool { return index.StorageID == storageID })
}

// ExcludesNull reports whether no row of t is NULL in column, which belongs to a later version of t.
func (t *Table) ExcludesNull(column *Column) bool {
	if current := t.GetColumn(column.ID); current != nil {
		return current.NotNull
	}
	return column.Missing != nil
}

// HasValidCheck reports whether every row of t satisfies the CHECK constraint oid.
func (t *Table) HasValidCheck(oid OID) bool {
	return slices.ContainsFunc(t.Checks, func(check Check) bool { return check.OID == oid && !check.NotValid })
}

// HasValidForeignKey reports whether every row satisfies the foreign key oid.
func (t *Table) HasValidForeignKey(oid OID) bool {
	return slices.ContainsFunc(t.ForeignKeys, func(key ForeignKey) bool { return key.OID == oid && !key.NotValid })
}

// IsValidating reports whether the change in progress validates the foreign key oid.
func (t *Table) IsValidating(oid OID) bool {
	return t.Change != nil && !t.HasValidForeignKey(oid) && t.Change.Target.HasValidForeignKey(oid)
}

// ListEnforcedForeignKeys returns ForeignKeys and those of the change in progress.
func (t *Table) ListEnforcedForeignKeys() []ForeignKey {
	if t.Change == nil {
		return t.ForeignKeys
	}
	return slices.Concat(t.ForeignKeys, t.Change.ForeignKeys)
}

// ListColumnIDs returns the Column of each of the index's Columns: zero for an expression.
func (x *Index) ListColumnIDs() []kvrow.ColumnID {
	ids := make([]kvrow.ColumnID, len(x.Columns))
	for i := range x.Columns {
		ids[i] = x.Columns[i].Column
	}
	return ids
}

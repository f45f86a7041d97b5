// Package table maps rows to the keys and values of their indexes, and allocates sequence values.
//
// After kv's index prefix, whose first byte is the row's home, an entry holds:
//
//	index       key                                            value
//	primary     declared columns                               all other columns
//	non-unique  declared columns, rest of the primary key      INCLUDE columns
//	unique      declared columns; the rest of the primary key  INCLUDE columns, rest of the primary key
//	            only if a declared column is NULL
//	inverted    a token of the declared columns, primary key   nothing
//
// The region column is only ever stored as the home. A key column whose key encoding loses
// information is also stored in the value.
package table

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// Layout is the storage format of one table. It is immutable.
type Layout struct {
	Table *schema.Table
	// Indexes is parallel to Table.Indexes.
	Indexes []*Index
	// RegionOrdinal is the ordinal of the region column, or -1.
	RegionOrdinal int
	// Homes lists every home that can hold rows, in increasing order.
	Homes []clusterid.RegionID
	// Width is the length of a row that is followed by the values of all index expressions and tokens.
	Width   int
	regions []string
}

// KeyColumn is one value of a key.
type KeyColumn struct {
	// Ordinal is at least len(Table.Columns) for an Expression.
	Ordinal    int
	Expression string
	Type       types.Type
	Order      types.KeyOrder
}

// Index is the storage format of one index.
type Index struct {
	*schema.Index
	Layout *Layout
	// KeyColumns orders the entries within one home. It never has the region column.
	KeyColumns []KeyColumn
	// TokenSources are the declared columns of an inverted index.
	TokenSources []KeyColumn
	// PointColumnCount is the number of leading KeyColumns that are a whole key if none is NULL.
	PointColumnCount int
	// SpansHomes means that those columns identify at most one row among all homes, although its
	// home is unknown. If it is false they identify at most one row in each home.
	SpansHomes bool
	// ColumnSet holds the table columns in the key or the value.
	ColumnSet kvrow.ColumnSet
	fields    []field
}

// NewLayout returns the layout of table for regions, a result of schema.Catalog.GetRegions.
func NewLayout(table *schema.Table, regions []string) *Layout {
	l := &Layout{Table: table, RegionOrdinal: -1, Width: len(table.Columns), regions: regions,
		Homes: []clusterid.RegionID{table.Locality.Partition.Home}}
	if table.Locality.Kind == schema.RegionalByRow {
		l.RegionOrdinal, l.Homes = table.GetOrdinal(table.Locality.RegionColumn), nil
		for i, name := range regions {
			if name != "" {
				l.Homes = append(l.Homes, clusterid.RegionID(i+1))
			}
		}
	}
	for i := range table.Indexes {
		l.Indexes = append(l.Indexes, l.newIndex(&table.Indexes[i]))
	}
	return l
}

func (l *Layout) newIndex(descriptor *schema.Index) *Index {
	x := &Index{Index: descriptor, Layout: l}
	hasRegion := false
	if x.IsInverted {
		x.addTokenColumn()
	} else {
		hasRegion = x.addKeyColumns(descriptor.Columns)
	}
	x.PointColumnCount = len(x.KeyColumns)
	suffixHasRegion := x.addKeyColumns(l.Table.PrimaryIndex().Columns)
	if !x.Unique {
		x.PointColumnCount, hasRegion = len(x.KeyColumns), hasRegion || suffixHasRegion
	}
	x.SpansHomes = l.RegionOrdinal >= 0 && !hasRegion
	for ordinal := range l.Table.Columns {
		column, position := &l.Table.Columns[ordinal], x.findKeyColumn(ordinal)
		if !x.HasColumn(ordinal) {
			continue
		}
		x.ColumnSet |= column.ID.Set()
		isInEveryKey := position >= 0 && position < x.PointColumnCount && column.Type.IsKeyLossless()
		if ordinal != l.RegionOrdinal && !isInEveryKey {
			x.fields = append(x.fields, newField(column, ordinal))
		}
	}
	return x
}

// addKeyColumns appends the columns that the key lacks, and reports whether one is the region column.
func (x *Index) addKeyColumns(columns []schema.IndexColumn) (hasRegion bool) {
	l := x.Layout
	for _, column := range columns {
		order := types.KeyOrder{Descending: column.Descending, NullsFirst: column.NullsFirst}
		switch ordinal := l.Table.GetOrdinal(column.Column); {
		case column.Expression != "":
			x.KeyColumns = append(x.KeyColumns, KeyColumn{l.Width, column.Expression, column.Type, order})
			l.Width++
		case ordinal == l.RegionOrdinal:
			hasRegion = true
		case x.findKeyColumn(ordinal) < 0:
			x.KeyColumns = append(x.KeyColumns, KeyColumn{ordinal, "", l.Table.Columns[ordinal].Type, order})
		}
	}
	return hasRegion
}

func (x *Index) findKeyColumn(ordinal int) int {
	return slices.IndexFunc(x.KeyColumns, func(column KeyColumn) bool { return column.Ordinal == ordinal })
}

// Primary returns the primary index.
func (l *Layout) Primary() *Index { return l.Indexes[0] }

// ListPrimaryKeyOrdinals returns a new slice of the columns that locate a row, with the region column.
func (l *Layout) ListPrimaryKeyOrdinals() []int {
	var ordinals []int
	if l.RegionOrdinal >= 0 {
		ordinals = append(ordinals, l.RegionOrdinal)
	}
	for _, column := range l.Primary().KeyColumns {
		ordinals = append(ordinals, column.Ordinal)
	}
	return ordinals
}

// FindHome returns the home that a value of the region column names.
func (l *Layout) FindHome(region string) (home clusterid.RegionID, ok bool) {
	return schema.FindRegion(l.regions, region)
}

// GetRegionName returns the name of a home other than clusterid.GlobalHome.
func (l *Layout) GetRegionName(home clusterid.RegionID) string { return l.regions[home-1] }

// GetHome returns the home of row, or 22023 if its region column names no region.
func (l *Layout) GetHome(row []types.Value) (clusterid.RegionID, error) {
	if l.RegionOrdinal < 0 {
		return l.Homes[0], nil
	}
	region := row[l.RegionOrdinal].Text()
	if home, ok := l.FindHome(region); ok {
		return home, nil
	}
	return 0, NewUnknownRegionError(region, l.regions)
}

// NewUnknownRegionError returns the 22023 error for a region that is not in regions.
func NewUnknownRegionError(region string, regions []string) error {
	return pgerror.New(pgerrcode.InvalidParameterValue, `region "%s" does not exist; valid regions are: %s`,
		region, strings.Join(schema.ListRegionNames(regions), ", "))
}

// NewReadOnlyRegionError returns the error for a row or a table in one of schema.Catalog.ListReadOnlyRegions.
func NewReadOnlyRegionError(region string) error {
	return pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
		`region "%s" accepts no rows while it is being added or dropped`, region)
}

// ListPartitions returns the partitions of Homes.
func (l *Layout) ListPartitions() []kvkey.Partition {
	partitions := make([]kvkey.Partition, len(l.Homes))
	for i, home := range l.Homes {
		partitions[i] = kvkey.Partition{Home: home, Class: l.Table.Locality.Partition.Class}
	}
	return partitions
}

// IsRemote reports whether the rows of home have no replica in region.
func (l *Layout) IsRemote(home, region clusterid.RegionID) bool {
	return home != clusterid.GlobalHome && home != region && l.Table.Locality.Partition.Class == 0
}

// IsPrimary reports whether x stores the table's rows.
func (x *Index) IsPrimary() bool { return x.Index == x.Layout.Table.PrimaryIndex() }

// HasColumn reports whether an entry of x yields the column at ordinal. Every index has the region
// column and the primary key.
func (x *Index) HasColumn(ordinal int) bool {
	return x.IsPrimary() || ordinal == x.Layout.RegionOrdinal || x.findKeyColumn(ordinal) >= 0 ||
		slices.Contains(x.Include, x.Layout.Table.Columns[ordinal].ID)
}

// AppendPrefix appends what the keys of x in home start with.
func (x *Index) AppendPrefix(buffer []byte, home clusterid.RegionID) []byte {
	return kvkey.AppendIndexPrefix(buffer, kvkey.Partition{Home: home, Class: x.Layout.Table.Locality.Partition.Class},
		x.Keyspace, x.StorageID)
}

// GetHomeSpan returns the span of the entries of x in home.
func (x *Index) GetHomeSpan(home clusterid.RegionID) kvkey.Span {
	return kvkey.PrefixSpan(x.AppendPrefix(nil, home))
}

// ListSpans returns one span of all entries for each of Layout.Homes.
func (x *Index) ListSpans() []kvkey.Span {
	spans := make([]kvkey.Span, len(x.Layout.Homes))
	for i, home := range x.Layout.Homes {
		spans[i] = x.GetHomeSpan(home)
	}
	return spans
}

// NewParentIndex returns the unique index that key references.
func NewParentIndex(catalog *schema.Catalog, key *schema.ForeignKey, regions []string) *Index {
	parent := catalog.GetTable(key.Parent)
	return NewLayout(parent, regions).Indexes[parent.FindUniqueIndex(key.ParentColumns)]
}

// AreKeysLossless reports whether equal values of the columns at ordinals are identical, unlike 1.0 and 1.00.
// Only then does every expression over them have one value for one key.
func (l *Layout) AreKeysLossless(ordinals []int) bool {
	isLossy := func(ordinal int) bool { return !l.Table.Columns[ordinal].Type.IsKeyLossless() }
	return !slices.ContainsFunc(ordinals, isLossy)
}

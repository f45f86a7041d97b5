package schema

import (
	"slices"

	"regionsql/internal/kvrow"
	"regionsql/internal/sql/types"
)

// KeyEncoding describes the stored keys that a table had before a rewrite. The shards of older slots still hash those.
type KeyEncoding struct {
	// PrimaryKey is the result of ListPrimaryKeyIDs.
	PrimaryKey []kvrow.ColumnID
	// Columns are those of the stored key, which has no region column. A later change of a Type's definition omits them.
	Columns []EncodedColumn
}

// EncodedColumn is one column of a KeyEncoding.
type EncodedColumn struct {
	Column     kvrow.ColumnID
	Type       types.Type
	Descending bool `json:",omitempty"`
}

// ListPrimaryKeyIDs returns the columns of the primary index of t, in increasing order.
func (t *Table) ListPrimaryKeyIDs() []kvrow.ColumnID {
	return slices.Sorted(slices.Values(t.PrimaryIndex().ListColumnIDs()))
}

// GetKeyEncoding returns the current one of t.
func (t *Table) GetKeyEncoding() KeyEncoding {
	encoding := KeyEncoding{PrimaryKey: t.ListPrimaryKeyIDs()}
	for _, part := range t.PrimaryIndex().Columns {
		if t.Locality.Kind != RegionalByRow || part.Column != t.Locality.RegionColumn {
			encoding.Columns = append(encoding.Columns, EncodedColumn{part.Column, t.GetColumn(part.Column).Type.StripDomain(), part.Descending})
		}
	}
	return encoding
}

// FindKeyEncoding returns the first of t.PreviousKeyEncodings[skippedCount:] that has the current primary key, or nil.
func (t *Table) FindKeyEncoding(skippedCount int) *KeyEncoding {
	for i := skippedCount; i < len(t.PreviousKeyEncodings); i++ {
		if slices.Equal(t.PreviousKeyEncodings[i].PrimaryKey, t.ListPrimaryKeyIDs()) {
			return &t.PreviousKeyEncodings[i]
		}
	}
	return nil
}

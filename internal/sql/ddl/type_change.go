package ddl

import (
	"slices"

	"regionsql/internal/kv"
)

// This file adapts the stored expressions of a table to the new type of a column.

// invalidateExpressions rebuilds the indexes and validates the checks whose expressions use the column id.
// Its values stay, but an operator of its new type can give another result for them.
func (b *tableBuilder) invalidateExpressions(id kv.ColumnID) {
	for i := range b.table.Indexes {
		if index := &b.table.Indexes[i]; slices.Contains(b.listExpressionColumns(index), id) {
			index.StorageID = 0
		}
	}
	for i := range b.table.Checks {
		if check := &b.table.Checks[i]; slices.Contains(check.Columns, id) {
			check.OID = b.allocateOID()
		}
	}
}

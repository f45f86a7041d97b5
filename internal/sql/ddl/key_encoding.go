package ddl

import (
	"reflect"
	"slices"

	"regionsql/internal/clusterversion"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// recordKeyEncoding lets sharded slots keep each key in its shard if a rewrite stores it otherwise.
func (b *tableBuilder) recordKeyEncoding() {
	if b.original == nil || !b.needsRewrite || b.original.PrimaryIndex().Hidden || !b.table.IsPublishable() ||
		b.Context.Txn.GetClusterVersion() < clusterversion.Version6 {
		return
	}
	isSame := func(first, second schema.EncodedColumn) bool {
		return first.Column == second.Column && first.Descending == second.Descending && table.HaveEqualKeys(first.Type, second.Type) &&
			(!first.Type.IsEnum() || reflect.DeepEqual(first.Type.ListLabels(), second.Type.ListLabels()))
	}
	if previous := b.original.GetKeyEncoding(); !slices.EqualFunc(previous.Columns, b.table.GetKeyEncoding().Columns, isSame) {
		b.table.PreviousKeyEncodings = append(b.table.PreviousKeyEncodings, previous)
	}
}

package plan_test

import (
	"testing"

	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/tablestats"
)

// A table may have grown or changed since its sample. The statements of a shop must still read by key.
func TestShopPlansDoNotDependOnStatistics(t *testing.T) {
	for name, sampled := range map[string]struct {
		rowCount float64
		column   *tablestats.Column
	}{
		"empty":      {},
		"tiny":       {rowCount: 20},
		"one value":  {200, &tablestats.Column{DistinctCount: 1, MaxFraction: 1}},
		"few values": {2000, &tablestats.Column{DistinctCount: 50, MaxFraction: 0.9}},
		"skewed":     {1e8, &tablestats.Column{DistinctCount: 1e7, MaxFraction: 0.3}},
	} {
		t.Run(name, func(t *testing.T) {
			checkPlans(t, "testdata/plans/shop", func(relation *schema.Table) *tablestats.Table {
				columns := map[kvrow.ColumnID]*tablestats.Column{}
				for _, column := range relation.Columns {
					columns[column.ID] = sampled.column
				}
				return &tablestats.Table{RowCount: sampled.rowCount, Columns: columns}
			})
		})
	}
}

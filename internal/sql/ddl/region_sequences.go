package ddl

import (
	"context"
	"fmt"

	"regionsql/internal/kv"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// findLaggingSequences reports each sequence that has yet to return a value of the column that owns it. A kept row can
// have that value from a reservation that a recovery of the global group has lost. It can also be an explicit value, so
// the sequence stays as it is.
func (c *IntegrityCheck) findLaggingSequences(ctx context.Context, e *RegionEditor) error {
	catalog, layouts, err := e.ListTables(ctx)
	if err != nil || catalog.GetRecoveryID() == 0 {
		return err
	}
	for _, layout := range layouts {
		isOwned := func(t *schema.Table) bool {
			return t.Sequence != nil && t.Sequence.OwnerTable == layout.Table.OID && !t.Sequence.Cycle
		}
		for _, relation := range catalog.FilterTables(isOwned) {
			var last table.SequencePosition
			pass := integrityPass{layout.Table, layout.Primary().GetHomeSpan(e.region),
				func(c *dml.IntegrityChecker, pairs []kv.Pair) error {
					return c.FindLastUnreservedValue(relation.Sequence, pairs, &last)
				}}
			if err := c.runPasses(ctx, e, []integrityPass{pass}, nil); err != nil {
				return err
			}
			if last.IsCalled {
				c.Report(fmt.Sprintf("Sequence %s has not reached the value %d in %s. Use setval, or it will return stored values.",
					catalog.GetFullName(relation), last.LastValue, catalog.GetFullName(layout.Table)))
			}
		}
	}
	return nil
}

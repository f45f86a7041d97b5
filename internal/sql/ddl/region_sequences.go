package ddl

import (
	"context"
	"fmt"

	"regionsql/internal/kv"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// findLaggingSequences advances or reports each sequence that has yet to return a value of the column that owns it. A kept
// row can have that value from a reservation that a recovery of the global group has lost.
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
			if !last.IsCalled {
				continue
			}
			format := "Sequence %s has not reached the value %d in %s. Use setval, or it will return stored values."
			if isAdvanced, err := table.SkipStoredValues(ctx, e.manager.store, relation, last); err != nil {
				return err
			} else if isAdvanced {
				format = "Sequence %s has skipped to the value %d in %s."
			}
			c.Report(fmt.Sprintf(format, catalog.GetFullName(relation), last.LastValue, catalog.GetFullName(layout.Table)))
		}
	}
	return nil
}

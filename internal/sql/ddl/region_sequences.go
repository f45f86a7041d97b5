package ddl

import (
	"context"
	"fmt"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// findLaggingSequences advances or reports each sequence that has yet to return a value of a column that it fills. A kept
// row can have that value from a reservation that a recovery of the global group has lost.
func (c *IntegrityCheck) findLaggingSequences(ctx context.Context, e *RegionEditor) error {
	catalog, layouts, err := e.ListTables(ctx)
	if err != nil || catalog.GetRecoveryID() == 0 {
		return err
	}
	for _, layout := range layouts {
		for ordinal, column := range layout.Table.Columns {
			if !column.Type.IsInteger() {
				continue
			}
			for _, relation := range catalog.ListColumnSequences(layout.Table, ordinal) {
				if err := c.advanceSequence(ctx, e, catalog, layout, column.ID, relation); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (c *IntegrityCheck) advanceSequence(
	ctx context.Context, e *RegionEditor, catalog *schema.Catalog, layout *table.Layout, column kvrow.ColumnID, relation *schema.Table,
) error {
	if relation.Sequence.Cycle {
		return nil
	}
	var last table.SequencePosition
	pass := integrityPass{layout.Table, layout.Primary().GetHomeSpan(e.region), func(c *dml.IntegrityChecker, pairs []kv.Pair) error {
		return c.FindLastUnreservedValue(relation.Sequence, column, pairs, &last)
	}}
	if err := c.runPasses(ctx, e, []integrityPass{pass}, nil); err != nil || !last.IsCalled {
		return err
	}
	format := "Sequence %s has not reached the value %d in %s. Use setval, or it will return stored values."
	if isAdvanced, err := table.SkipStoredValues(ctx, e.manager.store, relation, last); err != nil {
		return err
	} else if isAdvanced {
		format = "Sequence %s has skipped to the value %d in %s."
	}
	c.Report(fmt.Sprintf(format, catalog.GetFullName(relation), last.LastValue, catalog.GetFullName(layout.Table)))
	return nil
}

package ddl

import (
	"context"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// FinishGlobalRecovery keeps the schema from relying on commits that the recovery with fenceTime may have lost.
// After a failure it can be called again.
func FinishGlobalRecovery(ctx context.Context, store kv.Store, fenceTime hlc.Timestamp) error {
	m := NewRegionEditor(store, new(schema.Cache), kv.PrimaryRegion).manager
	return m.commitEdits(ctx, func(txn kv.Txn, editor *schema.Editor) {
		if editor.GetRecoveryID() == int64(fenceTime) {
			return
		}
		editor.SkipLostIdentifiers(int64(fenceTime))
		for _, relation := range editor.ListBaseTables() {
			if relation.Locality.Kind != schema.Global {
				edited := schema.Clone(relation)
				edited.Damage.UnrepairedHomes = table.NewLayout(relation, m.getRegions(editor.Catalog)).Homes
				editor.Put(edited)
			}
		}
		m.endAllRuns(ctx, txn, editor.Catalog)
	})
}

// SkipReservedValues advances each sequence past its element of positions, which are by StateID.
func (e *RegionEditor) SkipReservedValues(ctx context.Context, positions map[int64]table.SequencePosition) error {
	return e.manager.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
		catalog := pgerror.Must(e.manager.catalogs.GetCatalog(ctx, txn))
		for _, relation := range catalog.FilterTables(func(t *schema.Table) bool { return t.Sequence != nil }) {
			if position, exists := positions[relation.Sequence.StateID]; exists && !relation.Sequence.Cycle {
				pgerror.Raise(table.SkipValuesThrough(ctx, txn, relation.Sequence, position))
			}
		}
	})
}

// FinishDrop removes the region, which the topology has dropped, from the schema. A recovery of the global group can
// keep the topology records of a drop without its earlier steps.
func (e *RegionEditor) FinishDrop(ctx context.Context) error {
	state, err := e.GetState(ctx)
	if err != nil || state == schema.RegionDropped {
		return err
	}
	return e.runStep(ctx, state, schema.RegionDropped, nil)
}

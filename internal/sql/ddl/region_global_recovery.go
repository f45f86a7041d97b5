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
// For a sequence, those follow the result of getCompleteThrough. After a failure it can be called again.
func FinishGlobalRecovery(
	ctx context.Context, store kv.Store, fenceTime hlc.Timestamp, getCompleteThrough func(*schema.Table) (hlc.Timestamp, error),
) error {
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
		m.endAllRuns(ctx, txn, editor.Catalog, getCompleteThrough)
	})
}

// SavedSequence is the state of a sequence in a backup.
type SavedSequence struct {
	Position    table.SequencePosition
	IsAscending bool
}

// SkipReservedValues calls table.SkipValuesThrough for each of sequences, which were saved at timestamp.
func (e *RegionEditor) SkipReservedValues(
	ctx context.Context, sequences map[schema.OID]SavedSequence, timestamp hlc.Timestamp,
) error {
	return e.manager.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
		catalog := pgerror.Must(e.manager.catalogs.GetCatalog(ctx, txn))
		for _, relation := range catalog.FilterTables(func(t *schema.Table) bool { return t.Sequence != nil }) {
			saved, exists := sequences[relation.OID]
			if exists && !relation.Sequence.Cycle && saved.IsAscending == (relation.Sequence.Increment > 0) {
				pgerror.Raise(table.SkipValuesThrough(ctx, txn, relation.Sequence, saved.Position, timestamp))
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

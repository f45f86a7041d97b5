package ddl

import (
	"context"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// FinishGlobalRecovery keeps the schema from relying on commits that the recovery with fenceTime may have lost.
// needsRepair is set if kept rows may have been written under a lost schema. It returns the names of the sequences,
// which it has advanced. After a failure it can be called again. loggedFenceTimes has all recoveries in the log.
func FinishGlobalRecovery(
	ctx context.Context, store kv.Store, fenceTime hlc.Timestamp, loggedFenceTimes []hlc.Timestamp, needsRepair bool,
) (sequences []string, err error) {
	m := NewRegionEditor(store, new(schema.Cache), clusterid.PrimaryRegion).manager
	err = m.commitEdits(ctx, func(txn kv.Txn, editor *schema.Editor) {
		sequences = nil
		for _, relation := range editor.FilterTables(func(t *schema.Table) bool { return t.Sequence != nil }) {
			sequences = append(sequences, editor.GetFullName(relation))
		}
		if editor.GetRecoveryID() == int64(fenceTime) {
			return
		}
		recoveryCount := 1
		for _, logged := range loggedFenceTimes {
			if editor.GetRecoveryID() < int64(logged) && logged < fenceTime {
				recoveryCount++ // The lost entries may include the call for that recovery.
			}
		}
		// The lost commits may include the end of a restore, after which clients have changed its rows.
		pgerror.Raise(jobs.RollBackKind(ctx, txn, RestoreKind, func([]byte) bool { return true }, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
			"nothing was restored, because the global group was recovered meanwhile; start the restore again")))
		editor.SkipLostIdentifiers(int64(fenceTime))
		for _, relation := range editor.ListBaseTables() {
			if needsRepair && relation.Locality.Kind != schema.Global {
				edited := schema.Clone(relation)
				edited.RepairState.UnrepairedHomes = table.NewLayout(relation, m.getRegions(editor.Catalog)).Homes
				editor.Put(edited)
			}
		}
		m.endAllRuns(ctx, txn, editor.Catalog, recoveryCount)
	})
	return sequences, err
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

package ddl

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// commitEdits runs edit in a transaction that has locked the catalog.
func (m *Manager) commitEdits(ctx context.Context, edit func(kv.Txn, *schema.Editor)) error {
	return m.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
		base := pgerror.Must(m.catalogs.LockCatalog(ctx, txn))
		editor := base.Edit()
		edit(txn, editor)
		pgerror.Raise(m.saveEdits(ctx, txn, base, editor))
	})
}

// lockWaitReportInterval separates the calls of RegionEditor.OnLockWait.
const lockWaitReportInterval = 5 * time.Second

// commitEdits is Manager.commitEdits, with calls of e.OnLockWait until it has the catalog lock.
func (e *RegionEditor) commitEdits(ctx context.Context, edit func(kv.Txn, *schema.Editor)) error {
	var reporter sync.WaitGroup
	defer reporter.Wait()
	waitCtx, endWait := context.WithCancel(ctx)
	defer endWait()
	reporter.Go(func() {
		for e.OnLockWait != nil && ctxtime.Sleep(waitCtx, lockWaitReportInterval) == nil {
			e.OnLockWait()
		}
	})
	return e.manager.commitEdits(ctx, func(txn kv.Txn, editor *schema.Editor) {
		endWait()
		edit(txn, editor)
	})
}

// cloneForRepair ends a schema change in progress, whose publication would undo the caller's edits.
func cloneForRepair(relation *schema.Table) *schema.Table {
	if relation.Change != nil {
		return relation.CloneWithoutChange()
	}
	return schema.Clone(relation)
}

// PrepareForRecoveredRows precedes the commit after which the region serves again. It keeps statements from the
// indexes of the tables unrepaired until an IntegrityCheck, and calls endSerialRun for each of serialIndexes.
func (e *RegionEditor) PrepareForRecoveredRows(
	ctx context.Context, unrepaired []schema.OID, serialIndexes []*table.Index,
) error {
	if len(unrepaired) == 0 && len(serialIndexes) == 0 {
		return nil
	}
	return e.commitEdits(ctx, func(txn kv.Txn, editor *schema.Editor) {
		isUnrepaired := func(relation *schema.Table) bool { return slices.Contains(unrepaired, relation.OID) }
		for _, relation := range editor.FilterTables(isUnrepaired) {
			edited := cloneForRepair(relation)
			edited.RepairState.UnrepairedHomes = schema.SetMembership(edited.RepairState.UnrepairedHomes, e.region, true)
			editor.Put(edited)
		}
		for _, index := range serialIndexes {
			endSerialRun(ctx, txn, editor.Catalog, index)
		}
	})
}

// removeFromRepairStates follows the drop of the region, which no later repair would visit.
func (e *RegionEditor) removeFromRepairStates(editor *schema.Editor) {
	for _, relation := range editor.ListBaseTables() {
		old := relation.RepairState
		state := schema.RepairState{UnrepairedHomes: schema.SetMembership(old.UnrepairedHomes, e.region, false)}
		isChanged := slices.Contains(old.UnrepairedHomes, e.region)
		for storageID, homes := range old.IncompleteHomes {
			state.AddIncompleteHomes(storageID, schema.SetMembership(homes, e.region, false))
			isChanged = isChanged || slices.Contains(homes, e.region)
		}
		if isChanged {
			edited := cloneForRepair(relation)
			edited.RepairState = state
			editor.Put(edited)
		}
	}
}

// repairTables starts with the tables that statements wait for.
func (c *IntegrityCheck) repairTables(ctx context.Context, e *RegionEditor) error {
	_, layouts, err := e.ListTables(ctx)
	for _, isUnrepaired := range []bool{true, false} {
		for _, layout := range layouts {
			if slices.Contains(layout.Table.RepairState.UnrepairedHomes, e.region) == isUnrepaired {
				err = cmp.Or(err, c.repairTable(ctx, e, layout))
			}
		}
	}
	return err
}

func (c *IntegrityCheck) repairTable(ctx context.Context, e *RegionEditor, layout *table.Layout) error {
	repaired := cloneForRepair(layout.Table)
	var incomplete []uint32
	err := c.runPasses(ctx, e, e.planRepairPasses(layout), func(checker *dml.IntegrityChecker) {
		incomplete = append(incomplete, checker.IncompleteIndexes...)
		repaired.NextColumnID = max(repaired.NextColumnID, checker.LastColumnID+1)
	})
	old := layout.Table.RepairState
	repaired.RepairState = schema.RepairState{UnrepairedHomes: schema.SetMembership(old.UnrepairedHomes, e.region, false)}
	for _, index := range repaired.Indexes {
		repaired.RepairState.AddIncompleteHomes(index.StorageID, schema.SetMembership(
			old.IncompleteHomes[index.StorageID], e.region, slices.Contains(incomplete, index.StorageID)))
	}
	if err != nil || schema.Equal(repaired, cloneForRepair(layout.Table)) {
		return err
	}
	return e.manager.commitEdits(ctx, func(txn kv.Txn, editor *schema.Editor) {
		if !schema.Equal(editor.GetDescriptor(repaired.OID), layout.Table) {
			pgerror.Raise(errChangedTable)
		}
		txn.RequireExport(e.region, c.StartedAt)
		editor.Put(repaired)
	})
}

func (e *RegionEditor) planRepairPasses(layout *table.Layout) (passes []integrityPass) {
	rows := layout.Primary().GetHomeSpan(e.region)
	if slices.Contains(layout.Table.RepairState.UnrepairedHomes, e.region) {
		passes = append(passes, integrityPass{layout.Table, rows, (*dml.IntegrityChecker).FindLastColumn})
	}
	for position := 1; position < len(layout.Indexes); position++ {
		passes = append(passes, e.planIndexPasses(layout, position)...)
	}
	return passes
}

func (e *RegionEditor) planIndexPasses(layout *table.Layout, position int) []integrityPass {
	return []integrityPass{
		{layout.Table, layout.Indexes[position].GetHomeSpan(e.region),
			func(c *dml.IntegrityChecker, pairs []kv.Pair) error { return c.RepairStaleEntries(position, pairs) }},
		{layout.Table, layout.Primary().GetHomeSpan(e.region),
			func(c *dml.IntegrityChecker, pairs []kv.Pair) error { return c.RepairMissingEntries(position, pairs) }},
	}
}

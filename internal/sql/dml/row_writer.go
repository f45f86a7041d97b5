package dml

import (
	"regionsql/internal/clusterid"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// rowWriter writes the rows of one mutation, or of the referential actions, to a table. Several of them can be in the
// middle of a row at once, since an expression of one mutation can advance another.
type rowWriter struct {
	*batch
	// oldRow and newRow are extended rows that the owner may fill and pass to write.
	oldRow, newRow []types.Value
	writtenCount   int64
	// isRowSkipped is set if a trigger has skipped the latest row.
	isRowSkipped bool
}

// attach prepares w for an execution.
func (w *rowWriter) attach(b *batch) *rowWriter {
	if w.batch == nil {
		w.batch, w.oldRow, w.newRow = b, b.allocateRow(), b.allocateRow()
	}
	return w
}

func (w *writer) getActionWriter(s *exec.State) *rowWriter {
	return exec.GetLocal[rowWriter](s, w.actionLocal).attach(w.getBatch(s))
}

// rowChange is an insert if oldRow is nil and a delete if newRow is nil. Both are extended rows.
type rowChange struct {
	oldRow, newRow   []types.Value
	oldHome, newHome clusterid.RegionID
	changed          kvrow.ColumnSet
	origins          keyOrigins
	// failedIndexes is the set of the indexes whose expressions have failed for oldRow.
	failedIndexes uint64
	// hasParentRegion is set if a cascade has copied the region of newRow from its parent.
	hasParentRegion bool
	// assignments, unless nil, have produced newRow, and limit the generated columns that are computed again.
	assignments []assignment
	// isAction is set for a referential action, and isRewrite if oldRow is the result of one that may still be buffered.
	isAction, isRewrite bool
	// triggers may be nil.
	triggers *triggerSet
}

// applyDurability accompanies each change of a row, each statement on the table, and each row that is routed to it: one
// that changes nothing may tell its client that an earlier attempt has committed.
func (b *batch) applyDurability() {
	if b.isRegionDurable && !b.isBackfill {
		b.state.Txn.RequireRegionDurability()
	}
}

// confineToTable precedes the evaluation of the stored expressions of relation. A subscription has a superuser's
// privileges, and one statement writes partitions with different owners. restore may be nil.
func confineToTable(s *exec.State, relation *schema.Table) (restore func()) {
	if !s.SkipsForeignKeys {
		return nil
	}
	return s.Host.ConfineToTable(relation)
}

// write checks one change and buffers its writes. It completes change.newRow in place.
func (w *rowWriter) write(change rowChange) error {
	w.applyDurability()
	if change.triggers != nil {
		if err := w.runBeforeTriggers(&change); err != nil || w.isRowSkipped {
			return err
		}
	}
	if change.newRow != nil {
		if err := w.completeRow(&change); err != nil {
			return err
		}
	}
	return w.writeCompleted(change)
}

// completeRow sets the region and the hidden and generated columns of change.newRow, and enforces NOT NULL and CHECK.
func (b *batch) completeRow(change *rowChange) error {
	if restore := confineToTable(b.state, b.table); restore != nil {
		defer restore()
	}
	row := change.newRow
	if b.parentRegion != nil {
		if err := b.parentRegion.fillRegion(b, change); err != nil {
			return err
		}
	}
	if b.rowIDOrdinal >= 0 && row[b.rowIDOrdinal].IsNull() {
		row[b.rowIDOrdinal] = table.NewRowID()
	}
	if b.rebuild != nil {
		if err := b.fillRow(row); err != nil || b.isBackfill {
			return err
		}
	}
	if change.assignments == nil || len(b.generated) == 0 {
		return b.checkRow(b.state, row, false)
	}
	if err := b.updateGenerated(b.state, change); err != nil {
		return err
	}
	return b.checkConstraints(b.state, row, false)
}

func (w *rowWriter) writeCompleted(change rowChange) (err error) {
	if restore := confineToTable(w.state, w.table); restore != nil {
		defer restore()
	}
	if err := w.checkRowUnchanged(change.oldRow); err != nil {
		return err
	}
	w.isRowSkipped = false
	w.rowCount, w.writtenCount = w.rowCount+1, w.writtenCount+1
	if change.oldHome, change.failedIndexes, err = w.extendStoredRow(w.state, change.oldRow); err != nil {
		return err
	}
	if change.newHome, err = w.extendRow(w.state, change.newRow); err != nil {
		return err
	}
	if err := w.checkHomeAcceptsRow(w.state, change.oldHome, change.newHome); err != nil {
		return err
	}
	change.changed = w.findChangedColumns(change.oldRow, change.newRow)
	if w.tracksRows && (!w.comparesVersions || change.changed == 0) {
		if err := w.state.Reserve(w.trackRow(change.oldRow, change.oldHome) + w.trackRow(change.newRow, change.newHome)); err != nil {
			return err
		}
	}
	if w.isPublished && !w.isBackfill {
		if err := w.checkRowIdentity(&change); err != nil {
			return err
		}
	}
	if w.recordsOperations {
		w.recordOperation(&change)
	}
	if w.rebuild != nil {
		if err := w.rebuildRow(&change); err != nil {
			return err
		}
	}
	for i := 0; i < len(w.indexes) && change.changed != 0; i++ {
		if err := w.writeIndex(&w.indexes[i], &change); err != nil {
			return err
		}
	}
	return w.events.addRow(w, &change)
}

// changesPrimaryKey reports whether update stores its row under another key.
func (w *writer) changesPrimaryKey(update *rowChange) bool {
	return !update.keepsColumns(w.layout.ListPrimaryKeyOrdinals())
}

// emitRow follows write. It passes row to RETURNING, unless a trigger has skipped it.
func (w *rowWriter) emitRow(row []types.Value, firstSlot int, emit func() error) error {
	if w.isRowSkipped {
		return nil
	}
	copy(w.getSlots(w.state, firstSlot), row)
	return emit()
}

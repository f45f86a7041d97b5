package dml

import (
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// insertRun is the state of an insertion in one execution.
type insertRun struct {
	rowWriter
	// rowIndex is that of the next element of insertion.rows, if the insertion has no source.
	rowIndex    int
	isExhausted bool
	// proposed has the rows that share the search for their parents' regions, or the read of their unique keys.
	// Those before position have been written.
	proposed proposedRows
	position int
	// readsAhead lets proposed hold more than one row.
	readsAhead bool
	// lockedAtFlush is the batch's flushCount when it read the unique keys of proposed.
	lockedAtFlush int
}

func (r *insertRun) resetRows() {
	r.proposed.reset()
	r.rowIndex, r.isExhausted, r.position = 0, false, 0
}

func (n *insertion) getRun(s *exec.State) *insertRun { return exec.GetLocal[insertRun](s, n.runLocal) }

// Start implements exec.Mutation.
func (n *insertion) Start(s *exec.State, step *exec.MutationStep) error {
	if err := n.group.preventUselessForwarding(s); err != nil {
		return err
	}
	run := n.getRun(s)
	run.attach(n.getBatch(s))
	run.applyDurability()
	run.resetRows()
	run.readsAhead = !n.group.callsRoutines && !n.hasInterveningTrigger(s) && !(step.InputWrites && n.hasOrderedEvents())
	if n.source == nil {
		return nil
	}
	return n.source.getIterator(s).Open()
}

// Advance implements exec.Mutation.
func (n *insertion) Advance(s *exec.State, emit func() error) (rowCount int64, isDone bool, err error) {
	run := n.getRun(s)
	before := run.writtenCount
	if n.conflict != nil || n.searchesParentsInBatches(s) {
		isDone, err = n.advanceInBatches(run, emit)
	} else {
		var origins keyOrigins
		if origins, err = n.evaluateNextRow(run); err == nil && !run.isExhausted {
			err = n.insertRow(run, run.newRow, origins, emit)
		}
		isDone = run.isExhausted
	}
	if isDone || err != nil {
		err = run.endMutation(err)
	}
	return run.writtenCount - before, isDone, err
}

// evaluateNextRow sets run.newRow, or else run.isExhausted.
func (n *insertion) evaluateNextRow(run *insertRun) (origins keyOrigins, err error) {
	index, hasRow := run.rowIndex, run.rowIndex < len(n.rows)
	if n.source != nil {
		hasRow, err = n.source.getIterator(run.state).Next()
	} else {
		run.rowIndex++
	}
	if run.isExhausted = !hasRow; !hasRow {
		return origins, err
	}
	return n.evaluateRow(run, n.rows[index])
}

func (n *insertion) evaluateRow(run *insertRun, expressions []exec.Expr) (origins keyOrigins, err error) {
	origins.fresh = n.randomIndexes
	for ordinal := range expressions {
		if n.evaluationOrder != nil {
			ordinal = n.evaluationOrder[ordinal]
		}
		run.newRow[ordinal], err = expressions[ordinal].Eval(run.state)
		if err == nil && len(n.serialKeys) > 0 {
			err = n.checkDraw(run.batch, ordinal, run.newRow[ordinal], &origins)
		}
		if err != nil {
			break
		}
	}
	return origins, err
}

func (n *insertion) insertRow(run *insertRun, row []types.Value, origins keyOrigins, emit func() error) error {
	if err := run.write(rowChange{newRow: row, origins: n.confirmOrigins(run.batch, origins), triggers: n.triggers}); err != nil {
		return err
	}
	if err := n.emitNewRow(&run.rowWriter, row, emit); err != nil {
		return err
	}
	return run.flushIfFull()
}

// In the RETURNING list of an upsert, clients tell the inserted rows from the updated ones by xmax = 0. PostgreSQL
// gives the latter the transaction's identifier; updatedXmax is the lowest one.
var insertedXmax, updatedXmax = types.NewInt(0), types.NewInt(3)

func (n *insertion) emitNewRow(w *rowWriter, row []types.Value, emit func() error) error {
	w.state.Slots[n.xmaxSlot] = insertedXmax
	return w.emitRow(row, n.firstSlot, emit)
}

func (n *insertion) advanceInBatches(run *insertRun, emit func() error) (isDone bool, err error) {
	if run.position == len(run.proposed.origins) {
		if run.isExhausted {
			return true, nil
		}
		if err := n.proposeRows(run); err != nil || len(run.proposed.origins) == 0 {
			return true, err
		}
	}
	if n.conflict != nil && (run.position == 0 || run.lockedAtFlush != run.flushCount) {
		if err := n.lockProposedKeys(run); err != nil {
			return true, err
		}
	}
	row, origins := run.proposed.getRow(run.position), run.proposed.origins[run.position]
	if run.position++; n.conflict != nil {
		return false, n.upsertRow(&run.rowWriter, row, origins, emit)
	}
	return false, n.insertRow(run, row, origins, emit)
}

// proposeRows replaces run.proposed with the next rows. Those of an upsert are complete.
func (n *insertion) proposeRows(run *insertRun) error {
	proposed, searchesParents := &run.proposed, n.searchesParentsInBatches(run.state)
	if n.conflict != nil && run.position > 0 {
		if err := run.flush(); err != nil {
			return err
		}
	}
	proposed.reset()
	run.position = 0
	for !proposed.isFull() && (run.readsAhead || len(proposed.origins) == 0) {
		origins, err := n.evaluateNextRow(run)
		if err != nil {
			return err
		} else if run.isExhausted {
			break
		}
		if err := n.proposeRow(run, rowChange{newRow: run.newRow, origins: origins, triggers: n.triggers}); err != nil {
			return err
		}
	}
	if !searchesParents {
		return nil
	}
	err := n.parentRegion.fillKnownRegions(run.state, proposed)
	for i := 0; i < len(proposed.origins) && err == nil && n.conflict != nil; i++ {
		err = completeProposedRow(run.batch, proposed.getRow(i), &proposed.origins[i])
	}
	return err
}

func (n *insertion) proposeRow(run *insertRun, change rowChange) error {
	if n.conflict != nil && n.triggers != nil { // The triggers of an upsert precede the search for its conflicts.
		if err := run.runBeforeTriggers(&change); err != nil || run.isRowSkipped {
			return err
		}
	}
	if !n.searchesParentsInBatches(run.state) {
		if err := completeProposedRow(run.batch, change.newRow, &change.origins); err != nil {
			return err
		}
	}
	run.proposed.addRow(change.newRow, change.origins)
	return nil
}

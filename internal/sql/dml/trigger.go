package dml

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// This file lets other statements run in the middle of a mutation: those of its triggers and of its functions. Writes
// stay in their batches until such a statement actually runs.

func (w *writer) compileTriggers(scope *plan.Scope) {
	if scope.Environment.ListRowTriggers == nil {
		return
	}
	for _, trigger := range scope.Environment.ListRowTriggers(w.table) {
		scope.AddCallEffects(builtin.AllEffects)
		if trigger.IsBefore {
			w.beforeTriggers = append(w.beforeTriggers, trigger)
			continue
		}
		kind := new(eventKind)
		w.group.addEventKind(kind, nil, nil)
		kind.trigger, w.afterTriggers = &trigger, append(w.afterTriggers, kind)
	}
}

func (w *writer) hasTriggers() bool { return len(w.beforeTriggers)+len(w.afterTriggers) > 0 }

// getColumns returns the extended row, which may be nil, without its extension.
func (w *writer) getColumns(row []types.Value) []types.Value {
	return row[:min(len(row), len(w.table.Columns))]
}

// runBeforeTriggers sets w.isRowSkipped, and may assign any column of change.newRow.
func (w *rowWriter) runBeforeTriggers(change *rowChange) (err error) {
	if w.isRowSkipped = false; change.isInternal {
		return nil
	}
	change.origins.fresh, change.origins.drawn, change.assignments = 0, 0, nil
	for i := 0; i < len(w.beforeTriggers) && err == nil && !w.isRowSkipped; i++ {
		w.isRowSkipped, err = w.beforeTriggers[i].Fire(w.state.Context, w.getColumns(change.oldRow), w.getColumns(change.newRow))
	}
	return err
}

// addTriggerEvents queues the AFTER triggers of change. Their values are the width of the old row, and both rows.
func (q *eventQueue) addTriggerEvents(w *rowWriter, change *rowChange) error {
	if len(w.afterTriggers) == 0 || change.isInternal {
		return nil
	}
	oldRow := w.getColumns(change.oldRow)
	values := slices.Concat([]types.Value{types.NewInt(int64(len(oldRow)))}, oldRow, w.getColumns(change.newRow))
	for _, kind := range w.afterTriggers {
		if err := q.addEvent(w, kind, values); err != nil {
			return err
		}
	}
	return nil
}

func (e *event) fireTrigger(s *exec.State) error {
	var oldRow, newRow []types.Value
	width, rows := int(e.values[0].Int()), e.values[1:]
	if width > 0 {
		oldRow = rows[:width]
	}
	if width < len(rows) {
		newRow = rows[width:]
	}
	_, err := e.trigger.Fire(s.Context, oldRow, newRow)
	return err
}

// FlushForNestedStatement implements exec.WriteBuffer.
func (q *eventQueue) FlushForNestedStatement() error {
	q.hasRunStatements, q.parents.hasChangedChildren = true, true
	for _, w := range q.group.writers {
		if err := w.getBatch(q.state).flush(); err != nil {
			return err
		}
	}
	return nil
}

// WritesTable implements exec.WriteBuffer.
func (q *eventQueue) WritesTable(oid schema.OID) bool {
	return slices.ContainsFunc(q.group.writers, func(w *writer) bool { return w.table.OID == oid })
}

// checkRowUnchanged fails if a nested statement has changed oldRow since it was read. Writing it would undo that
// change, and leave its index entries behind.
func (w *rowWriter) checkRowUnchanged(oldRow []types.Value) error {
	if oldRow == nil || !w.events.hasRunStatements || !w.state.Txn.HasWritten(w.getPrimaryKey(oldRow), kv.AllColumns) {
		return nil
	}
	current, err := w.readCurrentRow(w.getPrimaryKey(oldRow))
	if err != nil || current != nil && w.findChangedColumns(oldRow, current) == 0 {
		return err
	}
	return pgerror.New(pgerrcode.TriggeredDataChangeViolation,
		"tuple to be updated or deleted was already modified by an operation triggered by the current command")
}

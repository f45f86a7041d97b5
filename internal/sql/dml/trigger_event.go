package dml

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// This file queues and fires AFTER triggers. The first value of such an event is the index of its changeSet. That of a
// statement-level trigger continues with changeSet.endCount, and that of a row with the visible columns of the old
// and of the new row.

// changeSet is the rows that the mutations and the actions of a statement write to one table by one kind of event. As
// in PostgreSQL, they share their statement-level triggers: the BEFORE triggers fire for the first, and the AFTER
// triggers follow the last. So a cascade from many parents fires each once.
type changeSet struct {
	writer *writer
	event  schema.Privileges
	exec.TransitionTables
	hasStarted bool
	// endCount counts the mutations and actions that have ended. Each cancels the events of the previous one.
	endCount int64
	// isClosed is set once a trigger has seen the transition tables. Further rows start another changeSet.
	isClosed bool
}

// findChangeSet returns the index in q.changeSets of the open one for set.
func (q *eventQueue) findChangeSet(set *triggerSet) int {
	for index, changes := range slices.Backward(q.changeSets) {
		if changes.writer == set.writer && changes.event == set.event && !changes.isClosed {
			return index
		}
	}
	q.changeSets = append(q.changeSets, &changeSet{writer: set.writer, event: set.event})
	return len(q.changeSets) - 1
}

// startStatement precedes the rows of a mutation or an action.
func (q *eventQueue) startStatement(set *triggerSet) error {
	if !set.hasStatementState {
		return nil
	}
	changes := q.changeSets[q.findChangeSet(set)]
	if changes.hasStarted {
		return nil
	}
	changes.hasStarted = true
	return fireStatementTriggers(q.state, set.beforeStatement)
}

// endStatement follows the rows of a mutation or an action.
func (q *eventQueue) endStatement(set *triggerSet) error {
	if !set.hasStatementState {
		return nil
	}
	index := q.findChangeSet(set)
	q.rowNumber++
	q.changeSets[index].endCount++
	values := []types.Value{types.NewInt(int64(index)), types.NewInt(q.changeSets[index].endCount)}
	for _, t := range set.afterStatement {
		isEnabled, err := t.isEnabled(q.state, nil, nil)
		if isEnabled && err == nil {
			err = q.addEvent(q.scanOwner, &t.kind, values)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addTriggeredRow is addRow for a change with triggers.
func (q *eventQueue) addTriggeredRow(w *rowWriter, change *rowChange) error {
	set := change.triggers
	var values []types.Value
	if len(set.earlyAfterRow)+len(set.lateAfterRow) > 0 || set.keepsOldRows || set.keepsNewRows {
		values = make([]types.Value, 1, 1+set.countRows()*len(set.ordinals))
		for _, row := range [...][]types.Value{change.oldRow, change.newRow} {
			if row != nil {
				values = appendProjection(values, row, set.ordinals)
			}
		}
		if err := q.addTransitionRows(set, values); err != nil {
			return err
		}
	}
	// A condition can advance no other mutation, so the events of the row stay together.
	q.rowNumber++
	if err := q.addTriggerEvents(w, change, set.earlyAfterRow, values); err != nil {
		return err
	}
	if err := q.addKeyEvents(w, change); err != nil {
		return err
	}
	return q.addTriggerEvents(w, change, set.lateAfterRow, values)
}

func (set *triggerSet) countRows() int {
	if set.event == schema.Update {
		return 2
	}
	return 1
}

// splitRows returns the rows in the values of an event. One that the event lacks is nil.
func (set *triggerSet) splitRows(values []types.Value) (oldRow, newRow []types.Value) {
	rows, width := values[1:], len(set.ordinals)
	if set.event != schema.Insert {
		oldRow = rows[:width:width]
	}
	if set.event != schema.Delete {
		newRow = rows[len(rows)-width:]
	}
	return oldRow, newRow
}

// addTransitionRows also sets the first of values.
func (q *eventQueue) addTransitionRows(set *triggerSet, values []types.Value) (err error) {
	if !set.keepsOldRows && !set.keepsNewRows {
		return nil
	}
	index := q.findChangeSet(set)
	values[0] = types.NewInt(int64(index))
	oldRow, newRow := set.splitRows(values)
	if set.keepsOldRows {
		err = q.changeSets[index].Old.Add(q.state, oldRow)
	}
	if set.keepsNewRows && err == nil {
		err = q.changeSets[index].New.Add(q.state, newRow)
	}
	return err
}

func (q *eventQueue) addTriggerEvents(w *rowWriter, change *rowChange, triggers []*trigger, values []types.Value) error {
	for _, t := range triggers {
		isEnabled, err := t.isEnabled(q.state, change.oldRow, change.newRow)
		switch {
		case !isEnabled || err != nil:
		case q.state.ConstraintModes.IsTriggerDeferred(t.Trigger):
			// It would fire with the privileges of the session.
			if err := q.state.CheckUnrestricted("fire deferred trigger"); err != nil {
				return err
			}
			oldRow, newRow := t.set.splitRows(values)
			q.deferred = append(q.deferred, exec.DeferredTrigger{Table: w.table.OID, Trigger: t.OID, Event: t.set.event, Old: oldRow, New: newRow})
			err = q.state.Reserve(deferredTriggerBytes + types.MeasureValues(values))
		default:
			err = q.addEvent(w, &t.kind, values)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func newOptionalRecord(rowType types.Type, values []types.Value) types.Value {
	if values == nil {
		return types.Null
	}
	return types.NewRecord(rowType.Record.Fields, values)
}

func (q *eventQueue) fireTrigger(e *event) error {
	s, t := q.state, e.trigger
	call := exec.TriggerCall{Event: t.set.event}
	if t.IsRowLevel {
		oldRow, newRow := t.set.splitRows(e.values)
		call.Old, call.New = newOptionalRecord(t.set.rowType, oldRow), newOptionalRecord(t.set.rowType, newRow)
	} else if e.values[1].Int() != q.changeSets[e.values[0].Int()].endCount {
		return nil
	}
	if t.HasTransitionTables() {
		changes := q.changeSets[e.values[0].Int()]
		changes.isClosed, call.Transition = true, &changes.TransitionTables
	}
	_, err := t.fire(s.Context, call)
	return err
}

// deferredTriggerBytes is charged for each exec.DeferredTrigger, in addition to its values.
const deferredTriggerBytes = 72

// deferTriggers passes firings to the transaction.
func deferTriggers(c *exec.Context, firings []exec.DeferredTrigger) error {
	for _, firing := range firings {
		firing.TotalBytes = int64(deferredTriggerBytes + types.MeasureValues(firing.Old) + types.MeasureValues(firing.New))
		if count := len(c.DeferredTriggers); count > 0 {
			firing.TotalBytes += c.DeferredTriggers[count-1].TotalBytes
		}
		if firing.TotalBytes > c.GetMemoryLimit() {
			return pgerror.New(pgerrcode.OutOfMemory, "the rows of deferred triggers exceed the memory budget of %d bytes", c.GetMemoryLimit())
		}
		c.DeferredTriggers = append(c.DeferredTriggers, firing)
	}
	return nil
}

// FireDeferredTriggers fires those of c.DeferredTriggers that modes does not defer, including those that they add.
// It skips a trigger that has been dropped. getEnvironment returns the current one, which a trigger can change.
func FireDeferredTriggers(getEnvironment func() *plan.Environment, c *exec.Context, modes exec.ConstraintModes) error {
	if c.IsFiringDeferredTriggers {
		return nil // The running loop reaches the new ones.
	}
	c.IsFiringDeferredTriggers = true
	defer func() { c.IsFiringDeferredTriggers = false }()
	type linkedTrigger struct {
		fire    exec.TriggerFunction
		rowType types.Type
	}
	linked, resolver := map[*schema.Trigger]linkedTrigger{}, c.Catalog.(*schema.Resolver)
	var postponed []exec.DeferredTrigger
	for i := 0; i < len(c.DeferredTriggers); i++ {
		firing := c.DeferredTriggers[i]
		relation := resolver.Catalog.GetTable(firing.Table) // A table with deferred triggers cannot be dropped.
		definition := relation.GetTrigger(firing.Trigger)
		if definition == nil {
			continue
		} else if modes.IsTriggerDeferred(definition) {
			postponed = append(postponed, firing)
			continue
		}
		t, isLinked := linked[definition]
		if !isLinked {
			t.rowType = resolver.Catalog.GetRowType(relation)
			t.fire = plan.NewScope(getEnvironment()).LinkTrigger(relation, definition, t.rowType)
			linked[definition] = t
		}
		call := exec.TriggerCall{Event: firing.Event, Old: newOptionalRecord(t.rowType, firing.Old), New: newOptionalRecord(t.rowType, firing.New)}
		if _, err := t.fire(c, call); err != nil {
			return err
		}
	}
	c.DeferredTriggers = nil // Savepoints keep the former slice.
	return deferTriggers(c, postponed)
}

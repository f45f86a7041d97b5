package dml

import (
	"slices"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// foreignKeyTriggerName gives the events of foreign keys their position among the AFTER triggers of a row, which
// fire in the order of their names. In PostgreSQL they are triggers whose names start with it.
const foreignKeyTriggerName = "RI_ConstraintTrigger"

// trigger is a compiled schema.Trigger.
type trigger struct {
	*schema.Trigger
	set  *triggerSet
	fire exec.TriggerFunction
	// condition may be nil. It reads the rows from oldSlot and newSlot on.
	condition        exec.Expr
	oldSlot, newSlot int
	// kind is that of the events of an AFTER trigger.
	kind eventKind
}

// triggerSet is the triggers that one mutation, or one referential action, can fire.
type triggerSet struct {
	writer *writer
	// event is schema.Insert, Update or Delete.
	event   schema.Privileges
	rowType types.Type
	// ordinals has that of each field of rowType.
	ordinals       []int
	assignedFields []int

	beforeRow, beforeStatement, afterStatement []*trigger
	// earlyAfterRow precede the events of the foreign keys, and lateAfterRow follow them.
	earlyAfterRow, lateAfterRow []*trigger
	// keepsOldRows and keepsNewRows are set if a trigger has that transition table.
	keepsOldRows, keepsNewRows bool
	// hasStatementState is set if the table has a statement-level trigger for event, whatever its columns.
	hasStatementState bool
}

func isBeforeRowTrigger(t *schema.Trigger) bool { return t.IsBefore && t.IsRowLevel }

// hasBeforeRowTriggers reports whether a trigger may replace the rows of event.
func (w *writer) hasBeforeRowTriggers(event schema.Privileges) bool {
	return slices.ContainsFunc(w.table.ListTriggers(event), isBeforeRowTrigger)
}

// listFiredTriggers returns the triggers for event. An UPDATE assigns the columns at ordinals.
func (w *writer) listFiredTriggers(event schema.Privileges, ordinals []int) []*schema.Trigger {
	triggers := w.table.ListTriggers(event)
	if event != schema.Update || len(triggers) == 0 {
		return triggers
	}
	if ordinals = w.addDerivedOrdinals(ordinals); w.hasBeforeRowTriggers(event) {
		ordinals = append(slices.Clip(ordinals), listOrdinals(w.generated)...)
	}
	isAssigned := func(ordinal int) bool { return slices.Contains(ordinals, ordinal) }
	return slices.DeleteFunc(triggers, func(t *schema.Trigger) bool {
		return len(t.Columns) > 0 && !slices.ContainsFunc(w.table.GetOrdinals(t.Columns), isAssigned)
	})
}

// compileTriggers returns nil if there are none. Its arguments are those of listFiredTriggers.
func (w *writer) compileTriggers(scope *plan.Scope, event schema.Privileges, ordinals []int) (*triggerSet, error) {
	definitions := w.listFiredTriggers(event, ordinals)
	hasStatementState := slices.ContainsFunc(w.table.ListTriggers(event), func(t *schema.Trigger) bool { return !t.IsRowLevel })
	if len(definitions) == 0 && !hasStatementState {
		return nil, nil
	}
	set := &triggerSet{writer: w, event: event, rowType: scope.Environment.Catalog.GetRowType(w.table), hasStatementState: hasStatementState}
	for ordinal, column := range w.table.Columns {
		if slices.Contains(ordinals, ordinal) {
			set.assignedFields = append(set.assignedFields, len(set.ordinals))
		}
		if !column.Hidden {
			set.ordinals = append(set.ordinals, ordinal)
		}
	}
	for _, definition := range definitions {
		if err := set.addTrigger(scope, definition); err != nil {
			return nil, err
		}
	}
	return set, nil
}

func (set *triggerSet) addTrigger(scope *plan.Scope, definition *schema.Trigger) (err error) {
	t, w := &trigger{Trigger: definition, set: set}, set.writer
	t.fire, w.group.hasTriggers = scope.LinkTrigger(w.table, definition, set.rowType), true
	if t.IsBefore {
		w.group.beforeTriggers = append(w.group.beforeTriggers, definition)
	}
	if t.Condition != "" {
		scope = scope.NewSibling()
		t.oldSlot, t.newSlot = scope.AddTriggerRows(w.table)
		if t.condition, err = scope.CompileStoredCondition(t.Condition); err != nil {
			return err
		}
	}
	list := &set.lateAfterRow
	switch {
	case t.IsBefore && t.IsRowLevel:
		list = &set.beforeRow
	case t.IsBefore:
		list = &set.beforeStatement
	case !t.IsRowLevel:
		list = &set.afterStatement
	case t.Name < foreignKeyTriggerName:
		list = &set.earlyAfterRow
	}
	if *list = append(*list, t); !t.IsBefore {
		w.group.addEventKind(&t.kind, nil, nil)
		t.kind.trigger = t
	}
	set.keepsOldRows, set.keepsNewRows = set.keepsOldRows || t.OldTable != "", set.keepsNewRows || t.NewTable != ""
	return nil
}

func (set *triggerSet) listTriggers() []*trigger {
	return slices.Concat(set.beforeStatement, set.beforeRow, set.earlyAfterRow, set.lateAfterRow, set.afterStatement)
}

// needsExactRows reports whether set, which may be nil, rules out an escrow update, which reads no row.
func (set *triggerSet) needsExactRows() bool {
	return set != nil && (len(set.listTriggers()) > len(set.afterStatement) || set.keepsOldRows || set.keepsNewRows)
}

// isEnabled reports whether t fires for the extended rows, each of which may be nil.
func (t *trigger) isEnabled(s *exec.State, oldRow, newRow []types.Value) (bool, error) {
	if s.SkipsTrigger != nil && s.Depth == 0 && s.SkipsTrigger(t.Trigger) {
		return false, nil
	} else if isActive := t.IsActive(s.IsReplica); !isActive || t.condition == nil {
		return isActive, nil
	}
	if restore := confineToTable(s, t.set.writer.table); restore != nil {
		defer restore()
	}
	copy(t.set.writer.getSlots(s, t.oldSlot), oldRow)
	copy(t.set.writer.getSlots(s, t.newSlot), newRow)
	result, err := t.condition.Eval(s)
	return result.Bool(), err
}

// newRecord returns a copy of the extended row, or NULL if that is nil.
func (set *triggerSet) newRecord(row []types.Value) types.Value {
	if row == nil {
		return types.Null
	}
	return types.NewRecord(set.rowType.Record.Fields, appendProjection(make([]types.Value, 0, len(set.ordinals)), row, set.ordinals))
}

// runBeforeTriggers sets w.isRowSkipped, and may assign any visible column of change.newRow.
func (w *rowWriter) runBeforeTriggers(change *rowChange) error {
	s, set := w.state, change.triggers
	if w.isRowSkipped = false; len(set.beforeRow) == 0 {
		return nil
	} else if err := w.checkRowUnchanged(change.oldRow); err != nil {
		return err
	}
	change.assignments = nil
	for i, t := range set.beforeRow {
		// Generated columns are computed after the triggers. In PostgreSQL only an INSERT passes on what one has assigned.
		for j := 0; j < len(w.generated) && change.newRow != nil && (i == 0 || set.event == schema.Update); j++ {
			change.newRow[w.generated[j].ordinal] = types.Null
		}
		if isEnabled, err := t.isEnabled(s, change.oldRow, change.newRow); err != nil {
			return err
		} else if !isEnabled {
			continue
		}
		result, err := t.fire(s.Context, exec.TriggerCall{
			Event: set.event, Old: set.newRecord(change.oldRow), New: set.newRecord(change.newRow), AssignedFields: set.assignedFields,
		})
		if w.isRowSkipped = result.IsNull(); err != nil || w.isRowSkipped {
			return err
		} else if change.newRow != nil {
			w.replaceColumns(change, result.Record().Values)
		}
	}
	return nil
}

// replaceColumns stores the result of a trigger in change.newRow. A key that it has changed loses its origin.
func (w *rowWriter) replaceColumns(change *rowChange, values []types.Value) {
	origins := &change.origins
	for i, ordinal := range change.triggers.ordinals {
		column := &w.table.Columns[ordinal]
		hasOrigins := origins.fresh|origins.drawn != 0 || change.hasParentRegion
		if hasOrigins && !w.areIdentical(column.Type, change.newRow[ordinal], values[i]) {
			change.hasParentRegion = change.hasParentRegion && !slices.Contains(w.listParentRegionOrdinals(), ordinal)
			for j := range w.indexes {
				if index := &w.indexes[j]; slices.ContainsFunc(index.Columns, func(c schema.IndexColumn) bool { return c.Column == column.ID }) {
					origins.fresh, origins.drawn = origins.fresh&^index.bit, origins.drawn&^index.bit
				}
			}
		}
		change.newRow[ordinal] = values[i]
	}
}

func (w *writer) listParentRegionOrdinals() []int {
	if w.parentRegion == nil {
		return nil
	}
	return w.parentRegion.childOrdinals
}

// triggeredMutation fires the statement-level triggers of a mutation.
type triggeredMutation struct {
	exec.Mutation
	// sets are in the order of their BEFORE triggers. Their AFTER triggers have the opposite one.
	sets []*triggerSet
}

// addStatementTriggers wraps mutation if one of sets, which may be nil, has triggers.
func addStatementTriggers(mutation exec.Mutation, sets ...*triggerSet) exec.Mutation {
	if sets = slices.DeleteFunc(sets, func(set *triggerSet) bool { return set == nil }); len(sets) == 0 {
		return mutation
	}
	return &triggeredMutation{mutation, sets}
}

func (m *triggeredMutation) getTarget() *writer { return m.sets[0].writer }

// Start implements exec.Mutation.
func (m *triggeredMutation) Start(s *exec.State, step *exec.MutationStep) error {
	for _, set := range m.sets {
		if err := set.writer.group.getQueue(s).startStatement(set); err != nil {
			return err
		}
	}
	return m.Mutation.Start(s, step)
}

// Advance implements exec.Mutation.
func (m *triggeredMutation) Advance(s *exec.State, emit func() error) (rowCount int64, isDone bool, err error) {
	rowCount, isDone, err = m.Mutation.Advance(s, emit)
	for i := len(m.sets) - 1; i >= 0 && isDone && err == nil; i-- {
		err = m.sets[i].writer.group.getQueue(s).endStatement(m.sets[i])
	}
	return rowCount, isDone, err
}

// Describe implements exec.Mutation.
func (m *triggeredMutation) Describe() exec.Description {
	description := m.Mutation.Describe()
	for _, set := range m.sets {
		for _, t := range set.listTriggers() {
			if detail := "Trigger: " + t.Name; !slices.Contains(description.Details, detail) {
				description.Details = append(description.Details, detail)
			}
		}
	}
	return description
}

// FireTruncateTriggers fires the BEFORE or the AFTER triggers of a TRUNCATE of relation.
func FireTruncateTriggers(environment *plan.Environment, c *exec.Context, relation *schema.Table, isBefore bool) error {
	scope := plan.NewScope(environment)
	w, err := getWriter(scope, relation)
	if err != nil {
		return err
	}
	set, err := w.compileTriggers(scope, schema.Truncate, nil)
	if set == nil {
		return err
	} else if isBefore {
		return fireStatementTriggers(scope.NewState(c), set.beforeStatement)
	}
	return fireStatementTriggers(scope.NewState(c), set.afterStatement)
}

func fireStatementTriggers(s *exec.State, triggers []*trigger) error {
	for _, t := range triggers {
		isEnabled, err := t.isEnabled(s, nil, nil)
		if isEnabled && err == nil {
			_, err = t.fire(s.Context, exec.TriggerCall{Event: t.set.event})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

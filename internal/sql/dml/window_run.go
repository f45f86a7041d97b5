package dml

import (
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// run runs the window's events, or those up to the end of the first scan that has blocked rows, and returns their number.
func (w *window) run() (eventCount int, err error) {
	for err == nil && eventCount < len(w.events) {
		if eventCount > 0 && w.events[eventCount].scanNumber != w.events[eventCount-1].scanNumber && w.hasBlockedRows() {
			break
		}
		end := eventCount + countRowEvents(w.events[eventCount:])
		err = w.runOrBlockRow(eventRange{eventCount, end})
		eventCount = end
	}
	w.state.Release(w.keyBytes + w.childBytes)
	return eventCount, w.flushBatches(err)
}

func (w *window) runEvent(index int) error {
	e, key := &w.events[index], w.keys[index]
	if err := w.state.CheckCancellation(); err != nil {
		return err
	}
	if e.reference == nil {
		return w.checkNewChild(e, key)
	}
	w.scanOwner = nil
	w.cycle.observe(e)
	if e.reference.triggers != nil {
		return w.runTriggeredAction(e, key)
	}
	return w.applyToAllChildren(e, key)
}

// runTriggeredAction runs an action as a statement on the child table, whose owner its BEFORE triggers run as.
func (w *window) runTriggeredAction(e *event, key *keyState) error {
	s, triggers := w.state, e.reference.triggers
	defer s.Host.SetActingUser(s.Host.SetActingUser(triggers.writer.table.Owner))
	s.TriggerDepth++
	defer func() { s.TriggerDepth-- }()
	if err := w.startStatement(triggers); err != nil {
		return err
	} else if err := w.applyToAllChildren(e, key); err != nil {
		return err
	}
	return w.endStatement(triggers)
}

func (w *window) applyToAllChildren(e *event, key *keyState) error {
	if !w.isStreaming {
		return w.applyReference(e, key)
	}
	applyToChunk := func() error {
		defer w.forgetChildren()
		w.listUnlocked()
		return w.flushBatches(w.applyReference(e, key))
	}
	if err := w.searchChildren(w.foreignKeys[0], applyToChunk); err != nil {
		return err
	}
	return applyToChunk()
}

// checkNewChild fails if the row of e lacks its parent. As in PostgreSQL, it passes if an action has replaced that row.
func (w *window) checkNewChild(e *event, key *keyState) error {
	if hasParent, err := w.hasParent(key); hasParent || err != nil {
		return err
	}
	child := e.key.child
	primaryKey := slices.Clone(child.getBatch(w.state).getPrimaryKey(e.restoreIdentity()))
	if child.isActionTarget || w.hasRunStatements {
		if err := w.flushBatches(nil); err != nil {
			return err
		}
		row, err := child.getBatch(w.state).readCurrentRow(primaryKey)
		if row == nil || err != nil || !slices.EqualFunc(appendProjection(nil, row, child.identityOrdinals), e.getOtherValues(), areNotDistinct) {
			return err
		}
	}
	check := parentCheck{foreignKey: e.key, values: e.getKeyValues()}
	if w.state.ConstraintModes.IsDeferred(&e.key.ForeignKey) {
		return deferCheck(w.state, check, primaryKey)
	}
	return check.newError(w.state)
}

func areNotDistinct(a, b types.Value) bool { return types.Compare(a, b) == 0 }

// restoreIdentity returns a row with the columns that the check e has of its child.
func (e *event) restoreIdentity() []types.Value {
	row := e.key.child.allocateRow()
	for i, ordinal := range e.key.child.identityOrdinals {
		row[ordinal] = e.getOtherValues()[i]
	}
	return row
}

// getChildHome returns the home of the row of a check, where its parent is most likely, and else clusterid.GlobalHome.
func (e *event) getChildHome() clusterid.RegionID {
	if e.reference != nil || !e.key.hasParentAnywhere() {
		return clusterid.GlobalHome
	}
	home, _ := e.key.child.layout.GetHome(e.restoreIdentity()) // A written row has a valid home.
	return home
}

// applyReference runs the action or check of e on the children of key.
func (w *window) applyReference(e *event, key *keyState) error {
	if e.reference.changesChildren() {
		if err := w.changeChildren(e, key); err != nil || e.reference.event == parentMoved {
			return err
		}
	}
	// An action leaves a child with the old key if that is its default, or the new key rounded to its type.
	if !key.hasChild() {
		return nil
	}
	if isForbidden, err := w.forbidsChildren(e.reference, key); err != nil {
		return err
	} else if isForbidden {
		return e.key.newReferencedError(w.state, e.getKeyValues())
	}
	w.requireOldKey(e)
	return nil
}

// forbidsChildren reports whether r fails now if it leaves a child of key.
func (w *window) forbidsChildren(r *reference, key *keyState) (bool, error) {
	switch {
	case r.action == schema.Restrict:
		return true, nil
	case r.action != schema.SetDefault && w.state.ConstraintModes.IsDeferred(&r.ForeignKey):
		return false, nil
	}
	hasParent, err := w.hasParent(key)
	return !hasParent, err
}

// requireOldKey leaves the children of e to the end of the statement, which defers their check or moves them
// to the home of their new parent.
func (w *window) requireOldKey(e *event) {
	if e.key.SharesRegion() || w.state.ConstraintModes.IsDeferred(&e.key.ForeignKey) {
		w.parents.add(w.state, parentCheck{foreignKey: e.key, values: e.getKeyValues(), isRemoval: true}, clusterid.GlobalHome)
	}
}

func (w *window) changeChildren(e *event, key *keyState) error {
	s, writer := w.state, e.key.child.getActionWriter(w.state)
	if s.IsReplica && e.reference.event != parentMoved && key.hasChild() {
		// PostgreSQL would leave the children without their parent.
		return pgerror.Unsupported(`the action of constraint "%s" under session_replication_role = replica`, e.key.Name)
	}
	// As in PostgreSQL, the child's defaults and checks have the privileges of its owner.
	if s.Host != nil && len(key.children) > 0 && !e.reference.deletesChildren() {
		previous := s.Host.SetActingUser(writer.table.Owner)
		defer s.Host.SetActingUser(previous)
	}
	for _, child := range key.children {
		if !child.hasKey(key) {
			continue
		}
		if err := w.changeChild(e, child, writer); err != nil {
			return err
		}
	}
	return nil
}

func (w *window) changeChild(e *event, child *childRow, writer *rowWriter) error {
	r := e.reference
	if err := w.readChild(r, child, writer.oldRow); err != nil {
		return err
	}
	if r.event == parentMoved && !w.followsParent(e, writer.oldRow) {
		return nil
	}
	change := rowChange{oldRow: writer.oldRow, isAction: true, isRewrite: child.values != nil, triggers: r.triggers}
	if !r.deletesChildren() {
		change.newRow, change.assignments = writer.newRow, r.replacements
		change.hasParentRegion = r.action == schema.Cascade && r.SharesRegion()
		copy(writer.newRow, writer.oldRow)
		copy(w.state.Slots[r.newKeySlot:], e.getOtherValues())
		if err := applyAssignments(w.state, r.replacements, writer.newRow); err != nil {
			return err
		}
	}
	w.parents.hasChangedChildren = true
	if r.router != nil {
		return w.updateOrMoveChild(r.router, child, writer, change)
	} else if err := writer.write(change); err != nil {
		return err
	}
	return w.finishChange(child, writer, &change)
}

// finishChange follows the write of change to child.
func (w *window) finishChange(child *childRow, writer *rowWriter, change *rowChange) error {
	if writer.isRowSkipped {
		return nil
	} else if err := w.recordChange(child, change); err != nil {
		return err
	}
	return writer.flushIfFull()
}

// readChild locks child, and stores its current values in row.
func (w *window) readChild(r *reference, child *childRow, row []types.Value) error {
	if child.values != nil {
		copy(row, child.values)
		return nil
	}
	if child.stored == nil {
		if err := w.lockChild(child); err != nil {
			return err
		} else if child.stored == nil && w.hasRunStatements {
			return newTriggeredChangeError()
		}
	}
	return r.rowDecoder.Decode(child.primaryKey, child.stored, row)
}

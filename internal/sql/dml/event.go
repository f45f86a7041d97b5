package dml

import (
	"cmp"
	"slices"

	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// A statement has one queue of AFTER row events, which run once all its mutations have ended. Their order is that of
// PostgreSQL's trigger queue: rows in the order in which they were written; for one row, the foreign keys that
// reference it in the order of their creation, its own, and its triggers; and the events of the rows that an action writes
// at the end of the queue. A round is the events that the mutations, or the previous round, have queued.
//
//	DELETE FROM customers WHERE id IN (1, 2)
//
// queues "cascade to orders" and "restrict by invoices" for customer 1, and then for customer 2. The second round has
// "cascade to invoices" for each deleted order. So an invoice restricts, although a later cascade would delete it.
//
// Events run one by one, but those of a window share their reads (window.go). A check whose result cannot depend
// on its position bypasses the queue: parentChecks verifies each distinct key once, after the last event.

// eventKind is what an event does.
type eventKind struct {
	// number is the index of the kind in writerGroup.eventKinds.
	number int
	key    *foreignKey
	// reference is nil for the check of a new child.
	reference *reference
	// trigger, unless nil, replaces key and reference.
	trigger *trigger
}

// event is one action or check for one written row.
type event struct {
	*eventKind
	// values starts with those of the foreign key. For a reference, they are the parent's old values, and any new
	// ones follow. For a check, the child's columns at identityOrdinals follow.
	values []types.Value
	// rowNumber is equal for the events of one row, and scanNumber for those of the consecutive rows of one mutation
	// or action.
	rowNumber, scanNumber int32
}

func (e *event) getKeyValues() []types.Value   { return e.values[:len(e.key.childOrdinals)] }
func (e *event) getOtherValues() []types.Value { return e.values[len(e.key.childOrdinals):] }

// eventQueue is the state of the events of one execution.
type eventQueue struct {
	group     *writerGroup
	state     *exec.State
	execution uint64
	// pending is the next round.
	pending eventList
	parents parentChecks
	// activity is indexed by foreignKey.number.
	activity []keyActivity

	rowNumber, scanNumber int32
	// scanOwner has queued the latest event. It is nil at the start of an action.
	scanOwner *rowWriter
	// maxWindowEvents, unless zero, bounds the windows, after the children of a larger one took too much memory.
	maxWindowEvents int
	cycle           moveCycle
	// movesChildren is set by MoveChildrenToParents. Before that, a session that skips foreign keys moves no child.
	movesChildren bool
	// hasRunStatements is set once a nested statement may have changed rows.
	hasRunStatements bool
	changeSets       []*changeSet
	// deferred has the deferred triggers of the next round. They precede those that its events cause.
	deferred []exec.DeferredTrigger
}

// keyActivity is what the execution has done to one foreign key so far.
type keyActivity struct {
	// childHomes are those of the children that have needed a check, and parentHomes those of the removed parent keys.
	childHomes, parentHomes homeSet
}

func (g *writerGroup) getQueue(s *exec.State) *eventQueue {
	q := exec.GetLocal[eventQueue](s, g.local)
	if q.group == nil {
		q.group, q.state, q.activity = g, s, make([]keyActivity, g.foreignKeyCount)
	}
	if execution := s.GetExecution(); q.execution != execution {
		if q.execution, q.maxWindowEvents = execution, 0; q.pending.count > 0 { // The previous execution has failed.
			q.pending = eventList{}
		}
		q.hasRunStatements, q.changeSets, q.deferred, s.Writes = false, nil, nil, q
		q.parents.reset()
		clear(q.activity)
	}
	return q
}

// addRow queues the events of change, which w has written.
func (q *eventQueue) addRow(w *rowWriter, change *rowChange) error {
	if change.triggers != nil {
		return q.addTriggeredRow(w, change)
	}
	q.rowNumber++
	return q.addKeyEvents(w, change)
}

// addKeyEvents queues the actions and the checks of the foreign keys.
func (q *eventQueue) addKeyEvents(w *rowWriter, change *rowChange) error {
	if change.changed == 0 {
		return nil
	}
	if !q.movesChildren {
		w.deferParentChange(change)
	}
	for _, r := range w.references {
		if r.SharedRegion.MayHaveOrphans && r.event == parentMoved && !q.state.SkipsForeignKeys {
			if err := q.addOrphanMoves(w, r, change); err != nil {
				return err
			}
		}
		if q.state.SkipsForeignKeys && !(q.movesChildren && r.event == parentMoved) || !r.isCausedBy(w.batch, change) {
			continue
		}
		q.activity[r.number].parentHomes |= 1 << change.oldHome
		values := appendProjection(nil, change.oldRow, r.parentOrdinals)
		if change.newRow != nil {
			values = appendProjection(values, change.newRow, r.parentOrdinals)
		}
		if err := q.addEvent(w, &r.kind, values); err != nil {
			return err
		}
	}
	for _, key := range w.foreignKeys {
		if change.newRow == nil || q.state.SkipsForeignKeys && !key.SharesRegion() || !key.needsParent(change.newRow) {
			continue
		}
		if err := q.addChild(w, key, change); err != nil {
			return err
		}
	}
	return nil
}

// addChild requires the parent of the new row of change.
func (q *eventQueue) addChild(w *rowWriter, key *foreignKey, change *rowChange) error {
	s := q.state
	if change.keepsColumns(key.childOrdinals) && !key.evadesValidation(change) && !q.mayCancelCheck(w, key, change) {
		return exemptMovedRow(w, key, change)
	}
	q.activity[key.number].childHomes |= 1 << change.newHome
	isDeferred := key.isDeferred(s)
	// Under NOT VALID, other rows may have the same values and no parent, so the check has to know its row.
	needsIdentity := key.NotValid && (isDeferred || w.isActionTarget)
	isQueued := needsIdentity || key.hasOrderedChecks && !isDeferred
	if key.SharesRegion() && change.keepsColumns(key.listDeclaredOrdinals()) {
		isQueued = false
	}
	if isQueued {
		values := make([]types.Value, 0, len(key.childOrdinals)+len(w.identityOrdinals))
		values = appendProjection(appendProjection(values, change.newRow, key.childOrdinals), change.newRow,
			w.identityOrdinals)
		// The queue ignores a shared region, which has to be right only at the end.
		if err := q.addEvent(w, &key.check, values); err != nil || !key.SharesRegion() {
			return err
		}
	}
	return q.parents.addChild(s, key, change)
}

// mayCancelCheck reports whether the update may replace a row whose check of key is pending. That check passes
// if it does not find its row, so the new row needs one of its own.
func (q *eventQueue) mayCancelCheck(w *rowWriter, key *foreignKey, update *rowChange) bool {
	isQueued := update.isAction && q.activity[key.number].childHomes != 0 ||
		q.state.Depth > 0 && !update.keepsColumns(w.identityOrdinals) // The check may be that of an outer statement.
	isDeferred := key.NotValid && len(q.state.DeferredKeys) > 0 && w.changesPrimaryKey(update)
	return (isQueued || isDeferred) &&
		(update.isRewrite || q.state.Txn.HasWritten(w.getPrimaryKey(update.oldRow), kvrow.AllColumns))
}

func (q *eventQueue) addEvent(owner *rowWriter, kind *eventKind, values []types.Value) error {
	if q.scanOwner != owner {
		q.scanOwner, q.scanNumber = owner, q.scanNumber+1
	}
	return q.pending.add(q.state, event{kind, values, q.rowNumber, q.scanNumber})
}

// runEvents runs rounds until no event is left and all parents are verified.
func (q *eventQueue) runEvents() error {
	for {
		for q.cycle = (moveCycle{}); q.pending.count+len(q.deferred) > 0; q.cycle.roundCount++ {
			round, deferred := q.pending, q.deferred
			q.pending, q.deferred = eventList{}, nil
			if err := deferTriggers(q.state.Context, deferred); err != nil {
				return err
			} else if err := q.runRound(&round); err != nil {
				return err
			}
		}
		// The verification queues moves for the children whose parents are in other homes.
		if err := q.parents.verify(q.state, true); err != nil || q.pending.count == 0 {
			return err
		}
	}
}

func (q *eventQueue) runRound(round *eventList) error {
	for round.count > 0 {
		blocked, err := q.runUntilBlocked(round, true)
		for hasProgress := true; err == nil && blocked.count > 0; {
			retried, count := blocked, blocked.count
			blocked, err = q.runUntilBlocked(&retried, hasProgress)
			hasProgress = blocked.count < count
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runUntilBlocked runs the events of list, up to the end of the first scan that has blocked rows (blocked_row.go).
// It returns the events of those rows. Without mayBlock, such a row fails instead.
func (q *eventQueue) runUntilBlocked(list *eventList, mayBlock bool) (blocked eventList, err error) {
	var last event
	for list.count > 0 {
		events, err := list.peekRows(q.state, q.group.eventKinds)
		if err != nil || blocked.count > 0 && events[0].scanNumber != last.scanNumber {
			return blocked, err
		}
		runCount := 1
		if events[0].trigger != nil {
			err = q.fireTrigger(&events[0])
		} else {
			isRowSplit := last.eventKind != nil && last.rowNumber == events[0].rowNumber
			runCount, err = q.runWindow(events, mayBlock && !isRowSplit, &blocked)
		}
		if err != nil {
			return blocked, err
		}
		last = events[runCount-1]
		list.remove(q.state, runCount)
	}
	return blocked, nil
}

// runWindow runs some of the first events, or adds them to blocked, and returns their number.
func (q *eventQueue) runWindow(events []event, mayBlock bool, blocked *eventList) (eventCount int, err error) {
	eventCount = len(events)
	if q.group.runsStatements || q.group.hasTriggers {
		// A window knows nothing of the writes of a nested statement, which any trigger or action may run.
		mayRunStatement := func(e event) bool { return e.trigger != nil || e.reference != nil && e.reference.changesChildren() }
		if index := slices.IndexFunc(events, mayRunStatement); index >= 0 {
			eventCount, mayBlock = max(index, 1), false
		}
	}
	w, err := q.loadWindow(events[:eventCount])
	if err != nil {
		return 0, err
	}
	w.mayBlock, w.hasEarlierBlockedRows = mayBlock && len(w.events) >= countRowEvents(events), blocked.count > 0
	eventCount, err = w.run()
	for _, e := range w.listBlockedEvents() {
		err = cmp.Or(err, blocked.add(q.state, e))
	}
	return eventCount, err
}

// countRowEvents returns the number of events of the first row.
func countRowEvents(events []event) int {
	if count := slices.IndexFunc(events, func(e event) bool { return e.rowNumber != events[0].rowNumber }); count >= 0 {
		return count
	}
	return len(events)
}

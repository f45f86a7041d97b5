package dml

import (
	"cmp"
	"errors"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// A window is consecutive events that share their reads. It finds the children of all their keys with one search per
// foreign key, and looks up all their parents with one Get. Each write of an action then updates those results. So:
//
//	Invariant: for each key of an event, keyState equals what a read would return at that moment.
//
// For example, UPDATE users SET id = id - 3 cascades from 6 to 3 and then from 9 to 6. The second action adds its
// children to the state of key 6, where a later event would find them and the first, which has run, does not.

const (
	// The children of a window take at most 1/windowBudgetDivisor of the statement's memory budget.
	windowBudgetDivisor = 4
	// keyStateBytes and childRowBytes are charged for each keyState and childRow, in addition to their keys.
	keyStateBytes = 128
	childRowBytes = 160
)

// errWindowFull ends the search for children. errSearchComplete ends one that can find nothing new.
var (
	errWindowFull     = errors.New("dml: the children of the window exceed its memory")
	errSearchComplete = errors.New("dml: each key has a child")
)

type window struct {
	*eventQueue
	// events and keys are parallel.
	events []event
	keys   []*keyState
	// foreignKeys has those of the events, in the order of their first events.
	foreignKeys []*trackedForeignKey
	// children is indexed by primary key, as of the start of the window.
	children map[string]*childRow
	// unlocked has the children that actions will change, in that order, from the first that has not been locked.
	unlocked []*childRow
	// isStreaming is set if the window is one event, whose children do not fit into memory together.
	isStreaming          bool
	keyBytes, childBytes int
	blockedRows
	buffer []byte
	values []types.Value
}

// trackedForeignKey has the state of each value of one foreign key that an event of the window names.
type trackedForeignKey struct {
	*foreignKey
	// keys is indexed by the encoded values of the declared columns.
	keys map[string]*keyState
	// search finds the children of removedKeys. It is nil if the events are all checks of new children.
	search      *childSearch
	removedKeys [][]types.Value
}

// keyState describes the rows that have one value of a foreign key, in whichever region.
type keyState struct {
	// lookup locates the parent.
	lookup parentCheck
	// hasParent is valid if isParentKnown is set.
	hasParent, isParentKnown bool
	// children has each row that has referenced the key during the window. It is complete for the key of a reference,
	// except that one child stands for all in a table that no action changes.
	children []*childRow
}

// childRow is a row that references a key of the window.
type childRow struct {
	primaryKey []byte
	writer     *writer
	// keys are those that the row references now.
	keys []*keyState
	// stored is set once the row is locked, until it changes. values is set from then on, while it has keys.
	stored kvrow.Row
	values []types.Value
	// blockedRowIndexes index window.blocked.
	blockedRowIndexes []int
}

func (c *childRow) hasKey(key *keyState) bool { return slices.Contains(c.keys, key) }

func (k *keyState) hasChild() bool {
	return slices.ContainsFunc(k.children, func(child *childRow) bool { return child.hasKey(k) })
}

// loadWindow returns a window of the first of events, as many as there is memory for.
func (q *eventQueue) loadWindow(events []event) (*window, error) {
	for {
		count := min(len(events), cmp.Or(q.maxWindowEvents, len(events)))
		for count > countRowEvents(events) && count < len(events) && events[count].rowNumber == events[count-1].rowNumber {
			count--
		}
		w := &window{eventQueue: q, events: events[:count], children: map[string]*childRow{}}
		err := w.addKeys()
		if err == nil {
			err = w.findChildren()
		}
		if !errors.Is(err, errWindowFull) {
			if count > q.maxWindowEvents/2 && w.childBytes < w.getChildLimit()/4 {
				q.maxWindowEvents *= 2
			}
			return w, err
		}
		if w.forgetChildren(); count == 1 {
			w.isStreaming = true
			return w, nil
		}
		q.state.Release(w.keyBytes)
		q.maxWindowEvents = count / 2
	}
}

func (w *window) getChildLimit() int { return int(w.state.GetMemoryLimit() / windowBudgetDivisor) }

func (w *window) addKeys() error {
	w.keys = make([]*keyState, len(w.events))
	for i := range w.events {
		e := &w.events[i]
		index := slices.IndexFunc(w.foreignKeys, func(k *trackedForeignKey) bool { return k.foreignKey == e.key })
		if index < 0 {
			index = len(w.foreignKeys)
			w.foreignKeys = append(w.foreignKeys, &trackedForeignKey{foreignKey: e.key, keys: map[string]*keyState{}})
		}
		tracked := w.foreignKeys[index]
		w.buffer = appendGroupKeys(w.buffer[:0], e.values[:len(e.key.Columns)])
		if w.keys[i] = tracked.keys[string(w.buffer)]; w.keys[i] == nil {
			w.keys[i] = &keyState{lookup: parentCheck{foreignKey: e.key, values: e.getKeyValues()}}
			tracked.keys[string(w.buffer)], w.keyBytes = w.keys[i], w.keyBytes+keyStateBytes+len(w.buffer)
		}
		if e.reference != nil {
			tracked.search, tracked.removedKeys = &e.reference.childSearch, w.appendChildKeys(tracked.removedKeys, e)
		}
	}
	return w.state.Reserve(w.keyBytes)
}

// findKey returns the state of the value of tracked that row has at ordinals, or nil.
func (w *window) findKey(tracked *trackedForeignKey, row []types.Value, ordinals []int) *keyState {
	if row == nil {
		return nil
	}
	w.values = appendProjection(w.values[:0], row, ordinals[:len(tracked.Columns)])
	if slices.ContainsFunc(w.values, types.Value.IsNull) {
		return nil
	}
	w.buffer = appendGroupKeys(w.buffer[:0], w.values)
	return tracked.keys[string(w.buffer)]
}

func (w *window) findChildren() error {
	for _, tracked := range w.foreignKeys {
		if tracked.search == nil {
			continue
		}
		if err := w.searchChildren(tracked, func() error { return errWindowFull }); err != nil {
			return err
		}
	}
	w.listUnlocked()
	return nil
}

// searchChildren adds the children of tracked. It calls handleFull whenever the window has no memory for more.
func (w *window) searchChildren(tracked *trackedForeignKey, handleFull func() error) error {
	b, referencedCount := tracked.child.getBatch(w.state), 0
	err := tracked.search.visitCandidates(w.state, tracked.removedKeys, func(row []types.Value) error {
		key := w.findKey(tracked, row, tracked.childOrdinals)
		if key == nil || len(key.children) > 0 && !b.isActionTarget {
			return nil
		}
		if err := w.addChild(key, b.writer, b.getPrimaryKey(row)); err != nil {
			return err
		}
		if referencedCount++; referencedCount == len(tracked.keys) && !b.isActionTarget {
			return errSearchComplete
		} else if w.childBytes > w.getChildLimit() {
			return handleFull()
		}
		return nil
	})
	if errors.Is(err, errSearchComplete) {
		return nil
	}
	return err
}

func (w *window) addChild(key *keyState, owner *writer, primaryKey []byte) (err error) {
	child := w.children[string(primaryKey)]
	if child == nil {
		child = &childRow{primaryKey: slices.Clone(primaryKey), writer: owner}
		w.children[kvkey.ViewKey(child.primaryKey)] = child
		err = w.reserveForChildren(childRowBytes + len(primaryKey))
	}
	child.keys, key.children = append(child.keys, key), append(key.children, child)
	return err
}

func (w *window) reserveForChildren(byteCount int) error {
	w.childBytes += byteCount
	return w.state.Reserve(byteCount)
}

func (w *window) listUnlocked() {
	for i := range w.events {
		if r := w.events[i].reference; r != nil && r.changesChildren() {
			w.unlocked = append(w.unlocked, w.keys[i].children...)
		}
	}
}

func (w *window) forgetChildren() {
	w.state.Release(w.childBytes)
	w.childBytes, w.unlocked = 0, nil
	clear(w.children)
	for _, key := range w.keys {
		key.children = nil
	}
}

// lockChild sets child.stored, along with that of the children that actions will change next. Each is as the search
// saw it: had it changed, taking the lock would have restarted the statement.
func (w *window) lockChild(child *childRow) error {
	children, keys := []*childRow{child}, keySet{}
	keys.add(child.primaryKey)
	for ; len(w.unlocked) > 0 && len(children) < maxBatchRows; w.unlocked = w.unlocked[1:] {
		if next := w.unlocked[0]; next.stored == nil && next.values == nil && len(next.keys) > 0 {
			if _, isNew := keys.add(next.primaryKey); isNew {
				children = append(children, next)
			}
		}
	}
	rows, err := keys.fetch(w.state, 0, kv.ReadOptions{Lock: kv.LockWait})
	for i, locked := range children {
		locked.stored = rows[i]
	}
	return err
}

// recordChange restores the invariant after an action has applied change to child.
func (w *window) recordChange(child *childRow, change *rowChange) error {
	oldKeys, oldBytes := child.keys, types.MeasureValues(child.values)
	child.keys, child.stored, child.values = nil, nil, nil
	for _, tracked := range w.foreignKeys {
		if tracked.Parent == child.writer.table.OID {
			if key := w.findKey(tracked, change.oldRow, tracked.parentOrdinals); key != nil {
				key.hasParent, key.isParentKnown = false, true
			}
			if key := w.findKey(tracked, change.newRow, tracked.parentOrdinals); key != nil {
				key.hasParent, key.isParentKnown = true, true
			}
		}
		if tracked.child != child.writer {
			continue
		}
		if key := w.findKey(tracked, change.newRow, tracked.childOrdinals); key != nil {
			if child.keys = append(child.keys, key); !slices.Contains(oldKeys, key) {
				key.children = append(key.children, child)
			}
		}
	}
	if len(child.keys) > 0 {
		child.values = slices.Clone(change.newRow)
	}
	w.wakeRowsBlockedBy(child)
	return w.reserveForChildren(types.MeasureValues(child.values) - oldBytes)
}

// hasParent reports whether a parent has key now. It also looks up the parents that other events will need.
func (w *window) hasParent(key *keyState) (bool, error) {
	if key.isParentKnown {
		return key.hasParent, nil
	}
	if err := w.flushBatches(nil); err != nil {
		return false, err
	}
	var lookups parentChecks
	for i, other := range w.keys {
		r := w.events[i].reference
		isNeeded := other == key || r == nil || r.action == schema.NoAction && len(other.children) > 0
		if isNeeded && !other.isParentKnown {
			lookup := other.lookup
			lookup.state, other.hasParent, other.isParentKnown = other, true, true
			lookups.add(w.state, lookup, w.events[i].getChildHome())
		}
	}
	missing, err := lookups.takeMissing(w.state)
	for _, lookup := range missing {
		lookup.state.hasParent = false
	}
	return key.hasParent, err
}

// flushBatches lets reads see the writes of the actions, if err is nil. Otherwise it returns the first error of
// the window, which a buffered write may have.
func (w *window) flushBatches(err error) error {
	for _, target := range w.group.writers {
		if target.isActionTarget {
			err = target.getBatch(w.state).endMutation(err)
		}
	}
	return err
}

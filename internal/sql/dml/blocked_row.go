package dml

import "slices"

// PostgreSQL deletes the rows of one scan in their physical order, which is often that of their insertion, and
// regionsql in the order of their keys. A statement must not fail for that reason alone. So a deleted row is blocked
// while a child would fail its RESTRICT or NO ACTION: none of its events runs until the action of another row of
// its scan has changed that child. If the scan ends first, the row runs and fails.
//
// If member 1 reviews (RESTRICT) a document that member 2 owns (CASCADE), deleting both runs member 2 first.

// eventRange is the indexes of the events of one row in a window.
type eventRange struct{ start, end int }

// blockedRows is the part of a window that reorders rows.
type blockedRows struct {
	mayBlock bool
	// hasEarlierBlockedRows is set if an earlier window has left blocked rows of the first scan.
	hasEarlierBlockedRows bool
	// blocked has each row that has been blocked. That of a row which has run since is empty.
	blocked      []eventRange
	blockedCount int
	// wokenIndexes index the rows of blocked whose child has changed.
	wokenIndexes []int
}

func (b *blockedRows) hasBlockedRows() bool { return b.hasEarlierBlockedRows || b.blockedCount > 0 }

func (b *blockedRows) wakeRowsBlockedBy(child *childRow) {
	b.wokenIndexes, child.blockedRowIndexes = append(b.wokenIndexes, child.blockedRowIndexes...), nil
}

func (w *window) listBlockedEvents() (events []event) {
	for _, row := range w.blocked {
		events = append(events, w.events[row.start:row.end]...)
	}
	return events
}

// runOrBlockRow runs the events of row unless it is blocked, and then those of the rows that it unblocks.
func (w *window) runOrBlockRow(row eventRange) error {
	w.wokenIndexes = append(w.wokenIndexes[:0], len(w.blocked))
	w.blocked, w.blockedCount = append(w.blocked, row), w.blockedCount+1
	for i := 0; i < len(w.wokenIndexes); i++ {
		index := w.wokenIndexes[i]
		row := w.blocked[index]
		if child, err := w.findBlockingChild(row); err != nil {
			return err
		} else if child != nil {
			child.blockedRowIndexes = append(child.blockedRowIndexes, index)
			continue
		}
		if w.blocked[index], w.blockedCount = (eventRange{}), w.blockedCount-1; index == len(w.blocked)-1 {
			w.blocked = w.blocked[:index]
		}
		for eventIndex := row.start; eventIndex < row.end; eventIndex++ {
			if err := w.runEvent(eventIndex); err != nil {
				return err
			}
		}
	}
	return nil
}

// findBlockingChild returns a child that would fail a check of row and that another row might change, or nil.
func (w *window) findBlockingChild(row eventRange) (*childRow, error) {
	for i := row.start; i < row.end && w.mayBlock; i++ {
		check, key := w.events[i].reference, w.keys[i]
		if check == nil || !check.dependsOnScanOrder {
			continue
		}
		index := slices.IndexFunc(key.children, func(child *childRow) bool {
			return child.hasKey(key) && !w.removesReference(eventRange{row.start, i}, child, check)
		})
		if index < 0 {
			continue
		}
		if isForbidden, err := w.forbidsChildren(check, key); isForbidden || err != nil {
			return key.children[index], err
		}
	}
	return nil, nil
}

// removesReference reports whether the action of one of events would end the reference that check finds in child.
func (w *window) removesReference(events eventRange, child *childRow, check *reference) bool {
	for i := events.start; i < events.end; i++ {
		if r := w.events[i].reference; r != nil && child.hasKey(w.keys[i]) && r.canRemoveReference(check) {
			return true
		}
	}
	return false
}

package mvcc

import (
	"slices"
	"sync/atomic"

	"regionsql/internal/base/arena"
	"regionsql/internal/hlc"
	"regionsql/internal/kvrow"
)

// intentList holds the undecided writes of a row that readers wait for. A hot row has thousands
// when its log falls behind, so no step visits them all: they mostly come and go in timestamp order.
type intentList struct {
	// writes is sorted by Intent.Timestamp, and columns covers at least theirs.
	writes  []pendingWrite
	columns kvrow.ColumnSet
	// lastQuery is the timestamp of the last single query that met one of writes. Readers share the mutex.
	lastQuery atomic.Int64
}

func (l *intentList) add(slab *arena.Slab, added pendingWrite) {
	index := len(l.writes)
	for index > 0 && l.writes[index-1].intent.Timestamp > added.intent.Timestamp {
		index--
	}
	l.writes, l.columns = arena.InsertElement(slab, l.writes, index, added), l.columns|added.changed
}

// remove drops one write of intent.
func (l *intentList) remove(slab *arena.Slab, intent *Intent) {
	index := slices.IndexFunc(l.writes, func(write pendingWrite) bool { return write.intent == intent })
	copy(l.writes[1:], l.writes[:index])
	l.writes = dropLeading(slab, l.writes, 1)
	if len(l.writes) == 0 {
		l.columns = 0
	}
}

// findOldest returns the write of columns with the lowest timestamp, or nil.
func (l *intentList) findOldest(columns kvrow.ColumnSet) *pendingWrite {
	for i := 0; l.columns&columns != 0 && i < len(l.writes); i++ {
		if l.writes[i].changed&columns != 0 {
			return &l.writes[i]
		}
	}
	return nil
}

// HasUnorderedIntent reports whether key has a non-global intent without IsOrderedByLog.
func (t *Table) HasUnorderedIntent(key []byte) bool {
	row := t.findHistory(key)
	return row != nil && slices.ContainsFunc(row.intents.writes, func(write pendingWrite) bool {
		return !write.intent.IsOrderedByLog
	})
}

// HasQueriedRow reports whether a single query above since has met another intent on one of the rows of i, which is in
// a table.
func (i *Intent) HasQueriedRow(since hlc.Timestamp) bool {
	return slices.ContainsFunc(i.rows, func(row *history) bool {
		return row != nil && row.intents.lastQuery.Load() > int64(since)
	})
}

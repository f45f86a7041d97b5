package mvcc

import (
	"bytes"
	"sort"

	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// minSearchedWrites is the size from which AddCommitIntent creates no histories. Every read visits each such
// intent, so they must be few.
const minSearchedWrites = 256

// pendingRun is a part of an Intent that no history shows.
type pendingRun struct {
	intent *Intent
	// The spans of writes are sorted and disjoint.
	writes []protocol.Write
}

// getChangedColumns returns the columns that the run changes in span.
func (r pendingRun) getChangedColumns(span kvkey.Span) (changed kvrow.ColumnSet) {
	first := sort.Search(len(r.writes), func(i int) bool { return bytes.Compare(r.writes[i].Key, span.Start) >= 0 })
	if first > 0 && r.writes[first-1].GetSpan().Contains(span.Start) {
		changed = r.writes[first-1].Changed
	}
	for i := first; i < len(r.writes) && span.Contains(r.writes[i].Key); i++ {
		changed |= r.writes[i].Changed
	}
	return changed
}

// AddCommitIntent is AddIntent for a proposed global commit. Readers search a long sorted list of row writes
// in place, since creating its histories would hold the mutex for milliseconds.
func (t *Table) AddCommitIntent(intent *Intent) {
	if len(intent.Writes) < minSearchedWrites || !areSortedRowWrites(intent.Writes) {
		t.AddIntent(intent)
		return
	}
	t.getIntentSet(intent).add(intent)
	t.pendingRuns = append(t.pendingRuns, pendingRun{intent, intent.Writes})
}

func areSortedRowWrites(writes []protocol.Write) bool {
	for i := range writes {
		isInOrder := i == 0 || bytes.Compare(writes[i-1].Key, writes[i].Key) < 0
		if !isInOrder || writes[i].Kind == protocol.Bulk {
			return false
		}
	}
	return true
}

package mvcc

import (
	"slices"
	"sort"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// version is one committed change of a row.
type version struct {
	timestamp hlc.Timestamp
	// preparedAt is what S5 compares with a reader's first contact.
	preparedAt hlc.Timestamp
	changed    kvrow.ColumnSet
	// row is the value after a replacement: nil for a deletion, and unused in a delta. It is in the slab
	// unless isLargeValue, and then the version's bucket keeps it alive.
	row kvrow.Row
	// isPatch is set if row has only the changed columns.
	isPatch bool
	// isMoved is protocol.Write.IsMoved.
	isMoved bool
}

// isLargeValue reports whether a version refers to value instead of copying it under the mutex.
func isLargeValue(value kvrow.Row) bool { return len(value) > arena.MaxRecycledBytes }

// applyTo returns what a replacement makes of previous.
func (v *version) applyTo(previous kvrow.Row) kvrow.Row {
	if !v.isPatch {
		return v.row
	}
	if previous == nil {
		return nil
	}
	return kvrow.ReplaceColumns(make([]byte, 0, len(previous)+len(v.row)), previous, v.row, v.changed)
}

// versionList is sorted by timestamp.
type versionList []version

// countThrough returns the number of versions at or below timestamp.
// Most timestamps are those of a stored row or of the present, so it searches from the ends.
func (l versionList) countThrough(timestamp hlc.Timestamp) int {
	switch {
	case len(l) == 0 || l[len(l)-1].timestamp <= timestamp:
		return len(l)
	case l[0].timestamp > timestamp:
		return 0
	}
	start := len(l) - 2
	for l[start].timestamp > timestamp {
		start = max(2*start-len(l), 0)
	}
	return start + sort.Search(len(l)-start, func(i int) bool { return l[start+i].timestamp > timestamp })
}

// combine returns the net effect of the replacements in (after, through], or the zero version.
func (l versionList) combine(after, through hlc.Timestamp) (net version) {
	end := l.countThrough(through)
	if end == 0 || l[end-1].timestamp <= after {
		return version{}
	}
	first := end - 1
	for first > 0 && l[first].isPatch && l[first-1].timestamp > after {
		first--
	}
	net = l[first]
	for _, patch := range l[first+1 : end] {
		net.row, net.timestamp, net.changed = patch.applyTo(net.row), patch.timestamp, net.changed|patch.changed
	}
	return net
}

// history is the part of a row's state that is not yet flushed into storage. It lies in Table.slab, with
// its key and its lists.
type history struct {
	key  string
	hash uint64
	// index is kept alive by Table.indexes.
	index *index

	replacements versionList
	deltas       *deltaList
	intents      intentList
	// globalIntentCount counts the undecided writes whose outcome readers learn from the global
	// log. globalIntentColumns covers at least their columns.
	globalIntentCount   int
	globalIntentColumns kvrow.ColumnSet
	// lastBucket is the bucket that most recently received this history. newestBucket is the highest that
	// lists it, or zero.
	lastBucket, newestBucket int64
}

type pendingWrite struct {
	intent  *Intent
	changed kvrow.ColumnSet
}

func (h *history) addReplacement(slab *arena.Slab, added version) {
	index := h.replacements.countThrough(added.timestamp)
	// Only deltas are concurrent, so only they may share a timestamp.
	if index > 0 && h.replacements[index-1].timestamp >= added.timestamp {
		invariant.Failf("a row has two replacements at timestamp %d", added.timestamp)
	}
	if !isLargeValue(added.row) {
		added.row = arena.CloneSlice(slab, added.row)
	}
	h.replacements = arena.InsertElement(slab, h.replacements, index, added)
}

func (h *history) addDelta(slab *arena.Slab, added version, txn protocol.TxnID, delta kvrow.Row) {
	if h.deltas == nil {
		h.deltas = arena.NewObject[deltaList](slab)
	}
	h.deltas.insert(slab, added, txn, delta)
}

// getSuffix returns the key without its index prefix.
func (h *history) getSuffix() []byte { return viewAsBytes(h.key[kvkey.IndexPrefixLength:]) }

// isUnused reports whether neither a bucket nor an intent refers to h, which then has no versions.
func (h *history) isUnused() bool {
	return h.newestBucket == 0 && len(h.intents.writes) == 0 && h.globalIntentCount == 0
}

func (h *history) removeGlobalIntent() {
	invariant.Assert(h.globalIntentCount > 0, "an intent is removed once")
	h.globalIntentCount--
	if h.globalIntentCount == 0 {
		h.globalIntentColumns = 0
	}
}

// listVersions returns the lists that can hold a change of columns.
func (h *history) listVersions(columns kvrow.ColumnSet) [2]versionList {
	if h.deltas == nil || h.deltas.columns&columns == 0 {
		return [2]versionList{h.replacements}
	}
	return [2]versionList{h.replacements, h.deltas.versions}
}

// getRow returns the row at timestamp, given the stored one. A flush in progress may already have
// stored some of the versions, which stored.timestamp tells. h may be nil. The result is not in the slab.
func (h *history) getRow(timestamp hlc.Timestamp, stored storedRow, memory *arena.Arena[byte]) kvrow.Row {
	if h == nil {
		return stored.row
	}
	net := h.replacements.combine(stored.timestamp, timestamp)
	if net.timestamp != 0 {
		stored = storedRow{net.applyTo(stored.row), net.timestamp}
	}
	var buffer [smallDeltaBytes]byte
	delta := h.deltas.sum(buffer[:], stored.timestamp, timestamp)
	switch {
	case delta != nil && stored.row != nil:
		return kvrow.ApplyDelta(memory.Make(len(stored.row)+len(delta)), stored.row, delta)
	case net.timestamp != 0 && !isLargeValue(stored.row):
		return memory.Clone(stored.row)
	}
	return stored.row
}

// findLastChange returns the timestamp of the newest change of columns at or below through, or zero.
func (h *history) findLastChange(columns kvrow.ColumnSet, through hlc.Timestamp) (last hlc.Timestamp) {
	for _, versions := range h.listVersions(columns) {
		for _, candidate := range slices.Backward(versions[:versions.countThrough(through)]) {
			if candidate.changed&columns != 0 {
				last = max(last, candidate.timestamp)
				break
			}
		}
	}
	return last
}

// findNextChange returns the timestamp of the oldest change of columns above after, or hlc.MaxTimestamp.
func (h *history) findNextChange(columns kvrow.ColumnSet, after hlc.Timestamp) hlc.Timestamp {
	next := hlc.MaxTimestamp
	for _, versions := range h.listVersions(columns) {
		for _, candidate := range versions[versions.countThrough(after):] {
			if candidate.changed&columns != 0 {
				next = min(next, candidate.timestamp)
				break
			}
		}
	}
	return next
}

// trim drops the versions at or below through.
func (h *history) trim(slab *arena.Slab, through hlc.Timestamp) {
	count := h.replacements.countThrough(through)
	for _, dropped := range h.replacements[:count] {
		if !isLargeValue(dropped.row) {
			arena.FreeSlice(slab, dropped.row)
		}
	}
	h.replacements = dropLeading(slab, h.replacements, count)
	if h.deltas == nil {
		return
	}
	h.deltas.trim(slab, through)
	if len(h.deltas.versions) == 0 {
		h.deltas.free(slab)
		h.deltas = nil
	}
}

// dropLeading returns a list in slab without its first count elements. It frees a list that becomes empty.
func dropLeading[T any](slab *arena.Slab, list []T, count int) []T {
	if count < len(list) {
		return list[count:]
	}
	arena.FreeSlice(slab, list)
	return nil
}

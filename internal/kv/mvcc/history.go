package mvcc

import (
	"cmp"
	"slices"
	"sort"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// version is one committed change of a row.
type version struct {
	timestamp hlc.Timestamp
	// preparedAt is what S5 compares with a reader's first contact.
	preparedAt hlc.Timestamp
	changed    kv.ColumnSet
	// row is the value after a replacement: nil for a deletion, and unused in a delta.
	row kv.Row
	// isPatch is set if row has only the changed columns.
	isPatch bool
}

// applyTo returns what a replacement makes of previous.
func (v *version) applyTo(previous kv.Row) kv.Row {
	if !v.isPatch {
		return v.row
	}
	if previous == nil {
		return nil
	}
	return kv.ReplaceColumns(make([]byte, 0, len(previous)+len(v.row)), previous, v.row, v.changed)
}

// versionList is sorted by timestamp.
type versionList []version

// countThrough returns the number of versions at or below timestamp.
func (l versionList) countThrough(timestamp hlc.Timestamp) int {
	if len(l) == 0 || l[len(l)-1].timestamp <= timestamp {
		return len(l)
	}
	return sort.Search(len(l), func(i int) bool { return l[i].timestamp > timestamp })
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

// deltaList holds the escrow changes of a row. Prefix sums make a read O(log n) however hot the row is.
type deltaList struct {
	versions versionList
	columns  kv.ColumnSet
	// sums is sorted by column.
	sums        []columnSums
	assignments assignmentList
	// Most rows get one delta of one column, which these hold without further allocations.
	firstVersion [1]version
	firstSums    [1]columnSums
	firstPrefix  [2]int64
}

func newDeltaList() *deltaList {
	d := new(deltaList)
	d.versions, d.sums = d.firstVersion[:0], d.firstSums[:0]
	return d
}

// columnSums satisfies: prefix[j]-prefix[i] is the total change of column in versions[i:j].
type columnSums struct {
	column kv.ColumnID
	prefix []int64
}

func (d *deltaList) insert(added version, txn protocol.TxnID, delta kv.Row) {
	for fields := delta.Fields(); fields.Next(); {
		if fields.IsBytes {
			d.assignments = d.assignments.insert(CommitOrder{added.timestamp, txn}, &fields)
			continue
		}
		index, found := slices.BinarySearchFunc(d.sums, fields.Column, func(sums columnSums, column kv.ColumnID) int {
			return cmp.Compare(sums.column, column)
		})
		if !found {
			prefix := d.firstPrefix[:1]
			if len(d.sums)+len(d.versions) > 0 {
				prefix = make([]int64, len(d.versions)+1)
			}
			d.sums = slices.Insert(d.sums, index, columnSums{fields.Column, prefix})
		}
	}
	index := d.versions.countThrough(added.timestamp)
	d.versions = slices.Insert(d.versions, index, added)
	d.columns |= added.changed
	for i := range d.sums {
		sums := &d.sums[i]
		change, _ := delta.GetInt(sums.column)
		sums.prefix = slices.Insert(sums.prefix, index+1, sums.prefix[index])
		invariant.Assert(len(sums.prefix) == len(d.versions)+1, "each delta has a prefix sum")
		for j := index + 1; j < len(sums.prefix); j++ {
			sums.prefix[j] += change
		}
	}
}

// sum returns the net effect of the deltas in (after, through], or nil if there are none. It may use buffer.
func (d *deltaList) sum(buffer []byte, after, through hlc.Timestamp) kv.Row {
	if d == nil {
		return nil
	}
	first, end := d.versions.countThrough(after), d.versions.countThrough(through)
	if first >= end {
		return nil
	}
	total := kv.NewRow(buffer)
	for _, sums := range d.sums {
		start := first
		if last := d.assignments.findColumn(sums.column).findLast(after, through); last != nil {
			start = d.versions.countThrough(last.Timestamp)
		}
		// A column that only earlier deltas changed may be NULL by now.
		if change := sums.prefix[end] - sums.prefix[start]; change != 0 {
			total = total.AppendInt(sums.column, change)
		}
	}
	if len(d.assignments) == 0 {
		return total
	}
	var assignmentBuffer [32]byte
	assigned := d.assignments.combine(assignmentBuffer[:], after, through)
	return kv.CombineDeltas(make([]byte, 0, len(assigned)+len(total)), assigned, total)
}

// history is the part of a row's state that is not yet flushed into storage.
type history struct {
	key string
	// The arrays hold a short key, one version and one intent without further allocations.
	keyArray         [40]byte
	firstReplacement [1]version
	firstIntent      [1]pendingWrite
	// index is nil once the history has been removed from it.
	index *index

	replacements versionList
	deltas       *deltaList
	intents      intentList
	// globalIntentCount counts the undecided writes whose outcome readers learn from the global
	// log. globalIntentColumns covers at least their columns.
	globalIntentCount   int
	globalIntentColumns kv.ColumnSet
	// lastBucket is the flush bucket that most recently received this history.
	lastBucket int64
}

type pendingWrite struct {
	intent  *Intent
	changed kv.ColumnSet
}

func newHistory(parent *index, key []byte) *history {
	h := &history{index: parent}
	h.key = kv.ViewKey(append(h.keyArray[:0], key...))
	h.replacements = h.firstReplacement[:0]
	h.intents.writes = h.firstIntent[:0]
	return h
}

// getSuffix returns the key without its index prefix.
func (h *history) getSuffix() []byte { return viewAsBytes(h.key[kv.IndexPrefixLength:]) }

func (h *history) isEmpty() bool {
	return len(h.replacements) == 0 && h.deltas == nil && len(h.intents.writes) == 0 && h.globalIntentCount == 0
}

func (h *history) removeGlobalIntent() {
	invariant.Assert(h.globalIntentCount > 0, "an intent is removed once")
	h.globalIntentCount--
	if h.globalIntentCount == 0 {
		h.globalIntentColumns = 0
	}
}

// listVersions returns the lists that can hold a change of columns.
func (h *history) listVersions(columns kv.ColumnSet) [2]versionList {
	if h.deltas == nil || h.deltas.columns&columns == 0 {
		return [2]versionList{h.replacements}
	}
	return [2]versionList{h.replacements, h.deltas.versions}
}

// getRow returns the row at timestamp, given the stored one. A flush in progress may already have
// stored some of the versions, which stored.timestamp tells. h may be nil.
func (h *history) getRow(timestamp hlc.Timestamp, stored storedRow, memory *arena.Arena[byte]) kv.Row {
	if h == nil {
		return stored.row
	}
	if net := h.replacements.combine(stored.timestamp, timestamp); net.timestamp != 0 {
		stored = storedRow{net.applyTo(stored.row), net.timestamp}
	}
	var buffer [32]byte
	delta := h.deltas.sum(buffer[:], stored.timestamp, timestamp)
	if delta == nil || stored.row == nil {
		return stored.row
	}
	return kv.ApplyDelta(memory.Make(len(stored.row)+len(delta)), stored.row, delta)
}

// findLastChange returns the timestamp of the newest change of columns at or below through, or zero.
func (h *history) findLastChange(columns kv.ColumnSet, through hlc.Timestamp) (last hlc.Timestamp) {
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
func (h *history) findNextChange(columns kv.ColumnSet, after hlc.Timestamp) hlc.Timestamp {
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
func (h *history) trim(through hlc.Timestamp) {
	h.replacements = slices.Delete(h.replacements, 0, h.replacements.countThrough(through))
	if h.deltas == nil {
		return
	}
	count := h.deltas.versions.countThrough(through)
	if count == len(h.deltas.versions) {
		h.deltas = nil
		return
	}
	h.deltas.versions = h.deltas.versions[count:]
	h.deltas.assignments.trim(through)
	for i := range h.deltas.sums {
		h.deltas.sums[i].prefix = h.deltas.sums[i].prefix[count:]
	}
}

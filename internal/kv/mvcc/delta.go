package mvcc

import (
	"cmp"
	"slices"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
)

// smallDeltaBytes is the size of the buffers for a net delta. A larger one is allocated.
const smallDeltaBytes = 32

// deltaList holds the escrow changes of a row. Prefix sums make a read O(log n) however hot the row is.
type deltaList struct {
	versions versionList
	columns  kvrow.ColumnSet
	// sums is sorted by column.
	sums        []columnSums
	assignments assignmentList
}

// columnSums satisfies: prefix[j]-prefix[i] is the total change of column in versions[i:j].
type columnSums struct {
	column kvrow.ColumnID
	prefix []int64
	// lastIncrease and lastDecrease are the highest timestamps of a positive and of a negative change.
	lastIncrease, lastDecrease hlc.Timestamp
}

func (d *deltaList) insert(slab *arena.Slab, added version, txn protocol.TxnID, delta kvrow.Row) {
	for fields := delta.Fields(); fields.Next(); {
		if fields.IsBytes {
			d.assignments = d.assignments.insert(slab, CommitOrder{added.timestamp, txn}, &fields)
			continue
		}
		index, found := slices.BinarySearchFunc(d.sums, fields.Column, func(sums columnSums, column kvrow.ColumnID) int {
			return cmp.Compare(sums.column, column)
		})
		if !found {
			prefix := arena.MakeSlice[int64](slab, len(d.versions)+2)[:len(d.versions)+1]
			d.sums = arena.InsertElement(slab, d.sums, index, columnSums{column: fields.Column, prefix: prefix})
		}
	}
	index := d.versions.countThrough(added.timestamp)
	d.versions = arena.InsertElement(slab, d.versions, index, added)
	d.columns |= added.changed
	for i := range d.sums {
		sums := &d.sums[i]
		change, _ := delta.GetInt(sums.column)
		if change > 0 {
			sums.lastIncrease = max(sums.lastIncrease, added.timestamp)
		} else if change < 0 {
			sums.lastDecrease = max(sums.lastDecrease, added.timestamp)
		}
		sums.prefix = arena.InsertElement(slab, sums.prefix, index+1, sums.prefix[index])
		invariant.Assert(len(sums.prefix) == len(d.versions)+1, "each delta has a prefix sum")
		for j := index + 1; j < len(sums.prefix); j++ {
			sums.prefix[j] += change
		}
	}
}

// sum returns the net effect of the deltas in (after, through], or nil if there are none. It may use buffer.
func (d *deltaList) sum(buffer []byte, after, through hlc.Timestamp) kvrow.Row {
	if d == nil {
		return nil
	}
	first, end := d.versions.countThrough(after), d.versions.countThrough(through)
	if first >= end {
		return nil
	}
	total := kvrow.NewRow(buffer)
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
	var assignmentBuffer [smallDeltaBytes]byte
	assigned := d.assignments.combine(assignmentBuffer[:], after, through)
	return kvrow.CombineDeltas(make([]byte, 0, len(assigned)+len(total)), assigned, total)
}

// trim drops the deltas at or below through.
func (d *deltaList) trim(slab *arena.Slab, through hlc.Timestamp) {
	count := d.versions.countThrough(through)
	d.versions = dropLeading(slab, d.versions, count)
	d.assignments.trim(slab, through)
	for i := range d.sums {
		d.sums[i].prefix = d.sums[i].prefix[count:]
	}
}

// free frees a list that has no deltas.
func (d *deltaList) free(slab *arena.Slab) {
	for _, sums := range d.sums {
		arena.FreeSlice(slab, sums.prefix)
	}
	arena.FreeSlice(slab, d.sums)
	arena.FreeSlice(slab, d.assignments)
	arena.FreeObject(slab, d)
}

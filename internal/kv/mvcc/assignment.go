package mvcc

import (
	"cmp"
	"slices"
	"sort"

	"regionsql/internal/base/arena"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
)

// CommitOrder is a position in the total order in which concurrent assignments apply (S17). It is the
// same for every row and on every replica, whatever the order in which commits arrive.
type CommitOrder struct {
	Timestamp hlc.Timestamp
	Txn       protocol.TxnID
}

func (o CommitOrder) compare(other CommitOrder) int {
	return cmp.Or(cmp.Compare(o.Timestamp, other.Timestamp), o.Txn.Compare(other.Txn))
}

type assignment struct {
	CommitOrder
	// field is the content of the delta's field.
	field []byte
}

// columnAssignments holds the assignments that deltas make to one column.
type columnAssignments struct {
	column kvrow.ColumnID
	// versions is sorted. Those of one transaction are in the order of its attempts.
	versions []assignment
}

func (c *columnAssignments) countThrough(timestamp hlc.Timestamp) int {
	return sort.Search(len(c.versions), func(i int) bool { return c.versions[i].Timestamp > timestamp })
}

// findLast returns the last assignment in (after, through], or nil. c may be nil.
func (c *columnAssignments) findLast(after, through hlc.Timestamp) *assignment {
	if c == nil {
		return nil
	}
	count := c.countThrough(through)
	if count == 0 || c.versions[count-1].Timestamp <= after {
		return nil
	}
	return &c.versions[count-1]
}

// assignmentList is sorted by column.
type assignmentList []columnAssignments

func (l assignmentList) searchColumn(column kvrow.ColumnID) (index int, found bool) {
	return slices.BinarySearchFunc(l, column, func(candidate columnAssignments, column kvrow.ColumnID) int {
		return cmp.Compare(candidate.column, column)
	})
}

func (l assignmentList) findColumn(column kvrow.ColumnID) *columnAssignments {
	if index, found := l.searchColumn(column); found {
		return &l[index]
	}
	return nil
}

// insert returns l with the assignment in field.
func (l assignmentList) insert(slab *arena.Slab, order CommitOrder, field *kvrow.FieldReader) assignmentList {
	columnIndex, found := l.searchColumn(field.Column)
	if !found {
		l = arena.InsertElement(slab, l, columnIndex, columnAssignments{column: field.Column})
	}
	versions := l[columnIndex].versions
	index := sort.Search(len(versions), func(i int) bool { return versions[i].compare(order) > 0 })
	added := assignment{order, arena.CloneSlice(slab, field.Bytes)}
	l[columnIndex].versions = arena.InsertElement(slab, versions, index, added)
	return l
}

// combine returns the delta with each column's last assignment in (after, through].
func (l assignmentList) combine(buffer []byte, after, through hlc.Timestamp) kvrow.Row {
	delta := kvrow.NewRow(buffer)
	for i := range l {
		if last := l[i].findLast(after, through); last != nil {
			delta = delta.AppendBytes(l[i].column, last.field)
		}
	}
	return delta
}

// trim drops the assignments at or below through.
func (l assignmentList) trim(slab *arena.Slab, through hlc.Timestamp) {
	for i := range l {
		count := l[i].countThrough(through)
		for _, dropped := range l[i].versions[:count] {
			arena.FreeSlice(slab, dropped.field)
		}
		l[i].versions = dropLeading(slab, l[i].versions, count)
	}
}

// FindPreviousAssignment returns the last delta before order that assigned column of key, or the zero
// value. It sees only those above GetThreshold.
func (t *Table) FindPreviousAssignment(key []byte, column kvrow.ColumnID, order CommitOrder) CommitOrder {
	row := t.findHistory(key)
	if row == nil || row.deltas == nil {
		return CommitOrder{}
	}
	assignments := row.deltas.assignments.findColumn(column)
	if assignments == nil {
		return CommitOrder{}
	}
	versions := assignments.versions
	count := sort.Search(len(versions), func(i int) bool { return versions[i].compare(order) >= 0 })
	if count == 0 {
		return CommitOrder{}
	}
	return versions[count-1].CommitOrder
}

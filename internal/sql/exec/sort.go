package exec

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// SortKey is one column of an ordering.
type SortKey struct {
	Column *ColumnRef
	types.KeyOrder
}

// ListSortSlots returns the slots of keys, in the same order.
func ListSortSlots(keys []SortKey) []int {
	slots := make([]int, len(keys))
	for i, key := range keys {
		slots[i] = key.Column.Slot
	}
	return slots
}

func compareInOrder(a, b types.Value, order types.KeyOrder) int {
	isReversed := order.Descending
	if a.IsNull() || b.IsNull() {
		isReversed = order.NullsFirst
	}
	if isReversed {
		return types.Compare(b, a)
	}
	return types.Compare(a, b)
}

// raiseIfCancelled precedes the encoding or comparison of value, which is slow if that is large.
func (s *State) raiseIfCancelled(value types.Value) {
	const minInterruptibleBytes = 32 // Each nonempty array or record has at least that.
	if value.GetPayloadSize() >= minInterruptibleBytes && s.Ctx.Err() != nil {
		pgerror.Raise(context.Cause(s.Ctx))
	}
}

// sorter orders rows by their first len(orders) values, and keeps the order of equal rows.
type sorter struct {
	orders  []types.KeyOrder
	entries []sortEntry
}

// sortEntry holds the start of a row's key encoding, which decides most comparisons without a
// cache miss on the row.
type sortEntry struct {
	high, low   uint64
	row         int32
	isTruncated bool
}

func (o *sorter) sort(s *State, rowCount int, getRow func(int) []types.Value) {
	o.entries = resizeSlice(o.entries, rowCount)
	for row := range o.entries {
		var prefix [16]byte
		key, values := s.key[:0], getRow(row)
		for i := 0; i < len(o.orders) && len(key) <= len(prefix); i++ {
			s.raiseIfCancelled(values[i])
			key = types.AppendSortKey(key, values[i], o.orders[i])
		}
		isTruncated := copy(prefix[:], key) < len(key)
		o.entries[row] = sortEntry{
			binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), int32(row), isTruncated,
		}
		s.key = key
	}
	slices.SortFunc(o.entries, func(a, b sortEntry) int {
		switch {
		case a.high != b.high:
			return cmp.Compare(a.high, b.high)
		case a.low != b.low:
			return cmp.Compare(a.low, b.low)
		case a.isTruncated:
			left, right := getRow(int(a.row)), getRow(int(b.row))
			for i, order := range o.orders {
				s.raiseIfCancelled(left[i])
				if result := compareInOrder(left[i], right[i], order); result != 0 {
					return result
				}
			}
		}
		return int(a.row - b.row)
	})
}

// Sort orders its input. Rows that compare equal keep their order.
type Sort struct {
	Input Node
	Keys  []SortKey
	// SortedKeyCount is the number of leading Keys by which Input is ordered. The sort then works in batches,
	// each of which ends where those keys change, and reads no further than its consumer needs.
	SortedKeyCount int
	// RowLimit, unless nil or NULL, is the number of rows that the consumer reads at most.
	RowLimit Expr
	// saved starts with the slots of Keys.
	saved      []int
	inputSlots SlotSet
}

func (n *Sort) Prepare(needed SlotSet) SlotSet {
	keySlots := ListSortSlots(n.Keys)
	n.inputSlots = n.Input.Prepare(needed.Union(keySlots))
	produced := n.inputSlots.Intersect(needed)
	n.saved = append(keySlots, produced.Subtract(SlotSet{}.Union(keySlots))...)
	return produced
}

func (n *Sort) Describe() Description {
	texts := make([]string, len(n.Keys))
	for i, key := range n.Keys {
		texts[i] = key.Column.Name
		if key.Descending {
			texts[i] += " DESC"
		}
	}
	description := describeNode("Sort", n.Input)
	description.Details = []string{"keys: " + strings.Join(texts, ", ")}
	if n.SortedKeyCount > 0 {
		description.Title = "Incremental Sort"
		description.Details = append(description.Details, "presorted: "+strings.Join(texts[:n.SortedKeyCount], ", "))
	}
	return description
}

func (n *Sort) NewIterator(s *State) Iterator {
	it := &sortIterator{Sort: n, s: s}
	it.input = newGroupReader(s, n.Input, n.inputSlots, ListSortSlots(n.Keys[:n.SortedKeyCount]))
	for _, key := range n.Keys {
		it.orders = append(it.orders, key.KeyOrder)
	}
	return it
}

// minDiscardedRows is the least number of surplus rows that a sort with a RowLimit drops at a time.
const minDiscardedRows = 64

// MinSortBatchRows is the size up to which an incremental sort combines small groups.
const MinSortBatchRows = 16

type sortIterator struct {
	*Sort
	s               *State
	input           groupReader
	rows, spareRows rowBuffer
	sorter
	position, rowLimit int
	// cutoff, unless nil, is the last of rowLimit rows of the batch that precede or equal it.
	cutoff []types.Value
	// external replaces rows once those have outgrown the memory budget.
	external *externalSorter
}

func (it *sortIterator) Open() (err error) {
	it.rowLimit, err = evalRowGoal(it.s, it.RowLimit, math.MaxInt32)
	if err != nil {
		return err
	}
	if err := it.input.open(); err != nil {
		return err
	}
	return it.loadBatch()
}

func (it *sortIterator) loadBatch() error {
	it.rows.reset(it.s, it.saved)
	it.external.close()
	it.position, it.cutoff, it.external = 0, nil, nil
	for it.input.hasGroup() && it.external == nil && it.rows.rowCount < min(MinSortBatchRows, it.rowLimit) {
		if err := it.input.readGroup(it.addRow); err != nil {
			return err
		}
	}
	if it.external != nil {
		return it.external.startMerge()
	}
	it.sortRows()
	return nil
}

func (it *sortIterator) addRow() error {
	if it.cutoff != nil && compareWithRow(it.s, it.Keys, it.cutoff) >= 0 {
		return nil
	}
	if it.external != nil || it.s.shouldSpill(it.rows.account.byteCount) {
		return it.spillCurrentRow()
	}
	if err := it.rows.save(it.s); err != nil || it.rows.rowCount < 2*it.rowLimit+minDiscardedRows {
		return err
	}
	if err := it.truncate(it.rowLimit); err != nil {
		return err
	}
	it.cutoff = it.rows.getRow(it.rowLimit - 1)
	return nil
}

// spillCurrentRow first spills the rows in memory, if there are any.
func (it *sortIterator) spillCurrentRow() (err error) {
	if it.external == nil {
		it.external, err = newExternalSorter(it.s, it.saved)
		for i := 0; err == nil && i < it.rows.rowCount; i++ {
			err = it.spillRow(it.rows.getRow(i))
		}
		if err != nil {
			return err
		}
		it.rows.reset(it.s, it.saved)
		it.rows.chunks = nil
	}
	return it.spillRow(it.external.copyCurrentRow())
}

func (it *sortIterator) spillRow(values []types.Value) error {
	s := it.s
	s.key = s.key[:0]
	for i, order := range it.orders {
		types.RaiseIfTooLarge(len(s.key))
		s.raiseIfCancelled(values[i])
		s.key = types.AppendSortKey(s.key, values[i], order)
	}
	return it.external.addRow(s.key, values)
}

// compareWithRow compares the current row with row, which starts with the values of keys.
func compareWithRow(s *State, keys []SortKey, row []types.Value) int {
	for i, key := range keys {
		s.raiseIfCancelled(row[i])
		if result := compareInOrder(s.Slots[key.Column.Slot], row[i], key.KeyOrder); result != 0 {
			return result
		}
	}
	return 0
}

// truncate keeps the first rowCount rows, in order.
func (it *sortIterator) truncate(rowCount int) error {
	it.sortRows()
	it.rows, it.spareRows = it.spareRows, it.rows
	it.rows.reset(it.s, it.saved)
	for _, entry := range it.entries[:rowCount] {
		it.spareRows.restore(it.s, int(entry.row))
		if err := it.rows.save(it.s); err != nil {
			return err
		}
	}
	// The input expects its slots as it left them.
	it.spareRows.restore(it.s, it.spareRows.rowCount-1)
	it.spareRows.reset(it.s, it.saved)
	return nil
}

func (it *sortIterator) sortRows() { it.sort(it.s, it.rows.rowCount, it.rows.getRow) }

func (it *sortIterator) Next() (bool, error) {
	ok, err := it.restoreNextRow()
	if ok || err != nil || !it.input.hasGroup() {
		return ok, err
	}
	if err := it.loadBatch(); err != nil {
		return false, err
	}
	return it.restoreNextRow()
}

func (it *sortIterator) restoreNextRow() (bool, error) {
	if it.external != nil {
		return it.external.restoreNextRow()
	}
	if it.position == len(it.entries) {
		return false, nil
	}
	it.rows.restore(it.s, int(it.entries[it.position].row))
	it.position++
	return yieldRow(it.s.CheckCancellation())
}

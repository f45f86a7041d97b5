package exec

import (
	"math"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

func formatLockPolicy(policy kv.LockPolicy) string {
	return [...]string{"none", "wait", "nowait", "skip locked"}[policy]
}

// LockRows locks the row of one table within each input row, a batch at a time. It need not read
// the row again: if a column that the statement used has changed, the statement restarts.
type LockRows struct {
	Input     Node
	Layout    *table.Layout
	FirstSlot int
	Policy    kv.LockPolicy
	// RowLimit, unless nil or NULL, is the number of rows that the consumer reads at most. Only widenQueueBatch locks more.
	RowLimit Expr
	// HasSideEffects is set if Input must not be read beyond RowLimit.
	HasSideEffects bool
	// Recheck is not nil if Input's reads are untracked, and so restart nothing.
	Recheck *Recheck
	// StoredRow, unless nil, replaces FirstSlot for the rows of a partitioned table.
	StoredRow *StoredRowSlots
	// Presence, unless nil, is NULL for the input rows that have no row of the table. Those pass without a lock.
	Presence *ColumnRef
	saved    SlotSet
}

// StoredRowSlots hold the primary key of a row, which the input of LockRows sets, and its locked value, as bytes.
type StoredRowSlots struct{ Key, Row int }

// Recheck replaces each candidate row by its locked version. The transaction then depends only on
// the rows that it locks, so the workers of a SKIP LOCKED queue do not conflict.
type Recheck struct {
	// Condition, unless nil, must hold for the locked version.
	Condition Expr
	// Filter, unless nil, follows from Condition.
	Filter *RowFilter
	// FixedSlots are the arguments of expressions that are not evaluated again. A row in which they
	// have changed is skipped.
	FixedSlots SlotSet
	decoder    *table.Decoder
	// usedColumns are the stored columns that the consumer reads.
	usedColumns kvrow.ColumnSet
}

// ListKeySlots returns the slots that identify a row of layout's table, whose columns start at firstSlot.
func ListKeySlots(layout *table.Layout, firstSlot int) (slots []int) {
	if layout.RegionOrdinal >= 0 {
		slots = append(slots, firstSlot+layout.RegionOrdinal)
	}
	for _, column := range layout.Primary().KeyColumns {
		slots = append(slots, firstSlot+column.Ordinal)
	}
	return slots
}

func (n *LockRows) Prepare(needed SlotSet) SlotSet {
	if n.Presence != nil {
		needed = needed.With(n.Presence)
	}
	if stored := n.StoredRow; stored != nil {
		n.saved = n.Input.Prepare(needed.Subtract(SlotSet{stored.Row}).Union([]int{stored.Key}))
		return n.saved.Union([]int{stored.Row})
	}
	var decoded SlotSet
	if n.Recheck != nil {
		decoded = NewSlotRange(n.FirstSlot, len(n.Layout.Table.Columns)).Intersect(needed)
		n.Recheck.decoder = n.Layout.Primary().NewFullDecoder()
		var ordinals []int
		for _, slot := range decoded {
			ordinals = append(ordinals, slot-n.FirstSlot)
		}
		n.Recheck.usedColumns = n.Layout.Primary().NewDecoder(ordinals).Columns
		needed = needed.Subtract(decoded).Union(n.Recheck.FixedSlots)
	}
	n.saved = n.Input.Prepare(needed.Union(ListKeySlots(n.Layout, n.FirstSlot)))
	return n.saved.Union(decoded)
}

func (n *LockRows) Describe() Description {
	return Description{
		Title: "Lock Rows of " + n.Layout.Table.Name, Details: []string{"lock: " + formatLockPolicy(n.Policy)},
		Inputs: []Node{n.Input},
	}
}

func (n *LockRows) NewIterator(s *State) Iterator {
	return &lockIterator{LockRows: n, s: s, batch: inputBatch{input: s.NewIterator(n.Input), source: n.Input}}
}

type lockIterator struct {
	*LockRows
	s                        *State
	batch                    inputBatch
	position, remainingCount int
	// The rows of the batch below lockedEnd are locked or skipped. skippedCount counts the skipped rows of all batches.
	lockedEnd, skippedCount int
	keyBytes                []byte
	// keys and rows are parallel. keyIndexes has the index in them of each row of the batch, or -1.
	keys       [][]byte
	rows       []kvrow.Row
	keyIndexes []int
	// seen holds the keys that passed Recheck: an untracked scan can meet a row again after it has changed.
	seen keyTable
}

func (it *lockIterator) Open() (err error) {
	it.position, it.lockedEnd, it.skippedCount = 0, 0, 0
	it.seen.reset(it.s)
	if it.remainingCount, err = evalRowGoal(it.s, it.RowLimit, math.MaxInt); err != nil {
		return err
	}
	return it.batch.open(it.s, it.saved, nil)
}

func (it *lockIterator) Next() (bool, error) {
	for {
		if it.position == it.batch.rowCount {
			if err := it.fillBatch(); err != nil || it.batch.rowCount == 0 {
				return false, err
			}
		}
		if it.position == it.lockedEnd {
			if err := it.lockRows(); err != nil {
				return false, err
			}
		}
		it.position++
		if ok, err := it.loadRow(it.position - 1); ok || err != nil {
			it.remainingCount--
			return yieldRow(err)
		}
		it.skippedCount++
	}
}

// loadRow makes the row at position of the batch the current row, and reports whether it is part of the result.
func (it *lockIterator) loadRow(position int) (bool, error) {
	s, recheck, index := it.s, it.Recheck, it.keyIndexes[position]
	if index < 0 {
		it.batch.restore(s, position)
		return true, nil
	} else if it.rows[index] == nil || s.ReadView != nil && s.ReadView.IsOverwritten(it.keys[index]) {
		return false, nil
	}
	if it.batch.restore(s, position); it.StoredRow != nil {
		s.Slots[it.StoredRow.Row] = types.NewBytes(it.rows[index])
	}
	if recheck == nil {
		return true, nil
	}
	fixedValues := string(s.encodeSlots(recheck.FixedSlots))
	if err := recheck.decoder.Decode(slices.Clone(it.keys[index]), it.rows[index], s.Slots[it.FirstSlot:]); err != nil {
		return false, err
	}
	if ok, err := s.evalCondition(recheck.Condition); !ok || fixedValues != string(s.encodeSlots(recheck.FixedSlots)) {
		return false, err
	}
	_, isNew, err := it.seen.add(s, it.keys[index])
	return isNew, err
}

// widenQueueBatch returns the number of rows to lock for a query that needs the first rowCount, at most maxBatchRows.
// If it waits for those, their holder may remove them from the result, and a newcomer may lock the next ones during its
// restart. So each restart but the first doubles the rows, which the leader grants in the step that ends the wait.
func widenQueueBatch(s *State, rowCount int) int {
	for range s.Txn.CountQueueRestarts() - 1 {
		rowCount = min(2*rowCount, maxBatchRows)
	}
	return rowCount
}

// candidatesPerSkippedRow makes the requests of a SKIP LOCKED query logarithmic in the number of rows that it skips.
const candidatesPerSkippedRow = 16

func (it *lockIterator) locksFirstRows() bool { return it.Policy == kv.LockWait && it.RowLimit != nil }

// fillBatch reads the next input rows and builds their keys.
func (it *lockIterator) fillBatch() error {
	it.position, it.lockedEnd, it.batch.size = 0, 0, max(1, min(it.remainingCount, maxBatchRows))
	switch {
	case it.HasSideEffects:
	case it.locksFirstRows():
		it.batch.size = widenQueueBatch(it.s, it.batch.size)
	case it.Recheck != nil:
		it.batch.size = min(it.batch.size+candidatesPerSkippedRow*it.skippedCount, maxBatchRows)
	}
	if err := it.batch.fill(it.s); err != nil || it.batch.rowCount == 0 {
		return err
	}
	it.keys, it.keyBytes, it.keyIndexes = it.keys[:0], it.keyBytes[:0], resizeSlice(it.keyIndexes, it.batch.rowCount)
	row := it.s.Slots[it.FirstSlot:]
	for i := range it.batch.rowCount {
		if it.batch.restore(it.s, i); it.Presence != nil && it.s.Slots[it.Presence.Slot].IsNull() {
			it.keyIndexes[i] = -1
			continue
		} else if it.keyIndexes[i] = len(it.keys); it.StoredRow != nil {
			it.keys = append(it.keys, it.s.Slots[it.StoredRow.Key].Bytes())
			continue
		}
		home, err := it.Layout.GetHome(row)
		if err != nil {
			return err
		}
		start := len(it.keyBytes)
		it.keyBytes = it.Layout.Primary().AppendKey(it.keyBytes, home, row)
		it.keys = append(it.keys, slices.Clip(it.keyBytes[start:]))
	}
	it.rows = resizeSlice(it.rows, len(it.keys))
	return nil
}

// lockRows locks the rows of the batch from lockedEnd on, and advances that. With a Recheck it ends after the rows
// that the consumer still needs, and each row of the batch has a key.
func (it *lockIterator) lockRows() error {
	options := kv.ReadOptions{Lock: it.Policy, LocksFirstRows: it.locksFirstRows()}
	keys, rows := it.keys[it.lockedEnd:], it.rows[it.lockedEnd:]
	if limit := max(1, it.remainingCount); it.Recheck != nil && limit < len(keys) {
		if options.LockLimit = limit; it.Recheck.Filter != nil {
			options.Predicate = it.Recheck.Filter.encodePredicate(it.s, it.Layout.Primary())
		}
	}
	if it.lockedEnd = it.batch.rowCount; len(keys) == 0 {
		return nil
	} else if err := it.s.Txn.Get(it.s.Ctx, keys, options, rows); err != nil {
		return err
	}
	for i, lockedCount := 0, 0; i < len(rows) && lockedCount < options.LockLimit; i++ {
		if rows[i] == nil {
			continue
		} else if lockedCount++; lockedCount == options.LockLimit {
			it.lockedEnd -= len(rows) - (i + 1)
		}
	}
	if it.Recheck != nil && it.s.ReadView != nil {
		return it.skipChangedRows(keys, rows)
	}
	return nil
}

// skipChangedRows drops the rows whose locked version differs in usedColumns from that of the active
// ReadView. Their writers have locked them since the view's snapshot, so SKIP LOCKED may omit them.
func (it *lockIterator) skipChangedRows(keys [][]byte, rows []kvrow.Row) error {
	viewRows := make([]kvrow.Row, len(keys))
	options := kv.ReadOptions{Columns: it.Recheck.usedColumns, IsUntracked: true}
	if err := it.s.Txn.Get(it.s.Ctx, keys, options, viewRows); err != nil {
		return err
	}
	for i, viewRow := range viewRows {
		if !kvrow.EqualColumns(viewRow, rows[i], options.Columns) {
			rows[i] = nil
		}
	}
	return nil
}

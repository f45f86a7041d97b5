package exec

import (
	"slices"

	"regionsql/internal/sql/types"
)

// rowsPerChunk is the unit in which a rowBuffer grows, so that growth never copies many rows.
const rowsPerChunk = 512

// rowBuffer holds copies of some slots for each of many rows, within the memory budget.
type rowBuffer struct {
	slots    []int
	chunks   [][]types.Value
	rowCount int
	account  memoryAccount
}

// reset empties b and makes it hold slots from now on.
func (b *rowBuffer) reset(s *State, slots []int) {
	b.slots, b.rowCount = slots, 0
	b.account.reset(s)
}

// save appends the current row.
func (b *rowBuffer) save(s *State) error {
	index := b.rowCount / rowsPerChunk
	if index == len(b.chunks) {
		b.chunks = append(b.chunks, make([]types.Value, 0, min(index, 1)*rowsPerChunk*len(b.slots)))
	}
	chunk := b.chunks[index][:b.rowCount%rowsPerChunk*len(b.slots)]
	const rowOverhead = 8
	byteCount := rowOverhead
	for _, slot := range b.slots {
		chunk = append(chunk, s.Slots[slot])
		byteCount += s.Slots[slot].MemorySize()
	}
	b.chunks[index] = chunk
	b.rowCount++
	return b.account.grow(s, byteCount)
}

func (b *rowBuffer) getRow(index int) []types.Value {
	return b.chunks[index/rowsPerChunk][index%rowsPerChunk*len(b.slots):][:len(b.slots)]
}

// restore makes row index the current row.
func (b *rowBuffer) restore(s *State, index int) {
	for i, value := range b.getRow(index) {
		s.Slots[b.slots[i]] = value
	}
}

// Limits of the rows that an operator reads ahead to share one storage request among them.
const (
	maxBatchRows  = 1024
	maxBatchBytes = 1 << 20
	// batchGrowth multiplies a batch or page that a row goal made small and that was not enough.
	batchGrowth = 4
)

// inputBatch reads an input ahead, a batch at a time.
type inputBatch struct {
	rowBuffer
	input       Iterator
	isExhausted bool
	// source is the plan that runs for each row of a batch, and effect caches its planEffect.
	source Node
	effect planEffect
	// size is the row limit of the next batch.
	size, byteLimit int
}

func (b *inputBatch) open(s *State, slots SlotSet, rowGoal Expr) (err error) {
	b.reset(s, slots)
	b.isExhausted, b.byteLimit = false, maxBatchBytes
	if b.size, err = evalRowGoal(s, rowGoal, maxBatchRows); err != nil {
		return err
	}
	return b.input.Open()
}

// fill replaces the batch with the next one, which is empty after the last row.
func (b *inputBatch) fill(s *State) error {
	if b.rowCount > 0 && !b.isExhausted {
		// The input expects its slots as it left them.
		b.restore(s, b.rowCount-1)
	}
	b.reset(s, b.slots)
	rowLimit := min(b.size, b.getFetchLimit(s))
	for !b.isExhausted && b.rowCount < rowLimit && b.account.byteCount < b.byteLimit {
		ok, err := b.input.Next()
		b.isExhausted = !ok
		if ok {
			err = b.save(s)
		}
		if err != nil {
			return err
		}
	}
	b.size = min(b.size*batchGrowth, maxBatchRows)
	return nil
}

// evalRowGoal returns the number of rows that a consumer expects to read, between 1 and limit.
// A nil or NULL rowGoal stands for all rows.
func evalRowGoal(s *State, rowGoal Expr, limit int) (int, error) {
	if rowGoal == nil {
		return limit, nil
	}
	value, err := rowGoal.Eval(s)
	if err != nil || value.IsNull() {
		return limit, err
	}
	return int(max(1, min(value.Int(), int64(limit)))), nil
}

func containsNull(values []types.Value) bool { return slices.ContainsFunc(values, types.Value.IsNull) }

// resizeSlice returns a slice of length elements that reuses the storage of slice, stale elements included.
func resizeSlice[T any](slice []T, length int) []T {
	return slices.Grow(slice[:cap(slice)], max(0, length-cap(slice)))[:length]
}

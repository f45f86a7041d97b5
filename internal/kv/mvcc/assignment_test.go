package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"regionsql/internal/base/latch"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
	"regionsql/internal/testutil"
)

// drawConcurrentDeltas returns deltas that may share a timestamp: either all add to column 2, or none does.
func drawConcurrentDeltas(random *rand.Rand, timestamp hlc.Timestamp) (writes model) {
	isCounter := random.IntN(2) == 0
	for range 1 + random.IntN(3) {
		values := kvrow.NewRow(nil).AppendInt(2, random.Int64N(100))
		if random.IntN(4) > 0 {
			values = values.AppendBytes(3, fmt.Append(nil, random.Int()))
		}
		delta := kvrow.NewRow(nil).AppendInt(1, -1)
		if isCounter {
			delta = delta.AppendInt(2, 1)
		} else if random.IntN(2) == 0 {
			delta = delta.AppendAssignment(2, values)
		}
		if random.IntN(2) == 0 {
			delta = delta.AppendAssignment(3, values)
		}
		added, assigned := delta.GetDeltaColumns()
		write := protocol.Write{Key: newKey(random.IntN(2)), Kind: protocol.Add, Changed: added | assigned, Value: delta}
		writes = append(writes, timedWrite{write, timestamp})
	}
	return writes
}

// The model lists the writes in commit order. They are installed in any order, flushed, and replayed.
func TestS17AssignmentsApplyInCommitOrder(t *testing.T) {
	engine, err := storage.Open(storage.Options{})
	testutil.RequireNoError(t, err)
	defer engine.Close()
	random, store := rand.New(rand.NewPCG(1, 0)), engine.Group(2)
	table := NewTable(store, new(latch.Latch))
	table.Reset(0)
	var expected model
	for index := range 2 {
		row := kvrow.NewRow(nil).AppendInt(1, 0).AppendInt(2, 0)
		write := protocol.Write{Key: newKey(index), Changed: kvrow.AllColumns, Value: row}
		expected = append(expected, timedWrite{write, 1})
	}
	installedCount, now, flushed := 0, hlc.Timestamp(1), hlc.Timestamp(0)
	for range 200 {
		for range 3 {
			now += 1 + hlc.Timestamp(random.Int64N(int64(bucketWidth)))
			expected = append(expected, drawConcurrentDeltas(random, now)...)
		}
		if random.IntN(8) == 0 {
			state, err := store.LoadState()
			testutil.RequireNoError(t, err)
			table.Reset(state.FlushedThrough)
			installedCount = 0
		}
		for _, offset := range random.Perm(len(expected) - installedCount) {
			index := installedCount + offset
			order := CommitOrder{expected[index].timestamp, protocol.TxnID{Start: hlc.Timestamp(index)}}
			table.InstallCommit([]protocol.Write{expected[index].Write}, order, order.Timestamp)
		}
		installedCount = len(expected)
		flushed += hlc.Timestamp(random.Int64N(int64(now - flushed)))
		// A pinned read bypasses the page cache.
		testutil.RequireNoError(t, table.Flush(flushed, []hlc.Timestamp{flushed}))
		for _, timestamp := range []hlc.Timestamp{flushed, (flushed + now) / 2, now} {
			checkReads(t, table, expected, timestamp, random)
		}
	}
}

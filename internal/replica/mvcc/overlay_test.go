package mvcc

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/latch"
	"regionsql/internal/replica/protocol"
	"regionsql/internal/storage"
)

func openTable(t testing.TB) *Table {
	engine, err := storage.Open(storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	table := NewTable(engine.Group(2), new(latch.Latch))
	table.Reset(0)
	t.Cleanup(func() { engine.Close() })
	return table
}

// installRun stages the sorted writes just below timestamp, and commits them there as one run.
func installRun(table *Table, writes []protocol.Write, rowsPerChunk int, timestamp hlc.Timestamp) {
	run := &protocol.Run{Txn: protocol.TxnID{Start: timestamp}, End: kv.PrefixSpan(testPrefix).End}
	for part := range slices.Chunk(writes, rowsPerChunk) {
		staged := protocol.Write{Key: protocol.GetStagingKey(run.Txn, len(run.ChunkStarts)), Changed: kv.AllColumns}
		for i := range part {
			staged.Value = protocol.AppendToChunk(staged.Value, nil, &part[i])
		}
		table.Install([]protocol.Write{staged}, timestamp-1, timestamp-1)
		run.ChunkStarts = append(run.ChunkStarts, part[0].Key)
	}
	table.Install([]protocol.Write{{Key: writes[0].Key, Kind: protocol.Bulk, Changed: kv.AllColumns, Run: run}}, timestamp, timestamp)
}

func foldCompletely(t testing.TB, table *Table, through hlc.Timestamp) {
	for folded := hlc.Timestamp(0); folded != through; {
		var err error
		if folded, err = table.Fold(through, nil); err != nil {
			t.Fatal(err)
		}
	}
}

// The last restart of each seed follows the deletion of the chunks.
func TestS15RestartAfterEachRewrittenChunk(t *testing.T) {
	const rowsPerChunk, chunkCount, runTimestamp, end = 3, keyCount / 3, 4 * bucketWidth, 8 * bucketWidth
	for seed := range uint64(5) {
		for stepCount := range chunkCount + 2 {
			random, table := rand.New(rand.NewPCG(seed, 0)), openTable(t)
			var expected, small model
			var run []protocol.Write
			addSmallWrites := func(after hlc.Timestamp) {
				for offset := range hlc.Timestamp(20) {
					write := expected.generateWrite(random, after+1+offset)
					expected, small = append(expected, write), append(small, write)
				}
			}
			addSmallWrites(0)
			for index := range keyCount {
				write := protocol.Write{Key: newKey(index), Changed: kv.AllColumns, Value: kv.NewRow(nil).AppendInt(1, 500).AppendInt(2, 0)}
				if row := expected.getRow(write.Key, runTimestamp); random.IntN(4) == 0 {
					write.Value = nil
				} else if row != nil {
					write.Changed = kv.ColumnID(1).Set()
					write.Value = kv.ReplaceColumns(nil, row, write.Value, write.Changed)
				}
				expected, run = append(expected, timedWrite{write, runTimestamp}), append(run, write)
			}
			addSmallWrites(runTimestamp)
			replayLog := func() {
				for _, write := range small {
					table.Install([]protocol.Write{write.Write}, write.timestamp, write.timestamp)
				}
				installRun(table, run, rowsPerChunk, runTimestamp)
			}

			replayLog()
			err := table.foldStep(end)
			for step := 0; step < stepCount && err == nil; step++ {
				if step < chunkCount {
					err = table.rewriteChunk(table.overlays[0])
				} else {
					err = table.removeFirstOverlay()
				}
			}
			if err != nil {
				t.Fatal(err)
			}
			checkReads(t, table, expected, end, random)
			table.Reset(runTimestamp)
			replayLog()
			checkReads(t, table, expected, runTimestamp, random)
			checkReads(t, table, expected, end, random)
			foldCompletely(t, table, end)
			checkReads(t, table, expected, end, random)
		}
	}
}

// BenchmarkRewriteOverTombstones deletes 50,000 keys in one run and inserts them in the next.
func BenchmarkRewriteOverTombstones(b *testing.B) {
	for b.Loop() {
		table := openTable(b)
		for i, value := range []kv.Row{nil, kv.NewRow(nil)} {
			writes := make([]protocol.Write, 50_000)
			for number := range writes {
				writes[number] = protocol.Write{Key: binary.BigEndian.AppendUint32(testPrefix, uint32(number)), Changed: kv.AllColumns, Value: value}
			}
			installRun(table, writes, 100, hlc.Timestamp(i+1)*bucketWidth)
		}
		foldCompletely(b, table, 2*bucketWidth)
	}
}

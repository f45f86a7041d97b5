package mvcc

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/latch"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

func openTable(t testing.TB) *Table { return openTableOn(t, vfs.NewMem()) }

func openTableOn(t testing.TB, fileSystem vfs.FS) *Table {
	engine, err := storage.Open(storage.Options{FS: fileSystem})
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
	run := stageRun(table, protocol.TxnID{Start: timestamp}, writes, rowsPerChunk, timestamp-1)
	table.Install([]protocol.Write{{Key: writes[0].Key, Kind: protocol.Bulk, Changed: kvrow.AllColumns, Run: run}}, timestamp, timestamp)
}

func stageRun(table *Table, txn protocol.TxnID, writes []protocol.Write, rowsPerChunk int, timestamp hlc.Timestamp) *protocol.Run {
	run := &protocol.Run{Txn: txn, End: kvkey.PrefixSpan(testPrefix).End}
	for part := range slices.Chunk(writes, rowsPerChunk) {
		staged := protocol.Write{Key: protocol.GetStagingKey(run.Txn, len(run.ChunkStarts)), Changed: kvrow.AllColumns}
		for i := range part {
			staged.Value = protocol.AppendToChunk(staged.Value, nil, &part[i])
		}
		table.Install([]protocol.Write{staged}, timestamp, timestamp)
		run.ChunkStarts = append(run.ChunkStarts, part[0].Key)
	}
	return run
}

func flushAndRewrite(t testing.TB, table *Table, through hlc.Timestamp) {
	err := table.Flush(through, nil)
	for hadWork := true; hadWork && err == nil; {
		hadWork, err = table.RewriteNextChunks()
	}
	if err != nil {
		t.Fatal(err)
	}
}

// generateRun returns deletions, insertions and changes of one column, for most keys.
func (m model) generateRun(random *rand.Rand, timestamp hlc.Timestamp) (run []protocol.Write) {
	for index := 0; index < keyCount; index += 1 + random.IntN(4)/3 {
		write := protocol.Write{Key: newKey(index), Changed: kvrow.AllColumns, Value: kvrow.NewRow(nil).AppendInt(1, random.Int64N(500)).AppendInt(2, 0)}
		if row := m.getRow(write.Key, timestamp); random.IntN(4) == 0 {
			write.Value = nil
		} else if row != nil {
			write.Changed = kvrow.ColumnID(1).Set()
			write.Value = kvrow.ReplaceColumns(nil, row, write.Value, write.Changed)
		}
		run = append(run, write)
	}
	return run
}

func buildInlineRuns(writes []protocol.Write, rowsPerRun int, timestamp hlc.Timestamp) (runs []protocol.Write) {
	for part := range slices.Chunk(writes, rowsPerRun) {
		var builder protocol.RunBuilder
		for i := range part {
			builder.Add(&part[i])
		}
		runs = append(runs, builder.FinishInline(protocol.Run{Txn: protocol.TxnID{Start: timestamp}, FirstChunkNumber: rowsPerRun * len(runs)}))
	}
	return runs
}

// generateLog returns overlapping runs, clears and small writes, one kind per bucket, and a function that installs them.
func generateLog(random *rand.Rand, end hlc.Timestamp) (expected model, replay func(*Table)) {
	var entries []func(*Table)
	for timestamp := bucketWidth; timestamp < end; timestamp += bucketWidth {
		if random.IntN(3) != 0 {
			write := expected.generateWrite(random, timestamp)
			expected = append(expected, write)
			entries = append(entries, func(table *Table) { table.Install([]protocol.Write{write.Write}, timestamp, timestamp) })
			continue
		}
		if random.IntN(5) == 0 {
			first := random.IntN(keyCount)
			end := first + 1 + random.IntN(keyCount-first)
			for index := first; index < end; index++ {
				expected = append(expected, timedWrite{protocol.Write{Key: newKey(index), Changed: kvrow.AllColumns}, timestamp})
			}
			entries = append(entries, func(table *Table) { table.Clear(kvkey.Span{Start: newKey(first), End: newKey(end)}, timestamp) })
			continue
		}
		run, rowsPerChunk, hasLateCopy := expected.generateRun(random, timestamp), 1+random.IntN(3), random.IntN(4) == 0
		for _, write := range run {
			expected = append(expected, timedWrite{write, timestamp})
		}
		if random.IntN(2) == 0 {
			entries = append(entries, func(table *Table) {
				table.Install(buildInlineRuns(run, 3*rowsPerChunk, timestamp), timestamp, timestamp)
			})
			continue
		}
		entries = append(entries, func(table *Table) {
			if installRun(table, run, rowsPerChunk, timestamp); hasLateCopy {
				copied := stageRun(table, protocol.TxnID{Start: timestamp}, run, rowsPerChunk, timestamp+3*bucketWidth)
				table.Clear(protocol.GetStagingSpan(copied.Txn), timestamp+6*bucketWidth)
			}
		})
	}
	return expected, func(table *Table) {
		for _, install := range entries {
			install(table)
		}
	}
}

func TestS15FlushesPinsAndRestartsPassUnfinishedRewrites(t *testing.T) {
	const end = 30 * bucketWidth
	for seed := range uint64(60) {
		random, table := rand.New(rand.NewPCG(seed, 0)), openTable(t)
		expected, replay := generateLog(random, end)
		if replay(table); seed%4 == 3 {
			table.spillBytes = 50
		}
		var pins []hlc.Timestamp
		for flushed := bucketWidth; flushed < end; flushed += bucketWidth * hlc.Timestamp(1+random.IntN(2)) {
			pins = append(pins[max(len(pins)-2, 0):], flushed)
			err := table.Flush(flushed, pins)
			if choice := random.IntN(8); err == nil && choice == 0 {
				_, err = table.RewriteNextChunks()
			} else if err == nil && choice <= 2 {
				table.Reset(flushed)
				pins, err = nil, table.LoadOverlays()
				replay(table)
			}
			if err != nil {
				t.Fatal(err)
			}
			for _, timestamp := range append([]hlc.Timestamp{flushed, end}, pins...) {
				checkReads(t, table, expected, timestamp, random)
			}
		}
		flushAndRewrite(t, table, 2*end)
		checkReads(t, table, expected, 2*end, random)
		if err := table.store.Scan(kvkey.Span{Start: protocol.StagingSpan.Start, End: protocol.RunDescriptorSpan.End}, false, func(key []byte, _ kvrow.Row, _ hlc.Timestamp) bool {
			t.Errorf("seed %d: key %x remains after the rewrite", seed, key)
			return false
		}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestS15RestartBetweenRewriteAndDeletionOfChunks(t *testing.T) {
	const end = 10 * bucketWidth
	random, table := rand.New(rand.NewPCG(1, 0)), openTable(t)
	expected, replay := generateLog(random, end)
	replay(table)
	flushAndRewrite(t, table, end)
	run := expected.generateRun(random, 2*end)
	for _, write := range run {
		expected = append(expected, timedWrite{write, 2 * end})
	}
	installRun(table, run, 3, 2*end)
	batch, flushErr := table.store.NewBatch(), table.Flush(3*end, nil)
	chunk, _, err := table.store.Get(table.overlays[0].getChunkKey(1))
	err = errors.Join(flushErr, err, table.applyChunk(chunkID{table.overlays[0], 1}, chunk, batch), batch.Commit())
	table.Reset(3 * end)
	if err = errors.Join(err, table.LoadOverlays()); err != nil || table.CountOverlays() != 1 {
		t.Fatalf("got %d overlays and error %v, expected 1 overlay", table.CountOverlays(), err)
	}
	checkReads(t, table, expected, 3*end, random)
	flushAndRewrite(t, table, 3*end)
	checkReads(t, table, expected, 3*end, random)
}

// An ingested table survives a crash by itself. Flushing earlier versions again would then overwrite its rows.
func TestS15IngestedRowsNeverOutliveTheirFlush(t *testing.T) {
	const runTimestamp = 2 * bucketWidth
	fileSystem := vfs.NewCrashableMem()
	table := openTableOn(t, fileSystem)
	var expected model
	var run []protocol.Write
	for index := range keyCount {
		run = append(run, protocol.Write{Key: newKey(index), Changed: kvrow.AllColumns, Value: kvrow.NewRow(nil).AppendInt(1, 5).AppendBytes(2, make([]byte, minIngestedBytes/8))})
		expected = append(expected, timedWrite{run[index], runTimestamp})
	}
	installRun(table, run, 1, runTimestamp)
	flushAndRewrite(t, table, runTimestamp)

	recovered := openTableOn(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	state, err := recovered.store.LoadState()
	recovered.Reset(state.FlushedThrough)
	if err = errors.Join(err, recovered.LoadOverlays()); err != nil || state.FlushedThrough != runTimestamp {
		t.Fatalf("got flush timestamp %d and error %v, expected %d", state.FlushedThrough, err, runTimestamp)
	}
	random := rand.New(rand.NewPCG(1, 0))
	checkReads(t, table, expected, runTimestamp, random)
	checkReads(t, recovered, expected, runTimestamp, random)
}

// spanRecorder is a reader without rows that records the span of its last scan.
type spanRecorder struct {
	storage.Reader
	span kvkey.Span
}

func (r *spanRecorder) Scan(span kvkey.Span, _ bool, _ func([]byte, kvrow.Row, hlc.Timestamp) bool) error {
	r.span = span
	return nil
}

// Storage skips each row in the scanned span that was ingested after a pin, so wider spans take quadratic time.
func TestPageOfAnOverlayScansOnlyNearbyStoredRows(t *testing.T) {
	table, writes := openTable(t), make([]protocol.Write, 20_000)
	for number := range writes {
		writes[number] = protocol.Write{Key: newBenchmarkKey(1, uint64(number)), Changed: kvrow.AllColumns, Value: kvrow.NewRow(nil)}
	}
	table.Install(buildInlineRuns(writes, len(writes), bucketWidth), bucketWidth, bucketWidth)
	for _, reverse := range []bool{false, true} {
		var reader spanRecorder
		cursor := protocol.Cursor{Span: kvkey.PrefixSpan(writes[0].Key[:kvkey.IndexPrefixLength]), Reverse: reverse, Limit: 100}
		err := new(Fetched).fetchSegments(&reader, cursor, table.publishedOverlays.Load(), nil, 0)
		if err != nil || reader.span.Contains(writes[len(writes)/2].Key) {
			t.Errorf("reverse %t: got the span %x and error %v, expected less than half of the rows", reverse, reader.span, err)
		}
	}
}

// BenchmarkRewriteOverTombstones deletes 50,000 keys in one run and inserts them in the next.
func BenchmarkRewriteOverTombstones(b *testing.B) {
	for b.Loop() {
		table := openTable(b)
		for i, value := range []kvrow.Row{nil, kvrow.NewRow(nil)} {
			writes := make([]protocol.Write, 50_000)
			for number := range writes {
				writes[number] = protocol.Write{Key: binary.BigEndian.AppendUint32(testPrefix, uint32(number)), Changed: kvrow.AllColumns, Value: value}
			}
			installRun(table, writes, 100, hlc.Timestamp(i+1)*bucketWidth)
		}
		flushAndRewrite(b, table, 2*bucketWidth)
	}
}

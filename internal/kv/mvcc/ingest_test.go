package mvcc

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
	"regionsql/internal/testutil"
)

// logEntry is the writes of one timestamp.
type logEntry struct {
	writes    []protocol.Write
	timestamp hlc.Timestamp
}

// generateEntry returns a small write, a clear, or inline runs of a few adjacent keys, and adds their effects to m.
func (m *model) generateEntry(random *rand.Rand, timestamp hlc.Timestamp) logEntry {
	if random.IntN(2) == 0 {
		write := m.generateWrite(random, timestamp)
		*m = append(*m, write)
		return logEntry{[]protocol.Write{write.Write}, timestamp}
	}
	run := m.generateRun(random, timestamp)
	run = run[random.IntN(len(run)):]
	run = run[:min(1+random.IntN(3), len(run))]
	writes := buildInlineRuns(run, 2, timestamp)
	if random.IntN(10) == 0 {
		run = []protocol.Write{{Key: run[0].Key, Changed: kvrow.AllColumns}}
		writes = []protocol.Write{protocol.NewClear(buildInlineRuns(run, 1, timestamp)[0].GetSpan())}
	}
	for _, write := range run {
		*m = append(*m, timedWrite{write, timestamp})
	}
	return logEntry{writes, timestamp}
}

func TestS15IngestedRunsMatchTheModel(t *testing.T) {
	ingestionCount := 0
	for seed := range uint64(30) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		table := openTableOn(t, fileSystem)
		var expected model
		var log []logEntry
		var now, flushed hlc.Timestamp
		var pins []hlc.Timestamp
		for range 30 {
			for range 1 + random.IntN(4) {
				now += 1 + hlc.Timestamp(random.Int64N(int64(bucketWidth)))
				log = append(log, expected.generateEntry(random, now))
				table.Install(log[len(log)-1].writes, now, now)
			}
			flushed, table.minIngestedRunBytes = max(flushed, log[max(len(log)-1-random.IntN(2), 0)].timestamp), 1+random.IntN(30)
			if seed%4 == 3 {
				table.spillBytes = 50
			}
			pins = append(pins[max(len(pins)-1, 0):], flushed)
			ingestionCount += min(len(table.selectIngestedRuns(flushed)), 1)
			testutil.RequireNoError(t, table.Flush(flushed, pins))
			if choice := random.IntN(10); choice == 0 {
				fileSystem, pins = fileSystem.CrashClone(vfs.CrashCloneCfg{}), nil
				table = openTableOn(t, fileSystem)
				state, err := table.store.LoadState()
				table.Reset(state.FlushedThrough)
				testutil.RequireNoError(t, errors.Join(err, table.LoadOverlays()))
				for _, entry := range log {
					table.Install(entry.writes, entry.timestamp, entry.timestamp)
				}
				checkReads(t, table, expected, state.FlushedThrough, random)
			} else if choice < 6 {
				flushAndRewrite(t, table, flushed)
				pins = nil
			}
			for _, timestamp := range append([]hlc.Timestamp{flushed, now}, pins...) {
				checkReads(t, table, expected, timestamp, random)
			}
		}
		flushAndRewrite(t, table, now+bucketWidth)
		if table.ByteCount() != 0 || len(table.overlays) != 0 {
			t.Fatalf("seed %d: %d bytes and %d overlays remain", seed, table.ByteCount(), len(table.overlays))
		}
	}
	if ingestionCount < 100 {
		t.Errorf("got %d ingestions, expected at least 100", ingestionCount)
	}
}

func TestS15IngestedRunLeavesNoChunkAndNoOlderSnapshot(t *testing.T) {
	const timestamp = 2 * bucketWidth
	table, writes := openTable(t), make([]protocol.Write, keyCount)
	var expected model
	for index := range writes {
		value := kvrow.NewRow(nil).AppendBytes(1, make([]byte, defaultMinIngestedRunBytes/keyCount))
		writes[index] = protocol.Write{Key: newKey(index), Changed: kvrow.AllColumns, Value: value}
		expected = append(expected, timedWrite{writes[index], timestamp})
	}
	table.Install(buildInlineRuns(writes, 5, timestamp), timestamp, timestamp)
	testutil.RequireNoError(t, table.Flush(timestamp, nil))
	checkReads(t, table, expected, timestamp, rand.New(rand.NewPCG(1, 0)))
	if table.CountOverlays() != 0 || table.GetThreshold(protocol.StagingSpan.Start) != 0 || table.GetThreshold(testPrefix) != timestamp {
		t.Errorf("got %d overlays, and the thresholds %d for chunks and %d for rows; expected 0, 0 and %d",
			table.CountOverlays(), table.GetThreshold(protocol.StagingSpan.Start), table.GetThreshold(testPrefix), timestamp)
	}
}

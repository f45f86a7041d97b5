package mvcc

import (
	"bytes"
	"runtime"
	"testing"
	"weak"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/latch"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

func newEmptyTable(t testing.TB) *Table {
	engine, err := storage.Open(storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { engine.Close() })
	table := NewTable(engine.Group(2), new(latch.Latch))
	table.Reset(0)
	return table
}

func newReplacement(keyIndex, valueBytes int) []protocol.Write {
	row := kvrow.NewRow(nil).AppendBytes(1, bytes.Repeat([]byte{byte(keyIndex)}, valueBytes))
	return []protocol.Write{{Key: newKey(keyIndex), Changed: kvrow.AllColumns, Value: row}}
}

func TestResultsOutliveTheMemoryOfTheirVersions(t *testing.T) {
	table, expected := newEmptyTable(t), newReplacement(1, 100)[0]
	table.Install(newReplacement(1, 100), 1, 1)
	var fetched Fetched
	cursors := []protocol.Cursor{{Span: kvkey.PrefixSpan(testPrefix), Limit: 1}}
	if err := table.Fetch(&fetched, nil, cursors, 1); err != nil {
		t.Fatal(err)
	}
	pair := table.Scan(&cursors[0], &fetched, 0, &Probe{Timestamp: 1}).Pairs[0]
	for now := bucketWidth; now < 200*bucketWidth; now += bucketWidth {
		table.Install(newReplacement(2, 1000), now, now)
		if err := table.Flush(now, nil); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(pair.Key, expected.Key) || !bytes.Equal(pair.Row, expected.Value) {
		t.Errorf("a scanned pair has changed to %v", pair)
	}
}

// The collector does not see the pointers in histories.
func TestTableKeepsLargeValuesAndIntentsAlive(t *testing.T) {
	table := newEmptyTable(t)
	writes, intent := newReplacement(1, arena.MaxRecycledBytes), &Intent{Writes: newReplacement(2, 1), Timestamp: 2}
	table.Install(writes, 1, 1)
	table.AddIntent(intent)
	weakValue, weakIntent := weak.Make(&writes[0].Value[0]), weak.Make(intent)
	runtime.GC()
	if weakValue.Value() == nil || weakIntent.Value() == nil {
		t.Fatal("a value or an intent was collected while the table had it")
	}

	table.RemoveIntent(weakIntent.Value())
	if err := table.Flush(bucketWidth, nil); err != nil {
		t.Fatal(err)
	}
	runtime.GC()
	if weakValue.Value() != nil || weakIntent.Value() != nil || table.slab.CountObjects() != 0 {
		t.Error("the table keeps memory of a flushed value or a removed intent")
	}
}

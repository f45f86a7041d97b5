package mvcc

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"regionsql/internal/base/latch"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

const keyCount = 12

var testPrefix = slices.Clip(kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: 1}, kvkey.FirstUserKeyspace, 1))

func newKey(index int) []byte { return append(testPrefix, byte(index)) }

type timedWrite struct {
	protocol.Write
	timestamp hlc.Timestamp
}

// model keeps every write, in timestamp order.
type model []timedWrite

func (m model) getRow(key []byte, timestamp hlc.Timestamp) (row kvrow.Row) {
	for _, write := range m {
		switch {
		case write.timestamp > timestamp || !bytes.Equal(write.Key, key):
		case write.Kind == protocol.Add:
			row = kvrow.ApplyDelta(nil, row, write.Value)
		case write.Kind == protocol.Patch:
			row = kvrow.ReplaceColumns(nil, row, write.Value, write.Changed)
		default:
			row = write.Value
		}
	}
	return row
}

func (m model) generateWrite(random *rand.Rand, timestamp hlc.Timestamp) timedWrite {
	write := timedWrite{protocol.Write{Key: newKey(random.IntN(keyCount)), Changed: kvrow.AllColumns}, timestamp}
	switch choice := random.IntN(10); {
	case choice < 6 && m.getRow(write.Key, timestamp) != nil:
		column := kvrow.ColumnID(1 + random.IntN(2))
		write.Kind, write.Changed, write.Value = protocol.Add, column.Set(), kvrow.NewRow(nil).AppendInt(column, random.Int64N(21)-10)
		if write.Key[kvkey.IndexPrefixLength]%2 == 0 {
			write.Kind = protocol.Patch
		}
	case choice < 9:
		write.Value = kvrow.NewRow(nil).AppendInt(1, random.Int64N(100)).AppendInt(2, 0).AppendBytes(3, []byte("text"))
	}
	return write
}

func checkReads(t *testing.T, table *Table, expected model, timestamp hlc.Timestamp, random *rand.Rand) {
	t.Helper()
	probe := Probe{Columns: kvrow.AllColumns, Timestamp: timestamp}
	scanned := map[string]kvrow.Row{}
	cursors := []protocol.Cursor{{Span: kvkey.PrefixSpan(testPrefix), Reverse: random.IntN(2) == 0, Limit: 1 + random.IntN(5)}}
	var lastKey []byte
	for cursor := &cursors[0]; cursor.Span.Start != nil; {
		fetched := Fetched{skipLimit: hlc.MaxTimestamp}
		err := table.Fetch(&fetched, nil, cursors, timestamp)
		if err != nil {
			t.Fatal(err)
		}
		page := table.Scan(cursor, &fetched, 0, &probe)
		for _, pair := range page.Pairs {
			if len(page.Pairs) > cursor.Limit || lastKey != nil && !cursor.Precedes(lastKey, pair.Key) {
				t.Fatalf("page %v of cursor %v is too long or out of order", page, cursor)
			}
			scanned[string(pair.Key)], lastKey = pair.Row, pair.Key
		}
		_, cursor.Span = cursor.Split(page.Boundary)
	}
	for index := range keyCount {
		key := newKey(index)
		var fetched Fetched
		err := table.Fetch(&fetched, [][]byte{key}, nil, timestamp)
		row, expectedRow := table.Get(key, &fetched, 0, &probe), expected.getRow(key, timestamp)
		if err != nil || probe.IsTooOld || !bytes.Equal(row, expectedRow) || !bytes.Equal(scanned[string(key)], expectedRow) {
			t.Fatalf("key %d at %d: got %v, scanned %v, expected %v (error %v, probe %+v)",
				index, timestamp, row, scanned[string(key)], expectedRow, err, probe)
		}
	}
}

// TestTableMatchesModel installs writes out of order, flushes, pins, and replays as after a restart.
func TestTableMatchesModel(t *testing.T) {
	engine, err := storage.Open(storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		store := engine.Group(clusterid.GroupID(seed + 2))
		table := NewTable(store, new(latch.Latch))
		if table.Reset(0); seed%4 == 3 {
			table.spillBytes = 50
		}
		install := func(writes model) {
			for _, index := range random.Perm(len(writes)) {
				table.Install([]protocol.Write{writes[index].Write}, writes[index].timestamp, writes[index].timestamp)
			}
		}
		var expected model
		var now, flushed hlc.Timestamp
		var pins []hlc.Timestamp
		for range 60 {
			first := len(expected)
			for range 8 {
				now += 1 + hlc.Timestamp(random.Int64N(int64(bucketWidth/3)))
				expected = append(expected, expected.generateWrite(random, now))
			}
			install(expected[first:])
			switch random.IntN(8) {
			case 0, 1:
				pins = append(pins, now)
			case 2:
				state, err := store.LoadState()
				if err != nil {
					t.Fatal(err)
				}
				table.Reset(state.FlushedThrough)
				install(expected)
				pins = nil
			}
			flushed += hlc.Timestamp(random.Int64N(int64(now - flushed)))
			if err := table.Flush(flushed, pins); err != nil {
				t.Fatal(err)
			}
			for _, timestamp := range append([]hlc.Timestamp{flushed, (flushed + now) / 2, now}, pins...) {
				checkReads(t, table, expected, timestamp, random)
			}
		}
		if err := table.Flush(now+bucketWidth, nil); err != nil {
			t.Fatal(err)
		}
		historyCount, objectCount := table.indexes.Find(testPrefix).histories.count, table.slab.CountObjects()
		if historyCount != 0 || objectCount != 0 || table.ByteCount() != 0 {
			t.Fatalf("%d histories, %d objects and %d bytes remain", historyCount, objectCount, table.ByteCount())
		}
	}
}

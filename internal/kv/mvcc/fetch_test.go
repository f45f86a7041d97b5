package mvcc

import (
	"errors"
	"testing"

	"regionsql/internal/base/latch"
	"regionsql/internal/hlc"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

func TestFetchStopsAtMaxRowBytes(t *testing.T) {
	engine, err := storage.Open(storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	store := engine.Group(2)
	batch := store.NewBatch()
	var keys [][]byte
	for index := range 100 {
		keys = append(keys, newKey(index))
		batch.Put(keys[index], 1, kvrow.NewRow(nil).AppendBytes(1, make([]byte, 1000)))
	}
	if err := batch.Commit(); err != nil {
		t.Fatal(err)
	}
	table := NewTable(store, new(latch.Latch))
	table.Reset(1)
	fetched := Fetched{MaxRowBytes: 2500}
	if err := table.Fetch(&fetched, keys, nil, hlc.MaxTimestamp); !errors.Is(err, ErrTooLarge) || len(fetched.rows) != 3 {
		t.Errorf("fetched %d rows with error %v, expected 3 and ErrTooLarge", len(fetched.rows), err)
	}
	if err := table.Fetch(&fetched, keys[:2], nil, hlc.MaxTimestamp); err != nil {
		t.Errorf("fetching 2 rows failed: %v", err)
	}
}

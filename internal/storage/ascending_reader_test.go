package storage

import (
	"bytes"
	"errors"
	"testing"
)

func TestAscendingReaderMatchesPointReads(t *testing.T) {
	t.Run("uncached", func(t *testing.T) { checkAscendingReads(t, func(*GroupStore, []byte) {}) })
	t.Run("cached", func(t *testing.T) { checkAscendingReads(t, loadPages) })
}

func checkAscendingReads(t *testing.T, fillCache func(*GroupStore, []byte)) {
	const rowCount = 500
	engine := openEngine(t, Options{})
	store := engine.Group(1)
	writeRows(t, store, rowCount, 1)
	writeRows(t, engine.Group(2), 2*rowCount, 1)
	fillCache(store, makeKey(10))
	batch := store.NewBatch()
	batch.Delete(makeKey(10))
	batch.Add(makeKey(12), 2*rowCount, makeDelta(5))
	if err := errors.Join(engine.Flush(), batch.Commit()); err != nil {
		t.Fatal(err)
	}
	reader := store.NewAscendingReader()
	for number := range 3 * rowCount {
		expected, _, expectedErr := store.BypassCache().Get(makeKey(number))
		row, err := reader.Get(makeKey(number))
		if err = errors.Join(err, expectedErr); err != nil || !bytes.Equal(row, expected) || (row == nil) != (expected == nil) {
			t.Errorf("key %d has row %x and error %v, expected %x", number, row, err, expected)
		}
	}
	if err := reader.Close(); err != nil {
		t.Fatal(err)
	}
}

package storage

import (
	"errors"
	"testing"
)

func TestS15IngestedDeletionsHideFlushedRows(t *testing.T) {
	const rowCount = 100
	engine := openEngine(t, Options{})
	store := engine.Group(1)
	writeRows(t, store, rowCount, 1)
	batch := store.NewBatch()
	for number := range rowCount {
		batch.Delete(makeKey(2 * number))
	}
	if err := errors.Join(engine.Flush(), batch.Ingest(0)); err != nil {
		t.Fatal(err)
	}
	snapshot := store.NewSnapshot()
	defer snapshot.Close()
	for _, reader := range []Reader{store, snapshot} {
		if rows := scanRows(t, reader, AllKeys, false); len(rows) != 0 {
			t.Errorf("%T returns %d of %d deleted rows", reader, len(rows), rowCount)
		}
	}
}

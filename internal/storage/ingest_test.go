package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// compactionBlockingFS creates no output of a compaction before released is closed.
type compactionBlockingFS struct {
	vfs.FS
	released <-chan struct{}
}

func (f compactionBlockingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		<-f.released
	}
	return f.FS.Create(name, category)
}

func TestS15IngestedDeletionsHideFlushedRows(t *testing.T) {
	const rowCount = 100
	// The deletions start a compaction, which could replace the ingested table before it is read.
	engine := openEngine(t, Options{FS: compactionBlockingFS{vfs.NewMem(), t.Context().Done()}})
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

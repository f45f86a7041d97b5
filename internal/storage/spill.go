package storage

import (
	"bytes"
	"errors"

	"regionsql/internal/kvkey"
)

// DefaultSpillBytes is the memory that a batch takes beside its last row. Pebble panics on a batch of 4 GiB.
const DefaultSpillBytes = 16 << 20

// spilledChanges describes the changes of a Batch that are no longer in memory.
type spilledChanges struct {
	// keys are those of the rows.
	keys      [][]byte
	byteCount int
}

// MaybeSpill moves the changes so far to temporary tables if they take over maxBytes of memory. The batch stays atomic.
// All its changes, also the later ones, must suit Ingest, which Commit then calls.
func (b *Batch) MaybeSpill(maxBytes int) {
	if b.batch.Len() <= maxBytes || b.batch.Empty() {
		return
	}
	for contents := b.batch.Reader(); len(contents) > 0; {
		_, key, _, _, _ := contents.Next() // This process encoded the contents.
		if key[groupPrefixLength] == kindRow {
			b.spilled.keys = append(b.spilled.keys, bytes.Clone(key[rowPrefixLength:]))
		}
	}
	b.spilled.byteCount += b.batch.Len()
	b.writeTables()
	b.batch.Reset()
}

// Discard releases a batch that will not be committed, and removes its temporary tables.
func (b *Batch) Discard() error {
	err := b.batch.Close()
	for _, path := range b.tablePaths {
		err = errors.Join(err, b.store.engine.options.FS.Remove(path))
	}
	return err
}

// evictSpilledRows frees the cached pages that lack a spilled change.
func (b *Batch) evictSpilledRows() {
	for count, key := range b.spilled.keys {
		if count%rowsPerYield == 0 {
			b.store.Yield()
		}
		if index := b.store.findIndex(key); index != nil {
			suffix := key[kvkey.IndexPrefixLength:]
			index.clearSpan(kvkey.Span{Start: suffix, End: append(suffix, 0)})
		}
	}
}

package storage

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"regionsql/internal/hlc"
)

// CountBytes returns the size of the batch.
func (b *Batch) CountBytes() int { return b.batch.Len() }

// Ingest is Commit for a large batch of Put and Delete in increasing key order. It writes the batch as
// a table, which spares the rows the memtable and most compactions. Such a table survives a crash
// that loses earlier batches, so Ingest first makes the flush of versions through flushedThrough durable.
func (b *Batch) Ingest(flushedThrough hlc.Timestamp) error {
	if b.err == nil {
		b.err = b.store.ensureVersionsAreDurable(flushedThrough)
	}
	if b.err == nil {
		b.err = b.ingestAsTable()
	}
	return errors.Join(b.err, b.batch.Close())
}

func (g *GroupStore) ensureVersionsAreDurable(through hlc.Timestamp) error {
	flushed, err := g.readDurableHeader(kindFlushed)
	if err != nil || flushed >= through {
		return err
	}
	return g.engine.Flush()
}

func (b *Batch) ingestAsTable() error {
	engine := b.store.engine
	writer, path, err := engine.createTable()
	if err != nil {
		return err
	}
	contents := b.batch.Reader()
	for count := 0; len(contents) > 0 && err == nil; count++ {
		if count%rowsPerYield == 0 {
			b.store.Yield()
		}
		// This process encoded the contents.
		if kind, key, value, _, _ := contents.Next(); kind == pebble.InternalKeyKindDelete {
			err = writer.Delete(key)
		} else {
			err = writer.Set(key, value)
		}
	}
	// After an error the node stops, and Open removes the file.
	if err = errors.Join(err, writer.Close()); err != nil {
		return err
	}
	ingest := func() error { return engine.db.Ingest(context.Background(), []string{path}) }
	// Pebble first flushes a memtable that overlaps the table.
	return b.writeThroughCache(func() error { return engine.pacer.runAwaitingFlush(ingest) })
}

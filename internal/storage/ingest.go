package storage

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

// CountBytes returns the size of the batch.
func (b *Batch) CountBytes() int { return b.spilled.byteCount + b.batch.Len() }

// EndTable makes Ingest start another table with the next change. A table that spans rows of other batches cannot
// enter the last level, and is compacted with them.
func (b *Batch) EndTable() { b.tableEnds = append(b.tableEnds, int(b.batch.Count())) }

// Ingest is Commit for a large batch without DeleteSpan, in increasing key order. It writes the batch as
// tables, which spares the rows the memtable and most compactions. Such a table survives a crash
// that loses earlier batches, so Ingest first makes those durable unless State.FlushedThrough is durable through flushedThrough.
// SetFlushedThrough sorts before all rows.
func (b *Batch) Ingest(flushedThrough hlc.Timestamp) error {
	if b.err == nil {
		b.err = b.store.ensureVersionsAreDurable(flushedThrough)
	}
	if b.err == nil {
		b.err = b.ingestAsTables()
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

func (b *Batch) ingestAsTables() error {
	if b.writeTables(); b.err != nil {
		return b.err // The node stops, and Open removes the files.
	}
	engine := b.store.engine
	engine.ingestionTimes.Store(b.store.group, time.Now())
	ingest := func() error { return engine.db.Ingest(context.Background(), b.tablePaths) }
	// Pebble first flushes a memtable that overlaps a table.
	return b.writeThroughCache(func() error { return engine.pacer.runAwaitingFlush(ingest) })
}

// writeTables writes the changes that are in memory to temporary tables.
func (b *Batch) writeTables() {
	b.EndTable()
	contents, writtenCount := b.batch.Reader(), 0
	for _, end := range b.tableEnds {
		if end > writtenCount && b.err == nil {
			var path string
			path, b.err = b.writeTable(&contents, end-writtenCount)
			b.tablePaths, writtenCount = append(b.tablePaths, path), end
		}
	}
	b.tableEnds = b.tableEnds[:0]
}

// writeTable consumes changeCount changes of contents.
func (b *Batch) writeTable(contents *batchrepr.Reader, changeCount int) (path string, err error) {
	writer, path, err := b.store.engine.createTable()
	if err != nil {
		return "", err
	}
	for count := 0; count < changeCount && err == nil; count++ {
		if count%rowsPerYield == 0 {
			b.store.Yield()
		}
		// This process encoded the contents.
		switch kind, key, value, _, _ := contents.Next(); kind {
		case pebble.InternalKeyKindDelete:
			err = writer.Delete(key)
		case pebble.InternalKeyKindMerge:
			err = writer.Merge(key, value)
		default:
			err = writer.Set(key, value)
		}
	}
	return path, errors.Join(err, writer.Close())
}

// separationDuration is how long after an ingestion findTableBoundary divides a group.
const separationDuration = time.Minute

// findTableBoundary gives a group that is ingesting separate tables for its state, its rows and its staged chunks.
// The first and the last change within seconds, and their compactions would rewrite all rows between them.
func (e *Engine) findTableBoundary(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	for id, ingestedAt := range e.ingestionTimes.Range {
		if time.Since(ingestedAt.(time.Time)) > separationDuration {
			e.ingestionTimes.CompareAndDelete(id, ingestedAt)
			continue
		}
		group := id.(clusterid.GroupID)
		for _, boundary := range [][]byte{
			appendGroupPrefix(nil, group), appendKey(nil, group, kindRow, AllKeys.Start),
			appendKey(nil, group, kindRow, AllKeys.End), appendGroupPrefix(nil, group+1),
		} {
			if bytes.Compare(boundary, startKey) > 0 && (endKey == nil || bytes.Compare(boundary, endKey) < 0) {
				endKey = boundary
			}
		}
	}
	return pebble.SpanPolicy{}, endKey, nil
}

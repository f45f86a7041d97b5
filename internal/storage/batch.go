package storage

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// rowsPerYield spaces the calls of GroupStore.Yield, each of which reads the clock.
const rowsPerYield = 32

// Batch is an ordered list of changes to one group. It copies its arguments.
type Batch struct {
	store      *GroupStore
	batch      *pebble.Batch
	key, value []byte
	// tableEnds has the number of changes at each EndTable.
	tableEnds []int
	// tablePaths names the temporary tables that await their ingestion.
	tablePaths []string
	spilled    spilledChanges
	err        error
}

// NewBatch returns an empty batch. One that is never committed needs no cleanup, unless it has spilled.
func (g *GroupStore) NewBatch() *Batch { return &Batch{store: g, batch: g.engine.db.NewBatch()} }

func (b *Batch) encodeKey(kind byte, key []byte) []byte {
	b.key = appendKey(b.key[:0], b.store.group, kind, key)
	return b.key
}

func (b *Batch) encodeValue(header uint64, body []byte) []byte {
	b.value = appendValue(b.value[:0], header, body)
	return b.value
}

func (b *Batch) recordError(err error) { b.err = cmp.Or(b.err, err) }

// Put replaces the row at key.
func (b *Batch) Put(key []byte, timestamp hlc.Timestamp, row kvrow.Row) {
	b.recordError(b.batch.Set(b.encodeKey(kindRow, key), b.encodeValue(uint64(timestamp), row), nil))
}

// Add adds delta, which has no assignments, to the existing row at key without reading it. The row's
// timestamp becomes the larger of the two.
func (b *Batch) Add(key []byte, timestamp hlc.Timestamp, delta kvrow.Row) {
	b.recordError(b.batch.Merge(b.encodeKey(kindRow, key), b.encodeValue(uint64(timestamp), delta), nil))
}

// Delete removes the row at key, if any.
func (b *Batch) Delete(key []byte) { b.recordError(b.batch.Delete(b.encodeKey(kindRow, key), nil)) }

// DeleteSpan removes the rows of span. Unless span is a point, its pages leave the cache.
func (b *Batch) DeleteSpan(span kvkey.Span) {
	if span.IsPoint() {
		b.Delete(span.Start)
		return
	}
	end := appendKey(nil, b.store.group, kindRow, span.End)
	b.recordError(b.batch.DeleteRange(b.encodeKey(kindRow, span.Start), end, nil))
}

// SetFlushedThrough sets State.FlushedThrough.
func (b *Batch) SetFlushedThrough(timestamp hlc.Timestamp) {
	b.recordError(b.batch.Set(b.encodeKey(kindFlushed, nil), b.encodeValue(uint64(timestamp), nil), nil))
}

// SetCheckpoint sets State.Index and State.Checkpoint.
func (b *Batch) SetCheckpoint(index uint64, data []byte) {
	b.recordError(b.batch.Set(b.encodeKey(kindCheckpoint, nil), b.encodeValue(index, data), nil))
}

// Commit applies the batch atomically, without syncing it, and releases it.
func (b *Batch) Commit() error {
	if b.spilled.byteCount > 0 {
		return b.Ingest(hlc.MaxTimestamp)
	}
	if b.err == nil {
		b.err = b.writeThroughCache(func() error { return b.batch.Commit(pebble.NoSync) })
	}
	return errors.Join(b.err, b.batch.Close())
}

// writeThroughCache runs write, which applies the batch to Pebble, and then updates the cached pages.
func (b *Batch) writeThroughCache(write func() error) error {
	// Pebble detaches the contents of a large batch at commit, so they are referenced beforehand.
	contents := b.batch.Reader()
	return b.store.runWrite(func() error {
		if err := write(); err != nil {
			b.store.clearCache(allIndexes)
			return err
		}
		b.evictSpilledRows()
		b.updateCache(contents)
		return nil
	})
}

func (b *Batch) updateCache(contents batchrepr.Reader) {
	// A cachedIndex that is created during the write gets no page before its end.
	var index *cachedIndex
	var prefix []byte
	for count := 0; ; count++ {
		if count%rowsPerYield == 0 {
			b.store.Yield()
		}
		kind, key, value, ok, _ := contents.Next() // This process encoded the contents.
		switch {
		case !ok:
			return
		case key[groupPrefixLength] != kindRow:
		case kind == pebble.InternalKeyKindRangeDelete:
			b.store.clearCache(kvkey.Span{Start: key[rowPrefixLength:], End: value[rowPrefixLength:]})
		default:
			if keyPrefix := key[:min(len(key), indexedRowPrefixLength)]; !bytes.Equal(keyPrefix, prefix) {
				index, prefix = b.store.findIndex(key[rowPrefixLength:]), keyPrefix
			}
			if index != nil {
				index.write(key[indexedRowPrefixLength:], value, kind == pebble.InternalKeyKindMerge, &b.value)
			}
		}
	}
}

package jobs

import (
	"bytes"
	"context"
	"errors"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// A sorted pass derives index entries from snapshots of many rows, sorts them, and commits them in segments. A row may
// have changed by then. Its writer has recorded the keys of its old entries in the index's deletion log, which the
// segment reads instead of the rows. The row of any entry that is in doubt goes through an ordinary batch (S32).
const (
	// A node has sortBufferCount buffers. Each is the memory limit divided by sortBufferDivisor, up to maxSortBufferBytes.
	sortBufferCount    = 3
	sortBufferDivisor  = 64
	maxSortBufferBytes = 32 << 20

	maxSegmentEntries = 4096
	maxSegmentBytes   = 256 << 10
	// A segment locks all keys between its entries, so it is divided rather than wait while writers queue behind it.
	segmentLockTimeout = 5 * time.Millisecond
	minSegmentEntries  = 64
)

// startSortedBatch fills a sort buffer from w.unread, and starts to commit it.
func (w *worker) startSortedBatch(ctx context.Context, batches *errgroup.Group) error {
	buffers := w.registry.pacer.sortBuffers
	if buffers.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	started, totals := &startedBatch{firstKey: w.unread.Start}, new(jobspb.Totals)
	w.batches = append(w.batches, started)
	list, err := w.fillSortBuffer(ctx, totals)
	if err != nil {
		buffers.Release(1)
		return err
	}
	w.StartInGroup(batches, func() error {
		defer buffers.Release(1)
		for _, index := range list.indexes {
			if err := w.commitEntries(ctx, index); err != nil {
				return err
			}
		}
		if err := w.commitRows(ctx, list.deferredRows); err != nil {
			return err
		}
		started.totals = totals
		w.registry.metrics.rows.WithLabelValues(w.record.Kind).Add(float64(totals.RowCount))
		return nil
	})
	return nil
}

// runPaced runs the tasks that produce passes to start, each once the pacer has admitted its bytes.
func (w *worker) runPaced(
	ctx context.Context, produce func(ctx context.Context, start func(byteCount int, task func() error) error) error,
) error {
	tasks, ctx := errgroup.WithContext(ctx)
	start := func(byteCount int, task func() error) error {
		release, err := w.registry.pacer.admitBatch(ctx, byteCount)
		if err == nil {
			w.StartInGroup(tasks, func() error {
				defer release()
				return task()
			})
		}
		return err
	}
	w.StartInGroup(tasks, func() error { return produce(ctx, start) })
	return tasks.Wait()
}

// fillSortBuffer reads at least one page.
func (w *worker) fillSortBuffer(ctx context.Context, totals *jobspb.Totals) (*EntryList, error) {
	maxBytes := int(min(debug.SetMemoryLimit(-1)/sortBufferDivisor, maxSortBufferBytes))
	var mutex sync.Mutex
	list, meter := new(EntryList), new(memory.Meter)
	hasRoom := func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return list.byteCount < maxBytes
	}
	return list, w.runPaced(ctx, func(ctx context.Context, start func(int, func() error) error) error {
		for {
			pairs, err := w.readPage(ctx, kv.Scan{Span: w.unread, Limit: maxBatchRows})
			if err != nil {
				return err
			} else if len(pairs) == 0 {
				w.unread.Start = w.unread.End
				return nil
			}
			byteCount := countBytes(pairs)
			w.unread.Start = getNextKey(pairs[len(pairs)-1].Key)
			addTotals(totals, &jobspb.Totals{RowCount: int64(len(pairs)), ByteCount: int64(byteCount)})
			err = start(byteCount, func() error {
				derived, err := w.deriveEntries(ctx, pairs)
				if err != nil {
					return err
				}
				mutex.Lock()
				defer mutex.Unlock()
				list.appendList(derived)
				return meter.Add(derived.byteCount)
			})
			if err != nil || !w.mayReadMore() || !hasRoom() {
				return err
			}
		}
	})
}

func (w *worker) deriveEntries(ctx context.Context, pairs []kv.Pair) (*EntryList, error) {
	batch := &Batch{lease: w.lease, Pass: int(w.request.Pass), pairs: pairs}
	err := w.RunTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		batch.Entries = new(EntryList)
		return w.kind.ProcessBatch(ctx, txn, batch)
	})
	return batch.Entries, err
}

func (w *worker) commitEntries(ctx context.Context, index *indexEntries) error {
	slices.SortFunc(index.entries, compareEntries)
	var mutex sync.Mutex
	var doubtfulRows [][]byte
	err := w.runPaced(ctx, func(ctx context.Context, start func(int, func() error) error) (err error) {
		for rest := index.entries; len(rest) > 0 && err == nil; {
			count, byteCount := 0, 0
			for ; count < min(len(rest), maxSegmentEntries) && byteCount < maxSegmentBytes; count++ {
				byteCount += len(rest[count].data)
			}
			segment := indexEntries{rest[:count], index.isUnique}
			rest, err = rest[count:], start(byteCount, func() error {
				skipped, err := w.commitSegment(ctx, segment)
				mutex.Lock()
				defer mutex.Unlock()
				for i := range skipped {
					doubtfulRows = append(doubtfulRows, skipped[i].getSourceKey())
				}
				return err
			})
		}
		return err
	})
	if err != nil {
		return err
	}
	return w.commitRows(ctx, doubtfulRows)
}

// commitRows passes the rows at sourceKeys, which may repeat, through ordinary batches.
func (w *worker) commitRows(ctx context.Context, sourceKeys [][]byte) error {
	slices.SortFunc(sourceKeys, bytes.Compare)
	return w.runPaced(ctx, func(ctx context.Context, start func(int, func() error) error) error {
		for keys := range slices.Chunk(slices.CompactFunc(sourceKeys, bytes.Equal), maxLockingBatchRows) {
			if err := start(0, func() error {
				_, err := w.commitBatch(ctx, keys)
				return err
			}); err != nil {
				return err
			}
		}
		return nil
	})
}

// commitSegment returns the entries that it has not written. It divides a segment that conflicts with writers.
func (w *worker) commitSegment(ctx context.Context, segment indexEntries) (skipped []entry, err error) {
	isRetry := false
	err = w.RunTransaction(ctx, kv.TxnOptions{CommitsRuns: true}, func(txn kv.Txn) (err error) {
		if isRetry {
			return errContendedBatch
		}
		isRetry = true
		txn.BeginStatement(kv.StatementOptions{LockTimeout: segmentLockTimeout})
		skipped, err = writeSegment(ctx, txn, segment)
		return err
	})
	if !errors.Is(err, errContendedBatch) && pgerror.GetCode(err) != pgerrcode.LockNotAvailable {
		return skipped, err
	} else if len(segment.entries) <= minSegmentEntries {
		return segment.entries, nil
	}
	skipped = nil
	for part := range slices.Chunk(segment.entries, max(len(segment.entries)/batchSplitFactor, minSegmentEntries)) {
		partSkipped, err := w.commitSegment(ctx, indexEntries{part, segment.isUnique})
		if err != nil {
			return nil, err
		}
		skipped = append(skipped, partSkipped...)
	}
	return skipped, nil
}

// writeSegment skips the entries that a writer has removed, and those whose key another row may have.
func writeSegment(ctx context.Context, txn kv.Txn, segment indexEntries) (skipped []entry, err error) {
	entries := segment.entries
	isDoubtful, prefix := make([]bool, len(entries)), entries[0].data[:kvkey.IndexPrefixLength]
	err = markExistingKeys(ctx, txn, kvkey.AppendDeletionLogKey(nil, prefix), entries, isDoubtful)
	if err == nil && segment.isUnique {
		err = markExistingKeys(ctx, txn, prefix, entries, isDoubtful)
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		if isDoubtful[i] || i > 0 && compareEntries(entries[i-1], entries[i]) == 0 {
			skipped = append(skipped, entries[i])
		} else {
			err = txn.Put(entries[i].getKey(), entries[i].getValue(), kvrow.AllColumns)
		}
	}
	return skipped, err
}

// markExistingKeys sets exists for each of the sorted entries whose key has a row under the index prefix, other than
// that very entry from repeated work. It scans their span while that is cheaper than a lookup of each.
func markExistingKeys(ctx context.Context, txn kv.Txn, prefix []byte, entries []entry, exists []bool) error {
	const scannedRowsPerLookup = 16
	getSuffix := func(i int) []byte { return entries[i].getKey()[kvkey.IndexPrefixLength:] }
	getKey := func(i int) []byte { return slices.Concat(prefix, getSuffix(i)) }
	mark := func(i int, row kvrow.Row) {
		isRepeated := bytes.HasPrefix(entries[i].data, prefix) && bytes.Equal(row, entries[i].getValue())
		exists[i] = exists[i] || row != nil && !isRepeated
	}
	scans, next := []kv.Scan{{Span: kvkey.Span{Start: getKey(0), End: getNextKey(getKey(len(entries) - 1))}}}, 0
	for scannedCount := 0; !scans[0].Done && scannedCount <= maxBatchRows+scannedRowsPerLookup*next; {
		if err := txn.Scan(ctx, scans, kv.ReadOptions{Columns: kvrow.AllColumns}); err != nil {
			return err
		}
		for _, pair := range scans[0].Pairs {
			suffix := pair.Key[kvkey.IndexPrefixLength:]
			for ; next < len(entries) && bytes.Compare(getSuffix(next), suffix) <= 0; next++ {
				if bytes.Equal(getSuffix(next), suffix) {
					mark(next, pair.Row)
				}
			}
		}
		scannedCount += len(scans[0].Pairs)
	}
	if scans[0].Done || next == len(entries) {
		return nil
	}
	keys, rows := make([][]byte, len(entries)-next), make([]kvrow.Row, len(entries)-next)
	for i := range keys {
		keys[i] = getKey(next + i)
	}
	err := txn.Get(ctx, keys, kv.ReadOptions{Columns: kvrow.AllColumns}, rows)
	for i, row := range rows {
		mark(next+i, row)
	}
	return err
}

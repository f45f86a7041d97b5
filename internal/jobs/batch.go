package jobs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

const (
	// The size of a batch bounds the wait of the writers of its rows.
	maxBatchRows  = 512
	maxBatchBytes = 1 << 20
	// A batch that conflicts with writers is split into batchSplitFactor parts. Only one of at most
	// maxLockingBatchRows is first retried, which locks its rows. It can then deadlock with any writer
	// of several rows and be the victim each time, so only a single row is retried without limit.
	batchSplitFactor        = 8
	maxLockingBatchRows     = 32
	maxLockingBatchAttempts = 3
)

var errContendedBatch = errors.New("jobs: the batch conflicts with a writer")

// Batch is the rows of one transaction of a worker. It is a list of keys rather than a span, so that inserts
// cannot starve it.
type Batch struct {
	lease
	// Pass is the index of the batch's pass among the arguments of Execution.ProcessSpans.
	Pass int
	// Counters start empty, and are added to those of the job if the transaction commits.
	Counters map[string]int64
	// Entries, unless nil, takes the entries that the batch would write. Its transaction is then read-only.
	Entries *EntryList

	keys [][]byte
	// pairs replaces keys if Entries is set.
	pairs []kv.Pair
	// locksExclusively is set after repeated conflicts. A shared lock does not wait for a writer that
	// has not prepared, and then deadlocks with it on the row's new entries.
	locksExclusively bool
}

// getPartRowCount returns the size of the parts that replace a batch of rowCount rows after failureCount conflicts,
// or 0 if it should run again.
func getPartRowCount(rowCount, failureCount int) int {
	switch {
	case rowCount > maxLockingBatchRows && failureCount > 0:
		return max(maxLockingBatchRows, rowCount/batchSplitFactor)
	case rowCount > 1 && failureCount >= maxLockingBatchAttempts:
		return max(1, rowCount/batchSplitFactor)
	}
	return 0
}

// commitBatch processes the rows of keys, in several transactions if they conflict with writers.
func (w *worker) commitBatch(ctx context.Context, keys [][]byte) (*jobspb.Totals, error) {
	batch, attemptCount := &Batch{lease: w.lease, Pass: int(w.request.Pass), keys: keys}, 0
	err := w.RunTransaction(ctx, kv.TxnOptions{ReadOnly: w.request.IsReadOnly}, func(txn kv.Txn) error {
		if getPartRowCount(len(keys), attemptCount) > 0 {
			return errContendedBatch
		}
		attemptCount++
		txn.BeginStatement(kv.StatementOptions{LockTimeout: time.Duration(w.request.LockTimeoutNanoseconds)})
		batch.locksExclusively = attemptCount >= maxLockingBatchAttempts && !w.request.IsReadOnly
		batch.Counters = map[string]int64{}
		return w.kind.ProcessBatch(ctx, txn, batch)
	})
	if !errors.Is(err, errContendedBatch) {
		return &jobspb.Totals{RowCount: int64(len(keys)), Counters: batch.Counters}, err
	}
	var mutex sync.Mutex
	sum := new(jobspb.Totals)
	parts, ctx := errgroup.WithContext(ctx)
	for partKeys := range slices.Chunk(keys, getPartRowCount(len(keys), attemptCount)) {
		w.StartInGroup(parts, func() error {
			totals, err := w.commitBatch(ctx, partKeys)
			mutex.Lock()
			defer mutex.Unlock()
			addTotals(sum, totals)
			return err
		})
	}
	return sum, parts.Wait()
}

// AdjustOptions returns the options with which ReadRows reads.
func (b *Batch) AdjustOptions(options kv.ReadOptions) kv.ReadOptions {
	if b.locksExclusively {
		options.Lock = kv.LockWait
	}
	return options
}

// ReadRows returns the rows of b that still exist. A whole batch reads them as one span, which takes one lock and one
// validation. If an insert conflicts with that, its parts read only their keys.
func (b *Batch) ReadRows(ctx context.Context, txn kv.Txn, options kv.ReadOptions) ([]kv.Pair, error) {
	if b.Entries != nil {
		return b.pairs, nil
	}
	options = b.AdjustOptions(options)
	pairs := make([]kv.Pair, 0, len(b.keys))
	if len(b.keys) == maxBatchRows && options.Lock == kv.NoLock {
		for scans := []kv.Scan{{Span: kvkey.Span{Start: b.keys[0], End: getNextKey(b.keys[maxBatchRows-1])}}}; !scans[0].Done; {
			if err := txn.Scan(ctx, scans, options); err != nil {
				return nil, err
			}
			if pairs = append(pairs, scans[0].Pairs...); len(pairs) > len(b.keys) {
				return nil, errContendedBatch
			}
		}
		return pairs, nil
	}
	rows := make([]kvrow.Row, len(b.keys))
	err := txn.Get(ctx, b.keys, options, rows)
	for i, row := range rows {
		if row != nil {
			pairs = append(pairs, kv.Pair{Key: b.keys[i], Row: row})
		}
	}
	return pairs, err
}

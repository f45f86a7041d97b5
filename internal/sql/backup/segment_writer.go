package backup

import (
	"context"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/arena"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
)

// maxSegmentBytes makes a regional segment one local commit of a sorted run. A global one has batchBytes.
const maxSegmentBytes = 512 << 10

// segmentWriter commits entries of one home, in key order, as concurrent transactions.
type segmentWriter struct {
	ctx      context.Context
	work     *jobs.Work
	commits  *errgroup.Group
	maxBytes int
	options  kv.TxnOptions
	// check, unless nil, runs in each transaction.
	check func(context.Context, kv.Txn) error

	pairs     []kv.Pair
	keys      *arena.Arena[byte]
	byteCount int
}

func newSegmentWriter(ctx context.Context, work *jobs.Work, home clusterid.RegionID) *segmentWriter {
	w := &segmentWriter{work: work, maxBytes: maxSegmentBytes, keys: new(arena.Arena[byte])}
	w.options = kv.TxnOptions{CommitsRuns: true, AllowsOversizedRows: true}
	if home == clusterid.GlobalHome {
		w.maxBytes = batchBytes
	}
	w.commits, w.ctx = errgroup.WithContext(kv.WithUnavailableTimeout(ctx, batchUnavailableTimeout))
	w.commits.SetLimit(maxConcurrentBatches)
	return w
}

func (w *segmentWriter) isAtSegmentStart() bool { return len(w.pairs) == 0 }

// addEntry copies the key, but not row, which is nil for a deletion.
func (w *segmentWriter) addEntry(prefix, keySuffix []byte, row kvrow.Row) error {
	key := append(append(w.keys.Make(len(prefix)+len(keySuffix)), prefix...), keySuffix...)
	w.pairs = append(w.pairs, kv.Pair{Key: key, Row: row})
	if w.byteCount += len(key) + len(row) + entryOverheadBytes; w.byteCount < w.maxBytes {
		return nil
	}
	w.startCommit()
	return context.Cause(w.ctx)
}

func (w *segmentWriter) startCommit() {
	pairs := w.pairs
	w.pairs, w.keys, w.byteCount = make([]kv.Pair, 0, len(pairs)), new(arena.Arena[byte]), 0
	w.work.StartInGroup(w.commits, func() error {
		release, err := w.work.AdmitBatch(w.ctx)
		if err != nil {
			return err
		}
		defer release()
		return w.work.RunTransaction(w.ctx, w.options, func(txn kv.Txn) (err error) {
			if w.check != nil {
				err = w.check(w.ctx, txn)
			}
			for i := 0; i < len(pairs) && err == nil; i++ {
				err = txn.Put(pairs[i].Key, pairs[i].Row, kvrow.AllColumns)
			}
			return err
		})
	})
}

// finish returns once no commit is running.
func (w *segmentWriter) finish() error {
	if len(w.pairs) > 0 {
		w.startCommit()
	}
	return w.commits.Wait()
}

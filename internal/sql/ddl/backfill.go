package ddl

import (
	"bytes"
	"context"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
)

const (
	// One read of keys, which may cross regions, supplies several batches.
	maxReadRows  = 2048
	maxReadBytes = 1 << 20
	// A batch is one transaction. Its size bounds the wait of the writers of its rows.
	maxBatchRows = 512
	// Concurrent batches hide the latency of commits across regions.
	maxConcurrentBatches = 64
	// maxConcurrentBytes bounds their rows. A batch holds several copies of those.
	maxConcurrentBytes = 16 << 20
	// A batch outlasts a failover: it is retried until unavailableRetryTimeout has passed.
	unavailableRetryTimeout  = time.Minute
	unavailableRetryInterval = 500 * time.Millisecond
)

// runBatches applies the job's row work to every row that existed when its schema.Change committed.
// Writers handle the later rows. A batch therefore reads a list of keys rather than a span, and does
// not conflict with inserts.
func (j *Job) runBatches(ctx context.Context) error {
	var spans []kv.Span
	err := retryWhileUnavailable(ctx, func() (err error) {
		spans, err = j.manager.listOccupiedSpans(ctx, j.staged.rowWork.source)
		return err
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(len(spans) + maxConcurrentBatches)
	token, concurrentBytes := make(chan struct{}, 1), semaphore.NewWeighted(maxConcurrentBytes)
	for _, span := range spans {
		group.Go(func() error {
			for scan := (kv.Scan{Span: span}); !scan.Done; {
				batches, err := j.manager.readKeys(ctx, &scan)
				if err != nil {
					return err
				}
				for _, rows := range batches {
					byteCount := int64(min(rows.byteCount, maxConcurrentBytes))
					if concurrentBytes.Acquire(ctx, byteCount) != nil {
						return context.Cause(ctx)
					}
					group.Go(func() error {
						defer concurrentBytes.Release(byteCount)
						return j.runBatch(ctx, rows, token)
					})
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func retryWhileUnavailable(ctx context.Context, attempt func() error) error {
	for deadline := time.Now().Add(unavailableRetryTimeout); ; {
		err := attempt()
		code := pgerror.GetCode(err)
		isTransient := code == pgerror.RegionUnavailable || pgerrcode.IsTransactionRollback(code) ||
			pgerrcode.IsInsufficientResources(code)
		if !isTransient || time.Now().After(deadline) {
			return err
		}
		if err := ctxtime.Sleep(ctx, unavailableRetryInterval); err != nil {
			return err
		}
	}
}

// batchRows is the keys of one batch, and the size of their rows.
type batchRows struct {
	keys      [][]byte
	byteCount int
}

// readKeys returns the keys of the next batches, and advances position past them.
func (m *Manager) readKeys(ctx context.Context, position *kv.Scan) (batches []batchRows, err error) {
	var scans []kv.Scan
	read := func(txn kv.Txn) error {
		batches, scans = nil, []kv.Scan{{Span: position.Span}}
		for rowCount, byteCount := 0, 0; !scans[0].Done && rowCount < maxReadRows && byteCount < maxReadBytes; {
			scans[0].Limit = maxReadRows - rowCount
			if err := txn.Scan(ctx, scans, kv.ReadOptions{}); err != nil {
				return err
			}
			for _, pair := range scans[0].Pairs {
				if rowCount%maxBatchRows == 0 {
					batches = append(batches, batchRows{})
				}
				last, pairBytes := &batches[len(batches)-1], len(pair.Key)+len(pair.Row)
				// The key shares its memory with the row.
				last.keys, last.byteCount = append(last.keys, bytes.Clone(pair.Key)), last.byteCount+pairBytes
				rowCount, byteCount = rowCount+1, byteCount+pairBytes
			}
		}
		return nil
	}
	err = retryWhileUnavailable(ctx, func() error {
		return kv.RunTransaction(ctx, m.store.NewSession(), kv.TxnOptions{ReadOnly: true}, read)
	})
	if err == nil {
		*position = scans[0]
	}
	return batches, err
}

func (j *Job) runBatch(ctx context.Context, rows batchRows, token chan struct{}) error {
	work, keys := j.staged.rowWork, rows.keys
	b := &batch{rowPass: work.rowPass, Table: work.source.OID, ChangeID: work.source.Change.ID,
		User: j.environment.User, Keys: keys, LockTimeout: j.request.LockTimeout}
	return retryWhileUnavailable(ctx, func() error {
		if err := new(memory.Meter).Add(rows.byteCount); err != nil {
			return err
		}
		if work.needsSession {
			return j.manager.runBatch(ctx, b, &j.context, token)
		}
		if target := j.manager.findRemoteHome(keys[0]); target != nil {
			return j.manager.forwardBatch(ctx, b, target)
		}
		return j.manager.runBatch(ctx, b, nil, token)
	})
}

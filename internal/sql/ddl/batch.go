package ddl

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// forwardedBatchMarker starts a forwarded batch. A forwarded statement starts with the length of
// its text, which is never zero.
const forwardedBatchMarker = 0

// batch is the row work of one transaction of a Job. It is idempotent.
type batch struct {
	rowPass
	Table       schema.OID
	ChangeID    int64
	User        schema.OID
	Keys        [][]byte
	LockTimeout time.Duration
	// locksExclusively is set after repeated conflicts. A shared lock does not wait for a writer that
	// has not prepared, and then deadlocks with it on the row's new entries.
	locksExclusively bool
}

const (
	// A batch that conflicts with writers is split into batchSplitFactor parts. Only one of at most
	// maxLockingBatchRows is first retried, which locks its rows. It can then deadlock with any writer
	// of several rows and be the victim each time, so only a single row is retried without limit.
	batchSplitFactor        = 8
	maxLockingBatchRows     = 32
	maxLockingBatchAttempts = 3
)

// getPartRowCount returns the size of the parts that replace b after failureCount conflicts, or 0
// if b should run again.
func (b *batch) getPartRowCount(failureCount int) int {
	switch rowCount := len(b.Keys); {
	case rowCount > maxLockingBatchRows && failureCount > 0:
		return max(maxLockingBatchRows, rowCount/batchSplitFactor)
	case rowCount > 1 && failureCount >= maxLockingBatchAttempts:
		return max(1, rowCount/batchSplitFactor)
	}
	return 0
}

// runBatch runs b on this node. It evaluates expressions in session, which is nil if they need none.
// The token protects the session's state from concurrent batches, and paces them to about one core.
func (m *Manager) runBatch(ctx context.Context, b *batch, session *exec.Context, token chan struct{}) error {
	if len(b.Keys) <= maxLockingBatchRows && session == nil {
		token = make(chan struct{}, 1) // A retry holds locks from its first read.
	}
	attemptCount := 0
	err := kv.RunTransaction(ctx, m.store.NewSession(), kv.TxnOptions{ReadOnly: !b.WritesRows}, func(txn kv.Txn) error {
		if b.getPartRowCount(attemptCount) > 0 {
			return errContendedBatch
		}
		attemptCount++
		txn.BeginStatement(kv.StatementOptions{LockTimeout: b.LockTimeout})
		if attemptCount >= maxLockingBatchAttempts && b.WritesRows {
			b.locksExclusively = true
		}
		return m.processRows(ctx, b, session, &yieldingTxn{Txn: txn, token: token, needsToken: session != nil})
	})
	if !errors.Is(err, errContendedBatch) {
		return err
	}
	parts, ctx := errgroup.WithContext(ctx)
	for keys := range slices.Chunk(b.Keys, b.getPartRowCount(attemptCount)) {
		part := *b
		part.Keys = keys
		parts.Go(func() error { return m.runBatch(ctx, &part, session, token) })
	}
	return parts.Wait()
}

var errContendedBatch = errors.New("ddl: the batch conflicts with a writer")

func (m *Manager) processRows(ctx context.Context, b *batch, session *exec.Context, txn *yieldingTxn) (err error) {
	defer func() {
		// No connection's goroutine recovers a bug that a user's expression reaches here.
		if recovered := recover(); recovered != nil {
			m.logger.Error("backfill panicked", "panic", recovered, "stack", string(debug.Stack()))
			err = fmt.Errorf("internal error in a backfill: %v", recovered)
		}
	}()
	execution := *cmp.Or(session, &exec.Context{LocalRegion: m.store.LocalRegion()})
	execution.Ctx, execution.Txn = ctx, txn
	return pgerror.Catch(func() {
		catalog := pgerror.Must(m.catalogs.GetCatalog(ctx, txn.Txn))
		source := requireChange(catalog, b.Table, b.ChangeID)
		txn.acquireToken()
		defer txn.releaseToken()
		database := catalog.GetDatabase(catalog.GetNamespace(source.Namespace).Database)
		execution.Regions = m.getRegions(catalog)
		environment := &plan.Environment{
			Catalog: catalog, Database: database.Name, User: b.User, Regions: execution.Regions,
		}
		pgerror.Raise(b.run(environment, &execution, source,
			func(options kv.ReadOptions, visit func(kv.Pair) error) error {
				if b.locksExclusively {
					options.Lock = kv.LockWait
				}
				pairs, err := b.readRows(ctx, txn, options)
				if options.Lock == kv.NoLock {
					options.LockShared = true
					txn.lockSource = func() error {
						_, err := b.readRows(ctx, txn.Txn, options)
						return err
					}
				}
				for i := 0; i < len(pairs) && err == nil; i++ {
					err = visit(pairs[i])
				}
				return err
			}))
	})
}

// readRows returns the rows of b that still exist. A whole batch reads them as one span, which takes one lock and one
// validation. If an insert conflicts with that, its parts read only their keys.
func (b *batch) readRows(ctx context.Context, txn kv.Txn, options kv.ReadOptions) ([]kv.Pair, error) {
	pairs := make([]kv.Pair, 0, len(b.Keys))
	if len(b.Keys) == maxBatchRows && options.Lock == kv.NoLock {
		err := table.VisitPairs(ctx, txn, table.NewScans(kv.CoverKeys(b.Keys), 0), options, func(pair kv.Pair) error {
			if len(pairs) == len(b.Keys) {
				return errContendedBatch
			}
			pairs = append(pairs, pair)
			return nil
		})
		return pairs, err
	}
	rows := make([]kv.Row, len(b.Keys))
	err := txn.Get(ctx, b.Keys, options, rows)
	for i, row := range rows {
		if row != nil {
			pairs = append(pairs, kv.Pair{Key: b.Keys[i], Row: row})
		}
	}
	return pairs, err
}

// yieldingTxn releases token while it reads. Unless needsToken is set, it continues without the
// token once it holds locks, for which writers would otherwise wait as long as it queues.
type yieldingTxn struct {
	kv.Txn
	token                chan struct{}
	needsToken, hasToken bool
	// lockSource, unless nil, runs before the next lock. Writers lock a row before its new entries,
	// so a batch that left its rows to the commit would deadlock with them.
	lockSource func() error
}

func (t *yieldingTxn) acquireToken() {
	t.token <- struct{}{}
	t.hasToken = true
}

func (t *yieldingTxn) releaseToken() {
	if t.hasToken {
		<-t.token
		t.hasToken = false
	}
}

func (t *yieldingTxn) Get(ctx context.Context, keys [][]byte, options kv.ReadOptions, rows []kv.Row) error {
	if t.hasToken && (t.needsToken || options.Lock == kv.NoLock) {
		defer t.acquireToken()
	}
	t.releaseToken()
	if lockSource := t.lockSource; lockSource != nil && options.Lock != kv.NoLock {
		t.lockSource = nil
		if err := lockSource(); err != nil {
			return err
		}
	}
	return t.Txn.Get(ctx, keys, options, rows)
}

// Scan is never called with a row lock.
func (t *yieldingTxn) Scan(ctx context.Context, scans []kv.Scan, options kv.ReadOptions) error {
	if t.hasToken {
		defer t.acquireToken()
	}
	t.releaseToken()
	return t.Txn.Scan(ctx, scans, options)
}

// findRemoteHome returns the target for forwardBatch, or nil if key is not homed in another region.
func (m *Manager) findRemoteHome(key []byte) *kv.ForwardError {
	txn := m.store.NewSession().Begin(kv.TxnOptions{Forwardable: true})
	defer txn.Rollback()
	target, _ := errors.AsType[*kv.ForwardError](txn.MaybeForward(key))
	return target
}

// forwardBatch runs b, which needs no session, in the home of its rows. There it is a local
// transaction, whose locks do not last for round trips between regions.
func (m *Manager) forwardBatch(ctx context.Context, b *batch, target *kv.ForwardError) error {
	return pgerror.Catch(func() {
		request := append([]byte{forwardedBatchMarker}, pgerror.Must(json.Marshal(b))...)
		var failure *pgerror.Error
		pgerror.Raise(json.Unmarshal(pgerror.Must(m.store.Forward(ctx, target, kv.StatementOptions{},
			func() []byte { return request })), &failure))
		if failure != nil {
			pgerror.Raise(failure)
		}
	})
}

// WrapForwardHandler returns a handler that runs forwarded batches, and passes other requests to next.
func (m *Manager) WrapForwardHandler(next kv.ForwardHandler) kv.ForwardHandler {
	token := make(chan struct{}, 1)
	return func(ctx context.Context, request []byte) []byte {
		if len(request) == 0 || request[0] != forwardedBatchMarker {
			return next(ctx, request)
		}
		var b batch
		err := json.Unmarshal(request[1:], &b)
		if err == nil {
			err = m.runBatch(ctx, &b, nil, token)
		}
		failure, ok := errors.AsType[*pgerror.Error](err)
		if ctx.Err() != nil {
			failure = pgerror.New(pgerror.RegionUnavailable, "the node that ran a batch of the backfill is stopping")
		} else if err != nil && !ok {
			failure = pgerror.New(pgerrcode.InternalError, "%v", err)
		}
		// An error has only strings and integers, so encoding cannot fail.
		response, _ := json.Marshal(failure)
		return response
	}
}

package jobs

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
)

const (
	// leasePollInterval bounds how long work that is waiting, as for a lock, outlasts its lease.
	leasePollInterval = 250 * time.Millisecond
	// errorRefreshInterval is the least time between two commits that record the same error.
	errorRefreshInterval = time.Minute
)

// lease is the permission to commit transactions for a job while it has the epoch of record.
type lease struct {
	registry *Registry
	// record is immutable.
	record *jobspb.Record
}

// GetID returns the ID of the job.
func (l lease) GetID() int64 { return l.record.Id }

// DecodePayload fills payload, which has the type of Definition.Payload.
func (l lease) DecodePayload(payload proto.Message) error {
	return proto.Unmarshal(l.record.Payload, payload)
}

// CheckLease keeps txn from committing after the lease has ended.
func (l lease) CheckLease(ctx context.Context, txn kv.Txn) error {
	row, err := getRow(ctx, txn, getKey(activeIndex, l.record.Id), kv.ReadOptions{Columns: epochColumn.Set()})
	if epoch, _ := row.GetInt(epochColumn); err == nil && epoch != l.record.Epoch {
		return errLeaseLost
	}
	return err
}

// RunTransaction is kv.RunTransaction with CheckLease.
func (l lease) RunTransaction(ctx context.Context, options kv.TxnOptions, body func(kv.Txn) error) error {
	return l.registry.runTransaction(ctx, options, func(txn kv.Txn) (err error) {
		defer l.registry.recoverPanic(&err)
		if err := l.CheckLease(ctx, txn); err != nil {
			return err
		}
		return body(txn)
	})
}

// watchLease returns a context that ends soon after the lease. The caller must call stop.
func (l lease) watchLease(parent context.Context) (ctx context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ctxtime.Sleep(ctx, leasePollInterval) == nil {
			if err := l.RunTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(kv.Txn) error { return nil }); isLeaseLost(err) {
				cancel(err)
			}
		}
	})
	return ctx, func() {
		cancel(errLeaseLost)
		watcher.Wait()
	}
}

// lockRecord returns the current record, which txn may then change.
func (l lease) lockRecord(ctx context.Context, txn kv.Txn) (*jobspb.Record, error) {
	record, err := getActiveRecord(ctx, txn, l.record.Id, kv.LockWait)
	if err == nil && record.GetEpoch() != l.record.Epoch {
		return nil, errLeaseLost
	}
	return record, err
}

// Execution is one run of a job by the holder of its lease.
//
// A transaction that locks the catalog must do so before it calls Finish or MakeIrreversible, which lock the record.
type Execution struct {
	lease
	// ProgressStore, unless nil, is set before ProcessSpans, by each Execution of the job.
	ProgressStore ProgressStore
	// background has the goroutines that end with the context of Kind.Run.
	background sync.WaitGroup
	// homes is set by ProcessSpans.
	homes []*homeProgress
}

func (r *Registry) newExecution(record *jobspb.Record) *Execution {
	return &Execution{lease: lease{r, record}}
}

// runWithLease calls run, which commits Finish or fails.
func (e *Execution) runWithLease(ctx context.Context, run func(context.Context) error) (err error) {
	defer e.background.Wait()
	ctx, stop := e.watchLease(ctx)
	defer stop()
	defer e.registry.recoverPanic(&err)
	if err = run(ctx); err == nil {
		e.registry.reportEnd(e.record)
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// Finish ends the job once txn commits.
func (e *Execution) Finish(ctx context.Context, txn kv.Txn) error {
	record, err := e.lockRecord(ctx, txn)
	if err != nil {
		return err
	}
	e.requireExports(txn)
	record.RowCount = e.sumProgress().RowCount
	return endJob(ctx, txn, record)
}

func (e *Execution) requireExports(txn kv.Txn) {
	for _, progress := range e.homes {
		if e.record.Snapshot == 0 {
			progress.requireExport(txn)
		}
	}
}

// CommitAndFinish runs body in a transaction that ends the job.
func (e *Execution) CommitAndFinish(ctx context.Context, body func(kv.Txn) error) error {
	return e.RunTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		if err := body(txn); err != nil {
			return err
		}
		return e.Finish(ctx, txn)
	})
}

// MakeIrreversible keeps the job from failing or being cancelled once txn commits.
func (e *Execution) MakeIrreversible(ctx context.Context, txn kv.Txn) error {
	record, err := e.lockRecord(ctx, txn)
	if err != nil {
		return err
	}
	record.IsIrreversible = true
	return putActiveRecord(txn, record, messageColumn.Set())
}

// RecordWarning shows warning, which quotes no row, as the last error of a job that continues.
func (e *Execution) RecordWarning(ctx context.Context, warning error) {
	e.saveError(ctx, warning, true, 0)
}

// recordError saves cause in the record, unless that has the cause of a rollback.
// Unless isTransient is set or the job cannot be rolled back, it also begins
// the rollback. It reports whether the operation that has failed should be repeated.
func (e *Execution) recordError(ctx context.Context, cause error, isTransient bool) (isRetried bool) {
	var errorNode clusterid.NodeID
	if e.record.RedactsErrors {
		if !isTransient {
			e.registry.keepUnredactedError(e.record.Id, cause)
		}
		cause, errorNode = redactError(cause), e.registry.node
	}
	return e.saveError(ctx, cause, isTransient, errorNode)
}

func (e *Execution) saveError(ctx context.Context, cause error, isTransient bool, errorNode clusterid.NodeID) (isRetried bool) {
	err := e.registry.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		record, err := e.lockRecord(ctx, txn)
		if err != nil {
			return err
		}
		if isRetried = isTransient || record.IsIrreversible || record.State == jobspb.State_ROLLING_BACK; !isRetried {
			record.ErrorNode = uint32(errorNode)
			return beginRollback(txn, record, cause)
		}
		isRecent := time.Since(time.UnixMicro(record.ErrorTime)) < errorRefreshInterval
		if record.State == jobspb.State_ROLLING_BACK || isRecent && record.Error.GetCode() == pgerror.GetCode(cause) {
			return nil
		}
		e.registry.config.Logger.Warn("a step of a job failed and will be repeated", "job", record.Id,
			"kind", record.Kind, "sqlstate", pgerror.GetCode(cause))
		setError(record, cause)
		return putActiveRecord(txn, record, messageColumn.Set())
	})
	e.registry.metrics.errors.WithLabelValues(e.record.Kind).Inc()
	return isRetried || err != nil
}

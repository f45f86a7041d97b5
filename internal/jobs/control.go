package jobs

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
)

const (
	// A waiter reads its own node's replica of the record, at intervals of its wait so far divided by pollDivisor.
	pollDivisor     = 50
	minPollInterval = 2 * time.Millisecond
	maxPollInterval = 250 * time.Millisecond
	// wakeInterval is how often a waiter repeats WakeCoordinator, whose message can be lost.
	wakeInterval = time.Second
	// outageTimeout is how long a node may be cut off before its waiters give up and its attached jobs fail.
	// It is also the limit of Kind.FailsAfterOutage.
	outageTimeout = time.Minute
	// rollbackTimeout bounds the wait for a cancellation, and that for a rollback, which continues afterwards.
	rollbackTimeout = 10 * time.Second
)

// ErrSessionTerminated is the cause with which pg_terminate_backend ends a session. It cancels the awaited job.
var ErrSessionTerminated = pgerror.New(pgerrcode.AdminShutdown, "terminating connection due to administrator command")

// Authorizer returns an error unless the caller may change a job of the role owner.
type Authorizer func(owner uint32) error

// Pause stops the job id until Resume. No batch of the job commits after Pause has returned.
func (r *Registry) Pause(ctx context.Context, id int64, authorize Authorizer) error {
	return r.changeState(ctx, id, jobspb.State_PAUSED, authorize)
}

// Resume continues the job id from its checkpoints.
func (r *Registry) Resume(ctx context.Context, id int64, authorize Authorizer) error {
	return r.changeState(ctx, id, jobspb.State_RUNNING, authorize)
}

// Cancel makes the job id roll back, and waits up to rollbackTimeout for that.
func (r *Registry) Cancel(ctx context.Context, id int64, authorize Authorizer) error {
	if err := r.changeState(ctx, id, jobspb.State_ROLLING_BACK, authorize); err != nil {
		return err
	}
	r.waitForRollback(ctx, id)
	return nil
}

// changeState does nothing if the job id is in state.
func (r *Registry) changeState(ctx context.Context, id int64, state jobspb.State, authorize Authorizer) error {
	defer r.WakeCoordinator()
	return r.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		record, err := getActiveRecord(ctx, txn, max(id, 0), kv.LockWait)
		if err == nil && record == nil {
			record, err = getMessage[jobspb.Record](ctx, txn, getKey(endedIndex, max(id, 0)), kv.NoLock)
		}
		if err != nil {
			return err
		} else if record == nil {
			return pgerror.New(pgerrcode.UndefinedObject, "job %d does not exist", id)
		} else if err := authorize(record.Owner); err != nil {
			return err
		}
		switch {
		case record.State == state && state == jobspb.State_ROLLING_BACK:
			return nil
		case hasEnded(record) || record.State == jobspb.State_ROLLING_BACK:
			return pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, `job %d is in state "%s"`, id,
				formatState(record.State))
		case state != jobspb.State_ROLLING_BACK:
			return r.pauseOrResume(ctx, txn, record, state, authorize)
		case record.IsIrreversible:
			return pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
				"job %d cannot be cancelled, because its %s cannot be undone", id, record.Kind)
		}
		return beginRollback(txn, record, errCancelled)
	})
}

// Await returns the outcome of the job id, for the statement that ctx belongs to. If that is cancelled, so is the job.
// If ctx ends for another reason, such as a shutdown, or this node is cut off, the job continues and the result is 40003.
func (r *Registry) Await(ctx context.Context, id int64) error {
	isDecided := func(record *jobspb.Record) bool { return hasEnded(record) || record.State == jobspb.State_ROLLING_BACK }
	record, err := r.waitForRecord(ctx, id, isDecided)
	cause := context.Cause(ctx)
	switch {
	case err == nil && record.State == jobspb.State_SUCCEEDED:
		return nil
	case err == nil:
		defer r.waitForRollback(ctx, id)
		return r.fetchUnredactedError(ctx, record)
	case pgerror.GetCode(cause) == pgerrcode.QueryCanceled || errors.Is(cause, ErrSessionTerminated):
		return r.cancelAwaitedJob(context.WithoutCancel(ctx), id, cause)
	}
	return newUnknownOutcomeError(id, err)
}

// cancelAwaitedJob returns cause only if the job will never succeed.
func (r *Registry) cancelAwaitedJob(ctx context.Context, id int64, cause error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, rollbackTimeout, errors.New("its cancellation timed out"))
	defer cancel()
	err := r.Cancel(ctx, id, func(uint32) error { return nil })
	if err == nil {
		return cause
	}
	switch record, _ := r.loadRecord(ctx, id); { // Without a record, the outcome is unknown.
	case record == nil || !hasEnded(record):
		return newUnknownOutcomeError(id, err)
	case record.State == jobspb.State_SUCCEEDED:
		return nil
	}
	return cause
}

func newUnknownOutcomeError(id int64, cause error) error {
	err := pgerror.New(pgerrcode.StatementCompletionUnknown, "job %d may still complete the statement: %v", id, cause)
	err.Hint = "Look the job up in regionsql.jobs."
	return err
}

// waitForRollback lets the caller's next statement find nothing of the job id, unless its rollback is blocked.
func (r *Registry) waitForRollback(ctx context.Context, id int64) {
	ctx, cancel := context.WithTimeout(ctx, rollbackTimeout)
	defer cancel()
	_, _ = r.waitForRecord(ctx, id, hasEnded) // The outcome is decided, so an error changes nothing.
}

// waitForRecord returns the record of the job id once isExpected accepts it.
func (r *Registry) waitForRecord(
	ctx context.Context, id int64, isExpected func(*jobspb.Record) bool,
) (*jobspb.Record, error) {
	var wakeTime time.Time
	for startTime, readTime := time.Now(), time.Now(); ; {
		jobEnded := r.watchJobEnds()
		if time.Since(wakeTime) >= wakeInterval {
			wakeTime = time.Now()
			r.WakeCoordinator()
		}
		switch record, err := r.loadRecord(ctx, id); {
		case err == nil && record == nil:
			return nil, errors.New("its record is lost")
		case err == nil && isExpected(record):
			return record, nil
		case err == nil:
			readTime = time.Now()
		case time.Since(readTime) >= outageTimeout:
			return nil, err
		}
		eventloop.Detach()
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-jobEnded:
		case <-time.After(min(max(time.Since(startTime)/pollDivisor, minPollInterval), maxPollInterval)):
		}
	}
}

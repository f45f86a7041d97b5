package jobs

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
	"regionsql/internal/transport"
)

// probeInterval is how often the coordinator asks the holder of an attached job whether it still runs it.
const probeInterval = time.Second

var errHolderLost = pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
	"the job's rows were discarded, because the node that read its input stopped or was cut off for %v", outageTimeout)

// AttachedJob is a job that reads its input from a client's connection. It runs on that client's node and fails
// with it. The coordinator only rolls it back. It is safe for concurrent use.
type AttachedJob struct {
	registry *Registry
	// record has the latest epoch in which the job was running.
	record   atomic.Pointer[jobspb.Record]
	rowCount atomic.Int64
	// startedAt precedes all batches.
	startedAt hlc.Timestamp
}

// StartInGroup runs task on a goroutine of group, to which a panic is an error.
func (j *AttachedJob) StartInGroup(group *errgroup.Group, task func() error) {
	lease{registry: j.registry}.StartInGroup(group, task)
}

// RunAttached creates the job id with the result of define, in the same transaction, and calls run, which ends
// with AttachedJob.Finish. If run fails, the job is rolled back.
func (r *Registry) RunAttached(
	ctx context.Context, id int64, define func(kv.Txn) (Definition, error), run func(*AttachedJob) error,
) error {
	r.markRunning(id)
	job := &AttachedJob{registry: r, startedAt: r.readClock()}
	err := job.createAndRun(ctx, id, define, run)
	r.unmarkRunning(id)
	if err != nil && job.record.Load() != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rollbackTimeout)
		defer cancel()
		// After a failure, superviseAttachedJob repeats this.
		if r.failAttachedJob(ctx, id, err) == nil {
			r.waitForRollback(ctx, id)
		}
	}
	return err
}

func (j *AttachedJob) createAndRun(
	ctx context.Context, id int64, define func(kv.Txn) (Definition, error), run func(*AttachedJob) error,
) (err error) {
	defer j.registry.recoverPanic(&err)
	err = j.registry.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		definition, err := define(txn)
		if err != nil {
			return err
		}
		record, err := definition.newRecord(j.registry.node, j.registry.node)
		if err != nil {
			return err
		}
		record.Id, record.IsAttached = id, true
		j.record.Store(record)
		return putActiveRecord(txn, record, kvrow.AllColumns)
	})
	if err != nil {
		return err
	}
	var reporter sync.WaitGroup
	defer reporter.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reporter.Go(func() { j.reportProgress(ctx) })
	return run(j)
}

// reportProgress saves checkpoints, which only Registry.ListStatuses reads.
func (j *AttachedJob) reportProgress(ctx context.Context) {
	for savedCount, savedTime := int64(0), time.Now(); ctxtime.Sleep(ctx, minCheckpointInterval) == nil; {
		rowCount, now := j.rowCount.Load(), time.Now()
		checkpoint := &jobspb.Checkpoint{
			Totals: &jobspb.Totals{RowCount: rowCount}, Time: now.UnixMicro(),
			RowsPerSecond: float64(rowCount-savedCount) / now.Sub(savedTime).Seconds(),
		}
		if rowCount > savedCount && (lease{j.registry, j.record.Load()}).saveCheckpoint(ctx, new(homeProgress), checkpoint) == nil {
			savedCount, savedTime = rowCount, now
		}
	}
}

// CommitBatch runs body, which writes rowCount rows, in a transaction. It waits while the job is
// paused, and returns 57014 if it was cancelled.
func (j *AttachedJob) CommitBatch(
	ctx context.Context, rowCount int, options kv.TxnOptions, body func(kv.Txn) error,
) error {
	err := j.runUnlessPaused(ctx, func(e *Execution) error {
		release, err := j.registry.pacer.admitBatch(ctx, 0) // The caller already holds the rows.
		if err != nil {
			return err
		}
		defer release()
		return e.RunTransaction(ctx, options, body)
	})
	if err == nil {
		j.rowCount.Add(int64(rowCount))
		j.registry.metrics.rows.WithLabelValues(j.record.Load().Kind).Add(float64(rowCount))
	}
	return err
}

// Finish runs publish in the transaction that ends the job, whose batches have written rows of homes. It waits and
// fails like CommitBatch.
func (j *AttachedJob) Finish(ctx context.Context, homes []clusterid.RegionID, publish func(kv.Txn) error) error {
	return j.runUnlessPaused(ctx, func(e *Execution) error {
		e.homes = []*homeProgress{{totals: &jobspb.Totals{RowCount: j.rowCount.Load()}}}
		for _, home := range homes {
			e.homes = append(e.homes, &homeProgress{home: home, startedAt: j.startedAt})
		}
		return e.runWithLease(ctx, func(ctx context.Context) error { return e.CommitAndFinish(ctx, publish) })
	})
}

// runUnlessPaused calls attempt again in each epoch in which the job is resumed.
func (j *AttachedJob) runUnlessPaused(ctx context.Context, attempt func(*Execution) error) error {
	for {
		record := j.record.Load()
		if err := attempt(j.registry.newExecution(record)); !isLeaseLost(err) {
			return err
		}
		isUnpaused := func(record *jobspb.Record) bool { return record.State != jobspb.State_PAUSED }
		record, err := j.registry.waitForRecord(ctx, record.Id, isUnpaused)
		if err != nil {
			return err
		} else if record.State != jobspb.State_RUNNING {
			return decodeError(record.Error)
		}
		j.record.Store(record)
	}
}

// failAttachedJob begins the rollback of the job id, in any epoch, unless its outcome is decided.
func (r *Registry) failAttachedJob(ctx context.Context, id int64, cause error) error {
	return r.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		record, err := getActiveRecord(ctx, txn, id, kv.LockWait)
		if err != nil || !record.GetIsAttached() {
			return err
		}
		return beginRollback(txn, record, cause)
	})
}

// superviseAttachedJob fails the job id if its holder no longer runs it, or has not answered for outageTimeout.
// It returns once the job is not attached, or this node is not the coordinator. This node does not run the job.
func (r *Registry) superviseAttachedJob(ctx context.Context, id int64) {
	for answerTime := time.Now(); ctx.Err() == nil && r.findCoordinator() == r.node; {
		record, err := r.loadRecord(ctx, id)
		if err == nil && (!record.GetIsAttached() || hasEnded(record)) {
			return
		}
		isRunning := false
		if holder := clusterid.NodeID(record.GetHolder()); err == nil && holder != r.node {
			isRunning, err = r.probeHolder(ctx, holder, id)
		}
		if isRunning {
			answerTime = time.Now()
		} else if (err == nil || time.Since(answerTime) >= outageTimeout) && r.failAttachedJob(ctx, id, errHolderLost) == nil {
			return
		}
		_ = ctxtime.Sleep(ctx, probeInterval) // The loop's condition notices a cancellation.
	}
}

func (r *Registry) probeHolder(ctx context.Context, holder clusterid.NodeID, id int64) (isRunning bool, err error) {
	request := binary.AppendVarint(nil, id)
	reply, err := r.config.Router.Transport.Call(ctx, holder, transport.Foreground, protocol.MethodProbeJob, request)
	return len(reply) > 0, err
}

// serveProbe replies with one byte if this node runs the job, and otherwise with none.
func (r *Registry) serveProbe(call transport.Request) {
	var reply []byte
	if id, _ := binary.Varint(call.Payload); r.isRunning(id) {
		reply = []byte{1}
	}
	call.Reply(reply)
}

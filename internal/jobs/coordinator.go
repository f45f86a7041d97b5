package jobs

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

const (
	// leaderPollInterval is how often a node checks whether it has become the coordinator.
	leaderPollInterval = time.Second
	// scanInterval is how often the coordinator reads the records if nothing wakes it.
	scanInterval = 10 * time.Second
)

// findCoordinator returns the presumed leader of the global group, or zero. Only progress depends on it.
func (r *Registry) findCoordinator() clusterid.NodeID {
	if r.config.Router == nil {
		return r.node
	}
	return r.config.Router.GetLeaderHint(clusterid.GlobalGroup)
}

// GetCoordinator returns the node that presumably calls Kind.Run, or zero.
func (r *Registry) GetCoordinator() clusterid.NodeID { return r.findCoordinator() }

// WakeCoordinator makes the coordinator look for work now. It is best effort and does not block.
func (r *Registry) WakeCoordinator() {
	if coordinator := r.findCoordinator(); coordinator == r.node {
		r.wakeLoops()
	} else if coordinator != 0 {
		r.config.Router.Transport.Send(coordinator, transport.Foreground, protocol.MethodWakeCoordinator, nil)
	}
}

func (r *Registry) wakeLoops() {
	for _, requests := range []chan struct{}{r.scanRequests, r.discoveryRequests} {
		select {
		case requests <- struct{}{}:
		default:
		}
	}
}

// RunPeriodicTask calls work every 10 s while this node is the coordinator. It returns after Close.
func (r *Registry) RunPeriodicTask(description string, work func(context.Context) error) {
	r.repeatOnCoordinator(description, nil, work)
}

// repeatOnCoordinator calls work when this node becomes the coordinator, and then for each of requests and
// after each scanInterval.
func (r *Registry) repeatOnCoordinator(description string, requests <-chan struct{}, work func(context.Context) error) {
	for dueTime := time.Now().Add(scanInterval); ; {
		select {
		case <-r.ctx.Done():
			return
		case <-requests:
			dueTime = time.Time{}
		case <-time.After(leaderPollInterval - ctxtime.GetTickPhase(time.Now(), leaderPollInterval)):
		}
		if r.findCoordinator() != r.node {
			dueTime = time.Time{}
			r.metrics.setActiveJobs(nil)
		} else if !time.Now().Before(dueTime) {
			if err := invariant.RunRecovering(r.config.Logger, description, func() error { return work(r.ctx) }); err == nil {
				dueTime = time.Now().Add(scanInterval)
			} else if r.ctx.Err() == nil {
				r.config.Logger.Warn(description+" failed and will be repeated", "error", err)
			}
		}
	}
}

func (r *Registry) discoverJobs(ctx context.Context) (err error) {
	r.mutex.Lock()
	kinds := slices.Collect(maps.Values(r.kinds))
	r.mutex.Unlock()
	for _, kind := range kinds {
		if kind.Discover != nil {
			err = errors.Join(err, invariant.RunRecovering(r.config.Logger, "the search for jobs", func() error { return kind.Discover(ctx) }))
		}
	}
	return errors.Join(err, r.trimHistory(ctx))
}

// startJobs gives each job that has work to do a goroutine.
func (r *Registry) startJobs(ctx context.Context) error {
	records, err := r.loadRecords(ctx, activeIndex)
	if err != nil {
		return err
	}
	r.metrics.setActiveJobs(records)
	r.renewPins(records)
	for _, record := range records {
		kind := r.findKind(record.Kind)
		if kind == nil || !isRunnable(record) && !record.IsAttached || !r.markRunning(record.Id) {
			continue
		}
		r.startTask(func() {
			defer r.unmarkRunning(record.Id)
			if record.IsAttached {
				r.superviseAttachedJob(ctx, record.Id)
			}
			r.runJob(ctx, kind, record.Id)
		})
	}
	return nil
}

// isRunnable reports whether the coordinator should run or roll back the job of record now.
func isRunnable(record *jobspb.Record) bool {
	if record.FormatVersion > formatVersion || record.IsAttached {
		return false
	}
	return record.State == jobspb.State_ROLLING_BACK || record.State == jobspb.State_RUNNING && !isScheduled(record)
}

func isScheduled(record *jobspb.Record) bool {
	// Without a delay, StartTime may still be ahead of this node's clock.
	return record.StartTime > record.CreateTime && record.StartTime > time.Now().UnixMicro()
}

// runJob returns once this node has nothing to do for the job id.
func (r *Registry) runJob(ctx context.Context, kind *Kind, id int64) {
	for retries := new(retrySchedule); ctx.Err() == nil; {
		execution, err := r.attemptJob(ctx, kind, id)
		if err == nil || ctx.Err() != nil {
			return
		} else if isLeaseLost(err) {
			continue
		}
		isTransient := retries.recordFailure(kind, err) || kind.IsContinuous
		if execution != nil && !execution.recordError(ctx, err, isTransient) {
			continue
		}
		_ = ctxtime.Sleep(ctx, retries.delay) // The loop's condition notices a cancellation.
	}
}

// attemptJob returns a nil Execution if it has not obtained the lease.
func (r *Registry) attemptJob(ctx context.Context, kind *Kind, id int64) (*Execution, error) {
	if kind.Slots != nil {
		if err := kind.Slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer kind.Slots.Release(1)
	}
	record, err := r.acquireLease(ctx, id)
	if err != nil || record == nil {
		return nil, err
	}
	execution := r.newExecution(record)
	return execution, execution.runWithLease(ctx, func(ctx context.Context) error {
		if record.State == jobspb.State_ROLLING_BACK {
			return execution.CommitAndFinish(ctx, func(txn kv.Txn) error { return kind.RollBack(ctx, txn, execution) })
		}
		return kind.Run(ctx, execution)
	})
}

// acquireLease returns the record of the job id with this node as its holder, or nil if this node should not run it.
// A former coordinator keeps its leases until its successor takes them.
func (r *Registry) acquireLease(ctx context.Context, id int64) (record *jobspb.Record, err error) {
	err = r.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		record, err = getActiveRecord(ctx, txn, id, kv.NoLock)
		switch {
		case err != nil || record == nil:
		case isRunnable(record) && clusterid.NodeID(record.Holder) == r.node:
		case isRunnable(record) && r.findCoordinator() == r.node:
			record.Holder = uint32(r.node)
			err = putNextEpoch(txn, record)
		default:
			record = nil
		}
		return err
	})
	return record, err
}

func (r *Registry) reportEnd(record *jobspb.Record) {
	state := getFinalState(record)
	r.metrics.ended.WithLabelValues(record.Kind, formatState(state)).Inc()
	// The description and the message of an error can have the values of rows, which the log omits.
	r.config.Logger.Info("job ended", "job", record.Id, "kind", record.Kind, "state", formatState(state),
		"duration", time.Since(time.UnixMicro(record.StartTime)),
		"last_sqlstate", record.Error.GetCode())
}

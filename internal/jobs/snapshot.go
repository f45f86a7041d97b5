package jobs

import (
	"context"
	"slices"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
)

const (
	// maxSnapshotFailures lets a span try each voter of its group, also of the global one.
	maxSnapshotFailures = 12
	// pinHandOverDuration is how long the transaction that has taken a snapshot pins it beside renewPins.
	pinHandOverDuration = scanInterval * 3 / 2
)

// ErrSnapshotLost is a result of ProcessSpans. A replica loses its pinned versions when it restarts.
var ErrSnapshotLost = pgerror.New(pgerrcode.SnapshotTooOld, "no replica of a group has the job's snapshot any more")

// GetSnapshot returns the timestamp of the last Execution.RestartAtNewSnapshot, for kv.TxnOptions.Snapshot, or zero.
func (l lease) GetSnapshot() hlc.Timestamp { return hlc.Timestamp(l.record.Snapshot) }

// RestartAtNewSnapshot is Restart with the payload that define derives from a new snapshot. That stays pinned until the
// job ends. Such a job must write no rows.
func (e *Execution) RestartAtNewSnapshot(ctx context.Context, define func(kv.Txn) (proto.Message, error)) error {
	r := e.registry
	txn := r.config.Store.NewSession().Begin(kv.TxnOptions{ReadOnly: true})
	isHandedOver := false
	defer func() {
		if !isHandedOver {
			txn.Rollback()
		}
	}()
	txn.BeginStatement(kv.StatementOptions{})
	if err := txn.RequireSnapshot(ctx, kv.PinnedSnapshot); err != nil {
		return err
	}
	payload, err := define(txn)
	if err != nil {
		return err
	}
	err = e.restart(ctx, payload, txn.ReadTimestamp())
	r.WakeCoordinator()
	isHandedOver = r.startTask(func() {
		_ = ctxtime.Sleep(r.ctx, pinHandOverDuration) // A shutdown only ends the pin earlier.
		txn.Rollback()
	})
	return err
}

// Restart replaces the job's payload and discards its checkpoints. Kind.Run returns the result, which is never nil,
// and is then called again.
func (e *Execution) Restart(ctx context.Context, payload proto.Message) error {
	return e.restart(ctx, payload, 0)
}

func (e *Execution) restart(ctx context.Context, payload proto.Message, snapshot hlc.Timestamp) error {
	err := e.registry.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		record, err := e.lockRecord(ctx, txn)
		if err != nil {
			return err
		}
		if _, err := deleteProgress(ctx, txn, record.Id); err != nil {
			return err
		}
		e.requireExports(txn)
		record.Snapshot = int64(snapshot)
		if record.Payload, err = proto.Marshal(payload); err != nil {
			return err
		}
		return putNextEpoch(txn, record)
	})
	if err != nil {
		return err
	}
	return errLeaseLost
}

func (r *Registry) renewPins(active []*jobspb.Record) {
	var snapshots []hlc.Timestamp
	for _, record := range active {
		if record.Snapshot != 0 {
			snapshots = append(snapshots, hlc.Timestamp(record.Snapshot))
		}
	}
	if slices.Sort(snapshots); r.config.SetPins != nil {
		r.config.SetPins(snapshots)
	}
}

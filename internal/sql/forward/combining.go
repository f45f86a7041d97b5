package forward

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/sql/sqltxn"
)

// A forwarded statement whose whole effect is one repeatable kv.Escrow carries that update. The home node runs
// equal updates that arrive together as one transaction, so a hot row needs one lock, one log command and one
// version for all of them. That equals running the statements one after another. If they would not all have the
// same answer, or would have to wait, each runs as an ordinary statement. journal/design/flash-sale.md has the gain.
const (
	// combiningDelay is how long a batch collects updates. An update without a running equal one does not wait.
	combiningDelay = 2 * time.Millisecond
	// maxCombinedWait bounds the waits of a batch before its commit, which follow no client's timeouts.
	maxCombinedWait = 20 * time.Millisecond
)

// combiningKey is equal for the requests that may share a transaction.
type combiningKey struct {
	escrow             string
	group              clusterid.GroupID
	schemaVersion      int64
	unavailableTimeout time.Duration
	isRegionDurable    bool
}

// updateBatch is run by the task of its first request.
type updateBatch struct {
	// followers has a signal for each other request.
	followers []*eventloop.Signal
	// followerIDs go into the receipt.
	followerIDs []kv.ForwardID
	// deadline is the earliest of the requests.
	deadline time.Time
	// rowCount is that of each statement. err is ErrDeclined if nothing was done.
	rowCount int64
	err      error
}

// combinedUpdate is the state of one combiningKey.
type combinedUpdate struct {
	// batchCount includes collecting, which is nil unless a batch accepts followers.
	batchCount int
	collecting *updateBatch
}

// updateCombiner forms the batches. The zero value is ready for use.
type updateCombiner struct {
	mutex   sync.Mutex
	updates map[combiningKey]*combinedUpdate
}

// joinBatch returns the batch of a request. finished is nil if the caller must run it and call finishBatch.
func (c *updateCombiner) joinBatch(
	ctx context.Context, key combiningKey, id kv.ForwardID, deadline time.Time,
) (_ *updateBatch, finished *eventloop.Signal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update := c.updates[key]
	switch {
	case update == nil:
		if c.updates == nil {
			c.updates = map[combiningKey]*combinedUpdate{}
		}
		c.updates[key] = &combinedUpdate{batchCount: 1}
		return &updateBatch{deadline: deadline}, nil
	case update.collecting != nil:
		finished = eventloop.NewSignal()
		update.collecting.followers = append(update.collecting.followers, finished)
		update.collecting.followerIDs = append(update.collecting.followerIDs, id)
		if deadline.Before(update.collecting.deadline) {
			update.collecting.deadline = deadline
		}
		return update.collecting, finished
	}
	batch := &updateBatch{deadline: deadline}
	update.batchCount++
	update.collecting = batch
	c.mutex.Unlock()
	eventloop.Sleep(ctx, combiningDelay)
	c.mutex.Lock()
	update.collecting = nil
	return batch, nil
}

func (c *updateCombiner) finishBatch(key combiningKey, batch *updateBatch) {
	for _, follower := range batch.followers {
		follower.Notify()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update := c.updates[key]
	update.batchCount--
	if update.batchCount == 0 {
		delete(c.updates, key)
	}
}

// errBatchInterrupted is the result of a batch whose task has panicked.
var errBatchInterrupted = pgerror.New(pgerrcode.StatementCompletionUnknown, "a combined update was interrupted")

// runCombined runs the update of the forwarded request. After ErrDeclined the caller must run the
// statement instead.
func (w *worker) runCombined() (rowCount int64, err error) {
	request, combiner := &w.request, &w.node.combiner
	shipped := w.executor.Settings.Values
	key := combiningKey{
		string(request.escrow), w.receipt.Group, request.schemaVersion, shipped.UnavailableTimeout, shipped.IsRegionDurable,
	}
	batch, finished := combiner.joinBatch(w.executor.Context.Ctx, key, w.receipt.Requests[0], w.locks.deadline)
	if finished != nil {
		finished.Wait(eventloop.NoTimeout)
		return batch.rowCount, batch.err
	}
	defer combiner.finishBatch(key, batch)
	batch.err = errBatchInterrupted
	// The transaction begins after every request of the batch has arrived, so it is fresh for each.
	receipt := &kv.Receipt{Group: key.group, Requests: append(batch.followerIDs, w.receipt.Requests[0])}
	batch.rowCount, batch.err = w.commitRepeatedUpdate(receipt, batch.deadline)
	return batch.rowCount, batch.err
}

// commitRepeatedUpdate runs the update once for each request of receipt, in one transaction. It returns the row count
// of each run.
func (w *worker) commitRepeatedUpdate(receipt *kv.Receipt, deadline time.Time) (rowCount int64, err error) {
	count := int64(len(receipt.Requests))
	txn := w.store.Begin(kv.TxnOptions{ProcessID: w.request.pid, Receipt: receipt})
	defer txn.Rollback()
	options := w.executor.Txn.NewStatementOptions(0)
	txn.BeginStatement(options)
	switch w.addRepeatedUpdate(txn, count) {
	case kv.EscrowApplied:
		rowCount = 1
	case kv.EscrowNoRow:
	default:
		return 0, ErrDeclined
	}
	ctx, cancel := context.WithDeadlineCause(w.executor.Context.Ctx, deadline, ErrDeclined)
	defer cancel()
	if w.locks.checkLocks(ctx, txn, nil, options) != nil || ctx.Err() != nil {
		return 0, ErrDeclined
	}
	if w.executor.Settings.IsRegionDurable {
		txn.RequireRegionDurability()
	}
	receipt.Result = codec.Append(nil, &response{rowCount: rowCount})
	err = sqltxn.ConvertRestart(txn.Commit(ctx))
	if pgerror.IsRetryable(err) {
		return 0, ErrDeclined
	}
	if err == nil {
		w.node.executors.Commits.Add(float64(count))
	}
	return rowCount, err
}

// addRepeatedUpdate returns the result that each of count runs of the update has in txn. After an error, or if
// the results differ, it returns kv.EscrowInapplicable, and txn must not commit.
func (w *worker) addRepeatedUpdate(txn kv.Txn, count int64) kv.EscrowResult {
	ctx, cancel := context.WithTimeout(w.executor.Context.Ctx, maxCombinedWait)
	defer cancel()
	version, err := txn.GetSchemaVersion(ctx)
	if err != nil || version != w.request.schemaVersion {
		return kv.EscrowInapplicable
	}
	var single kv.Escrow
	if err := codec.Decode(w.request.escrow, &single); err != nil {
		return kv.EscrowInapplicable
	}
	repeated := single.Repeat(count)
	if repeated == nil {
		return kv.EscrowInapplicable
	}
	result, err := txn.Add(ctx, repeated)
	if err != nil {
		return kv.EscrowInapplicable
	}
	if result != kv.EscrowNoRow || count == 1 {
		return result
	}
	// One of the runs finds no row. All of them do only if the first does.
	result, err = txn.Add(ctx, &single)
	if err != nil || result != kv.EscrowNoRow {
		return kv.EscrowInapplicable
	}
	return result
}

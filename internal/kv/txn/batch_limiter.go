package txn

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"regionsql/internal/base/background"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
	"regionsql/internal/kvkey"
)

// The global leader paces large commits, so thousands of concurrent batches gain nothing by running
// early. They would take the gateway's processors, and then hold their locks, rows and pins while they
// wait. So a transaction that starts by locking a large span of a global table waits at a gate first.
// It holds nothing at that point, so the wait is part of no deadlock.
const (
	minBatchRows      = protocol.MaxInlineScanRows
	maxRunningBatches = 128
	// These are the CPU times that the gateway spends on a typical batch of each size.
	smallBatchCost = 500 * time.Microsecond
	batchCost      = 3 * time.Millisecond
	// maxBatchDuration is when a transaction, such as one that is held open, stops counting as running.
	maxBatchDuration = 5 * time.Second
	// The batches that start in one snapshotAlignment share their snapshot, and so one pin.
	snapshotAlignment = hlc.Timestamp(250 * time.Millisecond)
)

type batchLimiter struct{ running *semaphore.Weighted }

func newBatchLimiter() batchLimiter {
	return batchLimiter{semaphore.NewWeighted(maxRunningBatches)}
}

// acquireSlot returns the function to call at the end of the transaction.
func (g batchLimiter) acquireSlot(ctx context.Context, cpu *background.CPUBucket) (release func(), err error) {
	eventloop.Detach()
	if g.running.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	release = sync.OnceFunc(func() { g.running.Release(1) })
	if err := cpu.Wait(ctx, batchCost); err != nil {
		release()
		return nil, err
	}
	time.AfterFunc(maxBatchDuration, release)
	return release, nil
}

// startsWithGlobalLock reports whether a lock on key is a global one, and the transaction holds nothing yet.
func (t *transaction) startsWithGlobalLock(key []byte) bool {
	hasStarted := t.reads.hasReadRows() || t.attempts.HasLocks() || t.releaseBatchSlot != nil || t.snapshot.isFixed()
	return !hasStarted && kvkey.GetPartition(key).Home == clusterid.GlobalHome
}

// maybeWaitForBatchSlot is called before scan runs with exclusive locks.
func (t *transaction) maybeWaitForBatchSlot(ctx context.Context, scan kv.Scan) (err error) {
	if scan.Done || scan.Span.IsEmpty() || !t.startsWithGlobalLock(scan.Span.Start) {
		return nil
	}
	if err := t.gateway.host.Engine.CPU.Wait(ctx, smallBatchCost); err != nil {
		return err
	}
	if isLarge, err := t.isLargeScan(ctx, scan); !isLarge {
		return err
	}
	t.releasePins()
	t.releaseBatchSlot, err = t.gateway.batchLimiter.acquireSlot(ctx, t.gateway.host.Engine.CPU)
	if err != nil {
		return err
	}
	now := t.gateway.host.Clock.Now()
	return t.moveSnapshot(ctx, max(t.snapshot.timestamp, t.snapshot.uncertaintyLimit, now-now%snapshotAlignment))
}

// isLargeScan counts the first rows of scan in this node's replica, without waiting for it.
func (t *transaction) isLargeScan(ctx context.Context, scan kv.Scan) (bool, error) {
	if scan.Limit > 0 && scan.Limit < minBatchRows {
		return false, nil
	}
	if err := t.prepareToRead(ctx, true); err != nil {
		return false, err
	}
	probe := &call{Group: clusterid.GlobalGroup, IsLocalOnly: true, Request: &protocol.ReadRequest{
		Group: clusterid.GlobalGroup, Cursors: []protocol.Cursor{{Span: scan.Span, Limit: minBatchRows}},
		Timestamp: t.snapshot.timestamp, OldestTimestamp: 1,
	}}
	err := t.calls.RunCalls(ctx, []*call{probe}, router.CallOptions{Retry: router.RetryNever})
	return err == nil && probe.Response.Status == protocol.OK && len(probe.Response.Pages[0].Pairs) == minBatchRows, err
}

package jobs

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"regionsql/internal/admission"
	"regionsql/internal/base/ctxtime"
)

const (
	slotCount       = 2
	maxSlotDuration = 10 * time.Millisecond
	pauseFactor     = 10
	maxPause        = 100 * time.Millisecond
	// maxRunningBytes bounds the rows of a node's batches, each of which holds several copies of them. A batch counts
	// as at least minBatchBytes.
	maxRunningBytes = 16 << 20
	minBatchBytes   = maxRunningBytes / 64
)

// pacer admits the batches of all jobs on one node.
type pacer struct {
	measureQueueDelay   func() time.Duration
	pauses              prometheus.Counter
	slots, runningBytes *semaphore.Weighted
}

func newPacer(measureQueueDelay func() time.Duration, pauses prometheus.Counter) *pacer {
	return &pacer{measureQueueDelay, pauses, semaphore.NewWeighted(slotCount), semaphore.NewWeighted(maxRunningBytes)}
}

func (r *Registry) measureQueueDelay() time.Duration {
	if r.config.Router == nil {
		return 0
	}
	return admission.MeasureQueueDelay(r.config.Router.Transport.GetScheduler())
}

// admitBatch waits until a batch of byteCount bytes may start. The caller calls release when it has ended.
func (p *pacer) admitBatch(ctx context.Context, byteCount int) (release func(), err error) {
	weight := int64(min(max(byteCount, minBatchBytes), maxRunningBytes))
	if p.runningBytes.Acquire(ctx, weight) != nil {
		return nil, context.Cause(ctx)
	}
	if p.slots.Acquire(ctx, 1) != nil {
		p.runningBytes.Release(weight)
		return nil, context.Cause(ctx)
	}
	pause := min(pauseFactor*p.measureQueueDelay(), maxPause)
	p.pauses.Add(pause.Seconds())
	_ = ctxtime.Sleep(ctx, pause) // The batch notices a cancellation.
	releaseSlot := sync.OnceFunc(func() { p.slots.Release(1) })
	timer := time.AfterFunc(maxSlotDuration, releaseSlot)
	return func() {
		timer.Stop()
		releaseSlot()
		p.runningBytes.Release(weight)
	}, nil
}

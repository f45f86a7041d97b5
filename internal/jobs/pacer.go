package jobs

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"regionsql/internal/admission"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/eventloop"
)

// All jobs yield by one rule: on a node that serves clients, two batches run at a time, and each first pauses for ten
// times as long as a request now waits for a processor. journal/design/jobs.md has the alternatives.
const (
	// A batch takes one of slotCount slots, or busySlotCount of them on a node that serves clients.
	slotCount     = 8
	busySlotCount = slotCount / 2
	// A batch that outlasts maxSlotDuration is waiting for a lock or for another region, and returns its slots.
	maxSlotDuration = 10 * time.Millisecond
	pauseFactor     = 10
	// maxPause lets a job end on a saturated node.
	maxPause = 100 * time.Millisecond

	// A node serves clients for busyDuration after each second with minRequestsPerSecond. Monitoring and the statements
	// of a bulk load stay below that. The count is read once per loadWindow.
	minRequestsPerSecond = 50
	loadWindow           = 200 * time.Millisecond
	busyDuration         = 5 * time.Second

	// maxRunningBytes bounds the rows of a node's batches, each of which holds several copies of them. A batch counts
	// as at least minBatchBytes.
	maxRunningBytes = 16 << 20
	minBatchBytes   = maxRunningBytes / 64
)

// pacer admits the batches of all jobs on one node.
type pacer struct {
	measureQueueDelay func() time.Duration
	// countClientRequests may be nil.
	countClientRequests                           func() uint64
	pauses                                        prometheus.Counter
	slots, runningBytes, sortBuffers, spanWorkers *semaphore.Weighted
	splits                                        *rate.Limiter

	// mutex guards the following fields. requestCount is the result of countClientRequests at windowStart.
	mutex                             sync.Mutex
	requestCount                      uint64
	windowStart, checkedAt, busyUntil time.Time
}

func (r *Registry) newPacer() *pacer {
	return &pacer{
		measureQueueDelay: r.measureQueueDelay, countClientRequests: r.config.CountClientRequests, pauses: r.metrics.pauses,
		slots: semaphore.NewWeighted(slotCount), runningBytes: semaphore.NewWeighted(maxRunningBytes),
		sortBuffers: semaphore.NewWeighted(sortBufferCount), spanWorkers: semaphore.NewWeighted(maxSpanWorkers),
		splits: rate.NewLimiter(rate.Every(splitInterval), 1),
	}
}

func (r *Registry) measureQueueDelay() time.Duration {
	if r.config.Router == nil {
		return 0
	}
	return admission.MeasureQueueDelay(r.config.Router.Transport.GetScheduler())
}

// servesClients is also true during the first loadWindow after a period without batches.
func (p *pacer) servesClients() bool {
	if p.countClientRequests == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if now.Sub(p.checkedAt) >= loadWindow {
		requestCount, elapsed := p.countClientRequests(), now.Sub(p.windowStart)
		isBusy := float64(requestCount)-float64(p.requestCount) >= minRequestsPerSecond*max(elapsed.Seconds(), 1)
		if p.checkedAt = now; elapsed > busyDuration {
			p.busyUntil = now.Add(loadWindow)
		} else if isBusy {
			p.busyUntil = now.Add(busyDuration)
		}
		if isBusy || elapsed >= time.Second {
			p.requestCount, p.windowStart = requestCount, now
		}
	}
	return now.Before(p.busyUntil)
}

// admitBatch waits until a batch of byteCount bytes may start. The caller calls release when it has ended.
func (p *pacer) admitBatch(ctx context.Context, byteCount int) (release func(), err error) {
	weight := int64(min(max(byteCount, minBatchBytes), maxRunningBytes))
	if p.runningBytes.Acquire(ctx, weight) != nil {
		return nil, context.Cause(ctx)
	}
	releaseSlots, err := p.acquireSlots(ctx)
	if err != nil {
		p.runningBytes.Release(weight)
		return nil, err
	}
	return func() {
		releaseSlots()
		p.runningBytes.Release(weight)
	}, nil
}

// acquireSlots includes the pause. release may be called more than once.
func (p *pacer) acquireSlots(ctx context.Context) (release func(), err error) {
	count, servesClients := int64(1), p.servesClients()
	if servesClients {
		count = busySlotCount
	}
	if p.slots.Acquire(ctx, count) != nil {
		return nil, context.Cause(ctx)
	}
	if servesClients {
		pause := min(pauseFactor*p.measureQueueDelay(), maxPause)
		p.pauses.Add(pause.Seconds())
		_ = ctxtime.Sleep(ctx, pause) // The batch notices a cancellation.
	}
	releaseOnce := sync.OnceFunc(func() { p.slots.Release(count) })
	timer := time.AfterFunc(maxSlotDuration, releaseOnce)
	return func() {
		timer.Stop()
		releaseOnce()
	}, nil
}

// ServesClients reports whether the node has recently served more requests than monitoring makes.
func (r *Registry) ServesClients() bool { return r.pacer.servesClients() }

// AdmitClientBatch paces a few milliseconds of a client's bulk work like the batch of a job. The caller may hold locks,
// since no batch keeps a slot for longer than maxSlotDuration.
func (r *Registry) AdmitClientBatch(ctx context.Context) (release func(), err error) {
	eventloop.Detach()
	return r.pacer.acquireSlots(ctx)
}

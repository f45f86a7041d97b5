package jobs

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kvkey"
)

const (
	// maxSpanWorkers bounds the concurrent calls of Kind.ProcessSpan on a node, each of which may buffer whole files.
	maxSpanWorkers = 4
	// splitInterval lets the requests of a node's last split arrive before it judges its free workers again.
	splitInterval = 300 * time.Millisecond
	// sharedStateLifetime is how long a node keeps a result of LoadSharedState after its last use.
	sharedStateLifetime = 30 * time.Second
)

// Work is a worker's access to its job.
type Work struct{ lease }

// SpanWork is one call of Kind.ProcessSpan, which processes the first keys of Span and records its progress.
type SpanWork struct {
	*Work
	// Pass is the index of the span's pass among the arguments of Execution.ProcessSpans.
	Pass int
	Span kvkey.Span
	// Deadline is when the call should stop starting batches.
	Deadline time.Time

	worker *worker
}

func (w *worker) runSpanWork(ctx context.Context) (err error) {
	defer w.registry.recoverPanic(&err)
	slots := w.registry.pacer.spanWorkers
	if slots.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer slots.Release(1)
	return w.kind.ProcessSpan(ctx, &SpanWork{&Work{w.lease}, int(w.request.Pass), w.unread, time.Now().Add(WorkDuration), w})
}

// AdmitBatch waits until a few milliseconds of work may start. The caller calls release when those have ended.
func (w *Work) AdmitBatch(ctx context.Context) (release func(), err error) {
	return w.registry.pacer.admitBatch(ctx, 0)
}

// RecordProgress marks the keys before next as complete. output, unless nil, becomes one of Execution.ListOutputs.
// Calls must not be concurrent.
func (s *SpanWork) RecordProgress(next []byte, rowCount, byteCount int64, output []byte) {
	w := s.worker
	w.batches = append(w.batches, &startedBatch{totals: &jobspb.Totals{RowCount: rowCount, ByteCount: byteCount}})
	if w.unread.Start = next; output != nil {
		w.outputs = append(w.outputs, output)
	}
	w.registry.metrics.rows.WithLabelValues(w.record.Kind).Add(float64(rowCount))
}

// TrySplit reports whether the call should end at next, because this node has a free worker for half of the keys from there on.
func (s *SpanWork) TrySplit(next []byte) bool {
	p, findMiddleKey := s.registry.pacer, s.registry.config.FindMiddleKey
	if findMiddleKey == nil || !p.spanWorkers.TryAcquire(1) {
		return false
	}
	p.spanWorkers.Release(1)
	key := findMiddleKey(kvkey.Span{Start: next, End: s.Span.End})
	if key == nil || !p.splits.Allow() {
		return false
	}
	s.worker.splitKey = key
	return true
}

// SetRemainingBytes replaces the sample from which the job's percent_done is estimated.
func (s *SpanWork) SetRemainingBytes(byteCount int64) {
	s.worker.request.Span.EstimatedBytes = byteCount
}

type sharedState struct {
	// loading guards the following fields.
	loading *semaphore.Weighted
	value   any
	expiry  *time.Timer
}

// LoadSharedState returns the result of load, which the calls for one epoch of a job share on this node.
func LoadSharedState[T any](ctx context.Context, work *Work, load func() (*T, error)) (*T, error) {
	states, key := &work.registry.sharedStates, [2]int64{work.record.Id, work.record.Epoch}
	stored, _ := states.LoadOrStore(key, &sharedState{loading: semaphore.NewWeighted(1)})
	state := stored.(*sharedState)
	if state.loading.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	defer state.loading.Release(1)
	if state.expiry == nil {
		state.expiry = time.AfterFunc(sharedStateLifetime, func() { states.Delete(key) })
	}
	defer state.expiry.Reset(sharedStateLifetime)
	if state.value == nil {
		loaded, err := load()
		if err != nil {
			return nil, err
		}
		state.value = loaded
	}
	return state.value.(*T), nil
}

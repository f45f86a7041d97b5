package jobs

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/transport"
)

const (
	// WorkDuration is the time for which a request starts batches. The loss of its worker repeats those.
	WorkDuration = 4 * time.Second
	// maxSampleScans bounds the time for which one read of a sample occupies a replica.
	maxSampleScans = 32
)

func (r *Registry) serveWork(call transport.Request) {
	request := new(jobspb.WorkRequest)
	reply := func(response *jobspb.WorkResponse) {
		payload, err := proto.Marshal(response)
		if err != nil {
			payload = codec.MarshalProtobuf(newFailedResponse(request, err))
		}
		call.Reply(payload)
	}
	if err := proto.Unmarshal(call.Payload, request); err != nil {
		reply(newFailedResponse(request, err))
		return
	}
	isStarted := r.startTask(func() {
		response := r.runWork(r.ctx, request)
		if request.Span != nil {
			group, _ := r.config.Router.RouteSpan(convertSpan(request.Span), false)
			response.Leader = uint32(r.config.Router.GetLeaderHint(group))
		}
		reply(response)
	})
	if !isStarted {
		reply(newFailedResponse(request, errStopping))
	}
}

// worker serves one WorkRequest.
type worker struct {
	lease
	kind    *Kind
	request *jobspb.WorkRequest
	// unread is the part of the request's span after the keys of batches.
	unread   kvkey.Span
	deadline time.Time
	batches  []*startedBatch
	outputs  [][]byte
	splitKey []byte
}

// startedBatch outlives the keys of a Batch.
type startedBatch struct {
	firstKey []byte
	// totals is nil until all rows of the batch have committed.
	totals *jobspb.Totals
}

func (r *Registry) runWork(ctx context.Context, request *jobspb.WorkRequest) *jobspb.WorkResponse {
	record, err := r.loadRecord(ctx, request.Job)
	if err != nil {
		return newFailedResponse(request, err)
	} else if record.GetEpoch() != request.Epoch || hasEnded(record) {
		return newFailedResponse(request, errLeaseLost)
	}
	w := &worker{lease: lease{r, record}, kind: r.findKind(record.Kind), request: request, unread: convertSpan(request.Span)}
	if w.kind == nil || record.FormatVersion > formatVersion {
		return newFailedResponse(request, pgerror.New(pgerror.RegionUnavailable,
			`node %d cannot run a job of kind "%s" and format %d`, r.node, record.Kind, record.FormatVersion))
	}
	ctx, stop := w.watchLease(ctx)
	defer stop()
	if request.Call != nil {
		err = w.runCall(ctx)
	} else if w.kind.ProcessSpan != nil {
		err = w.runSpanWork(ctx)
	} else if err = w.excludeLaterKeys(ctx); err == nil {
		err = w.runBatches(ctx)
	}
	response := w.describeProgress()
	if err != nil {
		response.Error = encodeError(cmp.Or(context.Cause(ctx), err))
	} else if response.Remaining != nil && response.Remaining.EstimatedBytes == 0 {
		response.Remaining.EstimatedBytes = w.estimateUnreadBytes(ctx)
	}
	return response
}

// describeProgress counts the batches before the first that has not committed.
func (w *worker) describeProgress() *jobspb.WorkResponse {
	response, remaining := &jobspb.WorkResponse{Totals: new(jobspb.Totals), Outputs: w.outputs, SplitKey: w.splitKey}, w.unread
	for _, batch := range w.batches {
		if batch.totals == nil {
			remaining.Start = batch.firstKey
			break
		}
		addTotals(response.Totals, batch.totals)
	}
	if !remaining.IsEmpty() {
		estimatedBytes := max(w.request.Span.EstimatedBytes-response.Totals.ByteCount, 0)
		response.Remaining = &jobspb.Span{Start: remaining.Start, End: remaining.End, EstimatedBytes: estimatedBytes}
	}
	return response
}

// readPage returns the first rows of scan, and none only if its span has none.
func (w *worker) readPage(ctx context.Context, scan kv.Scan) (pairs []kv.Pair, err error) {
	err = w.registry.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		scans, byteCount, options := []kv.Scan{scan}, 0, kv.ReadOptions{}
		if w.request.IsSorted {
			options.Columns = kvrow.AllColumns
		}
		for pairs = nil; !scans[0].Done && len(pairs) < scan.Limit && byteCount < maxBatchBytes; {
			scans[0].Limit = scan.Limit - len(pairs)
			if err := txn.Scan(ctx, scans, options); err != nil {
				return err
			}
			pairs, byteCount = append(pairs, scans[0].Pairs...), byteCount+countBytes(scans[0].Pairs)
		}
		return nil
	})
	return pairs, err
}

func countBytes(pairs []kv.Pair) (byteCount int) {
	for _, pair := range pairs {
		byteCount += len(pair.Key) + len(pair.Row)
	}
	return byteCount
}

func getNextKey(key []byte) []byte { return append(bytes.Clone(key), 0) }

// excludeLaterKeys ends w.unread at its last row, so that the job does not chase the inserts of ascending keys.
func (w *worker) excludeLaterKeys(ctx context.Context) error {
	last, err := w.readPage(ctx, kv.Scan{Span: w.unread, Reverse: true, Limit: 1})
	if err != nil {
		return err
	}
	if w.unread.End = w.unread.Start; len(last) > 0 {
		w.unread.End = getNextKey(last[0].Key)
	}
	return nil
}

// runBatches returns once no batch is running. After a failure it starts no further one, and cancels the others.
func (w *worker) runBatches(ctx context.Context) error {
	batches, ctx := errgroup.WithContext(ctx)
	start := w.startBatch
	if w.deadline = time.Now().Add(WorkDuration); w.request.IsSorted {
		start = w.startSortedBatch
	}
	w.StartInGroup(batches, func() error {
		for w.mayReadMore() {
			if err := start(ctx, batches); err != nil {
				return err
			}
		}
		return nil
	})
	return batches.Wait()
}

func (w *worker) mayReadMore() bool { return !w.unread.IsEmpty() && time.Now().Before(w.deadline) }

func (w *worker) startBatch(ctx context.Context, batches *errgroup.Group) error {
	pairs, err := w.readPage(ctx, kv.Scan{Span: w.unread, Limit: maxBatchRows})
	if err != nil {
		return err
	} else if len(pairs) == 0 {
		w.unread.Start = w.unread.End
		return nil
	}
	keys, byteCount := make([][]byte, len(pairs)), countBytes(pairs)
	for i, pair := range pairs {
		keys[i] = bytes.Clone(pair.Key) // The key shares its memory with the row.
	}
	release, err := w.registry.pacer.admitBatch(ctx, byteCount)
	if err != nil {
		return err
	}
	started := &startedBatch{firstKey: keys[0]}
	w.batches, w.unread.Start = append(w.batches, started), getNextKey(keys[len(keys)-1])
	w.StartInGroup(batches, func() error {
		defer release()
		if err := new(memory.Meter).Add(byteCount); err != nil {
			return err
		}
		totals, err := w.commitBatch(ctx, keys)
		if err == nil {
			totals.ByteCount, started.totals = int64(byteCount), totals
			w.registry.metrics.rows.WithLabelValues(w.record.Kind).Add(float64(totals.RowCount))
		}
		return err
	})
	return nil
}

// estimateUnreadBytes returns 0 on failure, since only the displayed progress depends on it.
func (w *worker) estimateUnreadBytes(ctx context.Context) int64 {
	if w.registry.config.EstimateBytes == nil {
		return 0
	}
	release, err := w.registry.pacer.admitBatch(ctx, 0)
	if err != nil {
		return 0
	}
	defer release()
	byteCount, err := w.registry.config.EstimateBytes([]kvkey.Span{w.unread}, func(scans []kv.Scan) error {
		for part := range slices.Chunk(scans, maxSampleScans) {
			if err := w.readSample(ctx, part); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return 0
	}
	return byteCount
}

func (w *worker) readSample(ctx context.Context, scans []kv.Scan) error {
	initial := slices.Clone(scans)
	return w.registry.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		for i, scan := range initial {
			scans[i] = kv.Scan{Span: scan.Span, Reverse: scan.Reverse, Limit: scan.Limit, Done: scan.Done}
		}
		return txn.Scan(ctx, scans, kv.ReadOptions{})
	})
}

package jobs

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/transport"
)

// Pass is one visit of the rows in Spans, each of which lies in one index and home.
type Pass struct {
	Spans []kvkey.Span
	// IsReadOnly promises that the batches neither write nor lock.
	IsReadOnly bool
	// IsSorted lets the workers commit the entries that the batches derive as sorted runs (sorted.go). Writers must
	// maintain those entries and their deletion logs.
	IsSorted bool
	// LockTimeout, if positive, bounds each lock wait of a batch. The job then fails with 55P03.
	LockTimeout time.Duration
	// StartsOnGateway sends the first request for each span to the node that created the job. The rows of a small
	// table then take their sequence values from the same block as the client's other statements.
	StartsOnGateway bool
}

// ProcessSpans runs Kind.ProcessBatch on every row of passes that has existed since the job began, or Kind.ProcessSpan on
// all their keys, at least once. It returns the sums of Batch.Counters. In each home the passes follow one another. Homes, and the groups of a home,
// proceed in parallel. Each Execution of a job calls it at most once and with the same passes, and it continues from
// their checkpoints.
func (e *Execution) ProcessSpans(ctx context.Context, passes ...Pass) (counters map[string]int64, err error) {
	homes, homeContext := errgroup.WithContext(ctx)
	for _, pass := range passes {
		for _, span := range pass.Spans {
			home := kvkey.GetPartition(span.Start).Home
			if !slices.ContainsFunc(e.homes, func(p *homeProgress) bool { return p.home == home }) {
				progress := e.trackHome(ctx, home, passes)
				e.StartInGroup(homes, func() error { return e.processHome(homeContext, progress, passes) })
			}
		}
	}
	err = homes.Wait()
	return e.sumProgress().Counters, err
}

func (e *Execution) processHome(ctx context.Context, p *homeProgress, passes []Pass) error {
	checkpoint, outputs, err := e.loadCheckpoint(ctx, p)
	if err != nil {
		return err
	}
	p.update(func() {
		addTotals(p.totals, checkpoint.GetTotals())
		p.outputs, p.savedOutputCount = outputs, len(outputs)
	})
	for pass := checkpoint.GetPass(); int(pass) < len(passes); pass, checkpoint = pass+1, nil {
		spans := checkpoint.GetRemaining()
		for _, span := range passes[pass].Spans {
			if checkpoint == nil && kvkey.GetPartition(span.Start).Home == p.home {
				spans = append(spans, &jobspb.Span{Start: span.Start, End: span.End})
			}
		}
		d := &dispatcher{lease: e.lease, progress: p, passIndex: pass, pass: passes[pass]}
		if d.pass.StartsOnGateway && checkpoint == nil {
			d.firstWorker = clusterid.NodeID(e.record.Gateway)
		}
		d.tasks, d.ctx = errgroup.WithContext(ctx)
		p.update(func() {
			p.pass = pass
			for _, span := range spans {
				d.startTaskLocked(span)
			}
		})
		if err := d.tasks.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// dispatcher sends the spans of one pass in one home to their workers. Each task has a goroutine and one request at a
// time. A request ends after about WorkDuration, and the next is routed anew, so tasks follow ranges and leaders.
type dispatcher struct {
	lease
	progress  *homeProgress
	passIndex uint32
	pass      Pass
	// firstWorker, unless zero, gets the first request of each task.
	firstWorker clusterid.NodeID
	ctx         context.Context
	tasks       *errgroup.Group
}

func (d *dispatcher) startTaskLocked(span *jobspb.Span) {
	t := &task{span: span}
	d.progress.tasks[t] = true
	d.StartInGroup(d.tasks, func() error { return d.runTask(t) })
}

func convertSpan(span *jobspb.Span) kvkey.Span {
	return kvkey.Span{Start: span.GetStart(), End: span.GetEnd()}
}

// splitByGroup returns the group of the first keys of t, and moves the keys of other groups to a new task.
func (d *dispatcher) splitByGroup(t *task) clusterid.GroupID {
	group, boundary := d.registry.config.Router.RouteSpan(convertSpan(t.span), false)
	if boundary != nil {
		d.splitTask(t, boundary)
	}
	return group
}

// splitTask moves the keys of t from boundary on to a new task, unless either part would be empty.
func (d *dispatcher) splitTask(t *task, boundary []byte) {
	if bytes.Compare(t.span.Start, boundary) >= 0 || bytes.Compare(boundary, t.span.End) >= 0 {
		return
	}
	d.progress.update(func() {
		d.startTaskLocked(&jobspb.Span{Start: boundary, End: t.span.End})
		t.span = &jobspb.Span{Start: t.span.Start, End: boundary}
	})
}

func (d *dispatcher) runTask(t *task) error {
	var retries retrySchedule
	for hints, p := (leaderHints{}), d.progress; ; {
		startTime := time.Now()
		response := d.sendRequest(t, hints)
		err := decodeError(response.Error)
		if d.ctx.Err() != nil || isLeaseLost(err) {
			return cmp.Or(context.Cause(d.ctx), err)
		}
		hasAdvanced := response.Remaining == nil || response.Totals.GetRowCount() > 0 || response.Totals.GetByteCount() > 0
		p.update(func() {
			addTotals(p.totals, response.Totals)
			p.outputs = append(p.outputs, response.Outputs...)
			t.span, p.isChanged = response.Remaining, p.isChanged || hasAdvanced
			t.rowsPerSecond = float64(response.Totals.GetRowCount()) / max(time.Since(startTime), WorkDuration).Seconds()
			if response.Remaining == nil {
				delete(p.tasks, t)
			}
		})
		if response.Remaining == nil {
			return nil
		} else if hasAdvanced {
			retries = retrySchedule{}
		}
		if err == nil {
			d.splitTask(t, response.SplitKey)
			continue
		} else if !retries.recordFailure(d.registry.findKind(d.record.Kind), err) {
			return MarkFinal(err)
		} else if d.record.Snapshot != 0 && retries.conflictCount >= maxSnapshotFailures {
			return ErrSnapshotLost
		}
		p.update(func() { p.lastError = err })
		if err := ctxtime.Sleep(d.ctx, retries.delay); err != nil {
			return err
		}
	}
}

// leaderHints holds the node that gets a task's next request for each group. Any node can process any span, so a
// wrong hint costs only time.
type leaderHints map[clusterid.GroupID]clusterid.NodeID

// sendRequest reports a failure to reach the worker in the response.
func (d *dispatcher) sendRequest(t *task, hints leaderHints) *jobspb.WorkResponse {
	request := &jobspb.WorkRequest{
		Job: d.record.Id, Epoch: d.record.Epoch, Pass: d.passIndex, IsReadOnly: d.pass.IsReadOnly,
		LockTimeoutNanoseconds: int64(d.pass.LockTimeout), IsSorted: d.pass.IsSorted,
	}
	router := d.registry.config.Router
	if router == nil {
		request.Span = t.span
		return d.registry.runWork(d.ctx, request)
	}
	group := d.splitByGroup(t)
	request.Span = t.span
	placed := router.GetTopology().Groups[group]
	if placed == nil || len(placed.Voters) == 0 {
		return newFailedResponse(request, router.NewUnavailableError(d.progress.home))
	}
	node := cmp.Or(hints[group], router.FindLeader(group))
	if len(hints) == 0 {
		node = cmp.Or(d.firstWorker, node)
	}
	response := d.registry.sendWork(d.ctx, node, d.progress.home, request)
	if hints[group] = clusterid.NodeID(response.Leader); response.Error != nil {
		hints[group] = placed.Voters[(slices.Index(placed.Voters, node)+1)%len(placed.Voters)]
	}
	return response
}

// sendWork reports a failure to reach node, which works on the rows of home, in the response.
func (r *Registry) sendWork(ctx context.Context, node clusterid.NodeID, home clusterid.RegionID, request *jobspb.WorkRequest) *jobspb.WorkResponse {
	response := new(jobspb.WorkResponse)
	payload, err := proto.Marshal(request)
	if err == nil {
		payload, err = r.config.Router.Transport.Call(ctx, node, transport.Foreground, protocol.MethodProcessSpan, payload)
	}
	if err == nil {
		err = proto.Unmarshal(payload, response)
	}
	if err != nil {
		return newFailedResponse(request, pgerror.New(pgerror.RegionUnavailable,
			"node %d of %s did not answer: %v", node, r.config.Router.DescribeHome(home), err))
	}
	return response
}

func newFailedResponse(request *jobspb.WorkRequest, err error) *jobspb.WorkResponse {
	return &jobspb.WorkResponse{Remaining: request.Span, Error: encodeError(err)}
}

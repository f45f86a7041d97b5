package forward

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

const (
	// maxPartDuration ends a part whose single page takes far longer than a whole part should.
	maxPartDuration = 10 * time.Second
	// maxPartialResultBytes allows for a page of wide groups beyond the executor's limit.
	maxPartialResultBytes = 4 << 20
	maxParallelParts      = 256
)

// reportPart makes a request run a part of its query (exec/report.go).
type reportPart struct {
	planHash uint64
	spans    []kvkey.Span
	snapshot hlc.Timestamp
	// transactionMicros and statementMicros are the gateway's now() and statement_timestamp().
	transactionMicros, statementMicros int64
}

func (p *reportPart) Code(c *codec.Codec) {
	codec.Uint(c, &p.planHash)
	codec.Messages(c, &p.spans)
	codec.Int(c, &p.snapshot)
	codec.Int(c, &p.transactionMicros)
	codec.Int(c, &p.statementMicros)
}

// partialResult is the content of response.rows for a reportPart.
type partialResult struct {
	// values is a types.UntypedRow of valueCount values, without records.
	valueCount  int
	values      []byte
	unreadSpans []kvkey.Span
	isFull      bool
}

func (r *partialResult) Code(c *codec.Codec) {
	codec.Int(c, &r.valueCount)
	codec.Bytes(c, &r.values)
	codec.Messages(c, &r.unreadSpans)
	codec.Bool(c, &r.isFull)
}

// DivideSpans implements exec.ReportDistributor.
func (q *watchedQuery) DivideSpans(spans []kvkey.Span) (parts [][]kvkey.Span) {
	indexes := map[clusterid.GroupID]int{}
	for _, rest := range spans {
		for !rest.IsEmpty() {
			group, boundary := q.sender.node.executors.Store.RouteSpan(rest)
			if _, isKnown := indexes[group]; !isKnown {
				indexes[group], parts = len(parts), append(parts, nil)
			}
			if boundary == nil {
				boundary = rest.End
			}
			parts[indexes[group]] = append(parts[indexes[group]], kvkey.Span{Start: rest.Start, End: boundary})
			rest.Start = boundary
		}
	}
	return parts
}

// RunParts implements exec.ReportDistributor. The gateway meets the cause of a failure again, if that lasts.
func (q *watchedQuery) RunParts(planHash uint64, parts [][]kvkey.Span) ([]*exec.PartialResult, error) {
	s, c := q.sender, &q.sender.executor.Context
	template, results := s.newRequest(q.plan, q.values), make([]*exec.PartialResult, len(parts))
	template.timeout = maxPartDuration
	s.executor.Txn.Work.RoundTripCount++
	s.node.forwards.Add(float64(len(parts)))
	eventloop.Detach()
	var tasks errgroup.Group
	tasks.SetLimit(maxParallelParts)
	for i, spans := range parts {
		request := template
		request.part = &reportPart{planHash, spans, c.Txn.ReadTimestamp(), c.TransactionTime.UnixMicro(), c.StatementTime.UnixMicro()}
		tasks.Go(func() error {
			results[i] = s.node.sendPart(c.Ctx, &request)
			return context.Cause(c.Ctx)
		})
	}
	q.staysAtGateway = true // Forwarding the whole query would repeat the parts.
	return results, tasks.Wait()
}

func (n *Node) sendPart(ctx context.Context, r *request) *exec.PartialResult {
	target := &kv.ForwardError{Key: r.part.spans[0].Start, IsQuery: true}
	reply, err := n.executors.Store.Forward(ctx, target, partAttempts, func() []byte {
		r.sentAtMicros = time.Now().UnixMicro()
		return codec.Append(nil, r)
	})
	var response response
	var result partialResult
	if err != nil || codec.Decode(reply, &response) != nil || response.isDeclined || response.failure.Code != "" ||
		codec.Decode(response.rows, &result) != nil || result.valueCount < 0 || result.valueCount > len(result.values) {
		return nil
	}
	row := types.UntypedRow{Values: make([]types.Value, result.valueCount)}
	if codec.Decode(result.values, &row) != nil {
		return nil
	}
	return &exec.PartialResult{Values: row.Values, UnreadSpans: result.unreadSpans, IsFull: result.isFull}
}

// partAttempts waits for a new leader, since a part is far cheaper at its rows than at the gateway.
var partAttempts = kv.StatementOptions{UnavailableTimeout: time.Second}

// runPart follows the Open of the plan.
func (w *worker) runPart() error {
	c, part := &w.executor.Context, w.request.part
	result, err := w.plan.RunReportPart(c, w.parameters, part.planHash, part.spans)
	if err != nil {
		return err
	} else if result == nil || slices.ContainsFunc(result.Values, types.Value.ContainsRecord) {
		return ErrDeclined
	}
	values := codec.Append(nil, &types.UntypedRow{Values: result.Values})
	if len(values) > maxPartialResultBytes {
		return ErrDeclined
	}
	w.response.rows = codec.Append(nil, &partialResult{len(result.Values), values, result.UnreadSpans, result.IsFull})
	if err := w.executor.CommitTxn(); err != nil {
		return err
	}
	w.executor.Txn.FinishCommit()
	return nil
}

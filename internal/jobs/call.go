package jobs

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs/jobspb"
)

// CallWorker runs Kind.ServeCall on a node of home, and repeats it on others after a transient error. Calls with consecutive
// slots start on different nodes. A replaced call may still be running. It is safe for concurrent use.
func (e *Execution) CallWorker(ctx context.Context, home clusterid.RegionID, slot int, request proto.Message) error {
	encoded, err := proto.MarshalOptions{}.MarshalAppend([]byte{}, request)
	if err != nil {
		return err
	}
	work := &jobspb.WorkRequest{Job: e.record.Id, Epoch: e.record.Epoch, Call: encoded}
	var retries retrySchedule
	for attempt, recordedAt := 0, time.Now(); ; attempt++ {
		err := decodeError(e.registry.sendCall(ctx, home, slot+attempt, work).Error)
		if err == nil || ctx.Err() != nil || isLeaseLost(err) {
			return cmp.Or(context.Cause(ctx), err)
		} else if !retries.recordFailure(e.registry.findKind(e.record.Kind), err) {
			return MarkFinal(err)
		}
		if time.Since(recordedAt) >= minCheckpointInterval {
			recordedAt = time.Now()
			e.recordError(ctx, err, true)
		}
		if err := ctxtime.Sleep(ctx, retries.delay); err != nil {
			return err
		}
	}
}

// sendCall runs work here for the global home, which every node stores, and for a region that has been dropped.
func (r *Registry) sendCall(ctx context.Context, home clusterid.RegionID, slot int, work *jobspb.WorkRequest) *jobspb.WorkResponse {
	if r.config.Router == nil {
		return r.runWork(ctx, work)
	}
	nodes := r.config.Router.GetTopology().ListRegionNodes(home)
	if len(nodes) == 0 {
		return r.runWork(ctx, work)
	}
	for skippedCount := 0; skippedCount < len(nodes) && !r.config.Router.Transport.IsReachable(nodes[slot%len(nodes)].ID); skippedCount++ {
		slot++
	}
	return r.sendWork(ctx, nodes[slot%len(nodes)].ID, home, work)
}

func (w *worker) runCall(ctx context.Context) (err error) {
	defer w.registry.recoverPanic(&err)
	return w.kind.ServeCall(ctx, &Work{w.lease}, w.request.Call)
}

// DeclareWrites precedes the calls of CallWorker that write rows of home, so that Finish waits for their export (X2).
func (e *Execution) DeclareWrites(home clusterid.RegionID) {
	e.homes = append(e.homes, &homeProgress{home: home, startedAt: e.registry.readClock()})
}

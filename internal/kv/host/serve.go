package host

import (
	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// serve runs a request on this node's replica of its group. A local gateway calls it, and finish, on the goroutine
// of a client's connection, which recovers panics.
func (h *Host) serve(request protocol.Request, responder protocol.Responder) {
	defer invariant.ExitOnPanic()
	group, _ := request.Route()
	r := h.findReplica(group)
	if r == nil {
		responder.Respond(&protocol.Response{Status: protocol.NotLeader})
		return
	}
	r.requests.maybeRecord(request)
	if r.maybeQueueHold(request, responder) {
		return
	}
	r.mutex.WaitForWriters()
	switch request := request.(type) {
	case *protocol.ReadRequest:
		if r.needsSlices(request.Checks) {
			go func() { responder.Respond(r.runSlicedCheck(request)) }()
			return
		}
		r.serveRead(request, responder)
	case *protocol.ClearRequest:
		now := r.beginStep()
		r.state.ClearIndex(request, responder, now)
		r.finishStep()
	case *protocol.StageRequest:
		r.serveStage(request, responder)
	case *protocol.CommitRequest:
		r.serveCommit(request, responder)
	case *protocol.AbortRecordRequest:
		now := r.beginStep()
		r.global.LogAbortRecord(request, responder, now)
		r.finishStep()
	default:
		r.serveRegional(request, responder)
	}
}

func (r *Replica) serveRegional(request protocol.Request, responder protocol.Responder) {
	if r.regional == nil {
		r.refuse(responder, protocol.NotOwner)
		return
	}
	switch request := request.(type) {
	case *protocol.EscrowRequest:
		r.runAndRelease(r.regional.NewEscrow(request, responder))
	case *protocol.PrepareRequest:
		if r.needsSlices(request.Reads) {
			go r.servePrepareAfterCheck(request, responder)
			return
		}
		r.runAndRelease(r.regional.NewPrepare(request, responder))
	case *protocol.DependencyRequest:
		now := r.beginStep()
		r.regional.AwaitDependencies(request, responder, now)
		r.finishStep()
	case *protocol.QueryRequest:
		r.mutex.RLock()
		response := r.regional.Query(request, r.readTimeLocked())
		r.mutex.RUnlock()
		r.respond(responder, response)
	case *protocol.ReceiptRequest:
		response := r.regional.FindReceipt(request.ID, r.beginStep())
		r.finishStep()
		r.respond(responder, response)
	case *protocol.MoveRequest:
		r.serveMoveStep(request, responder)
	}
}

// runAndRelease makes the first try of operation, and recycles it unless it waits.
func (r *Replica) runAndRelease(operation replica.PooledOperation) {
	hasEnded := r.runOperation(operation)
	if hasEnded {
		operation.Release()
	}
}

func (h *Host) finish(notice *protocol.Finish) {
	defer invariant.ExitOnPanic()
	for _, group := range notice.Groups {
		r := h.findReplica(group)
		if r == nil {
			continue
		}
		r.mutex.WaitForWriters()
		r.mutex.Lock()
		if r.state.Leader != nil {
			r.machine.Finish(notice, h.Clock.Now())
		}
		r.finishStep()
	}
}

func (r *Replica) refuse(responder protocol.Responder, status protocol.Status) {
	r.respond(responder, &protocol.Response{Status: status})
}

// respond adds the leader hint, which the machine does not know, to a refusal.
func (r *Replica) respond(responder protocol.Responder, response *protocol.Response) {
	if response.Status.IsTransient() {
		response.Leader = r.getLeaderHint()
	} else if response.Status == protocol.OutOfMemory && !r.host.GetTopology().IsVersionActive(clusterversion.Version6) {
		response.Status = protocol.Overloaded
	}
	responder.Respond(response)
}

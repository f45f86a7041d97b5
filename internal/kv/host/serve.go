package host

import "regionsql/internal/kv/protocol"

// serve runs a request on this node's replica of its group.
func (h *Host) serve(request protocol.Request, responder protocol.Responder) {
	if read, isRead := request.(*protocol.ReadRequest); isRead {
		h.serveRead(read, responder)
		return
	}
	r := h.admitRequest(request, responder)
	if r == nil {
		return
	}
	switch request := request.(type) {
	case *protocol.ClearRequest:
		now := r.beginStep()
		r.state.ClearIndex(request, responder, now)
		r.finishStep()
	case *protocol.StageRequest:
		r.serveStage(request, responder)
	case *protocol.CommitRequest:
		r.serveCommit(request, responder)
	case *protocol.FenceRequest:
		now := r.beginStep()
		r.global.Fence(request, responder, now)
		r.finishStep()
	default:
		r.serveRegional(request, responder)
	}
}

// admitRequest returns the replica that serves request, or refuses it and returns nil.
func (h *Host) admitRequest(request protocol.Request, responder protocol.Responder) *Replica {
	group, _ := request.Route()
	r := h.findReplica(group)
	if r == nil {
		responder.Respond(&protocol.Response{Status: protocol.NotLeader})
		return nil
	}
	r.requests.maybeRecord(request)
	return r
}

func (r *Replica) serveRegional(request protocol.Request, responder protocol.Responder) {
	if r.regional == nil {
		r.refuse(responder, protocol.NotOwner)
		return
	}
	switch request := request.(type) {
	case *protocol.EscrowRequest:
		operation := r.regional.NewEscrow(request, responder)
		hasEnded := r.runOperation(operation)
		if hasEnded {
			operation.Release()
		}
	case *protocol.PrepareRequest:
		r.runOperation(r.regional.NewPrepare(request, responder))
	case *protocol.DependencyRequest:
		now := r.beginStep()
		r.regional.AwaitDependencies(request, responder, now)
		r.finishStep()
	case *protocol.QueryRequest:
		r.mutex.RLock()
		response := r.regional.Query(request, r.readTimeLocked())
		r.mutex.RUnlock()
		r.respond(responder, response)
	case *protocol.MoveRequest:
		r.serveMoveStep(request, responder)
	}
}

func (h *Host) finish(notice *protocol.Finish) {
	for _, group := range notice.Groups {
		r := h.findReplica(group)
		if r == nil {
			continue
		}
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
	}
	responder.Respond(response)
}

package host

import (
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// maxAwaitedLag is how far, beyond the clock bound, a horizon may be behind a read that waits
// for it. A replica that is further behind is not about to catch up.
const maxAwaitedLag = 3 * time.Second

// serve runs a request on this node's replica of its group.
func (h *Host) serve(request protocol.Request, responder protocol.Responder) {
	group, _ := request.Route()
	r := h.findReplica(group)
	if r == nil {
		responder.Respond(&protocol.Response{Status: protocol.NotLeader})
		return
	}
	r.requests.maybeRecord(request)
	switch request := request.(type) {
	case *protocol.ReadRequest:
		r.runRead(r.state.NewRead(request, responder))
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

func (r *Replica) serveRegional(request protocol.Request, responder protocol.Responder) {
	if r.regional == nil {
		r.refuse(responder, protocol.NotOwner)
		return
	}
	switch request := request.(type) {
	case *protocol.EscrowRequest:
		fetched := discardFailedFetch(r.state.Versions.Fetch([][]byte{request.Write.Key}, nil, hlc.MaxTimestamp))
		r.runOperation(r.regional.NewEscrow(request, fetched, responder))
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

// discardFailedFetch returns the zero value after an error. The machine then fetches again and reports
// the error, unless the replica has been removed.
func discardFailedFetch(fetched mvcc.Fetched, err error) mvcc.Fetched {
	if err != nil {
		return mvcc.Fetched{}
	}
	return fetched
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

// runRead makes one try of read. It fetches the stored rows before it takes the mutex.
func (r *Replica) runRead(read *replica.Read) {
	fetched := discardFailedFetch(read.Fetch())
	if read.Request.TakesLocks() {
		now := r.beginStep()
		r.machine.LockAndRead(read, fetched, now)
		r.finishStep()
		return
	}
	r.mutex.RLock()
	// Every statement reads global rows, and those reads need no clock.
	var now replica.Instant
	if r.regional != nil {
		now = r.readTimeLocked()
	}
	result := r.machine.ReadSnapshot(read, fetched, now)
	switch result.State {
	case replica.AwaitsClosed:
		r.getLog().NoteRead()
		result.Response = r.waitForHorizonLocked(read, &r.closed, result.Awaited)
	case replica.AwaitsGlobalDecided:
		result.Response = r.waitForHorizonLocked(read, &r.host.globalDecided, result.Awaited)
	}
	r.mutex.RUnlock()
	if result.StorageError != nil {
		r.host.OnStorageError(result.StorageError)
	}
	if result.Response != nil {
		r.respond(read.Responder, result.Response)
	}
}

// waitForHorizonLocked schedules another try of read and returns nil, or returns a refusal. The mutex
// keeps unload from resetting the horizon in between.
func (r *Replica) waitForHorizonLocked(read *replica.Read, awaited *horizon, target hlc.Timestamp) *protocol.Response {
	isNear := target.Sub(awaited.Get()) < maxAwaitedLag+2*r.host.Clock.MaxOffset()
	if isNear && read.Request.OldestTimestamp == 0 {
		read.Responder = protocol.ReportWait(read.Responder, protocol.LagWait)
		isWaiting := awaited.wait(target, func() { r.runRead(read) })
		if isWaiting {
			return nil
		}
	}
	return &protocol.Response{Status: protocol.NotReady}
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

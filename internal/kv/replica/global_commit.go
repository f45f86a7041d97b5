package replica

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
)

// globalLeaderState is the unreplicated state of the global leader.
type globalLeaderState struct {
	// lastTimestamp is the highest timestamp in the log, proposals included.
	lastTimestamp hlc.Timestamp
	// inheritedThrough bounds the versions of earlier leaders, whose locks are lost. No lock is
	// granted before the clock passes it, so a lock holder has seen the latest version.
	inheritedThrough hlc.Timestamp
	// committing holds the transactions whose locks stay until their commit fails or is settled.
	committing map[protocol.TxnID]bool
	// announced holds the commits that wait for read-lease holders.
	announced map[protocol.TxnID]*commitOperation
	// pacedThrough is when the next large commit may start.
	pacedThrough hlc.Timestamp
	lastLeaseAt  hlc.Timestamp
	// lastReportTimes keeps the second copy of a report out of the log.
	lastReportTimes map[kv.NodeID]hlc.Timestamp
}

func newGlobalLeaderState(closed hlc.Timestamp) *globalLeaderState {
	return &globalLeaderState{
		lastTimestamp: closed, inheritedThrough: closed,
		committing:      map[protocol.TxnID]bool{},
		announced:       map[protocol.TxnID]*commitOperation{},
		lastReportTimes: map[kv.NodeID]hlc.Timestamp{},
	}
}

// takeTimestamp returns the lowest timestamp that is at least floor and above all others in the log.
func (s *globalLeaderState) takeTimestamp(floor hlc.Timestamp) hlc.Timestamp {
	s.lastTimestamp = max(s.lastTimestamp+1, floor)
	return s.lastTimestamp
}

// completeGlobalEntryLocked adds the commands that are due to the entry being drained.
func (r *Replica) completeGlobalEntryLocked() {
	state := r.leader.global
	if r.hasLeaseLocked() {
		// Every healthy region applies the entry before its clocks get this far.
		closed := max(state.lastTimestamp+1, r.host.Clock.Now().Add((*r.log.Load()).Lead()))
		writeCount := 0
		for _, waiting := range state.announced {
			if count := len(waiting.request.Writes); waiting.wait.getBound() < closed && (count < minLargeCommitWrites || writeCount < maxEntryWrites) {
				writeCount += count
				waiting.Resume()
			}
		}
		state.takeTimestamp(closed)
		r.maybeRenewLeasesLocked()
	}
	r.proposeLocked(proposal{command: &closeCommand{state.lastTimestamp}})
}

// commitOperation serves a protocol.CommitRequest.
type commitOperation struct {
	operation
	request *protocol.CommitRequest
	// wait is set once the leased writes are announced.
	wait *holderWait
	// preloadTag is set if the writes were preloaded.
	preloadTag []byte
}

// Resume implements lock.Continuation. A commit with leased writes runs it once to announce them,
// and again, with the same validation, when no lease is in the way any more.
func (o *commitOperation) Resume() {
	r, request := o.replica, o.request
	if o.wait == nil {
		if status := r.checkWritableLocked(nil, request.Writes); status != protocol.OK {
			o.Cancel(status)
			return
		}
	}
	state := r.leader.global
	if request.OldestPrepare <= max(r.global.droppedThrough, r.global.fences[request.Txn]) {
		o.Cancel(protocol.Expired)
		return
	}
	owner := r.leader.locks.FindOwner(request.Txn)
	// An announced commit has kept its locks.
	if len(request.Writes) > 0 && (o.wait == nil || owner == nil) {
		owner = r.leader.locks.GetOrCreateOwner(request.Txn, r.host.Clock.Now())
		if status, conflict := r.lockCommitLocked(owner, request); conflict != nil {
			o.waitLocked(owner, conflict, o)
			return
		} else if status != protocol.OK {
			o.Cancel(status)
			return
		}
	}
	for _, read := range request.Reads {
		if status, change := r.validateReadLocked(owner, read); status != protocol.OK {
			o.failLocked(&protocol.Response{Status: status, Timestamp: change})
			return
		}
	}
	if owner != nil {
		state.committing[request.Txn] = true
	}
	if o.wait == nil {
		if spans := getLeasedSpans(request.Writes); len(spans) > 0 {
			o.wait, state.announced[request.Txn] = new(holderWait), o
			r.proposeLocked(proposal{command: &announcement{txn: request.Txn, spans: spans, wait: o.wait}})
			r.leader.needsWake = true
			return
		}
	}
	o.proposeLocked(owner)
}

func (o *commitOperation) proposeLocked(owner *lock.Owner) {
	r, request := o.replica, o.request
	delete(r.leader.global.announced, request.Txn)
	// The client waits for W, so W lies just above the previous entry rather than at the end of this
	// one. The request carried a clock above the transaction's snapshot and prepares (S9).
	floor := r.host.Clock.Now()
	if o.wait != nil {
		floor = max(floor, o.wait.getBound()+1)
	}
	timestamp := r.leader.global.takeTimestamp(floor)
	commit := &commitCommand{record: &commitRecord{request.Txn, timestamp, request.Participants}, writes: request.Writes}
	if len(request.Writes) > 0 {
		commit.intent = &mvcc.Intent{Writes: request.Writes, Timestamp: timestamp}
		r.versions.AddIntent(commit.intent)
	}
	// Each entry is shipped to every node, so the frequent commits, those of regional rows only,
	// wait for the periodic entry.
	needsWake := r.leader.needsWake || owner != nil
	r.maybeProposeTagLocked(o.preloadTag)
	r.proposeLocked(proposal{commit, o.responder, &protocol.Response{Timestamp: timestamp}})
	r.leader.needsWake = needsWake
}

// Cancel implements lock.Continuation.
func (o *commitOperation) Cancel(status protocol.Status) { o.failLocked(o.replica.newRefusal(status)) }

func (o *commitOperation) failLocked(response *protocol.Response) {
	r := o.replica
	if o.wait != nil {
		delete(r.leader.global.announced, o.request.Txn)
		delete(r.leader.global.committing, o.request.Txn)
		r.proposeLocked(proposal{command: &withdrawCommand{o.request.Txn}})
	}
	r.replyLocked(o.responder, response)
}

func (r *Replica) fence(request *protocol.FenceRequest, responder Responder) {
	r.mutex.Lock()
	defer r.unlock()
	if !r.hasLeaseLocked() {
		r.refuseLocked(responder, protocol.NotLeader)
		return
	}
	// The fence binds later proposals at once. If its entry is lost it only refuses needlessly.
	r.global.fences[request.Txn] = max(r.global.fences[request.Txn], request.Through)
	if waiting := r.leader.global.announced[request.Txn]; waiting != nil && waiting.request.OldestPrepare <= request.Through {
		waiting.Cancel(protocol.Expired)
	}
	response := new(protocol.Response)
	r.proposeLocked(proposal{&fenceCommand{*request, response}, responder, response})
}

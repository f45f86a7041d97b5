package global

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// commitOperation serves a protocol.CommitRequest.
type commitOperation struct {
	replica.Caller
	machine *Machine
	request *protocol.CommitRequest
	// isAnnounced is set once the announcement of the leased writes is proposed, and wait once it is applied.
	isAnnounced bool
	wait        *holderWait
	preloadTag  []byte
}

// NewCommit returns the operation for request, and needs no mutex. preloadTag is nil unless the writes
// were preloaded.
func (m *Machine) NewCommit(
	request *protocol.CommitRequest, preloadTag []byte, responder protocol.Responder,
) replica.Operation {
	caller := replica.Caller{State: &m.State, Responder: responder}
	return &commitOperation{Caller: caller, machine: m, request: request, preloadTag: preloadTag}
}

// Resume implements replica.Operation. A commit with leased writes runs it once to announce them,
// and again, with the same validation, when no lease is in the way any more.
func (o *commitOperation) Resume(now replica.Instant) {
	m, request := o.machine, o.request
	if !o.isAnnounced {
		if status := m.CheckWritable(nil, request.Writes, now); status != protocol.OK {
			o.Cancel(status)
			return
		}
	}
	if request.OldestPrepare <= max(m.droppedThrough, m.fences[request.Txn]) {
		o.Cancel(protocol.Expired)
		return
	}
	owner := m.Leader.Locks.FindOwner(request.Txn)
	hasKeptLocks := o.isAnnounced && owner != nil
	if len(request.Writes) > 0 && !hasKeptLocks {
		owner = m.Leader.Locks.GetOrCreateOwner(request.Txn, now.Timestamp)
		status, conflict := m.lockCommit(owner, request)
		if conflict != nil {
			o.Wait(owner, conflict, o)
			return
		}
		if status != protocol.OK {
			o.Cancel(status)
			return
		}
	}
	for _, read := range request.Reads {
		if status, change := m.ValidateRead(owner, read); status != protocol.OK {
			m.leadership.grouping.recordFailure(request, read.Span, now.Timestamp)
			o.refuse(&protocol.Response{Status: status, Timestamp: change, Contested: new(read)})
			return
		}
	}
	if owner != nil {
		m.leadership.committing[request.Txn] = true
		// Each entry is sent to every node, so the frequent commits, those without locks here, wait for
		// the periodic entry.
		m.RequestEntry()
	}
	if !o.isAnnounced {
		if spans := getLeasedSpans(request.Writes); len(spans) > 0 {
			o.announce(spans)
			return
		}
	}
	o.propose(now.Timestamp)
}

func (o *commitOperation) announce(spans []kv.Span) {
	o.isAnnounced = true
	o.machine.leadership.announced[o.request.Txn] = o
	o.machine.AppendCommand(&announcement{txn: o.request.Txn, spans: spans, commit: o})
}

func (o *commitOperation) propose(now hlc.Timestamp) {
	m, request := o.machine, o.request
	delete(m.leadership.announced, request.Txn)
	// The client waits for the commit timestamp, so that lies just above the previous entry rather than at
	// the end of this one. The request carried a clock above the transaction's snapshot and prepares (S9).
	floor := now
	if o.isAnnounced {
		floor = max(floor, o.wait.bound+1)
	}
	timestamp := m.TakeWriteTimestamp(floor)
	record := &protocol.CommitRecord{Txn: request.Txn, Timestamp: timestamp, Participants: request.Participants}
	commit := &commitCommand{record: record, writes: request.Writes}
	if len(request.Writes) > 0 {
		commit.intent = &mvcc.Intent{Writes: request.Writes, Timestamp: timestamp}
		m.Versions.AddIntent(commit.intent)
	}
	m.AppendPreloadTag(o.preloadTag)
	response := &protocol.Response{Timestamp: timestamp}
	m.AppendProposal(replica.Proposal{Command: commit, Responder: o.Responder, Response: response}, now)
}

// Cancel implements lock.Continuation.
func (o *commitOperation) Cancel(status protocol.Status) {
	o.refuse(o.NewRefusal(status))
}

func (o *commitOperation) refuse(response *protocol.Response) {
	m, txn := o.machine, o.request.Txn
	if o.isAnnounced {
		delete(m.leadership.announced, txn)
		delete(m.leadership.committing, txn)
		m.AppendCommand(&withdrawCommand{txn})
	}
	m.Reply(o.Responder, response)
}

package regional

import (
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// prepareOperation serves a protocol.PrepareRequest.
type prepareOperation struct {
	replica.Caller
	machine *Machine
	request *protocol.PrepareRequest
}

// NewPrepare returns the operation for request. It needs no mutex.
func (m *Machine) NewPrepare(request *protocol.PrepareRequest, responder protocol.Responder) replica.Operation {
	// A prepare takes locks in no common order, while its transaction holds all its others.
	caller := replica.Caller{State: &m.State, Responder: responder, MayYield: true}
	return &prepareOperation{caller, m, request}
}

// isLocalMode reports whether a prepare belongs to a local transaction, and so never waits for a lock (S14).
func isLocalMode(mode protocol.PrepareMode) bool {
	return mode == protocol.OnePhase || mode == protocol.Parallel
}

// Resume implements replica.Operation.
func (o *prepareOperation) Resume(now replica.Instant) {
	m, request := o.machine, o.request
	if status := m.CheckWritable(request.Reads, request.Writes, now); status != protocol.OK {
		o.Cancel(status)
		return
	}
	isLocal := isLocalMode(request.Mode)
	if isLocal && now.Timestamp > request.ValidThrough {
		o.Cancel(protocol.Expired)
		return
	}
	for _, earlier := range m.attempts[request.Txn] {
		// A gateway starts an attempt only after the previous one failed, but its notice may be late.
		if earlier.Mode.IsDecidedByParticipants() && earlier.Attempt < request.Attempt {
			m.resolve(earlier, 0)
		}
	}
	owner := m.Leader.Locks.GetOrCreateOwner(request.Txn, now.Timestamp)
	refusal := m.findPrecedenceRefusal(owner, request, now.Timestamp)
	if refusal != nil {
		m.Reply(o.Responder, refusal)
		return
	}
	m.Leader.Locks.SetGlobalTxn(owner, request.Mode == protocol.Global)
	status, conflict := m.lockWrites(owner, request.Writes)
	var sharedReads []protocol.Read
	if status == protocol.OK {
		sharedReads, status, conflict = m.lockReads(owner, request)
	}
	switch {
	case conflict != nil && !isLocal:
		o.Wait(owner, conflict, o)
	case status != protocol.OK:
		o.Cancel(status)
	case request.Mode == protocol.LockOnly:
		m.Reply(o.Responder, new(protocol.Response))
	default:
		prepared := &attempt{PrepareRequest: *request, timestamp: now.Timestamp}
		prepared.Reads = sharedReads
		m.proposeAttempt(prepared, o.Responder, &protocol.Response{Timestamp: now.Timestamp})
	}
}

// lockWrites takes the locks of writes that owner lacks, and names their changed columns.
func (m *Machine) lockWrites(owner *lock.Owner, writes []protocol.Write) (protocol.Status, *lock.Conflict) {
	for i := range writes {
		status, conflict := m.lockWrite(owner, &writes[i])
		if status != protocol.OK {
			return status, conflict
		}
	}
	return protocol.OK, nil
}

func (m *Machine) lockWrite(owner *lock.Owner, write *protocol.Write) (protocol.Status, *lock.Conflict) {
	if write.Kind != protocol.Add {
		return m.LockExclusively(owner, write)
	}
	if m.Leader.Locks.HoldsEscrow(owner, write) {
		return protocol.OK, nil
	}
	status, conflict := m.acquireEscrow(owner, write)
	if status == protocol.NoRow || status == protocol.Inapplicable || status == protocol.Violated {
		return protocol.Conflict, nil
	}
	return status, conflict
}

// lockReads share-locks and validates the reads of request (S7). It returns those whose locks a new
// leader could not derive from the writes.
func (m *Machine) lockReads(owner *lock.Owner, request *protocol.PrepareRequest) (
	shared []protocol.Read, status protocol.Status, conflict *lock.Conflict,
) {
	locks := &m.Leader.Locks
	for i, read := range request.Reads {
		switch {
		case read.Span.IsPoint() && locks.IsReplacing(owner, read.Span.Start):
		case request.Mode == protocol.OnePhase:
			// The commit is ordered in this step: a later writer follows it in this log.
			conflict = locks.FindConflict(owner, read.Span, lock.Mode{Shared: read.Columns})
		default:
			conflict = locks.Acquire(owner, read.Span, lock.Mode{Shared: read.Columns})
			if shared == nil {
				shared = make([]protocol.Read, 0, min(len(request.Reads)-i, 4))
			}
			shared = append(shared, protocol.Read{Span: read.Span, Columns: read.Columns})
		}
		if conflict != nil {
			return nil, protocol.Blocked, conflict
		}
		status, _ = m.ValidateRead(owner, read)
		if status != protocol.OK {
			return nil, status, nil
		}
	}
	return shared, protocol.OK, nil
}

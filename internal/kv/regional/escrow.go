package regional

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// escrowOperation serves a protocol.EscrowRequest.
type escrowOperation struct {
	replica.Caller
	machine *Machine
	request *protocol.EscrowRequest
	fetched mvcc.Fetched
}

// NewEscrow returns the operation for request, and needs no mutex. fetched holds the stored row, or is
// the zero value.
func (m *Machine) NewEscrow(
	request *protocol.EscrowRequest, fetched mvcc.Fetched, responder protocol.Responder,
) replica.Operation {
	caller := replica.Caller{State: &m.State, Responder: responder, MayYield: request.MayYield}
	return &escrowOperation{caller, m, request, fetched}
}

// Resume implements replica.Operation.
func (o *escrowOperation) Resume(now replica.Instant) {
	m, request := o.machine, o.request
	if status := m.CheckWritable(nil, []protocol.Write{request.Write}, now); status != protocol.OK {
		o.Cancel(status)
		return
	}
	owner := m.Leader.Locks.GetOrCreateOwner(request.Txn, now.Timestamp)
	m.Leader.Locks.SetGlobalTxn(owner, request.IsGlobalTxn)
	probe := mvcc.Probe{Columns: request.Write.Hold.GetColumns(), Timestamp: now.Timestamp}
	status, conflict := m.acquireEscrow(owner, &request.Write, &o.fetched, &probe)
	switch {
	case conflict != nil:
		o.Wait(owner, conflict, o)
	case status == protocol.OK && request.Attempt != 0:
		proposed := &attempt{timestamp: now.Timestamp, PrepareRequest: request.GetPrepare()}
		m.proposeAttempt(proposed, o.Responder, o.newResponse(owner, status, &probe))
	default:
		m.Reply(o.Responder, o.newResponse(owner, status, &probe))
	}
}

// newResponse returns the response for a decision on the row that latest has read. A grant that is
// valid at the transaction's snapshot too reports no change, so buyers of a hot row keep their snapshots.
func (o *escrowOperation) newResponse(
	owner *lock.Owner, status protocol.Status, latest *mvcc.Probe,
) *protocol.Response {
	m, write := o.machine, &o.request.Write
	response := &protocol.Response{Status: status, Timestamp: latest.Timestamp}
	owned, _ := m.Owned.Find(write.GetSpan())
	response.LastChange = max(latest.LastChange, owned.ChangesSince)
	snapshot := o.request.Snapshot
	if status == protocol.OK && response.LastChange > snapshot && owned.Since <= snapshot {
		probe := mvcc.Probe{Columns: latest.Columns, Timestamp: snapshot}
		row := m.Versions.Get(write.Key, &o.fetched, 0, &probe)
		if probe.Err == nil && !probe.IsTooOld && m.Leader.Locks.WouldGrantOn(owner, write, row) {
			response.LastChange = 0
		}
	}
	return response
}

// acquireEscrow reads the row of write with probe, and asks the lock table for a hold on it (S11).
func (m *Machine) acquireEscrow(
	owner *lock.Owner, write *protocol.Write, fetched *mvcc.Fetched, probe *mvcc.Probe,
) (protocol.Status, *lock.Conflict) {
	if !m.Versions.IsCurrent(fetched) {
		*fetched, probe.Err = m.Versions.Fetch([][]byte{write.Key}, nil, hlc.MaxTimestamp)
	}
	committed := m.Versions.Get(write.Key, fetched, 0, probe)
	if probe.Err != nil {
		m.ReportStorageError(probe.Err)
		return protocol.NotLeader, nil
	}
	m.markEffective(probe.Timestamp)
	return m.Leader.Locks.AcquireEscrow(owner, write, committed)
}

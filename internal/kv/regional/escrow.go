package regional

import (
	"slices"
	"sync"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvrow"
)

// escrowOperation serves a protocol.EscrowRequest.
type escrowOperation struct {
	replica.Caller
	machine *Machine
	request *protocol.EscrowRequest
	operationMemory
}

// operationMemory holds the rows that an operation reads. A response must copy them.
type operationMemory struct {
	fetched  mvcc.Fetched
	rowBytes arena.Arena[byte]
}

func (m *operationMemory) resetMemory() {
	m.fetched.Reset()
	m.rowBytes.Reset()
	m.fetched.Memory.Bytes = &m.rowBytes
}

var escrowOperationPool = sync.Pool{New: func() any {
	o := new(escrowOperation)
	o.resetMemory()
	return o
}}

// NewEscrow returns the operation for request, with its stored row. It needs no mutex.
func (m *Machine) NewEscrow(request *protocol.EscrowRequest, responder protocol.Responder) replica.PooledOperation {
	o := escrowOperationPool.Get().(*escrowOperation)
	o.Caller = replica.Caller{State: &m.State, Responder: responder, ReportsStall: request.ReportsStall}
	o.machine, o.request = m, request
	// After an error Resume fetches again and reports it, unless the replica has been removed.
	_ = m.Versions.Fetch(&o.fetched, [][]byte{request.Write.Key}, nil, hlc.MaxTimestamp)
	return o
}

// Release implements replica.PooledOperation.
func (o *escrowOperation) Release() {
	invariant.Assert(!o.HasWaited(), "nothing refers to a released operation")
	o.Caller, o.machine, o.request = replica.Caller{}, nil, nil
	o.resetMemory()
	escrowOperationPool.Put(o)
}

// Resume implements replica.Operation.
func (o *escrowOperation) Resume(now replica.Instant) {
	m, request := o.machine, o.request
	if status := m.CheckWritable(nil, []protocol.Write{request.Write}, now); status != protocol.OK {
		o.Cancel(status)
		return
	}
	owner := m.Leader.Locks.GetOrCreateOwner(request.Txn, now.Timestamp)
	if !owner.BeginRequest(request.LockOptions) {
		o.Cancel(protocol.NotReady)
		return
	}
	if !m.HasMemoryForLocks(owner) {
		o.Cancel(protocol.OutOfMemory)
		return
	}
	m.Leader.Locks.SetGlobalTxn(owner, request.IsGlobalTxn)
	if request.ReadsAtCommit && !m.canReadAtCommit(owner, request.Write.Key, now.Timestamp.Add(minStableDuration)) {
		o.Cancel(protocol.Inapplicable)
		return
	}
	if conflict := m.Leader.Locks.FindPrecedingLock(owner); conflict != nil {
		o.Wait(owner, conflict, o)
		return
	}
	if request.AddsUpdateLock {
		conflict := m.Leader.Locks.Acquire(owner, request.Write.GetSpan(), lock.Mode{IsUpdate: true})
		if conflict != nil {
			o.Wait(owner, conflict, o)
			return
		}
	}
	probe := mvcc.Probe{
		Columns:   request.Write.Hold.GetColumns() | protocol.GetConditionColumns(request.Thresholds),
		Timestamp: now.Timestamp,
	}
	committed := m.readCommitted([][]byte{request.Write.Key}, 0, &o.fetched, &probe)
	if probe.Err != nil {
		o.Cancel(protocol.NotLeader)
		return
	}
	if len(committed) > kv.MaxEscrowRowBytes {
		o.Cancel(protocol.Inapplicable)
		return
	}
	write := request.Write
	if len(request.Thresholds) > 0 {
		write.Hold = write.Hold.AddThresholds(request.Thresholds, committed, write.Value)
	}
	status, conflict := m.Leader.Locks.AcquireEscrow(owner, &write, committed)
	if conflict != nil {
		o.Wait(owner, conflict, o)
		return
	}
	response := o.newResponse(status, committed, &probe)
	isPlainGrant := status == protocol.OK && !request.AddsUpdateLock
	if isPlainGrant && response.LastChange > request.Snapshot && o.isValidAtSnapshot(owner, &write) {
		// Buyers of a hot row keep their snapshots, unless they are about to read it.
		response.LastChange = 0
	}
	if status == protocol.OK && request.ReadColumns != 0 {
		o.tryReadColumns(owner, committed, response)
	}
	if status != protocol.OK || request.Attempt == 0 {
		m.Reply(o.Responder, response)
		return
	}
	proposed := m.pool.newProposed(request.GetPrepare(), now.Timestamp)
	proposed.Writes[0].Hold = write.Hold
	if response.LockedColumns != 0 {
		proposed.Reads = []protocol.Read{{Span: write.GetSpan(), Columns: response.LockedColumns}}
	}
	m.proposeAttempt(proposed, o.Responder, response)
}

// tryReadColumns adds the request's ReadColumns of committed to the response of a grant, if it can lock them.
func (o *escrowOperation) tryReadColumns(owner *lock.Owner, committed kvrow.Row, response *protocol.Response) {
	m, span, columns := o.machine, o.request.Write.GetSpan(), o.request.ReadColumns
	conflict := m.Leader.Locks.Acquire(owner, span, lock.Mode{Shared: columns})
	if conflict != nil {
		return
	}
	probe := mvcc.Probe{Columns: columns, Timestamp: response.Timestamp}
	m.Versions.Inspect(span, &probe)
	response.LastChange = max(response.LastChange, probe.LastChange, m.Owned.GetChangesSince(span))
	response.LockedColumns = columns
	columns |= protocol.GetConditionColumns(o.request.Thresholds)
	response.Rows = []kvrow.Row{kvrow.ReplaceColumns(nil, nil, committed, columns)}
}

// newResponse returns the response for a decision on committed, which latest has read.
func (o *escrowOperation) newResponse(status protocol.Status, committed kvrow.Row, latest *mvcc.Probe) *protocol.Response {
	m, write := o.machine, &o.request.Write
	response := &protocol.Response{Status: status, Timestamp: latest.Timestamp}
	switch {
	case status == protocol.Violated && lock.IsSatisfiedBy(write.Hold, committed):
		// The update only crosses a threshold.
		response.Status = protocol.Inapplicable
	case status == protocol.Violated:
		// The error is computed from the whole row, which must reflect every acknowledged commit.
		latest.Columns = kvrow.AllColumns
		m.Versions.Inspect(write.GetSpan(), latest)
		if !m.IsDecided(latest) {
			response.Status = protocol.Inapplicable
		}
		response.Rows = []kvrow.Row{slices.Clone(committed)}
	case status == protocol.OK && len(o.request.Thresholds) > 0:
		response.Rows = []kvrow.Row{kvrow.ReplaceColumns(nil, nil, committed, latest.Columns)}
	}
	response.LastChange = max(latest.LastChange, m.Owned.GetChangesSince(write.GetSpan()))
	return response
}

// isValidAtSnapshot reports whether the conditions of write, which is granted, are true at the snapshot too.
func (o *escrowOperation) isValidAtSnapshot(owner *lock.Owner, write *protocol.Write) bool {
	m := o.machine
	if owned, _ := m.Owned.Find(write.GetSpan()); owned.Since > o.request.Snapshot {
		return false
	}
	probe := mvcc.Probe{Timestamp: o.request.Snapshot}
	row := m.Versions.Get(write.Key, &o.fetched, 0, &probe)
	if probe.Err != nil || probe.IsTooOld {
		return false
	}
	// Commits within the clock bound may have been acknowledged before the transaction began (S5).
	uncertain, areBounded := m.Versions.AppendChangeBounds(make([]kvrow.ChangeBound, 0, 4), write.Key,
		write.Hold.GetColumns(), probe.Timestamp, probe.Timestamp.Add(o.request.SnapshotLag+m.MaxOffset))
	return areBounded && m.Leader.Locks.WouldGrantOn(owner, write, row, uncertain)
}

// readCommitted returns the row at keys[index] as the lock table needs it at probe.Timestamp, or sets probe.Err.
func (m *Machine) readCommitted(keys [][]byte, index int, fetched *mvcc.Fetched, probe *mvcc.Probe) kvrow.Row {
	if !m.Versions.IsCurrent(fetched) {
		probe.Err = m.Versions.Fetch(fetched, keys, nil, hlc.MaxTimestamp)
	}
	var committed kvrow.Row
	if probe.Err == nil {
		committed = m.Versions.Get(keys[index], fetched, index, probe)
	}
	if probe.Err != nil {
		m.ReportStorageError(probe.Err)
	}
	m.markEffective(probe.Timestamp)
	return committed
}

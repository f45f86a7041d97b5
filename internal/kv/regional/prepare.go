package regional

import (
	"sync"

	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvrow"
)

// prepareOperation serves a protocol.PrepareRequest.
type prepareOperation struct {
	replica.Caller
	machine *Machine
	request *protocol.PrepareRequest
	// operationMemory holds the stored rows of fetchedKeys: request.AbsentKeys, then those of deferred holds.
	operationMemory
	fetchedKeys [][]byte
	// sharedReads is the scratch space of lockReads.
	sharedReads [8]protocol.Read
}

var prepareOperationPool = sync.Pool{New: func() any {
	o := new(prepareOperation)
	o.resetMemory()
	return o
}}

// NewPrepare returns the operation for request. It needs no mutex.
func (m *Machine) NewPrepare(request *protocol.PrepareRequest, responder protocol.Responder) replica.PooledOperation {
	o := prepareOperationPool.Get().(*prepareOperation)
	o.Caller, o.machine, o.request = replica.Caller{State: &m.State, Responder: responder}, m, request
	// A deferred hold is out of the order of its statements, and its gateway can end a deadlock without an error.
	o.IsPreferredVictim = request.HasDeferredHolds && request.Mode == protocol.LockOnly
	o.fetchedKeys = append(o.fetchedKeys[:0], request.AbsentKeys...)
	if request.HasDeferredHolds {
		for i := range request.Writes {
			if request.Writes[i].Kind == protocol.Add {
				o.fetchedKeys = append(o.fetchedKeys, request.Writes[i].Key)
			}
		}
	}
	if len(o.fetchedKeys) > 0 {
		_ = o.fetchUnlessCurrent() // After an error Resume fetches again and reports it.
	}
	return o
}

// Release implements replica.PooledOperation.
func (o *prepareOperation) Release() {
	invariant.Assert(!o.HasWaited(), "nothing refers to a released operation")
	o.Caller, o.machine, o.request = replica.Caller{}, nil, nil
	o.resetMemory()
	clear(o.fetchedKeys)
	prepareOperationPool.Put(o)
}

func (o *prepareOperation) fetchUnlessCurrent() error {
	if o.machine.Versions.IsCurrent(&o.fetched) {
		return nil
	}
	return o.machine.Versions.Fetch(&o.fetched, o.fetchedKeys, nil, hlc.MaxTimestamp)
}

// verifyAbsence checks request.AbsentKeys (S19). They are locked, so none has an undecided or future write.
func (o *prepareOperation) verifyAbsence(now hlc.Timestamp) protocol.Status {
	if len(o.request.AbsentKeys) == 0 {
		return protocol.OK
	}
	probe := mvcc.Probe{Columns: kvrow.Existence, Timestamp: now, Err: o.fetchUnlessCurrent()}
	for i, key := range o.request.AbsentKeys {
		if probe.Err == nil && o.machine.Versions.Get(key, &o.fetched, i, &probe) != nil {
			return protocol.Conflict
		}
	}
	if probe.Err != nil {
		o.machine.ReportStorageError(probe.Err)
		return protocol.NotLeader
	}
	return protocol.OK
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
	if !m.acceptsReceipt(request.Receipt, now.Timestamp) {
		o.Cancel(protocol.Aborted)
		return
	}
	for _, earlier := range m.attempts[request.Txn] {
		// A gateway starts an attempt only after the previous one failed, but its notice may be late.
		if earlier.Mode.IsDecidedByParticipants() && earlier.Attempt < request.Attempt {
			m.resolve(earlier, 0)
		}
	}
	owner := m.Leader.Locks.GetOrCreateOwner(request.Txn, now.Timestamp)
	owner.LockOptions = request.LockOptions
	if m.HasLostLock(owner, request.RequiredLocks, now.Timestamp) {
		o.refuse(owner, m.RefuseLostLock(owner))
		return
	}
	refusal := m.findPrecedenceRefusal(owner, request, now.Timestamp)
	if refusal != nil {
		m.Reply(o.Responder, refusal)
		return
	}
	m.setGlobalTxn(owner, request.Mode == protocol.Global)
	status, conflict := o.lockWrites(owner)
	if status == protocol.OK {
		status = o.verifyAbsence(now.Timestamp)
	}
	if status != protocol.OK {
		o.waitOrRefuse(owner, conflict, &protocol.Response{Status: status})
		return
	}
	reads, conflict, refusal := m.lockReads(owner, request, o.sharedReads[:0])
	switch {
	case refusal != nil:
		o.waitOrRefuse(owner, conflict, refusal)
	case request.Mode == protocol.LockOnly:
		m.Reply(o.Responder, new(protocol.Response))
	default:
		logged := *request
		logged.Reads = reads.shared
		prepared := m.pool.newProposed(logged, now.Timestamp)
		if request.IsSkippable {
			prepared.intent.SkippableThrough = min(request.ValidThrough, reads.nextChange-1)
		}
		if request.LockOptions.IsContended {
			m.ExpediteEntry()
		}
		m.proposeAttempt(prepared, o.Responder, &protocol.Response{Timestamp: now.Timestamp})
	}
}

// waitOrRefuse waits for conflict, which may be nil, if the prepare may wait and can still succeed.
func (o *prepareOperation) waitOrRefuse(owner *lock.Owner, conflict *lock.Conflict, refusal *protocol.Response) {
	if conflict == nil || isLocalMode(o.request.Mode) {
		o.refuse(owner, refusal)
		return
	}
	for _, read := range o.request.Reads {
		// A local transaction would wait for a lost lock without preceding holds, and with its others held.
		isLockLost := o.request.Mode == protocol.LockOnly && read.Locked && owner.CreatedAt > read.Timestamp
		if isLockLost || (!read.Locked && o.machine.IsOverwritten(read, owner.LastRequestAt)) {
			o.refuse(owner, &protocol.Response{Status: protocol.Conflict, ConflictingRead: new(read)})
			return
		}
	}
	o.Wait(owner, conflict, o)
}

// refuse also releases the locks of a transaction that cannot commit any more. Several such would otherwise
// take the same locks in turn, each until its abort arrives.
func (o *prepareOperation) refuse(owner *lock.Owner, refusal *protocol.Response) {
	o.machine.Reply(o.Responder, refusal)
	if refusal.Status == protocol.Conflict {
		o.machine.MaybeReleaseLocks(owner.Txn, owner.LastRequestAt)
	}
}

// lockWrites takes the locks of the request's writes that owner lacks, and names their changed columns.
func (o *prepareOperation) lockWrites(owner *lock.Owner) (status protocol.Status, conflict *lock.Conflict) {
	fetchedIndex := len(o.request.AbsentKeys)
	for i := 0; i < len(o.request.Writes) && status == protocol.OK; i++ {
		write := &o.request.Writes[i]
		if write.Kind == protocol.Add {
			status, conflict = o.acquireHold(owner, write, fetchedIndex)
			fetchedIndex++
		} else {
			status, conflict = o.machine.LockExclusively(owner, write)
		}
	}
	return status, conflict
}

// acquireHold asks the lock table for the hold of write (S11). With HasDeferredHolds, its key is at fetchedIndex.
func (o *prepareOperation) acquireHold(
	owner *lock.Owner, write *protocol.Write, fetchedIndex int,
) (protocol.Status, *lock.Conflict) {
	m := o.machine
	if m.Leader.Locks.HoldsEscrow(owner, write) {
		return protocol.OK, nil
	}
	keys, fetched := o.fetchedKeys, &o.fetched
	if !o.request.HasDeferredHolds {
		keys, fetched, fetchedIndex = [][]byte{write.Key}, new(mvcc.Fetched), 0
	}
	probe := mvcc.Probe{Timestamp: owner.LastRequestAt}
	committed := m.readCommitted(keys, fetchedIndex, fetched, &probe)
	switch {
	case probe.Err != nil:
		return protocol.NotLeader, nil
	case len(committed) > kv.MaxEscrowRowBytes:
		return protocol.Conflict, nil
	}
	status, conflict := m.Leader.Locks.AcquireEscrow(owner, write, committed)
	if status == protocol.NoRow || status == protocol.Inapplicable || status == protocol.Violated {
		return protocol.Conflict, nil
	}
	return status, conflict
}

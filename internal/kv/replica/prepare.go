package replica

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
)

// maxUnflushedBytes bounds the memory of one group's recent versions. Writes wait while it is exceeded.
const maxUnflushedBytes = 512 << 20

// escrowOperation serves a protocol.EscrowRequest.
type escrowOperation struct {
	operation
	request *protocol.EscrowRequest
	fetched mvcc.Fetched
}

func (o *escrowOperation) run() {
	// After an error the zero value is fetched again under the mutex, which reports it.
	if fetched, err := o.replica.versions.Fetch([][]byte{o.request.Write.Key}, nil, hlc.MaxTimestamp); err == nil {
		o.fetched = fetched
	}
	o.replica.runExclusively(o)
}

// Resume implements lock.Continuation.
func (o *escrowOperation) Resume() {
	r, request := o.replica, o.request
	now := r.host.Clock.Now()
	if status := r.checkWritableLocked(nil, []protocol.Write{request.Write}); status != protocol.OK {
		o.Cancel(status)
		return
	}
	owner := r.leader.locks.GetOrCreateOwner(request.Txn, now)
	r.leader.locks.SetDeferred(owner, request.IsDeferred)
	probe := mvcc.Probe{Columns: request.Write.Hold.GetColumns(), Timestamp: now}
	switch status, conflict := r.acquireEscrowLocked(owner, &request.Write, &o.fetched, &probe); {
	case conflict != nil:
		o.waitLocked(owner, conflict, o)
	case status == protocol.OK && request.Round != 0:
		proposed := &round{timestamp: now, PrepareRequest: request.GetPrepare()}
		r.proposeRoundLocked(proposed, o.responder, o.newResponseLocked(owner, status, &probe))
	default:
		r.replyLocked(o.responder, o.newResponseLocked(owner, status, &probe))
	}
}

// newResponseLocked returns the response for a decision on the row that latest has read. A grant that is
// valid at the transaction's snapshot too reports no change, so buyers of a hot row keep their snapshots.
func (o *escrowOperation) newResponseLocked(owner *lock.Owner, status protocol.Status, latest *mvcc.Probe) *protocol.Response {
	r, write := o.replica, &o.request.Write
	response := &protocol.Response{Status: status, Timestamp: latest.Timestamp}
	owned, _ := r.owned.find(write.GetSpan())
	response.LastChange = max(latest.LastChange, owned.changesSince)
	snapshot := o.request.Snapshot
	if status == protocol.OK && response.LastChange > snapshot && owned.since <= snapshot {
		probe := mvcc.Probe{Columns: latest.Columns, Timestamp: snapshot}
		row := r.versions.Get(write.Key, &o.fetched, 0, &probe)
		if probe.Err == nil && !probe.IsTooOld && r.leader.locks.WouldGrantOn(owner, write, row) {
			response.LastChange = 0
		}
	}
	return response
}

func (r *Replica) acquireEscrowLocked(owner *lock.Owner, write *protocol.Write, fetched *mvcc.Fetched, probe *mvcc.Probe) (protocol.Status, *lock.Conflict) {
	if !r.versions.IsCurrent(fetched) {
		*fetched, probe.Err = r.versions.Fetch([][]byte{write.Key}, nil, hlc.MaxTimestamp)
	}
	committed := r.versions.Get(write.Key, fetched, 0, probe)
	if probe.Err != nil {
		r.host.OnStorageError(probe.Err)
		return protocol.NotLeader, nil
	}
	r.leader.markEffectiveRounds(probe.Timestamp)
	return r.leader.locks.AcquireEscrow(owner, write, committed)
}

// checkWritableLocked verifies the lease, the ownership of all keys and the memory budget.
func (r *Replica) checkWritableLocked(reads []protocol.Read, writes []protocol.Write) protocol.Status {
	if !r.isLoaded || !r.hasLeaseLocked() {
		return protocol.NotLeader
	}
	for i := range reads {
		if _, isOwned := r.owned.find(reads[i].Span); !isOwned {
			return protocol.NotOwner
		}
	}
	for i := range writes {
		_, isOwned := r.owned.find(writes[i].GetSpan())
		if run := writes[i].Run; run != nil && (!isOwned || run.Group != r.group.ID) {
			// The range has moved, but its chunks have not.
			return protocol.Conflict
		}
		if !isOwned {
			return protocol.NotOwner
		}
	}
	if len(writes) > 0 && r.versions.ByteCount() > maxUnflushedBytes {
		return protocol.Throttled
	}
	return protocol.OK
}

// prepareOperation serves a protocol.PrepareRequest.
type prepareOperation struct {
	operation
	request *protocol.PrepareRequest
}

// Resume implements lock.Continuation.
func (o *prepareOperation) Resume() {
	r, request := o.replica, o.request
	// The mutex makes this reading simultaneous with taking the locks below, as S8 requires.
	now := r.host.Clock.Now()
	if status := r.checkWritableLocked(request.Reads, request.Writes); status != protocol.OK {
		o.Cancel(status)
		return
	}
	isLocal := request.Mode == protocol.OnePhase || request.Mode == protocol.Parallel
	if isLocal && now > request.ValidThrough {
		o.Cancel(protocol.Expired)
		return
	}
	for _, earlier := range r.rounds[request.Txn] {
		// A gateway starts a round only after the previous one failed, but its notice may be late.
		if earlier.Mode.IsDecidedByParticipants() && earlier.Round < request.Round {
			r.resolveLocked(earlier, 0)
		}
	}
	owner := r.leader.locks.GetOrCreateOwner(request.Txn, now)
	if refusal := o.findPrecedenceRefusalLocked(owner, isLocal, now); refusal != nil {
		r.replyLocked(o.responder, refusal)
		return
	}
	r.leader.locks.SetDeferred(owner, request.Mode == protocol.Global)
	status, conflict := r.lockWritesLocked(owner, request.Writes)
	var sharedReads []protocol.Read
	if status == protocol.OK {
		sharedReads, status, conflict = o.lockReadsLocked(owner)
	}
	switch {
	case conflict != nil && !isLocal:
		o.waitLocked(owner, conflict, o)
	case status != protocol.OK || request.Mode == protocol.LockOnly:
		o.Cancel(status)
	default:
		prepared := &round{PrepareRequest: *request, timestamp: now}
		prepared.Reads = sharedReads
		r.proposeRoundLocked(prepared, o.responder, &protocol.Response{Timestamp: now})
	}
}

// lockWritesLocked takes the locks of writes that owner lacks, and names their changed columns.
func (r *Replica) lockWritesLocked(owner *lock.Owner, writes []protocol.Write) (protocol.Status, *lock.Conflict) {
	locks := &r.leader.locks
	for i := range writes {
		write := &writes[i]
		if write.Kind == protocol.Bulk && owner.CreatedAt > write.Run.StagedAt {
			// Chunks may have been cleared while the transaction had no owner.
			return protocol.Conflict, nil
		}
		if write.Kind != protocol.Add {
			if conflict := locks.Acquire(owner, write.GetSpan(), lock.Mode{IsExclusive: true, Changed: write.Changed}); conflict != nil {
				return protocol.Blocked, conflict
			}
		} else if !locks.HoldsEscrow(owner, write) {
			status, conflict := r.acquireEscrowLocked(owner, write, new(mvcc.Fetched), &mvcc.Probe{Timestamp: owner.LastRequestAt})
			if status == protocol.NoRow || status == protocol.Inapplicable {
				return protocol.Conflict, nil
			} else if status != protocol.OK {
				return status, conflict
			}
		}
	}
	return protocol.OK, nil
}

// lockReadsLocked share-locks and validates the reads (S7). It returns those whose locks a new
// leader could not derive from the writes.
func (o *prepareOperation) lockReadsLocked(owner *lock.Owner) (shared []protocol.Read, status protocol.Status, conflict *lock.Conflict) {
	r := o.replica
	locks := &r.leader.locks
	for i, read := range o.request.Reads {
		switch {
		case read.Span.IsPoint() && locks.IsReplacing(owner, read.Span.Start):
		case o.request.Mode == protocol.OnePhase:
			// The commit is ordered here and now: a later writer follows it in this log.
			conflict = locks.FindConflict(owner, read.Span, lock.Mode{Shared: read.Columns})
		default:
			conflict = locks.Acquire(owner, read.Span, lock.Mode{Shared: read.Columns})
			if shared == nil {
				shared = make([]protocol.Read, 0, min(len(o.request.Reads)-i, 4))
			}
			shared = append(shared, protocol.Read{Span: read.Span, Columns: read.Columns})
		}
		if conflict != nil {
			return nil, protocol.Blocked, conflict
		}
		if status, _ = r.validateReadLocked(owner, read); status != protocol.OK {
			return nil, status, nil
		}
	}
	return shared, protocol.OK, nil
}

// isLockedSinceReadLocked reports whether owner has held the lock of read, here, ever since the read.
func (r *Replica) isLockedSinceReadLocked(owner *lock.Owner, read protocol.Read) bool {
	if read.Locked && owner != nil && owner.CreatedAt <= read.Timestamp && !owner.HasPrecededIn(read.Span) {
		owned, _ := r.owned.find(read.Span)
		return owned.since <= read.Timestamp
	}
	return false
}

// validateReadLocked checks that read is still the latest. With Conflict it returns the timestamp
// of the change.
func (r *Replica) validateReadLocked(owner *lock.Owner, read protocol.Read) (protocol.Status, hlc.Timestamp) {
	if r.isLockedSinceReadLocked(owner, read) {
		return protocol.OK, 0
	}
	if change := r.versions.FindNextChange(read.Span, read.Columns, read.Timestamp); change != hlc.MaxTimestamp && !precedesChange(owner, read, change) {
		return protocol.Conflict, change
	}
	if !r.remembersChangesLocked(read.Span, read.Timestamp) {
		return protocol.TooOld, 0
	}
	return protocol.OK, 0
}

func (r *Replica) proposeRoundLocked(proposed *round, responder Responder, response *protocol.Response) {
	if r.isFrozenLocked(proposed) {
		r.refuseLocked(responder, protocol.NotOwner)
		return
	}
	proposed.isProposed = true
	r.addRoundLocked(proposed)
	r.proposeLocked(proposal{(*roundCommand)(proposed), responder, response})
}

// finish acts on an outcome that the transaction's gateway knows.
func (r *Replica) finish(notice *protocol.Finish) {
	r.mutex.Lock()
	defer r.unlock()
	if r.leader == nil {
		return
	}
	for _, pending := range r.rounds[notice.Txn] {
		switch {
		case pending.isDecided || pending.Mode == protocol.OnePhase:
		case pending.Round == notice.Round:
			r.resolveLocked(pending, notice.CommitTimestamp)
		case pending.Round < notice.Round:
			r.resolveLocked(pending, 0)
		}
	}
	if notice.IsDeferred {
		r.deferHoldsLocked(notice.Txn)
	}
	if !notice.KeepLocks {
		r.maybeReleaseLocksLocked(notice.Txn)
	}
}

package global

import (
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvkey"
)

// commitOperation serves a protocol.CommitRequest.
type commitOperation struct {
	replica.Caller
	machine *Machine
	request *protocol.CommitRequest
	// isQueued is set once the commit is in leadership.queued, and wait once its announcement, if any, is applied.
	isQueued   bool
	wait       *holderWait
	preloadTag []byte
	// exportDeadline ends the wait for the frontiers. It is zero before the first try.
	exportDeadline hlc.Timestamp
}

// NewCommit returns the operation for request, and needs no mutex. preloadTag is nil unless the writes
// were preloaded.
func (m *Machine) NewCommit(
	request *protocol.CommitRequest, preloadTag []byte, responder protocol.Responder,
) replica.Operation {
	caller := replica.Caller{State: &m.State, Responder: responder}
	return &commitOperation{Caller: caller, machine: m, request: request, preloadTag: preloadTag}
}

// Resume implements replica.Operation. A commit that is aligned, or has leased or conflicting writes, runs it once to join the
// queue, and again, with the same validation, when it leaves the queue.
func (o *commitOperation) Resume(now replica.Instant) {
	m, request := o.machine, o.request
	if !o.isQueued {
		if status := m.CheckWritable(nil, request.Writes, now); status != protocol.OK {
			o.Cancel(status)
			return
		}
	}
	if request.OldestPrepare <= max(m.droppedThrough, m.abortRecords[request.Txn]) {
		o.Cancel(protocol.Expired)
		return
	}
	if !o.passExportGate(now.Timestamp) {
		return
	}
	owner := m.Leader.Locks.FindOwner(request.Txn)
	if m.HasLostLock(owner, request.RequiredLocks, now.Timestamp) {
		o.refuse(&protocol.Response{Status: protocol.Conflict, Timestamp: now.Timestamp})
		return
	}
	hasKeptLocks := o.isQueued && owner != nil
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
			m.leadership.grouping.recordFailure(request, read.Span, change, now.Timestamp)
			o.refuse(&protocol.Response{Status: status, Timestamp: change, ConflictingRead: new(read)})
			return
		}
	}
	m.leadership.grouping.maybeRecordReads(request, now.Timestamp)
	if owner != nil {
		m.leadership.committing[request.Txn] = true
		// Each entry is sent to every node, so the frequent commits, those without locks here, wait for
		// the periodic entry.
		m.RequestEntry()
	}
	if !o.isQueued {
		spans := getLeasedSpans(request.Writes)
		if len(spans) > 0 || m.leadership.grouping.isMember(request, now.Timestamp) {
			o.enqueue(spans)
			return
		}
		if aligned := m.findAlignedTimestamp(request); aligned != 0 && owner == nil {
			o.enqueue(nil)
			o.wait.bound = aligned
			return
		}
	}
	o.propose(now.Timestamp)
}

// journal/design/aligned-commits.md has the other values tried.
const (
	// alignedGap is the part of each period in which hot rows admit exact locks (lock.Table.NeedsAlignedCommit).
	alignedGap = 130 * time.Millisecond
	// maxAlignedLatency bounds the time from a transaction's start to the end of its commit wait, if alignment delays it.
	maxAlignedLatency = 700 * time.Millisecond
)

// findAlignedTimestamp returns the next multiple of the alignment period, or zero if request does not wait for that.
func (m *Machine) findAlignedTimestamp(request *protocol.CommitRequest) hlc.Timestamp {
	commitWait := protocol.GetCommitWait(m.MaxOffset)
	period := hlc.Timestamp(commitWait + alignedGap)
	aligned := (m.leadership.lastTimestamp/period + 1) * period
	if !request.IsAligned || aligned.Sub(request.Txn.Start)+commitWait > maxAlignedLatency {
		return 0
	}
	return aligned
}

func (o *commitOperation) enqueue(leasedSpans []kvkey.Span) {
	o.isQueued = true
	o.machine.leadership.queued[o.request.Txn] = o
	if len(leasedSpans) == 0 {
		o.wait = new(holderWait)
		return
	}
	o.machine.AppendCommand(&announcement{txn: o.request.Txn, spans: leasedSpans, commit: o})
}

// resumeQueued proposes the queued commits that can take a timestamp of at most closed.
func (m *Machine) resumeQueued(closed hlc.Timestamp, leadTime time.Duration, now replica.Instant) {
	l := m.leadership
	l.updateHolderWaits(closed)
	var ready, group []*commitOperation
	oldestStart := hlc.MaxTimestamp
	for _, waiting := range l.queued {
		switch {
		case waiting.wait == nil || waiting.wait.bound >= closed:
		case l.grouping.isMember(waiting.request, now.Timestamp):
			group = append(group, waiting)
			oldestStart = min(oldestStart, waiting.request.Txn.Start)
		default:
			ready = append(ready, waiting)
		}
	}
	if len(group) > 0 && m.isGroupDue(closed, leadTime, oldestStart) {
		l.grouping.lastChange = closed
		ready = append(group, ready...)
	}
	entryWriteCount := 0
	for _, waiting := range ready {
		writes := WriteList(waiting.request.Writes)
		if !writes.IsPaced() || entryWriteCount < maxEntryWrites {
			entryWriteCount += len(writes)
			waiting.Resume(now)
		}
	}
}

func (o *commitOperation) propose(now hlc.Timestamp) {
	m, request := o.machine, o.request
	delete(m.leadership.queued, request.Txn)
	// The client waits for the commit timestamp, so that lies just above the previous entry rather than at
	// the end of this one. The request carried a clock above the transaction's snapshot and prepares (S9).
	floor := now
	if o.isQueued {
		floor = max(floor, o.wait.bound+1)
	}
	timestamp := m.TakeWriteTimestamp(floor)
	record := &protocol.CommitRecord{Txn: request.Txn, Timestamp: timestamp, Participants: request.Participants}
	commit := &commitCommand{record: record, writes: request.Writes}
	if len(request.Writes) > 0 {
		commit.intent = &mvcc.Intent{Writes: request.Writes, Timestamp: timestamp}
		m.Versions.AddCommitIntent(commit.intent)
	}
	for _, dependency := range request.After {
		m.leadership.gate.recordDependency(dependency)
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
	if o.isQueued {
		delete(m.leadership.queued, txn)
		delete(m.leadership.committing, txn)
		m.AppendCommand(&withdrawCommand{txn})
	}
	m.Reply(o.Responder, response)
}

// Package replica is the state machine of a group: versions, locks, prepared transactions and
// closed timestamps, and in the global group commit records and read leases.
//
// A write enters at a leader (prepare.go, global_commit.go), which locks, validates, takes a
// timestamp and proposes a command, all under the replica's mutex. Replication collects the
// commands with Drain and delivers them to every replica with Apply (command.go). Any replica whose
// closed timestamp allows it serves a read (read.go). The Host owns a node's replicas and runs
// their background work: recovery, deadlock detection and flushing. The safety rules S1 to S16 are
// stated in docs/architecture.md.
package replica

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/latch"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
)

// Log is what a replica needs from the replication of its group. Only Preload blocks.
type Log interface {
	// Wake asks for a Drain soon.
	Wake()
	// HasLease reports whether this node leads the group at this instant (S3).
	HasLease() bool
	// Leader returns the presumed leader, or zero.
	Leader() kv.NodeID
	// Lead returns how far ahead of its clock the global leader stamps entries.
	Lead() time.Duration
	// NoteRead tells the leader that reads wait for this replica's closed timestamp.
	NoteRead()
	// Preload sends payload to the other regions on bulk connections. An entry in which the returned
	// tag precedes the same bytes then delays no closed timestamp. The tag may be nil.
	Preload(payload []byte) (tag []byte)
}

// Responder receives the response to a request, exactly once. It must not block.
type Responder = protocol.Responder

// Replica is one node's copy of a group. It implements replication.StateMachine.
type Replica struct {
	host  *Host
	group *topology.Group
	store *storage.GroupStore
	log   atomic.Pointer[Log]
	// closed is the timestamp through which every write is known here, committed or as an intent.
	closed   horizon
	requests requestSampler
	// spareProposals is an empty slice for Apply and Drain to reuse. They never overlap.
	spareProposals []proposal

	// flushMutex serializes the writers of store and guards the next two fields. It precedes mutex.
	flushMutex  sync.Mutex
	checkpoints []*checkpoint
	chunkScan   chunkScanState

	// mutex guards the fields below. A regional replica's precedes the global replica's.
	// Release an exclusive hold with unlock.
	mutex latch.Latch
	// isLoaded is false before the first Restore and after a failed one or removal.
	isLoaded        bool
	appliedIndex    uint64
	checkpointIndex uint64
	versions        *mvcc.Table
	owned           ownership
	lastMoveStep    protocol.MovePosition
	rounds          map[protocol.TxnID][]*round
	outcomes        outcomeLog
	// global is nil in a regional group.
	global *globalState
	// acknowledgements holds each holder's latest. They may arrive before this replica starts to lead.
	acknowledgements map[holderID]acknowledgement
	// leader is nil unless this replica is leading.
	leader *leaderState
	// replies and resumptions run once the mutex is released.
	replies     []reply
	resumptions []func()
}

// leaderState is the unreplicated state of one period of leadership.
type leaderState struct {
	locks lock.Table
	// batch is the encoding of proposals. drained holds the proposals of each unapplied entry.
	batch     []byte
	proposals []proposal
	drained   [][]proposal
	needsWake bool
	// sealed holds the entries that precede batch and are not yet drained.
	sealed []sealedEntry
	// unsettled is sorted by timestamp.
	unsettled []settlement
	// upcomingRounds lists the committed global rounds that have not taken effect, by commit timestamp.
	upcomingRounds []*round
	// lastActivity is the highest timestamp that this group's watermark must reach (report.go).
	lastActivity hlc.Timestamp
	// outgoing is the move that this leader is copying rows for, or nil.
	outgoing *outgoingMove
	// global is nil in a regional group.
	global *globalLeaderState
}

// sealedEntry is a complete log entry. Every write at or below closed is in it or in an earlier one.
type sealedEntry struct {
	data      []byte
	proposals []proposal
	closed    hlc.Timestamp
}

// proposal is a command on its way through the log.
type proposal struct {
	command command
	// responder, if set, gets response once the command is applied, or Unknown.
	responder Responder
	response  *protocol.Response
}

type reply struct {
	responder Responder
	response  *protocol.Response
}

// SetLog connects the replica to its replication. Until then it serves nothing as a leader.
func (r *Replica) SetLog(log Log) { r.log.Store(&log) }

func (r *Replica) getLeaderHint() kv.NodeID {
	if log := r.log.Load(); log != nil {
		return (*log).Leader()
	}
	return 0
}

// hasLeaseLocked reports whether this replica may act as the leader on everything that it has
// read so far, its clock included (S2, S3).
func (r *Replica) hasLeaseLocked() bool {
	log := r.log.Load()
	return r.leader != nil && log != nil && (*log).HasLease() && r.host.Clock.Check() == nil
}

// unlock finishes an exclusive critical section: it resumes lock waiters, releases the mutex and
// then performs the I/O that the section deferred.
func (r *Replica) unlock() {
	needsWake := false
	if r.leader != nil {
		if r.leader.locks.HasResumable() {
			for continuation := range r.leader.locks.TakeResumable(r.host.Clock.Now()) {
				continuation.(interface{ Resume() }).Resume()
			}
		}
		needsWake, r.leader.needsWake = r.leader.needsWake, false
	}
	var buffer [16]reply
	replies, resumptions := append(buffer[:0], r.replies...), r.resumptions
	clear(r.replies)
	r.replies, r.resumptions = r.replies[:0], nil
	r.mutex.Unlock()

	if needsWake {
		(*r.log.Load()).Wake()
	}
	sendReplies(replies)
	resumeAll(resumptions)
}

func (r *Replica) replyLocked(responder Responder, response *protocol.Response) {
	r.replies = append(r.replies, reply{responder, response})
}

func (r *Replica) newRefusal(status protocol.Status) *protocol.Response {
	return &protocol.Response{Status: status, Leader: r.getLeaderHint()}
}

func (r *Replica) refuseLocked(responder Responder, status protocol.Status) {
	r.replyLocked(responder, r.newRefusal(status))
}

// proposeLocked adds a command to the next log entry. One without a waiter does not cause an
// entry by itself.
func (r *Replica) proposeLocked(proposed proposal) {
	leader := r.leader
	leader.batch = appendCommand(leader.batch, proposed.command)
	leader.proposals = append(leader.proposals, proposed)
	leader.needsWake = leader.needsWake || proposed.responder != nil
	// A command without a responder may precede one whose timestamp is already taken.
	if len(leader.batch) >= maxBatchBytes && proposed.responder != nil {
		if leader.global != nil {
			r.proposeLocked(proposal{command: &closeCommand{leader.global.lastTimestamp}})
		}
		leader.sealed = append(leader.sealed, r.sealBatchLocked())
	}
}

const (
	maxSpareProposals = 1024
	// maxBatchBytes bounds a log entry, which may exceed it by one request.
	maxBatchBytes = 1 << 20
)

func (r *Replica) sealBatchLocked() (entry sealedEntry) {
	if leader := r.leader; len(leader.batch) > 0 {
		entry.data, entry.proposals = leader.batch, leader.proposals
		if leader.batch, leader.proposals = nil, nil; cap(entry.data) <= codec.MaxPooledBufferBytes {
			entry.data, leader.batch = slices.Clone(entry.data), entry.data[:0]
		}
	}
	if r.global == nil {
		entry.closed = r.host.Clock.Now()
	}
	return entry
}

// Drain implements replication.StateMachine. Timestamps are taken under the same mutex, so every
// write at or below closed is in data or in an earlier entry.
func (r *Replica) Drain() (data []byte, closed hlc.Timestamp) {
	r.mutex.Lock()
	defer r.unlock()
	leader := r.leader
	if leader == nil {
		return nil, 0
	}
	if r.global != nil {
		r.completeGlobalEntryLocked()
	}
	var entry sealedEntry
	if leader.needsWake = len(leader.sealed) > 0; leader.needsWake {
		entry = leader.sealed[0]
		leader.sealed = slices.Delete(leader.sealed, 0, 1)
	} else {
		entry = r.sealBatchLocked()
		if leader.proposals == nil {
			leader.proposals, r.spareProposals = r.spareProposals, nil
		}
	}
	if entry.data != nil {
		leader.drained = append(leader.drained, entry.proposals)
	}
	if !r.hasLeaseLocked() {
		return entry.data, 0
	}
	return entry.data, entry.closed
}

// Apply implements replication.StateMachine.
func (r *Replica) Apply(index uint64, data []byte) {
	// Only the methods of replication.StateMachine, which never overlap, assign r.leader.
	isOwnEntry := r.leader != nil && data != nil
	var proposals []proposal
	if !isOwnEntry {
		var err error
		if proposals, err = decodeEntry(r.spareProposals, data); err != nil {
			r.fail(fmt.Errorf("log entry %d of group %d: %w", index, r.group.ID, err))
		}
	}
	r.mutex.Lock()
	if !r.isLoaded {
		r.unlock()
		return
	}
	if isOwnEntry {
		proposals, r.leader.drained[0] = r.leader.drained[0], nil
		r.leader.drained = r.leader.drained[1:]
	}
	for _, applied := range proposals {
		applied.command.applyLocked(r, index)
		if applied.responder != nil {
			r.replyLocked(applied.responder, applied.response)
		}
	}
	if clear(proposals); cap(proposals) <= maxSpareProposals {
		r.spareProposals = proposals[:0]
	}
	r.appliedIndex = index
	if r.global != nil {
		r.publishGlobalEntryAndUnlock()
	} else {
		r.unlock()
	}
}

// AdvanceClosed implements replication.StateMachine.
func (r *Replica) AdvanceClosed(timestamp hlc.Timestamp) { r.closed.advance(timestamp) }

// StartLeading implements replication.StateMachine.
func (r *Replica) StartLeading() {
	r.mutex.Lock()
	defer r.unlock()
	r.leader = &leaderState{lastActivity: r.host.Clock.Now()}
	if r.global != nil {
		r.leader.global = newGlobalLeaderState(r.global.closed)
		// Only the leader that announced a write can commit it (S13).
		for txn := range r.global.announcements {
			r.proposeLocked(proposal{command: &withdrawCommand{txn}})
		}
	}
	r.restoreRoundLocksLocked()
}

// StopLeading implements replication.StateMachine.
func (r *Replica) StopLeading() {
	r.mutex.Lock()
	defer r.unlock()
	leader := r.leader
	if leader == nil {
		return
	}
	for _, entry := range leader.sealed {
		leader.drained = append(leader.drained, entry.proposals)
	}
	for _, proposals := range append(leader.drained, leader.proposals) {
		for _, lost := range proposals {
			if speculative, ok := lost.command.(speculativeCommand); ok {
				speculative.revertLocked(r)
			}
			if lost.responder != nil {
				r.refuseLocked(lost.responder, protocol.Unknown)
			}
		}
	}
	for owner := range leader.locks.Owners {
		leader.locks.CancelWaiters(owner, protocol.NotLeader)
	}
	if leader.global != nil {
		for _, waiting := range leader.global.announced {
			r.refuseLocked(waiting.responder, protocol.NotLeader)
		}
	}
	r.leader = nil
}

// fail stops the replica after an error that leaves its state incomplete.
func (r *Replica) fail(err error) {
	r.mutex.Lock()
	r.isLoaded = false
	r.unlock()
	r.host.OnStorageError(err)
}

// operation is the common part of the requests that can wait for a lock.
type operation struct {
	replica   *Replica
	responder Responder
	waiter    *lock.Waiter
	mayYield  bool
}

// Cancel implements lock.Continuation.
func (o *operation) Cancel(status protocol.Status) { o.replica.refuseLocked(o.responder, status) }

func (o *operation) waitLocked(owner *lock.Owner, conflict *lock.Conflict, continuation lock.Continuation) {
	if o.waiter == nil {
		o.waiter = &lock.Waiter{MayYield: o.mayYield}
	}
	o.replica.leader.locks.Wait(o.waiter, owner, conflict, continuation)
}

// runExclusively makes the first attempt of a leader's request.
func (r *Replica) runExclusively(request interface{ Resume() }) {
	r.mutex.Lock()
	defer r.unlock()
	request.Resume()
}

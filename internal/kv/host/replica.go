package host

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/latch"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kv/global"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/kv/replica"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
)

// Log is what a replica needs from the replication of its group. Only Preload blocks.
type Log interface {
	// Wake asks for a TakeProposals soon.
	Wake()
	// WakeUrgently asks for one at once.
	WakeUrgently()
	// HasLease reports whether this node leads the group at this instant (S3).
	HasLease() bool
	// AwaitsVoters reports whether the global leader has too few voters for a commit.
	AwaitsVoters() bool
	// GetPublishedClosed bounds the closed timestamps that this leader has sent to other replicas.
	GetPublishedClosed() hlc.Timestamp
	// GetFollowerLease returns this follower's lease (S26), or nil. Frequent calls make it request one.
	GetFollowerLease() *protocol.FollowerLease
	// Leader returns the presumed leader, or zero.
	Leader() clusterid.NodeID
	// LeadTime returns how far ahead of its clock the global leader stamps entries.
	LeadTime() time.Duration
	// NoteRead tells the leader that reads wait for this replica's closed timestamp.
	NoteRead()
	// NoteExportWait tells a leader that commits wait for the closed timestamps that it sends to its witnesses.
	NoteExportWait()
	// Preload sends payload to the other regions on bulk connections. An entry in which the returned
	// tag precedes the same bytes then delays no closed timestamp. The tag may be nil.
	Preload(payload []byte) (tag []byte)
}

// Replica runs one node's copy of a group's state machine. It implements replication.StateMachine.
type Replica struct {
	host  *Host
	store *storage.GroupStore
	log   atomic.Pointer[Log]
	// closed is replica.Config.Closed.
	closed horizon
	// closedAtLastReport belongs to maybeSendReport.
	closedAtLastReport hlc.Timestamp
	requests           requestSampler
	holds              holdQueue
	// lockWaits has a sample for each tick at which a request waits.
	lockWaits requestSampler
	// isTickDeferred is set while a goroutine waits for the mutex to run a tick.
	isTickDeferred atomic.Bool

	standby         standbyState
	unappliedWrites unappliedWrites
	// changes is complete through captured, if a feed needs it.
	changes  *changelog.Log
	captured horizon

	// flushMutex serializes the writers of store and guards the next four fields. It precedes mutex.
	flushMutex      sync.Mutex
	checkpoints     []*replica.Checkpoint
	checkpointIndex uint64
	chunkScan       chunkScanState
	// flushPassThrough is the timestamp of the latest flushReplicas that has reached this replica.
	flushPassThrough hlc.Timestamp

	// mutex guards the machine. A regional replica's precedes the global replica's. Release an exclusive
	// hold with finishStep.
	mutex   latch.Latch
	machine replica.Machine
	// state is the shared part of machine. Either regional or global is machine, and the other is nil.
	state    *replica.State
	regional *regional.Machine
	global   *global.Machine
	accounts replicaAccounts
	// followerLimits has the last versionLimit of each follower that has recently sent one.
	followerLimits map[clusterid.NodeID]receivedVersionLimit
}

func (h *Host) newReplica(group *topology.Group) *Replica {
	return h.newReplicaOnStore(group, h.Engine.Group(group.ID))
}

func (h *Host) newReplicaOnStore(group *topology.Group, store *storage.GroupStore) *Replica {
	r := &Replica{host: h, store: store, changes: changelog.NewLog(store)}
	r.captured.scheduler = h.Transport.GetScheduler()
	r.closed.scheduler = h.Transport.GetScheduler()
	config := replica.Config{
		Group:         group,
		VersionBudget: h.versionBudget,
		LockBudget:    h.lockBudget,
		Logger:        h.Logger,
		Versions:      mvcc.NewTable(r.store, &r.mutex),
		MaxOffset:     h.Clock.MaxOffset(),
		Closed:        &r.closed,
		GlobalDecided: &h.globalDecided,
		RetryRead:     r.retryRead,
		RunUnlocked:   r.runUnlocked,
		ReportWait:    protocol.ReportWait,
	}
	config.Versions.EvaluatePredicate = h.evaluatePredicate
	if group.ID == clusterid.GlobalGroup {
		r.global = global.NewMachine(config, h.holder, h.GetTopology)
		r.machine, r.state = r.global, &r.global.State
	} else {
		r.regional = regional.NewMachine(config, h)
		r.machine, r.state = r.regional, &r.regional.State
		r.regional.MayRecoveryDecide = h.mayRecoveryDecide
	}
	return r
}

// SetLog connects the replica to its replication. Until then it serves nothing as a leader.
func (r *Replica) SetLog(log Log) { r.log.Store(&log) }

func (r *Replica) getLog() Log { return *r.log.Load() }

func (r *Replica) getLeaderHint() clusterid.NodeID {
	if log := r.log.Load(); log != nil {
		return (*log).Leader()
	}
	return 0
}

// readTimeLocked returns the time for a step. It checks the lease and the clock after the reading (S2, S3).
func (r *Replica) readTimeLocked() replica.Instant {
	now := replica.Instant{Timestamp: r.host.Clock.Now()}
	// A failed machine may lack log entries, so it must not answer or close timestamps as the leader.
	if log := r.log.Load(); log != nil && r.state.Leader != nil && r.state.IsLoaded {
		now.HasLease = (*log).HasLease() && r.host.Clock.Check() == nil
		now.PublishedClosed = (*log).GetPublishedClosed()
	}
	return now
}

// beginStep takes the mutex exclusively, and returns the time for a step of the machine.
func (r *Replica) beginStep() replica.Instant {
	r.mutex.Lock()
	return r.readTimeLocked()
}

// finishStep resumes the requests whose locks the step has released, releases the mutex, and performs the effects.
func (r *Replica) finishStep() {
	invariant.AssertNoPanic(recover()) // A deferred call must not publish the state of a step that panicked.
	if leader := r.state.Leader; leader != nil && leader.Locks.HasResumable() {
		r.state.ResumeLockWaiters(r.readTimeLocked)
	}
	r.updateAccountsLocked()
	var buffer [16]replica.Reply
	replies, effects := r.state.TakeEffects(buffer[:0])
	r.mutex.Unlock()

	if effects.IsEntryUrgent {
		r.getLog().WakeUrgently()
	} else if effects.NeedsEntry {
		r.getLog().Wake()
	}
	if effects.StorageError != nil {
		r.host.OnStorageError(effects.StorageError)
	}
	r.sendReplies(replies)
	r.host.runRetries(effects.Retries)
}

// runOperation makes one try of a request that may wait for a lock, and reports whether it never waited.
func (r *Replica) runOperation(operation replica.Operation) (hasEnded bool) {
	now := r.beginStep()
	defer r.finishStep()
	operation.Resume(now)
	return !operation.HasWaited()
}

// TakeProposals implements replication.StateMachine.
func (r *Replica) TakeProposals() (data []byte, closed hlc.Timestamp) {
	var physical hlc.Timestamp
	if r.global != nil {
		// The step's check of the clock must follow this reading too (S2).
		physical = r.host.Clock.Physical()
	}
	now := r.beginStep()
	defer r.finishStep()
	if r.state.Leader == nil {
		return nil, 0
	}
	if r.global != nil && now.HasLease {
		r.host.bulkPacer.recordProposal(r.global.CompleteEntry(r.getLog().LeadTime(), physical, now))
	}
	return r.state.TakeEntry(now)
}

// IsBusy implements replication.StateMachine.
func (r *Replica) IsBusy() bool { return r.mutex.IsHeldLong() }

// Apply implements replication.StateMachine.
func (r *Replica) Apply(index uint64, data []byte) {
	// Only the methods of replication.StateMachine, which never overlap, change the leadership.
	entry, err := r.state.DecodeEntry(data)
	if err != nil {
		r.fail(fmt.Errorf("log entry %d of group %d: %w", index, r.state.Group.ID, err))
		return
	}
	r.mutex.Lock()
	if !r.state.IsLoaded {
		r.finishStep()
		return
	}
	var now hlc.Timestamp
	if r.state.Leader != nil {
		now = r.host.Clock.Now()
	}
	r.state.ApplyEntry(entry, index, now)
	if r.global == nil {
		r.finishStep()
		return
	}
	applied := r.global.TakeAppliedEntry()
	if applied.ChangesTopology {
		r.publishTopologyLocked()
	}
	r.host.exports.Store(r.global.GetExports())
	r.closed.advance(applied.Closed) // MayLackFence reads it without the mutex, so it follows the topology.
	r.finishStep()
	r.host.publishGlobalEntry(applied)
}

// AdvanceClosed implements replication.StateMachine.
func (r *Replica) AdvanceClosed(timestamp hlc.Timestamp) { r.closed.advance(timestamp) }

// StartLeading implements replication.StateMachine.
func (r *Replica) StartLeading() {
	now := r.beginStep()
	defer r.finishStep()
	r.machine.StartLeading(now.Timestamp)
}

// StopLeading implements replication.StateMachine.
func (r *Replica) StopLeading() {
	r.mutex.Lock()
	defer r.finishStep()
	if r.state.Leader != nil {
		r.machine.StopLeading()
	}
}

// Restore implements replication.StateMachine.
func (r *Replica) Restore(install func() error) (uint64, error) {
	r.flushMutex.Lock()
	defer r.flushMutex.Unlock()
	r.unload()
	if install != nil {
		if err := install(); err != nil {
			return 0, err
		}
	}
	stored, err := r.store.LoadState()
	if err != nil {
		return 0, err
	}
	r.standby.hasCheckpoint.Store(stored.Index != 0)
	r.standby.storedThrough.Store(int64(stored.FlushedThrough))
	if err := errors.Join(r.changes.Load(stored.FlushedThrough), r.load(stored)); err != nil {
		return 0, err
	}
	r.checkpointIndex = stored.Index
	if r.global != nil {
		r.host.publishGlobalCheckpoint(r.closed.Get())
	}
	return stored.Index, nil
}

func (r *Replica) load(stored storage.State) error {
	r.mutex.Lock()
	defer r.finishStep()
	if err := r.machine.Load(stored); err != nil {
		return err
	}
	if r.global != nil {
		r.publishTopologyLocked()
		r.host.exports.Store(r.global.GetExports())
		r.closed.advance(r.global.GetAppliedTimestamp())
	}
	return nil
}

// unload makes the replica refuse requests and releases its versions. The caller holds flushMutex.
func (r *Replica) unload() {
	r.checkpoints = nil
	r.changes.Unload()
	r.captured.reset()
	r.mutex.Lock()
	defer r.finishStep()
	r.machine.Unload()
	r.closed.reset()
}

// fail stops the replica after an error that leaves its state incomplete.
func (r *Replica) fail(err error) {
	r.mutex.Lock()
	defer r.finishStep()
	r.state.Fail(err)
}

// Package replica holds what the state machines of all groups share: versions, owned spans, reads, the
// leader's locks and the batching of log entries. Packages regional and global each complete it to a
// Machine, and package host runs the machines.
//
// A machine reads no clock, and starts no goroutine, timer or RPC. Each step takes the time as a
// parameter and leaves its Effects for the host. The only I/O is reading stored rows, which the host
// fetches ahead of a step. The host calls every method under the replica's mutex, which it holds
// exclusively unless the method only reads. The numbered safety rules are stated in docs/safety-rules.md.
package replica

import (
	"log/slog"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/memory"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
)

// Machine is the state machine of one group.
type Machine interface {
	// NewCommand returns an empty command, or nil if the group's log has no such kind. It needs no mutex.
	NewCommand(kind CommandKind) Command
	// ApplyCommand performs a command that NewCommand knows, from the log entry at index. Only a leader needs now.
	// The machine may reuse the command afterwards.
	ApplyCommand(command Command, index uint64, now hlc.Timestamp)
	// CloseEntry ends the entry that the leader is building. It returns the closed timestamp to send with
	// the entry, or zero.
	CloseEntry(now hlc.Timestamp) hlc.Timestamp
	// TakeWriteTimestamp returns the timestamp of a change that the leader proposes at now.
	TakeWriteTimestamp(now hlc.Timestamp) hlc.Timestamp

	StartLeading(now hlc.Timestamp)
	StopLeading()

	// ReadSnapshot serves a read without locks. It only reads.
	ReadSnapshot(read *Read, now Instant) ReadResult
	// LockAndRead serves a read that takes locks.
	LockAndRead(read *Read, now Instant)

	// Finish acts, on the leader, on an outcome that the transaction's gateway knows.
	Finish(notice *protocol.Finish, now hlc.Timestamp)
	// NeedsLocks reports whether a prepare or a commit of txn relies on the leader's locks.
	NeedsLocks(txn protocol.TxnID) bool
	// MaybeReleaseLocks releases the leader's locks of txn unless a prepare or a commit still needs them.
	// Releasing is safe at any other time, because a prepare takes its locks again (S7).
	MaybeReleaseLocks(txn protocol.TxnID, now hlc.Timestamp)
	// EndCommitWait releases a global transaction whose commit timestamp every clock has passed (S10).
	EndCommitWait(txn protocol.TxnID, now hlc.Timestamp)

	// Tick applies the rules that depend on the time alone. The host calls it periodically.
	Tick(now Instant)

	// Load replaces the state of an unloaded machine with a stored checkpoint.
	Load(stored storage.State) error
	// Unload makes the machine refuse requests, and releases its versions.
	Unload()
	// DropExpired forgets the outcomes that no gateway or participant can ask for any more.
	DropExpired(resolved Watermarks, now hlc.Timestamp)
	// CaptureCheckpoint copies only what is mutable, so that encoding needs no mutex. It returns nil after a failure,
	// and while an entry is partly applied.
	CaptureCheckpoint() *Checkpoint
	// GetFlushLimit returns the timestamp at or below which the group's log can add no version. It only reads.
	GetFlushLimit() hlc.Timestamp
	// CountPending counts the transactions with unresolved prepares or announcements. It only reads.
	CountPending() int
}

// Instant is the time of one step. The host reads it under the replica's mutex, so it is simultaneous
// with everything that the step reads and locks (S8), and each step has a higher one.
type Instant struct {
	Timestamp hlc.Timestamp
	// HasLease is set if the replica leads, and its lease and clock were valid after Timestamp was read (S2, S3).
	HasLease bool
	// PublishedClosed bounds the timestamps at which other replicas have served reads. It needs HasLease.
	PublishedClosed hlc.Timestamp
}

// Horizon is a timestamp that the host raises, also while a step runs.
type Horizon interface{ Get() hlc.Timestamp }

// Config is what a machine needs from its host.
type Config struct {
	Group    *topology.Group
	Versions *mvcc.Table
	// VersionBudget and LockBudget are the node's. The host accounts for the machine's use after each step.
	VersionBudget, LockBudget *memory.Budget
	// FollowerVersionLimit, unless zero, is the lowest share of VersionBudget on another replica. The host updates it.
	FollowerVersionLimit int
	// Logger receives only the panics of reads.
	Logger *slog.Logger
	// MaxOffset bounds the difference between any two clocks.
	MaxOffset time.Duration
	// Closed is the timestamp through which every write is known here, committed or as an intent.
	Closed Horizon
	// GlobalDecided is the timestamp through which this node's regional machines know all global commits.
	GlobalDecided Horizon
	// RetryRead starts a read again. It is called only by the functions in Effects.Retries.
	RetryRead func(*Read)
	// RunUnlocked releases the exclusive mutex while work runs, so that other steps may run within this one.
	RunUnlocked func(work func())
	// ReportWait is protocol.ReportWait, which reads the clock.
	ReportWait func(protocol.Responder, protocol.WaitKind) protocol.Responder
}

// State is the part of a Machine that every group has.
type State struct {
	Config
	// IsLoaded is false before the first Load, and after Unload or a failure.
	IsLoaded     bool
	AppliedIndex uint64
	Owned        Ownership
	// pastOwnerships has the releases since Load, in order.
	pastOwnerships []pastOwnership
	// Leader is nil unless this replica is leading.
	Leader *Leader

	machine    Machine
	background backgroundUse
	// spareProposals has empty slices for DecodeEntry and TakeEntry to reuse. They never overlap.
	spareProposals [][]Proposal
	replies        []Reply
	effects        Effects
}

// NewState returns the unloaded state for machine to embed.
func NewState(config Config, machine Machine) State { return State{Config: config, machine: machine} }

// Reply is a response for the host to send.
type Reply struct {
	Responder protocol.Responder
	Response  *protocol.Response
}

// Effects is the work, other than replies, that steps leave for the host to do without the mutex.
type Effects struct {
	// NeedsEntry asks for a TakeEntry soon, and IsEntryUrgent for one at once.
	NeedsEntry, IsEntryUrgent bool
	// Retries restart the reads that waited for an intent.
	Retries []func()
	// StorageError reports data that could not be read.
	StorageError error
}

// TakeEffects returns the effects of the steps since its last call. It appends the replies to buffer,
// so that neither the machine nor the host allocates for them.
func (s *State) TakeEffects(buffer []Reply) ([]Reply, Effects) {
	replies := append(buffer, s.replies...)
	clear(s.replies)
	s.replies = s.replies[:0]
	effects := s.effects
	s.effects = Effects{}
	return replies, effects
}

// Reply adds a response to the effects.
func (s *State) Reply(responder protocol.Responder, response *protocol.Response) {
	s.replies = append(s.replies, Reply{responder, response})
}

// Refuse adds a response that has only a status to the effects.
func (s *State) Refuse(responder protocol.Responder, status protocol.Status) {
	s.Reply(responder, &protocol.Response{Status: status})
}

// RemoveIntent removes a decided intent, and adds the reads that waited for it to the effects.
func (s *State) RemoveIntent(intent *mvcc.Intent) {
	s.effects.Retries = append(s.effects.Retries, s.Versions.RemoveIntent(intent)...)
}

// Fail stops the machine after an error that leaves its state incomplete.
func (s *State) Fail(err error) {
	s.IsLoaded = false
	s.ReportStorageError(err)
}

// ReportStorageError adds err to the effects.
func (s *State) ReportStorageError(err error) { s.effects.StorageError = err }

// Watermarks holds, for each regional group, a timestamp at or below which it has logged the
// outcome of every prepare and accepts no more. They tell when outcomes and records can be dropped,
// at no cost per transaction.
type Watermarks map[clusterid.GroupID]hlc.Timestamp

// Code implements codec.Message.
func (w *Watermarks) Code(c *codec.Codec) { codec.Map(c, w, codec.Uint, codec.Int) }

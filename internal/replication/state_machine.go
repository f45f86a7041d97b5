// Package replication keeps the replicas of a node's groups in step: Raft among voters, leader
// leases, log shipping to read replicas, snapshots, and recovery from a lost or outdated disk.
//
// Every replica has an entry cache, the recent committed entries of its group. The entry cache is filled by a Raft
// member (member.go), by subscriptions to other replicas (subscription.go), or by both, and is consumed
// by the state machine (executor.go) and by the replica's own subscribers. Package shipping has that protocol.
// A witness (witness.go) subscribes likewise, but only syncs the entries.
//
// One mutex guards the protocol state of all groups. There is no event loop: the goroutine that has
// an event (a connection's reader, the log writer, the proposer, the ticker) takes the mutex, steps the
// groups, and calls Manager.dispatchAndUnlock, which sends one message per peer. Disk I/O and calls to
// a state machine happen outside the mutex, so neither can delay a heartbeat.
package replication

import "regionsql/internal/hlc"

// Standby is a StateMachine that may have to store nothing above the export frontier (X3). Its methods may be called
// at any time, and must not block.
type Standby interface {
	// IsApplyPaused reports whether the replica has reached its memory bound.
	IsApplyPaused() bool
	// AcceptsSnapshot reports whether the replica may install a snapshot that has the rows through flushedThrough.
	AcceptsSnapshot(flushedThrough hlc.Timestamp) bool
}

// StateMachine is the replicated state of one group. Calls for one group never overlap, and are
// made without any lock that a method of Group takes.
type StateMachine interface {
	// Restore runs install, which is nil at start, with reads fenced off, and reloads the state from
	// the group's store. Apply resumes at index+1.
	Restore(install func() error) (index uint64, err error)
	// Apply receives every committed entry in order. data is nil for Raft's own entries; it is
	// immutable and may be retained.
	Apply(index uint64, data []byte)
	// AdvanceClosed receives a regional group's closed timestamp once its index is applied.
	AdvanceClosed(hlc.Timestamp)
	// StartLeading is called once all entries of earlier terms are applied and, in a regional group,
	// the HLC is above every timestamp that a predecessor served or closed (S3).
	StartLeading()
	// StopLeading leaves the outcome of proposed but unapplied entries unknown. It is also called before
	// a planned transfer, before Restore, and when the replica stops.
	StopLeading()
	// TakeProposals is called only while leading: after Group.Wake, and once per close interval. data, unless
	// empty, becomes one entry of this term; if that fails, StopLeading follows. closed, unless zero, is
	// published with the last proposed index once that commits, if the lease is valid after TakeProposals.
	TakeProposals() (data []byte, closed hlc.Timestamp)
	// IsBusy reports whether the next call would probably wait for long. The group then gets a goroutine of its own for
	// that call, so that it delays no other group.
	IsBusy() bool
}

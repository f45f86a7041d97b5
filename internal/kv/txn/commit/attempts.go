package commit

import (
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// Attempts is what a gateway knows of a transaction's locks and prepare attempts. They are numbered
// from 1, and are started by the commit or by an escrow update that its own statement logs.
//
// The operations that return a protocol.Finish are the only source of such notices. A notice's Groups
// is valid until the next operation.
type Attempts struct {
	txn protocol.TxnID
	// groups lists the groups in which the transaction may have locks or attempts.
	groups []clusterid.GroupID
	// The attempts in (abortedThrough, last] may be logged.
	abortedThrough, last protocol.AttemptNumber
	// inDoubt, unless zero, is an attempt that its participants may have committed without the gateway
	// knowing. Aborting it in one group could contradict its commit in another (S14).
	inDoubt protocol.AttemptNumber
	// awaitsPartitionedRegion is set if the latest request found another region unreachable.
	awaitsPartitionedRegion bool
	alignsCommit            bool
}

// Reset makes r describe txn, which has no lock yet. It keeps r's memory.
func (r *Attempts) Reset(txn protocol.TxnID) { *r = Attempts{txn: txn, groups: r.groups[:0]} }

// AddGroup records that a request is about to take locks in group.
func (r *Attempts) AddGroup(group clusterid.GroupID) {
	if !r.HasLocksIn(group) {
		r.groups = append(r.groups, group)
	}
}

// RecordAlignment keeps the Response.AlignsCommit of an attempt.
func (r *Attempts) RecordAlignment(response *protocol.Response) {
	r.alignsCommit = r.alignsCommit || response.AlignsCommit
}

// HasLocks reports whether the transaction may have a lock.
func (r *Attempts) HasLocks() bool { return len(r.groups) > 0 }

// HasLocksIn reports whether the transaction may have a lock in group.
func (r *Attempts) HasLocksIn(group clusterid.GroupID) bool { return slices.Contains(r.groups, group) }

// CanCommit reports whether attempt, which may be zero for none, has not been aborted.
func (r *Attempts) CanCommit(attempt protocol.AttemptNumber) bool { return attempt > r.abortedThrough }

// StartGlobalAttempt returns a new attempt, which commits only if a record in the global log names it.
func (r *Attempts) StartGlobalAttempt() protocol.AttemptNumber { return r.startAttempt() }

func (r *Attempts) startAttempt() protocol.AttemptNumber {
	// A participant takes a higher number as proof that the earlier attempts have failed.
	invariant.Assert(r.inDoubt == 0, "no attempt starts while another may commit by itself")
	r.last++
	return r.last
}

// startLocalAttempt returns an attempt that commits as soon as all its participants have logged it, and is
// therefore in doubt.
func (r *Attempts) startLocalAttempt() protocol.AttemptNumber {
	r.inDoubt = r.startAttempt()
	return r.inDoubt
}

// recordRefusal records that one participant will never log the attempt in doubt.
func (r *Attempts) recordRefusal() { r.inDoubt = 0 }

// removeGroup excludes a group that needs no notice.
func (r *Attempts) removeGroup(removed clusterid.GroupID) {
	r.groups = slices.DeleteFunc(r.groups, func(group clusterid.GroupID) bool { return group == removed })
}

// SetPartitioned records whether the latest request found another region unreachable.
func (r *Attempts) SetPartitioned(isPartitioned bool) { r.awaitsPartitionedRegion = isPartitioned }

// ReleaseLocks releases the locks in each group that has no logged attempt. A prepare takes them again (S7).
func (r *Attempts) ReleaseLocks() protocol.Finish {
	return protocol.Finish{Groups: r.groups, Txn: r.txn}
}

// releaseHolds is ReleaseLocks for the escrow holds alone.
func (r *Attempts) releaseHolds() protocol.Finish {
	return protocol.Finish{Groups: r.groups, Txn: r.txn, KeepLocks: true, ReleasesHolds: true}
}

// WithdrawRequests ends the waits of withdrawn, and releases the locks that they created.
func (r *Attempts) WithdrawRequests(withdrawn protocol.RequestRange) protocol.Finish {
	return protocol.Finish{Groups: r.groups, Txn: r.txn, KeepLocks: true, Withdrawn: withdrawn}
}

// AnnounceGlobalCommit tells the groups that the transaction needs the global log.
func (r *Attempts) AnnounceGlobalCommit() protocol.Finish {
	return protocol.Finish{Groups: r.groups, Txn: r.txn, KeepLocks: true, IsGlobalTxn: true}
}

// AnnounceStall tells the groups that the transaction waits for one that needs the global log.
func (r *Attempts) AnnounceStall() protocol.Finish {
	notice := r.AnnounceGlobalCommit()
	notice.IsStalled = true
	return notice
}

// announceSingleHold tells group that it has the transaction's only row with a hold (S17).
func (r *Attempts) announceSingleHold(group clusterid.GroupID) protocol.Finish {
	return protocol.Finish{Groups: []clusterid.GroupID{group}, Txn: r.txn, KeepLocks: true, HasSingleHold: true}
}

// Abort aborts every attempt so far and releases the locks.
func (r *Attempts) Abort() protocol.Finish {
	invariant.Assert(r.inDoubt == 0, "a gateway aborts no attempt in doubt")
	r.abortedThrough = r.last
	return protocol.Finish{Groups: r.groups, Txn: r.txn, Attempt: r.last}
}

// AbortAsGlobal is Abort for a transaction whose locks preceded holds before it turned out to be global (S16).
func (r *Attempts) AbortAsGlobal() protocol.Finish {
	notice := r.Abort()
	notice.IsGlobalTxn = true
	return notice
}

// AbortForRetry aborts every attempt so far. It keeps the locks, unless they would make the reachable
// regions wait for a partitioned one.
func (r *Attempts) AbortForRetry() protocol.Finish {
	notice := r.Abort()
	notice.KeepLocks = !r.awaitsPartitionedRegion
	return notice
}

// commitLocalAttempt commits the attempt in doubt, aborts the earlier ones and releases the locks.
func (r *Attempts) commitLocalAttempt(timestamp hlc.Timestamp) protocol.Finish {
	invariant.Assert(r.inDoubt != 0 && timestamp != 0, "a local commit has an attempt and a timestamp")
	return protocol.Finish{Groups: r.groups, Txn: r.txn, Attempt: r.inDoubt, CommitTimestamp: timestamp}
}

// leaveToParticipants aborts only the attempts before the one in doubt, which its participants decide by
// asking one another.
func (r *Attempts) leaveToParticipants() protocol.Finish {
	invariant.Assert(r.inDoubt != 0, "only an attempt in doubt is left to its participants")
	return protocol.Finish{Groups: r.groups, Txn: r.txn, Attempt: r.inDoubt - 1}
}

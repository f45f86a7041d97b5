package replica

import (
	"slices"
	"sort"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

const (
	// idleOwnerTimeout is the time without a request after which a leader asks whether a transaction still runs.
	idleOwnerTimeout = 800 * time.Millisecond
	// idleHoldTimeout is the time without a request after which escrow holds that others wait for are dropped.
	idleHoldTimeout = 5 * time.Second
)

// Leader is the unreplicated state of one period of leadership.
type Leader struct {
	Locks lock.Table
	// RefusesBulk, unless nil, reports whether bulk transactions must wait before they first use a span.
	RefusesBulk func(kvkey.Span) bool
	bulkUses    map[protocol.TxnID]*bulkUse
	log         proposalLog
	// commitWaits is sorted by timestamp.
	commitWaits []commitWait
	blockedScan blockedScan
}

// BeginLeadership is the shared part of Machine.StartLeading.
func (s *State) BeginLeadership() { s.Leader = &Leader{Locks: lock.Table{Rows: s}} }

// EndLeadership is the shared part of Machine.StopLeading. It answers every waiting request, and returns
// the commands that were proposed but not applied.
func (s *State) EndLeadership() (lost []Command) {
	for _, proposal := range s.Leader.log.listUnapplied() {
		lost = append(lost, proposal.Command)
		if proposal.Responder != nil {
			s.Refuse(proposal.Responder, protocol.Unknown)
		}
	}
	for owner := range s.Leader.Locks.Owners {
		s.Leader.Locks.CancelWaiters(owner, protocol.NotLeader)
	}
	s.Leader = nil
	return lost
}

// Operation is a request that can wait for a lock. The host resumes it for its first try, and again
// each time that the lock table returns it.
type Operation interface {
	lock.Continuation
	Resume(now Instant)
	// HasWaited is false if the first try has ended the operation, so that the machine no longer refers to it.
	HasWaited() bool
}

// PooledOperation is an Operation whose memory can be reused.
type PooledOperation interface {
	Operation
	// Release recycles an operation that has ended without a wait, and whose reply is sent. It needs no mutex.
	Release()
}

// Caller is the common part of the operations: where to answer, and the position in a lock queue.
type Caller struct {
	State     *State
	Responder protocol.Responder
	// ReportsStall and IsPreferredVictim become the fields of lock.Waiter.
	ReportsStall, IsPreferredVictim bool
	hasWaited                       bool
	waiter                          *lock.Waiter
}

// HasWaited implements Operation.
func (c *Caller) HasWaited() bool { return c.hasWaited }

func (c *Caller) reportWait(kind protocol.WaitKind) {
	if !c.hasWaited {
		c.hasWaited = true
		c.Responder = c.State.ReportWait(c.Responder, kind)
	}
}

// Cancel implements lock.Continuation.
func (c *Caller) Cancel(status protocol.Status) { c.State.Reply(c.Responder, c.NewRefusal(status)) }

// NewRefusal returns the response for status. It names the awaited keys if the lock table ended the wait.
func (c *Caller) NewRefusal(status protocol.Status) *protocol.Response {
	response := &protocol.Response{Status: status}
	if status == protocol.Deadlock || status == protocol.OverBudget {
		response.ConflictingRead = c.waiter.DescribeAwaited()
	}
	return response
}

// Wait queues operation, which embeds c, for the lock that conflict names.
func (c *Caller) Wait(owner *lock.Owner, conflict *lock.Conflict, operation Operation) {
	if c.waiter == nil {
		_, isRead := operation.(*Read)
		c.waiter = &lock.Waiter{ReportsStall: c.ReportsStall, IsRead: isRead, IsPreferredVictim: c.IsPreferredVictim}
		c.reportWait(protocol.LockWait)
	}
	c.State.Leader.Locks.Wait(c.waiter, owner, conflict, operation)
}

// commitWait is a global transaction that keeps its locks until every clock has passed timestamp (S10).
type commitWait struct {
	timestamp hlc.Timestamp
	txn       protocol.TxnID
}

func (l *Leader) countCommitWaitsThrough(timestamp hlc.Timestamp) int {
	return sort.Search(len(l.commitWaits), func(i int) bool { return l.commitWaits[i].timestamp > timestamp })
}

// AddCommitWait schedules Machine.EndCommitWait for txn.
func (l *Leader) AddCommitWait(txn protocol.TxnID, commitTimestamp hlc.Timestamp) {
	index := l.countCommitWaitsThrough(commitTimestamp)
	l.commitWaits = slices.Insert(l.commitWaits, index, commitWait{commitTimestamp, txn})
}

// Tick applies the rules that depend on the time alone: it ends commit waits and reviews lock waits.
func (s *State) Tick(now Instant) {
	if !now.HasLease {
		return
	}
	s.endCommitWaits(now)
	s.Leader.Locks.ReviewWaiters(now.Timestamp)
}

func (s *State) endCommitWaits(now Instant) {
	leader := s.Leader
	count := leader.countCommitWaitsThrough(now.Timestamp.Add(-protocol.GetCommitWait(s.MaxOffset)))
	for _, ended := range leader.commitWaits[:count] {
		s.machine.EndCommitWait(ended.txn, now.Timestamp)
	}
	leader.commitWaits = slices.Delete(leader.commitWaits, 0, count)
}

// ListIdleOwners returns the leader's transactions whose holds have expired, and by gateway those that must
// be evicted if they have ended. It only reads.
func (s *State) ListIdleOwners(now hlc.Timestamp, isReachable func(clusterid.NodeID) bool) (
	expired protocol.TxnList, idle map[clusterid.NodeID]protocol.TxnList,
) {
	idle = map[clusterid.NodeID]protocol.TxnList{}
	for owner := range s.Leader.Locks.Owners {
		idleTime := now.Sub(owner.LastRequestAt)
		gateway := owner.Txn.Gateway
		switch {
		case idleTime > idleHoldTimeout && !owner.IsWaiting() && owner.BlocksOthersByEscrow():
			expired = append(expired, owner.Txn)
		case idleTime > idleOwnerTimeout || !isReachable(gateway):
			idle[gateway] = append(idle[gateway], owner.Txn)
		}
	}
	return expired, idle
}

// CancelDeadlocked ends the waits by which victims are part of cycles.
func (l *Leader) CancelDeadlocked(victims protocol.TxnList) {
	for _, victim := range victims {
		if owner := l.Locks.FindOwner(victim); owner != nil {
			l.Locks.BreakWait(owner)
		}
	}
}

// MaybeRevokeLocks takes from a running transaction the locks that neither its client nor its commit relies on.
func (s *State) MaybeRevokeLocks(txn protocol.TxnID) {
	switch owner := s.Leader.Locks.FindOwner(txn); {
	case owner == nil || s.machine.NeedsLocks(txn):
	case owner.LockOptions.KeepsLocks:
		s.Leader.Locks.ReleaseEscrowHolds(owner)
	default:
		s.Leader.Locks.Release(owner, protocol.NotReady)
	}
}

// ResumeLockWaiters tries again the requests that a step has unblocked, each at a new readTime. It revokes the
// locks of deadlock victims itself: waiting for their gateways would cost a round trip for each.
func (s *State) ResumeLockWaiters(readTime func() Instant) {
	leader, locks := s.Leader, &s.Leader.Locks
	for locks.HasResumable() {
		leader.blockedScan = blockedScan{isResuming: true}
		now := readTime().Timestamp
		for _, victim := range locks.TakeVictims() {
			s.MaybeRevokeLocks(victim)
		}
		for waiting := range locks.TakeResumable(now) {
			waiting.(Operation).Resume(readTime())
		}
	}
	leader.blockedScan = blockedScan{}
}

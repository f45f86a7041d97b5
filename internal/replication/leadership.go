package replication

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/replication/shipping"
)

type leadershipPhase uint8

const (
	phaseWaiting      leadershipPhase = iota // for earlier entries, the lease and the clock
	phaseServing                             // the state machine leads
	phaseFinishing                           // before a transfer: proposed entries apply, no more are taken
	phaseRelinquished                        // the lease is released permanently; StopLeading is under way
	phaseTransferring                        // the successor has been told to campaign
)

// leadership is the state of a Raft leader during one term.
type leadership struct {
	group  *Group
	member *member
	term   uint64
	phase  leadershipPhase

	electedAt time.Duration
	// firstIndex is the empty entry that begins the term; lastIndex is the last proposed entry.
	firstIndex, lastIndex uint64
	announcedIndex        uint64
	// floor is at or above every timestamp that a predecessor served or closed (S3).
	floor           hlc.Timestamp
	followers       map[uint64]*follower
	joinRequests    map[clusterid.NodeID]uint64
	uncommittedSize int
	pendingClosed   shipping.ClosedQueue
	// membershipIndex is the last entry that may be a membership change.
	membershipIndex uint64
	followerLeases

	nextCloseAt, nextProposalAt time.Duration
	isTakingProposals           bool

	successor        uint64
	transferDeadline time.Duration
	// extendsLead is set from one tick before a transfer of the global leadership.
	extendsLead bool
}

// follower is what a leader knows of another member, beyond Raft's progress.
type follower struct {
	leaseExpiry time.Duration // of the lease that it supports
	ceiling     hlc.Timestamp // the highest that it has reported as durable
	liveUntil   time.Duration
	eligibility eligibility
	// eligibleSince is the start of the period in which it could have led, or zero.
	eligibleSince time.Duration
	// heartbeatRoundTrips holds the latest ones, the oldest first.
	heartbeatRoundTrips [heartbeatWindow]time.Duration
	// needsProbe lets one empty append through, to find or repair a gap in its log.
	needsProbe bool
	// withheld is the part of Raft's appends that waits for catch-up credit, if it has entries.
	withheld raftpb.Message
	lease    grantedLease
}

func (m *member) startLeadership(term uint64) {
	clock, index := m.manager.config.Clock, m.log.getLastIndex()
	l := &leadership{
		group: m.group, member: m, term: term, electedAt: m.manager.now,
		firstIndex: index, lastIndex: index, membershipIndex: index,
		followers: map[uint64]*follower{}, joinRequests: map[clusterid.NodeID]uint64{},
	}
	switch {
	case m.group.isGlobal():
	case term == m.inheritedTerm:
		l.floor = m.inheritedCeiling
	default:
		// A quorum has voted, so the previous lease has ended.
		l.floor = clock.EstablishFloor()
		l.awaitEarlierLeases()
	}
	m.leadership = l
	m.group.updateLead()
	m.node.Tick() // requests the lease
}

func (l *leadership) isServing() bool { return l.phase == phaseServing || l.phase == phaseFinishing }

func (l *leadership) getFollower(id uint64) *follower {
	f := l.followers[id]
	if f == nil {
		f = &follower{lease: grantedLease{suspendedUntil: -suspensionAllowance}}
		l.followers[id] = f
	}
	return f
}

func (l *leadership) isLive(id uint64) bool {
	return id == l.member.id || l.member.manager.now < l.getFollower(id).liveUntil
}

func (l *leadership) sendToFollower(message *raftpb.Message) {
	if message.Type == raftpb.MsgApp {
		f := l.getFollower(message.To)
		if len(message.Entries) == 0 && !f.needsProbe {
			return // the commit index travels with the next append or heartbeat
		}
		f.needsProbe = false
		if l.maybeWithholdAppend(f, message) {
			l.sendWithheldAppend(f)
			return
		}
	}
	m, outgoing := l.member, &raftMessage{Message: *message}
	switch message.Type {
	case raftpb.MsgHeartbeat:
		outgoing.sentAt, outgoing.closed = m.manager.now, l.group.closed
	case raftpb.MsgTimeoutNow:
		outgoing.ceiling = max(l.floor, m.manager.config.Clock.Now())
	case raftpb.MsgSnap:
		m.node.ReportSnapshot(message.To, raft.SnapshotFinish)
	}
	m.send(outgoing)
}

func (l *leadership) observeResponse(response *raftMessage) {
	if response.Term != l.term || !l.member.log.hasMember(response.From) {
		return
	}
	f, now := l.getFollower(response.From), l.member.manager.now
	if response.Type == raftpb.MsgAppResp && !response.Reject {
		f.lease.acknowledgedIndex = max(f.lease.acknowledgedIndex, response.Index)
	}
	if response.Type != raftpb.MsgHeartbeatResp {
		f.needsProbe = f.needsProbe || response.Reject
		return
	}
	f.eligibility, f.lease.isRequested = response.eligibility, response.requestsLease
	copy(f.heartbeatRoundTrips[:], f.heartbeatRoundTrips[1:])
	f.heartbeatRoundTrips[heartbeatWindow-1] = now - response.sentAt
	if f.eligibility == ineligible {
		f.eligibleSince = 0
	} else if l.isAnsweringLate(response.From) {
		f.eligibility, f.eligibleSince = degraded, now
	} else if f.eligibleSince == 0 || now >= f.liveUntil {
		f.eligibleSince = now
	}
	f.needsProbe, f.liveUntil = true, now+memberLivenessTimeout
	f.leaseExpiry = max(f.leaseExpiry, response.sentAt+leaseDuration)
	f.ceiling = max(f.ceiling, response.ceiling)
	l.publishLease()
}

func (l *leadership) getLeaseExpiry() time.Duration {
	if l.group.isGlobal() {
		return math.MaxInt64
	}
	return l.getQuorumExpiry()
}

// getQuorumExpiry returns the latest time until which a quorum supports this leader.
func (l *leadership) getQuorumExpiry() time.Duration {
	return getQuorumValue(l, math.MaxInt64, func(f *follower) time.Duration { return f.leaseExpiry })
}

// getQuorumValue returns the highest value that a majority of the voters has reached. own is the leader's.
func getQuorumValue[T cmp.Ordered](l *leadership, own T, getValue func(*follower) T) T {
	values := make([]T, 0, 8)
	for _, voter := range l.member.log.getVoters() {
		if voter == l.member.id {
			values = append(values, own)
		} else {
			values = append(values, getValue(l.getFollower(voter)))
		}
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// isPartitioned reports whether both the heartbeats and the transport show that this leader has no quorum.
func (l *leadership) isPartitioned() bool {
	manager, voters := l.member.manager, l.member.log.getVoters()
	if manager.now < l.electedAt+memberLivenessTimeout {
		return false
	}
	reachableCount := 0
	for _, voter := range voters {
		if l.isLive(voter) || manager.config.Transport.IsReachable(getNode(voter)) {
			reachableCount++
		}
	}
	return 2*reachableCount <= len(voters)
}

func (l *leadership) publishLease() {
	if l.isServing() && l.group.machineLeadership == l {
		l.group.leaseCeiling.Store(int64(l.getLeaseCeiling()))
		l.group.leaseExpiry.Store(int64(l.getLeaseExpiry()))
	}
}

func (l *leadership) propose(data []byte, closed hlc.Timestamp) {
	if !l.isServing() {
		return
	}
	if l.member.log.committedIndex < l.lastIndex {
		l.member.manager.writer.postponedSize = 0 // A slow holder counts as late only once the entry has committed without it.
	}
	if len(data) > 0 {
		if len(data) > MaxEntrySize || l.member.node.Propose(data) != nil {
			l.stepDown(fmt.Sprintf("an entry of %d bytes was refused; the limit is %d", len(data), MaxEntrySize))
			return
		}
		l.lastIndex++
		l.uncommittedSize += len(data)
	}
	if closed != 0 {
		l.ungranted = shipping.ClosedTimestamp{Index: l.lastIndex, Timestamp: closed}
		l.pendingClosed.Push(l.ungranted)
	}
}

// advance publishes closed timestamps and moves through the phases.
func (l *leadership) advance() {
	g, m := l.group, l.member
	l.releaseEntries()
	if closed := l.pendingClosed.PopThrough(l.releasedIndex); closed.Timestamp != 0 {
		g.pendingClosed.Push(closed)
	}
	if g.isGlobal() && l.announcedIndex < m.log.committedIndex {
		l.announceCommit()
	}
	switch l.phase {
	case phaseWaiting:
		// An entry cache that is ahead of Raft may hold a successor's entries.
		hasAppliedEarlierTerms := g.appliedIndex >= l.firstIndex && g.entryCache.GetLastIndex() <= m.log.committedIndex
		mayAwaitVoters := m.manager.now < l.electedAt+recoveredLeaderDelay
		if hasAppliedEarlierTerms && m.manager.now < l.getLeaseExpiry() && m.manager.config.Clock.Now() > l.floor &&
			l.haveEarlierLeasesExpired() && !(mayAwaitVoters && l.awaitsRecoveredQuorum()) {
			g.awaitsVoters.Store(l.awaitsRecoveredQuorum())
			l.phase = phaseServing
		}
	case phaseFinishing:
		if g.appliedIndex >= l.lastIndex && !l.isTakingProposals && l.getProgress(l.successor).Match >= l.lastIndex {
			l.phase, l.transferDeadline = phaseRelinquished, m.manager.now+transferTimeout
			g.leaseExpiry.Store(0)
		}
	case phaseRelinquished:
		if g.machineLeadership == nil {
			l.phase = phaseTransferring
			m.node.TransferLeader(l.successor)
		}
	}
}

// announceCommit spares the global group's followers the wait for the next append, which would add to the lead.
func (l *leadership) announceCommit() {
	m := l.member
	l.announcedIndex = m.log.committedIndex
	notice := &commitNotice{l.term, l.announcedIndex}
	for id := range l.followers {
		m.manager.send(getNode(id), logStream, l.group.id, notice, 0)
	}
}

func (l *leadership) handleTick(t tick) {
	switch {
	case l.isPartitioned():
		// Raft's own check takes up to 4 s, for which the callers that still reach this leader would wait.
		l.stepDown("most voters are unreachable")
		return
	case l.phase == phaseWaiting && l.awaitsRecoveredQuorum():
		l.convergeMembership()
	case l.phase == phaseServing:
		if l.group.awaitsVoters.Load() {
			l.group.awaitsVoters.Store(l.awaitsRecoveredQuorum())
		}
		l.convergeMembership()
		l.successor = l.chooseSuccessor()
		if l.prepareTransfer() {
			l.phase, l.transferDeadline = phaseFinishing, t.now+transferTimeout
		}
	case l.phase == phaseFinishing && t.now >= l.transferDeadline:
		if l.member.manager.isDiskStalled && l.chooseSuccessor() != 0 {
			l.stepDown("the disk has stalled") // and with it the state machine, which a transfer waits for
			return
		}
		l.phase, l.getFollower(l.successor).eligibleSince = phaseServing, 0
		l.member.manager.wakeProposer.Notify()
	case l.phase > phaseFinishing && t.now >= l.transferDeadline:
		// The successor may still act on the request, so this term can never serve again.
		l.stepDown("the leadership transfer timed out")
		return
	}
	l.publishLease() // This node's ceiling may have risen.
	if l.member.manager.isCeilingWithheld() {
		l.closeEarlierTerms()
	}
	for _, f := range l.followers {
		l.sendWithheldAppend(f)
	}
	if t.crosses(membershipProbeInterval) {
		l.announceLeader()
	}
	if t.crosses(heartbeatInterval) {
		l.member.node.Tick()
	}
}

// prepareTransfer reports whether the transfer to l.successor may begin. The global leader first logs
// an entry whose lead lasts until the successor's first one, so that no read waits for the transfer. A regional leader
// first lets its follower leases expire, so that the successor need not wait for them (S26).
func (l *leadership) prepareTransfer() bool {
	g := l.group
	switch {
	case l.successor == 0 || !g.isGlobal():
		l.extendsLead = false
	case !l.extendsLead:
		l.extendsLead = true
		g.updateLead()
		g.Wake()
		return false
	}
	return l.successor != 0 && !l.hasLeaseHolders()
}

func (l *leadership) stepDown(reason string) {
	m := l.member
	l.group.logger.Warn("stepping down", "term", l.term, "reason", reason)
	m.processReady()
	m.restartNode()
	m.observeRole()
}

func (l *leadership) getProgress(member uint64) (result tracker.Progress) {
	l.member.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == member {
			result = progress
		}
	})
	return result
}

// isCaughtUp reports whether a member is live and lacks at most one batch of committed entries.
func (l *leadership) isCaughtUp(member uint64) bool {
	progress, entryCache := l.getProgress(member), &l.group.entryCache
	return l.isLive(member) && progress.State == tracker.StateReplicate &&
		progress.Match >= max(entryCache.GetBase(), l.membershipIndex) && entryCache.GetSizeAfter(progress.Match) <= maxBatchSize
}

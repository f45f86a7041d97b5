package replication

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/replication/shipping"
)

// A follower lease lets a voter of a regional group serve fresh reads (S26). With each batch the leader grants its
// closed timestamp, before the batch commits. Until its clock is a commit wait past that, it releases no entry
// that the holder has not acknowledged: it neither applies the entry nor publishes a closed timestamp that covers it.
// So a holder has every write that a client can know of. journal/design/follower-reads.md has the proof.

const (
	// leaseRenewalInterval is the longest close interval of a group whose followers request leases.
	leaseRenewalInterval = protocol.MaxReadLag / 2
	// A follower requests a lease for activityRetentionDuration after this many reads between two heartbeats.
	minLeaseReadCount = 2
	// A lease lasts a commit wait, for which a failed holder stalls writes. None is granted if that exceeds this.
	maxFollowerLeaseDuration = 800 * time.Millisecond
	// A follower with more unapplied entries, or bytes of them, serves no read.
	maxLeasedEntryCount = 32
	maxLeasedEntrySize  = 128 << 10

	// A follower is late once it lacks an entry for maxAcknowledgementLag, plus queueDelaysPerLag queue delays, after
	// the entry has committed.
	maxAcknowledgementLag = 10 * time.Millisecond
	queueDelaysPerLag     = 4
	// Its lease is suspended for suspensionFactor times as long as it was late, which bounds the share of the time in
	// which it delays commits. Up to suspensionAllowance is deducted after as long without lateness.
	suspensionFactor    = 100
	suspensionAllowance = 10 * time.Second
	maxSuspension       = 2 * time.Second
)

// followerLeases is the part of a leadership that concerns all follower leases.
type followerLeases struct {
	// releasedIndex is the last entry that is committed, and that every holder has.
	releasedIndex uint64
	// ungranted is the closed timestamp of a batch whose grants are yet to be sent, or zero.
	ungranted shipping.ClosedTimestamp
	// removedFollowers stands for all former members, which acknowledge nothing.
	removedFollowers follower
	// The leases of earlier terms have expired at this HLC and this monotonic time.
	earlierLeasesExpiry hlc.Timestamp
	earlierLeasesEndAt  time.Duration
}

// grantedLease is the leader's state of one follower's lease.
type grantedLease struct {
	isRequested bool
	// expiry is the leader's HLC at which the last grant ends, or zero once it has.
	expiry hlc.Timestamp
	// acknowledgedIndex is the end of the follower's log, as far as it matches the leader's.
	acknowledgedIndex uint64
	// awaitedIndex, unless zero, is above acknowledgedIndex and was committed at awaitedSince.
	awaitedIndex   uint64
	awaitedSince   time.Duration
	suspendedUntil time.Duration
}

// heldLease is the follower's state of its lease.
type heldLease struct {
	// through is that of the last grant, or zero. It is valid only in term.
	through hlc.Timestamp
	term    uint64

	requestedUntil time.Duration
}

// GetFollowerLease returns this replica's lease, or nil. Frequent calls make the replica request one.
func (g *Group) GetFollowerLease() *protocol.FollowerLease {
	if g.followerReadCount.Load() < minLeaseReadCount {
		g.followerReadCount.Add(1)
	}
	return g.followerLease.Load()
}

// updateLeaseRequest is called once per heartbeat, and reports whether this member requests a lease.
func (m *member) updateLeaseRequest() (isRequested bool) {
	if m.group.followerReadCount.Swap(0) >= minLeaseReadCount {
		m.lease.requestedUntil = m.manager.now + activityRetentionDuration
	}
	return m.manager.now < m.lease.requestedUntil && !m.manager.isDraining
}

// isLeaseValid reports whether the leader may still wait for this member's acknowledgements.
func (m *member) isLeaseValid() bool {
	clock := m.manager.config.Clock
	return m.lease.through != 0 && clock.Now().Sub(m.lease.through) < protocol.GetCommitWait(clock.MaxOffset())
}

// handleLeaseGrant accepts a grant only if the log matches the leader's through the granted index.
func (m *member) handleLeaseGrant(grant *leaseGrant) {
	m.processReady()
	if term, err := m.log.Term(grant.proposed.Index); err != nil || term != grant.term || !m.mayParticipate() {
		return
	}
	m.lease.through, m.lease.term = grant.proposed.Timestamp, grant.term
	m.publishFollowerLease()
	if grant.published.Index > m.log.committedIndex {
		m.handleCommitNotice(&commitNotice{grant.term, grant.published.Index})
	}
	m.group.pendingClosed.Push(grant.published)
	m.group.markChanged()
}

// publishFollowerLease must be called between each change of the log and its acknowledgement.
func (m *member) publishFollowerLease() {
	if m.lease.through == 0 {
		return
	}
	clock := m.manager.config.Clock
	hasExpired := clock.Latest().Sub(m.lease.through) >= protocol.GetCommitWait(clock.MaxOffset())
	if hasExpired || m.lease.term != m.log.hardState.Term {
		m.dropFollowerLease()
		return
	}
	m.group.followerLease.Store(m.buildFollowerLease())
}

func (m *member) dropFollowerLease() {
	m.lease.through = 0
	m.group.followerLease.Store(nil)
}

// buildFollowerLease returns nil if the state machine is too far behind the log.
func (m *member) buildFollowerLease() *protocol.FollowerLease {
	appliedIndex, lastIndex := max(m.group.appliedIndex, m.log.base.Index), m.log.getLastIndex()
	lease := &protocol.FollowerLease{Through: m.lease.through, FirstIndex: appliedIndex + 1}
	if lastIndex <= appliedIndex {
		return lease
	} else if lastIndex-appliedIndex > maxLeasedEntryCount {
		return nil
	}
	entries, err := m.log.Entries(appliedIndex+1, lastIndex+1, math.MaxUint64)
	assertNoError(err)
	lease.Entries = make([][]byte, len(entries))
	size := 0
	for i := range entries {
		if entries[i].Type == raftpb.EntryNormal {
			lease.Entries[i] = entries[i].Data
			size += len(entries[i].Data)
		}
	}
	if size > maxLeasedEntrySize {
		return nil
	}
	return lease
}

func (l *leadership) getFollowerLeaseDuration() time.Duration {
	return protocol.GetCommitWait(l.member.manager.config.Clock.MaxOffset())
}

func (l *leadership) usesFollowerLeases() bool {
	return !l.group.isGlobal() && l.getFollowerLeaseDuration() <= maxFollowerLeaseDuration
}

// needsLease reports whether the follower with the identity id should hold a lease now.
func (l *leadership) needsLease(id uint64, f *follower) bool {
	return f.lease.isRequested && l.successor == 0 && l.usesFollowerLeases() && l.isLive(id) &&
		l.member.manager.now >= f.lease.suspendedUntil && l.group.isListedAsVoter(getNode(id))
}

func (l *leadership) renewsFollowerLeases() bool {
	for id, f := range l.followers {
		if l.needsLease(id, f) {
			return true
		}
	}
	return false
}

// grantFollowerLeases follows the appends of a batch on their connections.
func (l *leadership) grantFollowerLeases() {
	if l.ungranted.Timestamp == 0 {
		return
	}
	for id, f := range l.followers {
		if l.needsLease(id, f) && l.getLateness(f) <= 0 {
			f.lease.expiry = l.ungranted.Timestamp.Add(l.getFollowerLeaseDuration())
			l.member.manager.send(getNode(id), logStream, l.group.id, &leaseGrant{l.term, l.ungranted, l.group.closed}, 0)
		}
	}
	l.ungranted = shipping.ClosedTimestamp{}
}

// getLateness returns how long f has been late. It is not positive if f is not.
func (l *leadership) getLateness(f *follower) time.Duration {
	if f.lease.awaitedIndex == 0 {
		return 0
	}
	manager := l.member.manager
	return manager.now - f.lease.awaitedSince - maxAcknowledgementLag - queueDelaysPerLag*manager.config.GetQueueDelay()
}

// measureLateness also covers a follower without a lease, so a slow one stays suspended without delaying a commit.
func (l *leadership) measureLateness(f *follower) {
	lease, now := &f.lease, l.member.manager.now
	if lease.acknowledgedIndex >= lease.awaitedIndex {
		if lateness := l.getLateness(f); lateness > 0 {
			start := max(lease.suspendedUntil, now-suspensionAllowance)
			lease.suspendedUntil = min(start+suspensionFactor*lateness, now+maxSuspension)
		}
		lease.awaitedIndex = 0
	}
	if committedIndex := l.member.log.committedIndex; lease.awaitedIndex == 0 && lease.acknowledgedIndex < committedIndex {
		lease.awaitedIndex, lease.awaitedSince = committedIndex, now
	}
}

// holdsLease reports whether f may still serve a read that begins from now on.
func (l *leadership) holdsLease(f *follower) bool {
	if f.lease.expiry != 0 && l.member.manager.config.Clock.Now() >= f.lease.expiry {
		f.lease.expiry = 0
	}
	return f.lease.expiry != 0
}

func (l *leadership) hasLeaseHolders() bool {
	for _, f := range l.followers {
		if l.holdsLease(f) {
			return true
		}
	}
	return l.holdsLease(&l.removedFollowers)
}

// awaitsFollowerQuorum reports whether the holders that are not late are a majority of the voters. Entries wait for their
// syncs anyway, so the leader's own sync would release none sooner.
func (l *leadership) awaitsFollowerQuorum() bool {
	voters, holderCount := l.member.log.getVoters(), 0
	for _, id := range voters {
		if f := l.followers[id]; f != nil && l.holdsLease(f) && l.getLateness(f) <= 0 {
			holderCount++
		}
	}
	return 2*holderCount > len(voters)
}

// removeFollower forgets a member that has left the group, except for its lease.
func (l *leadership) removeFollower(id uint64) {
	l.removedFollowers.lease.expiry = max(l.removedFollowers.lease.expiry, l.getFollower(id).lease.expiry)
	delete(l.followers, id)
}

// awaitEarlierLeases delays the service of an elected leader until the leases of its predecessors have expired. They
// were granted through at most l.floor. A clock that is not trusted has no valid floor, so the time must pass too.
func (l *leadership) awaitEarlierLeases() {
	if duration := l.getFollowerLeaseDuration(); l.usesFollowerLeases() {
		l.earlierLeasesExpiry, l.earlierLeasesEndAt = l.floor.Add(duration), l.electedAt+duration*5/4
	}
}

func (l *leadership) haveEarlierLeasesExpired() bool {
	manager := l.member.manager
	return manager.now >= l.earlierLeasesEndAt && manager.config.Clock.Now() >= l.earlierLeasesExpiry
}

// releaseEntries raises releasedIndex over the committed entries that every holder has.
func (l *leadership) releaseEntries() {
	if l.holdsLease(&l.removedFollowers) {
		return
	}
	index := l.member.log.committedIndex
	for _, f := range l.followers {
		l.measureLateness(f)
		if f.lease.acknowledgedIndex < index && l.holdsLease(f) {
			index = f.lease.acknowledgedIndex
		}
	}
	l.releasedIndex = max(l.releasedIndex, index)
}

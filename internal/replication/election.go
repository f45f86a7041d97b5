package replication

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/transport"
)

// transferContext is how the Raft library marks the vote requests of a planned transfer.
const transferContext = "CampaignTransfer"

// maxElectionRoundTrip bounds the round trip that an election timeout allows for.
const maxElectionRoundTrip = 300 * time.Millisecond

// getSupportDuration grows while global leaders keep becoming unresponsive: if all voters are starved,
// another election only adds to their load.
func (m *member) getSupportDuration() time.Duration {
	duration := regionalSupportDuration
	if m.group.isGlobal() && m.manager.topology.CountRegions() > 1 {
		duration = globalSupportDuration
	}
	return duration * time.Duration(1+len(m.leaderLossTimes))
}

// supportLeader withholds this member's vote after a message from the leader of the current term.
func (m *member) supportLeader() {
	now, term := m.manager.now, m.log.hardState.Term
	m.leaderLossTimes = slices.DeleteFunc(m.leaderLossTimes, func(lostAt time.Duration) bool {
		return now >= lostAt+leaderLossRetention
	})
	if m.group.isGlobal() && m.supportedTerm != 0 && term != m.supportedTerm && term != m.transferTerm {
		m.leaderLossTimes = append(m.leaderLossTimes, now)
	}
	duration := m.getSupportDuration()
	m.supportedTerm, m.supportUntil, m.contactUntil, m.withheldPreVote = term, now+duration, now+duration, nil
	m.postponeCampaign(duration)
}

// getMaxRoundTrip returns the longest round trip to a reachable voter.
func (m *member) getMaxRoundTrip() (roundTrip time.Duration) {
	network := m.manager.config.Transport
	for _, voter := range m.log.getVoters() {
		if node := getNode(voter); voter != m.id && network.IsReachable(node) {
			roundTrip = max(roundTrip, network.RoundTrip(node))
		}
	}
	return min(roundTrip, maxElectionRoundTrip)
}

func (m *member) scheduleFirstCampaign() {
	isOnlyVoter := len(m.log.getVoters()) == 1
	if !m.group.isGlobal() && !m.manager.isNewDisk && !isOnlyVoter {
		m.supportUntil = regionalSupportDuration // S3: the previous process may have supported a lease
	}
	if voters := m.group.placement.Voters; !isOnlyVoter && slices.Index(voters, getNode(m.id)) != 0 {
		m.postponeCampaign(m.getFirstCampaignDelay())
	}
	m.campaignIfDue()
}

// getFirstCampaignDelay leaves the preferred leader the time to connect to a voter that has just started.
func (m *member) getFirstCampaignDelay() time.Duration {
	if m.group.isGlobal() {
		return 8 * maxElectionRoundTrip
	}
	return 2 * regionalSupportDuration
}

// postponeCampaign staggers the voters in the topology's order, which avoids split votes.
func (m *member) postponeCampaign(delay time.Duration) {
	stagger := tickInterval
	if m.group.isGlobal() {
		stagger = 4 * tickInterval
	}
	for _, voter := range m.group.placement.Voters {
		if voter == getNode(m.id) && m.manager.getEligibility(m.group) == eligible {
			break
		}
		if voter != m.group.Leader() {
			delay += stagger
		}
	}
	m.campaignAt = m.manager.now + delay
}

func (m *member) campaignIfDue() {
	now := m.manager.now
	if now < max(m.campaignAt, m.supportUntil) || !m.log.hasVoter(m.id) || m.isCatchingUp() || !m.mayParticipate() {
		return
	}
	if !m.canElect(m.log.getEnd()) {
		return
	}
	if m.log.requiredSequence > m.manager.writer.durableSequence {
		return // the previous campaign still waits for the disk
	}
	if !m.isClockAboveFloor() {
		return
	}
	m.restartElectionTimeout()
	m.preVoteEndsAt = now + m.getMaxRoundTrip()
	m.step(raftpb.Message{Type: raftpb.MsgForgetLeader})
	assertNoError(m.node.Campaign())
}

func (m *member) restartElectionTimeout() {
	// An election takes two round trips and two syncs.
	timeout := 2*(tickInterval+m.getMaxRoundTrip()+m.manager.writer.lastWriteDuration) + m.getElectionBackoff()
	m.campaignAt = m.manager.now + timeout + rand.N(timeout)
}

// detectLateVote selects the longest backoff if response grants a vote that this member no longer awaits.
// That voter is working but slow, and every shorter election timeout would cost another of its delays.
func (m *member) detectLateVote(response *raftMessage) {
	status := m.node.BasicStatus()
	if !response.Reject && status.RaftState == raft.StatePreCandidate && response.Term == status.Term {
		m.lateVoteTerm = response.Term
		m.restartElectionTimeout()
	}
}

// getElectionBackoff doubles with each term that has passed without a leader, so that an election
// ends even if a voter's disk is slow.
func (m *member) getElectionBackoff() time.Duration {
	failureCount := min(m.log.hardState.Term-m.lastLedTerm, maxElectionBackoffDoublings)
	if m.lateVoteTerm > m.lastLedTerm {
		failureCount = maxElectionBackoffDoublings
	}
	return heartbeatInterval<<failureCount - heartbeatInterval
}

func (m *member) handleTick(t tick) {
	m.saveCommitIndex()
	if m.leadership != nil {
		m.leadership.handleTick(t)
		return
	}
	if !m.mayParticipate() {
		m.requestDiskChecks(t)
	} else if t.crosses(logEndTimeout) {
		m.warnOfLongerCopy()
	}
	if t.isLate() && m.campaignAt > t.previous {
		// Heartbeats may be waiting in the socket, or the leader may share the starved machine.
		m.campaignAt = max(m.campaignAt, t.now)
		return
	}
	if request := m.withheldPreVote; request != nil && t.now >= m.supportUntil {
		m.withheldPreVote = nil
		m.receiveVoteRequest(request)
	}
	m.campaignIfDue()
	if t.now >= m.contactUntil && t.crosses(membershipProbeInterval) {
		m.sendMembershipProbes()
		m.refreshLogEnds()
	}
	if m.group.isGlobal() && t.crosses(memberLivenessTimeout) {
		// A new leader's first append, and its acknowledgement, would each wait for a handshake.
		for _, voter := range m.log.getVoters() {
			m.manager.config.Transport.Connect(getNode(voter), transport.Log)
		}
	}
}

// receiveHeartbeat supports the sender's lease.
func (m *member) receiveHeartbeat(heartbeat *raftMessage) {
	g := m.group
	m.processReady()
	isCurrent := heartbeat.Term >= m.log.hardState.Term
	if isCurrent && heartbeat.Commit > m.log.getLastIndex() {
		m.manager.abandonDisk("a leader holds acknowledgements of entries that are missing", getNode(heartbeat.From))
		return
	}
	m.step(heartbeat.Message)
	if !isCurrent {
		return
	}
	m.processReady()
	m.supportLeader()
	g.pendingClosed.Push(heartbeat.closed)
	m.send(&raftMessage{
		Message: raftpb.Message{
			Type: raftpb.MsgHeartbeatResp, From: m.id, To: heartbeat.From, Term: heartbeat.Term,
		},
		sentAt:        heartbeat.sentAt,
		eligibility:   m.getEligibility(),
		ceiling:       m.manager.ceilings.durable,
		requestsLease: m.updateLeaseRequest(),
	})
}

// receiveVoteRequest enforces S3: no vote while a supported lease may be live. The leader that asks for
// a planned transfer has released its lease permanently.
func (m *member) receiveVoteRequest(request *raftMessage) {
	if m.isRemoved {
		m.announceRemoval(getNode(request.From))
	}
	if m.manager.now < m.supportUntil && string(request.Context) != transferContext ||
		!m.canElect(logEnd{request.LogTerm, request.Index}) {
		// The candidate may have noticed the leader's failure first, and its next attempt is an election timeout away.
		if request.Type == raftpb.MsgPreVote && m.withheldPreVote == nil {
			m.withheldPreVote = &raftMessage{Message: request.Message}
		}
		return
	}
	if !m.isClockAboveFloor() && string(request.Context) != transferContext {
		return
	}
	if m.winsTieAgainst(request) {
		return
	}
	// A leader ignores both steps; it votes only after it has stepped down and cleared its lease.
	m.step(raftpb.Message{Type: raftpb.MsgForgetLeader})
	m.step(request.Message)
	if request.Type == raftpb.MsgVote && m.node.BasicStatus().Vote == request.From {
		m.postponeCampaign(m.getSupportDuration() + m.getMaxRoundTrip() + m.getElectionBackoff())
		if string(request.Context) == transferContext {
			m.transferTerm = request.Term
		}
	}
}

// winsTieAgainst reports whether request is a pre-vote that crossed this member's own, from an equal log
// and a higher id. Granting both would split the vote.
func (m *member) winsTieAgainst(request *raftMessage) bool {
	return request.Type == raftpb.MsgPreVote && m.manager.now <= m.preVoteEndsAt &&
		request.From > m.id && m.log.getEnd() == logEnd{request.LogTerm, request.Index}
}

func (m *member) receiveTransfer(request *raftMessage) {
	if request.Term == m.node.BasicStatus().Term && !m.isCatchingUp() {
		m.inheritedTerm, m.inheritedCeiling = request.Term+1, request.ceiling
		m.step(request.Message)
	}
}

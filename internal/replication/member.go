package replication

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/replication/shipping"
)

const maxInflightAppendCount = 4096

// member drives the Raft instance of a voter, a learner, or a replica that asks to become one.
type member struct {
	group      *Group
	manager    *Manager
	id         uint64
	log        *raftLog
	node       *raft.RawNode
	leadership *leadership // nil unless this member is the Raft leader

	verification
	lease heldLease
	// supportUntil is when the last lease that this member may have supported ends (S3).
	supportUntil time.Duration
	// supportedTerm is that of the last supported leader, and transferTerm the last that a planned transfer began.
	supportedTerm, transferTerm uint64
	leaderLossTimes             []time.Duration
	// withheldPreVote is answered when the support ends, unless a leader renews it.
	withheldPreVote *raftMessage
	// contactUntil is when the member stops counting on a leader to fill its entry cache.
	contactUntil time.Duration
	// hasBacklog makes it use another replica as well (catch_up.go).
	hasBacklog bool
	campaignAt time.Duration
	// preVoteEndsAt is one round trip after the start of the last campaign.
	preVoteEndsAt time.Duration
	// lateVoteTerm is the last term in which a vote arrived after the election timeout.
	lateVoteTerm uint64
	lastLedTerm  uint64 // the last term with a known leader, or the term at start
	// offeredBase is the base of the leader's log, if this member's log ends before it.
	offeredBase uint64
	// refusedCommitIndex is the leader's commit index in the last append for which the disk had no space.
	refusedCommitIndex uint64
	// previousCommitIndex was the commit index at the previous tick.
	previousCommitIndex uint64
	// compactionIndex was the committed index at the last periodic compaction.
	compactionIndex    uint64
	followersMatchedAt time.Duration // when no follower last lacked a flushed entry
	// The last membership change was applied at configurationAppliedAt; frame configurationSequence records that.
	configurationSequence  uint64
	configurationAppliedAt time.Duration
	// A member that has applied its own removal still votes, until handleMembershipProbe on another voter confirms it.
	isRemoved bool
	// inheritedCeiling is the predecessor's ceiling for a planned transfer into inheritedTerm.
	inheritedCeiling hlc.Timestamp
	inheritedTerm    uint64
}

func (g *Group) startMember(log *raftLog) {
	m := &member{group: g, manager: g.manager, id: log.member, log: log, lastLedTerm: log.hardState.Term}
	g.member = m
	g.mustRejoin = g.mustRejoin || !g.manager.isTopologyConfirmed
	m.logEnds, m.minVoterCount = map[clusterid.NodeID]logEnd{}, math.MaxInt
	m.copiedEnds, m.startedAt = map[clusterid.NodeID]logEnd{}, g.manager.now
	m.isNewIdentity = log.getLastIndex() == 0 && log.requiredSequence > 0
	m.isVerified = m.isNewIdentity
	m.contactUntil = g.manager.now + shipping.StallTimeout
	m.restartNode()
	m.processReady() // replays the committed membership changes
	m.scheduleFirstCampaign()
	g.markChanged()
}

// restartNode replaces the Raft instance by a follower with the same persistent state.
func (m *member) restartNode() { m.node = newRawNode(m.log, m.group.logger) }

func newRawNode(log *raftLog, logger *slog.Logger) *raft.RawNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID: log.member, Storage: log, Applied: log.committedIndex,
		// Only a leader is ticked, once per heartbeat. Elections follow the monotonic clock.
		HeartbeatTick: 1, ElectionTick: quorumCheckHeartbeats,
		PreVote: true, CheckQuorum: true, StepDownOnRemoval: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxBatchSize, MaxCommittedSizePerReady: math.MaxUint64,
		MaxInflightMsgs: maxInflightAppendCount, MaxInflightBytes: maxInflightAppendSize,
		Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)},
	})
	assertNoError(err)
	return node
}

// step ignores the errors of RawNode.Step: they report responses from removed members.
func (m *member) step(message raftpb.Message) {
	_ = m.node.Step(message)
	m.group.markChanged()
}

func isLogMessage(messageType raftpb.MessageType) bool {
	return messageType == raftpb.MsgApp || messageType == raftpb.MsgAppResp || messageType == raftpb.MsgSnap
}

func (m *member) receive(message *raftMessage) {
	if !m.mayParticipate() {
		if message.Type == raftpb.MsgHeartbeat {
			m.requestLogEnd(getNode(message.From))
		}
		return
	}
	switch message.Type {
	case raftpb.MsgApp:
		// The leader repeats a dropped append after the next heartbeat.
		if m.group.hasMemoryForEntries() && !m.manager.writer.isBacklogged() && m.hasSpaceForAppend(message) {
			m.step(message.Message)
		}
		m.updateBacklog(message)
		// Global appends travel on two connections, so they arrive while a lost packet delays the heartbeats.
		if m.group.isGlobal() && message.Term == m.log.hardState.Term {
			m.supportLeader()
		}
	case raftpb.MsgHeartbeat:
		m.receiveHeartbeat(message)
	case raftpb.MsgVote, raftpb.MsgPreVote:
		m.receiveVoteRequest(message)
	case raftpb.MsgTimeoutNow:
		m.receiveTransfer(message)
	case raftpb.MsgSnap:
		m.receiveBase(message)
	default:
		if m.leadership != nil {
			m.leadership.observeResponse(message)
		} else if message.Type == raftpb.MsgVoteResp {
			m.detectLateVote(message)
		}
		m.step(message.Message)
	}
}

// handleCommitNotice interrupts a pre-vote only for a membership change (announceRemoval). That needs no
// leader: a log that has a committed entry's index and term matches the committed log up to there.
func (m *member) handleCommitNotice(notice *commitNotice) {
	m.processReady()
	if term, err := m.log.Term(notice.index); err != nil || term != notice.term {
		return
	}
	if status := m.node.BasicStatus(); status.Term == notice.term && status.Lead != raft.None ||
		status.RaftState == raft.StatePreCandidate && m.log.hasUncommittedMembershipChange(notice.index) {
		// A heartbeat is the library's way to advance the commit index. Its response is not sent.
		m.step(raftpb.Message{Type: raftpb.MsgHeartbeat, From: status.Lead, Term: status.Term, Commit: notice.index})
	}
}

// receiveBase restarts the log at the base of the leader's log once the state machine's durable state
// covers it. The leader repeats the offer after each heartbeat.
func (m *member) receiveBase(message *raftMessage) {
	m.processReady()
	g, base := m.group, message.Snapshot.Metadata
	if term, err := m.log.Term(base.Index); message.Term != m.log.hardState.Term ||
		base.Index <= m.log.committedIndex || err == nil && term == base.Term {
		return
	}
	m.offeredBase = base.Index
	if g.entryCache.SkipEmptyEntries(g.durableIndex) < base.Index {
		return
	}
	state := m.log.getBaseRecord()
	state.base, state.stateIndex, state.hardState.Commit = base, min(g.durableIndex, base.Index), base.Index
	m.dropFollowerLease()
	m.log = m.manager.resetLog(state)
	m.restartNode()
}

// isCatchingUp reports whether the leader's appends cannot extend the entry cache.
func (m *member) isCatchingUp() bool {
	return m.log.committedIndex < max(m.offeredBase, 1) || m.group.entryCache.GetLastIndex() < m.log.base.Index
}

func (m *member) advance() {
	g := m.group
	m.processReady()
	if m.leadership != nil {
		m.leadership.advance()
		m.processReady()
	}
	entries := m.log.getCommittedAfter(g.entryCache.GetLastIndex())
	for l := m.leadership; l != nil && len(entries) > 0 && entries[len(entries)-1].Index > l.releasedIndex; {
		entries = entries[:len(entries)-1]
	}
	g.appendRaftEntries(entries)
}

func (g *Group) appendRaftEntries(entries []raftpb.Entry) {
	for _, entry := range entries {
		if entry.Type != raftpb.EntryNormal {
			entry.Data = nil
		}
		g.appendCommitted(entry.Data)
	}
}

func (m *member) processReady() {
	for m.node.HasReady() {
		messages := m.node.Ready().Messages
		// Local messages come last, but a vote request must find its term already queued for the disk.
		for i := range messages {
			switch message := &messages[i]; message.To {
			case raft.LocalAppendThread:
				m.appendToLog(message)
			case raft.LocalApplyThread:
				m.commitEntries(message)
			}
		}
		m.observeRole()
		for i := range messages {
			if !raft.IsLocalMsgTarget(messages[i].To) {
				m.routeMessage(&messages[i])
			}
		}
	}
}

// appendToLog updates the in-memory log at once, and defers the acknowledgements until the disk has it.
func (m *member) appendToLog(request *raftpb.Message) {
	previous := m.log.hardState
	state := raftpb.HardState{Term: request.Term, Vote: request.Vote, Commit: request.Commit}
	if !raft.IsEmptyHardState(state) {
		m.log.hardState = state
	}
	assertNoError(m.log.Append(request.Entries))
	m.publishFollowerLease()
	for i := range request.Entries {
		if entry := &request.Entries[i]; m.group.isGlobal() && entry.Type == raftpb.EntryNormal {
			m.manager.observeGlobalEntry(entry.Data) // The entry's frame then has a ceiling above it (S24).
		}
	}
	switch l := m.leadership; {
	case !raft.MustSync(m.log.hardState, previous, len(request.Entries)):
	case l != nil && l.term == m.log.hardState.Term && l.awaitsFollowerQuorum():
		m.manager.postponeEntries(m.log, request.Entries)
	default:
		m.manager.writeEntries(m.log, request.Entries)
	}
	for i := range request.Responses {
		if response := &request.Responses[i]; response.Type == raftpb.MsgStorageAppendResp {
			m.step(*response) // only tells Raft that it can read the entries from the log
		} else {
			m.deliverWhenDurable(response)
		}
	}
}

// commitEntries applies membership changes. The state machine gets its entries through the entry cache.
func (m *member) commitEntries(request *raftpb.Message) {
	for i := range request.Entries {
		entry := &request.Entries[i]
		m.log.committedIndex = entry.Index
		m.group.committedTerm = max(m.group.committedTerm, entry.Term)
		if entry.Type == raftpb.EntryConfChange {
			m.applyMembershipChange(entry)
		} else if l := m.leadership; l != nil && entry.Term == l.term {
			l.uncommittedSize -= len(entry.Data)
			m.recordLedTerm(l.term)
		}
	}
	for _, response := range request.Responses {
		m.step(response)
	}
}

// observeRole starts or ends the leadership to match the Raft instance.
func (m *member) observeRole() {
	g, status := m.group, m.node.BasicStatus()
	isLeader := status.RaftState == raft.StateLeader
	if l := m.leadership; l != nil && (!isLeader || l.term != status.Term) {
		g.logger.Info("stopped leading", "term", l.term)
		m.leadership = nil
		g.leaseExpiry.Store(0)
		g.leaderHint.Store(0)
		m.postponeCampaign(m.getSupportDuration())
	}
	if status.Lead != raft.None {
		m.lastLedTerm = status.Term
	}
	g.observeLeader(getNode(status.Lead), status.Term)
	if isLeader && m.leadership == nil {
		g.logger.Info("elected leader", "term", status.Term)
		m.startLeadership(status.Term)
	}
}

func (m *member) routeMessage(message *raftpb.Message) {
	switch message.Type {
	case raftpb.MsgVote:
		// A candidate that won before its term was durable could win the term again after a crash.
		m.deliverWhenDurable(message)
	case raftpb.MsgHeartbeatResp: // sent by receiveHeartbeat
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgTimeoutNow:
		if l := m.leadership; l != nil && l.term == message.Term {
			l.sendToFollower(message)
		}
	default:
		m.send(&raftMessage{Message: *message})
	}
}

func (m *member) deliverWhenDurable(message *raftpb.Message) {
	if w := &m.manager.writer; m.log.requiredSequence > w.durableSequence {
		w.deferred = append(w.deferred, deferredMessage{m.log.requiredSequence, m, *message})
	} else {
		m.deliver(message)
	}
}

func (m *member) deliver(message *raftpb.Message) {
	if message.To == m.id {
		m.step(*message)
	} else {
		m.send(&raftMessage{Message: *message})
	}
}

func (m *member) send(message *raftMessage) {
	dataSize := 0
	for i := range message.Entries {
		dataSize += len(message.Entries[i].Data)
	}
	m.manager.send(getNode(message.To), m.pickStream(message), m.group.id, message, dataSize)
}

// pickStream gives the global log two paths between regions. For an acknowledgement, that of the region's
// other voter is the second.
func (m *member) pickStream(message *raftMessage) streamKind {
	isOtherLocalNode := func(node clusterid.NodeID) bool { return node != getNode(m.id) && m.manager.isInLocalRegion(node) }
	switch {
	case !isLogMessage(message.Type):
		return controlStream
	case !m.group.isGlobal() || m.manager.isInLocalRegion(getNode(message.To)):
		return logStream
	case message.Type == raftpb.MsgAppResp && slices.ContainsFunc(m.group.placement.Voters, isOtherLocalNode):
		return logStream
	}
	return mirroredStream
}

// discardMember deletes the Raft state. The replica keeps its committed data, and joins under a new
// identity if the topology lists it as a voter.
func (g *Group) discardMember(reason string) {
	g.logger.Info("discarded the Raft state", "member", g.member.id, "reason", reason)
	if g.member.leadership != nil {
		g.leaseExpiry.Store(0)
		g.leaderHint.Store(0)
	}
	g.member.dropFollowerLease()
	g.member = nil
	g.manager.writer.addRecord(&discardRecord{g.id})
	g.markChanged()
}

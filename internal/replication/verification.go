package replication

import (
	"cmp"
	"slices"
	"time"

	"regionsql/internal/clusterid"
)

// This file decides when a member that was recovered from the disk may take part in Raft (S12). It needs the
// check results of rollback.go, and the ends of the other voters' logs: a voter that crashed may have forgotten this
// node's latest progress, but it still has the entries that they acknowledged together.

const (
	// diskCheckTimeout is the time since the start after which a member may do without some voters.
	diskCheckTimeout = 3 * time.Second
	// logEndTimeout bounds the wait for a voter that reported a longer log and is not elected.
	logEndTimeout = 10 * time.Second
)

// verification is a member's progress in checking its recovered state.
type verification struct {
	// Until isVerified is set, the member sends and receives no Raft message.
	isVerified    bool
	verifiedAt    time.Duration
	isNewIdentity bool // drawn by this process
	// logEnds holds the reports of the nodes that have accepted this node's disk.
	logEnds map[clusterid.NodeID]logEnd
	// reportedVoters merges the voters that those nodes named. minVoterCount is their smallest configuration.
	reportedVoters voterReport
	minVoterCount  int
	// leaderVoters is the configuration of a leader that has reported a complete log.
	leaderVoters []clusterid.NodeID
	// copiedEnds holds the reports of outside_copies.go, which are awaited from startedAt.
	copiedEnds map[clusterid.NodeID]logEnd
	startedAt  time.Duration
}

// logEnd identifies the last entry of a Raft log.
type logEnd struct{ term, index uint64 }

func (e logEnd) isBefore(other logEnd) bool {
	return cmp.Or(cmp.Compare(e.term, other.term), cmp.Compare(e.index, other.index)) < 0
}

// maybeProveDisk records that the disk has proved to be current in every group.
func (m *Manager) maybeProveDisk() {
	if m.verifiedProcess != 0 || !m.isTopologyConfirmed || len(m.unstartedLogs) > 0 {
		return
	}
	for _, g := range m.groups {
		if member := g.member; member != nil && (!member.isVerified || !member.canElect(member.log.getEnd())) {
			return
		}
	}
	m.verifiedProcess, m.unverifiedStarts = uint64(m.process), nil
	m.addDiskRecord()
}

func (m *member) requestLogEnd(node clusterid.NodeID) {
	m.group.sendControl(node, &logEndRequest{m.manager.listVerifiedProcesses()})
}

func (m *Manager) handleLogEndRequest(from *peer, group clusterid.GroupID, request *logEndRequest) {
	if refutesProof(from.getConfirmedProcess(), request.verifiedProcesses) {
		// The confirmation stays until the requester has given up its proof, since it may crash before that.
		m.send(from.id, controlStream, 0, &diskCheckResult{process: from.progress.process, isProofRefuted: true}, 0)
		return
	}
	if !m.confirmProcess(from) {
		return // The request is repeated.
	}
	log, reply := m.unstartedLogs[group], new(logEndReply)
	if g := m.groups[group]; g != nil && g.member != nil {
		log = g.member.log
		if l := g.getLeadership(); l != nil {
			// A quorum has answered a heartbeat that was sent after the requester's restart.
			reply.isComplete = l.getQuorumExpiry() > from.admittedAt+leaseDuration
		}
	}
	if log != nil {
		reply.logEnd, reply.voters = log.getEnd(), log.reportVoters()
		// A learner or a removed voter cannot be elected, so its uncommitted entries must not block an election.
		if m.unstartedLogs[group] == nil && !log.hasVoter(log.member) {
			reply.logEnd = reply.voters.committedEnd
		}
	} else if len(m.topology.Nodes) == 0 {
		return // The request is repeated after SetTopology, which may name voters that the requester does not know.
	}
	if placement := m.topology.Groups[group]; placement != nil {
		reply.voters.placementVersion, reply.voters.listedVoters = placement.Version, placement.Voters
	}
	m.send(from.id, controlStream, group, reply, 0)
}

func (m *member) handleLogEndReply(from *peer, reply *logEndReply) {
	if !from.hasAcceptedDisk {
		return
	}
	if m.isVerified {
		// The sender may have restarted, and lost entries that it had reported before it synced them.
		if reply.isBefore(m.logEnds[from.id]) {
			m.logEnds[from.id] = reply.logEnd
		}
		return
	}
	if m.isDiskUnverified() {
		m.reportedVoters.merge(reply.voters)
		m.minVoterCount = min(m.minVoterCount, len(reply.voters.committedVoters))
	}
	m.logEnds[from.id] = reply.logEnd
	if reply.isComplete {
		m.leaderVoters = reply.voters.committedVoters
	}
	if m.isConfirmedByLeader() {
		m.isVerified, m.verifiedAt = true, m.manager.now
	}
}

// isConfirmedByLeader reports whether a leader's complete log suffices. A suspect disk may be a copy whose original
// has a valid marker on another machine. So each quorum with that original needs a voter that has saved this process.
// A current disk may be that original, so it needs the answers of a quorum.
func (m *member) isConfirmedByLeader() bool {
	unresponsiveCount := len(slices.DeleteFunc(slices.Clone(m.leaderVoters), m.hasDiskCheckResult))
	voterCount := len(m.leaderVoters)
	if !slices.Contains(m.leaderVoters, getNode(m.id)) {
		voterCount++ // The member may be promoted.
	}
	if m.isDiskUnverified() {
		return voterCount >= 2*(unresponsiveCount+1)
	}
	return len(m.leaderVoters) > 0 && voterCount > 2*unresponsiveCount
}

func (m *member) hasDiskCheckResult(node clusterid.NodeID) bool {
	_, hasReported := m.logEnds[node]
	return hasReported || node == getNode(m.id)
}

// listVoterNodes returns the nodes whose check results count.
func (m *member) listVoterNodes() []clusterid.NodeID {
	own, placement := m.log.reportVoters(), m.group.placement
	newest := own
	// A log without a configuration may be a copy from before the member joined. Otherwise the member's own topology
	// only supersedes a reported one, so an only voter waits for no node that is about to join.
	if len(own.committedVoters) == 0 || len(m.reportedVoters.listedVoters) > 0 {
		newest.placementVersion, newest.listedVoters = placement.Version, placement.Voters
	}
	newest.merge(m.reportedVoters)
	nodes := slices.Concat(newest.committedVoters, newest.listedVoters)
	if len(newest.committedVoters) <= 2 {
		// This member and a removed voter were a quorum of the preceding configuration.
		nodes = append(nodes, own.committedVoters...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (m *member) requestDiskChecks(t tick) {
	unresponsiveNodes := slices.DeleteFunc(m.listVoterNodes(), m.hasDiskCheckResult)
	for _, node := range unresponsiveNodes {
		// A node outside this member's configuration is not asked by exchangeDiskChecks.
		m.manager.sendAcceptance(m.manager.getPeer(node))
		m.requestLogEnd(node)
	}
	m.requestCopiedEnds()
	switch {
	case !t.crosses(logEndTimeout):
	case m.awaitsStopRecord():
		m.group.logger.Warn("not voting until the global group has recorded this start")
	default:
		m.group.logger.Warn(
			"not voting until other nodes confirm that this disk is current; start them, or run "+
				"regionsql region recover if they are lost",
			"unresponsive_voters", unresponsiveNodes, "is_disk_suspect", m.isDiskUnverified())
	}
}

// refreshLogEnds asks the voters again whose logs keep this member from campaigning.
func (m *member) refreshLogEnds() {
	for node, reported := range m.logEnds {
		if m.log.getEnd().isBefore(reported) {
			m.requestLogEnd(node)
		}
	}
}

// mayParticipate reports whether the member may send and receive Raft messages.
func (m *member) mayParticipate() bool { return m.verifyDisk() && !m.awaitsStopRecord() }

// withholdsVote is the opposite of mayParticipate, as of its last call.
func (m *member) withholdsVote() bool { return !m.isVerified || m.awaitsStopRecord() }

// verifyDisk reports whether enough voters have checked the member's disk.
func (m *member) verifyDisk() bool {
	if m.isVerified {
		return true
	}
	voters, resultCount := m.listVoterNodes(), 0
	for _, node := range voters {
		if m.hasDiskCheckResult(node) {
			resultCount++
		}
	}
	m.verifiedAt = m.manager.now
	m.isVerified = m.manager.isNewDisk || resultCount == len(voters) ||
		2*resultCount > len(voters) && m.manager.now >= diskCheckTimeout &&
			m.toleratesUnresponsive(len(voters)-resultCount) && m.hasComparedWithCopies()
	return m.isVerified
}

// toleratesUnresponsive reports whether unresponsiveCount voters can be ignored. For a suspect disk, they and this
// member must not make a quorum, even after the removal of a voter that the others have not yet applied.
func (m *member) toleratesUnresponsive(unresponsiveCount int) bool {
	return !m.isDiskUnverified() || 2*(unresponsiveCount+1) < min(m.minVoterCount, len(m.log.getVoters()))
}

// canElect reports whether a log that ends at end has every entry that this member may have acknowledged and lost.
// Any member's log passes once it has caught up with a leader.
func (m *member) canElect(end logEnd) bool {
	for _, reported := range m.logEnds {
		if end.isBefore(reported) && (m.isDiskUnverified() || m.manager.now < m.verifiedAt+logEndTimeout) {
			return false
		}
	}
	return !m.lacksCopiedEntries(end)
}

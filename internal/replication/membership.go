package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/replication/shipping"
	"regionsql/internal/transport"
)

// CollectMembers returns the value of topology.Group.InitialMembers for a new group. Each identity
// names a voter's current disk, so a node that later loses its disk does not take itself for an initial
// voter. A minority of the voters may be unreachable; they join later.
func (m *Manager) CollectMembers(ctx context.Context, voters []clusterid.NodeID) ([]uint64, error) {
	members, failures := make([]uint64, len(voters)), make([]error, len(voters))
	var calls sync.WaitGroup
	for i, voter := range voters {
		calls.Go(func() {
			reply, err := m.config.Transport.Call(ctx, voter, transport.Control, protocol.MethodGetMemberID, nil)
			if err == nil && len(reply) != 8 {
				err = codec.ErrMalformed
			}
			if err != nil {
				members[i], failures[i] = makeMemberID(voter, 0), fmt.Errorf("node %d: %w", voter, err)
			} else {
				members[i] = binary.BigEndian.Uint64(reply)
			}
		})
	}
	calls.Wait()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if 2*len(failures) >= len(voters) {
		return nil, fmt.Errorf("no majority of the voters %v answered: %w", voters, errors.Join(failures...))
	}
	return members, nil
}

func (m *Manager) handleGetMemberID(request transport.Request) {
	m.lock()
	member := makeMemberID(m.config.Node, m.disk)
	m.mu.Unlock()
	request.Reply(binary.BigEndian.AppendUint64(nil, member))
}

// Bootstrap durably makes this node one of the initial voters of a group that has no InitialMembers.
// It is for the initialization of a cluster, before SetTopology, and must not be called on a node that
// has lost its disk since. It does nothing if the node has ever been a member of the group.
func (m *Manager) Bootstrap(group clusterid.GroupID, voters []clusterid.NodeID) error {
	if !slices.Contains(voters, m.config.Node) {
		return fmt.Errorf("node %d is not among the voters %v of group %d", m.config.Node, voters, group)
	}
	members := make([]uint64, len(voters))
	for i, voter := range voters {
		members[i] = makeMemberID(voter, 0)
	}
	if !m.lockIfRunning() {
		return ErrStopped
	}
	if !m.joinedGroups[group] {
		m.unstartedLogs[group] = m.createLog(group, makeMemberID(m.config.Node, 0), members)
	}
	return m.syncAndUnlock()
}

// createLog creates the state of a new member. The log of an initial voter starts after an empty,
// committed entry 1; that of a joining member, which has no initialVoters, is empty.
func (m *Manager) createLog(group clusterid.GroupID, member uint64, initialVoters []uint64) *raftLog {
	state := &baseRecord{group: group, member: member}
	if len(initialVoters) > 0 {
		state.base = raftpb.SnapshotMetadata{
			Index: 1, Term: 1, ConfState: raftpb.ConfState{Voters: slices.Clone(initialVoters)},
		}
		state.hardState = raftpb.HardState{Term: 1, Commit: 1}
	}
	m.joinedGroups[group] = true
	return m.resetLog(state)
}

// findMember returns the element of members that runs on node, or zero.
func findMember(members []uint64, node clusterid.NodeID) uint64 {
	for _, member := range members {
		if getNode(member) == node {
			return member
		}
	}
	return 0
}

// sendMembershipProbes asks to join, or whether this member has been removed.
func (m *member) sendMembershipProbes() {
	g, announcement := m.group, &membershipProbe{member: m.id}
	if m.log.hasMember(m.id) || m.isRemoved {
		announcement.includedAt = m.log.committedIndex
	} else if !g.isListedAsVoter(getNode(m.id)) {
		g.discardMember("no longer listed as a voter")
		return
	}
	for _, voter := range g.placement.Voters {
		g.sendControl(voter, announcement)
	}
	if leader := g.Leader(); leader != 0 && !g.isListedAsVoter(leader) {
		g.sendControl(leader, announcement)
	}
}

func (m *member) handleMembershipProbe(announcement *membershipProbe) {
	switch node := getNode(announcement.member); {
	case m.log.hasMember(announcement.member):
	case announcement.includedAt == 0:
		if m.leadership != nil {
			m.leadership.joinRequests[node] = announcement.member
		}
	case announcement.includedAt <= m.log.committedIndex && m.isConfigurationReplicated():
		m.group.sendControl(node, &removal{announcement.member})
	}
}

// announceRemoval tells a candidate that this member's removal has committed, so that it stops counting on
// this vote. A removed member with the longest log can neither grant that vote nor be elected.
func (m *member) announceRemoval(candidate clusterid.NodeID) {
	index := m.log.getConfigurationIndex()
	if term, err := m.log.Term(index); err == nil {
		m.group.sendControl(candidate, &commitNotice{index: index, term: term})
	}
}

// isConfigurationReplicated reports whether the commit of the last membership change is on this disk and,
// unless there is one voter, known to another. A voter that is unaware of it counts on the removed member's vote.
func (m *member) isConfigurationReplicated() bool {
	if m.configurationSequence > m.manager.writer.durableSequence {
		return false
	}
	if l := m.leadership; l != nil {
		return l.getQuorumExpiry() > m.configurationAppliedAt+leaseDuration // a quorum has answered a later heartbeat
	}
	return m.node.BasicStatus().Lead != raft.None
}

func (m *member) applyMembershipChange(entry *raftpb.Entry) {
	var change raftpb.ConfChange
	assertNoError(change.Unmarshal(entry.Data))
	m.log.configurations = append(m.log.configurations, raftpb.SnapshotMetadata{
		Index: entry.Index, ConfState: *m.node.ApplyConfChange(change),
	})
	// The commit index is otherwise saved only with the next entry, and it determines the configuration after a
	// restart.
	m.manager.writeEntries(m.log, nil)
	m.configurationSequence, m.configurationAppliedAt = m.log.requiredSequence, m.manager.now
	m.isRemoved = m.isRemoved || change.Type == raftpb.ConfChangeRemoveNode && change.NodeID == m.id
	if l := m.leadership; l != nil {
		m.group.logger.Info("changed the membership", "change", change.Type.String(),
			"member_node", getNode(change.NodeID))
		if change.Type == raftpb.ConfChangeRemoveNode {
			l.removeFollower(change.NodeID)
		}
		l.publishLease() // the lease needs a quorum of the new configuration
	}
}

// convergeMembership proposes the next single change towards the topology's voters.
func (l *leadership) convergeMembership() {
	m := l.member
	if m.log.committedIndex < l.membershipIndex {
		return
	}
	if changeType, member := l.chooseMembershipChange(); member != 0 &&
		m.node.ProposeConfChange(raftpb.ConfChange{Type: changeType, NodeID: member}) == nil {
		l.lastIndex++
		l.membershipIndex = l.lastIndex
	}
}

func (l *leadership) chooseMembershipChange() (changeType raftpb.ConfChangeType, member uint64) {
	g, configuration := l.group, l.member.log.getConfiguration()
	for _, voter := range configuration.Voters {
		if !l.isLive(voter) && l.hasLiveMember(configuration.Voters, getNode(voter)) {
			return raftpb.ConfChangeRemoveNode, voter // the node's new identity has been promoted
		}
	}
	for node, joiner := range l.joinRequests {
		members := slices.Concat(configuration.Voters, configuration.Learners)
		for _, current := range members {
			if getNode(current) == node && current != joiner && !l.isLive(current) && l.mayRemoveLostMember(current) {
				return raftpb.ConfChangeRemoveNode, current // the node has lost that identity's state (S12)
			}
		}
		delete(l.joinRequests, node)
		if !slices.Contains(members, joiner) && !l.hasLiveMember(members, node) && g.isListedAsVoter(node) {
			return raftpb.ConfChangeAddLearnerNode, joiner
		}
	}
	for _, learner := range configuration.Learners {
		if !g.isListedAsVoter(getNode(learner)) {
			return raftpb.ConfChangeRemoveNode, learner
		}
		if l.isCaughtUp(learner) {
			return raftpb.ConfChangeAddNode, learner
		}
	}
	return raftpb.ConfChangeRemoveNode, l.chooseSurplusVoter()
}

// hasIntendedQuorumSize reports whether a majority of voterCount voters is also one of the listed voters' count.
func (g *Group) hasIntendedQuorumSize(voterCount int) bool {
	return voterCount/2 >= len(g.placement.Voters)/2
}

// hasLiveMember reports whether a live element of members runs on node.
func (l *leadership) hasLiveMember(members []uint64, node clusterid.NodeID) bool {
	return slices.ContainsFunc(members, func(member uint64) bool { return getNode(member) == node && l.isLive(member) })
}

// mayRemoveLostMember reports whether the quorum keeps its size without member. If not, member stays until its
// node's new identity is a voter.
func (l *leadership) mayRemoveLostMember(member uint64) bool {
	g, voterCount := l.group, len(l.member.log.getVoters())
	return !l.member.log.hasVoter(member) || voterCount >= len(g.placement.Voters) ||
		g.hasIntendedQuorumSize(voterCount-1)
}

// awaitsRecoveredQuorum keeps the global group from committing on too few disks after a recovery, which restarts
// it with one voter (S21).
func (l *leadership) awaitsRecoveredQuorum() bool {
	g, voters := l.group, l.member.log.getVoters()
	canJoin := func(node clusterid.NodeID) bool {
		return findMember(voters, node) == 0 &&
			(g.manager.now < l.electedAt+recoveredVoterTimeout || g.manager.config.Transport.IsReachable(node))
	}
	return g.isGlobal() && g.manager.getFirstGlobalTerm() != 0 && !g.hasIntendedQuorumSize(len(voters)) &&
		slices.ContainsFunc(g.placement.Voters, canJoin)
}

// isLiveSincePlacementChange reports whether a member is live, and has answered a heartbeat that was sent after the
// listed voters last changed. A member counts as live for a while after its failure.
func (l *leadership) isLiveSincePlacementChange(id uint64) bool {
	return id == l.member.id || l.isLive(id) && l.getFollower(id).leaseExpiry > l.group.votersChangedAt+leaseDuration
}

// chooseSurplusVoter returns an unlisted voter whose removal leaves enough voters and a live quorum.
// An unlisted leader is removed by its successor.
func (l *leadership) chooseSurplusVoter() uint64 {
	g, voters := l.group, l.member.log.getVoters()
	if len(voters) <= len(g.placement.Voters) || g.manager.now < l.electedAt+stabilizationDelay {
		return 0
	}
	for _, candidate := range voters {
		if candidate == l.member.id || g.isListedAsVoter(getNode(candidate)) {
			continue
		}
		liveCount := 0
		for _, voter := range voters {
			if voter != candidate && l.isLiveSincePlacementChange(voter) {
				liveCount++
			}
		}
		if 2*liveCount > len(voters)-1 {
			return candidate
		}
	}
	return 0
}

// announceLeader tells the listed voters that are not members yet where to ask. The topology does not
// name a leader that is itself being replaced.
func (l *leadership) announceLeader() {
	g := l.group
	for _, node := range g.placement.Voters {
		if findMember(l.member.log.getVoters(), node) == 0 {
			header := shipping.Header{Leader: g.Leader(), LeaderTerm: l.term}
			g.publisher.Host.SendEntryBatch(node, g.id, shipping.EntryBatch{Header: header})
		}
	}
}

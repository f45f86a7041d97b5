package replication

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/clusterid"
)

// Health describes the faults that this node's replication knows of. The zero value is healthy.
type Health struct {
	// IsDiskStalled is set while a write to the log or to the store has taken over diskStallTimeout.
	IsDiskStalled bool
	// IsNetworkSlow is set while this node's network is much slower than that of its neighbours.
	IsNetworkSlow bool
	// Groups lists the groups that have a fault, in order.
	Groups []GroupHealth
}

// GroupHealth describes the faults of a group, as this node's replica sees them.
type GroupHealth struct {
	Group clusterid.GroupID
	// IsUnavailable is set while the replica neither leads with a quorum nor receives the group's log or a snapshot.
	IsUnavailable bool
	// WithholdsVote is set while the member waits for a check of its disk (S12), which AwaitedNodes have not answered.
	WithholdsVote bool
	AwaitedNodes  []clusterid.NodeID
	// IsRejoining is set while the group counts on a vote or a copy that this node has lost, and not yet regained.
	IsRejoining bool
	// MissingVoters lists the voters of the topology that are not live members. Only a leader knows them.
	// A follower lists itself while it is a lagging voter.
	MissingVoters []clusterid.NodeID
}

// GetHealth returns the faults of this node and of its groups. transport.Transport.GetStats has those of its links.
func (m *Manager) GetHealth() Health {
	m.lock()
	defer m.mu.Unlock()
	health := Health{IsDiskStalled: m.isDiskStalled, IsNetworkSlow: m.config.Transport.IsSlow(m.config.Node)}
	for _, id := range slices.Sorted(maps.Keys(m.topology.Groups)) {
		group := GroupHealth{Group: id}
		if g := m.groups[id]; g != nil {
			group = g.getHealth()
		}
		group.IsRejoining = m.isRejoining(id)
		if group.IsUnavailable || group.WithholdsVote || group.IsRejoining || len(group.MissingVoters) > 0 {
			health.Groups = append(health.Groups, group)
		}
	}
	return health
}

func (g *Group) getHealth() GroupHealth {
	health, now := GroupHealth{Group: g.id}, g.manager.now
	if l := g.getLeadership(); l != nil {
		health.IsUnavailable = now-memberLivenessTimeout >= max(l.getQuorumExpiry(), l.electedAt)
		for _, node := range g.placement.Voters {
			if voter := findMember(g.member.log.getVoters(), node); voter == 0 || !l.isLive(voter) {
				health.MissingVoters = append(health.MissingVoters, node)
			}
		}
		return health
	}
	hasLeader := g.member != nil && now < g.member.contactUntil
	hasSource := g.subscriber.HasWorkingSource() || g.isFedByWitness() || g.isApplyPaused() || g.isFetching
	health.IsUnavailable = !hasLeader && !hasSource && g.manager.isListed(g.placement)
	if m := g.member; m != nil && m.withholdsVote() {
		health.WithholdsVote = true
		health.AwaitedNodes = slices.DeleteFunc(m.listVoterNodes(), m.hasDiskCheckResult)
	}
	if m := g.member; m != nil && m.isLaggingVoter() {
		health.MissingVoters = []clusterid.NodeID{getNode(m.id)}
	}
	return health
}

// isRejoining also covers an outgoing voter, which the topology no longer lists, and which may have no replica.
func (m *Manager) isRejoining(id clusterid.GroupID) bool {
	g := m.groups[id]
	if g != nil && (g.isFenced || g.isCompleteVoter()) {
		return false
	}
	return m.now < m.lostMemberDeadlines[id] || g != nil && g.mustRejoin && g.isListedAsVoter(m.config.Node)
}

// isCompleteVoter reports whether this replica is in the Raft configuration, and needs no snapshot.
func (g *Group) isCompleteVoter() bool {
	return g.member != nil && g.member.log.hasVoter(g.member.id) && !g.member.isCatchingUp()
}

// detectLostMember notes a heartbeat for a Raft identity that this node neither has nor is about to create.
func (m *Manager) detectLostMember(group clusterid.GroupID, message *raftMessage) {
	if message.Type != raftpb.MsgHeartbeat || message.To == makeMemberID(m.config.Node, m.disk) {
		return
	}
	if g := m.groups[group]; g == nil || g.member == nil || g.member.id != message.To {
		m.lostMemberDeadlines[group] = m.now + memberLivenessTimeout
	}
}

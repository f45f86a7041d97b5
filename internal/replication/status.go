package replication

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

// Role is the part that a replica has in its group.
type Role string

// The roles. RoleLearner includes a replica that has asked to join.
const (
	RoleLeader      Role = "leader"
	RoleFollower    Role = "follower"
	RoleLearner     Role = "learner"
	RoleReadReplica Role = "read_replica"
)

// GroupStatus describes one replica on this node.
type GroupStatus struct {
	Group  clusterid.GroupID
	Role   Role
	Leader clusterid.NodeID
	Term   uint64
	// Voters is the Raft configuration as this replica knows it, sorted; nil on a read replica.
	Voters         []clusterid.NodeID
	CommittedIndex uint64
	AppliedIndex   uint64
	// DurableIndex is that of the checkpoint from which the replica would restart.
	DurableIndex uint64
	// NeedsSnapshot is set on a standby that has found its next entry nowhere, and has refused a snapshot (X3).
	NeedsSnapshot bool
	// Closed is the last value passed to StateMachine.AdvanceClosed; zero in the global group.
	Closed hlc.Timestamp
}

// GetGroup returns this node's replica of a group, or nil.
func (m *Manager) GetGroup(id clusterid.GroupID) *Group {
	m.lock()
	defer m.mu.Unlock()
	return m.groups[id]
}

// GetStatus describes this node's replicas, in the order of their groups.
func (m *Manager) GetStatus() []GroupStatus {
	m.lock()
	defer m.mu.Unlock()
	statuses := make([]GroupStatus, 0, len(m.groups))
	for _, g := range m.groups {
		statuses = append(statuses, g.getStatus())
	}
	slices.SortFunc(statuses, func(a, b GroupStatus) int { return cmp.Compare(a.Group, b.Group) })
	return statuses
}

func (g *Group) getStatus() GroupStatus {
	status := GroupStatus{
		Group: g.id, Role: RoleReadReplica, Leader: g.Leader(), Term: g.leaderTerm,
		CommittedIndex: g.entryCache.GetLastIndex(), AppliedIndex: g.appliedIndex, Closed: g.appliedClosed,
		DurableIndex: g.durableIndex, NeedsSnapshot: g.refusedAtIndex != 0 && g.refusedAtIndex == g.entryCache.GetLastIndex(),
	}
	switch m := g.member; {
	case m == nil:
		return status
	case g.getLeadership() != nil:
		status.Role = RoleLeader
	case m.log.hasVoter(m.id):
		status.Role = RoleFollower
	default:
		status.Role = RoleLearner
	}
	for _, voter := range g.member.log.getVoters() {
		status.Voters = append(status.Voters, getNode(voter))
	}
	slices.Sort(status.Voters)
	return status
}

// Drain transfers the leadership of every group that has another voter, and makes this node decline
// transfers and follower leases from now on. It returns once no such group is led here, and no leader would wait for
// a lease of this node. A global leader also stays until every gateway knows its successor: a commit that it refuses
// is sent again at once, whereas one that it leaves unanswered needs an abort record.
func (m *Manager) Drain(ctx context.Context) error {
	m.lock()
	m.isDraining = true
	var refusalDuration time.Duration
	if g := m.groups[clusterid.GlobalGroup]; g != nil && g.getLeadership() != nil {
		refusalDuration = transferRoundTrips * g.member.getMaxRoundTrip()
	}
	m.mu.Unlock()
	for {
		statuses := m.GetStatus()
		index := slices.IndexFunc(statuses, func(s GroupStatus) bool {
			return s.Role == RoleLeader && len(s.Voters) > 1
		})
		if index < 0 {
			_ = ctxtime.Sleep(ctx, refusalDuration) // The leaderships have moved, so the end of ctx is no failure.
			m.awaitFollowerLeases(ctx)
			return nil
		}
		if ctxtime.Sleep(ctx, tickInterval) != nil {
			return fmt.Errorf("transfer the leadership of group %d: %w", statuses[index].Group, ctx.Err())
		}
	}
}

// awaitFollowerLeases returns once this node's follower leases have expired, or ctx has ended.
func (m *Manager) awaitFollowerLeases(ctx context.Context) {
	for m.holdsFollowerLease() && ctxtime.Sleep(ctx, tickInterval) == nil {
	}
}

func (m *Manager) holdsFollowerLease() bool {
	m.lock()
	defer m.mu.Unlock()
	for _, g := range m.groups {
		if g.member != nil && g.member.isLeaseValid() {
			return true
		}
	}
	return false
}

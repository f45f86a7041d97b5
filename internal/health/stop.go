package health

import (
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/placement"
	"regionsql/internal/replication"
	"regionsql/internal/topology"
)

// CheckStoppable returns 55000 if a group would have no quorum without node.
func (m *Monitor) CheckStoppable(ctx context.Context, node kv.NodeID) error {
	diagnosis, reports := m.DiagnoseCluster(ctx), m.Placement.CollectReports(ctx)
	view := diagnosis.view
	for _, group := range view.ListGroups() {
		keepsVoting := func(voter kv.NodeID) bool {
			if voter == node || reports[voter] == nil || !diagnosis.canVote(voter, group.ID) {
				return false
			}
			role := reports[voter].FindReplica(group.ID).Role
			return role == replication.RoleLeader || role == replication.RoleFollower
		}
		// During a move the group needs a quorum of its present voters, and later one of the listed voters.
		for _, voters := range [][]kv.NodeID{findRaftVoters(reports, group.ID), group.Voters} {
			lostVoters := slices.DeleteFunc(slices.Clone(voters), keepsVoting)
			if slices.Contains(voters, node) && !hasQuorum(voters, lostVoters) {
				err := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
					"stopping node %d would leave %s without a quorum: of its %d voters it would lack %s",
					node, formatGroup(view, group), len(voters), formatNodes(view, lostVoters...))
				err.Hint = "Restore the other voters first, or use regionsql node drain --force."
				return err
			}
		}
	}
	return nil
}

// findRaftVoters returns the Raft configuration of the member of group that has applied the most entries.
func findRaftVoters(reports placement.Reports, group kv.GroupID) []kv.NodeID {
	var latest placement.ReplicaReport
	for _, report := range reports {
		replica := report.FindReplica(group)
		if len(replica.Voters) > 0 && replica.AppliedIndex >= latest.AppliedIndex {
			latest = replica
		}
	}
	return latest.Voters
}

// canVote is false for a drained node too, which still votes but is about to be stopped.
func (d Diagnosis) canVote(node kv.NodeID, group kv.GroupID) bool {
	if !d.hasAnswered(node) || d.view.Nodes[node].State == topology.Draining {
		return false
	}
	return !slices.ContainsFunc(d.byNode[node], func(problem Problem) bool {
		if problem.Kind == VoteWithheld {
			return problem.Group == group
		}
		return problem.Kind == DiskStalled || problem.Kind == Draining
	})
}

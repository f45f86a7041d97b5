package health

import (
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/replication"
	"regionsql/internal/topology"
)

// CheckStoppable returns 55000 if a group would have no quorum without node.
func (m *Monitor) CheckStoppable(ctx context.Context, node kv.NodeID) error {
	diagnosis, reports := m.DiagnoseCluster(ctx), m.Placement.CollectReports(ctx)
	view := diagnosis.view
	for _, group := range view.ListGroups() {
		lostVoters := slices.DeleteFunc(slices.Clone(group.Voters), func(voter kv.NodeID) bool {
			if voter == node || reports[voter] == nil || !diagnosis.canVote(voter, group.ID) {
				return false
			}
			role := reports[voter].FindReplica(group.ID).Role
			return role == replication.RoleLeader || role == replication.RoleFollower
		})
		if slices.Contains(group.Voters, node) && !hasQuorum(group, lostVoters) {
			err := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
				"stopping node %d would leave %s without a quorum: of its %d voters it would lack %s",
				node, formatGroup(view, group), len(group.Voters), formatNodes(view, lostVoters...))
			err.Hint = "Restore the other voters first, or use regionsql node drain --force."
			return err
		}
	}
	return nil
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

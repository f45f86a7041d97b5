package health

import (
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/placement"
	"regionsql/internal/replication"
	"regionsql/internal/topology"
)

// CheckStoppable returns 55000 if a group would have no quorum, or too few witnesses, without node.
func (m *Monitor) CheckStoppable(ctx context.Context, node clusterid.NodeID) error {
	diagnosis, reports := m.DiagnoseCluster(ctx), m.Placement.CollectReports(ctx)
	view := diagnosis.view
	for _, group := range view.ListGroups() {
		keepsVoting := func(voter clusterid.NodeID) bool {
			if voter == node || reports[voter] == nil || !diagnosis.canVote(voter, group.ID) {
				return false
			}
			role := reports[voter].FindReplica(group.ID).Role
			return role == replication.RoleLeader || role == replication.RoleFollower
		}
		// During a move the group needs a quorum of its present voters, and later one of the listed voters.
		for _, voters := range [][]clusterid.NodeID{findRaftVoters(reports, group.ID), group.Voters} {
			lostVoters := diagnosis.listLostVoters(voters, keepsVoting, node)
			isNeeded := slices.Contains(voters, node) ||
				hasQuorum(voters, diagnosis.listLostVoters(voters, keepsVoting, 0))
			if isNeeded && !hasQuorum(voters, lostVoters) {
				err := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
					"stopping node %d would leave %s without a quorum: of its %d voters it would lack %s",
					node, formatGroup(view, group), len(voters), formatNodes(view, lostVoters...))
				err.Hint = "Restore the other voters and their links first, or use regionsql node drain --force."
				return err
			}
		}
		lossCount := view.GetExportPolicy(group.Partition.Home).EnforcedLosses
		if view.LimitsFrontier(group) && countWitnessRegions(view, group, reports, 0) == lossCount &&
			countWitnessRegions(view, group, reports, node) < lossCount {
			err := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
				"stopping node %d would leave %s with witnesses in %d other regions, but its cross-region commits need %d",
				node, formatGroup(view, group), lossCount-1, lossCount)
			err.Hint = "Restore the other witnesses first, or use regionsql node drain --force."
			return err
		}
	}
	return nil
}

// countWitnessRegions returns the number of regions with a working witness of group that is neither stoppedNode nor
// drained.
func countWitnessRegions(
	view *topology.Topology, group *topology.Group, reports placement.Reports, stoppedNode clusterid.NodeID,
) int {
	regions := map[clusterid.RegionID]bool{}
	for _, id := range group.Witnesses {
		node := view.Nodes[id]
		if id != stoppedNode && node.State != topology.Draining && reports[id].FindWitness(group.ID).IsContiguous {
			regions[node.Region] = true
		}
	}
	return len(regions)
}

// listLostVoters returns the voters whose votes the best-connected one lacks once stoppedNode, unless 0,
// relays nothing.
func (d Diagnosis) listLostVoters(
	voters []clusterid.NodeID, keepsVoting func(clusterid.NodeID) bool, stoppedNode clusterid.NodeID,
) []clusterid.NodeID {
	fewest := voters
	for _, leader := range voters {
		lost := slices.DeleteFunc(slices.Clone(voters), func(voter clusterid.NodeID) bool {
			return keepsVoting(leader) && keepsVoting(voter) && d.hasPath(leader, voter, stoppedNode)
		})
		if len(lost) < len(fewest) {
			fewest = lost
		}
	}
	return fewest
}

// hasPath reports whether two nodes have a link, or a relay that is neither stoppedNode nor drained. As in the
// transport, the traffic of a region does not leave it.
func (d Diagnosis) hasPath(from, to, stoppedNode clusterid.NodeID) bool {
	region := d.view.Nodes[from].Region
	return d.hasLink(from, to) || slices.ContainsFunc(d.view.ListNodes(), func(relay *topology.Node) bool {
		return relay.ID != stoppedNode && d.hasAnswered(relay.ID) && relay.State != topology.Draining &&
			(relay.Region == region || d.view.Nodes[to].Region != region) &&
			d.hasLink(from, relay.ID) && d.hasLink(relay.ID, to)
	})
}

// hasLink is true unless one of two nodes reports that it has no direct link to the other.
func (d Diagnosis) hasLink(first, second clusterid.NodeID) bool {
	reportsFailure := func(node, peer clusterid.NodeID) bool {
		return slices.ContainsFunc(d.byNode[node], func(problem Problem) bool {
			return (problem.Kind == LinkDown || problem.Kind == NodeUnreachable) && slices.Contains(problem.Nodes, peer)
		})
	}
	return first == second || !reportsFailure(first, second) && !reportsFailure(second, first)
}

// findRaftVoters returns the Raft configuration of the member of group that has applied the most entries.
func findRaftVoters(reports placement.Reports, group clusterid.GroupID) []clusterid.NodeID {
	var latest placement.ReplicaReport
	for _, report := range reports {
		replica := report.FindReplica(group)
		if len(replica.Voters) > 0 && replica.AppliedIndex >= latest.AppliedIndex {
			latest = replica
		}
	}
	return latest.Voters
}

// canVote is false for a drained node too, which still votes but is about to be stopped. A node with an expired
// certificate cannot open the connections that a new leader needs.
func (d Diagnosis) canVote(node clusterid.NodeID, group clusterid.GroupID) bool {
	if !d.hasAnswered(node) || d.view.Nodes[node].State == topology.Draining {
		return false
	}
	return !slices.ContainsFunc(d.byNode[node], func(problem Problem) bool {
		if problem.Kind == VoteWithheld || problem.isLagOf(node) {
			return problem.Group == group
		}
		return problem.Kind == DiskStalled || problem.Kind == Draining || problem.Kind == CertificateExpired
	})
}

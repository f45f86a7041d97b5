package placement

import (
	"context"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/placement/placementpb"
	"regionsql/internal/replication"
	"regionsql/internal/topology"
)

// A read replica of a group without a quorum may be the group's last copy, so placement leaves it alone (S20).

// maxActiveClosedLag bounds the lag of a replica whose group has a leader with a quorum.
const maxActiveClosedLag = 3 * time.Second

// findStalledGroups returns the groups of other regions that are not known to have a quorum.
func (c *coordinator) findStalledGroups(
	ctx context.Context, view *topology.Topology, reports Reports, dead map[clusterid.NodeID]bool,
) map[clusterid.GroupID]bool {
	stalled := map[clusterid.GroupID]bool{}
	for _, group := range view.ListGroups() {
		if !hasVotersIn(group, c.Host.Region) {
			stalled[group.ID] = true
		}
	}
	reports.deleteActiveGroups(stalled)
	// A replica that needs a replacement may be the only one of this region.
	needsReplacement := func(node clusterid.NodeID) bool {
		return dead[node] || view.Nodes[node].Region == c.Host.Region && view.Nodes[node].IsLeaving()
	}
	var voters []*topology.Node
	for id := range stalled {
		if group := view.Groups[id]; slices.ContainsFunc(group.ReadReplicas, needsReplacement) {
			for _, voter := range group.Voters {
				if c.Host.Transport.IsReachable(voter) && !slices.Contains(voters, view.Nodes[voter]) {
					voters = append(voters, view.Nodes[voter])
				}
			}
		}
	}
	c.pollNodes(ctx, voters, &placementpb.ReportRequest{}).deleteActiveGroups(stalled)
	return stalled
}

func (r ReplicaReport) isCurrent() bool { return r.HasClosed && r.ClosedLag < maxActiveClosedLag }

func (r Reports) deleteActiveGroups(groups map[clusterid.GroupID]bool) {
	for _, report := range r {
		for _, replica := range report.Replicas {
			if replica.isCurrent() {
				delete(groups, replica.Group)
			}
		}
	}
}

// hasForeignData reports whether node has a replica or a witness log of another region's group. It keeps one that is no
// longer listed for as long as a recovery may need it.
func (p *planner) hasForeignData(node clusterid.NodeID) bool {
	report := p.reports[node]
	isForeign := func(replica ReplicaReport) bool {
		return replica.Group != clusterid.GlobalGroup && replica.Role == replication.RoleReadReplica
	}
	return report != nil && (len(report.Witnesses) > 0 || slices.ContainsFunc(report.Replicas, isForeign))
}

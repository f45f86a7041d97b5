package placement

import (
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/placement/placementpb"
	"regionsql/internal/topology"
)

// AddRegion lets nodes join the region name. It does nothing if that exists.
func (c *Controller) AddRegion(ctx context.Context, name string) error {
	if err := topology.ValidateLocalityName(name); err != nil {
		return pgerror.New(pgerrcode.InvalidParameterValue, "%v", err)
	}
	return c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
		if slices.Contains(view.ListRegions(), view.FindRegion(name)) {
			return nil, nil
		}
		if len(view.Regions) == topology.MaxRegionCount {
			return nil, pgerror.New(pgerrcode.ProgramLimitExceeded,
				"a cluster can have %d regions, dropped ones included", topology.MaxRegionCount)
		}
		return []topology.Record{&topology.Region{ID: clusterid.RegionID(len(view.Regions) + 1), Version: 1, Name: name}}, nil
	})
}

// CountRequiredNodes returns the number of nodes from which a new region accepts rows.
func CountRequiredNodes(view *topology.Topology) int {
	return min(view.VoterCount, len(view.ListRegionNodes(clusterid.PrimaryRegion)))
}

// IsRegionServing reports whether a majority of region's required nodes has copied the global tables, and every group
// that is homed there has a leader.
func (c *Controller) IsRegionServing(ctx context.Context, region clusterid.RegionID) bool {
	view, currentCount := c.Registry.Get(), 0
	reports := c.pollNodes(ctx, view.ListRegionNodes(region), &placementpb.ReportRequest{})
	for _, report := range reports {
		if report.FindReplica(clusterid.GlobalGroup).isCurrent() {
			currentCount++
		}
	}
	lacksLeader := func(group *topology.Group) bool {
		return group.Partition.Home == region && reports.FindLeader(group.ID) == 0
	}
	return 2*currentCount > CountRequiredNodes(view) && !slices.ContainsFunc(view.ListGroups(), lacksLeader)
}

// DropRegion retires the groups of region, which the schema no longer uses, and decommissions its nodes.
// It is idempotent. wasNeverOpened says that no transaction has used those groups, so they need no leaders.
func (c *Controller) DropRegion(ctx context.Context, region clusterid.RegionID, wasNeverOpened bool) error {
	vacate := func(state topology.NodeState) error {
		reports := c.CollectReports(ctx)
		return c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
			return planRegionRemoval(view, region, state, reports), nil
		})
	}
	// A participant of a direct commit of release 0.3.0 aborts if the groups that know its outcome have retired (S14).
	for !wasNeverOpened && c.mayHaveNeededOutcomes(ctx, region) || c.mayHaveLastCopy(ctx, region) {
		if err := ctxtime.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	if err := vacate(topology.Decommissioning); err != nil {
		return err
	}
	// A decommissioned node exits, so no group may count on its vote or its copies any more.
	for c.mayHaveGlobalVoter(ctx, region) || c.hasExportedData(ctx, region) {
		if err := ctxtime.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return vacate(topology.Decommissioned)
}

func (c *Controller) mayHaveNeededOutcomes(ctx context.Context, region clusterid.RegionID) bool {
	view := c.Registry.Get()
	reports := c.pollNodes(ctx, view.ListRegionNodes(region), &placementpb.ReportRequest{CountsOutcomes: true})
	return slices.ContainsFunc(view.ListGroups(), func(group *topology.Group) bool {
		leader := reports.FindLeader(group.ID)
		return group.Partition.Home == region && (leader == 0 || reports[leader].FindReplica(group.ID).PendingCount > 0)
	})
}

// mayHaveLastCopy reports whether region has a read replica of a group without a leader (S20).
func (c *Controller) mayHaveLastCopy(ctx context.Context, region clusterid.RegionID) bool {
	view, reports := c.Registry.Get(), c.CollectReports(ctx)
	return slices.ContainsFunc(view.ListGroups(), func(group *topology.Group) bool {
		return !hasVotersIn(group, region) && len(listRegionReplicas(view, group, region)) > 0 &&
			reports.FindLeader(group.ID) == 0
	})
}

func (c *Controller) mayHaveGlobalVoter(ctx context.Context, region clusterid.RegionID) bool {
	reports := c.CollectReports(ctx)
	leader := reports.FindLeader(clusterid.GlobalGroup)
	isInRegion := func(voter clusterid.NodeID) bool { return c.Registry.Get().Nodes[voter].Region == region }
	return leader == 0 || slices.ContainsFunc(reports[leader].FindReplica(clusterid.GlobalGroup).Voters, isInRegion)
}

// hasExportedData reports whether a node of region is a standby or a witness, or retains a log that a recovery may need.
func (c *Controller) hasExportedData(ctx context.Context, region clusterid.RegionID) bool {
	view, reports := c.Registry.Get(), c.CollectReports(ctx)
	nodes := view.ListRegionNodes(region)
	return slices.ContainsFunc(view.ListGroups(), func(group *topology.Group) bool {
		return slices.ContainsFunc(nodes, func(node *topology.Node) bool {
			return group.IsExportedTo(node.ID) || reports.isRetainedLogNeeded(view, group, node.ID)
		})
	})
}

// isRetainedLogNeeded reports whether node, which is no witness of group any more, has a log that too few of the
// witnesses contain. The node deletes that log only seconds later, once the standbys' checkpoints have passed it.
func (r Reports) isRetainedLogNeeded(view *topology.Topology, group *topology.Group, node clusterid.NodeID) bool {
	retained, regions := r[node].FindWitness(group.ID), map[clusterid.RegionID]bool{}
	for _, witness := range group.Witnesses {
		log := r[witness].FindWitness(group.ID)
		if retained.IsContiguous && log.IsContiguous && log.FirstIndex <= retained.FirstIndex && log.Closed >= retained.Closed {
			regions[view.Nodes[witness].Region] = true
		}
	}
	requiredCount := max(1, view.GetExportPolicy(group.Partition.Home).EnforcedLosses)
	return retained.Group != 0 && len(group.Standbys) > 0 && len(regions) < requiredCount
}

// planRegionRemoval returns the records that leave region without voters and read replicas, and its nodes in state.
// Nodes with reports replace its global voters in the same change, so that Raft promotes them before it removes any.
func planRegionRemoval(
	view *topology.Topology, region clusterid.RegionID, state topology.NodeState, reports Reports,
) []topology.Record {
	dropped := view.EditRegion(region)
	dropped.IsDropped = true
	records := []topology.Record{dropped}
	for _, node := range view.ListRegionNodes(region) {
		edited := node.Edit()
		edited.State = state
		records = append(records, edited)
	}
	for id, partition := range view.Partitions {
		if id.Home == region {
			records = append(records, &topology.Partition{ID: id, Version: partition.Version + 1})
		}
	}
	isInRegion := func(node clusterid.NodeID) bool { return view.Nodes[node].Region == region }
	for _, group := range view.ListGroups() {
		if group.Partition.Home == region {
			records = append(records, retireGroup(group))
		} else if len(listRegionReplicas(view, group, region)) > 0 {
			edited := group.Edit()
			replicas := getReplicaList(edited, region)
			*replicas = slices.DeleteFunc(*replicas, isInRegion)
			if group.ID == clusterid.GlobalGroup {
				hasAnswered := func(node clusterid.NodeID) bool { return reports[node] != nil }
				a := allocator{view: view.Merge(records...), isLive: hasAnswered, reports: reports}
				a.fillAllRegions(edited)
				// A drained node votes, so it is the last resort.
				a.view = activateDrainedNodes(a.view)
				a.fillAllRegions(edited)
			}
			records = append(records, edited)
		}
	}
	return records
}

// activateDrainedNodes returns a copy of view in which the drained nodes are candidates for new replicas.
func activateDrainedNodes(view *topology.Topology) *topology.Topology {
	for _, node := range view.ListNodes() {
		if node.State == topology.Draining {
			edited := node.Edit()
			edited.State = topology.Active
			view = view.Merge(edited)
		}
	}
	return view
}

package placement

import (
	"context"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/placement/placementpb"
	"regionsql/internal/topology"
)

// ExportSettings changes the settings of a topology.ExportPolicy. A zero field leaves its setting as it is.
type ExportSettings struct {
	// Export is topology.ExportReplicated or topology.ExportAll.
	Export          string
	ToleratedLosses *int
}

func (s ExportSettings) applyTo(policy *topology.ExportPolicy, view *topology.Topology) (err error) {
	if s.Export != "" {
		if policy.ExportsAll, err = topology.ParseExportSetting(s.Export); err != nil {
			return err
		}
	}
	if s.ToleratedLosses == nil {
		return nil
	}
	policy.ToleratedLosses = *s.ToleratedLosses
	policy.EnforcedLosses = min(policy.EnforcedLosses, policy.ToleratedLosses)
	return view.ValidateToleratedLosses(policy.Region, policy.ToleratedLosses)
}

// AddInitialExportPolicies returns the topology of a new cluster with settings in every region. No region has a group
// yet, so each enforces its losses from the start.
func AddInitialExportPolicies(view *topology.Topology, settings ExportSettings) (*topology.Topology, error) {
	for _, region := range view.ListRegions() {
		policy := view.GetExportPolicy(region)
		if err := settings.applyTo(&policy, view); err != nil {
			return nil, err
		}
		policy.EnforcedLosses = min(policy.ToleratedLosses, view.GetMaxLosses(region))
		view = view.Merge(&policy)
	}
	return view, nil
}

// SetExportPolicy changes the settings of region. A lower setting takes effect at once, also while the region's frontier
// is stalled. A higher one does once the groups have their witnesses and standbys.
func (c *Controller) SetExportPolicy(ctx context.Context, region clusterid.RegionID, settings ExportSettings) error {
	return c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
		policy := view.EditExportPolicy(region)
		if err := settings.applyTo(policy, view); err != nil {
			return nil, pgerror.New(pgerrcode.InvalidParameterValue, "%v", err)
		}
		if policy.ExportsAll || !view.GetExportPolicy(region).ExportsAll {
			return []topology.Record{policy}, nil
		}
		p := newPlanner(view, region, c.Policy, c.pollNodes(ctx, view.ListRegionNodes(region), &placementpb.ReportRequest{}))
		p.addChange(policy)
		err := p.excludeGroups()
		return p.listRecords(), err
	})
}

// excludeGroups removes the witnesses and standbys of the region's excluded groups.
func (p *planner) excludeGroups() error {
	for _, group := range p.listHomeGroups() {
		if !p.view.IsExcluded(group.Partition) {
			continue
		}
		if p.reports.FindLeader(group.ID) == 0 || p.view.IsFenced(group.ID) {
			err := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
				"export = %s would delete what may be the last copies of group %d, which has no leader",
				topology.ExportReplicated, group.ID)
			err.Hint = "Start the region's nodes, or recover the region first."
			return err
		}
		edited := group.Edit()
		clearExport(edited)
		p.addChange(edited)
	}
	return nil
}

// editExportPolicy returns the next version of the policy of region, which is the same one throughout a plan.
func (p *planner) editExportPolicy(region clusterid.RegionID) *topology.ExportPolicy {
	next := p.view.EditExportPolicy(region)
	if !p.isChanged(next) {
		p.addChange(next)
	}
	return p.changes[string(next.GetKey())].(*topology.ExportPolicy)
}

// planEnforcedLosses moves the region's EnforcedLosses towards its target. It rises only as far as every included group
// tolerates, and no fault lowers it.
func (p *planner) planEnforcedLosses() {
	enforced, target := p.view.GetExportPolicy(p.region).EnforcedLosses, p.view.GetTargetLosses(p.region)
	next := min(target, max(enforced, p.reports.CountToleratedLosses(p.view, p.region)))
	if next != enforced {
		p.editExportPolicy(p.region).EnforcedLosses = next
		p.addReason("global commits wait for witnesses in %d regions instead of %d", next, enforced)
	}
}

// CountToleratedLosses returns the lowest ReplicaReport.ToleratedLosses of the groups that region includes, or
// topology.MaxToleratedLosses if there is none. A group that does not limit the frontier, or has no leader, tolerates none.
func (r Reports) CountToleratedLosses(view *topology.Topology, region clusterid.RegionID) int {
	lossCount := topology.MaxToleratedLosses
	for _, group := range view.ListGroups() {
		if group.Partition.Home != region || view.IsExcluded(group.Partition) {
			continue
		}
		if !view.LimitsFrontier(group) {
			return 0
		}
		lossCount = min(lossCount, r[r.FindLeader(group.ID)].FindReplica(group.ID).ToleratedLosses)
	}
	return lossCount
}

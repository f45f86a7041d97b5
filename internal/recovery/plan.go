package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/placement"
	"regionsql/internal/topology"
)

// maxCurrentCopyLag exceeds what a read replica loses in a restart.
const maxCurrentCopyLag = protocol.FlushDelay + 2*time.Second

// RegionPlan is what the recovery of a region keeps. It has no Sources if every group has its quorum.
type RegionPlan struct {
	Region clusterid.RegionID
	// IsWholeRegion is set if the recovery replaces every group that the region had at its loss.
	IsWholeRegion bool
	// Timestamp is T, or hlc.MaxTimestamp if no group is exported. With IsWholeRegion and without Refusals, the exported
	// groups keep the local commits through it, and later ones only from a surviving voter.
	Timestamp hlc.Timestamp
	Sources   map[clusterid.GroupID]Source
	// Refusals says why the transactions of the exported groups cannot be kept whole.
	Refusals []string
	// PartialCommits may lack those that the groups have forgotten.
	PartialCommits []PartialCommit
	// ZeroLossDoubt says why a commit with commit_durability = 'region' may be lost. It is empty if none is.
	ZeroLossDoubt string

	// Entries assigns the routing keys of the lost groups to those groups, and Parts subdivides them.
	Entries          []topology.DirectoryEntry
	Parts            []Part
	UnreachableNodes []clusterid.NodeID
	// HasUnreachableVoters is set if the groups may have newer copies, or even their quorums, out of reach.
	HasUnreachableVoters bool
	// PreconditionError, unless nil, keeps the plan from being carried out.
	PreconditionError error
	// OtherRegions has the plans, without Entries and Parts, of the other regions with lost groups.
	OtherRegions []*RegionPlan
	// HasUnexportedRows is set if RecoverRegion has stopped waiting for an export that the region does not enforce.
	HasUnexportedRows bool

	groups []clusterid.GroupID
	// survivingGroups are the other groups of the region that had a leader.
	survivingGroups []clusterid.GroupID
	nodes           nodeStates
	// view and required are those from which Timestamp was chosen.
	view     *topology.Topology
	required hlc.Timestamp
	// commits has the pending local attempts that commit.
	commits regional.Outcomes
}

// listGroups returns the groups of region for which view.IsFenced equals isFenced.
func listGroups(view *topology.Topology, region clusterid.RegionID, isFenced bool) (groups []clusterid.GroupID) {
	for _, group := range view.ListGroups() {
		if group.Partition.Home == region && view.IsFenced(group.ID) == isFenced {
			groups = append(groups, group.ID)
		}
	}
	return groups
}

// PlanRegion changes nothing. If a group of region is lost, isWholeRegion includes the others.
func (s *Service) PlanRegion(ctx context.Context, region clusterid.RegionID, isWholeRegion bool) (*RegionPlan, error) {
	var unfenced []clusterid.GroupID
	for _, home := range s.Registry.Get().ListRegions() {
		unfenced = append(unfenced, listGroups(s.Registry.Get(), home, false)...)
	}
	nodes, leaderless, err := s.collectStatesUntilLed(ctx, unfenced)
	if err != nil {
		return nil, err
	}
	plan := s.planSources(region, nodes, leaderless, isWholeRegion)
	if len(plan.groups) == 0 {
		return plan, nil
	}
	for _, home := range s.Registry.Get().ListRegions() {
		if other := s.planSources(home, nodes, leaderless, false); home != region && len(other.groups) > 0 {
			plan.OtherRegions = append(plan.OtherRegions, other)
		}
	}
	return plan, s.completePlan(ctx, plan, false)
}

func (s *Service) getExportState(region clusterid.RegionID) exportState {
	return newExportState(s.Host.GetExports(), s.Registry.Get(), region)
}

func (s *Service) planSources(region clusterid.RegionID, nodes nodeStates, leaderless []clusterid.GroupID, isWholeRegion bool) *RegionPlan {
	export := s.getExportState(region)
	view := export.view
	plan := &RegionPlan{Region: region, nodes: nodes, UnreachableNodes: s.listAbsent(nodes)}
	all := placement.AddMovePartners(view, append(listGroups(view, region, false), listGroups(view, region, true)...))
	plan.groups = placement.AddMovePartners(view, slices.DeleteFunc(slices.Clone(all), func(group clusterid.GroupID) bool {
		return !slices.Contains(leaderless, group) && !view.IsFenced(group)
	}))
	if isWholeRegion && len(plan.groups) > 0 || export.isDestroyed {
		plan.groups = all
	}
	plan.chooseSources(export)
	return plan
}

// chooseSources follows a change of p.groups or p.nodes.
func (p *RegionPlan) chooseSources(export exportState) {
	p.survivingGroups = slices.DeleteFunc(placement.AddMovePartners(export.view, listGroups(export.view, p.Region, false)),
		func(group clusterid.GroupID) bool { return slices.Contains(p.groups, group) })
	p.IsWholeRegion = !p.hasEarlierSurvivor(export)
	p.view, p.required = export.view, export.Required
	p.chooseTimestamp(export)
}

// hasEarlierSurvivor reports whether a surviving group may have had writes before the logs of the lost ones ended.
// The replacement nodes of a destroyed region can already run new groups.
func (p *RegionPlan) hasEarlierSurvivor(export exportState) bool {
	lostAt := export.Frontier
	for _, group := range p.groups {
		lostAt = max(lostAt, p.nodes.findLongestSource(export.view.Groups[group]).CompleteThrough)
	}
	return slices.ContainsFunc(p.survivingGroups, func(group clusterid.GroupID) bool {
		return max(export.emptyThrough[group], export.createdAt[group]) <= lostAt
	})
}

// completePlan adds what depends on the attempts and spans of the sources. It changes no replica.
func (s *Service) completePlan(ctx context.Context, plan *RegionPlan, isFinal bool) error {
	view := s.Registry.Get()
	if err := s.preferSurvivingVoters(ctx, plan); err != nil {
		return err
	}
	sources, known, err := s.describeSources(ctx, plan)
	if err != nil {
		return err
	}
	plan.commits = sources.decideCommits(known)
	// Before the fence, an attempt without an answer is predicted to abort.
	if err := s.addPreparedCommits(ctx, plan, sources); err != nil && isFinal {
		return err
	}
	plan.refusePartialCommits(view, sources, known)
	for group, source := range plan.Sources {
		source.CompleteThrough = sources.getCompleteThrough(group, plan.commits)
		plan.Sources[group] = source
		plan.HasUnreachableVoters = plan.HasUnreachableVoters || slices.ContainsFunc(view.Groups[group].Voters, plan.isUnreachable)
	}
	plan.assignParts(view, sources)
	plan.ZeroLossDoubt = plan.findZeroLossDoubt(s.getExportState(plan.Region))
	plan.PreconditionError = s.checkPreconditions(view, plan)
	return nil
}

// preferSurvivingVoters keeps the commits above T too, if a voter has survived and the longest logs have each one whole.
func (s *Service) preferSurvivingVoters(ctx context.Context, plan *RegionPlan) error {
	export, extended, hasVoter := s.getExportState(plan.Region), *plan, false
	extended.Sources = maps.Clone(plan.Sources)
	for group, source := range plan.Sources {
		if source.isExact() && export.view.Groups[group].ExportState == topology.Exported {
			extended.Sources[group] = plan.nodes.findLongestSource(export.view.Groups[group])
			hasVoter = hasVoter || extended.Sources[group].Kind == Voter
			extended.limitTimestamp(export, group, extended.Sources[group].CompleteThrough, plan.Timestamp)
			extended.checkEarlyWatermark(export, group)
		}
	}
	if !hasVoter || export.isDestroyed {
		return nil
	}
	sources, known, err := s.describeSources(ctx, &extended)
	if extended.refusePartialCommits(export.view, sources, known); err == nil && len(extended.Refusals) == 0 {
		plan.Sources = extended.Sources
	}
	return err
}

// refusePartialCommits omits the lost groups that are not exported. The caller refuses those by their tables.
func (p *RegionPlan) refusePartialCommits(view *topology.Topology, sources sourceSet, known attemptSummaries) {
	isUnexported := func(group clusterid.GroupID) bool {
		return !sources.isSurviving(group) && view.Groups[group].ExportState == topology.Unexported
	}
	isExported := func(commit PartialCommit) bool { return !slices.ContainsFunc(commit.Participants, isUnexported) }
	p.PartialCommits = sources.findPartialCommits(known)
	if slices.ContainsFunc(p.PartialCommits, isExported) {
		p.addRefusal("the log of a lost group lacks commits that another group has applied")
	}
	for _, partition := range view.Partitions {
		for _, entry := range partition.Entries {
			if !isUnexported(entry.Group) && sources.lacksMovedCommits(entry) {
				p.addRefusal("the log of group %d ends before a move whose target may have parts of later commits", entry.Group)
			}
		}
	}
}

func (p *RegionPlan) isUnreachable(node clusterid.NodeID) bool {
	return slices.Contains(p.UnreachableNodes, node)
}

// requireReachable returns an error if one of nodes is unreachable, and so may have a newer copy of group than source.
func (p *RegionPlan) requireReachable(view *topology.Topology, group clusterid.GroupID, source Source, nodes []clusterid.NodeID) error {
	description := "the only copy"
	if source.Node != 0 {
		description = "the only current copy"
	}
	for _, node := range nodes {
		if p.isUnreachable(node) && !view.Nodes[node].IsLeaving() {
			return fmt.Errorf("node %d is unreachable, and may have %s of group %d; "+
				"start it, with an empty disk if its own is lost", node, description, group)
		}
	}
	return nil
}

// requireReportedEntries returns an error if the reachable nodes lack entries of group that the region's frontier covers,
// and an unreachable witness may have them. Those of other lost regions would keep each recovery waiting for the other.
func (p *RegionPlan) requireReportedEntries(export exportState, group *topology.Group) error {
	longest := p.nodes.findLongestSource(group)
	end := max(longest.CompleteThrough, p.nodes.findWitnessedClosed(group.ID), export.emptyThrough[group.ID], export.createdAt[group.ID])
	if group.ExportState != topology.Exported || end >= export.getLogged(group.ID).Frontier {
		return nil
	}
	return p.requireReachable(export.view, group.ID, longest, slices.DeleteFunc(slices.Clone(group.Witnesses), func(node clusterid.NodeID) bool {
		return slices.ContainsFunc(p.OtherRegions, func(other *RegionPlan) bool { return other.Region == export.view.Nodes[node].Region })
	}))
}

func (s *Service) checkPreconditions(view *topology.Topology, plan *RegionPlan) error {
	watermarks, export := s.Host.GetWatermarks(), s.getExportState(plan.Region)
	candidateCount := len(plan.nodes.selectNodes(func(node *nodeState) bool {
		return view.Nodes[node.ID].Region == plan.Region && view.Nodes[node.ID].State == topology.Active
	}))
	if candidateCount == 0 {
		return fmt.Errorf("region %s has no running node; start its replacements with empty disks",
			view.GetRegionName(plan.Region))
	}
	for _, id := range plan.groups {
		group, source := view.Groups[id], plan.Sources[id]
		isOutdated := source.Kind == NoSource || watermarks[id] > source.CompleteThrough.Add(maxCurrentCopyLag)
		err := plan.requireReachable(view, id, source, slices.Concat(group.Standbys, group.ReadReplicas))
		if isOutdated && err != nil {
			return err
		}
		if err := plan.requireReportedEntries(export, group); err != nil {
			return err
		}
		if quorumSize := len(group.Voters)/2 + 1; candidateCount < quorumSize {
			return fmt.Errorf("region %s needs %d running nodes for a quorum; start its replacements with empty disks",
				view.GetRegionName(plan.Region), quorumSize)
		}
	}
	return nil
}

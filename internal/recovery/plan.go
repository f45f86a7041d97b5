package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/placement"
	"regionsql/internal/topology"
)

// maxCurrentCopyLag exceeds what a read replica loses in a restart.
const maxCurrentCopyLag = protocol.FlushDelay + 2*time.Second

// Source is the copy from which a group is rebuilt.
type Source struct {
	// Node is zero if no copy has survived.
	Node    kv.NodeID
	IsVoter bool
	// CompleteThrough is the timestamp through which the copy has every commit. It is zero if the copy has only
	// a part of the rows of a move.
	CompleteThrough hlc.Timestamp
}

func (nodes survey) describeSource(group kv.GroupID) Source {
	node := nodes.findSource(group)
	if node == nil {
		return Source{}
	}
	state := node.Replicas[group]
	return Source{Node: node.ID, IsVoter: state.isVoter(), CompleteThrough: state.LoggedThrough}
}

// Part is a span of a lost group. Its Source is that of the group, but complete only while the copy owned the span.
type Part struct {
	topology.DirectoryEntry
	Source
	// RowTimestamp is CompleteThrough, or the end of a copy that has only a part of the rows of a move. The rows reflect
	// no later commit.
	RowTimestamp hlc.Timestamp
}

// RegionPlan is what the recovery of a region keeps. It has no Sources if every group has its quorum.
type RegionPlan struct {
	Sources map[kv.GroupID]Source
	// Entries assigns the routing keys of the lost groups to those groups.
	Entries []topology.DirectoryEntry
	// Parts subdivides Entries.
	Parts            []Part
	UnreachableNodes []kv.NodeID
	// HasUnreachableVoters is set if the groups may have newer copies, or even their quorums, out of reach.
	HasUnreachableVoters bool
	// Obstacle, unless nil, keeps the plan from being carried out.
	Obstacle error
	// PartialCount is the number of committed transactions of which a copy lacks a part.
	PartialCount int
	// MayHaveMorePartial is set if the survivors may have forgotten further such transactions.
	MayHaveMorePartial bool
	// HasLaggingReplicas is set if RecoverRegion has stopped waiting for a read replica of the new groups.
	HasLaggingReplicas bool
	// LastImportAt is the highest timestamp that the caller may pass to the Importer. Such rows replace those of a
	// rollback to an earlier timestamp, the replayed ones included.
	LastImportAt hlc.Timestamp

	region kv.RegionID
	groups []kv.GroupID
	nodes  survey
	// ledGroups are the groups of all regions that had a leader.
	ledGroups []kv.GroupID
	// watermarks shows for how long the lost groups have run, at least.
	watermarks replica.Watermarks
	// remoteGroups are the lost groups of other regions, which this recovery only reads.
	remoteGroups    []kv.GroupID
	remoteParts     []Part
	remoteSummaries map[kv.GroupID]attemptSummaries
}

// listGroups returns the groups of region for which view.IsFenced equals isFenced.
func listGroups(view *topology.Topology, region kv.RegionID, isFenced bool) (groups []kv.GroupID) {
	for _, group := range view.ListGroups() {
		if group.Partition.Home == region && view.IsFenced(group.ID) == isFenced {
			groups = append(groups, group.ID)
		}
	}
	return groups
}

// PlanRegion changes nothing.
func (s *Service) PlanRegion(ctx context.Context, region kv.RegionID) (*RegionPlan, error) {
	var unfenced []kv.GroupID
	for _, home := range s.Registry.Get().ListRegions() {
		unfenced = append(unfenced, listGroups(s.Registry.Get(), home, false)...)
	}
	nodes, lost, err := s.surveyUntilLed(ctx, slices.Clone(unfenced))
	if err != nil {
		return nil, err
	}
	view := s.Registry.Get()
	plan := &RegionPlan{region: region, nodes: nodes, UnreachableNodes: s.listAbsent(nodes)}
	plan.watermarks = s.Host.GetWatermarks()
	plan.ledGroups = slices.DeleteFunc(unfenced, func(group kv.GroupID) bool { return slices.Contains(lost, group) })
	plan.findRemoteParts(view, lost)
	lost = slices.DeleteFunc(lost, func(group kv.GroupID) bool {
		return len(view.Groups[group].Voters) == 0 || view.Groups[group].Partition.Home != region
	})
	plan.groups = placement.AddMovePartners(view, append(lost, listGroups(view, region, true)...))
	plan.chooseSources(view)
	return plan, nil
}

func (p *RegionPlan) findRemoteParts(view *topology.Topology, lost []kv.GroupID) {
	remote := &RegionPlan{nodes: p.nodes}
	for _, group := range view.ListGroups() {
		isLost := slices.Contains(lost, group.ID) || view.IsFenced(group.ID)
		if isLost && group.ID != kv.GlobalGroup && group.Partition.Home != p.region {
			remote.groups = append(remote.groups, group.ID)
		}
	}
	p.remoteGroups = remote.groups
	remote.chooseSources(view)
	for _, part := range remote.Parts {
		if node := p.nodes.findSource(part.Group); node != nil {
			// Its pending transactions stay undecided.
			part.CompleteThrough = min(part.CompleteThrough, node.Replicas[part.Group].Closed)
		}
		p.remoteParts = append(p.remoteParts, part)
	}
}

// listSurvivingGroups includes those of other regions, which take part in direct commits.
func (p *RegionPlan) listSurvivingGroups() []kv.GroupID {
	isLost := func(group kv.GroupID) bool { return slices.Contains(p.groups, group) }
	return slices.DeleteFunc(slices.Clone(p.ledGroups), isLost)
}

func (p *RegionPlan) isUnreachable(node kv.NodeID) bool {
	return slices.Contains(p.UnreachableNodes, node)
}

func (p *RegionPlan) chooseSources(view *topology.Topology) {
	p.Sources, p.Entries = map[kv.GroupID]Source{}, nil
	for _, group := range p.groups {
		p.Sources[group] = p.nodes.describeSource(group)
		if slices.ContainsFunc(view.Groups[group].Voters, p.isUnreachable) {
			p.HasUnreachableVoters = true
		}
	}
	for _, partition := range view.Partitions {
		p.Entries = append(p.Entries, p.assignSpans(partition)...)
	}
	p.divideEntries()
	p.Obstacle = p.findObstacle(view)
}

// divideEntries derives Parts from Entries and Sources.
func (p *RegionPlan) divideEntries() {
	p.Parts = nil
	for _, entry := range p.Entries {
		remaining := replica.Ownership{{Span: entry.Span}}
		addParts := func(span kv.Span, ownedThrough hlc.Timestamp) {
			for _, candidate := range remaining {
				part := Part{DirectoryEntry: entry, Source: p.Sources[entry.Group]}
				part.CompleteThrough = min(part.CompleteThrough, ownedThrough)
				part.RowTimestamp = cmp.Or(part.CompleteThrough, p.Sources[entry.Group].CompleteThrough)
				if _, part.Span, _ = candidate.Span.Cut(span); !part.Span.IsEmpty() {
					p.Parts = append(p.Parts, part)
				}
			}
			remaining = remaining.Remove(span)
		}
		if node := p.nodes.findSource(entry.Group); node != nil {
			state := node.Replicas[entry.Group]
			for _, owned := range state.Owned {
				addParts(owned.Span, hlc.MaxTimestamp)
			}
			addParts(state.Released.Span, state.Released.Since)
		}
		addParts(entry.Span, 0)
	}
}

// assignSpans returns the entries of the lost groups of partition. A move may have been ahead of the directory or
// of a copy, so a span goes to the copy that acquired or released it last. If there is none, the directory decides.
func (p *RegionPlan) assignSpans(partition *topology.Partition) (assigned []topology.DirectoryEntry) {
	type claim struct {
		replica.OwnedSpan
		group kv.GroupID
	}
	var claims []claim
	for _, group := range p.groups {
		if source := p.nodes.findSource(group); source != nil {
			claims = append(claims, claim{source.Replicas[group].Released, group})
			for _, owned := range source.Replicas[group].Owned {
				claims = append(claims, claim{owned, group})
			}
		}
	}
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(a.Since, b.Since) })
	for _, entry := range partition.Entries {
		if !slices.Contains(p.groups, entry.Group) {
			continue
		}
		parts := []topology.DirectoryEntry{entry}
		for _, claimed := range claims {
			parts = topology.AssignSpan(parts, claimed.Span, claimed.group)
		}
		assigned = append(assigned, parts...)
	}
	return assigned
}

// requireReachable returns an error if one of nodes is unreachable, and so may have a newer copy of group than source.
func (p *RegionPlan) requireReachable(view *topology.Topology, group kv.GroupID, source Source, nodes []kv.NodeID) error {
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

func (p *RegionPlan) findObstacle(view *topology.Topology) error {
	for group, source := range p.Sources {
		isOutdated := source.Node == 0 || p.watermarks[group] > source.CompleteThrough.Add(maxCurrentCopyLag)
		if err := p.requireReachable(view, group, source, view.Groups[group].ReadReplicas); isOutdated && err != nil {
			return err
		}
	}
	canVote := func(node *nodeState) bool {
		return view.Nodes[node.ID].Region == p.region && view.Nodes[node.ID].State == topology.Active
	}
	if len(p.groups) > 0 && !slices.ContainsFunc(p.nodes, canVote) {
		return fmt.Errorf("region %s has no running node; start its replacements with empty disks",
			view.GetRegionName(p.region))
	}
	for _, group := range p.groups {
		if quorumSize := len(view.Groups[group].Voters)/2 + 1; len(p.nodes.selectNodes(canVote)) < quorumSize {
			return fmt.Errorf("region %s needs %d running nodes for a quorum; start its replacements with empty disks",
				view.GetRegionName(p.region), quorumSize)
		}
	}
	return nil
}

package recovery

import (
	"context"
	"errors"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/topology"
)

// leadTimeBound exceeds the time by which the closed timestamp of a global entry lies ahead of its proposal.
const leadTimeBound = time.Second

// GlobalPlan is what the recovery of the global group keeps.
type GlobalPlan struct {
	// Source has no Node if the group has a leader.
	Source
	// ExcludedNodes can rejoin only with an empty disk.
	ExcludedNodes []clusterid.NodeID
	// UnnamedRegions have no reachable node, and are not among the destroyed ones.
	UnnamedRegions []clusterid.RegionID
	// IntactRegions have only reachable nodes, and are among the destroyed ones.
	IntactRegions []clusterid.RegionID
	// DoubtfulRegions have both reachable and excluded nodes, and writes for which the latter may have used lost entries.
	DoubtfulRegions []clusterid.RegionID

	nodes            nodeStates
	destroyedRegions []clusterid.RegionID
}

// PlanGlobal changes nothing.
func (s *Service) PlanGlobal(ctx context.Context, destroyedRegions []clusterid.RegionID) (*GlobalPlan, error) {
	nodes, lost, err := s.collectStatesUntilLed(ctx, []clusterid.GroupID{clusterid.GlobalGroup})
	if err != nil {
		return nil, err
	}
	if !slices.Contains(nodes.listIDs(), s.Host.Node) {
		return nil, errors.New("an earlier recovery has excluded the node of this connection; connect to another")
	}
	plan := &GlobalPlan{ExcludedNodes: s.listAbsent(nodes), nodes: nodes, destroyedRegions: destroyedRegions}
	if len(lost) > 0 || !nodes.findNewestRecords().Fence.IsLifted() {
		if plan.Source = nodes.describeBestReplica(clusterid.GlobalGroup); plan.Node == 0 {
			return nil, errors.New("no reachable node has a copy of the global group; restore a backup")
		}
		plan.classifyRegions(s.Registry.Get())
	}
	return plan, nil
}

// classifyRegions relies on X4: a reachable node has used no entry that the source lacks.
func (p *GlobalPlan) classifyRegions(view *topology.Topology) {
	for _, region := range view.ListRegions() {
		isInRegion := func(node clusterid.NodeID) bool { return view.Nodes[node].Region == region }
		isReachable, isDestroyed := slices.ContainsFunc(p.nodes.listIDs(), isInRegion), slices.Contains(p.destroyedRegions, region)
		switch isIntact := !slices.ContainsFunc(p.ExcludedNodes, isInRegion); {
		case isIntact && isReachable && isDestroyed:
			p.IntactRegions = append(p.IntactRegions, region)
		case isIntact:
		case !isReachable && !isDestroyed:
			p.UnnamedRegions = append(p.UnnamedRegions, region)
		case isReachable && p.nodes.findLastWrite(view, region) > p.CompleteThrough.Add(-leadTimeBound):
			p.DoubtfulRegions = append(p.DoubtfulRegions, region)
		}
	}
}

// listDestroyedGroups returns the groups of the destroyed regions, and those of them and of earlierGroups that have a quorum.
// Without a fence, those would accept commits that their region's recovery discards. earlierGroups are those of an earlier
// recovery, whose excluded voters this one may admit.
func (p *GlobalPlan) listDestroyedGroups(view *topology.Topology, earlierGroups []clusterid.GroupID) (destroyed, running []clusterid.GroupID) {
	for _, group := range view.ListGroups() {
		if slices.Contains(p.destroyedRegions, group.Partition.Home) {
			destroyed = append(destroyed, group.ID)
		} else if !slices.Contains(earlierGroups, group.ID) {
			continue
		}
		if group.HasQuorum(func(node clusterid.NodeID) bool { return p.nodes.findNode(node) != nil }) {
			running = append(running, group.ID)
		}
	}
	return destroyed, running
}

// findLastWrite returns a timestamp at or above every write in the surviving logs of region.
func (nodes nodeStates) findLastWrite(view *topology.Topology, region clusterid.RegionID) (last hlc.Timestamp) {
	for _, group := range listGroups(view, region, false) {
		if !nodes.hasLeader(group, hlc.MaxTimestamp) && nodes.hasUnappliedEntries(group) {
			return hlc.MaxTimestamp
		}
		for _, node := range nodes {
			last = max(last, node.Replicas[group].LastWrite)
		}
	}
	return last
}

// hasUnappliedEntries reports whether a voter or a witness of group has an entry that no replica has applied.
func (nodes nodeStates) hasUnappliedEntries(group clusterid.GroupID) bool {
	var lastIndex, appliedIndex uint64
	for _, node := range nodes {
		lastIndex = max(lastIndex, node.Replicas[group].LastIndex, node.Logs[group].GetLastRange().LastIndex)
		appliedIndex = max(appliedIndex, node.Replicas[group].AppliedIndex)
	}
	return lastIndex > appliedIndex
}

package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/topology"
)

// waitForExport lets the targets of moves survive a second loss of the region before the old copies are deleted. It
// gives up after much longer than fillDuration, which fails the recovery. A region that enforces no loss continues if the
// nodes for those copies are down (X6).
func (s *Service) waitForExport(
	ctx context.Context, plan *RegionPlan, moves map[clusterid.GroupID]topology.Move, fillDuration time.Duration,
) error {
	filledAt, deadline := s.Host.Clock.Now(), time.Now().Add(stepTimeout+2*fillDuration)
	var pending []clusterid.GroupID
	for _, planned := range moves {
		pending = append(pending, planned.Target)
	}
	for {
		view := s.Registry.Get()
		nodes := s.collectNodeStates(ctx, slices.DeleteFunc(view.ListNodes(), func(node *topology.Node) bool {
			return node.Region == plan.Region || plan.isUnreachable(node.ID)
		}))
		pending = slices.DeleteFunc(pending, func(id clusterid.GroupID) bool { return nodes.isExported(view, view.Groups[id], filledAt) })
		switch {
		case len(pending) == 0:
			return nil
		case time.Now().Before(deadline):
		case view.GetExportPolicy(plan.Region).EnforcedLosses == 0 &&
			!slices.ContainsFunc(pending, func(id clusterid.GroupID) bool { return nodes.canExport(view.Groups[id]) }):
			plan.HasUnexportedRows = true
			return nil
		default:
			return fmt.Errorf("the witnesses and standbys of the new groups %v have not received the recovered rows", pending)
		}
		if err := ctxtime.Sleep(ctx, surveyInterval); err != nil {
			return err
		}
	}
}

// isExported reports whether nodes can replay group through timestamp, and have its witnesses in as many regions as its
// home enforces, or else in all that have one.
func (nodes nodeStates) isExported(view *topology.Topology, group *topology.Group, timestamp hlc.Timestamp) bool {
	listedRegions, syncedRegions := map[clusterid.RegionID]bool{}, map[clusterid.RegionID]bool{}
	for _, witness := range group.Witnesses {
		listedRegions[view.Nodes[witness].Region] = true
		if node := nodes.findNode(witness); node != nil && node.getWitnessedClosed(group.ID) >= timestamp {
			syncedRegions[view.Nodes[witness].Region] = true
		}
	}
	requiredCount := min(max(view.GetExportPolicy(group.Partition.Home).EnforcedLosses, 1), len(listedRegions))
	return requiredCount == 0 ||
		len(syncedRegions) >= requiredCount && nodes.findReplay(group, nodes.findWitnessedClosed(group.ID)).Kind != NoSource
}

// canExport reports whether nodes has a witness of group, and a standby or a read replica.
func (nodes nodeStates) canExport(group *topology.Group) bool {
	isListed := func(node clusterid.NodeID) bool { return nodes.findNode(node) != nil }
	return slices.ContainsFunc(group.Witnesses, isListed) && slices.ContainsFunc(slices.Concat(group.Standbys, group.ReadReplicas), isListed)
}

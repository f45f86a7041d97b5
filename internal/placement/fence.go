package placement

import (
	"context"
	"errors"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

// This file has the changes of the topology by which package recovery replaces regional groups (S20).

// AddMovePartners returns groups, and the groups that take part in a move with them, in increasing order. Either
// side of a move may have its rows. The result omits the targets of an interrupted recovery.
func AddMovePartners(view *topology.Topology, groups []clusterid.GroupID) []clusterid.GroupID {
	extended := slices.Clone(groups)
	for _, partition := range view.Partitions {
		for _, move := range partition.Moves {
			if view.IsFenced(move.Source) {
				extended = slices.DeleteFunc(extended, func(group clusterid.GroupID) bool { return group == move.Target })
			} else if slices.Contains(groups, move.Source) || slices.Contains(groups, move.Target) {
				extended = append(extended, move.Source, move.Target)
			}
		}
	}
	slices.Sort(extended)
	return slices.Compact(extended)
}

// FenceGroups commits the result of PlanFences.
func (c *Controller) FenceGroups(ctx context.Context, groups []clusterid.GroupID) error {
	return c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
		return c.PlanFences(view, groups), nil
	})
}

// PlanFences returns the records that fence groups and their partners in moves, which end.
func (c *Controller) PlanFences(view *topology.Topology, groups []clusterid.GroupID) []topology.Record {
	p := newPlanner(view, clusterid.GlobalHome, c.Policy, nil)
	for _, id := range slices.DeleteFunc(AddMovePartners(view, groups), view.IsFenced) {
		p.addChange(&topology.GroupFence{Group: id, Version: 1})
		p.addChange(view.Groups[id].Edit()) // It conflicts with the concurrent removal of a replica.
		partition := p.editPartition(view.Groups[id].Partition)
		partition.Moves = slices.DeleteFunc(partition.Moves, func(m topology.Move) bool { return m.Source == id })
	}
	return p.listRecords()
}

// StoreRecoveryPoints stores point for each exported one of the fenced groups that has none in planned, the topology
// from which point was chosen.
func (c *Controller) StoreRecoveryPoints(
	ctx context.Context, fenced []clusterid.GroupID, planned *topology.Topology, point topology.RecoveryPoint,
) error {
	return c.updateTopology(ctx, func(view *topology.Topology) (records []topology.Record, _ error) {
		for _, point.Group = range fenced {
			switch stored := view.FindRecoveryPoint(point.Group); {
			case planned.FindRecoveryPoint(point.Group) != nil || view.Groups[point.Group].ExportState != topology.Exported:
			case stored == nil:
				records = append(records, new(point))
			case stored.Timestamp != point.Timestamp:
				return nil, errConcurrentRecovery
			}
		}
		return records, nil
	})
}

// CreateReplacements creates an empty group, on liveNodes, for each of the fenced groups. It records a move to that
// group, which keeps placement from using or retiring it. The groups of an earlier call are retired.
func (c *Controller) CreateReplacements(
	ctx context.Context, fenced []clusterid.GroupID, liveNodes []clusterid.NodeID,
) (moves map[clusterid.GroupID]topology.Move, err error) {
	err = c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
		p := newPlanner(view, clusterid.GlobalHome, c.Policy, nil)
		p.isLive = func(node clusterid.NodeID) bool { return slices.Contains(liveNodes, node) }
		moves = map[clusterid.GroupID]topology.Move{}
		for _, id := range fenced {
			if len(view.Groups[id].Voters) == 0 {
				return nil, errConcurrentRecovery
			}
			moves[id] = p.addReplacement(view.Groups[id])
		}
		records := p.listRecords()
		return records, c.fillInitialMembers(ctx, records)
	})
	return moves, err
}

var errConcurrentRecovery = errors.New("another recovery of the region has taken over")

func (p *planner) addReplacement(fenced *topology.Group) topology.Move {
	partition := p.editPartition(fenced.Partition)
	isAbandoned := func(move topology.Move) bool { return move.Source == fenced.ID }
	if index := slices.IndexFunc(partition.Moves, isAbandoned); index >= 0 {
		p.addChange(retireGroup(p.view.Groups[partition.Moves[index].Target]))
	}
	// Groups that shared a leader do so again, if its node has returned with an empty disk.
	voters := slices.DeleteFunc(slices.Clone(fenced.Voters), func(node clusterid.NodeID) bool {
		return !p.isLive(node) || p.view.Nodes[node].State != topology.Active
	})
	// Lost nodes are listed only if the quorum would otherwise be smaller than that of the fenced group.
	minVoterCount := len(fenced.Voters) / 2 * 2
	target := p.addTarget(fenced.Partition, voters, minVoterCount)
	if !p.view.IsExcluded(fenced.Partition) {
		target.ExportState = topology.Exported // It gets its spans only after its export.
	}
	move := topology.Move{ID: partition.Version, Span: fenced.Partition.RoutingSpan(), Source: fenced.ID, Target: target.ID}
	partition.Moves = append(slices.DeleteFunc(partition.Moves, isAbandoned), move)
	return move
}

// CommitReplacements gives each of entries, which name fenced groups, to that group's replacement, and retires the
// fenced groups. moves is the result of CreateReplacements.
func (c *Controller) CommitReplacements(
	ctx context.Context, moves map[clusterid.GroupID]topology.Move, entries []topology.DirectoryEntry,
) error {
	var targets []clusterid.GroupID
	for _, move := range moves {
		targets = append(targets, move.Target)
	}
	return c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
		p := newPlanner(view, clusterid.GlobalHome, c.Policy, nil)
		for id, move := range moves {
			partition := p.editPartition(view.Groups[id].Partition)
			if !slices.ContainsFunc(partition.Moves, move.Equal) {
				return nil, errConcurrentRecovery
			}
			partition.Moves = slices.DeleteFunc(partition.Moves, move.Equal)
			p.addChange(retireGroup(view.Groups[id]))
			p.addChange(&topology.GroupFence{Group: id, Version: view.GetFence(id).Version + 1, Time: c.Host.Clock.Now()})
		}
		for _, entry := range entries {
			partition := p.editPartition(view.Groups[entry.Group].Partition)
			partition.Entries = topology.AssignSpan(partition.Entries, entry.Span, moves[entry.Group].Target)
		}
		return p.listRecords(), nil
	}, targets...)
}

// ChooseGlobalVoters returns the voters of a global group that first leads, and that only liveNodes can join.
func ChooseGlobalVoters(view *topology.Topology, first clusterid.NodeID, liveNodes []clusterid.NodeID) []clusterid.NodeID {
	group := &topology.Group{ID: clusterid.GlobalGroup, Voters: []clusterid.NodeID{first}}
	a := allocator{view: view, isLive: func(node clusterid.NodeID) bool { return slices.Contains(liveNodes, node) }}
	a.fillAllRegions(group)
	return group.Voters
}

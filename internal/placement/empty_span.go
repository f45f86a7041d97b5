package placement

import (
	"context"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/placement/placementpb"
	"regionsql/internal/topology"
)

const emptySpanTimeout = 20 * time.Second

// PlaceEmptySpan is kv.Store.PlaceEmptySpan. It returns once the part of span in the group of its start has moved.
func (c *Controller) PlaceEmptySpan(ctx context.Context, span kvkey.Span) {
	home := kvkey.GetPartition(span.Start).Home
	if view := c.Registry.Get(); c.DisableBalancing || len(view.ListRegionNodes(home)) <= view.VoterCount {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, emptySpanTimeout)
	defer cancel()
	var target *topology.Group
	err := c.waitForTopology(ctx, func(view *topology.Topology) bool {
		entry := view.FindEntry(span.Start)
		return entry != nil && !view.Partitions[kvkey.GetPartition(span.Start)].IsMoving(entry.Group)
	})
	if err == nil {
		err = c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
			p := newPlanner(view, home, c.Policy, c.pollNodes(ctx, view.ListRegionNodes(home), &placementpb.ReportRequest{}))
			_, moved, _ := span.Cut(view.FindEntry(span.Start).Span)
			source, err := p.findMoveSource(moved)
			if err != nil {
				return nil, err
			}
			if target = p.chooseLoadTarget(source); target != nil {
				p.addMove(moved, target, "a load is about to fill them")
			}
			records := p.listRecords()
			return records, c.fillInitialMembers(ctx, records)
		})
	}
	if err == nil && target != nil {
		err = c.waitForTopology(ctx, func(view *topology.Topology) bool { return view.FindEntry(span.Start).Group == target.ID })
	}
	if err != nil {
		c.Host.Logger.Warn("a span was not placed before its load", "error", err)
	}
}

func (c *Controller) waitForTopology(ctx context.Context, isReady func(*topology.Topology) bool) (err error) {
	for err == nil && !isReady(c.Registry.Get()) {
		err = ctxtime.Sleep(ctx, assignmentPollInterval)
	}
	return err
}

// chooseLoadTarget returns the group that gets a load's rows after source, or nil: a new one on a free voter set, or
// else the one with room that has had the fewest turns. Reported sizes lag too far behind a load to order them.
func (p *planner) chooseLoadTarget(source *topology.Group) *topology.Group {
	if voters := p.chooseVoterSet(source); voters != nil {
		return p.addTarget(source.Partition, voters, p.view.VoterCount)
	}
	candidates := slices.DeleteFunc(p.listPartitionGroups(source.Partition), func(group *topology.Group) bool {
		return group == source || !p.isStable(group) || len(group.Voters) < len(source.Voters) ||
			p.getGroupBytes(group) >= p.MaxGroupBytes/8 || !p.haveDiskSpace(group.Voters, p.getGroupBytes(source))
	})
	if len(candidates) == 0 && p.getGroupBytes(source) < p.MaxGroupBytes/16 {
		return nil
	} else if len(candidates) == 0 {
		return p.findOrAddTarget(source, 0)
	}
	entryCounts := map[clusterid.GroupID]int{}
	for _, entry := range p.view.Partitions[source.Partition].Entries {
		entryCounts[entry.Group]++
	}
	return slices.MinFunc(candidates, func(a, b *topology.Group) int { return entryCounts[a.ID] - entryCounts[b.ID] })
}

package placement

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/topology"
)

const collectMembersTimeout = 4 * time.Second

// EnsurePartitions creates the first group of each regional partition that lacks one, and waits until those groups
// accept writes.
func (c *Controller) EnsurePartitions(ctx context.Context, partitions []kvkey.Partition) error {
	err := c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
		p := newPlanner(view, clusterid.GlobalHome, c.Policy, nil)
		p.isLive = c.Host.Transport.IsReachable
		p.addPartitions(partitions)
		records := p.listRecords()
		return records, c.fillInitialMembers(ctx, records)
	})
	for _, group := range c.Registry.Get().ListGroups() {
		if err == nil && group.OwnsPartitionInitially && group.ID != clusterid.GlobalGroup &&
			slices.Contains(partitions, group.Partition) {
			err = c.waitForAssignment(ctx, group.ID)
		}
	}
	return err
}

// addPartitions adds the missing partitions and their first groups.
func (p *planner) addPartitions(partitions []kvkey.Partition) {
	var groups []*topology.Group
	for _, id := range partitions {
		if id.Home == clusterid.GlobalHome || p.view.Partitions[id] != nil {
			continue
		}
		group := p.addFirstGroup(id)
		p.addUnavailableVoters(group, p.view.VoterCount)
		entry := topology.DirectoryEntry{Span: id.RoutingSpan(), Group: group.ID}
		p.addChange(&topology.Partition{ID: id, Version: 1, Entries: []topology.DirectoryEntry{entry}})
		groups = append(groups, group)
	}
	// Read replicas are placed last, so that they avoid the leaders of all new groups.
	for _, group := range groups {
		p.addNewGroup(group)
	}
}

// fillInitialMembers asks the voters of each new group among records for their Raft identities.
func (c *Controller) fillInitialMembers(ctx context.Context, records []topology.Record) error {
	timeoutCtx, cancel := context.WithTimeout(ctx, collectMembersTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, record := range records {
		group, isGroup := record.(*topology.Group)
		if !isGroup || group.ID == clusterid.GlobalGroup || group.Version > 1 {
			continue
		}
		calls.Go(func() (err error) {
			group.InitialMembers, err = c.Replication.CollectMembers(timeoutCtx, group.Voters)
			if err != nil || len(group.Voters) == 0 {
				return pgerror.New(pgerror.RegionUnavailable,
					"too few nodes of region %s are reachable to create a group",
					c.Registry.Get().GetRegionName(group.Partition.Home))
			}
			return nil
		})
	}
	if err := calls.Wait(); ctx.Err() == nil {
		return err
	}
	return context.Cause(ctx)
}

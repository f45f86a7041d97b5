package placement

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/topology"
)

const collectMembersTimeout = 4 * time.Second

// EnsurePartitions creates the first group of each regional partition that lacks one.
func (c *Controller) EnsurePartitions(ctx context.Context, partitions []kv.Partition) error {
	return c.updateTopology(ctx, func(view *topology.Topology) ([]topology.Record, error) {
		a := allocator{view: view, isLive: c.Host.Transport.IsReachable}
		records := a.addPartitions(partitions)
		return records, c.fillInitialMembers(ctx, records)
	})
}

// addPartitions returns the records of the missing partitions and of their first groups.
func (a *allocator) addPartitions(partitions []kv.Partition) (records []topology.Record) {
	var groups []*topology.Group
	for _, id := range partitions {
		if id.Home == kv.GlobalHome || a.view.Partitions[id] != nil {
			continue
		}
		group := a.addFirstGroup(id)
		a.addUnavailableVoters(group, a.view.VoterCount)
		entry := topology.DirectoryEntry{Span: id.RoutingSpan(), Group: group.ID}
		partition := &topology.Partition{ID: id, Version: 1, Entries: []topology.DirectoryEntry{entry}}
		a.view = a.view.Merge(partition)
		groups, records = append(groups, group), append(records, group, partition)
	}
	// Read replicas are placed last, so that they avoid the leaders of all new groups.
	for _, group := range groups {
		a.fillAllRegions(group)
	}
	return records
}

// fillInitialMembers asks the voters of each new group among records for their Raft identities.
func (c *Controller) fillInitialMembers(ctx context.Context, records []topology.Record) error {
	timeoutCtx, cancel := context.WithTimeout(ctx, collectMembersTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, record := range records {
		group, isGroup := record.(*topology.Group)
		if !isGroup || group.ID == kv.GlobalGroup || group.Version > 1 {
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

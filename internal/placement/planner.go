package placement

import (
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/topology"
)

// planner derives changes for one region from its nodes' reports, without any I/O. The view of its
// allocator includes the changes so far.
type planner struct {
	allocator
	Policy
	region clusterid.RegionID
	// overloadCounts holds each node's consecutive periods of overload. It outlives the planner.
	overloadCounts map[clusterid.NodeID]int
	starvation     *starvationHistory
	// stalledGroups is the result of coordinator.findStalledGroups.
	stalledGroups map[clusterid.GroupID]bool
	// isSpreading limits balancing to leadership transfers, since the load is about to change.
	isSpreading bool
	// ledRatePerPressure is the rate of led requests that would occupy a whole node.
	ledRatePerPressure float64

	// changes holds the newest version of each changed record, by key.
	changes map[string]topology.Record
	reasons []string
	// divisions become moves once their groups' leaders have chosen the spans.
	divisions []division
}

// division moves percent of a group to a group that leader leads.
type division struct {
	request keysRequest
	percent int
	leader  clusterid.NodeID
	reason  string
}

func newPlanner(view *topology.Topology, region clusterid.RegionID, policy Policy, reports Reports) *planner {
	p := &planner{
		Policy: policy, region: region, overloadCounts: map[clusterid.NodeID]int{}, changes: map[string]topology.Record{},
		starvation: newStarvationHistory(),
	}
	// A read replica on a dead node of another region is replaced by that region's coordinator.
	p.allocator = allocator{
		view: view, reports: reports,
		isLive: func(id clusterid.NodeID) bool { return reports[id] != nil || view.Nodes[id].Region != region },
	}
	return p
}

func (p *planner) addChange(record topology.Record) {
	p.view, p.changes[string(record.GetKey())] = p.view.Merge(record), record
}

func (p *planner) addReason(format string, arguments ...any) {
	p.reasons = append(p.reasons, fmt.Sprintf(format, arguments...))
}

func (p *planner) listRecords() []topology.Record { return slices.Collect(maps.Values(p.changes)) }

// editPartition returns the next version of a partition, which is the same one throughout a plan.
func (p *planner) editPartition(id kvkey.Partition) *topology.Partition {
	if partition := p.view.Partitions[id]; !p.isChanged(partition) {
		p.addChange(partition.Edit())
	}
	return p.view.Partitions[id]
}

func (p *planner) isChanged(record topology.Record) bool {
	return p.changes[string(record.GetKey())] != nil
}

// listHomeGroups returns the groups that are homed in the region.
func (p *planner) listHomeGroups() []*topology.Group {
	return slices.DeleteFunc(p.view.ListGroups(), func(group *topology.Group) bool {
		return group.Partition.Home != p.region
	})
}

// isConverged reports whether the Raft voters of group in the region are those of its record.
func (p *planner) isConverged(group *topology.Group) bool {
	listed := listRegionReplicas(p.view, group, p.region)
	slices.Sort(listed)
	return slices.ContainsFunc(listed, func(node clusterid.NodeID) bool {
		if p.reports[node] == nil {
			return false
		}
		replica := p.reports[node].FindReplica(group.ID)
		actual := slices.DeleteFunc(slices.Clone(replica.Voters), func(voter clusterid.NodeID) bool {
			return p.view.Nodes[voter] != nil && p.view.Nodes[voter].Region != p.region
		})
		return replica.Leader != 0 && slices.Equal(actual, listed)
	})
}

// isStable reports whether a home group is where its record says, and takes part in no change.
func (p *planner) isStable(group *topology.Group) bool {
	if p.view.IsFenced(group.ID) {
		return false
	}
	isDividing := slices.ContainsFunc(p.divisions, func(d division) bool { return d.request.group == group.ID })
	return !isDividing && !p.isChanged(group) && !p.view.Partitions[group.Partition].IsMoving(group.ID) &&
		p.isConverged(group) && p.reports.FindLeader(group.ID) == group.Voters[0]
}

// findOrAddTarget returns a group of source's partition that has free space for source's rows, or nil if
// the disks have none. leader, unless 0, leads it.
func (p *planner) findOrAddTarget(source *topology.Group, leader clusterid.NodeID) *topology.Group {
	sourceBytes := p.getGroupBytes(source)
	for _, group := range p.listPartitionGroups(source.Partition) {
		isCandidate := group != source && (leader == 0 || group.Voters[0] == leader) && p.isStable(group) &&
			len(group.Voters) >= len(source.Voters)
		if isCandidate && p.getGroupBytes(group) < p.MaxGroupBytes/4 && p.haveDiskSpace(group.Voters, sourceBytes) {
			return group
		}
	}
	unrestricted, restricted := p.allocator, p.allocator
	restricted.isLive = func(node clusterid.NodeID) bool { return p.isLive(node) && p.hasDiskSpace(node, sourceBytes) }
	voters := restricted.addGroup(source.Partition, leader).Voters
	if len(voters) < len(unrestricted.addGroup(source.Partition, leader).Voters) ||
		!p.haveDiskSpace(voters, sourceBytes) {
		return nil
	}
	return p.addTarget(source.Partition, voters, p.view.VoterCount)
}

// addTarget creates an empty group, with its read replicas, standbys and witnesses.
func (p *planner) addTarget(partition kvkey.Partition, voters []clusterid.NodeID, minVoterCount int) *topology.Group {
	group := p.addGroup(partition, voters...)
	p.addUnavailableVoters(group, minVoterCount)
	p.addNewGroup(group)
	return group
}

// addNewGroup completes a group that has its voters.
func (p *planner) addNewGroup(group *topology.Group) {
	p.placeOutsideHome(group)
	p.addChange(group)
	p.editExportPolicy(group.Partition.Home) // It conflicts with a concurrent change of the policy.
}

// findMoveSource returns the group that holds all of span, provided that it is in no move.
func (p *planner) findMoveSource(span kvkey.Span) (*topology.Group, error) {
	entry := p.view.FindEntry(span.Start)
	if entry == nil || entry != p.view.FindEntryBefore(span.End) ||
		p.view.Partitions[kvkey.GetPartition(span.Start)].IsMoving(entry.Group) {
		return nil, pgerror.New(pgerrcode.ObjectInUse, "the group of the range is taking part in another move")
	}
	if p.view.IsFenced(entry.Group) {
		return nil, pgerror.New(pgerrcode.ObjectInUse, "the group of the range is being recovered")
	}
	return p.view.Groups[entry.Group], nil
}

// addMove starts to move span, which has passed findMoveSource, to target.
func (p *planner) addMove(span kvkey.Span, target *topology.Group, reason string) {
	source, partition := p.view.FindEntry(span.Start).Group, p.editPartition(target.Partition)
	partition.Moves = append(partition.Moves, topology.Move{
		ID: partition.Version, Span: span, Source: source, Target: target.ID,
	})
	p.addReason("move ranges from group %d to group %d: %s", source, target.ID, reason)
}

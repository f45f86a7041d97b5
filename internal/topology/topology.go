// Package topology describes the cluster's nodes, groups and range directory.
package topology

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
)

// Topology is an immutable view of the rows of kvkey.TopologyKeyspace. It may be out of date: it is
// a routing hint that the owner of a range checks.
type Topology struct {
	// Regions holds the name of clusterid.RegionID n at index n-1, also if it has been dropped.
	Regions []string
	// VoterCount is the intended number of voters of a regional group.
	VoterCount int
	Nodes      map[clusterid.NodeID]*Node
	Groups     map[clusterid.GroupID]*Group
	Partitions map[kvkey.Partition]*Partition
	// Directory is the concatenation of the partitions' entries: it is sorted, and its spans are
	// disjoint. It omits the global partitions.
	Directory []DirectoryEntry
	// handedOver lists the moves in progress that Directory already reflects.
	handedOver []Move
	// ReassignmentCount counts the changes of Directory that this process has seen. reassignments has the former
	// entries of the last ones.
	ReassignmentCount int
	reassignments     []reassignment

	changedRegions   map[clusterid.RegionID]*Region
	addedRegionCount int
	fences           map[clusterid.GroupID]*GroupFence
	exportPolicies   map[clusterid.RegionID]*ExportPolicy
	recoveryPoints   map[clusterid.GroupID]*RecoveryPoint
	clusterVersion   *ClusterVersion
}

// NodeState is the operator's intent for a node.
type NodeState string

const (
	Active NodeState = "active"
	// Draining nodes lead no group and accept no client until they restart.
	Draining NodeState = "draining"
	// Decommissioning nodes also have their replicas moved away.
	Decommissioning NodeState = "decommissioning"
	// Decommissioned is final.
	Decommissioned NodeState = "decommissioned"
)

// Node is a member of the cluster, or a former one.
type Node struct {
	ID      clusterid.NodeID
	Version uint64
	Region  clusterid.RegionID
	Zone    string
	Address string
	State   NodeState
	// StateTime is when an operator last set State.
	StateTime hlc.Timestamp
}

// IsLeaving reports whether the node must hold no replica.
func (n *Node) IsLeaving() bool { return n.State == Decommissioning || n.State == Decommissioned }

// Group is the intended placement of one Raft group.
type Group struct {
	ID        clusterid.GroupID
	Version   uint64
	Partition kvkey.Partition
	// Voters lists the preferred leader first. It is empty once the group is retired.
	Voters []clusterid.NodeID
	// ReadReplicas is empty for the global group, which every node replicates.
	ReadReplicas []clusterid.NodeID
	// Standbys are nodes in other regions whose replicas store nothing above the export frontier (X3). One
	// serves reads only if it is also among ReadReplicas.
	Standbys []clusterid.NodeID
	// Witnesses are nodes in other regions that sync the committed log. A witness needs no replica.
	Witnesses []clusterid.NodeID
	// ExportState has no meaning for the global group.
	ExportState ExportState
	// InitialMembers holds the Raft identities of the first voters.
	InitialMembers []uint64
	// OwnsPartitionInitially is set on a partition's first group. Other groups start without ranges.
	OwnsPartitionInitially bool
}

// HasReplica reports whether node is listed as a voter, a read replica or a standby.
func (g *Group) HasReplica(node clusterid.NodeID) bool {
	return g.ServesReads(node) || slices.Contains(g.Standbys, node)
}

// ServesReads reports whether node is listed as a voter or a read replica.
func (g *Group) ServesReads(node clusterid.NodeID) bool {
	return slices.Contains(g.Voters, node) || slices.Contains(g.ReadReplicas, node)
}

// IsExportedTo reports whether node is listed as a standby or a witness.
func (g *Group) IsExportedTo(node clusterid.NodeID) bool {
	return slices.Contains(g.Standbys, node) || slices.Contains(g.Witnesses, node)
}

// HasQuorum reports whether isCounted is true for a majority of the voters. It calls isCounted for every voter.
func (g *Group) HasQuorum(isCounted func(clusterid.NodeID) bool) bool {
	voterCount := 0
	for _, voter := range g.Voters {
		if isCounted(voter) {
			voterCount++
		}
	}
	return 2*voterCount > len(g.Voters)
}

// Partition assigns the routing keys of one regional partition to groups.
type Partition struct {
	ID      kvkey.Partition
	Version uint64
	// Entries tile ID.RoutingSpan in order. Adjacent entries name different groups.
	Entries []DirectoryEntry
	// Moves are in progress. A group takes part in at most one, and in its further pieces.
	Moves []Move
}

// Move is the transfer of a span of routing keys between two groups of one partition.
type Move struct {
	// ID is the partition version that introduced the move, so a group sees increasing identifiers. It is zero
	// for a piece of a large move, until the piece before it has ended.
	ID             uint64
	Span           kvkey.Span
	Source, Target clusterid.GroupID
}

// DirectoryEntry assigns a span of routing keys, which may hold many ranges, to a group.
type DirectoryEntry struct {
	Span  kvkey.Span
	Group clusterid.GroupID
}

// FindEntry returns the entry that contains routingKey, or nil.
func (t *Topology) FindEntry(routingKey []byte) *DirectoryEntry { return t.findEntry(routingKey, 1) }

// FindEntryBefore returns the entry that contains the keys just below routingKey, or nil.
func (t *Topology) FindEntryBefore(routingKey []byte) *DirectoryEntry {
	return t.findEntry(routingKey, 0)
}

// findEntry returns the entry whose end, but not whose start, compares to routingKey as at least order.
func (t *Topology) findEntry(routingKey []byte, order int) *DirectoryEntry {
	index := sort.Search(len(t.Directory), func(i int) bool {
		return bytes.Compare(t.Directory[i].Span.End, routingKey) >= order
	})
	if index == len(t.Directory) || bytes.Compare(t.Directory[index].Span.Start, routingKey) >= order {
		return nil
	}
	return &t.Directory[index]
}

// GetRegionName returns the name of region, or "global" for clusterid.GlobalHome.
func (t *Topology) GetRegionName(region clusterid.RegionID) string {
	if region == clusterid.GlobalHome {
		return GlobalName
	}
	return t.Regions[region-1]
}

// ListNodes returns the nodes that are not decommissioned, ordered by identifier.
func (t *Topology) ListNodes() []*Node {
	nodes := slices.SortedFunc(maps.Values(t.Nodes), func(a, b *Node) int { return cmp.Compare(a.ID, b.ID) })
	return slices.DeleteFunc(nodes, func(node *Node) bool { return node.State == Decommissioned })
}

// ListRegionNodes is ListNodes for one region.
func (t *Topology) ListRegionNodes(region clusterid.RegionID) []*Node {
	return slices.DeleteFunc(t.ListNodes(), func(node *Node) bool { return node.Region != region })
}

// ListGroups returns the groups that are not retired, ordered by identifier.
func (t *Topology) ListGroups() []*Group {
	groups := slices.SortedFunc(maps.Values(t.Groups), func(a, b *Group) int { return cmp.Compare(a.ID, b.ID) })
	return slices.DeleteFunc(groups, func(group *Group) bool { return len(group.Voters) == 0 })
}

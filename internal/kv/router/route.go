package router

import (
	"bytes"
	"cmp"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/topology"
)

// RouteKey returns the group that the directory assigns key to, or zero if this node does not know
// of the partition yet or the group is fenced (S20). A request to group zero is answered with NotOwner.
func (r *Router) RouteKey(key []byte) clusterid.GroupID {
	group, _ := r.RouteSpan(kvkey.Span{Start: key}, false)
	return group
}

// RouteSpan returns the group of the first keys of span in scan order, and the key at which another
// group takes over, or nil.
func (r *Router) RouteSpan(span kvkey.Span, reverse bool) (group clusterid.GroupID, boundary []byte) {
	return r.RouteSpanIn(nil, span, reverse)
}

// RouteSpanIn is RouteSpan by the directory of past, unless that is nil.
func (r *Router) RouteSpanIn(past *topology.Topology, span kvkey.Span, reverse bool) (group clusterid.GroupID, boundary []byte) {
	if kvkey.GetPartition(span.Start).Home == clusterid.GlobalHome {
		return clusterid.GlobalGroup, nil
	}
	var startBuffer, endBuffer [64]byte
	start := kvkey.AppendRoutingKey(startBuffer[:0], span.Start)
	end := start
	if !span.IsPoint() {
		end = kvkey.AppendRoutingKey(endBuffer[:0], span.End)
	}
	current := r.GetTopology()
	directory := cmp.Or(past, current)
	entry := directory.FindEntry(start)
	if reverse {
		entry = directory.FindEntryBefore(end)
	}
	switch {
	case entry == nil || current.IsFenced(entry.Group):
		return 0, nil
	case bytes.Compare(entry.Span.End, end) < 0:
		boundary = entry.Span.End
	case bytes.Compare(entry.Span.Start, start) > 0:
		boundary = entry.Span.Start
	default:
		return entry.Group, nil
	}
	return entry.Group, slices.Concat(span.Start[:kvkey.IndexPrefixLength], boundary[kvkey.KeyspacePrefixLength:])
}

// ListNearbyReplicas returns the reachable replicas of group in this region, this node first.
func (r *Router) ListNearbyReplicas(group clusterid.GroupID) (nearby []clusterid.NodeID) {
	topology := r.GetTopology()
	placed := topology.Groups[group]
	if placed == nil {
		return nil
	}
	candidates := placed.ReadReplicas
	if placed.Partition.Home == r.Region {
		candidates = placed.Voters
	}
	for _, id := range candidates {
		if node := topology.Nodes[id]; node != nil && node.Region == r.Region && r.Transport.IsReachable(id) {
			nearby = append(nearby, id)
		}
	}
	if len(nearby) > 1 {
		first := slices.Index(nearby, r.Node)
		if first < 0 {
			first = int(r.Node) % len(nearby)
		}
		if nearby[first] != r.Node && r.Transport.IsSlow(nearby[first]) {
			first = (first + 1) % len(nearby)
		}
		nearby[0], nearby[first] = nearby[first], nearby[0]
	}
	return nearby
}

// IsRemote reports whether home is a region other than this node's.
func (r *Router) IsRemote(home clusterid.RegionID) bool {
	return home != clusterid.GlobalHome && home != r.Region
}

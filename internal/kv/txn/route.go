package txn

import (
	"bytes"
	"slices"

	"regionsql/internal/kv"
)

// routeKey returns the group that the directory assigns key to, or zero if this node does not know
// of the partition yet. A request to group zero is answered with NotOwner.
func (g *Gateway) routeKey(key []byte) kv.GroupID {
	group, _ := g.routeSpan(kv.Span{Start: key}, false)
	return group
}

// routeSpan returns the group of the first keys of span in scan order, and the key at which another
// group takes over, or nil.
func (g *Gateway) routeSpan(span kv.Span, reverse bool) (group kv.GroupID, boundary []byte) {
	if kv.GetPartition(span.Start).Home == kv.GlobalHome {
		return kv.GlobalGroup, nil
	}
	var startBuffer, endBuffer [64]byte
	start := kv.AppendRoutingKey(startBuffer[:0], span.Start)
	end := start
	if !span.IsPoint() {
		end = kv.AppendRoutingKey(endBuffer[:0], span.End)
	}
	topology := g.host.GetTopology()
	entry := topology.FindEntry(start)
	if reverse {
		entry = topology.FindEntryBefore(end)
	}
	switch {
	case entry == nil:
		return 0, nil
	case bytes.Compare(entry.Span.End, end) < 0:
		boundary = entry.Span.End
	case bytes.Compare(entry.Span.Start, start) > 0:
		boundary = entry.Span.Start
	default:
		return entry.Group, nil
	}
	return entry.Group, slices.Concat(span.Start[:kv.IndexPrefixLength], boundary[kv.KeyspacePrefixLength:])
}

// listNearbyReplicas returns the reachable replicas of group in this region, this node first.
func (g *Gateway) listNearbyReplicas(group kv.GroupID) (nearby []kv.NodeID) {
	host := g.host
	topology := host.GetTopology()
	placed := topology.Groups[group]
	if placed == nil {
		return nil
	}
	candidates := placed.ReadReplicas
	if placed.Partition.Home == host.Region {
		candidates = placed.Voters
	}
	for _, id := range candidates {
		if node := topology.Nodes[id]; node != nil && node.Region == host.Region && host.Transport.IsReachable(id) {
			nearby = append(nearby, id)
		}
	}
	if len(nearby) > 1 {
		first := slices.Index(nearby, host.Node)
		if first < 0 {
			first = int(host.Node) % len(nearby)
		}
		nearby[0], nearby[first] = nearby[first], nearby[0]
	}
	return nearby
}

package replication

import (
	"slices"

	"regionsql/internal/clusterid"
)

// Preload sends payload, which it retains, to the replicas in other regions that this one feeds, and
// waits for them. An entry in which the returned tag precedes the same bytes then crosses the WAN
// without those, so it does not delay the closed timestamps behind it. Entries are logged and
// applied in full either way. The tag is nil if there is no such replica.
func (g *Group) Preload(payload []byte) (tag []byte) {
	m := g.manager
	if !m.lockIfRunning() {
		return nil
	}
	nodes := slices.Concat(g.placement.Voters, g.publisher.ListSubscribers())
	nodes = slices.DeleteFunc(nodes, func(node clusterid.NodeID) bool {
		return m.isInLocalRegion(node) || !m.config.Transport.IsReachable(node)
	})
	m.mu.Unlock()
	if len(nodes) == 0 {
		return nil
	}
	slices.Sort(nodes)
	return m.sideloader.Preload(slices.Compact(nodes), payload)
}

package router

import (
	"slices"

	"regionsql/internal/clusterid"
)

// FindZoneFollower returns a voter of group that is nearer than its leader, or zero: this node, or else one in
// this node's zone.
func (r *Router) FindZoneFollower(group clusterid.GroupID) clusterid.NodeID {
	topology, leader := r.GetTopology(), r.FindLeader(group)
	placed, own := topology.Groups[group], topology.Nodes[r.Node]
	if placed == nil || own == nil || placed.Partition.Home != r.Region || leader == r.Node {
		return 0
	}
	if slices.Contains(placed.Voters, r.Node) {
		return r.Node
	}
	isInZone := func(id clusterid.NodeID) bool {
		node := topology.Nodes[id]
		return node != nil && node.Region == r.Region && node.Zone == own.Zone
	}
	if isInZone(leader) {
		return 0
	}
	for _, voter := range placed.Voters {
		if isInZone(voter) && r.Transport.IsReachable(voter) && !r.Transport.IsSlow(voter) {
			return voter
		}
	}
	return 0
}

// redirectToLeader ends the attempt at c.Follower. Refusals are frequent, so one keeps the call reusable.
func (c *Call) redirectToLeader() {
	c.Follower = 0
	if c.IsReusable() {
		c.slot = nil
		c.firstSlot.response.Store(nil)
	}
}

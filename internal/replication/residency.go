package replication

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

// mayHoldCopy is false for a node outside the home region of a group whose rows must stay there. A fence suspends
// that rule, since a recovery may need the copies from before the exclusion.
func (m *Manager) mayHoldCopy(placement *topology.Group, node clusterid.NodeID) bool {
	home := placement.Partition.Home
	return home == 0 || !m.topology.IsExcluded(placement.Partition) || m.getRegion(node) == home ||
		slices.Contains(placement.Voters, node) || m.topology.IsFenced(placement.ID)
}

func (g *Group) mayShipTo(node clusterid.NodeID) bool {
	return g.manager.mayHoldCopy(g.placement, node)
}

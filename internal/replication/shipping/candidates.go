package shipping

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

const (
	// The first read replicas of a region receive a log over the WAN and relay it to the others.
	RelaysPerRegion = 2
	// Each pair of replicas of the global group feeds this many pairs in its region.
	relayFanOut = 3
)

// Candidates lists possible sources. A subscriber prefers LocalRelays, then the leader, then Fallbacks.
type Candidates struct{ LocalRelays, Fallbacks []clusterid.NodeID }

// RankCandidates derives Candidates from the topology. A replica prefers only relays that precede it in its region's
// order, so the preferred subscriptions form no cycle. A witness prefers none: commits wait for it.
func (s *Subscriber) RankCandidates(view *topology.Topology, placement *topology.Group) {
	isGlobal := s.Group == clusterid.GlobalGroup
	replicas := slices.Concat(placement.Voters, placement.ReadReplicas)
	others := slices.Clone(placement.Standbys)
	if isGlobal {
		for _, node := range view.ListNodes() {
			others = append(others, node.ID)
		}
	}
	replicas = append(replicas, slices.DeleteFunc(others, func(node clusterid.NodeID) bool { return slices.Contains(replicas, node) })...)
	var relays []clusterid.NodeID
	for _, node := range replicas {
		if node == s.Node || s.IsWitness {
			break
		}
		// A regional follower learns closed timestamps only from heartbeats, so it is a poor relay.
		if s.Host.IsInLocalRegion(node) && (isGlobal || !slices.Contains(placement.Voters, node)) {
			relays = append(relays, node)
		}
	}
	switch position := len(relays); {
	case isGlobal:
		relays = rankTreeRelays(relays)
	case position < RelaysPerRegion:
		relays = nil
	default:
		relays[0], relays[position%RelaysPerRegion] = relays[position%RelaysPerRegion], relays[0]
	}
	s.Candidates = Candidates{LocalRelays: relays, Fallbacks: replicas}
}

// rankTreeRelays orders the replicas that precede one in its region. The replicas form a tree of pairs,
// in which each pair feeds relayFanOut pairs. After its parents a replica prefers its nearest
// predecessors, so that a stall of the whole log adds only a few subscriptions to any node.
func rankTreeRelays(preceding []clusterid.NodeID) []clusterid.NodeID {
	pair := len(preceding) / RelaysPerRegion
	if pair == 0 {
		return preceding
	}
	first := (pair - 1) / relayFanOut * RelaysPerRegion
	others := slices.Concat(preceding[:first], preceding[first+RelaysPerRegion:])
	slices.Reverse(others)
	return slices.Concat(preceding[first:first+RelaysPerRegion], others)
}

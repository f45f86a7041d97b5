package localcluster

import (
	"testing"
	"time"
)

func TestNodesOfOneZoneHaveNoDelay(t *testing.T) {
	options := NewDefaultOptions("")
	options.NodesPerRegion = 2 * zoneCount
	options.Topology.SetZoneRoundTrip(time.Millisecond)
	s := newState(&options)
	routes := s.buildRoutes(s.Nodes[0])
	const otherZoneNode, sameZoneNode, otherRegionNode = 2, 1 + zoneCount, 1 + 2*zoneCount
	for node, expected := range map[int]time.Duration{
		otherZoneNode: 500 * time.Microsecond, sameZoneNode: 0, otherRegionNode: 40 * time.Millisecond,
	} {
		if delay := routes.Conditions[node].Delay; delay != expected {
			t.Errorf("the delay from node 1 to node %d is %v, expected %v", node, delay, expected)
		}
	}
}

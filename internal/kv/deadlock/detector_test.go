package deadlock

import (
	"slices"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
)

func TestDetectorCombinesOnlyEdgesThatCoexisted(t *testing.T) {
	now := time.Unix(1, 0)
	older, younger := protocol.TxnID{Start: 1}, protocol.TxnID{Start: 2}
	edges := map[clusterid.NodeID][]lock.Edge{
		1: {{Waiter: older, Blocker: younger}},
		2: {{Waiter: younger, Blocker: older}},
	}
	var detector Detector
	report := func(nodes ...clusterid.NodeID) (victims protocol.TxnList) {
		for _, node := range nodes {
			now = now.Add(time.Millisecond)
			victims = append(victims, detector.Update(node, edges[node], now)...)
		}
		return victims
	}
	if victims := report(1, 1, 2, 2, 2); len(victims) > 0 {
		t.Errorf("a wait that had ended formed a cycle: victims %v", victims)
	}
	if victims := report(1, 2); !slices.Equal(victims, protocol.TxnList{younger}) {
		t.Errorf("got victims %v, expected %v", victims, younger)
	}
}

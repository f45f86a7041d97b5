package replica

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
)

func TestDetectorCombinesOnlyEdgesThatCoexisted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		older, younger := protocol.TxnID{Start: 1}, protocol.TxnID{Start: 2}
		edges := map[kv.NodeID][]lock.Edge{1: {{Waiter: older, Blocker: younger}}, 2: {{Waiter: younger, Blocker: older}}}
		var detector deadlockDetector
		report := func(nodes ...kv.NodeID) (victims txnList) {
			for _, node := range nodes {
				time.Sleep(time.Millisecond)
				victims = append(victims, detector.update(node, edges[node])...)
			}
			return victims
		}
		if victims := report(1, 1, 2, 2, 2); len(victims) > 0 {
			t.Errorf("a wait that had ended formed a cycle: victims %v", victims)
		}
		if victims := report(1, 2); !slices.Equal(victims, txnList{younger}) {
			t.Errorf("got victims %v, expected %v", victims, younger)
		}
	})
}

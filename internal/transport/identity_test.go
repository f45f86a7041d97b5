package transport_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/transport"
	"regionsql/internal/transport/memnet"
)

func TestS21ChangeOfClusterClosesEstablishedConnections(t *testing.T) {
	runWithPair(t, millisecond, func(t *testing.T, _ *memnet.Network, first, second testNode) {
		expectEcho(t, first.Transport, 2, []byte{1})
		expectEcho(t, second.Transport, 1, []byte{1})
		first.SetIdentity("recovered", 1)
		for to, from := range map[clusterid.NodeID]testNode{2: first, 1: second} {
			if _, err := from.Call(t.Context(), to, transport.Foreground, methodEcho, nil); err == nil {
				t.Errorf("node %d answered a node of another cluster", to)
			}
		}
	})
}

func TestS40RequiredVersionExcludesOlderPeers(t *testing.T) {
	runWithPair(t, millisecond, func(t *testing.T, _ *memnet.Network, first, second testNode) {
		expectEcho(t, first.Transport, 2, []byte{1})
		expectEcho(t, second.Transport, 1, []byte{1})
		first.RequireVersion(clusterversion.Supported.Latest + 1)
		for range 2 { // The second calls need new handshakes.
			for to, from := range map[clusterid.NodeID]testNode{2: first, 1: second} {
				if _, err := from.Call(t.Context(), to, transport.Foreground, methodEcho, nil); err == nil {
					t.Errorf("node %d answered although node 2 lacks the required version", to)
				}
			}
			time.Sleep(5 * time.Second)
		}
	})
}

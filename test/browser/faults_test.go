//go:build external

package browser

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/transport"
)

func TestFaultsAreNeverShownAsHealthy(t *testing.T) {
	// The nodes talk over an in-memory network, whose links can be cut, and serve the browser on loopback.
	cluster := servertest.Start(t, servertest.Options{
		NodesPerRegion: 1,
		Configure: func(_ clusterid.NodeID, config *server.Config) {
			config.ClientNetwork, config.SQLAddress, config.HTTPAddress = transport.TCP{}, "127.0.0.1:0", "127.0.0.1:0"
		},
	})
	clock := cluster.GetServer(3).Placement().Host.Clock
	runScript(t, "faults.js", cluster.GetServer(2), map[string]func(){
		"skew":      func() { clock.SetSkew(time.Second) },
		"partition": func() { cluster.Network.SetBlocked(servertest.GetHost(1), servertest.GetHost(3), true) },
		"heal": func() {
			clock.SetSkew(0)
			cluster.Network.Heal()
		},
	})
}

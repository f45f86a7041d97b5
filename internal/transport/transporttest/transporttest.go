// Package transporttest starts transports on an in-memory network, for tests.
package transporttest

import (
	"cmp"
	"fmt"
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/transport"
	"regionsql/internal/transport/memnet"
)

// GetHostName returns the memnet host of node.
func GetHostName(node clusterid.NodeID) string { return fmt.Sprintf("node%d", node) }

// GetAddress returns the address at which node listens.
func GetAddress(node clusterid.NodeID) string { return GetHostName(node) + ":1" }

// Start returns the serving transport of node, which is closed when the test ends. To restart a
// node, close its transport and call Start again.
func Start(t testing.TB, network *memnet.Network, node clusterid.NodeID, clock *hlc.Clock) *transport.Transport {
	t.Helper()
	return StartWithConfig(t, network, node, transport.Config{Clock: clock})
}

// StartWithConfig is Start with a config, whose Network and Resolve it sets.
func StartWithConfig(
	t testing.TB, network *memnet.Network, node clusterid.NodeID, config transport.Config,
) *transport.Transport {
	t.Helper()
	host := network.Host(GetHostName(node))
	listener, err := host.Listen(GetAddress(node))
	if err != nil {
		t.Fatal(err)
	}
	config.Network, config.Resolve = host, GetAddress
	endpoint := transport.New(config)
	endpoint.RequireVersion(cmp.Or(config.Versions, clusterversion.Supported).Latest)
	endpoint.SetIdentity("test", node)
	endpoint.Serve(listener)
	t.Cleanup(endpoint.Close)
	return endpoint
}

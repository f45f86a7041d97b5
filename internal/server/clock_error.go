package server

import (
	"net"
	"slices"

	"regionsql/internal/topology"
)

// recordKernelClockError gives the clock its error bound (S2), unless all nodes of view read the same clock.
func (n *instance) recordKernelClockError(view *topology.Topology) {
	if n.ReadKernelClockError != nil && spansSeveralMachines(view) {
		n.Clock.RecordKernelError(n.ReadKernelClockError())
	} else {
		n.Clock.IgnoreKernelError()
	}
}

func spansSeveralMachines(view *topology.Topology) bool {
	nodes := view.ListNodes()
	return slices.ContainsFunc(nodes, func(node *topology.Node) bool { return getMachine(node) != getMachine(nodes[0]) })
}

// getMachine returns the host that node advertises, with one name for all loopback addresses.
func getMachine(node *topology.Node) string {
	host, _, _ := net.SplitHostPort(node.Address) // Config.validate has checked the address.
	if net.ParseIP(host).IsLoopback() {
		return "localhost"
	}
	return host
}

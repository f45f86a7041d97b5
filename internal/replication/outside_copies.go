package replication

import (
	"slices"

	"regionsql/internal/clusterid"
)

// A member that is about to vote without all other voters first compares with the nodes that copy the committed log
// (S12). If one of those has more entries than every reachable voter, some disk is older than it seems. The group then
// elects no leader until the missing voter returns, or an operator recovers it from the longest log.

// outsideCheckDelay spares those nodes the requests when all voters answer at once.
const outsideCheckDelay = diskCheckTimeout / 3

// listUnaskedCopies returns the reachable nodes with a copy of the log that have not reported its end. Every node has
// the global log, so its observers stand for them.
func (m *member) listUnaskedCopies() []clusterid.NodeID {
	manager, placement := m.manager, m.group.placement
	nodes := slices.Concat(listExportNodes(placement), placement.ReadReplicas)
	if m.group.isGlobal() {
		nodes = slices.Clone(manager.observerNodes)
	}
	return slices.DeleteFunc(nodes, func(node clusterid.NodeID) bool {
		_, hasReported := m.copiedEnds[node]
		return hasReported || node == manager.config.Node || m.group.isListedAsVoter(node) ||
			!manager.config.Transport.IsReachable(node)
	})
}

func (m *member) requestCopiedEnds() {
	if m.manager.now >= outsideCheckDelay {
		for _, node := range m.listUnaskedCopies() {
			m.group.sendControl(node, new(copyStateRequest))
		}
	}
}

// hasComparedWithCopies gives up on a node that is reachable but does not answer.
func (m *member) hasComparedWithCopies() bool {
	return len(m.listUnaskedCopies()) == 0 || m.manager.now >= m.startedAt+logEndTimeout
}

// lacksCopiedEntries reports whether a log that ends at end lacks a committed entry that those nodes have reported.
func (m *member) lacksCopiedEntries(end logEnd) bool {
	for _, committed := range m.copiedEnds {
		if end.term < committed.term || end.index < committed.index {
			return true
		}
	}
	return false
}

// warnOfLongerCopy is called once per logEndTimeout.
func (m *member) warnOfLongerCopy() {
	if m.group.Leader() == 0 && m.lacksCopiedEntries(m.log.getEnd()) {
		m.group.logger.Error("electing no leader without the commits that a witness or read replica has; "+
			"start the missing voters, or run regionsql region recover", "last_index", m.log.getLastIndex())
	}
}

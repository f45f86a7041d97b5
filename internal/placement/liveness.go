package placement

import (
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

// livenessTracker counts each node's consecutive unanswered polls. Unlike elapsed time, that count does not grow while
// this node is paused.
type livenessTracker struct{ missedPolls map[clusterid.NodeID]int }

// recordPoll is called at most once per pollInterval. It forgets the nodes that were not polled.
func (l *livenessTracker) recordPoll(polled []*topology.Node, reports Reports) {
	missedPolls := map[clusterid.NodeID]int{}
	for _, node := range polled {
		if reports[node.ID] == nil {
			missedPolls[node.ID] = l.missedPolls[node.ID] + 1
		}
	}
	l.missedPolls = missedPolls
}

func (l *livenessTracker) findDeadNodes(timeout time.Duration) map[clusterid.NodeID]bool {
	dead := map[clusterid.NodeID]bool{}
	for node, count := range l.missedPolls {
		dead[node] = time.Duration(count)*pollInterval > timeout
	}
	return dead
}

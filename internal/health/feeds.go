package health

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

// diagnoseFeeds reports the replication slots and archives that have lost changes, or soon will.
func (m *Monitor) diagnoseFeeds(view *topology.Topology) (problems Problems) {
	node := m.Placement.Host.Node
	for _, usage := range m.Feeds.ListUsages() {
		if usage.InvalidReason != "" {
			problems = append(problems, Problem{Kind: FeedInvalidated, Message: usage.Feed + " was invalidated because " + usage.InvalidReason})
		} else if usage.NeedsAlert() {
			problems = append(problems, Problem{Kind: FeedNearQuota, Nodes: []clusterid.NodeID{node}, Message: fmt.Sprintf(
				"%s retains %s for %s, whose quota is %s", formatNodes(view, node), humanize.IBytes(usage.RetainedBytes), usage.Feed,
				humanize.IBytes(usage.QuotaBytes))})
		}
	}
	return problems
}

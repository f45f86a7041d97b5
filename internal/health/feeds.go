package health

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

// maxArchiveLag exceeds a few rounds of the archive, and a failover of its job.
const maxArchiveLag = time.Minute

// diagnoseFeeds reports the replication slots and archives that have lost changes, or soon will, and an archive that stores none.
func (m *Monitor) diagnoseFeeds(view *topology.Topology) (problems Problems) {
	node := m.Placement.Host.Node
	for _, usage := range m.Feeds.ListUsages() {
		if through := usage.ArchivedThrough; through != 0 && m.Placement.Host.Clock.Physical().Sub(through) > maxArchiveLag {
			problems = append(problems, Problem{Kind: ArchiveStalled, Message: "the archive has stored no change since " +
				through.Time().UTC().Format(time.RFC3339) + "; see regionsql archive status"})
		}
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

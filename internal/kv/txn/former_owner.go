package txn

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/topology"
)

// formerOwners routes reads to the groups that had their rows before a range moved. A target has no versions from
// before its copy, but the source keeps the pinned ones. Each group checks that it owned the keys at that time (S4).
type formerOwners struct {
	// reassignmentCount is that of the topology before the first snapshot, or of a later one if that was outdated.
	reassignmentCount int
	// directory, unless nil, is the topology at that count. It routes the reads without locks at or below through.
	directory *topology.Topology
	through   hlc.Timestamp
}

// findDirectory returns nil if request goes to the current owners.
func (f *formerOwners) findDirectory(request *protocol.ReadRequest) *topology.Topology {
	if request.Timestamp > f.through || request.TakesLocks() {
		return nil
	}
	return f.directory
}

// routeSpan is router.Router.RouteSpan for a read of batch.
func (t *transaction) routeSpan(batch *readBatch, span kvkey.Span, reverse bool) (group clusterid.GroupID, boundary []byte) {
	return t.gateway.router.RouteSpanIn(t.routing.formerOwners.findDirectory(&batch.template), span, reverse)
}

// tryOtherOwners reports whether batch must run again, with another directory. A transaction that may still commit
// writes moves its snapshot instead, if it can.
func (t *transaction) tryOtherOwners(batch *readBatch) bool {
	former := &t.routing.formerOwners
	wasRerouted := former.findDirectory(&batch.template) != nil
	hasMoved := slices.ContainsFunc(batch.calls, func(c *readCall) bool {
		// Without uncertainty, Uncertain means that the rows came to the group after the timestamp.
		return c.Response.Status == protocol.Uncertain && c.read.UncertaintyLimit <= c.read.Timestamp && !c.read.TakesLocks() ||
			c.Response.Status == protocol.NotOwner && wasRerouted
	})
	if !hasMoved || t.snapshot.isStale() || !wasRerouted && !t.snapshot.isFixed() && batch.view == nil && !t.hasOnlyRead() {
		return false
	}
	if wasRerouted {
		former.reassignmentCount++
	}
	former.directory = t.gateway.host.GetTopology().RevertDirectory(former.reassignmentCount)
	former.through = max(former.through, batch.template.Timestamp)
	return wasRerouted || former.directory != nil
}

package host

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

// A recovery removes a commit that one copy lacks by reading all copies at an earlier timestamp (S20). So a read
// replica flushes no version above the most advanced read replica of any sibling: another group with the same home.

const (
	progressInterval = time.Second
	// initialProgressTimeout is how long a new process waits for the first progress of a sibling. One whose read
	// replicas are down sends none, but may have sent some to the previous process.
	initialProgressTimeout = maxRetainedLag
	// maxRetainedLag also bounds the surviving commits that a rollback to retained versions discards. It is a minute
	// plus the delay with which package replication saves the entries of a read replica.
	maxRetainedLag = time.Minute + 5*time.Second
	// maxRetainedBytes bounds a replica's versions plus the log after its checkpoint. That log must fit in the tail
	// that package replication saves, which counts retainedEntryOverhead for each entry.
	maxRetainedBytes      = 32 << 20
	retainedEntryOverhead = 128
)

// groupProgress holds, for each group, a timestamp through which a read replica has saved every write.
type groupProgress map[kv.GroupID]hlc.Timestamp

func (p *groupProgress) Code(c *codec.Codec) { codec.Map(c, p, codec.Uint, codec.Int) }

// progressTracker keeps the highest groupProgress that any node has sent. It is safe for concurrent use.
type progressTracker struct {
	startedAt time.Time
	mutex     sync.Mutex
	highest   groupProgress
}

func (t *progressTracker) mergeProgress(received groupProgress) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for group, timestamp := range received {
		t.highest[group] = max(t.highest[group], timestamp)
	}
}

// findLowestProgress returns hlc.MaxTimestamp if no sibling of group has sent any, or zero while one is awaited.
func (t *progressTracker) findLowestProgress(view *topology.Topology, group kv.GroupID) hlc.Timestamp {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lowest := hlc.MaxTimestamp
	for _, sibling := range listSiblings(view, group) {
		if progress := t.highest[sibling.ID]; progress != 0 || time.Since(t.startedAt) < initialProgressTimeout {
			lowest = min(lowest, progress)
		}
	}
	return lowest
}

// listSiblings omits the groups without read replicas.
func listSiblings(view *topology.Topology, group kv.GroupID) (siblings []*topology.Group) {
	home := view.Groups[group].Partition.Home
	for id, other := range view.Groups {
		if id != group && other.Partition.Home == home && len(other.ReadReplicas) > 0 {
			siblings = append(siblings, other)
		}
	}
	return siblings
}

func (h *Host) isRegionalReadReplica(view *topology.Topology, group kv.GroupID) bool {
	listed := view.Groups[group]
	return group != kv.GlobalGroup && listed != nil && slices.Contains(listed.ReadReplicas, h.Node)
}

// getDurableProgress returns the timestamp through which the replica would have every write after a crash, or zero.
func (r *Replica) getDurableProgress() hlc.Timestamp {
	log := r.log.Load()
	if log == nil {
		return 0
	}
	durableIndex, closed := (*log).GetDurablePosition()
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	// A crash leaves no copy at all of a new replica, but an isolated one needs the versions of its siblings.
	if r.state.AppliedIndex <= durableIndex || durableIndex == 0 {
		return r.getLoggedThroughLocked()
	}
	return closed
}

// ReportsDurablePosition implements replication.FlushDeferrer.
func (r *Replica) ReportsDurablePosition() bool {
	view, group := r.host.GetTopology(), r.state.Group.ID
	return r.host.isRegionalReadReplica(view, group) && len(listSiblings(view, group)) > 0
}

// sendProgress informs the read replicas of the siblings, which may be on this node too.
func (h *Host) sendProgress() {
	view, progress, receivers := h.GetTopology(), groupProgress{}, map[kv.NodeID]bool{}
	for group, r := range h.getReplicas() {
		if !h.isRegionalReadReplica(view, group) {
			continue
		}
		progress[group] = r.getDurableProgress()
		for _, sibling := range listSiblings(view, group) {
			for _, node := range sibling.ReadReplicas {
				receivers[node] = true
			}
		}
	}
	payload := codec.Append(nil, &progress)
	for _, node := range slices.Sorted(maps.Keys(receivers)) {
		h.Transport.Send(node, transport.Control, protocol.MethodReportProgress, payload)
	}
}

// updateRetention returns the timestamp, at most through, up to which the replica may flush. The caller holds
// flushMutex.
func (r *Replica) updateRetention(through hlc.Timestamp) hlc.Timestamp {
	limit := through
	if view, group := r.host.GetTopology(), r.state.Group.ID; r.host.isRegionalReadReplica(view, group) {
		lowest := r.host.progress.findLowestProgress(view, group)
		r.mutex.RLock()
		byteCount := r.state.Versions.ByteCount() + r.appliedByteCount - r.checkpointedByteCount
		r.mutex.RUnlock()
		oldestRetained := max(0, r.closed.Get().Add(-maxRetainedLag))
		if lowest = cmp.Or(lowest, oldestRetained); byteCount <= maxRetainedBytes && oldestRetained <= lowest {
			limit = min(limit, lowest)
		}
	}
	r.isFlushDeferred.Store(limit < through)
	return limit
}

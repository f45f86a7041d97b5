package host

import (
	"cmp"
	"sync/atomic"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/deadlock"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// Leaders send their wait-for edges to a detector: short local waits to one in their region, and the others
// also to one for the cluster. Detectors keep no durable state, so any node can be one.
const (
	regionScope = iota
	clusterScope
	scopeCount
)

var minReportedLocalWait = [scopeCount]time.Duration{
	regionScope:  10 * time.Millisecond,
	clusterScope: 200 * time.Millisecond,
}

// reportDelayPerEdge spaces large reports out, which bounds the share of CPU that they take.
const reportDelayPerEdge = 50 * time.Microsecond

type waitReport struct {
	scope uint8
	edges []lock.Edge
}

func (m *waitReport) Code(c *codec.Codec) {
	codec.Uint(c, &m.scope)
	codec.Messages(c, &m.edges)
	if m.scope >= scopeCount {
		c.Fail()
	}
}

// deadlockScope is this node's state as a reporter to, and as the detector of, one scope.
type deadlockScope struct {
	isReporting  atomic.Bool
	nextReportAt time.Time
	detector     deadlock.Detector
}

func (h *Host) reportLockWaits() {
	for index := range h.deadlocks {
		scope := &h.deadlocks[index]
		if scope.isReporting.Load() || time.Now().Before(scope.nextReportAt) {
			continue
		}
		edges := h.ListEdges(minReportedLocalWait[index])
		if len(edges) == 0 {
			return
		}
		scope.isReporting.Store(true)
		scope.nextReportAt = time.Now().Add(time.Duration(len(edges)) * reportDelayPerEdge)
		payload := codec.Append(nil, &waitReport{uint8(index), edges})
		cancelVictims := func(reply []byte, err error) {
			defer scope.isReporting.Store(false)
			if err != nil {
				return
			}
			var victims protocol.TxnList
			if err := codec.Decode(reply, &victims); err == nil && len(victims) > 0 {
				h.BreakWaits(victims)
			}
		}
		detector := h.findDetector(index)
		h.Transport.Start(detector, transport.Foreground, protocol.MethodDetectDeadlocks, payload, cancelVictims)
	}
}

func (h *Host) findDetector(scope int) clusterid.NodeID {
	if leader := h.getGlobal().getLeaderHint(); scope == clusterScope && leader != 0 {
		return leader
	}
	return cmp.Or(h.FindFirstReachableNode(h.Region), h.Node)
}

// FindFirstReachableNode returns the lowest ID among the reachable nodes of region, or zero. Nodes usually agree on it.
func (h *Host) FindFirstReachableNode(region clusterid.RegionID) (first clusterid.NodeID) {
	for id, node := range h.GetTopology().Nodes {
		if node.Region == region && (first == 0 || id < first) && (id == h.Node || h.Transport.IsReachable(id)) {
			first = id
		}
	}
	return first
}

// ListEdges returns the waits in the groups that this node leads, except local ones shorter than minLocalWait.
func (h *Host) ListEdges(minLocalWait time.Duration) (edges []lock.Edge) {
	for _, r := range h.getReplicas() {
		r.mutex.RLock()
		if r.state.Leader != nil {
			edges = r.state.Leader.Locks.AppendEdges(edges, minLocalWait, h.Clock.Now())
		}
		r.mutex.RUnlock()
	}
	return edges
}

// BreakWaits ends the waits of the deadlock victims in the groups that this node leads.
func (h *Host) BreakWaits(victims protocol.TxnList) {
	for _, r := range h.getReplicas() {
		r.mutex.Lock()
		if r.state.Leader != nil {
			r.state.Leader.CancelDeadlocked(victims)
		}
		r.finishStep()
	}
}

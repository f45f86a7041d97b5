package replica

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// Leaders send their wait-for edges to a detector: short waits to one in their region, and long
// ones also to one for the cluster. Detectors keep no durable state, so any node can be one.
const (
	regionScope = iota
	clusterScope
	scopeCount
)

var minimumReportedWait = [scopeCount]time.Duration{regionScope: 10 * time.Millisecond, clusterScope: 700 * time.Millisecond}

const (
	// reportDelayPerEdge spaces large reports out, which bounds the share of CPU that they take.
	reportDelayPerEdge = 50 * time.Microsecond
	waitReportLifetime = 5 * time.Second
)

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
	detector     deadlockDetector
}

func (h *Host) reportLockWaits() {
	for index := range h.deadlocks {
		scope := &h.deadlocks[index]
		if scope.isReporting.Load() || time.Now().Before(scope.nextReportAt) {
			continue
		}
		var edges []lock.Edge
		for _, r := range h.getReplicas() {
			r.mutex.RLock()
			if r.leader != nil {
				edges = r.leader.locks.AppendEdges(edges, minimumReportedWait[index], h.Clock.Now())
			}
			r.mutex.RUnlock()
		}
		if len(edges) == 0 {
			return
		}
		scope.isReporting.Store(true)
		scope.nextReportAt = time.Now().Add(time.Duration(len(edges)) * reportDelayPerEdge)
		payload := codec.Append(nil, &waitReport{uint8(index), edges})
		h.Transport.Start(h.findDetector(index), transport.Foreground, protocol.MethodDetectDeadlocks, payload, func(reply []byte, err error) {
			defer scope.isReporting.Store(false)
			var victims txnList
			if err == nil && codec.Decode(reply, &victims) == nil && len(victims) > 0 {
				h.cancelVictims(victims)
			}
		})
	}
}

func (h *Host) findDetector(scope int) kv.NodeID {
	if leader := h.getGlobal().getLeaderHint(); scope == clusterScope && leader != 0 {
		return leader
	}
	detector := h.Node
	for id, node := range h.GetTopology().Nodes {
		if node.Region == h.Region && id < detector && h.Transport.IsReachable(id) {
			detector = id
		}
	}
	return detector
}

func (h *Host) cancelVictims(victims txnList) {
	for _, r := range h.getReplicas() {
		r.mutex.Lock()
		for i := 0; r.leader != nil && i < len(victims); i++ {
			if owner := r.leader.locks.FindOwner(victims[i]); owner != nil {
				r.leader.locks.CancelWaiters(owner, protocol.Deadlock)
			}
		}
		r.unlock()
	}
}

// deadlockDetector combines the latest report of each node.
type deadlockDetector struct {
	mutex   sync.Mutex
	reports map[kv.NodeID]*nodeWaits
}

type nodeWaits struct {
	receivedAt time.Time
	// firstSeen holds the start of each edge's unbroken run of reports.
	firstSeen map[lock.Edge]time.Time
	// broken holds the edges whose waiter is cancelled with the node's next report.
	broken map[lock.Edge]bool
}

// update records the edges of node, and returns the waiters that it must cancel.
//
// Reports are not simultaneous, so edges that never coexisted could form a cycle. Only edges that
// were reported both before and after one instant, the node's previous report, are combined.
func (d *deadlockDetector) update(node kv.NodeID, edges []lock.Edge) (victims txnList) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.reports == nil {
		d.reports = map[kv.NodeID]*nodeWaits{}
	}
	now := time.Now()
	maps.DeleteFunc(d.reports, func(_ kv.NodeID, waits *nodeWaits) bool { return now.Sub(waits.receivedAt) > waitReportLifetime })
	previous := cmp.Or(d.reports[node], new(nodeWaits))
	current := &nodeWaits{now, make(map[lock.Edge]time.Time, len(edges)), map[lock.Edge]bool{}}
	for _, edge := range edges {
		current.firstSeen[edge] = cmp.Or(previous.firstSeen[edge], now)
		if previous.broken[edge] {
			current.broken[edge] = true
		}
	}
	d.reports[node] = current

	graph := map[protocol.TxnID][]protocol.TxnID{}
	for _, waits := range d.reports {
		for edge, firstSeen := range waits.firstSeen {
			if !firstSeen.After(previous.receivedAt) && !waits.receivedAt.Before(previous.receivedAt) && !waits.broken[edge] {
				graph[edge.Waiter] = append(graph[edge.Waiter], edge.Blocker)
			}
		}
	}
	for _, edge := range breakCycles(graph) {
		for _, waits := range d.reports {
			waits.broken[edge] = true
		}
	}
	for _, edge := range edges {
		if current.broken[edge] {
			victims = append(victims, edge.Waiter)
		}
	}
	return victims
}

// breakCycles removes the youngest transaction of each cycle from graph, and returns the edges by
// which those transactions were part of their cycles.
func breakCycles(graph map[protocol.TxnID][]protocol.TxnID) (broken []lock.Edge) {
	var path []protocol.TxnID
	depths := map[protocol.TxnID]int{}
	// visit returns true once it has broken a cycle. It deletes the vertices that reach none.
	var visit func(txn protocol.TxnID) bool
	visit = func(txn protocol.TxnID) bool {
		if depth, isOnPath := depths[txn]; isOnPath {
			cycle := path[depth:]
			youngest := slices.MaxFunc(cycle, protocol.TxnID.Compare)
			broken = append(broken, lock.Edge{Waiter: youngest, Blocker: cycle[(slices.Index(cycle, youngest)+1)%len(cycle)]})
			delete(graph, youngest)
			return true
		}
		if len(graph[txn]) == 0 {
			return false
		}
		depths[txn], path = len(path), append(path, txn)
		foundCycle := slices.ContainsFunc(graph[txn], visit)
		delete(depths, txn)
		if path = path[:len(path)-1]; !foundCycle {
			delete(graph, txn)
		}
		return foundCycle
	}
	for txn := range graph {
		for visit(txn) {
		}
	}
	return broken
}

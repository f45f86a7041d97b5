// Package deadlock finds cycles in the wait-for edges that leaders report. It reads no clock and does no I/O.
package deadlock

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
)

// waitReportLifetime is how long the edges of a node count without a new report.
const waitReportLifetime = 5 * time.Second

// Detector combines the latest report of each node. The zero value is ready, and safe for concurrent use.
type Detector struct {
	mutex   sync.Mutex
	reports map[clusterid.NodeID]*nodeWaits
}

type nodeWaits struct {
	receivedAt time.Time
	// firstSeen holds the start of each edge's unbroken run of reports.
	firstSeen map[lock.Edge]time.Time
	// broken holds the edges whose waiter is cancelled with the node's next report.
	broken map[lock.Edge]bool
}

// Update records the edges of node, and returns the waiters that it must cancel.
//
// Reports are not simultaneous, so edges that never coexisted could form a cycle. Only edges that
// were reported both before and after one instant, the node's previous report, are combined.
func (d *Detector) Update(node clusterid.NodeID, edges []lock.Edge, now time.Time) (victims protocol.TxnList) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.reports == nil {
		d.reports = map[clusterid.NodeID]*nodeWaits{}
	}
	maps.DeleteFunc(d.reports, func(_ clusterid.NodeID, waits *nodeWaits) bool {
		return now.Sub(waits.receivedAt) > waitReportLifetime
	})
	previous := cmp.Or(d.reports[node], new(nodeWaits))
	current := &nodeWaits{now, make(map[lock.Edge]time.Time, len(edges)), map[lock.Edge]bool{}}
	for _, edge := range edges {
		current.firstSeen[edge] = cmp.Or(previous.firstSeen[edge], now)
		if previous.broken[edge] {
			current.broken[edge] = true
		}
	}
	d.reports[node] = current

	graph := map[protocol.TxnID][]lock.Edge{}
	for _, waits := range d.reports {
		for edge, firstSeen := range waits.firstSeen {
			spansInstant := !firstSeen.After(previous.receivedAt) && !waits.receivedAt.Before(previous.receivedAt)
			if spansInstant && !waits.broken[edge] {
				graph[edge.Waiter] = append(graph[edge.Waiter], edge)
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

// breakCycles removes one waiter of each cycle from graph, and returns the edges by which those were part
// of their cycles.
func breakCycles(graph map[protocol.TxnID][]lock.Edge) (broken []lock.Edge) {
	var path []lock.Edge
	depths := map[protocol.TxnID]int{}
	// visit returns true once it has broken a cycle. It deletes the vertices that reach none.
	var visit func(txn protocol.TxnID) bool
	visit = func(txn protocol.TxnID) bool {
		if depth, isOnPath := depths[txn]; isOnPath {
			edge := lock.PickEdgeToBreak(path[depth:])
			broken = append(broken, edge)
			delete(graph, edge.Waiter)
			return true
		}
		depths[txn] = len(path)
		defer delete(depths, txn)
		for _, edge := range graph[txn] {
			path = append(path, edge)
			foundCycle := visit(edge.Blocker)
			path = path[:len(path)-1]
			if foundCycle {
				return true
			}
		}
		delete(graph, txn)
		return false
	}
	for txn := range graph {
		for visit(txn) {
		}
	}
	return broken
}

package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// edge says that its source must precede its target in any serial order.
type edge struct {
	source, target int
	kind           string
	row            *row // nil for a real-time edge
}

// The kinds of edge, as in Adya's dependency graphs.
const (
	writeWrite = "ww"
	writeRead  = "wr"
	readWrite  = "rw"
	realTime   = "real time"
)

// checkSerializability requires that all applied transactions have a serial
// order, and that those that write have one that also respects real time.
// Read-only transactions are left out of the second test because they are not
// promised to be strictly serializable; checkTiming covers their freshness.
func (c *checker) checkSerializability() {
	edges := c.listDependencies()
	if cycle := findCycle(len(c.Transactions), edges); cycle != nil {
		c.violations.Addf(notSerializable, "%s", c.formatCycle(cycle))
		return
	}
	isWriter := make([]bool, len(c.Transactions))
	for id, t := range c.Transactions {
		isWriter[id] = c.isApplied[id] && t.hasWrite()
	}
	edges = slices.DeleteFunc(edges, func(e edge) bool { return !isWriter[e.source] || !isWriter[e.target] })
	if cycle := findCycle(2*len(c.Transactions), c.appendRealTimeEdges(edges, isWriter)); cycle != nil {
		c.violations.Addf(notStrict, "%s", c.formatCycle(cycle))
	}
}

func (c *checker) listDependencies() (edges []edge) {
	for _, row := range c.rowList {
		edges = c.appendDependencies(edges, row)
	}
	return edges
}

func (c *checker) appendDependencies(edges []edge, row *row) []edge {
	add := func(source, target *Transaction, kind string) {
		if source != nil && target != nil && source != target && c.isApplied[source.ID] && c.isApplied[target.ID] {
			edges = append(edges, edge{source: source.ID, target: target.ID, kind: kind, row: row})
		}
	}
	getWriter := func(position int) *Transaction {
		if position < 0 || position >= len(row.final) || row.elements[row.final[position]] == nil {
			return nil
		}
		return row.elements[row.final[position]].writer
	}
	if row.key.Table != Counters {
		for position := range row.final {
			add(getWriter(position-1), getWriter(position), writeWrite)
		}
		for _, read := range row.reads {
			add(getWriter(len(read.elements)-1), read.reader, writeRead)
			add(read.reader, getWriter(len(read.elements)), readWrite)
		}
		return edges
	}
	// Reservations commute, so only reads order them. "Sold out" is a read of the final state.
	for position, element := range row.final {
		for _, read := range row.reads {
			if slices.Contains(read.elements, element) {
				add(getWriter(position), read.reader, writeRead)
			} else {
				add(read.reader, getWriter(position), readWrite)
			}
		}
		for _, answer := range row.soldOuts {
			add(getWriter(position), answer.requester, writeRead)
		}
	}
	return edges
}

// appendRealTimeEdges connects each writer to all that started after it was
// acknowledged, with a linear number of edges: the acknowledgements are extra
// vertices, numbered after the transactions and chained in order of time.
func (c *checker) appendRealTimeEdges(edges []edge, isWriter []bool) []edge {
	acknowledged := slices.DeleteFunc(slices.Clone(c.Transactions), func(t *Transaction) bool { return !isWriter[t.ID] || t.Outcome != Committed })
	slices.SortFunc(acknowledged, func(a, b *Transaction) int { return cmp.Compare(a.End, b.End) })
	firstVertex := len(c.Transactions)
	for i, t := range acknowledged {
		edges = append(edges, edge{source: t.ID, target: firstVertex + i, kind: realTime})
		if i > 0 {
			edges = append(edges, edge{source: firstVertex + i - 1, target: firstVertex + i, kind: realTime})
		}
	}
	for _, t := range c.Transactions {
		earlierCount, _ := slices.BinarySearchFunc(acknowledged, t.Start, func(t *Transaction, start time.Duration) int { return cmp.Compare(t.End, start) })
		if isWriter[t.ID] && earlierCount > 0 {
			edges = append(edges, edge{source: firstVertex + earlierCount - 1, target: t.ID, kind: realTime})
		}
	}
	return edges
}

func (c *checker) formatCycle(cycle []edge) string {
	const maxOperationCount = 24
	var text strings.Builder
	text.WriteString("cycle:")
	for _, e := range cycle {
		if e.source >= len(c.Transactions) {
			continue
		}
		t := c.Transactions[e.source]
		fmt.Fprintf(&text, "\n      %v %v\n        precedes the next by %s", t, t.Operations[:min(len(t.Operations), maxOperationCount)], e.kind)
		if e.row != nil {
			fmt.Fprintf(&text, " on %v", e.row.key)
		}
	}
	return text.String()
}

// findCycle returns the edges of a short cycle, or nil if the graph is acyclic.
func findCycle(vertexCount int, edges []edge) []edge {
	outgoing, inDegrees := make([][]edge, vertexCount), make([]int, vertexCount)
	for _, e := range edges {
		outgoing[e.source] = append(outgoing[e.source], e)
		inDegrees[e.target]++
	}
	// Kahn's algorithm removes every vertex that no cycle reaches.
	var removed []int
	for vertex, inDegree := range inDegrees {
		if inDegree == 0 {
			removed = append(removed, vertex)
		}
	}
	for i := 0; i < len(removed); i++ {
		for _, e := range outgoing[removed[i]] {
			if inDegrees[e.target]--; inDegrees[e.target] == 0 {
				removed = append(removed, e.target)
			}
		}
	}
	if len(removed) == vertexCount {
		return nil
	}
	// Each remaining vertex has a remaining predecessor, so walking backward ends on a cycle.
	predecessors, vertex := make([]int, vertexCount), 0
	for _, e := range edges {
		if inDegrees[e.source] > 0 {
			predecessors[e.target], vertex = e.source, e.target
		}
	}
	for range vertexCount {
		vertex = predecessors[vertex]
	}
	return findShortestCycle(outgoing, vertex)
}

// findShortestCycle searches breadth first from start, which must be on a cycle.
func findShortestCycle(outgoing [][]edge, start int) []edge {
	reachedBy := map[int]edge{}
	for queue := []int{start}; len(queue) > 0; queue = queue[1:] {
		for _, e := range outgoing[queue[0]] {
			if _, isReached := reachedBy[e.target]; !isReached {
				reachedBy[e.target], queue = e, append(queue, e.target)
			}
		}
	}
	cycle := []edge{reachedBy[start]}
	for last := cycle[0]; last.source != start; cycle = append(cycle, last) {
		last = reachedBy[last.source]
	}
	slices.Reverse(cycle)
	return cycle
}

package main

import (
	"cmp"
	"slices"
	"sort"
)

// dependencyGraph has an edge from each transaction to those that must follow it in a serial order.
type dependencyGraph map[*transaction][]*transaction

func (c *checker) checkSerializability() {
	var writers []*transaction
	for _, t := range c.Transactions {
		if c.actualOutcomes[t] == committed && len(t.listWrittenHomes()) > 0 {
			writers = append(writers, t)
		}
	}
	graph := c.buildGraph(writers)
	graph.addRealTimeEdges(writers)
	if cycle := graph.findCycle(writers); cycle != nil {
		c.addViolation(strictSerializability, "each must precede the next: %v", cycle)
	}
	// Transactions that write nothing, failed ones included, are promised a serial order but not real time.
	if cycle := c.buildGraph(c.Transactions).findCycle(c.Transactions); cycle != nil {
		c.addViolation(serializableSnapshots, "each must precede the next: %v", cycle)
	}
}

// buildGraph puts each of readers after the writes that it saw, and before the other writes of those rows.
func (c *checker) buildGraph(readers []*transaction) dependencyGraph {
	graph := dependencyGraph{}
	for _, reader := range readers {
		for _, r := range reader.Reads {
			for _, w := range c.storedWrites[r.Row] {
				if r.Amounts&w.amount != 0 {
					graph.addEdge(w.writer, reader)
				} else {
					graph.addEdge(reader, w.writer)
				}
			}
		}
	}
	return graph
}

func (g dependencyGraph) addEdge(from, to *transaction) {
	if from != to {
		g[from] = append(g[from], to)
	}
}

// addRealTimeEdges orders each acknowledged transaction before those that start later. A chain of markers, which
// are vertices without an ID, keeps the number of edges linear.
func (g dependencyGraph) addRealTimeEdges(transactions []*transaction) {
	byStart := slices.Clone(transactions)
	slices.SortFunc(byStart, func(a, b *transaction) int { return cmp.Compare(a.Start, b.Start) })
	markers := make([]transaction, len(byStart)+1)
	for index, t := range byStart {
		g.addEdge(&markers[index], t)
		g.addEdge(&markers[index], &markers[index+1])
		if t.Outcome == committed {
			nextIndex := sort.Search(len(byStart), func(i int) bool { return byStart[i].Start > t.End })
			g.addEdge(t, &markers[nextIndex])
		}
	}
}

// findCycle returns the transactions of a cycle that is reachable from roots, or nil.
func (g dependencyGraph) findCycle(roots []*transaction) []*transaction {
	search := cycleSearch{graph: g, isOnPath: map[*transaction]bool{}, isFinished: map[*transaction]bool{}}
	for _, root := range roots {
		if cycle := search.visitVertex(root); cycle != nil {
			return slices.DeleteFunc(cycle, func(t *transaction) bool { return t.ID == 0 })
		}
	}
	return nil
}

// cycleSearch is the state of a depth-first search.
type cycleSearch struct {
	graph                dependencyGraph
	path                 []*transaction
	isOnPath, isFinished map[*transaction]bool
}

func (s *cycleSearch) visitVertex(t *transaction) (cycle []*transaction) {
	if s.isFinished[t] {
		return nil
	}
	if s.isOnPath[t] {
		return s.path[slices.Index(s.path, t):]
	}
	s.path, s.isOnPath[t] = append(s.path, t), true
	for _, successor := range s.graph[t] {
		if cycle := s.visitVertex(successor); cycle != nil {
			return cycle
		}
	}
	s.path, s.isOnPath[t], s.isFinished[t] = s.path[:len(s.path)-1], false, true
	return nil
}

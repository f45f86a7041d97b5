package regex

type state int32

type direction int

const (
	forward direction = iota
	backward
)

// edge consumes one character of class. If class is nil, it consumes nothing and requires constraint.
type edge struct {
	class      *class
	constraint constraint
	target     state
}

// automaton is a nondeterministic finite automaton that can run in both directions.
type automaton struct {
	// edges is indexed by direction and by the state that the edges leave in that direction.
	edges        [2][][]edge
	elementCount int
}

// fragment is the part of the automaton that matches one node. All edges that leave begin and all that
// enter end belong to the fragment, so it can run by itself in either direction.
type fragment struct {
	begin, end  state
	kind        nodeKind
	preference  preference
	groupNumber int
	// children is nil unless the fragment contains a group to report.
	children []fragment
	// remainders holds, for a repetition without a minimum, the state from which the rest matches
	// after each iteration. The last one serves for all further iterations.
	remainders []state
}

const tooComplex = "regular expression is too complex"

func (a *automaton) addState() state {
	a.edges[forward] = append(a.edges[forward], nil)
	a.edges[backward] = append(a.edges[backward], nil)
	return state(len(a.edges[forward]) - 1)
}

func (a *automaton) addEdge(from, to state, label edge) {
	label.target = to
	a.edges[forward][from] = append(a.edges[forward][from], label)
	label.target = from
	a.edges[backward][to] = append(a.edges[backward][to], label)
}

// addSuccessor returns a new state that an edge with label leads to.
func (a *automaton) addSuccessor(from state, label edge) state {
	to := a.addState()
	a.addEdge(from, to, label)
	return to
}

// addNode adds the fragment of n at begin, which no edge leaves yet.
func (a *automaton) addNode(n *node, begin state, reportsGroups bool) fragment {
	if n.kind != sequenceNode || len(n.children) == 0 {
		a.elementCount++
	}
	if a.elementCount > maxElementCount {
		raiseSyntaxError(tooComplex)
	}
	reportsGroups = reportsGroups && n.hasGroup
	f := fragment{begin: begin, end: begin, kind: n.kind, preference: n.preference, groupNumber: n.groupNumber}
	addChild := func(child *node, begin state) (end state) {
		added := a.addNode(child, begin, reportsGroups)
		if reportsGroups {
			f.children = append(f.children, added)
		}
		return added.end
	}
	switch n.kind {
	case classNode, constraintNode:
		f.end = a.addSuccessor(begin, edge{class: n.class, constraint: n.constraint})
	case sequenceNode, groupNode:
		for _, child := range n.children {
			f.end = addChild(child, f.end)
		}
	case alternationNode:
		f.end = a.addState()
		for _, child := range n.children {
			branchEnd := addChild(child, a.addSuccessor(begin, edge{}))
			a.addEdge(branchEnd, f.end, edge{})
		}
	case repetitionNode:
		if reportsGroups && n.minCount > 0 {
			a.addWithLastIteration(&f, n)
		} else {
			a.addIterations(&f, n, reportsGroups)
		}
	}
	return f
}

// addWithLastIteration builds x{m,n} as the sequence of x{m-1,n-1} and x, since only the last iteration
// reports its groups.
func (a *automaton) addWithLastIteration(f *fragment, repetition *node) {
	earlier := *repetition
	earlier.minCount--
	if earlier.maxCount != unbounded {
		earlier.maxCount--
	}
	head := a.addNode(&earlier, f.begin, false)
	last := a.addNode(repetition.children[0], head.end, true)
	f.kind, f.children, f.end = sequenceNode, []fragment{head, last}, last.end
}

// addIterations chains one copy of the operand per iteration. Without an upper bound the last copy loops.
func (a *automaton) addIterations(f *fragment, repetition *node, reportsGroups bool) {
	copyCount := repetition.maxCount
	if repetition.maxCount == unbounded {
		copyCount = max(1, repetition.minCount)
	}
	f.end = a.addState()
	current := f.begin
	var iteration fragment
	for index := range copyCount {
		if index >= repetition.minCount {
			a.addEdge(current, f.end, edge{})
		}
		isReported := reportsGroups && index == 0 // The copies are equivalent, so one divides any iteration.
		iteration = a.addNode(repetition.children[0], a.addSuccessor(current, edge{}), isReported)
		if isReported {
			f.children = []fragment{iteration}
		}
		current = iteration.end
		f.remainders = append(f.remainders, current)
	}
	if repetition.maxCount == unbounded {
		a.addEdge(current, iteration.begin, edge{})
		f.remainders = []state{f.begin}
	}
	a.addEdge(current, f.end, edge{})
}

package sqlhistory

import (
	"cmp"
	"slices"
)

// transactionSet has one bit for each index of problem.transactions.
type transactionSet uint32

// problem asks for a serial order of transactions in which the model gives every observed answer.
// The order may omit those whose outcome is unknown.
type problem struct {
	// violation is what the lack of such an order means.
	violation    string
	transactions []*transaction
	// predecessors[i] must come before transactions[i].
	predecessors      []transactionSet
	required, writers transactionSet
}

// newProblem orders concurrent, by mustPrecede, between the setup and the final read of h.
func newProblem(violation string, h *history, concurrent []*transaction,
	mustPrecede func(first, second *transaction) bool) *problem {
	p := &problem{violation: violation, transactions: append([]*transaction{h.setup, h.final}, concurrent...)}
	// The order of the acknowledgements is usually a solution, so the search tries it first.
	slices.SortFunc(p.transactions, func(a, b *transaction) int {
		return cmp.Compare(a.endedAt.sequence, b.endedAt.sequence)
	})
	p.predecessors = make([]transactionSet, len(p.transactions))
	for i, first := range p.transactions {
		if first.mayHaveWritten() {
			p.writers |= 1 << i
		}
		if first.outcome == unknown {
			continue
		}
		p.required |= 1 << i
		for j, second := range p.transactions {
			if i != j && (first == h.setup || second == h.final || mustPrecede(first, second)) {
				p.predecessors[j] |= 1 << i
			}
		}
	}
	return p
}

// prefix is all that matters of the beginning of an order.
type prefix struct {
	ordered transactionSet
	state   database
}

func (p *problem) hasSolution() bool { return p.canComplete(prefix{}, map[prefix]bool{}) }

// canComplete searches depth first. visited holds the prefixes that were tried.
func (p *problem) canComplete(current prefix, visited map[prefix]bool) bool {
	if p.required&^current.ordered == 0 {
		return true
	}
	// A reader changes nothing, so ordering it as early as possible excludes no solution.
	for i := range p.transactions {
		if p.writers&(1<<i) == 0 && p.isReady(i, current.ordered) {
			discarded := current.state
			if p.transactions[i].replay(&discarded) {
				return p.canComplete(prefix{current.ordered | 1<<i, current.state}, visited)
			}
		}
	}
	if visited[current] {
		return false
	}
	visited[current] = true
	for i := range p.transactions {
		if p.writers&(1<<i) != 0 && p.isReady(i, current.ordered) {
			next := prefix{current.ordered | 1<<i, current.state}
			if p.transactions[i].replay(&next.state) && p.canComplete(next, visited) {
				return true
			}
		}
	}
	return false
}

func (p *problem) isReady(index int, ordered transactionSet) bool {
	return ordered&(1<<index) == 0 && p.predecessors[index]&^ordered == 0
}

// replay runs t on the model, and reports whether that gives the observed answers.
func (t *transaction) replay(state *database) bool {
	var savepoint database
	for i := range t.steps {
		switch next := &t.steps[i]; next.kind {
		case control:
		case setSavepoint:
			savepoint = *state
		case rollBackToSavepoint:
			*state = savepoint
		default:
			if !next.replay(state) {
				return false
			}
		}
	}
	return true
}

func (s *step) replay(state *database) bool {
	switch {
	case s.observed == nil:
		// A failure would have aborted the transaction.
		return !s.apply(state).hasFailed()
	case !s.observed.dependsOnData():
		return true
	case s.observed.hasFailed():
		discarded := *state
		return s.apply(&discarded) == *s.observed
	}
	return s.apply(state) == *s.observed
}

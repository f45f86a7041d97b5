package sqlhistory

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const timeLayout = "15:04:05.000"

// minimize removes from an unsolvable problem each statement without an effect whose answer the
// contradiction does not need. What remains is still a counterexample: a removal only admits more orders.
func (p *problem) minimize() {
	for i, original := range p.transactions {
		t := new(*original)
		p.transactions[i] = t
		for j, candidate := range slices.Backward(original.steps) {
			if candidate.mayHaveEffect() {
				continue
			}
			steps := t.steps
			t.steps = slices.Delete(slices.Clone(steps), j, j+1)
			if p.hasSolution() {
				t.steps = steps
			}
		}
	}
}

func (s *step) mayHaveEffect() bool {
	return !s.accessesRows() || s.kind == mutation && (s.observed == nil || s.observed.rowCount > 0)
}

// isolateTables removes from an unsolvable problem the statements on each table that the contradiction
// does not need, unless a statement connects that table with another.
func (p *problem) isolateTables() {
	for removed := range tableCount {
		reduced, isSeparable := *p, true
		reduced.transactions = nil
		for _, original := range p.transactions {
			t := new(*original)
			t.steps = nil
			for _, next := range original.steps {
				if next.rows&removed.getRows() == 0 {
					t.steps = append(t.steps, next)
				} else if next.rows&^removed.getRows() != 0 {
					isSeparable = false
				}
			}
			reduced.transactions = append(reduced.transactions, t)
		}
		if isSeparable && !reduced.hasSolution() {
			*p = reduced
		}
	}
}

// explain returns the text of a small counterexample. p must have no solution.
func (p *problem) explain(historyID int) string {
	p.minimize()
	p.isolateTables()
	return formatTransactions(historyID, p.transactions)
}

// formatTransactions lists transactions in the order of their starts, without the condition on historyID.
func formatTransactions(historyID int, transactions []*transaction) string {
	var text strings.Builder
	fmt.Fprintf(&text, "history %d", historyID)
	compareStarts := func(a, b *transaction) int { return cmp.Compare(a.startedAt.sequence, b.startedAt.sequence) }
	for _, t := range slices.SortedFunc(slices.Values(transactions), compareStarts) {
		if len(t.listAccesses()) == 0 {
			continue
		}
		fmt.Fprintf(&text, "\n  %s to %s, %s, %s, parameters %v",
			t.startedAt.time.Format(timeLayout), t.endedAt.time.Format(timeLayout),
			t.outcome, t.session, t.usesParameters)
		for _, next := range t.steps {
			text.WriteString(strings.ReplaceAll(next.formatLine(), fmt.Sprintf("history = %d AND ", historyID), ""))
		}
	}
	return text.String()
}

// formatLine marks a batched step with a plus sign. It omits recovery points, which an ignored error implies.
func (s *step) formatLine() string {
	if s.sql == setRecoveryPoint.sql || s.sql == rollBackToRecoveryPoint.sql {
		return ""
	}
	line := "\n      " + s.inlineArguments()
	if s.isBatched {
		line = "\n    + " + s.inlineArguments()
	}
	if s.observed != nil && (s.accessesRows() || s.observed.hasFailed()) {
		line += "  -> " + s.observed.String()
	}
	return line
}

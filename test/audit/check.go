package main

import (
	"fmt"
	"slices"
)

// promise is a guarantee of docs/guarantees.md.
type promise string

const (
	durability            promise = "durability"
	atomicity             promise = "atomicity"
	truthfulErrors        promise = "truthful errors"
	convergence           promise = "convergence"
	strictSerializability promise = "strict serializability"
	serializableSnapshots promise = "serializable snapshots"
	noOversell            promise = "no oversell or duplicate"
	noFalseRejection      promise = "no false rejection"
	committedReads        promise = "committed reads"
	freshness             promise = "freshness"
	monotonicReads        promise = "monotonic reads"
	boundedStaleness      promise = "bounded staleness"
	cutOffRegionRejects   promise = "cut-off region rejects"
	othersKeepCommitting  promise = "others keep committing"
	timelyRefusal         promise = "timely refusal"
	documentedErrors      promise = "documented errors"
	derivedRegions        promise = "derived regions"
	noNeedlessRefusal     promise = "no needless 53400"
)

var promises = []promise{
	durability, atomicity, truthfulErrors, convergence, strictSerializability, serializableSnapshots, noOversell,
	noFalseRejection, committedReads, freshness, monotonicReads, boundedStaleness, cutOffRegionRejects,
	othersKeepCommitting, timelyRefusal, documentedErrors, derivedRegions, noNeedlessRefusal,
}

// storedWrite is a write that the final state includes.
type storedWrite struct {
	writer *transaction
	amount int64
}

type checker struct {
	*history
	violations map[promise][]string

	finalTotals map[rowKey]int64
	// actualOutcomes resolves the unknown outcomes of which the final state has evidence.
	actualOutcomes map[*transaction]outcome
	storedWrites   map[rowKey][]storedWrite
}

// checkHistory returns the violations of each promise. h must have a final state.
func checkHistory(h *history) map[promise][]string {
	c := &checker{
		history:        h,
		violations:     map[promise][]string{},
		finalTotals:    map[rowKey]int64{},
		actualOutcomes: map[*transaction]outcome{},
		storedWrites:   map[rowKey][]storedWrite{},
	}
	for _, row := range h.FinalStates[0].Rows {
		c.finalTotals[row.Row] = row.Total
	}
	for _, t := range h.Transactions {
		c.resolveOutcome(t)
	}
	c.checkFinalStates()
	c.checkClaims()
	c.checkReads()
	c.checkSerializability()
	c.checkErrors()
	c.checkTimeouts()
	c.checkRegionCuts()
	c.checkStalls()
	return c.violations
}

func (c *checker) addViolation(p promise, format string, arguments ...any) {
	c.violations[p] = append(c.violations[p], fmt.Sprintf(format, arguments...))
}

// resolveOutcome compares what t's client was told with the final state.
func (c *checker) resolveOutcome(t *transaction) {
	var evidence []bool // whether each change is stored
	for _, w := range t.Writes {
		isStored := c.finalTotals[w.Row]&w.Amount != 0
		if isStored {
			c.storedWrites[w.Row] = append(c.storedWrites[w.Row], storedWrite{t, w.Amount})
		}
		if !w.IsRolledBack {
			evidence = append(evidence, isStored)
		} else if isStored {
			c.addViolation(atomicity, "%v rolled back its write of %v, which is stored", t, w.Row)
		}
	}
	if t.OrderHome != "" {
		_, isStored := slices.BinarySearch(c.FinalStates[0].OrderIDs, t.ID)
		evidence = append(evidence, isStored)
	}
	hasStored, hasMissing := slices.Contains(evidence, true), slices.Contains(evidence, false)
	switch {
	case t.Outcome == committed && hasMissing:
		c.addViolation(durability, "%v is not stored; writes %v, stored %v", t, t.Writes, evidence)
	case t.Outcome == failed && hasStored:
		c.addViolation(truthfulErrors, "%v is stored: %s", t, t.Message)
	case hasStored && hasMissing:
		c.addViolation(atomicity, "%v is partly stored; writes %v, stored %v", t, t.Writes, evidence)
	}
	switch {
	case hasStored:
		c.actualOutcomes[t] = committed
	case hasMissing:
		c.actualOutcomes[t] = failed
	default:
		c.actualOutcomes[t] = t.Outcome
	}
}

func (c *checker) checkFinalStates() {
	first := c.FinalStates[0]
	for _, state := range c.FinalStates {
		if state.MisplacedRowCount > 0 {
			c.addViolation(derivedRegions, "node %d has %d rows in a wrong region", state.Node, state.MisplacedRowCount)
		}
		if !slices.Equal(state.Rows, first.Rows) || !slices.Equal(state.OrderIDs, first.OrderIDs) {
			c.addViolation(convergence, "nodes %d and %d return different final states", first.Node, state.Node)
		}
	}
	for _, row := range first.Rows {
		unexplained := row.Total
		for _, w := range c.storedWrites[row.Row] {
			unexplained -= w.amount
		}
		if _, takesClaims := supplies[row.Row.Table]; !takesClaims && unexplained != 0 {
			c.addViolation(atomicity, "%v includes the amounts %#x, which no client sent", row.Row, unexplained)
		}
	}
}

func (c *checker) checkClaims() {
	claimants := map[rowKey][]*transaction{}
	for _, t := range c.Transactions {
		if t.Claim != nil {
			claimants[t.Claim.Row] = append(claimants[t.Claim.Row], t)
		}
	}
	for row, transactions := range claimants {
		c.checkClaimsOfRow(row, transactions)
	}
}

func (c *checker) checkClaimsOfRow(row rowKey, claimants []*transaction) {
	var rejected, possiblyGranted []*transaction
	grantedCount := 0
	for _, t := range claimants {
		switch {
		case t.Claim.IsRejected:
			rejected = append(rejected, t)
		case c.actualOutcomes[t] == committed:
			grantedCount++
			possiblyGranted = append(possiblyGranted, t)
		case c.actualOutcomes[t] == unknown:
			possiblyGranted = append(possiblyGranted, t)
		}
	}
	unitCount, storedCount := supplies[row.Table].unitCount, int(c.finalTotals[row])
	switch {
	case max(grantedCount, storedCount) > unitCount:
		c.addViolation(noOversell, "%v has %d units, %d granted and %d stored",
			row, unitCount, grantedCount, storedCount)
	case storedCount < grantedCount:
		c.addViolation(durability, "%v has %d claims granted and %d stored", row, grantedCount, storedCount)
	case storedCount > len(possiblyGranted):
		c.addViolation(truthfulErrors, "%v has %d claims stored, expected at most %d",
			row, storedCount, len(possiblyGranted))
	}
	for _, t := range rejected {
		earlierCount := 0
		for _, other := range possiblyGranted {
			if other.Start < t.Claim.AnsweredAt {
				earlierCount++
			}
		}
		if takenCount := min(earlierCount, storedCount); takenCount < unitCount {
			c.addViolation(noFalseRejection, "%v was rejected with %d of %d units of %v taken",
				t, takenCount, unitCount, row)
		}
	}
}

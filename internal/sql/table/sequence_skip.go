package table

import (
	"cmp"
	"context"
	"math"

	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

const (
	// SkipLostValues advances a sequence by one of these distances, but by at most its remaining range divided by
	// skippedRangeDivisor. The wide one is exact in a float64. A column of type integer can hold the narrow one.
	wideSkipDistance    = 1 << 48
	narrowSkipDistance  = 1 << 26
	skippedRangeDivisor = 16
	wideSkipDigitCount  = 15
	// minWideSkipCount raises wideSkipDistance for a large increment.
	minWideSkipCount = 1 << 26
)

func acceptAll(*schema.Table) bool { return true }

// countSkippedValues returns the number of increments by which a recovery advances position.
func (r skipRule) countSkippedValues(position SequencePosition) int64 {
	sequence := r.relation.Sequence
	if position.LastValue != position.ClampLastValue(sequence) {
		return 0
	}
	valueCount, minCount := wideSkipDistance/sequence.Increment, int64(minWideSkipCount)
	if r.isNarrow {
		valueCount, minCount = narrowSkipDistance/sequence.Increment, 0
	}
	bounded := *sequence
	if r.storable.containsRange(valueRange{position.LastValue, position.LastValue}) { // Beyond it, the values have another use.
		bounded.Minimum, bounded.Maximum = max(sequence.Minimum, r.storable.low), min(sequence.Maximum, r.storable.high)
	}
	return min(max(valueCount, -valueCount, minCount), int64(countSteps(&bounded, position.LastValue)/skippedRangeDivisor))
}

// getSkippedRange returns values that the sequence never returns after a recovery that finds it at position.
func (r skipRule) getSkippedRange(position SequencePosition) valueRange {
	return r.getUsedRange(position, r.countSkippedValues(position))
}

// getUsedRange returns the values that precede position, and valueCount further ones. With CYCLE any value may repeat.
func (r skipRule) getUsedRange(position SequencePosition, valueCount int64) valueRange {
	sequence := r.relation.Sequence
	end := position.LastValue + valueCount*sequence.Increment
	switch {
	case sequence.Cycle:
		return allValues
	case position.IsCalled && sequence.Increment > 0:
		return valueRange{math.MinInt64, end}
	case position.IsCalled:
		return valueRange{end, math.MaxInt64}
	case sequence.Increment > 0 && end > math.MinInt64:
		return valueRange{math.MinInt64, end - 1}
	case sequence.Increment < 0 && end < math.MaxInt64:
		return valueRange{end + 1, math.MaxInt64}
	}
	return valueRange{math.MaxInt64, math.MinInt64}
}

// valueRange includes both bounds. It is empty if low exceeds high.
type valueRange struct{ low, high int64 }

var allValues = valueRange{math.MinInt64, math.MaxInt64}

func (r valueRange) intersectRange(other valueRange) valueRange {
	return valueRange{max(r.low, other.low), min(r.high, other.high)}
}

func (r valueRange) containsRange(other valueRange) bool { return r.intersectRange(other) == other }

// SkipLostValues is EndRun for every sequence, but also skips the values that reservations in the lost part of the
// global log may have had. It renews the limits without the destroyed regions, and without a confirmation by the
// others: one that lacks this commit counts it in the recoveryCount of its own recovery.
func SkipLostValues(ctx context.Context, txn kv.Txn, catalog *schema.Catalog, recoveryCount int) error {
	for _, rule := range listSkipRules(txn, catalog, acceptAll) {
		state, err := rule.readLimitState(ctx, txn, trackedRead)
		if err != nil {
			return err
		}
		for range recoveryCount {
			state.position.LastValue += rule.countSkippedValues(state.position) * rule.relation.Sequence.Increment
		}
		if err := cmp.Or(startGeneration(ctx, txn, rule.relation.Sequence, state.position), state.renewLimit(txn)); err != nil {
			return err
		}
	}
	return nil
}

// SkipStoredValues advances the sequence relation to last, unless that takes over half of its remaining values: last may
// be an explicit key near its bound. It reports whether the sequence has reached last.
func SkipStoredValues(ctx context.Context, store kv.Store, relation *schema.Table, last SequencePosition) (hasReached bool, _ error) {
	sequence, sequences := relation.Sequence, NewSequences(store, new(schema.Cache))
	defer sequences.Close()
	err := sequences.SetValueIf(ctx, SequenceCall{Relation: relation}, last, func(stored SequencePosition) bool {
		isBehind := last.IsAfter(stored, sequence)
		hasReached = !isBehind || countSteps(sequence, last.LastValue) >= countSteps(sequence, stored.ClampLastValue(sequence))/2
		return isBehind && hasReached
	})
	return hasReached, err
}

package report

import (
	"cmp"
	"slices"
)

const (
	// minSampleCount is the number of operations that a p99 needs. With fewer, one lost packet can decide it.
	minSampleCount = 2000
	// allowedMissFraction is the share of operations that a p99 objective lets exceed its bound.
	allowedMissFraction = 0.01
)

// countMisses returns the number of operations that failed or exceeded the p99 objective.
func (s Summary) countMisses() int { return s.SlowCount + s.FailureCount }

// GetMissPercentage returns the share of operations that failed or exceeded the p99 objective.
func (s Summary) GetMissPercentage() float64 {
	return 100 * float64(s.countMisses()) / float64(max(s.Count, 1))
}

func exceedsAllowance(missCount, sampleCount int) bool {
	return float64(missCount) > allowedMissFraction*float64(max(sampleCount, minSampleCount))
}

func (r Row) missesMedian() bool { return r.P50Objective > 0 && r.P50 > r.P50Objective }

// hasConclusiveMiss reports whether the row would still miss its objective with minSampleCount samples.
func (r Row) hasConclusiveMiss() bool {
	return !r.IsObjectiveMet && (r.missesMedian() || r.Count >= minSampleCount || exceedsAllowance(r.countMisses(), r.Count))
}

// hasPersistentMiss is hasConclusiveMiss without the row's worst TimelineInterval.
func (r Row) hasPersistentMiss() bool {
	if r.IsObjectiveMet || r.missesMedian() || len(r.Timeline) < 2 {
		return r.hasConclusiveMiss()
	}
	worst := slices.MaxFunc(r.Timeline, func(a, b Summary) int { return cmp.Compare(a.countMisses(), b.countMisses()) })
	return exceedsAllowance(r.countMisses()-worst.countMisses(), r.Count-worst.Count)
}

// NeedsMoreSamples reports whether the objective is missed, but only by rows with too few samples to judge.
func (r *Report) NeedsMoreSamples() bool {
	return len(r.ListMisses()) > 0 && !slices.ContainsFunc(r.Rows, Row.hasConclusiveMiss)
}

// PredictsMiss reports whether a short run shows that a long one would miss the objective. One stall or a few slow
// operations of a rare kind do not show that.
func (r *Report) PredictsMiss() bool { return slices.ContainsFunc(r.Rows, Row.hasPersistentMiss) }

// FindWorstRow returns the row with an objective that has the highest GetMissPercentage, and among equals the most
// misses. Under overload many rows reach 100%.
func (r *Report) FindWorstRow() (worst Row) {
	for _, row := range r.Rows {
		order := cmp.Or(cmp.Compare(row.GetMissPercentage(), worst.GetMissPercentage()), row.countMisses()-worst.countMisses())
		if row.P99Objective > 0 && order >= 0 {
			worst = row
		}
	}
	return worst
}

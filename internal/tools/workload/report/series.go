package report

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// TimelineInterval is the width of one point of a latency-over-time plot.
	TimelineInterval = time.Second
	maxLatency       = 10 * time.Minute
	totalDigits      = 3
	timelineDigits   = 1
)

// Objective holds upper bounds on the latency of an operation. A zero field sets no bound.
type Objective struct {
	P50 time.Duration
	P99 time.Duration
}

// Series accumulates the latencies of one operation in one region. It is safe for concurrent use.
type Series struct {
	Region    string
	Operation string
	Objective Objective

	mutex     sync.Mutex
	total     distribution
	intervals []distribution
	// completionCounts is Row.CompletionCounts.
	completionCounts []int
}

// Record adds a successful operation that was scheduled at offset from the start of the measurement.
func (s *Series) Record(offset, latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.total.record(latency, totalDigits)
	s.getIntervalLocked(offset).record(latency, timelineDigits)
	index := int((offset + max(latency, 0)) / TimelineInterval)
	for len(s.completionCounts) <= index {
		s.completionCounts = append(s.completionCounts, 0)
	}
	s.completionCounts[index]++
	if s.Objective.P99 > 0 && latency > s.Objective.P99 {
		s.total.slowCount++
		s.getIntervalLocked(offset).slowCount++
	}
}

// HasExhaustedObjective reports whether the operations so far, which are elapsedFraction of the run, include
// more slow ones than the p99 objective allows the whole run.
func (s *Series) HasExhaustedObjective(elapsedFraction float64) bool {
	// The margins cover the random number of arrivals in the rest of the run.
	const allowedFraction, countMargin = 0.012, 5
	s.mutex.Lock()
	defer s.mutex.Unlock()
	expectedCount := float64(s.total.successCount+s.total.failureCount) / elapsedFraction
	missCount := float64(s.total.slowCount + s.total.failureCount)
	return s.Objective.P99 > 0 && missCount > allowedFraction*expectedCount+countMargin
}

// RecordFailure adds a refusal or timeout, which counts as infinite latency.
func (s *Series) RecordFailure(offset time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.total.failureCount++
	s.getIntervalLocked(offset).failureCount++
}

func (s *Series) getIntervalLocked(offset time.Duration) *distribution {
	index := int(offset / TimelineInterval)
	for len(s.intervals) <= index {
		s.intervals = append(s.intervals, distribution{})
	}
	return &s.intervals[index]
}

// Summarize returns the percentiles of what has been recorded.
func (s *Series) Summarize() Row {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	row := Row{
		Region: s.Region, Operation: s.Operation, Summary: s.total.summarize(), CompletionCounts: slices.Clone(s.completionCounts),
		P50Objective: ConvertDuration(s.Objective.P50), P99Objective: ConvertDuration(s.Objective.P99),
	}
	row.IsObjectiveMet = (row.P50Objective == 0 || row.P50 <= row.P50Objective) && (row.P99Objective == 0 || row.P99 <= row.P99Objective)
	for i := range s.intervals {
		row.Timeline = append(row.Timeline, s.intervals[i].summarize())
	}
	return row
}

type distribution struct {
	microseconds *hdrhistogram.Histogram // nil while successCount is 0
	max          time.Duration
	successCount int
	failureCount int
	slowCount    int
}

func (d *distribution) record(latency time.Duration, significantDigits int) {
	if d.microseconds == nil {
		d.microseconds = hdrhistogram.New(1, maxLatency.Microseconds(), significantDigits)
	}
	_ = d.microseconds.RecordValue(min(max(latency, 0), maxLatency).Microseconds()) // The value is in range.
	d.max = max(d.max, latency)
	d.successCount++
}

func (d *distribution) summarize() Summary {
	return Summary{
		Count: d.successCount + d.failureCount, FailureCount: d.failureCount, SlowCount: d.slowCount,
		P50: d.getPermille(500), P99: d.getPermille(990), P999: d.getPermille(999), Max: d.getPermille(1000),
	}
}

// getPermille returns the nearest-rank quantile, with failures ranked above every success.
func (d *distribution) getPermille(permille int) Milliseconds {
	rank := ((d.successCount+d.failureCount)*permille + 999) / 1000
	switch {
	case rank > d.successCount:
		return Milliseconds(math.Inf(1))
	case rank == d.successCount:
		return ConvertDuration(d.max)
	}
	value := d.microseconds.ValueAtPercentile(100 * float64(rank) / float64(d.successCount))
	return ConvertDuration(min(time.Duration(value)*time.Microsecond, d.max))
}

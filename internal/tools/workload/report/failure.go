package report

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// FailureCause says which side gave an operation up.
type FailureCause string

// The causes of failure. Each counts as infinite latency.
const (
	Refused      FailureCause = "refused by the server"
	NotSent      FailureCause = "not sent for lack of an idle connection"
	Abandoned    FailureCause = "abandoned after an earlier step failed"
	OtherFailure FailureCause = "ended by a timeout, a lost connection or another error"
)

// Failure counts the operations of one cause, with the time from their scheduled start until they failed.
type Failure struct {
	Cause FailureCause `json:"cause"`
	Count int          `json:"count"`
	P50   Milliseconds `json:"p50_ms"`
	P99   Milliseconds `json:"p99_ms"`
}

// FailureTimes accumulates failures by cause. It is safe for concurrent use.
type FailureTimes struct {
	mutex   sync.Mutex
	byCause map[FailureCause]*distribution
}

// Record adds an operation that failed elapsed after its scheduled start.
func (f *FailureTimes) Record(cause FailureCause, elapsed time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byCause == nil {
		f.byCause = map[FailureCause]*distribution{}
	}
	if f.byCause[cause] == nil {
		f.byCause[cause] = new(distribution)
	}
	f.byCause[cause].record(elapsed, totalDigits)
}

// Summarize returns an entry for each cause that occurred.
func (f *FailureTimes) Summarize() (failures []Failure) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, cause := range slices.Sorted(maps.Keys(f.byCause)) {
		summary := f.byCause[cause].summarize()
		failures = append(failures, Failure{cause, summary.Count, summary.P50, summary.P99})
	}
	return failures
}

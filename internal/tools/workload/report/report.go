// Package report records latencies, resource usage and violations during a
// run, and formats them as text, JSON or a self-contained HTML page.
package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// busyMachineStartDelay is several times the scheduler's resolution.
const busyMachineStartDelay Milliseconds = 2

// Milliseconds is a latency. It is infinite for a failed operation, which is null in JSON.
type Milliseconds float64

// ConvertDuration returns duration in milliseconds.
func ConvertDuration(duration time.Duration) Milliseconds {
	return Milliseconds(duration) / Milliseconds(time.Millisecond)
}

// IsInfinite reports whether the latency is that of a failed operation.
func (m Milliseconds) IsInfinite() bool { return math.IsInf(float64(m), 1) }

func (m Milliseconds) String() string {
	switch {
	case m.IsInfinite():
		return "inf"
	case m >= 100:
		return strconv.FormatFloat(float64(m), 'f', 0, 64)
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64)
}

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if m.IsInfinite() {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', 3, 64), nil
}

// Summary describes a latency distribution. Count includes the failures.
type Summary struct {
	Count        int `json:"count"`
	FailureCount int `json:"failure_count"`
	// SlowCount is the number of successful operations above the p99 objective, if there is one.
	SlowCount int          `json:"slow_count"`
	P50       Milliseconds `json:"p50_ms"`
	P99       Milliseconds `json:"p99_ms"`
	P999      Milliseconds `json:"p999_ms"`
	Max       Milliseconds `json:"max_ms"`
}

// Row is the latency of one operation in one region.
type Row struct {
	Region    string `json:"region"`
	Operation string `json:"operation"`
	Summary
	P50Objective   Milliseconds `json:"p50_objective_ms,omitempty"`
	P99Objective   Milliseconds `json:"p99_objective_ms,omitempty"`
	IsObjectiveMet bool         `json:"objective_met"`
	// Timeline has one summary for each TimelineInterval, by scheduled start.
	Timeline []Summary `json:"timeline"`
	// CompletionCounts counts the successes in each TimelineInterval, by their end.
	CompletionCounts []int `json:"completion_counts"`
}

// Event marks an instant of the run, such as a fault.
type Event struct {
	OffsetSeconds float64 `json:"offset_seconds"`
	Description   string  `json:"description"`
}

// Report is the outcome of one run of the checkout mix.
type Report struct {
	Title           string  `json:"title"`
	Seed            uint64  `json:"seed"`
	DurationSeconds float64 `json:"duration_seconds"`
	// OfferedRate is the arrival rate of checkouts; CheckoutRate counts those that committed.
	OfferedRate   float64 `json:"offered_checkouts_per_second"`
	CheckoutRate  float64 `json:"checkouts_per_second"`
	CheckoutCount int     `json:"checkout_count"`
	SoldOutCount  int     `json:"sold_out_count"`
	RetryCount    int     `json:"retry_count"`
	// OperationRate counts the successful operations of every kind, by the time of their completion.
	OperationRate float64 `json:"operations_per_second"`
	// The server figures are zero when the servers' processes are not on this machine.
	ServerCPUPerCheckout Milliseconds `json:"server_cpu_ms_per_checkout"`
	DriverCPUPerCheckout Milliseconds `json:"driver_cpu_ms_per_checkout"`
	MaxResidentBytes     int          `json:"max_server_process_resident_bytes"`
	// StartDelayP99 is how late the driver itself started operations. The latencies include it.
	StartDelayP99 Milliseconds `json:"driver_start_delay_p99_ms"`

	IsObjectiveMet bool        `json:"objective_met"`
	Rows           []Row       `json:"operations"`
	Events         []Event     `json:"events,omitempty"`
	Criteria       []Criterion `json:"criteria,omitempty"`
	Failures       []Failure   `json:"failures,omitempty"`
	Errors         []Finding   `json:"errors"`
	Violations     []Finding   `json:"violations"`
}

// SetRows summarizes the series that recorded anything.
func (r *Report) SetRows(allSeries []*Series) {
	for _, series := range allSeries {
		if row := series.Summarize(); row.Count > 0 {
			r.Rows = append(r.Rows, row)
		}
	}
	r.IsObjectiveMet = len(r.Rows) > 0 && len(r.ListMisses()) == 0
}

// GetRateAtObjective returns the offered rate if the run met the objective without a violation, and otherwise 0.
func (r *Report) GetRateAtObjective() float64 {
	if !r.IsObjectiveMet || len(r.Violations) > 0 {
		return 0
	}
	return r.OfferedRate
}

// ListMisses returns the rows that missed their objective.
func (r *Report) ListMisses() []Row {
	return slices.DeleteFunc(slices.Clone(r.Rows), func(row Row) bool { return row.IsObjectiveMet })
}

var columnNames = []string{"region", "operation", "count", "failed", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "objective"}

// FormatCells returns the row's value for each of columnNames.
func (r Row) FormatCells() []string {
	objective := ""
	if r.P99Objective > 0 {
		objective = fmt.Sprintf("%-6s p99 <= %g", FormatVerdict(r.IsObjectiveMet), float64(r.P99Objective))
	}
	if r.P50Objective > 0 {
		objective += fmt.Sprintf(", p50 <= %g", float64(r.P50Objective))
	}
	return []string{r.Region, r.Operation, strconv.Itoa(r.Count), strconv.Itoa(r.FailureCount),
		r.P50.String(), r.P99.String(), r.P999.String(), r.Max.String(), objective}
}

// FormatVerdict returns the word that reports use for an objective.
func FormatVerdict(isMet bool) string {
	if isMet {
		return "met"
	}
	return "MISSED"
}

// FormatSummary returns the lines that follow the latency table.
func (r *Report) FormatSummary() []string {
	lines := []string{fmt.Sprintf("Checkouts: %.0f/s committed of %.0f/s offered for %g s; %d sold out; %d retries; seed %d",
		r.CheckoutRate, r.OfferedRate, r.DurationSeconds, r.SoldOutCount, r.RetryCount, r.Seed)}
	for _, failure := range r.Failures {
		lines = append(lines, fmt.Sprintf("Operations %s: %d, after a median of %v ms and a p99 of %v ms from the scheduled start",
			failure.Cause, failure.Count, failure.P50, failure.P99))
	}
	usage := fmt.Sprintf("CPU per checkout and its 12 queries: driver %.2f ms", float64(r.DriverCPUPerCheckout))
	if r.ServerCPUPerCheckout > 0 {
		usage += fmt.Sprintf(", servers %.2f ms; largest server process %d MiB", float64(r.ServerCPUPerCheckout), r.MaxResidentBytes>>20)
	}
	metCount, objectiveCount := countObjectives(r.Rows)
	lines = append(lines, usage, fmt.Sprintf("Latency objective: %s (met by %d of %d rows; latencies include the driver's start delay, p99 %v ms)",
		FormatVerdict(r.IsObjectiveMet), metCount, objectiveCount, r.StartDelayP99))
	for _, event := range r.Events {
		lines = append(lines, fmt.Sprintf("At %.1f s: %s", event.OffsetSeconds, event.Description))
	}
	for _, criterion := range r.Criteria {
		lines = append(lines, fmt.Sprintf("Objective %s: %s (%s)", FormatVerdict(criterion.IsMet), criterion.Description, criterion.Measured))
	}
	if !r.IsObjectiveMet && r.StartDelayP99 > busyMachineStartDelay {
		lines = append(lines, "The start delay shows that this machine was short of CPU, which inflates every latency")
	}
	if len(r.Violations) > 0 {
		return append(lines, "Checks: FAILED")
	}
	return append(lines, "Checks: passed (no stale read, oversell, false sold-out, wrong price or lost order)")
}

// WriteText prints the report for a terminal.
func (r *Report) WriteText(w io.Writer) {
	fmt.Fprintf(w, "%s\n\n", r.Title)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(columnNames, "\t"))
	for _, row := range r.Rows {
		fmt.Fprintln(table, strings.Join(row.FormatCells(), "\t"))
	}
	table.Flush()
	fmt.Fprintln(w)
	WriteFindings(w, "Error", r.Errors)
	fmt.Fprintln(w, strings.Join(r.FormatSummary(), "\n"))
	WriteFindings(w, "VIOLATION", r.Violations)
}

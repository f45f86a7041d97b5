package contention

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"regionsql/internal/tools/workload/report"
)

// Result describes one run. Durations are in nanoseconds in JSON.
type Result struct {
	System string  `json:"system"`
	Shape  string  `json:"shape"`
	Local  Summary `json:"local"`
	Remote Summary `json:"remote"`
	// LongestGap is the longest time in which buyers were active and none committed.
	LongestGap time.Duration `json:"longest_gap"`
	// Elapsed ends with the last answer to a buyer.
	Elapsed time.Duration `json:"elapsed"`
	// Errors lists the retried errors by SQLSTATE.
	Errors     []report.Finding `json:"errors"`
	Violations []report.Finding `json:"violations"`
}

// Summary describes the checkouts of the local or the remote buyers. Latencies include retries.
type Summary struct {
	BuyerCount int           `json:"buyer_count"`
	PerSecond  float64       `json:"per_second"`
	RetryCount int           `json:"retry_count"`
	Median     time.Duration `json:"median"`
	P99        time.Duration `json:"p99"`
}

func (r *run) summarize(buyers []*buyer) *Result {
	result := &Result{
		System: r.getSystemName(), Shape: r.Shape,
		Errors: r.errors.ListFindings(), Violations: r.violations.ListFindings(),
	}
	commitOffsets := []time.Duration{0}
	for _, b := range buyers {
		result.Elapsed = max(result.Elapsed, b.finishedAt.Sub(r.start))
		for _, committed := range b.checkouts {
			commitOffsets = append(commitOffsets, max(committed.end.Sub(r.start), 0))
		}
	}
	commitOffsets = append(commitOffsets, result.Elapsed)
	slices.Sort(commitOffsets)
	for i, offset := range commitOffsets[1:] {
		result.LongestGap = max(result.LongestGap, offset-commitOffsets[i])
	}
	measured := min(result.Elapsed, r.Duration)
	result.Local = r.summarizeBuyers(buyers[:r.LocalBuyerCount], measured)
	result.Remote = r.summarizeBuyers(buyers[r.LocalBuyerCount:], measured)
	return result
}

func (r *run) getSystemName() string {
	switch {
	case !r.target.IsPostgreSQL:
		return "regionsql"
	case r.IsReadCommitted:
		return "read-committed"
	}
	return "serializable"
}

// summarizeBuyers counts a checkout that ends after the run in the latencies, but not in the rate.
func (r *run) summarizeBuyers(buyers []*buyer, measured time.Duration) Summary {
	summary := Summary{BuyerCount: len(buyers)}
	var latencies []time.Duration
	commitCount := 0
	for _, b := range buyers {
		summary.RetryCount += b.retryCount
		for _, committed := range b.checkouts {
			if !committed.end.After(r.start) {
				continue
			}
			latencies = append(latencies, committed.end.Sub(committed.start))
			if committed.end.Before(r.end) {
				commitCount++
			}
		}
	}
	if len(latencies) > 0 {
		slices.Sort(latencies)
		summary.Median, summary.P99 = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
		summary.PerSecond = float64(commitCount) / measured.Seconds()
	}
	return summary
}

// Results lists several runs.
type Results []*Result

// ListViolations returns the violations of all runs.
func (results Results) ListViolations() (violations []report.Finding) {
	for _, result := range results {
		violations = append(violations, result.Violations...)
	}
	return violations
}

// WriteText prints one row for each run.
func (results Results) WriteText(w io.Writer) {
	const precision = 100 * time.Microsecond
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "shape\tsystem\tlocal\tper s\tp50\tp99\tremote\tper s\tp50\tp99\tlongest gap\telapsed\tretries")
	for _, result := range results {
		fmt.Fprintf(table, "%s\t%s\t", result.Shape, result.System)
		for _, summary := range []Summary{result.Local, result.Remote} {
			fmt.Fprintf(table, "%d\t%.1f\t%v\t%v\t",
				summary.BuyerCount, summary.PerSecond, summary.Median.Round(precision), summary.P99.Round(precision))
		}
		fmt.Fprintf(table, "%v\t%v\t", result.LongestGap.Round(precision), result.Elapsed.Round(time.Millisecond))
		for _, retried := range result.Errors {
			fmt.Fprintf(table, "%s=%d ", retried.Kind, retried.Count)
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	report.WriteFindings(w, "VIOLATION", results.ListViolations())
}

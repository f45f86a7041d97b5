package sqlhistory

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

// maxExamplesPerKind bounds the counterexamples that a Result keeps. It keeps the shortest.
const maxExamplesPerKind = 2

// Result summarizes a run.
type Result struct {
	// HistoryCount is the number of histories that were checked.
	HistoryCount int `json:"history_count"`
	// OutcomeCounts counts their concurrent transactions by outcome.
	OutcomeCounts map[string]int `json:"outcome_counts"`
	// ErrorCounts counts the errors that servers sent, by SQLSTATE.
	ErrorCounts map[string]int `json:"error_counts"`
	// OperationCount is the number of schema changes, range splits and range moves that succeeded.
	OperationCount int              `json:"operation_count"`
	Violations     []report.Finding `json:"violations"`
}

// WriteText prints the counts and the violations.
func (r *Result) WriteText(output io.Writer) {
	fmt.Fprintf(output, "Checked %d histories beside %d schema changes, splits and moves\n",
		r.HistoryCount, r.OperationCount)
	fmt.Fprintf(output, "Transactions by outcome: %s\n", strings.TrimPrefix(fmt.Sprint(r.OutcomeCounts), "map"))
	fmt.Fprintf(output, "Errors by SQLSTATE: %s\n", strings.TrimPrefix(fmt.Sprint(r.ErrorCounts), "map"))
	report.WriteFindings(output, "VIOLATION", r.Violations)
}

func (r *Result) addHistory(h *history) {
	r.HistoryCount++
	for _, t := range h.concurrent {
		r.OutcomeCounts[string(t.outcome)]++
		r.addErrors(h, t)
	}
	r.addErrors(h, h.final)
}

// addErrors counts the errors of t, and reports those that neither a fault nor the rows can explain.
func (r *Result) addErrors(h *history, t *transaction) {
	for _, err := range t.errors {
		failure := result{sqlState: client.GetSQLState(err)}
		if failure.hasFailed() {
			r.ErrorCounts[failure.sqlState]++
		}
		// The setup inserts valid rows under new keys.
		isExplainedByRows := failure.hasFailed() && failure.dependsOnData() && t != h.setup
		if !isExplainedByRows && !isTransient(err) {
			r.addViolation(unexpectedError, fmt.Sprintf("%v in %s", err, formatTransactions(h.id, []*transaction{t})))
		}
	}
}

func isTransient(err error) bool {
	return client.ClassifyError(err) != client.Unexpected || client.GetSQLState(err) == pgerrcode.LockNotAvailable ||
		isOutdatedStatement(err) || errors.Is(err, context.Canceled)
}

// isOutdatedStatement reports whether a prepared statement returns a column whose type has changed.
func isOutdatedStatement(err error) bool {
	return client.GetSQLState(err) == pgerrcode.FeatureNotSupported && strings.Contains(err.Error(), "cached plan")
}

func (r *Result) addViolation(kind, example string) {
	index := slices.IndexFunc(r.Violations, func(finding report.Finding) bool { return finding.Kind == kind })
	if index < 0 {
		index = len(r.Violations)
		r.Violations = append(r.Violations, report.Finding{Kind: kind})
	}
	finding := &r.Violations[index]
	finding.Count++
	finding.Examples = append(finding.Examples, example)
	slices.SortFunc(finding.Examples, func(a, b string) int { return len(a) - len(b) })
	finding.Examples = finding.Examples[:min(len(finding.Examples), maxExamplesPerKind)]
}

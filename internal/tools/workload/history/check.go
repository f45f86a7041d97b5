package history

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"regionsql/internal/tools/workload/report"
)

// The kinds of violation.
const (
	lostWrite           = "acknowledged write is lost"
	failedWriteVisible  = "failed write is visible"
	duplicateWrite      = "write is applied twice"
	partialCommit       = "transaction is partly applied"
	unwrittenValue      = "read of a value that was not written"
	divergentVersions   = "versions of a row diverge"
	ownWriteMissed      = "transaction misreads its own writes"
	staleRead           = "default read misses an acknowledged write"
	nonMonotonicRead    = "default read goes back in time"
	stalenessBound      = "staleness bound exceeded"
	wrongTimestamp      = "wrong read timestamp"
	oversell            = "oversell"
	falseSoldOut        = "false sold-out"
	notSerializable     = "not serializable"
	notStrict           = "not strictly serializable"
	commitWhileIsolated = "write committed in a region that was cut off"
	regionUnavailable   = "region was unavailable"
	unexpectedError     = "unexpected error or malformed result"
	incompleteHistory   = "history proves nothing"
)

// RegionResult counts the transactions of one region's clients.
type RegionResult struct {
	Region         string `json:"region"`
	ReadWriteCount int    `json:"committed_read_write_count"`
	ReadOnlyCount  int    `json:"committed_read_only_count"`
	StaleCount     int    `json:"bounded_stale_count"`
	FailedCount    int    `json:"failed_count"`
	UnknownCount   int    `json:"unknown_count"`
	// LongestOutage is the longest time between two commits of the availability probe.
	LongestOutage time.Duration `json:"longest_outage_ns"`
}

// Result is the outcome of Check.
type Result struct {
	Regions    []RegionResult   `json:"regions"`
	Violations []report.Finding `json:"violations"`
}

// Err describes the violations, or is nil if there are none.
func (r *Result) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	var text strings.Builder
	report.WriteFindings(&text, "VIOLATION", r.Violations)
	return errors.New(strings.TrimSpace(text.String()))
}

// WriteText prints the result for a terminal.
func (r *Result) WriteText(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "region\tread-write\tread-only\tbounded-stale\tfailed\tunknown\tlongest outage")
	for _, region := range r.Regions {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%v\n", region.Region, region.ReadWriteCount, region.ReadOnlyCount,
			region.StaleCount, region.FailedCount, region.UnknownCount, region.LongestOutage.Round(time.Millisecond))
	}
	table.Flush()
	if err := r.Err(); err != nil {
		fmt.Fprintf(w, "Checks: FAILED\n%v\n", err)
		return
	}
	fmt.Fprintln(w, "Checks: passed (durability, strict serializability, freshness, staleness bounds, stock)")
}

// checker is the state of one call of Check.
type checker struct {
	*History
	rows       map[Key]*row
	rowList    []*row // in order of first use, which keeps reports deterministic
	isApplied  []bool // by transaction id: acknowledged, or of unknown outcome with a visible write
	violations report.Tally
}

// Check verifies a history against every guarantee.
func Check(h *History) *Result {
	c := &checker{History: h, rows: map[Key]*row{}, isApplied: make([]bool, len(h.Transactions))}
	c.indexOperations()
	for _, row := range c.rowList {
		c.checkVersions(row)
	}
	for _, row := range c.rowList {
		c.checkFinalState(row)
		c.checkTiming(row)
		if row.key.Table == Counters {
			c.checkStock(row)
		}
	}
	c.checkSerializability()
	c.checkIsolations()
	c.checkAvailability()
	return &Result{Regions: c.summarizeRegions(), Violations: c.violations.ListFindings()}
}

func (c *checker) summarizeRegions() []RegionResult {
	var results []RegionResult
	hasCommit := false
	for _, region := range c.Regions {
		result, hasFinalRead := RegionResult{Region: region}, false
		result.LongestOutage, _ = c.findLongestOutage(region, 0, c.Duration)
		for _, t := range c.Transactions {
			switch {
			case t.Region != region:
			case t.Outcome == Failed:
				result.FailedCount++
			case t.Outcome == Unknown:
				result.UnknownCount++
			case t.Kind == Final:
				hasFinalRead = true
			case t.Kind == BoundedStale:
				result.StaleCount++
			case t.hasWrite():
				result.ReadWriteCount++
				hasCommit = true
			default:
				result.ReadOnlyCount++
			}
		}
		if !hasFinalRead {
			c.violations.Addf(incompleteHistory, "region %s did not read the final state", region)
		}
		results = append(results, result)
	}
	if !hasCommit {
		c.violations.Addf(incompleteHistory, "no write was acknowledged")
	}
	return results
}

package exec

import (
	"strconv"
	"strings"
	"time"

	"regionsql/internal/kv"
)

// Analysis is what a session knows about the statement of an EXPLAIN ANALYZE.
type Analysis struct {
	kv.Stats
	// IsCommitted means that Stats includes the commit.
	IsCommitted bool
	// ForwardedFrom, unless empty, is the region of the client's gateway.
	ForwardedFrom string
}

// summaryLine follows the plan. value is a string, an integer, a time.Duration or a byteCount.
type summaryLine struct {
	name  string
	value any
}

type byteCount int64

func (c byteCount) String() string { return strconv.FormatInt(int64(c), 10) + " bytes" }

var commitNames = [...]string{
	kv.NoCommit: "none", kv.LocalCommit: "local", kv.GlobalCommit: "global",
}

// describeCommit says how statement would commit as a transaction of its own.
func describeCommit(statement *Statement) []summaryLine {
	for _, step := range statement.Mutations {
		if reason := step.Operation.Describe().GlobalCommitReason; reason != "" {
			return []summaryLine{{"commit", "global, because of " + reason}}
		}
	}
	if len(statement.Mutations) == 0 {
		return nil
	}
	return []summaryLine{{"commit", "local, if the rows that it reads and writes are in one region"}}
}

func (it *explainIterator) runStatement() ([]summaryLine, error) {
	state := NewState(it.s.Context, it.explained.Layout)
	state.rowCounts = it.rowCounts
	cursor, startTime := it.explained.newCursor(state), time.Now()
	err := cursor.start(it.s.Context, it.s.Parameters)
	for ok := err == nil; ok; {
		_, ok, err = cursor.Next()
	}
	if err != nil {
		return nil, err
	}
	analysis := Analysis{Stats: it.s.Txn.Stats()}
	if it.s.Host != nil {
		if analysis, err = it.s.Host.FinishAnalysis(it.explained.Writes); err != nil {
			return nil, err
		}
	}
	return append(it.describeAnalysis(analysis), summaryLine{"peak memory", byteCount(state.memoryPeak)},
		summaryLine{"execution time", time.Since(startTime)}), nil
}

func (it *explainIterator) describeAnalysis(analysis Analysis) []summaryLine {
	if analysis.Regions == 0 {
		analysis.Regions = 1 << it.s.LocalRegion
	}
	summary := []summaryLine{
		{"regions", it.s.formatRegions(analysis.Regions)},
		{"cross-region round trips", analysis.CrossRegionRoundTrips},
	}
	if analysis.ForwardedFrom != "" {
		summary = append(summary, summaryLine{"forwarded from", analysis.ForwardedFrom})
	}
	if analysis.ReplicaHomes != 0 {
		summary = append(summary, summaryLine{"read replicas of", it.s.formatRegions(analysis.ReplicaHomes)})
	}
	summary = append(summary, summaryLine{"closed timestamp wait", analysis.ClosedTimestampWait})
	switch {
	case analysis.IsCommitted:
		summary = append(summary, summaryLine{"commit", commitNames[analysis.Commit]})
	case it.explained.Writes:
		summary = append(summary, summaryLine{"commit", commitNames[it.s.Txn.PredictCommit()] + ", not yet run"})
	}
	return summary
}

// formatRegions lists each clusterid.RegionID n whose bit n is set in regionSet.
func (c *Context) formatRegions(regionSet uint64) string {
	var names []string
	for i, name := range c.Regions {
		if regionSet&(2<<i) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

package report

import (
	"testing"
	"time"
)

// newReportWithMisses returns a report with countPerSecond operations and slowCounts[i] slow ones in second i.
func newReportWithMisses(countPerSecond int, slowCounts ...int) *Report {
	series := &Series{Objective: Objective{P99: 5 * time.Millisecond}}
	for second, slowCount := range slowCounts {
		for index := range countPerSecond {
			latency := time.Millisecond
			if index < slowCount {
				latency = time.Second
			}
			series.Record(time.Duration(second)*time.Second, latency)
		}
	}
	result := new(Report)
	result.SetRows([]*Series{series})
	return result
}

func TestMissesAreJudgedOnEnoughSamples(t *testing.T) {
	type verdict struct{ isMet, needsMoreSamples, predictsMiss bool }
	for name, test := range map[string]struct {
		result   *Report
		expected verdict
	}{
		"1% slow":                   {newReportWithMisses(1000, 10, 10, 10), verdict{isMet: true}},
		"1.1% slow":                 {newReportWithMisses(1000, 11, 11, 11), verdict{predictsMiss: true}},
		"one stall":                 {newReportWithMisses(1000, 0, 200, 0), verdict{}},
		"few slow rare operations":  {newReportWithMisses(10, 1, 1, 0), verdict{needsMoreSamples: true}},
		"many slow rare operations": {newReportWithMisses(20, 15, 15, 15), verdict{predictsMiss: true}},
	} {
		actual := verdict{test.result.IsObjectiveMet, test.result.NeedsMoreSamples(), test.result.PredictsMiss()}
		if actual != test.expected {
			t.Errorf("%s: %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestWorstOfEquallySlowRowsHasTheMostMisses(t *testing.T) {
	var result Report
	for _, count := range []int{20, 30, 25} {
		result.Rows = append(result.Rows, newReportWithMisses(count, count).Rows...)
	}
	result.Rows = append(result.Rows, newReportWithMisses(1000, 990).Rows...)
	if worst := result.FindWorstRow(); worst.Count != 30 {
		t.Errorf("the worst row has %d operations, expected 30", worst.Count)
	}
}

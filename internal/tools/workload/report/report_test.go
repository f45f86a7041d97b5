package report

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"
)

func newSeries(failureCount int) *Series {
	series := &Series{Region: "<script>", Operation: "read", Objective: Objective{P99: time.Second}}
	for i := range 1000 - failureCount {
		series.Record(0, time.Duration(i+1)*time.Millisecond)
	}
	for range failureCount {
		series.RecordFailure(2500 * time.Millisecond)
	}
	return series
}

func TestFailuresCountAsInfiniteLatency(t *testing.T) {
	row := newSeries(10).Summarize()
	if math.Abs(float64(row.P50-500)) > 0.5 || row.P99 != 990 || !row.P999.IsInfinite() || !row.Max.IsInfinite() || !row.IsObjectiveMet {
		t.Errorf("with 10 failures in 1000: %+v", row)
	}
	if len(row.Timeline) != 3 || row.Timeline[0].Count != 990 || row.Timeline[2].FailureCount != 10 {
		t.Errorf("timeline %+v, expected the successes in interval 0 and the failures in interval 2", row.Timeline)
	}
	if row := newSeries(11).Summarize(); !row.P99.IsInfinite() || row.IsObjectiveMet {
		t.Errorf("with 11 failures in 1000: %+v", row)
	}
}

func TestMedianObjective(t *testing.T) {
	series := newSeries(0)
	series.Objective.P50 = 400 * time.Millisecond
	if row := series.Summarize(); row.IsObjectiveMet {
		t.Errorf("a median of %v ms met an objective of 400 ms", row.P50)
	}
}

func TestRunWithoutOperationsOrWithViolationsHasNoRate(t *testing.T) {
	empty, wrong := Report{OfferedRate: 5}, Report{OfferedRate: 5, Violations: []Finding{{Kind: "oversell"}}}
	empty.SetRows([]*Series{{}})
	wrong.SetRows([]*Series{newSeries(0)})
	if empty.GetRateAtObjective() != 0 || wrong.GetRateAtObjective() != 0 {
		t.Errorf("rates %g and %g, expected 0", empty.GetRateAtObjective(), wrong.GetRateAtObjective())
	}
}

func TestFormatsHandleInfinityAndMarkup(t *testing.T) {
	result := Report{DurationSeconds: 3, Events: []Event{{1, "<script>"}}, Violations: []Finding{{"oversell", 1, []string{"<script>"}}}}
	result.SetRows([]*Series{newSeries(11)})
	if data, err := json.Marshal(result); err != nil || !strings.Contains(string(data), `"p99_ms":null`) {
		t.Errorf("JSON %s, error %v; expected a null p99_ms", data, err)
	}
	var page, text strings.Builder
	if err := result.WriteHTML(&page); err != nil || !strings.Contains(page.String(), "<circle") {
		t.Errorf("error %v, or no failure is plotted", err)
	}
	for _, forbidden := range []string{"<script", "ZgotmplZ", "NaN", "Inf", "http"} {
		if strings.Contains(page.String(), forbidden) {
			t.Errorf("the page contains %q", forbidden)
		}
	}
	if result.WriteText(&text); !strings.Contains(text.String(), "Checks: FAILED") {
		t.Errorf("the text does not report the violation:\n%s", &text)
	}
}

func TestRowsWithoutAnObjectiveAreNotCountedAsMet(t *testing.T) {
	rows := []Row{{IsObjectiveMet: true}, {P99Objective: 5}, {P99Objective: 5, IsObjectiveMet: true}}
	if criterion := RequireObjective("reads", rows); criterion.IsMet || criterion.Measured != "1 of 2 rows" {
		t.Errorf("the criterion is %+v, expected a miss with 1 of 2 rows", criterion)
	}
	if criterion := RequireObjective("reads", rows[:1]); criterion.IsMet {
		t.Errorf("the criterion is %+v, expected a miss, since no row has an objective", criterion)
	}
}

func TestObjectiveIsExhaustedOnlyWhenTheRestOfTheRunCannotMeetIt(t *testing.T) {
	series := &Series{Objective: Objective{P99: 5 * time.Millisecond}}
	for i := range 1000 {
		latency := time.Millisecond
		if i < 50 {
			latency = time.Second
		}
		series.Record(0, latency)
	}
	if series.HasExhaustedObjective(0.1) || !series.HasExhaustedObjective(0.5) {
		t.Error("50 slow operations must be within the objective of 10,000 operations, and outside that of 2,000")
	}
}

package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"regionsql/internal/tools/workload/report"
)

func TestSelectPutsIrreversibleScenariosLast(t *testing.T) {
	all, err := Select([]string{AllScenarios})
	if err != nil || len(all) != len(Scenarios) || all[len(all)-1].Name != "many-ranges" {
		t.Errorf("selected %v, error %v", all, err)
	}
	if _, err := Select([]string{"overload", "absent"}); err == nil {
		t.Error("an unknown name was accepted")
	}
}

func TestSuiteWritesLinkedPages(t *testing.T) {
	outputDirectory := t.TempDir()
	suite := Suite{{Name: "overload", Report: &report.Report{DurationSeconds: 1, Criteria: []report.Criterion{{Description: "<b>"}}}}}
	if err := suite.writeLatestPages(outputDirectory); err != nil {
		t.Fatal(err)
	}
	for expected, name := range map[string]string{`href="overload.html"`: "index", "MISSED</td><td>&lt;b&gt;": "index", "<svg": "overload"} {
		if page, err := os.ReadFile(filepath.Join(outputDirectory, name+".html")); !strings.Contains(string(page), expected) {
			t.Errorf("%s.html lacks %q; error %v", name, expected, err)
		}
	}
}

func TestMissedObjectiveIsAnError(t *testing.T) {
	suite := Suite{{Name: "load", Report: &report.Report{Criteria: []report.Criterion{{IsMet: true}}}}}
	if err := suite.RequireObjectives(); err != nil {
		t.Errorf("without a miss: %v", err)
	}
	suite = append(suite, Outcome{"backup", &report.Report{Criteria: []report.Criterion{{IsMet: true}, {}}}})
	if err := suite.RequireObjectives(); err == nil || !strings.HasSuffix(err.Error(), " in backup") {
		t.Errorf("error %v, expected one that names only backup", err)
	}
}

func TestOverloadCriteria(t *testing.T) {
	for missedIndex, result := range []report.Report{
		{CheckoutRate: 790, OperationRate: 13_000},
		{CheckoutRate: 2000, OperationRate: 10_000},
		{CheckoutRate: 810, OperationRate: 10_500, Failures: []report.Failure{{P99: 3000}, {P99: 60}}},
	} {
		for index, criterion := range (&run{highestRate: 1000, result: &result}).evaluateOverload() {
			if criterion.IsMet == (index == missedIndex) {
				t.Errorf("case %d: %+v", missedIndex, criterion)
			}
		}
	}
}

package faults

import (
	"sync/atomic"
	"testing"
)

func TestSQLHistories(t *testing.T) {
	var historyCount, violationCount atomic.Int64
	t.Cleanup(func() { t.Logf("in all: %d histories, %d violations", historyCount.Load(), violationCount.Load()) })
	forEachSeed(t, func(t *testing.T, seed uint64) {
		result, err := RunSQLHistories(t.Context(), startSimulation(t, drawOptions(t, seed)))
		if err != nil {
			t.Fatal(err)
		}
		result.WriteText(t.Output())
		historyCount.Add(int64(result.HistoryCount))
		for _, violation := range result.Violations {
			violationCount.Add(int64(violation.Count))
			t.Error(violation.Kind)
		}
	})
}

package faults

import (
	"flag"
	"sync/atomic"
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// At the default, idle nodes use most of the CPU time. At 100, a history costs a third as much.
var concurrency = flag.Int("concurrency", 20, "SQL histories that run at a time in each seed")

// drawSQLHistoryOptions keeps the small memory budget on only one seed in six, because a bulk transaction
// uses no escrow.
func drawSQLHistoryOptions(t *testing.T, seed uint64) servertest.Options {
	options := drawOptions(t, seed)
	configure := options.Configure
	options.Configure = func(id kv.NodeID, config *server.Config) {
		configure(id, config)
		if seed/6%3 != 1 {
			config.TransactionMemoryBytes = 0
		}
	}
	return options
}

func TestSQLHistories(t *testing.T) {
	var historyCount, violationCount atomic.Int64
	t.Cleanup(func() { t.Logf("in all: %d histories, %d violations", historyCount.Load(), violationCount.Load()) })
	forEachSeed(t, func(t *testing.T, seed uint64) {
		result, err := RunSQLHistories(t.Context(), startSimulation(t, drawSQLHistoryOptions(t, seed)), *concurrency)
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

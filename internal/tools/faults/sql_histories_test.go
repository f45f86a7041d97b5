package faults

import (
	"context"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/workload/sqlhistory"
	"regionsql/internal/tools/workload/workloadtest"
)

// At the default, idle nodes use most of the CPU time. At 100, a history costs a third as much.
var concurrency = flag.Int("concurrency", 20, "SQL histories that run at a time in each seed")

func TestSQLHistories(t *testing.T) {
	checkSQLHistories(t, func(t *testing.T, seed uint64) (*sqlhistory.Result, error) {
		return RunSQLHistories(t.Context(), startSimulation(t, drawOptions(t, seed)), *concurrency)
	})
}

// On six healthy nodes a history is cheaper, and more schema changes complete.
func TestHealthyClusterWithRandomSQL(t *testing.T) {
	checkHealthyCluster(t, 2, sqlhistory.Config{Duration: *duration, Concurrency: 5 * *concurrency})
}

func TestRandomFilteredScans(t *testing.T) {
	checkHealthyCluster(t, 1, sqlhistory.Config{
		Duration: *duration / 2, Concurrency: 3 * *concurrency, HasOnlyPredicates: true,
	})
}

func TestRandomFunctionCalls(t *testing.T) {
	checkHealthyCluster(t, 1, sqlhistory.Config{
		Duration: *duration / 2, Concurrency: 3 * *concurrency, HasOnlyFunctions: true,
	})
}

func checkHealthyCluster(t *testing.T, nodesPerRegion int, config sqlhistory.Config) {
	checkSQLHistories(t, func(t *testing.T, seed uint64) (*sqlhistory.Result, error) {
		cluster := servertest.Start(t, servertest.Options{
			NodesPerRegion: nodesPerRegion, ClockSkew: 20 * time.Millisecond, Seed: seed,
		})
		config := config
		config.Seed, config.ReportEvent = seed, func(message string) { fmt.Fprintln(t.Output(), message) }
		workload, err := sqlhistory.Prepare(t.Context(), workloadtest.DescribeCluster(cluster), config)
		if err != nil {
			return nil, err
		}
		workload.Run(t.Context(), func() {})
		ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
		defer cancel()
		return workload.Finish(ctx)
	})
}

func checkSQLHistories(t *testing.T, run func(t *testing.T, seed uint64) (*sqlhistory.Result, error)) {
	var historyCount, violationCount atomic.Int64
	t.Cleanup(func() { t.Logf("in all: %d histories, %d violations", historyCount.Load(), violationCount.Load()) })
	forEachSeed(t, func(t *testing.T, seed uint64) {
		result, err := run(t, seed)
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

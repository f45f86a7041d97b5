package faults

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/tools/workload/shop"
	"regionsql/internal/tools/workload/workloadtest"
)

// The stock comes from read replicas, and the orders and restocks from an older backup. Inserting the lost ones again
// must remove every finding of the check.
func TestLostOrdersAndRestocksExplainTheStockAfterARecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Seed: *firstSeed, NodesPerRegion: 1})
		target, connection, logDirectory := workloadtest.DescribeCluster(cluster), cluster.Connect(1), t.TempDir()
		runMix := func(seed uint64) {
			_, err := shop.Run(t.Context(), target, shop.Config{
				Rate: max(*checkoutRate, 60), Duration: 10 * time.Second, Seed: seed,
				LogDirectory: logDirectory, Progress: io.Discard,
			})
			testutil.RequireNoError(t, err)
		}
		countFindings := func() map[string]int {
			result, err := shop.Check(t.Context(), target, logDirectory, io.Discard)
			testutil.RequireNoError(t, err)
			counts := map[string]int{}
			for _, finding := range result.Violations {
				counts[finding.Kind] = finding.Count
			}
			return counts
		}
		testutil.RequireNoError(t, shop.Init(t.Context(), target, shop.NewDataset(1000), io.Discard))
		runMix(*firstSeed)
		var backup bytes.Buffer
		_, err := connection.PgConn().CopyTo(t.Context(), &backup, "COPY regionsql.backup TO STDOUT")
		testutil.RequireNoError(t, err)
		runMix(*firstSeed + 1)

		executeForEachTable := func(statement string) {
			for _, table := range []string{"orders", "order_lines", "stock_adjustments"} {
				servertest.Execute(t, connection, strings.ReplaceAll(statement, "{table}", table))
			}
		}
		executeForEachTable("CREATE TABLE saved_{table} AS SELECT * FROM {table} WHERE region = 'eu-west'")
		cluster.Wipe(3)
		cluster.Restart(3)
		time.Sleep(10 * time.Second)
		_, err = cluster.Recover(t.Context(), 1,
			servertest.RecoverOptions{Name: "eu-west", AcceptsDataLoss: true, AcceptsPartialTransactions: true, Backup: backup.Bytes()})
		testutil.RequireNoError(t, err)
		counts := countFindings()
		t.Logf("after the recovery: %v", counts)
		if counts["stock does not match the orders"] == 0 {
			t.Error("expected stock rows that do not match the orders")
		}

		executeForEachTable("INSERT INTO {table} SELECT * FROM saved_{table} ON CONFLICT DO NOTHING")
		counts = countFindings()
		if len(counts) > 0 {
			t.Errorf("the lost rows do not explain the findings %v", counts)
		}
	})
}

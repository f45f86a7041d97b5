package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/schema"
	"regionsql/internal/testutil"
)

// Both tables have 100 rows in each region, and their backup lacks the column number. The recoveries of two regions fill it again.
func TestS21RepeatedFillsRepeatNoValueOfASequence(t *testing.T) {
	const addColumns = "ALTER TABLE orders ADD number smallint DEFAULT nextval('numbers'); ALTER TABLE refunds ADD number smallint DEFAULT nextval('numbers')"
	for name, statements := range map[string][]string{
		"exhausted":            {"CREATE SEQUENCE numbers MAXVALUE 620", addColumns},
		"exhausted descending": {"CREATE SEQUENCE numbers AS smallint INCREMENT -1 MINVALUE -620", addColumns},
		"dropped":              {"CREATE SEQUENCE numbers", addColumns, "DROP SEQUENCE numbers CASCADE"},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
				connection := cluster.Connect(1)
				for _, table := range []string{"orders", "refunds"} {
					servertest.Execute(t, connection, "CREATE TABLE "+table+` (id int, region text, PRIMARY KEY (region, id))
						WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = 0)`)
					servertest.Execute(t, connection, "INSERT INTO "+table+
						" SELECT id, region FROM generate_series(1, 100) id, unnest('{us-east,us-west,eu-west}'::text[]) region")
				}
				backup := takeBackup(t, connection, "")
				for _, statement := range statements {
					servertest.Execute(t, connection, statement)
				}
				time.Sleep(90 * time.Second) // The storage of a dropped sequence is reclaimed.
				cluster.Restart(1, 2, 3)     // The nodes forget their blocks of values.
				cluster.WaitUntilReady(1, 2, 3)
				connection = cluster.Connect(1)
				for _, region := range []string{"eu-west", "us-west"} {
					wipeAndRestart(t, cluster, cluster.ListNodes(region)...)
					options := acceptPartial(region)
					options.Backup = backup
					requireOutput(t, cluster, 1, options, "the backup")
				}
				const query = "SELECT count(DISTINCT number) FROM (TABLE orders UNION ALL TABLE refunds) numbered"
				if valueCount := servertest.QueryValue[int](t, connection, query); valueCount != 600 {
					t.Errorf("the 600 rows have %d distinct values", valueCount)
				}
			})
		})
	}
}

func TestSequenceOfAFillIsDeletedOnlyAfterItsDropAndThatOfAllItsTables(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE SEQUENCE live; CREATE SEQUENCE dropped")
		for _, name := range []string{"orders", "refunds"} {
			servertest.Execute(t, connection, "CREATE TABLE "+name+" WITH (home_region = 'eu-west') AS SELECT 1 AS id")
			servertest.Execute(t, connection, "ALTER TABLE "+name+" ADD a int DEFAULT nextval('live'), ADD b int DEFAULT nextval('dropped')")
		}
		for _, step := range []struct {
			statement     string
			expectedCount int
		}{{"DROP SEQUENCE dropped CASCADE", 2}, {"DROP TABLE orders", 2}, {"DROP TABLE refunds", 1}, {"DROP SEQUENCE live", 0}} {
			servertest.Execute(t, connection, step.statement)
			time.Sleep(90 * time.Second)
			prefix := kvkey.AppendIndexPrefix(nil, kvkey.UnleasedGlobal, kvkey.SchemaKeyspace, schema.SequenceStateIndex)
			scans := []kv.Scan{{Span: kvkey.PrefixSpan(prefix)}}
			testutil.RequireNoError(t, kv.RunTransaction(t.Context(), cluster.GetStore(1).NewSession(), kv.TxnOptions{ReadOnly: true},
				func(txn kv.Txn) error { return txn.Scan(t.Context(), scans, kv.ReadOptions{}) }))
			if len(scans[0].Pairs) != step.expectedCount {
				t.Errorf("%d sequences have a position after %s, expected %d", len(scans[0].Pairs), step.statement, step.expectedCount)
			}
		}
	})
}

// countValuesAfterRestart returns the distinct values in 5,100 rows. The last 4,900 follow a RESTART above the filled values,
// and precede lastStatement and a recovery that repeats the fill.
func countValuesAfterRestart(t *testing.T, cluster *servertest.Cluster, lastStatement string) int {
	connection := cluster.Connect(1)
	servertest.Execute(t, connection, `CREATE SEQUENCE numbers; CREATE TABLE orders (id int, region text, PRIMARY KEY (region, id))
		WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = 0)`)
	servertest.Execute(t, connection, "INSERT INTO orders SELECT id, region FROM generate_series(1, 100) id, unnest('{us-east,eu-west}'::text[]) region")
	options := acceptPartial("eu-west")
	options.Backup = takeBackup(t, connection, "")
	servertest.Execute(t, connection, "ALTER TABLE orders ADD number int DEFAULT nextval('numbers')")
	nextValue := servertest.QueryValue[string](t, connection, "SELECT (max(number) + 1)::text FROM orders")
	servertest.Execute(t, connection, "ALTER SEQUENCE numbers RESTART "+nextValue)
	servertest.Execute(t, connection, "INSERT INTO orders (id, region) SELECT id, 'us-east' FROM generate_series(101, 5000) id")
	servertest.Execute(t, connection, lastStatement)
	wipeAndRestart(t, cluster, cluster.ListNodes("eu-west")...)
	requireOutput(t, cluster, 1, options, "the backup")
	return servertest.QueryValue[int](t, connection, "SELECT count(DISTINCT number) FROM orders")
}

func TestS21RepeatedFillDrawsFromARestartedSequenceThatNoColumnOwns(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		if valueCount := countValuesAfterRestart(t, cluster, "SELECT"); valueCount != 5100 {
			t.Errorf("the 5100 rows have %d distinct values", valueCount)
		}
	})
}

// The record of the fill has only the state from before the RESTART.
func TestRepeatedFillStillRepeatsValuesOfARestartedAndDroppedSequence(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		if countValuesAfterRestart(t, cluster, "DROP SEQUENCE numbers CASCADE") == 5100 {
			t.Error("no value repeats; if that is fixed, make this a regression test, and edit docs/known-issues.md")
		}
	})
}

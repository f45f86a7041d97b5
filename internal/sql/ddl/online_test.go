package ddl_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

const accountsTable = `CREATE TABLE t (id int PRIMARY KEY, region text NOT NULL, code int, tag int, balance int NOT NULL DEFAULT 0);
	INSERT INTO t SELECT n, (ARRAY['us-east', 'us-west', 'eu-west'])[1 + n %% 3], n, n %% 7 FROM generate_series(1, %d) n`

// writeLoad changes the rows of t from every node. The balances add up to depositCount, and the
// table gains insertCount rows.
type writeLoad struct {
	depositCount, insertCount, statementCount atomic.Int64
	isStopped                                 atomic.Bool
	writers                                   sync.WaitGroup
}

func (l *writeLoad) runWriter(t *testing.T, connection *pgx.Conn, number, rowCount int) {
	random := rand.New(rand.NewPCG(1, uint64(number)))
	for fresh := (number + 1) * 1_000_000; !l.isStopped.Load(); fresh++ {
		id, region := 1+random.IntN(rowCount), []string{"us-east", "us-west", "eu-west"}[random.IntN(3)]
		operation := []struct {
			statement string
			counter   *atomic.Int64
			sign      int64
		}{
			{fmt.Sprintf("UPDATE t SET balance = balance + 1 WHERE id = %d AND region = '%s'", id, region), &l.depositCount, 1},
			{fmt.Sprintf("UPDATE t SET balance = balance + 1, code = %d, tag = %d WHERE id = %d", fresh, fresh%7, id), &l.depositCount, 1},
			{fmt.Sprintf("UPDATE t SET balance = balance + 1, region = '%s' WHERE id = %d", region, id), &l.depositCount, 1},
			{fmt.Sprintf("INSERT INTO t (id, region, code, tag) VALUES (%d, '%s', %d, 0)", fresh, region, fresh), &l.insertCount, 1},
			{fmt.Sprintf("DELETE FROM t WHERE id = %d AND balance = 0", id), &l.insertCount, -1},
		}[random.IntN(5)]
		tag, err := connection.Exec(context.Background(), operation.statement)
		if err != nil && !pgerrcode.IsTransactionRollback(servertest.GetSQLState(err)) {
			t.Errorf("%s: %v", operation.statement, err)
			return
		}
		operation.counter.Add(operation.sign * tag.RowsAffected())
		l.statementCount.Add(tag.RowsAffected())
		time.Sleep(5 * time.Millisecond)
	}
}

func TestSchemaChangesUnderWriteLoad(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rowCount, writersPerNode = 600, 4
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, ClockSkew: 10 * time.Millisecond})
		connection := cluster.Connect(2)
		servertest.Execute(t, connection, fmt.Sprintf(accountsTable, rowCount)+"; CREATE TABLE tags (tag int PRIMARY KEY); INSERT INTO tags SELECT generate_series(0, 6)")
		var load writeLoad
		stopLoad := func() {
			load.isStopped.Store(true)
			load.writers.Wait()
		}
		defer stopLoad()
		for number, node := range slices.Repeat(cluster.ListNodes(), writersPerNode) {
			writer := cluster.Connect(node)
			load.writers.Go(func() { load.runWriter(t, writer, number, rowCount) })
		}
		for _, change := range []string{
			"CREATE INDEX ON t (tag) WHERE code % 2 = 0",
			"CREATE UNIQUE INDEX ON t (code)",
			"CREATE INDEX ON t USING gin ((ARRAY[code, tag]))",
			"ALTER TABLE t SET (read_replicas = 2)",
			"ALTER TABLE t SET (locality = 'regional_by_row', region_column = 'region')",
			"BEGIN; CREATE INDEX by_balance ON t (balance); COMMIT",
			"DROP INDEX by_balance",
			"ALTER TABLE t ALTER balance TYPE numeric(12,2), ADD CHECK (balance >= 0), ADD FOREIGN KEY (tag) REFERENCES tags",
			"ALTER TABLE t DROP CONSTRAINT t_pkey, ADD UNIQUE (id), ADD number bigserial PRIMARY KEY",
			"ALTER TABLE t SET (locality = 'global')",
			"ALTER TABLE t DROP number, SET (locality = 'regional', home_region = 'eu-west')",
		} {
			startTime, before := time.Now(), load.statementCount.Load()
			servertest.Execute(t, connection, change)
			t.Logf("%v, %d writes: %s", time.Since(startTime), load.statementCount.Load()-before, change)
			checkIndexes(t, cluster.GetStore(1))
		}
		stopLoad()
		expected := fmt.Sprintf("%d %d", rowCount+load.insertCount.Load(), load.depositCount.Load())
		if actual := servertest.QueryValue[string](t, connection, "SELECT count(*) || ' ' || sum(balance)::int FROM t"); actual != expected || load.depositCount.Load() == 0 {
			t.Errorf("row count and total balance are %s, expected %s", actual, expected)
		}
	})
}

func TestChangeOfCrashedGatewayIsCompleted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		survivor, victim, store := cluster.Connect(1), cluster.Connect(3), cluster.GetStore(1)
		servertest.Execute(t, survivor, fmt.Sprintf(accountsTable, 5000))
		const change = "ALTER TABLE t ADD token uuid NOT NULL DEFAULT gen_random_uuid() UNIQUE"
		holder := cluster.Connect(1)
		servertest.Execute(t, holder, "BEGIN; SELECT FROM t WHERE id = 5000 FOR UPDATE") // This blocks the last batch.
		var client sync.WaitGroup
		client.Go(func() { victim.Exec(t.Context(), change) })
		for loadTable(t, store).Change == nil {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(400 * time.Millisecond)
		cluster.Isolate(3)
		cluster.Kill(3)
		client.Wait()
		if loadTable(t, store).Change == nil {
			t.Fatal("the change ended before the crash")
		}
		servertest.Execute(t, survivor, "INSERT INTO t VALUES (0, 'us-east')")
		if _, err := survivor.Exec(t.Context(), "SELECT 1; "+change); servertest.GetSQLState(err) != pgerrcode.ObjectInUse {
			t.Errorf("a change in a transaction block returned %v, expected 55006", err)
		}
		servertest.Execute(t, holder, "ROLLBACK")
		servertest.Execute(t, survivor, "COMMENT ON TABLE t IS 'waits for the change'")
		checkIndexes(t, store)
		if count := servertest.QueryValue[string](t, survivor, "SELECT count(DISTINCT token)::text FROM t"); count != "5001" {
			t.Errorf("the table has %s tokens, expected 5001", count)
		}
	})
}

func TestOnlineChangeReplacesEntriesOfGeneratedColumn(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{
		"converted":       "ALTER TABLE t ALTER third TYPE numeric(14,4)",
		"new unique key":  "ALTER TABLE t ADD doubled int GENERATED ALWAYS AS (code * 2) STORED UNIQUE",
		"new primary key": "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD doubled int GENERATED ALWAYS AS (code * 2) STORED PRIMARY KEY",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const rowCount = 600
				cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
				connection := cluster.Connect(2)
				servertest.Execute(t, connection, fmt.Sprintf(accountsTable, rowCount))
				servertest.Execute(t, connection, "ALTER TABLE t ADD third numeric(12,2) GENERATED ALWAYS AS (code / 3.0) STORED")
				servertest.Execute(t, connection, "CREATE INDEX ON t (third)")
				var load writeLoad
				for number, node := range slices.Repeat(cluster.ListNodes(), 2) {
					writer := cluster.Connect(node)
					load.writers.Go(func() { load.runWriter(t, writer, number, rowCount) })
				}
				_, err := connection.Exec(t.Context(), change)
				load.isStopped.Store(true)
				load.writers.Wait()
				if err != nil {
					t.Fatal(err)
				}
				checkIndexes(t, cluster.GetStore(1))
				expected := fmt.Sprintf("%d %d", rowCount+load.insertCount.Load(), load.depositCount.Load())
				if actual := servertest.QueryValue[string](t, connection, "SELECT count(*) || ' ' || sum(balance) FROM t"); actual != expected {
					t.Errorf("row count and total balance are %s, expected %s", actual, expected)
				}
			})
		})
	}
}

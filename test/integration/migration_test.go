package integration

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/schema"
)

func executeWithin(t *testing.T, connection *pgx.Conn, limit time.Duration, statement string) {
	t.Helper()
	start := time.Now()
	servertest.Execute(t, connection, statement)
	if elapsed := time.Since(start); elapsed > limit {
		t.Errorf("%s took %v of virtual time, expected at most %v", statement, elapsed, limit)
	}
}

func TestCollectorDoesNotDelayALongMigration(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		const tableCount = 250
		connection := cluster.Connect(2)
		var tables strings.Builder
		for number := range tableCount {
			fmt.Fprintf(&tables, "CREATE TABLE p%d (id text NOT NULL);", number)
		}
		servertest.Execute(t, connection, tables.String())
		for number := range tableCount {
			executeWithin(t, connection, time.Second, fmt.Sprintf("ALTER TABLE p%d ADD PRIMARY KEY (id)", number))
		}
		garbage := kvkey.PrefixSpan(kvkey.AppendIndexPrefix(nil, kvkey.UnleasedGlobal, kvkey.SchemaKeyspace, schema.CleanupIndex))
		servertest.WaitUntil(t, 80*time.Second, func() error {
			session := cluster.GetStore(1).NewSession()
			return kv.RunTransaction(t.Context(), session, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
				scans := []kv.Scan{{Span: garbage}}
				if err := txn.Scan(t.Context(), scans, kv.ReadOptions{}); err != nil {
					return err
				}
				if len(scans[0].Pairs) > 0 || !scans[0].Done {
					return fmt.Errorf("at least %d garbage rows remain", len(scans[0].Pairs))
				}
				return nil
			})
		})
	})
}

func waitForOnlineChange(t *testing.T, store kv.Store, tableName string) {
	var catalogs schema.Cache
	for range 1000 {
		txn := store.NewSession().Begin(kv.TxnOptions{ReadOnly: true})
		txn.BeginStatement(kv.StatementOptions{})
		catalog, err := catalogs.GetCatalog(t.Context(), txn)
		txn.Rollback()
		if err == nil && catalog.FindTable(schema.PublicNamespaceOID, tableName).Change != nil {
			return
		}
		time.Sleep(5 * time.Millisecond)
	}
	t.Fatalf("no online change of %s has begun", tableName)
}

func TestRewriteKeepsWritesWithRandomKeysLocal(t *testing.T) {
	for _, change := range []string{"ALTER total TYPE numeric", "ADD token uuid DEFAULT gen_random_uuid() UNIQUE"} {
		t.Run(change, func(t *testing.T) {
			runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
				migrator, writer := cluster.Connect(1), cluster.Connect(2)
				servertest.Execute(t, migrator, `CREATE TABLE orders
					(region text, total int, id uuid DEFAULT gen_random_uuid() PRIMARY KEY)
					WITH (locality = 'regional_by_row', region_column = 'region');
					INSERT INTO orders VALUES ('eu-west', 1), ('us-west', 1)`)
				changed := make(chan error, 1)
				go func() {
					_, err := migrator.Exec(context.Background(), "ALTER TABLE orders "+change)
					changed <- err
				}()
				waitForOnlineChange(t, cluster.GetStore(1), "orders")
				cluster.Isolate(3)
				time.Sleep(3 * time.Second)
				const localLimit = 40 * time.Millisecond
				executeWithin(t, writer, localLimit, "INSERT INTO orders VALUES ('us-west', 4)")
				executeWithin(t, writer, localLimit, "UPDATE orders SET total = total * 2 WHERE region = 'us-west'")
				if len(changed) > 0 {
					t.Fatalf("the schema change ended before the writes, with %v", <-changed)
				}
				cluster.Network.Heal()
				if err := <-changed; err != nil {
					t.Fatal(err)
				}
				if sum := servertest.QueryValue[int](t, writer, "SELECT sum(total)::int FROM orders"); sum != 11 {
					t.Errorf("the sum of total is %d, expected 11", sum)
				}
			})
		})
	}
}

func TestRewriteFindsDuplicatesInOtherRegions(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE t
			(region text, id int PRIMARY KEY, code int, tag int UNIQUE, rank int, UNIQUE (region, code))
			WITH (locality = 'regional_by_row', region_column = 'region');
			CREATE INDEX ON t (code); CREATE UNIQUE INDEX ON t (code) WHERE rank = 1;
			CREATE UNIQUE INDEX ON t (abs(rank));
			INSERT INTO t VALUES ('us-east', 1, 7, NULL, 1), ('eu-west', 2, 7, NULL, 2)`)
		for _, change := range []string{
			"ALTER id TYPE text USING 'same'", "ADD UNIQUE (code)", "ADD UNIQUE NULLS NOT DISTINCT (tag)",
			"ALTER rank TYPE int USING 5", "ADD added int DEFAULT (0 * random()) UNIQUE",
		} {
			expectSQLState(t, connection, "duplicate", "ALTER TABLE t "+change, "23505")
		}
		servertest.Execute(t, connection, "DROP INDEX t_abs_idx")
		expectSQLState(t, connection, "partial index", "ALTER TABLE t ALTER rank TYPE int USING 1", "23505")
	})
}

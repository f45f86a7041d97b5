package backup_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/testutil"
)

// outdateIndexes gives the table users the indexes of a release whose lower returned the result of upper.
func outdateIndexes(t *testing.T, cluster *servertest.Cluster) {
	outdateTableIndexes(t, cluster, "users")
}

func outdateTableIndexes(t *testing.T, cluster *servertest.Cluster, tableName string) {
	session := cluster.GetStore(1).NewSession()
	testutil.RequireNoError(t, kv.RunTransaction(t.Context(), session, kv.TxnOptions{}, func(txn kv.Txn) error {
		catalog, err := new(schema.Cache).LockCatalog(t.Context(), txn)
		if err != nil {
			return err
		}
		editor, users := catalog.Edit(), schema.Clone(catalog.FindTable(schema.PublicNamespaceOID, tableName))
		for i := range users.Indexes {
			index := &users.Indexes[i]
			if index.IsOutdated() {
				t.Errorf("the new index %s is outdated", index.Name)
			}
			index.EvaluationVersion = 0
			index.Predicate = strings.ReplaceAll(index.Predicate, "upper", "lower")
			index.Columns[0].Expression = strings.ReplaceAll(index.Columns[0].Expression, "upper", "lower")
		}
		editor.Put(users)
		return editor.Save(txn)
	}))
}

func TestOutdatedIndexesAreUpgraded(t *testing.T) {
	for name, parameters := range map[string]string{
		"regional": "", "restored": "", "global": "WITH (locality = 'global')",
		"by row": "WITH (locality = 'regional_by_row', region_column = 'region')",
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := servertest.Start(t, twoRegions)
				servertest.Execute(t, cluster.Connect(1),
					`CREATE TABLE users (id int PRIMARY KEY, name text, region text NOT NULL DEFAULT 'us-west') `+parameters+`;
					CREATE UNIQUE INDEX by_name ON users (upper(name));
					CREATE INDEX ON users (name) WHERE upper(name) = 'ann';
					INSERT INTO users VALUES (1, 'Ann', 'us-east'), (2, 'Bob', 'us-west')`)
				outdateIndexes(t, cluster)
				if name == "restored" {
					data := takeSlowBackup(t, cluster.GetStore(1), func() {})
					cluster.Kill(cluster.ListNodes()...)
					cluster = servertest.Start(t, twoRegions)
					restoreBackup(t, cluster.Connect(1), data)
				}
				checkUpgradedIndexes(t, cluster)
			})
		})
	}
}

func checkUpgradedIndexes(t *testing.T, cluster *servertest.Cluster) {
	local, remote := cluster.Connect(1), cluster.Connect(2)
	for range 2 {
		expectTrue(t, local, "SELECT count(*) = 1 FROM users WHERE lower(name) = 'bob'",
			"SELECT count(*) = 1 FROM users WHERE name = 'Ann' AND lower(name) = 'ann'")
		_, err := remote.Exec(t.Context(), "INSERT INTO users VALUES (3, 'ANN')")
		if servertest.GetSQLState(err) != pgerrcode.UniqueViolation {
			t.Fatalf("the duplicate returned %v, expected 23505", err)
		}
		time.Sleep(5 * time.Second)
	}
	users := readTable(t, cluster, "users")
	for _, index := range users.Indexes {
		if users.IsIncomplete(&index) {
			t.Errorf("queries still ignore the index %s", index.Name)
		}
	}
}

func TestIndexUpgradeKeepsRowsThatBecomeDuplicates(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := servertest.Start(t, singleNode)
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE users (id int PRIMARY KEY, name text);
			CREATE UNIQUE INDEX ON users (ltrim(upper(name), 'x')); INSERT INTO users VALUES (1, 'a'), (2, 'xa')`)
		outdateIndexes(t, cluster)
		const upsert = "INSERT INTO users VALUES (3, 'A') ON CONFLICT (ltrim(lower(name), 'x')) DO NOTHING"
		servertest.Execute(t, connection, upsert)
		expectTrue(t, connection, "SELECT sum(id) = 3 FROM users WHERE ltrim(lower(name), 'x') = 'a'")
		servertest.Execute(t, connection, "DELETE FROM users WHERE id = 1; "+upsert)
		expectTrue(t, connection, "SELECT sum(id) = 2 FROM users WHERE ltrim(lower(name), 'x') = 'a'")
	})
}

func TestIndexUpgradeAdmitsWritesWhileAnotherRegionIsDown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE users (id int, name text, region text, PRIMARY KEY (region, id))
				WITH (locality = 'regional_by_row', region_column = 'region');
			CREATE UNIQUE INDEX ON users (upper(name), region);
			INSERT INTO users VALUES (1, 'Ann', 'us-east'), (1, 'Ann', 'eu-west')`)
		expectInsert := func(values, expectedCode string) {
			t.Helper()
			_, err := connection.Exec(t.Context(), "INSERT INTO users VALUES "+values)
			if servertest.GetSQLState(err) != expectedCode {
				t.Errorf("the insert of %s returned %v, expected SQLSTATE %q", values, err, expectedCode)
			}
		}
		cluster.Kill(cluster.ListNodes("eu-west")...)
		time.Sleep(10 * time.Second)
		outdateIndexes(t, cluster)
		servertest.Execute(t, connection, "SELECT FROM users WHERE region = 'us-east'")
		time.Sleep(20 * time.Second)
		expectInsert("(2, 'Bob', 'us-east')", "")
		expectInsert("(3, 'ANN', 'us-east')", pgerrcode.UniqueViolation)
		cluster.Restart(cluster.ListNodes("eu-west")...)
		cluster.WaitUntilReady(cluster.ListNodes()...)
		time.Sleep(10 * time.Second)
		expectInsert("(3, 'ANN', 'eu-west')", pgerrcode.UniqueViolation)
	})
}

func TestBackupDoesNotWaitForIndexUpgrade(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := servertest.Start(t, twoRegions)
		servertest.Execute(t, cluster.Connect(1), `CREATE TABLE users (id int PRIMARY KEY, name text);
			CREATE UNIQUE INDEX ON users (upper(name)); INSERT INTO users VALUES (1, 'Ann'), (2, 'Bob')`)
		outdateIndexes(t, cluster)
		data := takeBackup(t, cluster.Connect(1))
		cluster.Kill(cluster.ListNodes()...)
		cluster = servertest.Start(t, twoRegions)
		restoreBackup(t, cluster.Connect(1), data)
		checkUpgradedIndexes(t, cluster)
	})
}

// getSizeTxn records the size of the largest successful Get.
type getSizeTxn struct {
	kv.Txn
	maxBytes int
}

func (g *getSizeTxn) Get(ctx context.Context, keys [][]byte, options kv.ReadOptions, rows []kvrow.Row) error {
	err := g.Txn.Get(ctx, keys, options, rows)
	if err == nil {
		g.maxBytes = max(g.maxBytes, len(slices.Concat(rows...)))
	}
	return err
}

func TestIndexRepairBoundsItsReadsInBytes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := servertest.Start(t, singleNode)
		servertest.Execute(t, cluster.Connect(1), `CREATE TABLE users (id int PRIMARY KEY, code int UNIQUE, body text);
			INSERT INTO users SELECT g, g, repeat('x', 100000) FROM generate_series(1, 100) g`)
		readSnapshot(t, cluster.GetStore(1), func(txn kv.Txn, catalog *schema.Catalog) error {
			users, regions := catalog.FindTable(schema.PublicNamespaceOID, "users"), cluster.GetStore(1).InitialRegions()
			measured := &getSizeTxn{Txn: txn}
			execution := new(exec.Context)
			execution.Ctx, execution.Txn, execution.Regions = t.Context(), measured, regions
			checker, err := dml.NewIntegrityChecker(&plan.Environment{
				Catalog: catalog, Database: "defaultdb", User: schema.RootRoleOID, Regions: regions}, execution, users)
			testutil.RequireNoError(t, err)
			layout := table.NewLayout(users, regions)
			scans := []kv.Scan{{Span: layout.Indexes[1].GetHomeSpan(layout.Homes[0]), Limit: 100}}
			testutil.RequireNoError(t, txn.Scan(t.Context(), scans, kv.ReadOptions{Columns: kvrow.AllColumns}))
			testutil.RequireNoError(t, checker.RepairStaleEntries(1, scans[0].Pairs))
			if measured.maxBytes == 0 || measured.maxBytes > 4<<20 {
				t.Errorf("the largest read has %d bytes, expected at most 4 MiB", measured.maxBytes)
			}
			return nil
		})
	})
}

func TestIndexUpgradeDoesNotWaitForAnotherTable(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE accounts (region text PRIMARY KEY, name text)
				WITH (locality = 'regional_by_row', region_column = 'region');
			CREATE TABLE users (id int PRIMARY KEY, name text);
			CREATE UNIQUE INDEX ON accounts (upper(name)); CREATE UNIQUE INDEX ON users (upper(name))`)
		servertest.Execute(t, connection, "INSERT INTO accounts VALUES ('eu-west', 'Ann'); SET unavailable_timeout = '3s'")
		cluster.Kill(cluster.ListNodes("eu-west")...)
		time.Sleep(10 * time.Second)
		outdateTableIndexes(t, cluster, "accounts")
		outdateIndexes(t, cluster)
		servertest.Execute(t, connection, "INSERT INTO users VALUES (1, 'Ann')")
	})
}

package backup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/schema"
	"regionsql/internal/testutil"
)

// outdateIndexes gives the table users the indexes of a release whose lower returned the result of upper.
func outdateIndexes(t *testing.T, cluster *servertest.Cluster) {
	session := cluster.GetStore(1).NewSession()
	testutil.RequireNoError(t, kv.RunTransaction(t.Context(), session, kv.TxnOptions{}, func(txn kv.Txn) error {
		catalog, err := new(schema.Cache).LockCatalog(t.Context(), txn)
		if err != nil {
			return err
		}
		editor, users := catalog.Edit(), schema.Clone(catalog.FindTable(schema.PublicNamespaceOID, "users"))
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

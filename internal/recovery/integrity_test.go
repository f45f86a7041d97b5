package recovery_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const createUsers = `CREATE TABLE users (id int PRIMARY KEY, email text, age int)
	WITH (home_region = 'eu-west', read_replicas = 0);`

// loseChanges backs up the result of setup, runs changes, and loses eu-west, which is node 3.
func loseChanges(
	t *testing.T, cluster *servertest.Cluster, setup string, changes ...string,
) (*pgx.Conn, servertest.RecoverOptions) {
	t.Helper()
	connection, options := cluster.Connect(1), acceptPartial("eu-west")
	servertest.Execute(t, connection, setup)
	options.Backup = takeBackup(t, connection, "")
	for _, change := range changes {
		servertest.Execute(t, connection, change)
	}
	wipeAndRestart(t, cluster, 3)
	return connection, options
}

// pollDuringRecovery calls poll until the command has ended.
func pollDuringRecovery(t *testing.T, cluster *servertest.Cluster, options servertest.RecoverOptions, poll func()) {
	t.Helper()
	result := make(chan error, 1)
	go func() {
		_, err := cluster.Recover(t.Context(), 2, options)
		result <- err
	}()
	for ; len(result) == 0; time.Sleep(10 * time.Millisecond) {
		poll()
	}
	testutil.RequireNoError(t, <-result)
}

func TestS20CorrectedDuplicatesLeaveTheUniqueIndexIntact(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, options := loseChanges(t, cluster,
			createUsers+"INSERT INTO users SELECT n, n / 10, 0 FROM unnest('{10,11,12,20,21,30,31}'::int[]) n",
			"DELETE FROM users", "CREATE UNIQUE INDEX ON users (email) INCLUDE (age)")
		requireOutput(t, cluster, 1, options, "violate a constraint: 4")
		expectTrue(t, connection, "SELECT count(*) = 3 FROM users WHERE email = '1'")
		servertest.Execute(t, connection, `UPDATE users SET age = id; DELETE FROM users WHERE id IN (10, 12, 30, 31);
			UPDATE users SET email = '3' WHERE id = 21`)
		for _, email := range []string{"1", "2", "3"} {
			expectRefusal(t, connection, "INSERT INTO users VALUES (0, "+email+")", pgerrcode.UniqueViolation)
		}
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "repaired: 0. Rows that violate a constraint: 0")
		const query = "SELECT age = 11 FROM users WHERE email = '1'"
		expectTrue(t, connection, query)
		plan := servertest.QueryValue[string](t, connection, "EXPLAIN (FORMAT JSON) "+query)
		if !strings.Contains(plan, "users_email") {
			t.Errorf("the plan %s does not use the index", plan)
		}
	})
}

func TestS20EveryInvalidRowIsListedAndCanBeCorrected(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, options := loseChanges(t, cluster, createUsers+`
			CREATE TABLE ages (age int PRIMARY KEY) WITH (locality = 'global'); INSERT INTO ages VALUES (-1), (1);
			INSERT INTO users VALUES (1, 'x', 1), (2, 'y', 1), (3, '3', -1), (4, '4', NULL), (5, '5', 5)`,
			"DELETE FROM users", "CREATE INDEX ON users ((email::int))", "CREATE INDEX ON users (age)",
			"ALTER TABLE users ADD CHECK (age > 0), ALTER age SET NOT NULL, ADD FOREIGN KEY (age) REFERENCES ages")
		requireOutput(t, cluster, 1, options, `Row \(1\).*expression`, `Row \(2\).*expression`, `Row \(3\).*check`,
			`Row \(4\).*null`, `Row \(5\).*lost the parent`, "violate a constraint: 5")
		expectTrue(t, connection, "SELECT count(*) = 2 FROM users WHERE age = 1")
		expectRefusal(t, connection, "INSERT INTO users VALUES (6, 'z', 1)", pgerrcode.InvalidTextRepresentation)
		servertest.Execute(t, connection, "DELETE FROM users WHERE id > 1; UPDATE users SET email = '1'")
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "repaired: 0. Rows that violate a constraint: 0")
		expectTrue(t, connection, "SELECT id = 1 FROM users WHERE email::int = 1")
	})
}

func TestS20NoQueryUsesAnUnrepairedIndex(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		_, options := loseChanges(t, cluster, createUsers+"INSERT INTO users VALUES (1, 'a', 30)",
			"CREATE INDEX ON users (age)")
		const query = "SELECT count(*) = 1 FROM users WHERE age = 30"
		connection := cluster.Connect(1)
		pollDuringRecovery(t, cluster, options, func() {
			var isFound bool
			err := connection.QueryRow(t.Context(), query).Scan(&isFound)
			if !isFound && servertest.GetSQLState(err) != pgerror.RegionUnavailable {
				t.Errorf("the query missed the row, with the error %v", err)
			}
		})
		expectTrue(t, connection, query)
	})
}

func TestS23RecoveredKeyIsNotDrawnBeforeTheCommandEnds(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		const insert = "INSERT INTO orders VALUES ('us-east')"
		connection, options := loseChanges(t, cluster, `CREATE TABLE orders (region text, id serial PRIMARY KEY)
			WITH (`+byRow+`, read_replicas = 0); INSERT INTO orders SELECT 'eu-west', generate_series(2, 10000)`,
			"DELETE FROM orders", insert)
		registry := cluster.GetServer(1).Placement().Registry
		groups := registry.Get().ListGroups()
		group := groups[len(groups)-1].ID // That of eu-west.
		pollDuringRecovery(t, cluster, options, func() {
			if len(registry.Get().Groups[group].Voters) == 0 {
				_, _ = connection.Exec(t.Context(), insert)
			}
		})
		expectTrue(t, connection, "SELECT count(*) = count(DISTINCT id) FROM orders")
	})
}

func TestS23RecoveryKeepsARunThatItsCopyFollows(t *testing.T) {
	options := servertest.Options{NodesPerRegion: 1, Regions: []string{"a", "b", "c", "d", "e"}}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE orders (region text, id serial PRIMARY KEY) WITH ("+byRow+")")
		servertest.Execute(t, connection, "INSERT INTO orders VALUES ('a')")
		time.Sleep(2 * time.Second)
		cluster.Kill(5)
		wipeAndRestart(t, cluster, 4)
		requireOutput(t, cluster, 1, acceptLoss("d"), "Recovered")
		servertest.Execute(t, connection, "INSERT INTO orders VALUES ('a')")
	})
}

func TestS20BackupKeepsAnEntryThatDuplicatesShare(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, options := loseChanges(t, cluster, createUsers+"INSERT INTO users VALUES (1, 'a'), (2, 'a')",
			"DELETE FROM users", "CREATE UNIQUE INDEX ON users (email)")
		requireOutput(t, cluster, 1, options, "violate a constraint: 1")
		restored := servertest.Start(t, oneNodePerRegion).Connect(1)
		_, err := servertest.CopyIn(t.Context(), restored.PgConn(), bytes.NewReader(takeBackup(t, connection, "")),
			"COPY regionsql.backup FROM STDIN")
		testutil.RequireNoError(t, err)
		servertest.Execute(t, restored, "DELETE FROM users WHERE id = 2")
		expectRefusal(t, restored, "INSERT INTO users VALUES (3, 'a')", pgerrcode.UniqueViolation)
	})
}

func TestCheckThatNeedsAnotherLostRegionIsDeferred(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(3), "CREATE TABLE users (id int PRIMARY KEY, region text) WITH ("+byRow+`, read_replicas = 0);
			INSERT INTO users VALUES (1, 'us-east'), (2, 'us-west'), (3, 'eu-west')`)
		options := acceptPartial("us-east")
		options.Backup = takeBackup(t, cluster.Connect(3), "")
		time.Sleep(2 * time.Second)
		cluster.Kill(1, 2)
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "Recovered")
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, options, "Recovered", "The check is deferred")
		requireOutput(t, cluster, 3, acceptPartial("us-west"), "Recovered", "violate a constraint: 0")
		requireOutput(t, cluster, 3, acceptLoss("us-east"), "violate a constraint: 0")
	})
}

func TestS20RecoveryRepairsAnInvertedIndex(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, options := loseChanges(t, cluster, createUsers+"INSERT INTO users VALUES (1, 'a', 30), (2, 'b', 30)",
			"CREATE INDEX ON users USING gin ((ARRAY[id, age]))")
		requireOutput(t, cluster, 1, options, "repaired: 4")
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "repaired: 0")
		expectTrue(t, connection, "SELECT email = 'b' FROM users WHERE ARRAY[id, age] @> '{2,30}'")
	})
}

func TestS20RowsThatViolateADomainAreListed(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		_, options := loseChanges(t, cluster, `CREATE DOMAIN quantity AS int;
			CREATE TABLE items (id int PRIMARY KEY, amount quantity) WITH (home_region = 'eu-west', read_replicas = 0);
			INSERT INTO items VALUES (1, -5), (2, NULL), (3, 500)`,
			"DELETE FROM items WHERE id < 3", "ALTER DOMAIN quantity ADD CHECK (VALUE > 0)", "ALTER DOMAIN quantity SET NOT NULL",
			"ALTER DOMAIN quantity ADD CHECK (VALUE < 100) NOT VALID")
		requireOutput(t, cluster, 1, options, `Row \(1\).*check`, `Row \(2\).*null`, "violate a constraint: 2")
	})
}

func TestS20RecoveryCallsTheFunctionsOfATableInAnotherDatabase(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(1), "CREATE DATABASE shop")
		connection, options := cluster.ConnectToDatabase(1, "shop"), acceptPartial("eu-west")
		servertest.Execute(t, connection, createUsers+`INSERT INTO users VALUES (1, 'a', 30), (2, 'b', -1);
			CREATE FUNCTION add(a int, b int) RETURNS int IMMUTABLE LANGUAGE sql RETURN a + b;
			CREATE FUNCTION twice(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN add(n, n); END$$;
			CREATE FUNCTION draw() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN twice(2); END$$`)
		options.Backup = takeBackup(t, connection, "")
		for _, change := range []string{"DELETE FROM users WHERE id = 2", "CREATE INDEX ON users (twice(age))",
			"ALTER TABLE users ADD CHECK (twice(age) > 0)", "ALTER TABLE users ADD drawn int NOT NULL DEFAULT draw()"} {
			servertest.Execute(t, connection, change)
		}
		wipeAndRestart(t, cluster, 3)
		requireOutput(t, cluster, 1, options, `Row \(2\).*check`, "violate a constraint: 1")
		expectTrue(t, connection, "SELECT drawn = 4 FROM users WHERE twice(age) = 60")
	})
}

package backup_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/host"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/tools/workload/shop"
	"regionsql/internal/tools/workload/workloadtest"
)

func TestBackupDuringTheShopMixRestoresConsistently(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := servertest.Start(t, servertest.Options{NodesPerRegion: 1, ClockSkew: 20 * time.Millisecond})
		target, connection := workloadtest.DescribeCluster(source), source.Connect(2)
		if err := shop.Init(t.Context(), target, shop.NewDataset(1000), io.Discard); err != nil {
			t.Fatal(err)
		}
		runError := make(chan error)
		go func() {
			_, err := shop.Run(t.Context(), target, shop.Config{Rate: 40, Duration: 25 * time.Second, Seed: 1, LogDirectory: t.TempDir(), Progress: io.Discard})
			runError <- err
		}()
		const countOrders = "SELECT count(*) FROM orders"
		countBefore := servertest.QueryValue[int](t, connection, countOrders) + 100
		servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT count(*) >= $1 FROM orders", countBefore)
		data := takeSlowBackup(t, source.GetStore(2), func() { time.Sleep(time.Second) })
		countAfter := servertest.QueryValue[int](t, connection, countOrders)
		if err := <-runError; err != nil {
			t.Fatal(err)
		}
		source.Kill(source.ListNodes()...)

		restored := servertest.Start(t, threeRegions)
		restoreBackup(t, restored.Connect(3), data)
		result, err := shop.Check(t.Context(), workloadtest.DescribeCluster(restored), t.TempDir(), io.Discard)
		if err != nil || len(result.Violations) > 0 || result.StoredOrderCount < countBefore || result.StoredOrderCount >= countAfter {
			t.Errorf("the check returned %+v and %v; expected no violation and from %d to under %d orders", result, err, countBefore, countAfter)
		}
	})
}

func TestRestoreKeepsSchemaRolesSequencesAndLocalities(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		data := createBackup(t, twoRegions, `
			CREATE SCHEMA sales; CREATE USER clerk PASSWORD 'till'; ALTER ROLE root PASSWORD 'forgotten';
			CREATE TABLE colours (name text PRIMARY KEY) WITH (locality = 'global');
			CREATE TABLE notes (body text) WITH (home_region = 'us-west', read_replicas = 0);
			CREATE TABLE sales.users (id bigserial PRIMARY KEY, region text, email text UNIQUE, colour text REFERENCES colours)
				WITH (locality = 'regional_by_row', region_column = 'region');
			CREATE VIEW emails AS SELECT email FROM sales.users; GRANT SELECT ON emails TO clerk;
			CREATE SEQUENCE unused START 70;
			INSERT INTO colours VALUES ('red'); INSERT INTO notes VALUES ('same'), ('same'), (NULL);
			INSERT INTO sales.users (region, email, colour) VALUES ('us-east', 'a@x', 'red'), ('us-west', 'b@x', NULL)`)
		cluster := servertest.Start(t, threeRegions)
		restoreBackup(t, cluster.Connect(1), data)
		connection := cluster.Connect(2)
		expectTrue(t, connection,
			"SELECT count(*) = 3 AND count(body) = 2 FROM notes",
			"SELECT region = 'us-west' FROM sales.users WHERE email = 'b@x'",
			"SELECT home_region = 'us-west' FROM regionsql.ranges WHERE table_name = 'notes'",
			"SELECT nextval('unused') = 70",
			"INSERT INTO sales.users (region, email) VALUES ('eu-west', 'c@x') RETURNING id > 2")
		_, err := connection.Exec(t.Context(), "INSERT INTO sales.users (region, email) VALUES ('us-west', 'a@x')")
		testutil.ExpectError(t, err, "23505")
		_, err = connection.Exec(t.Context(), "DELETE FROM colours")
		testutil.ExpectError(t, err, "23503")
		servertest.Execute(t, connection, "CREATE TABLE later (id int PRIMARY KEY)")
		expectTrue(t, connection, "SELECT 'later'::regclass::oid > 'unused'::regclass::oid")

		clerk, err := cluster.TryConnectAs(t.Context(), 3, "clerk", "till")
		if err != nil {
			t.Fatal(err)
		}
		defer clerk.Close(t.Context())
		expectTrue(t, clerk, "SELECT count(*) = 3 FROM emails", "SELECT NOT has_table_privilege('notes', 'SELECT')")
	})
}

func TestBackupOmitsSchemaChangeInProgress(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := servertest.Start(t, threeRegions)
		connection, migration := source.Connect(1), source.Connect(2)
		servertest.Execute(t, connection, createItems)
		go migration.Exec(t.Context(), "ALTER TABLE items ADD COLUMN token uuid UNIQUE DEFAULT gen_random_uuid()")
		servertest.WaitUntil(t, time.Minute, func() error {
			if readTable(t, source, "items").Change == nil {
				return errors.New("the schema change has not started")
			}
			return nil
		})
		source.Kill(2)
		data := takeBackup(t, connection)
		if readTable(t, source, "items").Change == nil {
			t.Fatal("the schema change ended before the backup")
		}

		connection = servertest.Start(t, threeRegions).Connect(1)
		restoreBackup(t, connection, data)
		servertest.Execute(t, connection, "BEGIN; ALTER TABLE items ADD COLUMN token text; COMMIT")
		expectTrue(t, connection, "SELECT count(*) = 3000 AND count(token) = 0 FROM items")
	})
}

func TestBackupKeepsItsSnapshotAfterTheLossOfALeader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source := servertest.Start(t, threeNodes)
		connection := source.Connect(3)
		servertest.Execute(t, connection, createItems)
		expectTrue(t, connection, "SELECT leader_node_id = 2 FROM regionsql.ranges")
		data := takeSlowBackup(t, source.GetStore(3), sync.OnceFunc(func() {
			time.Sleep(2 * source.MaxClockOffset) // A fixed snapshot lies a little over the bound ahead of the clock.
			servertest.Execute(t, connection, "DELETE FROM items")
			time.Sleep(10 * time.Second)
			source.Kill(2)
		}))
		connection = servertest.Start(t, singleNode).Connect(1)
		restoreBackup(t, connection, data)
		expectTrue(t, connection, "SELECT count(*) = 3000 FROM items")
	})
}

func TestFailedRestorePublishesNothingAndCanBeRepeated(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		data, cluster := createBackup(t, singleNode, createItems), servertest.Start(t, singleNode)
		damaged := bytes.Clone(data)
		damaged[len(data)-100] ^= 1
		for _, failure := range []struct {
			input    io.Reader
			expected string
		}{
			{bytes.NewReader(data[:len(data)-1]), "truncated"},
			{bytes.NewReader(damaged), "checksum"},
			{io.MultiReader(bytes.NewReader(data), iotest.ErrReader(errors.New("client error"))), "client error"},
			{insertHook(data, func() {
				time.Sleep(time.Second)
				cluster.GetServer(1).Close()
			}), ""},
		} {
			testutil.ExpectError(t, tryRestore(t, cluster.Connect(1), failure.input), failure.expected)
			cluster.Restart(1)
			// The table must neither exist nor inherit the rows that were loaded.
			connection := cluster.Connect(1)
			servertest.Execute(t, connection, "CREATE TABLE items (id int PRIMARY KEY, name text)")
			expectTrue(t, connection, "SELECT count(*) = 0 FROM items")
			servertest.Execute(t, connection, "DROP TABLE items")
		}
		time.Sleep(10 * time.Second)
		if cluster.CountStoredRows(1, clusterid.GlobalGroup+1) == 0 {
			t.Fatal("the failed restores loaded no row")
		}
		// The pause exceeds the time after which the rows of an abandoned restore are collected.
		if err := tryRestore(t, cluster.Connect(1), insertHook(data, func() { time.Sleep(2 * time.Minute) })); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Minute)
		expectTrue(t, cluster.Connect(1), "SELECT count(*) = 3000 FROM items WHERE name = md5(id::text)")
		if rowCount := cluster.CountStoredRows(1, clusterid.GlobalGroup+1); rowCount != 9000 {
			t.Errorf("the store has %d index entries, expected 9000", rowCount)
		}
	})
}

func TestRestoreFailsOnceItsRowsWereCollected(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		data, cluster := createBackup(t, singleNode, createItems), servertest.Start(t, threeNodes)
		err := tryRestore(t, cluster.Connect(3), insertHook(data, func() {
			time.Sleep(10 * time.Second)
			cluster.Isolate(3)
			time.Sleep(90 * time.Second)
			cluster.Network.Heal()
		}))
		testutil.ExpectError(t, err, "discarded")
		expectTrue(t, cluster.Connect(1), "SELECT to_regclass('items') IS NULL")
	})
}

func TestRestoreCanBeCancelledAndPaused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		data, cluster := createBackup(t, singleNode, createItems), servertest.Start(t, threeNodes)
		operator := cluster.Connect(2)
		runCommand := func(name string) {
			time.Sleep(10 * time.Second)
			servertest.Execute(t, operator,
				"SELECT regionsql."+name+"_job(job_id) FROM regionsql.jobs WHERE kind = 'restore' AND ended_at IS NULL")
		}
		err := tryRestore(t, cluster.Connect(3), insertHook(data, func() { runCommand("cancel") }))
		testutil.ExpectError(t, err, "canceling job")
		time.AfterFunc(2*time.Minute, func() {
			expectTrue(t, operator, "SELECT to_regclass('items') IS NULL")
			runCommand("resume")
		})
		testutil.RequireNoError(t, tryRestore(t, cluster.Connect(3), insertHook(data, func() { runCommand("pause") })))
		time.Sleep(time.Second)
		expectTrue(t, operator, "SELECT count(*) = 3000 FROM items",
			"SELECT row_count = 3000 FROM regionsql.jobs WHERE kind = 'restore' AND state = 'succeeded'")
	})
}

func TestRestoreOfFullBatchesSurvivesTheLossOfALeader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		data := createBackup(t, singleNode, `CREATE TABLE items (id int PRIMARY KEY, name text);
			INSERT INTO items SELECT i, repeat(md5(i::text), 1024) FROM generate_series(1, 400) i`)
		cluster := servertest.Start(t, threeNodes)
		connection := cluster.Connect(3)
		err := tryRestore(t, connection, insertHook(data, func() {
			// The leader stops while the first batch is being staged.
			isStaging := func(status host.Status) bool { return status.IsLeader && status.UnflushedBytes > 1<<20 }
			for deadline := time.Now().Add(time.Minute); !slices.ContainsFunc(cluster.GetServer(2).Placement().Host.ListStatuses(), isStaging); {
				if time.Sleep(time.Millisecond); time.Now().After(deadline) {
					t.Fatal("node 2 staged no batch")
				}
			}
			cluster.Restart(1, 2)
		}))
		if err != nil {
			t.Fatal(err)
		}
		expectTrue(t, connection, "SELECT count(*) = 400 FROM items WHERE name = repeat(md5(id::text), 1024)")
	})
}

func TestRestoreIntoTheEmptiedSourceIsNotCollected(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		connection := servertest.Start(t, singleNode).Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE items (id serial PRIMARY KEY); INSERT INTO items DEFAULT VALUES")
		data := takeBackup(t, connection)
		servertest.Execute(t, connection, "DROP TABLE items")
		restoreBackup(t, connection, data)
		time.Sleep(2 * time.Minute)
		expectTrue(t, connection, "SELECT id = 1 FROM items", "SELECT is_called FROM items_id_seq")
	})
}

func TestSubscriptionThatIsRestoredIntoTheEmptiedSourceCannotBeEnabled(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		connection := servertest.Start(t, singleNode).Connect(1)
		servertest.Execute(t, connection, "CREATE SUBSCRIPTION shop CONNECTION 'host=127.0.0.1 port=1' PUBLICATION shop WITH (connect = false)")
		data := takeBackup(t, connection)
		servertest.Execute(t, connection, "ALTER SUBSCRIPTION shop SET (slot_name = NONE)")
		servertest.Execute(t, connection, "DROP SUBSCRIPTION shop")
		restoreBackup(t, connection, data)
		_, err := connection.Exec(t.Context(), "ALTER SUBSCRIPTION shop ENABLE")
		testutil.ExpectError(t, err, "was restored")
		servertest.Execute(t, connection, "DROP SUBSCRIPTION shop") // It would fail if it connected to the publisher.
	})
}

func TestInvalidBackupAndRestoreRequestsAreRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := servertest.Start(t, singleNode)
		connection, other := cluster.Connect(1), cluster.Connect(1)
		testutil.ExpectError(t, tryRestore(t, connection, bytes.NewReader(createBackup(t, twoRegions, "SELECT 1"))), "--regions us-east,us-west")
		data := createBackup(t, singleNode, createItems)
		testutil.ExpectError(t, tryRestore(t, connection, insertHook(data, func() {
			time.Sleep(5 * time.Second)
			servertest.Execute(t, other, "CREATE USER clerk CREATEDB CREATEROLE")
		})), `"clerk"`)
		testutil.ExpectError(t, tryRestore(t, connection, bytes.NewReader(data)), "needs an empty cluster")

		for _, refusal := range []struct{ setup, expected string }{{"SET ROLE clerk", "42501"}, {"RESET ROLE; BEGIN", "25001"}} {
			for _, direction := range []string{"TO STDOUT", "FROM STDIN"} {
				connection := cluster.Connect(1)
				servertest.Execute(t, connection, refusal.setup)
				_, err := connection.Exec(t.Context(), "COPY regionsql.backup "+direction)
				testutil.ExpectError(t, err, refusal.expected)
			}
		}
	})
}

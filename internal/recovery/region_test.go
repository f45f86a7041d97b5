package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

var oneNodePerRegion = servertest.Options{NodesPerRegion: 1}

const createCounters = `CREATE TABLE counters (region text PRIMARY KEY, value int NOT NULL) WITH (` + byRow + `);
	INSERT INTO counters VALUES ('us-east', 0), ('us-west', 0), ('eu-west', 0)`

func TestRecoveryUsesCopiesAndBackupAndListsViolations(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createCounters+`;
			CREATE TABLE users (id int PRIMARY KEY, region text, email text UNIQUE, age int)
				WITH (`+byRow+`, read_replicas = 0);
			CREATE TABLE orders (id int PRIMARY KEY, user_id int REFERENCES users);
			INSERT INTO users VALUES (1, 'eu-west', 'kept', 30), (2, 'eu-west', 'reused', 40)`)
		backup := takeBackup(t, connection, "")
		servertest.Execute(t, connection, "CREATE INDEX ON users ((age + 1))")
		servertest.Execute(t, connection,
			`CREATE TABLE notes (body text) WITH (home_region = 'eu-west', read_replicas = 0);
			UPDATE counters SET value = 7; DELETE FROM users WHERE id = 2;
			INSERT INTO users VALUES (3, 'eu-west', 'lost', 50), (4, 'us-west', 'reused', 60);
			INSERT INTO orders VALUES (10, 1), (11, 3), (12, 4), (13, NULL)`)
		time.Sleep(time.Second)
		wipeAndRestart(t, cluster, 3)

		sources := []string{"counters +the log, replayed on node", "users +the backup", "notes +no copy"}
		options := servertest.RecoverOptions{Name: "eu-west", Backup: backup}
		requireOutput(t, cluster, 1, options, append(sources, "Nothing was changed")...)
		time.Sleep(5 * time.Minute)
		expectRefusal(t, connection, "INSERT INTO users VALUES (5, 'us-east', 'new', 0)", "58R01")

		options.AcceptsDataLoss = true
		requireRefusal(t, cluster, 1, options, "users comes from the backup", "notes is not exported")
		options.AcceptsPartialTransactions = true
		requireOutput(t, cluster, 1, options, append(sources,
			`Row \(11\) of defaultdb.public.orders has lost the parent of foreign key "orders_user_id_fkey"`,
			`Row \(2\) of defaultdb.public.users in eu-west has a duplicate in unique index "users_email_key"`,
			"Index entries repaired: 2. Rows that violate a constraint: 2.")...)
		expectTrue(t, cluster.Connect(3),
			"SELECT sum(value) = 21 FROM counters",
			"SELECT array_agg(id ORDER BY id) = '{1,2,4}' FROM users",
			"SELECT id = 1 FROM users WHERE age + 1 = 31",
			"SELECT count(*) = 0 FROM notes",
			"INSERT INTO users VALUES (5, 'us-east', 'new', 0) RETURNING true")
	})
}

func TestRecoveryIsRefusedWithoutItsPrerequisites(t *testing.T) {
	twoRegions := servertest.Options{Regions: []string{"us-east", "eu-west"}}
	runInVirtualTime(t, twoRegions, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE USER clerk PASSWORD 'till';
			CREATE TABLE notes (body text) WITH (home_region = 'eu-west'); INSERT INTO notes VALUES ('kept')`)
		copyNode := servertest.QueryValue[clusterid.NodeID](t, connection, "SELECT read_replicas[1] FROM regionsql.ranges")
		operatorNode := copyNode%3 + 1
		expectFailure := func(options servertest.RecoverOptions, expected string) {
			t.Helper()
			options.AcceptsDataLoss = true
			_, err := cluster.Recover(t.Context(), operatorNode, options)
			testutil.ExpectError(t, err, expected)
		}
		foreign := takeBackup(t, servertest.Start(t, oneNodePerRegion).Connect(1), "")
		cluster.Kill(4, 5, 6)
		partial := takeBackup(t, connection, "(exclude_region 'eu-west')")
		expectFailure(servertest.RecoverOptions{Name: "eu-west", User: "clerk", Password: "till"}, "42501")
		expectFailure(servertest.RecoverOptions{Name: "mars"}, "22023")
		expectFailure(servertest.RecoverOptions{Name: "eu-west", Backup: []byte("this text is not a backup")}, "22P04")
		expectFailure(servertest.RecoverOptions{Name: "eu-west", Backup: foreign}, "another cluster")
		expectFailure(servertest.RecoverOptions{Name: "eu-west", Backup: partial}, "does not include the region")
		expectFailure(servertest.RecoverOptions{Name: "eu-west"}, "no running node")
		wipeAndRestart(t, cluster, 4, 5, 6)
		time.Sleep(10 * time.Second)
		expectFailure(servertest.RecoverOptions{Name: "eu-west", DestroyedRegions: []string{"eu-west"}}, "22023")
		expectFailure(servertest.RecoverOptions{Name: "global", DestroyedRegions: []string{"mars"}}, "22023")
		expectFailure(servertest.RecoverOptions{Name: "global", IsWholeRegion: true}, "22023")

		// The row is younger than the periodic flush of the engine.
		cluster.Restart(copyNode)
		waitUntilJoined(t, cluster, copyNode)
		requireOutput(t, cluster, operatorNode, acceptLoss("eu-west"))
		expectTrue(t, cluster.Connect(4), "SELECT count(*) = 1 FROM notes")
	})
}

func TestS20SurvivingVoterKeepsEntriesThatItDidNotKnowToBeCommitted(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(1),
			"CREATE TABLE notes (id int) WITH (home_region = 'eu-west', read_replicas = 0)")
		time.Sleep(5 * time.Second)
		connection := cluster.Connect(9) // The leader.
		servertest.Execute(t, connection, "INSERT INTO notes SELECT generate_series(1, 5000)")
		cluster.Kill(8, 9)
		cluster.Network.ResetConnections(servertest.GetHost(7))
		wipeAndRestart(t, cluster, 8, 9)
		requireOutput(t, cluster, 1, acceptPartial("eu-west"), "notes +the voter on node 7")
		expectTrue(t, cluster.Connect(7), "SELECT count(*) = 5000 FROM notes")
	})
}

func TestS20PendingCrossRegionTransactionsFollowTheGlobalLog(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		committing, open := cluster.Connect(1), cluster.Connect(2)
		servertest.Execute(t, committing, createCounters)
		servertest.Execute(t, open, "BEGIN; UPDATE counters SET value = value + 100 WHERE region = 'eu-west'")
		servertest.Execute(t, committing, `BEGIN; UPDATE counters SET value = value - 1 WHERE region = 'us-east';
			UPDATE counters SET value = value + 1 WHERE region = 'eu-west'`)
		time.Sleep(300 * time.Millisecond)
		cluster.Kill(3)
		servertest.Execute(t, committing, "COMMIT")
		wipeAndRestart(t, cluster, 3)
		requireOutput(t, cluster, 2, acceptLoss("eu-west"))
		expectTrue(t, committing, "SELECT array_agg(value ORDER BY region) = '{1,-1,0}' FROM counters")
	})
}

// Node 9 hears of the recovery first, while the old leader, node 7, still has a lease.
func TestS20ReturningGatewayDoesNotUseTheOldLeader(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection, survivors := cluster.Connect(1), cluster.ListNodes("us-east", "us-west")
		servertest.Execute(t, connection, createCounters)
		reader, writer := cluster.Connect(9), cluster.Connect(9)
		servertest.Execute(t, writer, `SET unavailable_timeout = '5min'; SET idle_in_transaction_session_timeout = 0;
			BEGIN; UPDATE counters SET value = value + 1 WHERE region = 'eu-west'`)
		survivors = append(survivors, cluster.AddNode("eu-west"), cluster.AddNode("eu-west"))
		cluster.Isolate(7, 8, 9)
		time.Sleep(5 * time.Second)
		outcome := make(chan error, 1)
		go func() {
			_, err := writer.Exec(t.Context(), "COMMIT")
			outcome <- err
		}()
		requireOutput(t, cluster, 1, acceptLoss("eu-west"))
		servertest.Execute(t, connection, "UPDATE counters SET value = 10 WHERE region = 'eu-west'")

		setBlocked(cluster, []clusterid.NodeID{9}, survivors, false)
		for start := time.Now(); time.Since(start) < 10*time.Second; time.Sleep(5 * time.Millisecond) {
			var value int
			err := reader.QueryRow(t.Context(), "SELECT value FROM counters WHERE region = 'eu-west'").Scan(&value)
			if err == nil && value < 10 {
				t.Fatalf("a fresh read returned the old value %d", value)
			}
		}
		if <-outcome == nil {
			expectTrue(t, connection, "SELECT value = 11 FROM counters WHERE region = 'eu-west'")
		}
		expectTrue(t, reader, "SELECT value >= 10 FROM counters WHERE region = 'eu-west'")
	})
}

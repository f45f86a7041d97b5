package admin_test

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/backup"
	"regionsql/internal/sql/schema"
	"regionsql/internal/testutil"
)

const createUsers = `CREATE TABLE users (id int PRIMARY KEY, region text, email text UNIQUE)
	WITH (locality = 'regional_by_row', region_column = 'region');
	CREATE TABLE visits (region text, id int, PRIMARY KEY (region, id))
	WITH (locality = 'regional_by_row', region_column = 'region')`

func runWithCluster(t *testing.T, test func(*testing.T, *servertest.Cluster, *pgx.Conn)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createUsers)
		test(t, cluster, connection)
	})
}

func expectRefusal(t *testing.T, connection *pgx.Conn, statement, expected string) {
	t.Helper()
	_, err := connection.Exec(t.Context(), statement)
	testutil.ExpectError(t, err, expected)
}

func waitForState(t *testing.T, connection *pgx.Conn, region, state string) {
	t.Helper()
	servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT state = $2 FROM regionsql.regions WHERE region = $1",
		region, state)
}

// startDrop returns the result of dropping eu-west.
func startDrop(t *testing.T, cluster *servertest.Cluster) <-chan error {
	connection, result := cluster.Connect(1), make(chan error, 1)
	go func() {
		_, err := connection.Exec(t.Context(), "SELECT regionsql.drop_region('eu-west')")
		result <- err
	}()
	return result
}

func TestRegionsChangeUnderOpenSessionsAndSurviveRestartAndRestore(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		const countUsers = "SELECT count(*) = $1 FROM users"
		servertest.Execute(t, connection, "INSERT INTO users VALUES (1, 'us-west', 'a'), (2, 'eu-west', 'b')")
		servertest.WaitUntilTrue(t, connection, 0, countUsers, 2)
		servertest.Execute(t, connection, "SELECT regionsql.add_region('ap-south')")
		waitForState(t, connection, "ap-south", "waiting for nodes")
		expectRefusal(t, connection, "INSERT INTO users VALUES (3, 'ap-south', 'c')", "22023")
		added := cluster.Connect(cluster.AddNode("ap-south"))
		servertest.WaitUntilTrue(t, added, 0,
			"SELECT id = 2 AND gateway_region() = 'ap-south' FROM users WHERE email = 'b'")
		waitForState(t, connection, "ap-south", "open")
		servertest.Execute(t, added, "INSERT INTO users VALUES (3, gateway_region(), 'c')")
		servertest.WaitUntilTrue(t, connection, 0, countUsers, 3)
		expectRefusal(t, connection, "INSERT INTO users VALUES (4, 'us-east', 'c')", "23505")

		expectRefusal(t, connection, "SELECT regionsql.drop_region('us-west')", `rows of table "users"`)
		servertest.Execute(t, connection, "UPDATE users SET region = 'ap-south' WHERE region = 'us-west'")
		servertest.Execute(t, connection, "SELECT regionsql.drop_region('us-west')")
		servertest.Execute(t, connection, "SELECT regionsql.drop_region('us-west')")
		time.Sleep(time.Minute)
		testutil.ExpectError(t, cluster.KillAndGetError(2), server.ErrDecommissioned.Error())
		cluster.Restart(1, 3, 4)
		cluster.WaitUntilReady(1, 3, 4)
		connection = cluster.Connect(4)
		expectRefusal(t, connection, "INSERT INTO users VALUES (4, 'us-west', 'd')",
			"valid regions are: us-east, eu-west, ap-south")
		expectRefusal(t, connection, "INSERT INTO users VALUES (4, '', 'd')", "22023")
		servertest.Execute(t, connection,
			`CREATE TABLE clicks (region text, id int, FOREIGN KEY (region, id) REFERENCES visits);
			INSERT INTO visits VALUES ('ap-south', 1); INSERT INTO clicks VALUES ('ap-south', 1)`)
		servertest.WaitUntilTrue(t, connection, 0,
			"SELECT array_agg(id ORDER BY id) = '{1,2}' FROM users WHERE email IN ('a', 'b')")

		var data bytes.Buffer
		servertest.Execute(t, connection, "ALTER TABLE clicks SET (home_region = 'ap-south')")
		_, err := connection.PgConn().CopyTo(t.Context(), &data, "COPY regionsql.backup TO STDOUT")
		testutil.RequireNoError(t, err)
		restored := restoreBackup(t, &data, func(line string) { t.Error(line) }, "us-east", "eu-west", "ap-south")
		servertest.WaitUntilTrue(t, restored, 0, `SELECT array_agg(region ORDER BY id) = '{ap-south,eu-west,ap-south}'
			AND (SELECT count(*) = 1 FROM clicks) FROM users`)
	})
}

func restoreBackup(t *testing.T, input io.Reader, warn func(string), regions ...string) *pgx.Conn {
	t.Helper()
	cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, Regions: regions})
	service := backup.Service{Store: cluster.GetStore(1), Jobs: cluster.GetServer(1).Jobs(), Catalogs: new(schema.Cache)}
	_, err := service.RestoreStream(t.Context(), input, warn)
	testutil.RequireNoError(t, err)
	return cluster.Connect(1)
}

func TestBackupExcludesAnUnavailableRegionAndRestoreNamesIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, `CREATE TABLE notes (body text) WITH (home_region = 'eu-west');
			CREATE TABLE other (body text); INSERT INTO users VALUES (1, 'us-west', 'a'), (2, 'eu-west', 'b')`)
		cluster.Kill(3)
		expectRefusal(t, connection, "COPY regionsql.backup TO STDOUT (exclude_region 'mars')", "22023")
		var data bytes.Buffer
		_, err := connection.PgConn().CopyTo(t.Context(), &data,
			"COPY regionsql.backup TO STDOUT (exclude_region 'eu-west')")
		testutil.RequireNoError(t, err)
		var warnings []string
		restored := restoreBackup(t, &data, func(line string) { warnings = append(warnings, line) }, cluster.Regions...)
		servertest.WaitUntilTrue(t, restored, 0, "SELECT array_agg(id) = '{1}' FROM users")
		const expected = "Missing: all rows of region eu-west, in the tables " +
			"[defaultdb.public.users defaultdb.public.visits defaultdb.public.notes]."
		if strings.Join(warnings, "\n") != expected {
			t.Errorf("the warnings are %q, expected %q", warnings, expected)
		}
	})
}

func TestRegionChangesAreRefused(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection,
			"CREATE USER clerk; CREATE TABLE notes (body text) WITH (home_region = 'eu-west')")
		expectRefusal(t, connection, "SELECT regionsql.drop_region('eu-west')", `table "notes"`)
		expectRefusal(t, connection, "SELECT regionsql.drop_region('us-east')", "primary region")
		expectRefusal(t, connection, "SELECT regionsql.drop_region('mars')", "22023")
		expectRefusal(t, cluster.Connect(2), "SELECT regionsql.drop_region('us-west')", "55006")
		expectRefusal(t, connection, "SELECT regionsql.add_region('global')", "22023")
		expectRefusal(t, connection, "SELECT regionsql.add_region('')", "22023")
		servertest.Execute(t, connection, "SELECT regionsql.add_region('typo')")
		servertest.Execute(t, connection, "SELECT regionsql.drop_region('typo')")
		servertest.WaitUntilTrue(t, connection, 0,
			"SELECT count(*) = 3 AND bool_and(state = 'open') FROM regionsql.regions")
		servertest.Execute(t, connection, "SET ROLE clerk")
		expectRefusal(t, connection, "SELECT regionsql.add_region('ap-south')", "42501")
		expectRefusal(t, connection, "SELECT regionsql.drop_region('us-west')", "42501")
	})
}

func TestS22RowCommittedWhileARegionClosesKeepsItOpen(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		writer := cluster.Connect(3)
		servertest.Execute(t, writer, "BEGIN; INSERT INTO visits VALUES ('eu-west', 1)")
		result := startDrop(t, cluster)
		waitForState(t, connection, "eu-west", "closing")
		expectRefusal(t, connection, "INSERT INTO visits VALUES ('eu-west', 2)", "55000")
		servertest.Execute(t, writer, "COMMIT")
		testutil.ExpectError(t, <-result, `rows of table "visits"`)
		servertest.Execute(t, writer, "INSERT INTO visits VALUES ('eu-west', 2)")
	})
}

func TestS22TransactionCannotCommitIntoAClosedRegion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		writer := cluster.Connect(3)
		servertest.Execute(t, writer, "BEGIN; INSERT INTO visits VALUES ('eu-west', 1)")
		result := startDrop(t, cluster)
		waitForState(t, connection, "eu-west", "closed")
		expectRefusal(t, writer, "COMMIT", "40001")
		testutil.RequireNoError(t, <-result)
	})
}

func TestS22TransactionThatMissedAnOpenedRegionCannotCommit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, "SELECT regionsql.add_region('ap-south')")
		early := cluster.Connect(2)
		servertest.Execute(t, early, `SET idle_in_transaction_session_timeout = 0;
			BEGIN; SELECT count(*) FROM visits WHERE region = 'ap-south'; INSERT INTO visits VALUES ('us-west', 1)`)
		cluster.AddNode("ap-south")
		waitForState(t, connection, "ap-south", "open")
		servertest.Execute(t, connection, "INSERT INTO visits VALUES ('ap-south', 1)")
		expectRefusal(t, early, "COMMIT", "40001")
	})
}

func TestVoterOfARegionRestartsDuringItsDrop(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		cluster.Kill(2)
		result := startDrop(t, cluster)
		time.Sleep(30 * time.Second)
		cluster.Restart(3)
		time.Sleep(15 * time.Second)
		servertest.Execute(t, cluster.Connect(1), "CREATE USER clerk")
		cluster.Restart(2)
		testutil.RequireNoError(t, <-result)
	})
}

func TestS20DropKeepsTheReadReplicasOfALostRegion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, _ *pgx.Conn) {
		cluster.Kill(2)
		result := startDrop(t, cluster)
		time.Sleep(30 * time.Second)
		for _, group := range cluster.GetServer(1).Placement().Registry.Get().ListGroups() {
			if group.Partition.Home == 2 && !group.HasReplica(3) {
				t.Errorf("group %d has no quorum, but has lost its read replica on node 3", group.ID)
			}
		}
		cluster.Restart(2)
		testutil.RequireNoError(t, <-result)
	})
}

func TestS22SchemaChangeInABlockOutlastsOneStep(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		const definition = ` (region text)
			WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = 0)`
		short, long := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, connection, "SELECT regionsql.add_region('ap-south')")
		for name, block := range map[string]*pgx.Conn{"short": short, "long": long} {
			servertest.Execute(t, block, "BEGIN")
			servertest.Execute(t, block, "CREATE TABLE "+name+definition)
		}
		cluster.StartNode("ap-south")
		waitForState(t, connection, "ap-south", "opening")
		servertest.Execute(t, short, "COMMIT")
		servertest.Execute(t, long, "SELECT FROM users WHERE region = 'us-east'")
		waitForState(t, connection, "ap-south", "open")
		servertest.Execute(t, connection, "INSERT INTO short VALUES ('ap-south')")
		expectRefusal(t, long, "COMMIT", "40001")
	})
}

func TestDropOfARegionIsUndoneByACancellationAndOutlivesItsGateway(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		result := startDrop(t, cluster)
		waitForState(t, connection, "eu-west", "closed")
		servertest.Execute(t, connection, "SELECT regionsql.cancel_job(job_id) FROM regionsql.jobs WHERE kind = 'region drop'")
		testutil.ExpectError(t, <-result, "canceling job")
		servertest.Execute(t, connection, "INSERT INTO visits VALUES ('eu-west', 1)")
		servertest.Execute(t, connection, "DELETE FROM visits")

		result = startDrop(t, cluster)
		waitForState(t, connection, "eu-west", "closing")
		cluster.Restart(1)
		<-result
		servertest.WaitUntilTrue(t, cluster.Connect(2), 2*time.Minute, `SELECT state = 'succeeded'
			AND 'eu-west' NOT IN (SELECT region FROM regionsql.regions) FROM regionsql.jobs WHERE kind = 'region drop'`)
	})
}

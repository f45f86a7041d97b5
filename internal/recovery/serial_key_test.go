package recovery_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
)

// The backup brings back keys that had been deleted when the run started.
func TestS23RecoveredKeyIsNotDrawnAgain(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection, lost := cluster.Connect(1), cluster.ListNodes("eu-west")
		servertest.Execute(t, connection, `CREATE TABLE orders (region text, id serial PRIMARY KEY)
			WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = 0)`)
		servertest.Execute(t, connection, "INSERT INTO orders SELECT 'eu-west', generate_series(2, 100)")
		options := acceptLoss("eu-west")
		options.Backup = takeBackup(t, connection, "")
		servertest.Execute(t, connection, "DELETE FROM orders")
		servertest.Execute(t, connection, "INSERT INTO orders VALUES ('us-east')")
		cluster.Kill(lost...)
		wipeAndRestart(t, cluster, lost...)
		requireOutput(t, cluster, 1, options, "Recovered")
		expectRefusal(t, connection, "INSERT INTO orders VALUES ('us-east')", pgerrcode.UniqueViolation)
	})
}

// Nodes that drew from different runs would replace the serial record in turn, each time in a global transaction.
func TestSerialKeysAreLocalAgainAfterARecovery(t *testing.T) {
	// Only the recovery without a copy ends the run.
	for _, replicaCount := range []string{"1", "0"} {
		t.Run(replicaCount, func(t *testing.T) { checkSerialKeysAreLocalAgain(t, replicaCount) })
	}
}

func checkSerialKeysAreLocalAgain(t *testing.T, replicaCount string) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		const insert = "INSERT INTO orders VALUES ('us-east')"
		first, second, lost := cluster.Connect(1), cluster.Connect(2), cluster.ListNodes("eu-west")
		servertest.Execute(t, first, `CREATE TABLE orders (region text, id serial PRIMARY KEY)
			WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = `+replicaCount+`)`)
		servertest.Execute(t, first, insert)
		cluster.Kill(lost...)
		wipeAndRestart(t, cluster, lost...)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
		var elapsed time.Duration
		for range 2 {
			start := time.Now()
			servertest.Execute(t, first, insert)
			servertest.Execute(t, second, insert)
			elapsed = time.Since(start)
		}
		if limit := 25 * time.Millisecond; elapsed > limit {
			t.Errorf("two inserts took %v, expected at most %v", elapsed, limit)
		}
	})
}

// The log may have lost the reservation, or a marker of one of its values.
func TestS23GlobalRecoveryRevokesReservedValues(t *testing.T) {
	runInVirtualTime(t, servertest.Options{NodesPerRegion: 2}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE SEQUENCE ids CACHE 100")
		expectTrue(t, connection, "SELECT nextval('ids') = 1")
		cluster.Kill(3, 4, 5, 6)
		requireOutput(t, cluster, 1, acceptLoss("global"), "Recovered")
		expectTrue(t, connection, "SELECT nextval('ids') > 100")
	})
}

func TestS21SequencesSkipTheValuesOfLostReservations(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		const insert = "INSERT INTO invoices (amount) SELECT generate_series(1, 100)"
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, `CREATE SEQUENCE ranks INCREMENT -7; CREATE TABLE invoices
			(amount int, number bigserial, line smallserial, rank int DEFAULT nextval('ranks'))`)
		loseGlobalEntries(t, cluster, insert)
		requireOutput(t, cluster, 3, acceptLoss("global"), "Recovered")
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, acceptLoss("us-east"), "Recovered")
		servertest.Execute(t, connection, insert)
		expectTrue(t, connection, "SELECT count(DISTINCT number) = 200 FROM invoices",
			"SELECT count(DISTINCT line) = 200 FROM invoices", "SELECT count(DISTINCT rank) = 200 FROM invoices")
	})
}

func TestS21SequencesSkipTheValuesOfANewerBackup(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		const insert = "INSERT INTO invoices (amount) SELECT generate_series(1, 3000)"
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, `CREATE SEQUENCE ranks INCREMENT -7 MINVALUE -100000; CREATE SEQUENCE batches;
			CREATE TABLE invoices (amount int, line smallserial, rank int DEFAULT nextval('ranks'));
			SELECT setval('batches', 1000000000)`)
		resumeGlobalReplica := stopGlobalReplica(cluster, 3)
		servertest.Execute(t, cluster.Connect(1), insert)
		backup := takeBackup(t, cluster.Connect(1), "")
		cluster.Kill(1, 2)
		resumeGlobalReplica()
		requireOutput(t, cluster, 3, acceptLoss("global"), "Recovered")
		servertest.Execute(t, connection, "ALTER SEQUENCE batches RESTART")
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, servertest.RecoverOptions{Name: "us-east", AcceptsDataLoss: true, Backup: backup})
		servertest.Execute(t, connection, insert)
		expectTrue(t, connection, "SELECT count(DISTINCT line) = 6000 FROM invoices",
			"SELECT count(DISTINCT rank) = 6000 FROM invoices", "SELECT nextval('batches') = 1")
	})
}

func TestS21BackupAdvancesASequenceOnlyAfterItsLastSurvivingAssignment(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, `CREATE TABLE notes (id int); CREATE SEQUENCE set_before MAXVALUE 9999;
			CREATE SEQUENCE set_after MAXVALUE 9999; CREATE SEQUENCE reversed MAXVALUE 9999`)
		servertest.Execute(t, connection, "SELECT setval('set_before', 9999)")
		oldBackup := takeBackup(t, cluster.Connect(1), "")
		servertest.Execute(t, connection, "SELECT setval('set_before', 1), setval('reversed', 100)")
		servertest.Execute(t, connection, `CREATE SEQUENCE restarted MAXVALUE 9999;
			CREATE TABLE west (id int) WITH (home_region = 'us-west')`)
		time.Sleep(3 * time.Second)
		resumeGlobalReplica := stopGlobalReplica(cluster, 3)
		servertest.Execute(t, cluster.Connect(1), "ALTER SEQUENCE restarted RESTART 5000")
		servertest.Execute(t, cluster.Connect(1), "SELECT setval('set_after', 9999)")
		newBackup := takeBackup(t, cluster.Connect(1), "")
		cluster.Kill(1, 2)
		resumeGlobalReplica()
		requireOutput(t, cluster, 3, acceptLoss("global"), "Recovered")
		servertest.Execute(t, connection, "SELECT setval('set_after', 1)")
		servertest.Execute(t, connection, "ALTER SEQUENCE reversed INCREMENT -1")
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, servertest.RecoverOptions{Name: "us-east", AcceptsDataLoss: true, Backup: oldBackup})
		requireOutput(t, cluster, 3, servertest.RecoverOptions{Name: "us-west", AcceptsDataLoss: true, Backup: newBackup})
		expectTrue(t, connection, "SELECT nextval('set_before') < 1000", "SELECT nextval('set_after') = 2",
			"SELECT nextval('reversed') > 100", "SELECT nextval('restarted') > 5000")
	})
}

func TestS21BackupKeepsAForwardSetvalInTheTransactionOfAnAlterSequence(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, "CREATE TABLE notes (id int); CREATE SEQUENCE tickets MAXVALUE 30000")
		resumeGlobalReplica := stopGlobalReplica(cluster, 3)
		servertest.Execute(t, cluster.Connect(1), "SELECT setval('tickets', 12000)")
		backup := takeBackup(t, cluster.Connect(1), "")
		cluster.Kill(1, 2)
		resumeGlobalReplica()
		requireOutput(t, cluster, 3, acceptLoss("global"), "Recovered")
		servertest.Execute(t, connection, "BEGIN; ALTER SEQUENCE tickets INCREMENT 2; SELECT setval('tickets', 5000); COMMIT")
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, servertest.RecoverOptions{Name: "us-east", AcceptsDataLoss: true, Backup: backup})
		expectTrue(t, connection, "SELECT nextval('tickets') = 5002")
	})
}

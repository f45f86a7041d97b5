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
		servertest.Execute(t, connection, "INSERT INTO orders SELECT 'eu-west', generate_series(2, 2000)") // A restarted node reserves values.
		options := acceptPartial("eu-west")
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
		requireOutput(t, cluster, 1, acceptPartial("eu-west"), "Recovered")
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
		requireOutput(t, cluster, 1, destroyOthers(cluster, 1), "Recovered")
		expectTrue(t, connection, "SELECT nextval('ids') > 100")
	})
}

func TestS21SequencesSkipTheValuesOfLostReservations(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		const insert = "INSERT INTO invoices (amount) SELECT generate_series(1, 1500)"
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, `CREATE SEQUENCE ranks INCREMENT -7; CREATE TABLE invoices
			(amount int, number bigserial, line smallserial, rank int DEFAULT nextval('ranks'))`)
		loseGlobalEntries(t, cluster, insert)
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "Recovered", "have skipped .*invoices_line_seq")
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, acceptLoss("us-east"), "Recovered")
		servertest.Execute(t, connection, insert)
		expectTrue(t, connection, "SELECT count(DISTINCT line) = count(*) AND count(*) = 1500 FROM invoices",
			"SELECT min(number) > 1500 AND min(line) > 1500 AND max(rank) < -7 * 1500 FROM invoices")
	})
}

// The lost reservations of line exceed what the recovery skips, and their rows are kept.
func TestS21RecoveryAdvancesASequenceThatIsBehindItsKeptRows(t *testing.T) {
	runInVirtualTime(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, "CREATE TABLE invoices (amount int, number bigserial, line smallserial)")
		loseGlobalEntries(t, cluster, "INSERT INTO invoices (amount) SELECT generate_series(1, 5000)")
		recoverPartially(t, cluster, `Recovered region us-east.\nSequence \S+invoices_line_seq has skipped to the value 5000 .*\nIndex`)
		servertest.Execute(t, connection, "INSERT INTO invoices (amount) SELECT generate_series(1, 5000)")
		expectTrue(t, connection, "SELECT count(DISTINCT line) = 10000 FROM invoices")
	})
}

// No column of a table with rows owns these sequences. A multiple of a value says nothing of its sequence.
func TestS21RecoveryAdvancesTheSequencesOfDefaultsAndOfParentTables(t *testing.T) {
	runInVirtualTime(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		const insert = "INSERT INTO invoices (amount) SELECT generate_series(1, 5000)"
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, `CREATE SEQUENCE s1 AS smallint; CREATE SEQUENCE s2 AS smallint; CREATE SEQUENCE s3 AS smallint;
			CREATE SEQUENCE s4 AS smallint; CREATE DOMAIN number AS int DEFAULT nextval('s2');
			CREATE TABLE invoices (amount int, plain smallint DEFAULT nextval('s1'), in_domain number, cast_value int DEFAULT nextval('s3')::int,
				multiple int DEFAULT nextval('s4') * 2, identity smallint GENERATED ALWAYS AS IDENTITY) PARTITION BY RANGE (amount);
			CREATE TABLE all_invoices PARTITION OF invoices DEFAULT`)
		loseGlobalEntries(t, cluster, insert)
		recoverPartially(t, cluster, `Recovered region us-east.\n(Sequence \S+(s1|s2|s3|identity_seq) has skipped to the value 5000 .*\n){4}Index`)
		servertest.Execute(t, connection, insert)
		for _, column := range []string{"plain", "in_domain", "cast_value", "identity"} {
			expectTrue(t, connection, "SELECT count(DISTINCT "+column+") = 10000 FROM invoices")
		}
	})
}

// An advance to the explicit value would leave too few.
func TestS21RecoveryReportsASequenceThatIsBehindItsKeptRows(t *testing.T) {
	runInVirtualTime(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(3), "CREATE TABLE invoices (amount int, number bigserial, line smallserial)")
		loseGlobalEntries(t, cluster, "INSERT INTO invoices (line) VALUES (30000)")
		recoverPartially(t, cluster, `Recovered region us-east.\nSequence \S+invoices_line_seq has not reached the value 30000 .*\nIndex`)
		servertest.Execute(t, cluster.Connect(3), "SELECT setval('invoices_line_seq', 30000)")
		requireOutput(t, cluster, 3, acceptLoss("us-east"), `has its quorum.\nIndex`)
	})
}

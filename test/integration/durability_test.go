package integration

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/replication/shipping"
	"regionsql/internal/server/servertest"
)

// durabilityRoundTrip is the default of servertest.Options.RoundTrip.
const durabilityRoundTrip = 80 * time.Millisecond

// expectRoundTrips checks the command tag or SQLSTATE of statements, and how many round trips between regions they take.
func expectRoundTrips(t *testing.T, connection *pgx.Conn, statements, expected string, roundTripCount int) {
	t.Helper()
	startedAt := time.Now()
	tag, err := connection.Exec(t.Context(), statements)
	answer, duration := cmp.Or(servertest.GetSQLState(err), tag.String()), time.Since(startedAt)
	minimum := time.Duration(roundTripCount) * durabilityRoundTrip
	if answer != expected || duration < minimum || duration > minimum+50*time.Millisecond {
		t.Errorf("%s: got %q (%v) after %v, expected %q after %v plus at most 50ms",
			statements, answer, err, duration, expected, minimum)
	}
}

func TestRegionDurabilityCostsOneRoundTripOnEveryPath(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// With five nodes a region has collectors.
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 5})
		local, remote := cluster.Connect(1), cluster.Connect(6)
		servertest.Execute(t, local, `CREATE TABLE stock (id int PRIMARY KEY, available int);
			CREATE TABLE payments (id int PRIMARY KEY REFERENCES stock ON DELETE CASCADE, total int) WITH (durability = 'region');
			CREATE TABLE carts (id int PRIMARY KEY) WITH (read_replicas = 0);
			CREATE ROLE cashier LOGIN SUPERUSER PASSWORD 'secret';
			ALTER ROLE cashier SET commit_durability = 'region'`)
		servertest.Execute(t, local, "INSERT INTO stock SELECT n, 100 FROM generate_series(1, 5) n")
		servertest.WaitUntil(t, time.Minute, func() error {
			_, err := remote.Exec(t.Context(), "INSERT INTO payments VALUES (1, 0)")
			return err
		})
		servertest.Execute(t, local, "INSERT INTO payments VALUES (2, 0)") // It opens the connections.

		const reserve, pay = "UPDATE stock SET available = available - 1 WHERE id = 1", "UPDATE payments SET total = total + 1 WHERE id = 1"
		expectRoundTrips(t, local, reserve, "UPDATE 1", 0)
		expectRoundTrips(t, remote, reserve, "UPDATE 1", 1)
		expectRoundTrips(t, local, pay, "UPDATE 1", 1)
		expectRoundTrips(t, remote, pay, "UPDATE 1", 2)
		expectRoundTrips(t, local, "DELETE FROM stock WHERE id = 2", "DELETE 1", 1)
		expectRoundTrips(t, local, "DELETE FROM stock WHERE id = 3", "DELETE 1", 0)
		expectRoundTrips(t, local, "BEGIN; "+reserve+"; SET LOCAL commit_durability = 'region'; COMMIT", "COMMIT", 1)
		servertest.Execute(t, remote, "SET commit_durability = 'REGION'")
		expectRoundTrips(t, remote, reserve, "UPDATE 1", 2)
		expectRoundTrips(t, remote, "INSERT INTO stock VALUES (6, 1)", "INSERT 0 1", 2)

		cashier, err := cluster.TryConnectAs(t.Context(), 1, "cashier", "secret")
		if err != nil {
			t.Fatal(err)
		}
		defer cashier.Close(t.Context())
		expectRoundTrips(t, cashier, reserve, "UPDATE 1", 1)
		expectRoundTrips(t, cashier, "INSERT INTO carts VALUES (1)", "55000", 0)
		expectRoundTrips(t, cashier, "SELECT FROM carts", "SELECT 0", 0)
		expectRoundTrips(t, cashier, "SELECT * FROM stock WHERE id = 4", "SELECT 1", 0)
		servertest.Execute(t, local, "INSERT INTO stock VALUES (7, 1)")
		expectRoundTrips(t, cashier, "SELECT * FROM stock WHERE id = 7", "SELECT 1", 1)
		servertest.Execute(t, local, "INSERT INTO stock VALUES (8, 1)")
		expectRoundTrips(t, cashier, "INSERT INTO stock VALUES (8, 1)", "23505", 1)

		servertest.Execute(t, local, "ALTER TABLE payments RESET (durability)")
		expectRoundTrips(t, local, pay, "UPDATE 1", 0)
	})
}

func TestRegionDurabilityDoesNotDependOnOneWitnessOrCollector(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// Only the nearest region has primary witnesses. With five nodes it has collectors.
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 5, GetRoundTrip: func(first, second string) time.Duration {
			if first == "eu-west" || second == "eu-west" {
				return 2 * durabilityRoundTrip
			}
			return durabilityRoundTrip
		}})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE payments (id int PRIMARY KEY, total int) WITH (durability = 'region')")
		servertest.WaitUntil(t, time.Minute, func() error {
			_, err := connection.Exec(t.Context(), "INSERT INTO payments VALUES (1, 0)")
			return err
		})
		const pay = "UPDATE payments SET total = total + 1 WHERE id = 1"
		for _, node := range cluster.ListNodes("us-west") {
			for range 50 {
				servertest.Execute(t, connection, pay)
			}
			cluster.Isolate(node)
			for range 10 {
				// Without one collector, a report may have to wait for the next one. A backup witness would take 160 ms.
				executeWithin(t, connection, durabilityRoundTrip+50*time.Millisecond+shipping.WitnessInterval, pay)
			}
			cluster.Network.Heal()
		}
	})
}

func TestRegionDurabilityNeedsThreeRegionsAndAValidValue(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east", "us-west"}, NodesPerRegion: 1})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE payments (id int PRIMARY KEY, total int); INSERT INTO payments VALUES (1, 1)")
		servertest.Execute(t, connection, "ALTER TABLE payments SET (durability = region)")
		servertest.Execute(t, connection, "CREATE INDEX ON payments (total)")
		for statement, expected := range map[string]string{
			"INSERT INTO payments VALUES (2, 1)":                                     "55000",
			"SET commit_durability = 'planet'":                                       "22023",
			"ALTER TABLE payments SET (durability = 'planet')":                       "22023",
			"CREATE TABLE prices () WITH (locality = 'global', durability = 'zone')": "22023",
		} {
			if _, err := connection.Exec(t.Context(), statement); servertest.GetSQLState(err) != expected {
				t.Errorf("%s: got %v, expected SQLSTATE %s", statement, err, expected)
			}
		}
		_, err := servertest.CopyIn(t.Context(), connection.PgConn(), strings.NewReader("3\t1\n"), "COPY payments FROM STDIN")
		if servertest.GetSQLState(err) != "55000" {
			t.Errorf("COPY returned %v, expected SQLSTATE 55000", err)
		}
	})
}

// With two regions, a region-durable write gets 55000.
func TestPartitionIsAsDurableAsItsAncestors(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east", "us-west"}, NodesPerRegion: 1})
		operator, writer := cluster.Connect(1), cluster.Connect(1)
		expectCode := func(statement, expected string) {
			t.Helper()
			if _, err := writer.Exec(t.Context(), statement); servertest.GetSQLState(err) != expected {
				t.Errorf("%s: got %v, expected SQLSTATE %q", statement, err, expected)
			}
		}
		servertest.Execute(t, operator, `CREATE TABLE payments (id int) PARTITION BY LIST (id);
			CREATE TABLE nested PARTITION OF payments FOR VALUES IN (1) PARTITION BY LIST (id) WITH (read_replicas = 2);
			CREATE TABLE leaf PARTITION OF nested FOR VALUES IN (1) WITH (durability = 'zone'); CREATE TABLE attached (id int)`)
		expectCode("BEGIN; INSERT INTO leaf VALUES (1)", "")
		servertest.Execute(t, operator, "ALTER TABLE payments SET (durability = 'region')")
		expectCode("COMMIT", "40001")
		servertest.Execute(t, operator, "ALTER TABLE payments ATTACH PARTITION attached FOR VALUES IN (2)")
		expectCode("INSERT INTO leaf VALUES (1)", "55000")
		expectCode("INSERT INTO attached VALUES (2)", "55000")
		servertest.Execute(t, operator, "ALTER TABLE payments DETACH PARTITION attached; ALTER TABLE payments RESET (durability)")
		expectCode("INSERT INTO leaf VALUES (1)", "")
		expectCode("INSERT INTO attached VALUES (2)", "55000")
	})
}

func TestEveryWriteOfARegionDurablePartitionWaits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		local, remote := cluster.Connect(1), cluster.Connect(4)
		servertest.Execute(t, local, `CREATE TABLE orders (id int PRIMARY KEY);
			CREATE TABLE payments (id int PRIMARY KEY, total int, order_id int REFERENCES orders ON DELETE CASCADE)
				PARTITION BY RANGE (id) WITH (durability = 'region');
			CREATE TABLE attached (id int PRIMARY KEY, total int, order_id int);
			ALTER TABLE payments ATTACH PARTITION attached DEFAULT;
			CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id);
			CREATE TABLE plain_events PARTITION OF events FOR VALUES FROM (0) TO (10);
			CREATE TABLE durable_events PARTITION OF events DEFAULT WITH (durability = 'region');
			CREATE FUNCTION pay() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO attached VALUES (NEW.id); RETURN NEW; END';
			CREATE TRIGGER pay AFTER INSERT ON orders FOR EACH ROW WHEN (NEW.id > 100) EXECUTE FUNCTION pay()`)
		servertest.Execute(t, local, "INSERT INTO orders VALUES (1); INSERT INTO payments VALUES (1, 0, 1)")
		servertest.Execute(t, remote, "INSERT INTO payments VALUES (2, 0)") // It opens the connections.

		expectRoundTrips(t, local, "INSERT INTO attached VALUES (3, 0)", "INSERT 0 1", 1)
		expectRoundTrips(t, remote, "UPDATE attached SET total = total + 1 WHERE id = 3", "UPDATE 1", 2)
		expectRoundTrips(t, local, "MERGE INTO attached USING (VALUES (3)) AS v (id) ON attached.id = v.id WHEN MATCHED THEN DELETE", "MERGE 1", 1)
		expectRoundTrips(t, local, "DELETE FROM orders WHERE id = 1", "DELETE 1", 1)
		expectRoundTrips(t, local, "INSERT INTO orders VALUES (101)", "INSERT 0 1", 1)
		expectRoundTrips(t, local, "INSERT INTO events VALUES (1)", "INSERT 0 1", 0)
		expectRoundTrips(t, local, "UPDATE events SET id = 11 WHERE id = 1", "UPDATE 1", 1)
		for id, target := range []string{"payments (id)", "attached (id)", "events"} {
			startedAt := time.Now()
			_, err := servertest.CopyIn(t.Context(), local.PgConn(), strings.NewReader(fmt.Sprintln(20+id)), "COPY "+target+" FROM STDIN")
			if duration := time.Since(startedAt); err != nil || duration < durabilityRoundTrip {
				t.Errorf("COPY %s returned %v after %v, expected a round trip", target, err, duration)
			}
		}

		// Each retry finds the row of an attempt that has committed, and still waits for its export.
		for id, retry := range [][3]string{
			{"payments", "", "23505"}, {"events", "", "23505"}, {"events", "ON CONFLICT DO NOTHING", "INSERT 0 0"},
		} {
			statement, firstAttempt := fmt.Sprintf("INSERT INTO %s VALUES (%d) %s", retry[0], 30+id, retry[1]), cluster.Connect(2)
			var attempt sync.WaitGroup
			attempt.Go(func() { _, _ = firstAttempt.Exec(t.Context(), statement) })
			time.Sleep(5 * time.Millisecond)
			startedAt := time.Now()
			tag, err := local.Exec(t.Context(), statement)
			if answer := cmp.Or(servertest.GetSQLState(err), tag.String()); answer != retry[2] || time.Since(startedAt) < durabilityRoundTrip/2 {
				t.Errorf("%s returned %q after %v, expected %q after the export", statement, answer, time.Since(startedAt), retry[2])
			}
			attempt.Wait()
		}
	})
}

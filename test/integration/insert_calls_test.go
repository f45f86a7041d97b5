package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

// callDuration is long enough that virtual time counts a statement's serial calls.
const callDuration = 10 * time.Millisecond

// runOnFollower gives test two connections to a node that leads none of the tables' rows.
func runOnFollower(t *testing.T, test func(t *testing.T, connection, other *pgx.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, LocalRoundTrip: callDuration})
		servertest.Execute(t, cluster.Connect(1), `
			CREATE TABLE orders (id int PRIMARY KEY, note text);
			CREATE TABLE lines (order_id int REFERENCES orders DEFERRABLE, line int, PRIMARY KEY (order_id, line));
			CREATE TABLE notes (order_id int, line int, PRIMARY KEY (order_id, line));
			CREATE TABLE tokens (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), name text UNIQUE);
			CREATE TABLE visits (id int PRIMARY KEY, count int, order_id int REFERENCES orders)`)
		servertest.Execute(t, cluster.Connect(1), `
			INSERT INTO orders VALUES (1); INSERT INTO lines VALUES (1, 1);
			INSERT INTO notes VALUES (7, 1); INSERT INTO visits VALUES (1, 1); INSERT INTO tokens (name) VALUES ('taken')`)
		follower := listLeaders(t, cluster, 1, 2, 3)[0]%3 + 1
		connection := cluster.Connect(follower)
		servertest.Execute(t, connection, "SELECT FROM orders")
		time.Sleep(time.Second)
		test(t, connection, cluster.Connect(follower))
	})
}

func TestStatementsMakeFewSerialCalls(t *testing.T) {
	runOnFollower(t, func(t *testing.T, connection, _ *pgx.Conn) {
		// A commit is a call and the leader's round trip to a follower.
		const commit = 2
		const upsert = "INSERT INTO visits VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET count = visits.count + 1"
		for _, test := range []struct {
			statement      string
			roundTripCount int
		}{
			{"INSERT INTO orders VALUES (2), (3)", commit},
			{"INSERT INTO tokens (name) VALUES ('new') ON CONFLICT (name) DO NOTHING RETURNING id", commit},
			{upsert, commit},
			// After two wrong assumptions the statement reads first.
			{upsert, 2 + commit},
			{upsert, 2 + commit},
			{upsert, 1 + commit},
			{"BEGIN", 0},
			{"INSERT INTO orders VALUES (4)", 1},
			{"INSERT INTO lines VALUES (4, 1), (4, 2)", 0},
			{"INSERT INTO lines VALUES (4, 3)", 0},
			{"INSERT INTO lines SELECT 4, generate_series(4, 6)", 0},
			{"INSERT INTO tokens DEFAULT VALUES RETURNING id", 0},
			{"UPDATE visits SET count = count + 1 WHERE id = 1", 1},
			{"DELETE FROM notes WHERE order_id = 7", 1},
			{"COMMIT", commit},
		} {
			start := time.Now()
			servertest.Execute(t, connection, test.statement)
			if elapsed := time.Since(start); int(elapsed/callDuration) != test.roundTripCount {
				t.Errorf("%s took %v, expected %d round trips", test.statement, elapsed, test.roundTripCount)
			}
		}
	})
}

func TestS19AssumedAbsenceChangesNoResult(t *testing.T) {
	runOnFollower(t, func(t *testing.T, connection, _ *pgx.Conn) {
		const duplicate = pgerrcode.UniqueViolation
		for _, test := range []struct{ setup, statement, expectedCode string }{
			{"", "INSERT INTO orders VALUES (1)", duplicate},
			{"", "INSERT INTO tokens (name) VALUES ('taken')", duplicate},
			{"", "INSERT INTO tokens (name) VALUES ('taken') ON CONFLICT (name) DO NOTHING", ""},
			{"", "INSERT INTO visits VALUES (1, 1, 99)", duplicate},
			{"", "INSERT INTO visits VALUES (1, 1, 99) ON CONFLICT DO NOTHING", ""},
			{"", "INSERT INTO visits VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET count = 2 RETURNING 1 / count", ""},
			{"", "INSERT INTO visits VALUES (1, pg_try_advisory_lock(1)::int) ON CONFLICT DO NOTHING", ""},
			{"", "INSERT INTO orders VALUES (1), (8) ON CONFLICT DO NOTHING RETURNING repeat('x', 600000)", ""},
			{"", "INSERT INTO visits (id, order_id) VALUES (5, 99)", pgerrcode.ForeignKeyViolation},
			{"BEGIN", "INSERT INTO tokens (name) VALUES ('taken')", duplicate},
			{"BEGIN", "INSERT INTO tokens (id) SELECT id FROM tokens", duplicate},
			{"BEGIN", "INSERT INTO lines VALUES (1, 1)", duplicate},
			{"BEGIN; INSERT INTO orders VALUES (2)", "INSERT INTO lines VALUES (2, 1), (1, 1)", duplicate},
			{"BEGIN; INSERT INTO orders VALUES (2); INSERT INTO lines VALUES (2, 1)",
				"INSERT INTO lines VALUES (2, 1)", duplicate},
			{"BEGIN; UPDATE orders SET note = 'changed'", "INSERT INTO lines VALUES (1, 1)", duplicate},
			{"BEGIN; SET CONSTRAINTS ALL DEFERRED; DELETE FROM orders; INSERT INTO orders VALUES (1)",
				"INSERT INTO lines VALUES (1, 1)", duplicate},
			{"BEGIN; INSERT INTO orders VALUES (7); ALTER TABLE notes ADD FOREIGN KEY (order_id) REFERENCES orders",
				"INSERT INTO notes VALUES (7, 1)", duplicate},
			{"", "ALTER TABLE notes ADD FOREIGN KEY (order_id) REFERENCES orders NOT VALID", ""},
			{"BEGIN; INSERT INTO orders VALUES (7)", "INSERT INTO notes VALUES (7, 1)", duplicate},
		} {
			servertest.Execute(t, connection, test.setup)
			_, err := connection.Exec(t.Context(), test.statement)
			if servertest.GetSQLState(err) != test.expectedCode {
				t.Errorf("%s; %s returned %v, expected SQLSTATE %q", test.setup, test.statement, err, test.expectedCode)
			}
			servertest.Execute(t, connection, "ROLLBACK")
		}
	})
}

func TestS19SingleInsertWaitsForAnUncommittedDuplicate(t *testing.T) {
	runOnFollower(t, func(t *testing.T, connection, other *pgx.Conn) {
		for id, ending := range map[int]string{2: "COMMIT", 3: "ROLLBACK"} {
			servertest.Execute(t, other, "BEGIN")
			servertest.Execute(t, other, "INSERT INTO visits VALUES ($1, 10)", id)
			done := make(chan struct{})
			time.AfterFunc(time.Second, func() {
				defer close(done)
				servertest.Execute(t, other, ending)
			})
			count := servertest.QueryValue[int](t, connection, `INSERT INTO visits VALUES ($1, 1)
				ON CONFLICT (id) DO UPDATE SET count = visits.count + 1 RETURNING count`, id)
			if expected := map[string]int{"COMMIT": 11, "ROLLBACK": 1}[ending]; count != expected {
				t.Errorf("after %s the upsert returned %d, expected %d", ending, count, expected)
			}
			<-done
		}
	})
}

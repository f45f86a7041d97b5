package pgwire_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

var oneRegion = servertest.Options{Regions: []string{"us-east"}}

func expectFailure(t *testing.T, connection *pgx.Conn, text, expectedCode string) {
	t.Helper()
	if _, err := connection.Exec(t.Context(), text); getCode(err) != expectedCode {
		t.Fatalf("%s: got %v, expected SQLSTATE %s", text, err, expectedCode)
	}
}

func TestOpenTransactionLosesRevokedPrivileges(t *testing.T) {
	for _, test := range []struct{ grant, revocation, statement string }{
		{"GRANT SELECT ON t TO clerk", "REVOKE SELECT ON t FROM clerk", "TABLE t"},
		{"GRANT SELECT ON t TO clerk", "REVOKE ALL ON SCHEMA public FROM public", "COPY public.t TO STDOUT"},
		{"GRANT SELECT ON t TO public", "DROP ROLE clerk", "TABLE public.t"},
		{"CREATE ROLE staff ROLE clerk; GRANT SELECT ON t TO staff", "REVOKE staff FROM clerk", "TABLE t"},
		{"ALTER TABLE t OWNER TO clerk", "ALTER TABLE t OWNER TO root", "TABLE t"},
		{"CREATE SEQUENCE s; GRANT ALL ON s TO clerk", "REVOKE ALL ON s FROM clerk", "SELECT setval('s', 9)"},
		{"ALTER ROLE clerk SUPERUSER", "ALTER ROLE clerk NOSUPERUSER",
			"SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()"},
	} {
		node := startNode(t, kvtest.NewStore())
		owner, clerk := node.Connect(t), node.Connect(t)
		createCounters(t, owner)
		servertest.Execute(t, owner, "CREATE ROLE clerk; "+test.grant)
		servertest.Execute(t, clerk, "BEGIN; SET ROLE clerk; "+test.statement)
		servertest.Execute(t, owner, "CREATE ROLE unrelated; GRANT SELECT ON t TO unrelated")
		servertest.Execute(t, clerk, test.statement)
		servertest.Execute(t, owner, test.revocation)
		expectValue(t, clerk, "SELECT 1", 1)
		expectFailure(t, clerk, test.statement, "42501")
	}
}

func TestRoleCannotLiftItsLimits(t *testing.T) {
	connection := startNode(t, kvtest.NewStore()).Connect(t)
	servertest.Execute(t, connection, `CREATE ROLE clerk; ALTER DATABASE defaultdb OWNER TO clerk;
		ALTER ROLE clerk SET statement_memory_limit = '1MB'; ALTER ROLE clerk SET lock_timeout = 1;
		ALTER DATABASE defaultdb SET statement_memory_limit = '1MB'; SET ROLE clerk`)
	for _, target := range []string{"ALTER ROLE clerk ", "ALTER DATABASE defaultdb "} {
		for _, change := range []string{
			"RESET statement_memory_limit", "SET statement_memory_limit TO DEFAULT", "SET admission_control = off",
			"SET max_staleness = '5s'", "SET max_login_staleness = '1h'",
		} {
			expectFailure(t, connection, target+change, "42501")
		}
		servertest.Execute(t, connection, target+"RESET ALL")
	}
	expectValue(t, connection,
		"SELECT count(*) FROM pg_db_role_setting WHERE setconfig = '{statement_memory_limit=1MB}'", 2)
	expectFailure(t, connection, "SET admission_control = off", "42501")
	expectFailure(t, connection, "SELECT set_config('admission_control', 'off', true)", "42501")
	servertest.Execute(t, connection, "RESET ROLE; SET admission_control = off; SET ROLE clerk; RESET ALL")
}

func TestKeysAreShownOnlyToRolesThatCanReadTheRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, oneRegion)
		holder, observer := cluster.Connect(1), cluster.Connect(1)
		createCounters(t, holder)
		servertest.Execute(t, holder, "CREATE ROLE clerk; GRANT SELECT ON t TO clerk")
		servertest.WaitUntilTrue(t, observer, time.Second, "SELECT count(*) = 0 FROM pg_locks")
		servertest.Execute(t, holder, "BEGIN; DELETE FROM t WHERE k = 1")
		const countKeys = "SELECT concat((SELECT count(key) FROM pg_locks), (SELECT count(*) FROM regionsql.ranges))"
		for privilege, expected := range map[string]string{
			"CREATE ON SCHEMA public": "11", "USAGE ON SCHEMA public": "00", "CONNECT ON DATABASE defaultdb": "00",
		} {
			servertest.Execute(t, observer, fmt.Sprintf("BEGIN; REVOKE %s FROM public; SET ROLE clerk", privilege))
			expectValue(t, observer, countKeys, expected)
			servertest.Execute(t, observer, "ROLLBACK")
		}
	})
}

func TestBoundsOfColocatedTablesNeedTheRightToReadAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := servertest.Start(t, oneRegion).Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE customers (email text PRIMARY KEY); CREATE ROLE clerk;
			CREATE TABLE notes (email text PRIMARY KEY) WITH (colocate_with = 'customers'); GRANT SELECT ON notes TO clerk`)
		servertest.Execute(t, connection, "SELECT regionsql.split_range('customers', 'secret')")
		const query = "SELECT max(start_key) || max(end_key) FROM regionsql.ranges WHERE table_name = 'notes'"
		expected := servertest.QueryValue[string](t, connection, query)
		servertest.Execute(t, connection, "SET ROLE clerk")
		expectValue(t, connection, query, strings.Repeat("<insufficient privilege>", 2))
		servertest.Execute(t, connection, "RESET ROLE; GRANT SELECT ON customers TO clerk; SET ROLE clerk")
		expectValue(t, connection, query, expected)
	})
}

// The block has read a row that has changed since, so its snapshot cannot move past the drop.
func TestOpenBlockOfADroppedRoleCannotChangeASequence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, oneRegion)
		root := cluster.Connect(1)
		createCounters(t, root)
		servertest.Execute(t, root, "CREATE SEQUENCE tickets")
		oid := servertest.QueryValue[int](t, root, "SELECT 'tickets'::regclass::int")
		for _, statement := range []string{"SELECT setval(%d, 1000)", "SELECT nextval(%d)"} {
			servertest.Execute(t, root, "CREATE USER clerk SUPERUSER PASSWORD 'secret'")
			clerk, err := cluster.TryConnectAs(t.Context(), 2, "clerk", "secret")
			testutil.RequireNoError(t, err)
			defer clerk.Close(t.Context())
			servertest.Execute(t, clerk, "BEGIN; TABLE t")
			time.Sleep(time.Second)
			servertest.Execute(t, root, "UPDATE t SET v = v + 1; DROP ROLE clerk")
			_, err = clerk.Exec(t.Context(), fmt.Sprintf(statement, oid))
			expectCode(t, err, "42501")
			expectValue(t, root, "SELECT is_called FROM tickets", false)
		}
	})
}

func TestCutOffNodeStopsTrustingItsRoles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		home := cluster.Connect(1)
		createCounters(t, home)
		servertest.Execute(t, home, `CREATE USER clerk PASSWORD 'secret'; GRANT SELECT ON t TO public;
			ALTER ROLE clerk SET max_login_staleness = '10s'`)
		time.Sleep(2 * time.Second)
		cluster.Isolate(3)
		servertest.Execute(t, home, "DROP ROLE clerk")
		clerk, err := cluster.TryConnectAs(t.Context(), 3, "clerk", "secret")
		testutil.RequireNoError(t, err)
		defer clerk.Close(t.Context())
		const query = "/*+ max_staleness(1h) */ SELECT count(*) FROM t"
		expectValue(t, clerk, query, 2)

		time.Sleep(11 * time.Second)
		expectFailure(t, clerk, query, pgerror.RegionUnavailable)
		_, err = cluster.TryConnectAs(t.Context(), 3, "clerk", "secret")
		expectCode(t, err, pgerror.RegionUnavailable)
	})
}

func TestRoleDroppedDuringACutChangesNothingAndReadsNothingNewer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		home := cluster.Connect(1)
		servertest.Execute(t, home, `CREATE TABLE nearby (k int PRIMARY KEY, v int) WITH (home_region = 'eu-west');
			CREATE TABLE remote (LIKE nearby INCLUDING INDEXES) WITH (home_region = 'us-east');
			CREATE TABLE shared (LIKE nearby INCLUDING INDEXES) WITH (locality = 'global'); CREATE SEQUENCE tickets;
			INSERT INTO nearby SELECT generate_series(1, 3), 0; INSERT INTO remote TABLE nearby;
			INSERT INTO shared TABLE nearby; CREATE USER clerk SUPERUSER PASSWORD 'secret'`)
		time.Sleep(2 * time.Second)
		const sum = "SELECT sum(v) FROM (TABLE nearby UNION ALL TABLE remote UNION ALL TABLE shared) all_rows"
		var sessions sync.WaitGroup
		dropped := make(chan struct{})
		for _, test := range []struct{ before, after string }{
			{"SELECT 1", "UPDATE nearby SET v = v + 1 WHERE k = 1"},
			{"SELECT 1", "INSERT INTO nearby VALUES (4, 1)"},
			{"SELECT 1", "UPDATE remote SET v = v + 1 WHERE k = 1"},
			{"SELECT 1", "UPDATE shared SET v = v + 1 WHERE k = 1"},
			{"SELECT 1", "CREATE ROLE successor"},
			{"SELECT 1", "SELECT setval('tickets', 1000)"},
			{"BEGIN; UPDATE nearby SET v = 1 WHERE k = 2", "COMMIT"},
			{"BEGIN; TABLE nearby", "SELECT setval('tickets', 1000)"},
			{"BEGIN; TABLE nearby", "SELECT nextval('tickets')"},
			{"SELECT 1", sum},
			{"SELECT 1", "/*+ max_staleness(1h) */ " + sum},
			{"SELECT 1", "/*+ max_staleness(1h) */ SELECT sum(v) FROM nearby"},
			{"BEGIN; SELECT 1", sum},
			{"BEGIN; SELECT 1", "SELECT sum(v) FROM (SELECT v FROM remote WHERE k = 3 FOR UPDATE) locked"},
		} {
			clerk, err := cluster.TryConnectAs(t.Context(), 3, "clerk", "secret")
			testutil.RequireNoError(t, err)
			defer clerk.Close(t.Context())
			servertest.Execute(t, clerk, test.before)
			sessions.Go(func() {
				<-dropped
				// The attempts continue after the cut has healed.
				for start := time.Now(); time.Since(start) < 20*time.Second; time.Sleep(300 * time.Millisecond) {
					results, err := clerk.PgConn().Exec(t.Context(), test.after).ReadAll()
					if err == nil && (!strings.Contains(test.after, "sum(") || string(results[0].Rows[0][0]) != "0") {
						t.Errorf("%s; %s: got %s, expected an error or the old sum", test.before, test.after, results[0].Rows)
						return
					} else if test.after == "COMMIT" {
						return
					}
				}
			})
		}
		local := cluster.Connect(3)
		cluster.Isolate(3)
		servertest.Execute(t, home, "DROP ROLE clerk")
		servertest.Execute(t, home, "UPDATE remote SET v = 100 WHERE k = 3; UPDATE shared SET v = 100 WHERE k = 3")
		close(dropped)
		time.AfterFunc(3*time.Second, cluster.Network.Heal)
		servertest.Execute(t, local, "SET unavailable_timeout = '30s'")
		servertest.Execute(t, local, "UPDATE nearby SET v = 100 WHERE k = 3")
		sessions.Wait()
		expectValue(t, home, sum, 300)
		expectValue(t, home, "SELECT last_value FROM tickets", 1)
	})
}

func TestBoundQueryDoesNotSeeALaterCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, oneRegion)
		reader, writer := cluster.Connect(1), cluster.Connect(2)
		createCounters(t, writer)
		servertest.Execute(t, reader, "BEGIN")
		exchangeMessages(t, reader, "Parse _ SELECT v FROM t WHERE k = 1 | Bind p _ | Sync")
		servertest.Execute(t, writer, "UPDATE t SET v = 1")
		expectResponse(t, reader, "Execute p 0 | Sync", `["0"] | SELECT 1 | Ready T`)
	})
}

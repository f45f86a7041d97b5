package subscription_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/subscription"
	"regionsql/internal/testutil"
)

var (
	oneRegion    = servertest.Options{Regions: []string{"us-east"}}
	threeRegions = servertest.Options{NodesPerRegion: 1}
)

// fixture has a publisher and a subscriber, which are two databases of one cluster.
type fixture struct {
	*testing.T
	cluster               *servertest.Cluster
	publisher, subscriber *pgx.Conn
}

func runWithFixture(t *testing.T, options servertest.Options, test func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(startFixture(t, options)) })
}

func startFixture(t *testing.T, options servertest.Options) *fixture {
	f := &fixture{T: t, cluster: servertest.Start(t, options)}
	f.publisher = f.cluster.Connect(1)
	f.execute(f.publisher, "CREATE DATABASE subscriber", "CREATE PUBLICATION p FOR ALL TABLES")
	f.subscriber = f.connectToSubscriber(1)
	return f
}

func (f *fixture) connectToSubscriber(node clusterid.NodeID) *pgx.Conn {
	config := f.cluster.Connect(node).Config()
	config.Database = "subscriber"
	connection, err := pgx.ConnectConfig(f.Context(), config)
	testutil.RequireNoError(f, err)
	f.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}

func (f *fixture) execute(connection *pgx.Conn, statements ...string) {
	f.Helper()
	for _, statement := range statements {
		servertest.Execute(f, connection, statement)
	}
}

func (f *fixture) executeOnBoth(statements ...string) {
	f.Helper()
	f.execute(f.publisher, statements...)
	f.execute(f.subscriber, statements...)
}

var createSubscription = fmt.Sprintf("CREATE SUBSCRIPTION s CONNECTION 'host=%s,%s,%s user=root password=%s dbname=defaultdb sslmode=disable "+
	"connect_timeout=1' PUBLICATION p", servertest.GetHost(1), servertest.GetHost(2), servertest.GetHost(3), servertest.RootPassword)

func (f *fixture) listRows(connection *pgx.Conn, relation string) string {
	f.Helper()
	return servertest.QueryValue[string](f, connection, "SELECT coalesce(string_agg(r::text, ' ' ORDER BY r::text), '') FROM "+relation+" r")
}

func (f *fixture) checkRows(relation, expected string) {
	f.Helper()
	if actual := f.listRows(f.subscriber, relation); actual != expected {
		f.Errorf("%s has the rows %.500s, expected %.500s", relation, actual, expected)
	}
}

// waitUntilApplied waits as the guide for a cut-over does, and then compares relations.
func (f *fixture) waitUntilApplied(relations ...string) {
	f.Helper()
	position := servertest.QueryValue[string](f, f.publisher, "SELECT pg_current_wal_lsn()::text")
	servertest.WaitUntil(f, 2*time.Minute, func() error {
		if servertest.QueryValue[bool](f, f.subscriber, `SELECT coalesce(latest_end_lsn >= $1::text::pg_lsn, false)
			AND NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r') FROM pg_stat_subscription`, position) {
			return nil
		}
		time.Sleep(200 * time.Millisecond)
		return fmt.Errorf("%s is not applied; the jobs are %s", position, f.listRows(f.subscriber, "(SELECT state, last_error, s FROM regionsql.jobs, pg_stat_subscription s)"))
	})
	for _, relation := range relations {
		f.checkRows(relation, f.listRows(f.publisher, relation))
	}
}

// waitForFailure returns the submatches of pattern in the error of the latest job.
func (f *fixture) waitForFailure(pattern string) []string {
	f.Helper()
	servertest.WaitUntilTrue(f, f.subscriber, time.Minute, "SELECT NOT subenabled FROM pg_subscription WHERE subname = 's'")
	message := servertest.QueryValue[string](f, f.subscriber,
		"SELECT last_error FROM regionsql.jobs WHERE kind = 'subscription' AND state = 'failed' ORDER BY created_at DESC LIMIT 1")
	matches := regexp.MustCompile(pattern).FindStringSubmatch(message)
	if matches == nil {
		f.Fatalf("the subscription has stopped with %q, expected %q", message, pattern)
	}
	return matches
}

func (f *fixture) checkError(statement, expectedCode string) {
	f.Helper()
	if _, err := f.subscriber.Exec(f.Context(), statement); servertest.GetSQLState(err) != expectedCode {
		f.Errorf("%s gives the error %v, expected %s", statement, err, expectedCode)
	}
}

// A repeated insert into transfers would violate no constraint.
func TestEachChangeIsAppliedOnceWhileNodesFail(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.executeOnBoth("CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "CREATE TABLE transfers (amount int)")
		f.execute(f.publisher, "INSERT INTO accounts SELECT i, 0 FROM generate_series(1, 5) i")
		ctx, stop := context.WithCancel(f.Context())
		var writers sync.WaitGroup
		for _, node := range f.cluster.ListNodes() {
			writers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					connection, err := f.cluster.TryConnect(ctx, node)
					for ; err == nil; time.Sleep(50 * time.Millisecond) {
						_, err = connection.Exec(ctx, fmt.Sprintf("UPDATE accounts SET balance = balance + %d WHERE id = %d; "+
							"INSERT INTO transfers VALUES (%[1]d)", 1+rand.IntN(9), 1+rand.IntN(5)))
					}
					if connection != nil {
						connection.Close(context.Background())
					}
				}
			})
		}
		defer writers.Wait()
		defer stop()
		time.Sleep(time.Second)
		f.execute(f.subscriber, createSubscription)
		f.waitUntilApplied()
		for range 3 {
			time.Sleep(time.Second + rand.N(time.Second))
			f.checkRows("(SELECT (SELECT sum(balance) FROM accounts) = sum(amount) FROM transfers)", "(t)")
			coordinator := servertest.QueryValue[clusterid.NodeID](f, f.subscriber, "SELECT node_id FROM regionsql.jobs WHERE kind = 'subscription'")
			f.cluster.Kill(coordinator)
			time.Sleep(3 * time.Second)
			f.cluster.Restart(coordinator)
			f.cluster.WaitUntilReady(coordinator)
			f.publisher, f.subscriber = f.cluster.Connect(1), f.connectToSubscriber(1)
		}
		stop()
		writers.Wait()
		time.Sleep(time.Second)
		f.waitUntilApplied("accounts", "transfers")
	})
}

// The changes accumulate while the subscription is disabled, so that they share statements.
func TestRandomChangesShareStatements(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.executeOnBoth(`CREATE TABLE t (id int PRIMARY KEY, name text UNIQUE, n int); CREATE TABLE duplicates (n int, note json);
			ALTER TABLE duplicates REPLICA IDENTITY FULL`)
		f.execute(f.subscriber, createSubscription+" WITH (enabled = false, copy_data = false)")
		formats := []string{
			"INSERT INTO t VALUES (%d, %d, 0)", "INSERT INTO t VALUES (%d, NULL, %d)", "UPDATE t SET n = n + %d WHERE id = %d",
			"UPDATE t SET id = %d WHERE id = %d", `UPDATE t SET name = '"\%d' WHERE id = %d`, "DELETE FROM t WHERE id = %d AND n <> %d",
			"INSERT INTO duplicates VALUES (%d / 3, NULL), (%d / 3, '[]')", "UPDATE duplicates SET n = %d / 3 WHERE n = %d",
		}
		for round := range 4 {
			for range 60 {
				// The first rounds have no table with duplicates, whose updates separate the statements.
				format := formats[rand.IntN(len(formats)-1+round/3)]
				if _, err := f.publisher.Exec(f.Context(), fmt.Sprintf(format, rand.IntN(6), rand.IntN(6))); servertest.GetSQLState(err) != "23505" {
					testutil.RequireNoError(f, err)
				}
			}
			f.execute(f.subscriber, "ALTER SUBSCRIPTION s ENABLE")
			f.waitUntilApplied("t", "duplicates")
			f.execute(f.subscriber, "ALTER SUBSCRIPTION s DISABLE")
		}
	})
}

// The stream has changes of both tables from before the snapshot of the copy.
func TestRefreshCopiesFromTheStreamsPosition(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.executeOnBoth("CREATE TABLE first (n int)")
		f.execute(f.subscriber, createSubscription+" WITH (enabled = false, copy_data = false)")
		f.executeOnBoth("CREATE TABLE second (n int)")
		f.execute(f.publisher, "INSERT INTO first VALUES (1); INSERT INTO second VALUES (1)")
		f.execute(f.subscriber, "ALTER SUBSCRIPTION s REFRESH PUBLICATION", "ALTER SUBSCRIPTION s ENABLE")
		f.waitUntilApplied("first", "second")
		f.execute(f.publisher, "INSERT INTO first VALUES (2); INSERT INTO second VALUES (2)")
		f.waitUntilApplied("first", "second")
	})
}

// The test stands for a worker whose commit had an unknown outcome, and arrives after its successor has read the progress.
func TestLateCommitOfAnEarlierWorkerIsNotRepeated(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.executeOnBoth("CREATE TABLE t (n int)")
		f.execute(f.subscriber, createSubscription+" WITH (copy_data = false)")
		f.waitUntilApplied()
		f.execute(f.subscriber, "BEGIN; LOCK t; INSERT INTO t VALUES (1)")
		f.execute(f.publisher, "INSERT INTO t VALUES (1)")
		oid := servertest.QueryValue[uint32](f, f.publisher, "SELECT oid FROM pg_subscription")
		position := servertest.QueryValue[int64](f, f.publisher, "SELECT (pg_current_wal_lsn() - '0/0')::int8")
		testutil.RequireNoError(f, kv.RunTransaction(f.Context(), f.cluster.GetStore(1).NewSession(), kv.TxnOptions{}, func(txn kv.Txn) error {
			return subscription.PutPosition(txn, oid, position)
		}))
		f.execute(f.subscriber, "COMMIT")
		f.waitUntilApplied("t")
	})
}

func TestFailedChangeStopsTheSubscription(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.execute(f.publisher, "CREATE TABLE t (id int PRIMARY KEY, name text)")
		f.execute(f.subscriber, "CREATE TABLE t (id int PRIMARY KEY, name varchar(3))", "INSERT INTO t VALUES (3, 'own')",
			createSubscription+" WITH (enabled = false, copy_data = false)")
		f.execute(f.publisher, "INSERT INTO t VALUES (1, 'a')", "INSERT INTO t VALUES (2, 'b'), (3, 'c')", "INSERT INTO t VALUES (4, 'd')")
		f.execute(f.subscriber, "ALTER SUBSCRIPTION s ENABLE")
		f.waitForFailure(`^cannot apply INSERT on public.t with key \(id\)=\(3\) of the transaction at \S+: duplicate key value`)
		f.checkRows("t", "(1,a) (3,own)")
		f.execute(f.subscriber, "DELETE FROM t WHERE id = 3", "ALTER SUBSCRIPTION s ENABLE")
		f.waitUntilApplied("t")

		f.execute(f.publisher, "UPDATE t SET name = 'too long' WHERE id = 1", "UPDATE t SET name = 'x' WHERE id = 2")
		commit := f.waitForFailure(`UPDATE on public.t with key \(id\)=\(1\) of the transaction at (\S+): value too long`)[1]
		f.execute(f.subscriber, "ALTER SUBSCRIPTION s SKIP (lsn = '"+commit+"')", "ALTER SUBSCRIPTION s ENABLE")
		f.waitUntilApplied()
		f.checkRows("t", "(1,a) (2,x) (3,c) (4,d)")

		for _, test := range []struct{ local, published, pattern, repair string }{
			{"DELETE FROM t WHERE id = 4", "DELETE FROM t WHERE id > 2", `DELETE .*\(id\)=\(4\).*the row does not exist`, "INSERT INTO t VALUES (4)"},
			{"", "ALTER TABLE t ADD n int; INSERT INTO t VALUES (5)", `\(5\).*missing the replicated column "n"`, "ALTER TABLE t ADD n int"},
			{"CREATE TABLE u (n int)", "CREATE TABLE u AS SELECT 1 n", "public.u.*not subscribed", "ALTER SUBSCRIPTION s REFRESH PUBLICATION"},
		} {
			f.execute(f.subscriber, test.local)
			f.execute(f.publisher, test.published)
			f.waitForFailure(test.pattern)
			f.execute(f.subscriber, test.repair, "ALTER SUBSCRIPTION s ENABLE")
			f.waitUntilApplied("(SELECT id FROM t)")
		}
		f.waitUntilApplied("u")
	})
}

func TestRowsReachTheirHomeRegions(t *testing.T) {
	runWithFixture(t, threeRegions, func(f *fixture) {
		const (
			orders = "CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, region text)"
			lines  = "CREATE TABLE lines (order_id int REFERENCES orders ON DELETE CASCADE, n int, PRIMARY KEY (order_id, n)"
			byRow  = " WITH (locality = 'regional_by_row', region_column = 'region'"
		)
		regions := f.cluster.Regions
		f.execute(f.publisher, orders, lines+")", fmt.Sprintf("INSERT INTO orders (region) VALUES ('%s'), ('%s')", regions[1], regions[2]),
			"INSERT INTO lines VALUES (1, 1), (2, 1)")
		f.execute(f.subscriber, orders+byRow+")", lines+", region text)"+byRow+", region_from = 'order_id')", createSubscription)
		f.waitUntilApplied("orders")
		f.checkRows("lines", fmt.Sprintf("(1,1,%s) (2,1,%s)", regions[1], regions[2]))
		f.execute(f.publisher, fmt.Sprintf(`INSERT INTO orders (region) VALUES ('%s'); INSERT INTO lines VALUES (3, 1);
			UPDATE orders SET region = '%s' WHERE id = 1; DELETE FROM orders WHERE id = 2`, regions[2], regions[0]))
		f.waitUntilApplied("orders")
		f.checkRows("lines", fmt.Sprintf("(1,1,%s) (3,1,%s)", regions[0], regions[2]))
		f.execute(f.publisher, "TRUNCATE orders CASCADE", "INSERT INTO orders (region) VALUES ('nowhere')")
		f.waitForFailure(`INSERT on public.orders with key \(id\)=\(4\).*nowhere`)
		f.checkRows("lines", "")
	})
}

func TestLargeTransactionAndReplicaTrigger(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.executeOnBoth("CREATE TABLE large (id int PRIMARY KEY, padding text)", "CREATE TABLE t (id int PRIMARY KEY, n int)")
		f.execute(f.subscriber, `CREATE TABLE audit (n int);
			CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (NEW.n); RETURN NULL; END';
			CREATE TRIGGER origin AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION record();
			CREATE TRIGGER replica AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION record(); ALTER TABLE t ENABLE REPLICA TRIGGER replica;
			INSERT INTO large VALUES (12)`, createSubscription+" WITH (enabled = false, copy_data = false)")
		f.execute(f.publisher, "INSERT INTO t VALUES (1, 1)", "UPDATE t SET n = 2", "UPDATE t SET n = 3",
			"INSERT INTO large SELECT i, repeat('x', 1000000) FROM generate_series(1, 12) i")
		f.execute(f.subscriber, "ALTER SUBSCRIPTION s ENABLE")
		f.waitForFailure(`public.large with key \(id\)=\(12\)`)
		f.checkRows("audit", "(2) (3)")
		f.checkRows("large", "(12,)")
		f.execute(f.subscriber, "DELETE FROM large", "ALTER SUBSCRIPTION s ENABLE")
		f.waitUntilApplied("t", "(SELECT id, length(padding) FROM large)")
	})
}

func TestStatements(t *testing.T) {
	runWithFixture(t, oneRegion, func(f *fixture) {
		f.execute(f.publisher, "CREATE TABLE t (id int PRIMARY KEY)", "CREATE ROLE plain", "INSERT INTO t VALUES (1)")
		f.checkError(createSubscription, "42P01")
		f.execute(f.subscriber, "CREATE TABLE t (id int PRIMARY KEY CHECK (id > 1))")
		for statement, code := range map[string]string{
			createSubscription + ", absent": "42704", createSubscription + " WITH (two_phase)": "0A000",
			createSubscription + " WITH (other)": "42601", createSubscription + " WITH (connect = false, enabled)": "42601",
			createSubscription + " WITH (slot_name = 'A b')": "42602", createSubscription + "; SELECT": "25001",
			strings.Replace(createSubscription, "password=", "password=wrong", 1): "08006",
			strings.Replace(createSubscription, "host=", "port=none host=", 1):    "42601",
			"ALTER SUBSCRIPTION s ENABLE":                                         "42704", "DROP SUBSCRIPTION s": "42704", "DROP SUBSCRIPTION IF EXISTS s": "",
		} {
			f.checkError(statement, code)
		}
		f.execute(f.subscriber, "SET ROLE plain")
		f.checkError(createSubscription, "42501")
		f.execute(f.subscriber, "RESET ROLE")
		f.checkRows("pg_replication_slots", "")

		f.execute(f.subscriber, createSubscription)
		f.checkError(createSubscription, "42710")
		f.waitForFailure(`^cannot copy the table public.t: new row .* violates check constraint.*\(1\)`)
		f.checkRows("(SELECT srsubstate FROM pg_subscription_rel)", "(i)")
		f.execute(f.subscriber, "ALTER TABLE t DROP CONSTRAINT t_id_check", "ALTER SUBSCRIPTION s ENABLE", "ALTER SUBSCRIPTION s RENAME TO renamed")
		f.waitUntilApplied("t")
		f.checkError("ALTER SUBSCRIPTION renamed SET (slot_name = NONE)", "55000")
		f.execute(f.subscriber, "DROP SUBSCRIPTION renamed")
		f.checkRows("(SELECT FROM pg_replication_slots WHERE NOT temporary)", "")
		servertest.WaitUntilTrue(f, f.subscriber, time.Minute,
			"SELECT count(*) = 0 FROM regionsql.jobs WHERE kind = 'subscription' AND ended_at IS NULL")
	})
}

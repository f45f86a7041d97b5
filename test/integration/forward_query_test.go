package integration

import (
	"reflect"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/server/servertest"
)

// startClusterWithRemoteOrders gives the regions a and b each a table without read replicas.
func startClusterWithRemoteOrders(t *testing.T) (cluster *servertest.Cluster, remote, home *pgx.Conn) {
	cluster = servertest.Start(t, servertest.Options{Regions: []string{"a", "b", "c"}, NodesPerRegion: 1})
	remote, home = cluster.Connect(1), cluster.Connect(2)
	servertest.Execute(t, home, `CREATE TYPE status AS ENUM ('paid', 'new');
		CREATE TABLE orders (id int PRIMARY KEY, status status, total numeric(8,2)) WITH (home_region = 'b', read_replicas = 0);
		CREATE TABLE refunds (id int PRIMARY KEY) WITH (home_region = 'a', read_replicas = 0)`)
	servertest.Execute(t, home, "INSERT INTO orders SELECT n, (enum_range(NULL::status))[n % 3], n / 7.0 FROM generate_series(1, 20000) n")
	servertest.Execute(t, remote, "INSERT INTO refunds SELECT generate_series(1, 20000)")
	return cluster, remote, home
}

// orderChain makes one request for each of its 50 rows.
const orderChain = "WITH RECURSIVE chain (id) AS (SELECT 1 UNION ALL SELECT o.id FROM chain c JOIN orders o ON o.id = c.id + 1 AND c.id < 50) "

func TestQueryIsShippedToItsRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, remote, home := startClusterWithRemoteOrders(t)
		countRoundTrips := func() int {
			return servertest.QueryValue[int](t, remote, "SELECT sum(cross_region_round_trips)::int FROM regionsql.statement_statistics")
		}
		for query, isShipped := range map[string]bool{
			orderChain + "SELECT status, sum(total), array_agg(status) FROM chain JOIN orders USING (id) GROUP BY 1 ORDER BY 1": true,
			"SELECT sum((SELECT total FROM orders WHERE id = n)) FROM generate_series(1, 5000) n":                               true,
			orderChain + "SELECT sum(1 / (50 - id)) FROM chain":                                                                 true,
			orderChain + "SELECT max(id + floor(random())) FROM chain":                                                          false,
			orderChain + "SELECT repeat('x', 20000) FROM chain ORDER BY id":                                                     false,
			orderChain + "SELECT max(id), (SELECT count(*) FROM pg_cursors) FROM chain":                                         false,
			orderChain + "SELECT max(id), (SELECT count(*) FROM refunds) FROM chain":                                            false,
			"BEGIN; DELETE FROM orders WHERE id = 40; " + orderChain + "SELECT max(id) FROM chain; ROLLBACK":                    false,
		} {
			expected, expectedErr := home.PgConn().Exec(t.Context(), query).ReadAll()
			initialCount := countRoundTrips()
			actual, err := remote.PgConn().Exec(t.Context(), query).ReadAll()
			if servertest.GetSQLState(err) != servertest.GetSQLState(expectedErr) || err == nil && !reflect.DeepEqual(actual, expected) {
				t.Errorf("%s: the results differ between the regions; errors are %v and %v", query, err, expectedErr)
			}
			if count := countRoundTrips() - initialCount; count <= 3 != isShipped {
				t.Errorf("%s: %d round trips, expected isShipped=%t", query, count, isShipped)
			}
		}
		if text := servertest.QueryValue[string](t, remote, orderChain+"SELECT gateway_region() || max(id) + $1 FROM chain", 1); text != "a51" {
			t.Errorf("the result is %q, expected a51", text)
		}
	})
}

func TestRemoteStatementReturnsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, remote, _ := startClusterWithRemoteOrders(t)
		for statement, expected := range map[string]string{
			orderChain + "SELECT o FROM chain JOIN orders o USING (id) WHERE total = 7": "(49,paid,7.00)",
			"UPDATE orders SET total = 7 WHERE id = 49 RETURNING orders":                "(49,paid,7.00)",
			"UPDATE orders SET total = 7 WHERE id = 49 RETURNING ARRAY[orders]":         `{"(49,paid,7.00)"}`,
		} {
			result := remote.PgConn().ExecParams(t.Context(), statement, nil, nil, nil, nil).Read()
			if result.Err != nil || string(result.Rows[0][0]) != expected {
				t.Errorf("%s: rows are %q and error is %v, expected %s", statement, result.Rows, result.Err, expected)
			}
		}
	})
}

func TestShippedQueryHonorsUnavailableTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, remote, _ := startClusterWithRemoteOrders(t)
		const query = orderChain + "SELECT max(id) FROM chain"
		servertest.Execute(t, remote, query)
		// On open connections, the third round trip is the forwarded request.
		outageDelay := cluster.RoundTrip * 9 / 4
		time.AfterFunc(outageDelay, func() { cluster.Isolate(2) })
		startTime := time.Now()
		_, err := remote.Exec(t.Context(), query)
		if elapsed := time.Since(startTime) - outageDelay; servertest.GetSQLState(err) != pgerror.RegionUnavailable || elapsed > 5100*time.Millisecond {
			t.Errorf("error %v after %v, expected 58R01 within 5s", err, elapsed)
		}
	})
}

func TestStatementTimeoutEndsShippedQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, remote, _ := startClusterWithRemoteOrders(t)
		isRunningAtHome := func() bool {
			stacks := make([]byte, 16<<20)
			return strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "runForwarded")
		}
		// The shipped query waits for the isolated region.
		servertest.Execute(t, remote, "CREATE TABLE payouts (id int PRIMARY KEY) WITH (home_region = 'c', read_replicas = 0)")
		cluster.Isolate(3)
		servertest.Execute(t, remote, "SET statement_timeout = '3s'; SET unavailable_timeout = '1min'")
		time.AfterFunc(2*time.Second, func() {
			if !isRunningAtHome() {
				t.Error("the query was not shipped")
			}
		})
		if _, err := remote.Exec(t.Context(), orderChain+"SELECT max(id), (SELECT count(*) FROM payouts) FROM chain"); servertest.GetSQLState(err) != pgerrcode.QueryCanceled {
			t.Errorf("error is %v, expected 57014", err)
		}
		if time.Sleep(time.Second); isRunningAtHome() {
			t.Error("the query still runs in the home region")
		}
	})
}

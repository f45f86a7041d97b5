package integration

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/localcluster"
)

const (
	maxLocalLatency = 25 * time.Millisecond
	byRowParameters = "locality = 'regional_by_row', region_column = 'region'"
	// conventionalSchema has keys that omit the region.
	conventionalSchema = `
		CREATE TABLE orders (id bigserial PRIMARY KEY, region text DEFAULT gateway_region(), note text,
			email text UNIQUE) WITH (` + byRowParameters + `);
		CREATE TABLE lines (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, region text,
			order_id bigint REFERENCES orders ON DELETE CASCADE)
			WITH (` + byRowParameters + `, region_from = 'order_id');
		CREATE INDEX ON lines (order_id);
		CREATE TABLE carts (id text PRIMARY KEY, region text GENERATED ALWAYS AS (split_part(id, '/', 1)) STORED)
			WITH (` + byRowParameters + `);
		CREATE TABLE visits (id text, region text GENERATED ALWAYS AS (split_part(id, '/', 1)) STORED,
			PRIMARY KEY (region, id)) WITH (` + byRowParameters + `)`
)

func startDefaultTopology(t *testing.T, nodesPerRegion int) *servertest.Cluster {
	topology := localcluster.NewDefaultTopology()
	cluster := servertest.Start(t, servertest.Options{
		Regions: topology.Regions, GetRoundTrip: topology.GetRoundTrip, NodesPerRegion: nodesPerRegion,
	})
	time.Sleep(10 * time.Second) // The lead time of the global log converges.
	return cluster
}

func connectToRegion(cluster *servertest.Cluster, region string) *pgx.Conn {
	return cluster.Connect(cluster.ListNodes(region)[0])
}

func expectCrossRegionAccess(t *testing.T, connection *pgx.Conn, statement string) {
	t.Helper()
	if _, err := connection.Exec(t.Context(), statement); servertest.GetSQLState(err) != pgerror.CrossRegionAccess {
		t.Errorf("%s returned %v, expected %s", statement, err, pgerror.CrossRegionAccess)
	}
}

// expectAnalysis checks that the output of EXPLAIN ANALYZE matches pattern, within maxLatency.
func expectAnalysis(t *testing.T, connection *pgx.Conn, statement string, maxLatency time.Duration, pattern string) {
	t.Helper()
	startedAt := time.Now()
	rows, _ := connection.Query(t.Context(), "EXPLAIN ANALYZE "+statement) // CollectRows returns the error.
	lines, err := pgx.CollectRows(rows, pgx.RowTo[string])
	output, elapsed := strings.Join(lines, "\n"), time.Since(startedAt)
	if err != nil || elapsed > maxLatency || !regexp.MustCompile("(?s)"+pattern).MatchString(output) {
		t.Errorf("%s took %v with error %v, expected at most %v and %q:\n%s",
			statement, elapsed, err, maxLatency, pattern, output)
	}
}

func TestKeysWithoutRegionStayLocal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local := connectToRegion(startDefaultTopology(t, 1), "eu-west")
		servertest.Execute(t, local, conventionalSchema)
		// The rows are loaded as from a dump, and one key is far ahead of the sequence.
		servertest.Execute(t, local, `INSERT INTO orders SELECT generate_series(1, 100) UNION SELECT 999999;
			SELECT setval('orders_id_seq', 100)`)
		servertest.Execute(t, local, "INSERT INTO orders DEFAULT VALUES; INSERT INTO lines (order_id) VALUES (1)")
		for _, statement := range []string{
			"INSERT INTO orders DEFAULT VALUES",
			"INSERT INTO orders (note) VALUES ('a'), ('b') ON CONFLICT DO NOTHING",
			"INSERT INTO lines (order_id) VALUES (1), (2)",
			"SELECT * FROM lines WHERE order_id = 1",
			"SELECT * FROM lines WHERE order_id = ANY ('{2, 3}')",
			"SELECT * FROM orders o JOIN lines ON order_id = o.id WHERE o.id = 1",
			"DELETE FROM orders WHERE id = 1",
			"INSERT INTO carts VALUES ('eu-west/1')",
			"SELECT * FROM carts WHERE id = 'eu-west/2'",
			"SELECT * FROM visits WHERE id = 'eu-west/1'",
		} {
			const isLocal = "regions: eu-west\ncross-region round trips: 0\nclosed timestamp wait: 0.000 ms\n" +
				"(commit: local\n)?peak"
			expectAnalysis(t, local, statement, maxLocalLatency, isLocal)
		}
	})
}

func TestExplainAnalyzeShowsCrossRegionWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startDefaultTopology(t, 1)
		local, remote := connectToRegion(cluster, "eu-west"), connectToRegion(cluster, "ap-northeast")
		servertest.Execute(t, local, conventionalSchema)
		time.Sleep(10 * time.Second) // The read replicas start.
		expectAnalysis(t, local, "INSERT INTO orders (id, email) VALUES (1, 'a')", 2*time.Second,
			"orders_email_key, region: all.*round trips: 3\n.*commit: global\n")
		expectAnalysis(t, local, "SELECT * FROM orders WHERE note = 'a'", time.Second,
			`round trips: 0\nread replicas of: us-east, us-west, sa-east, ap-northeast\nclosed timestamp wait: 1\d\d\.`)
		for _, condition := range []string{"id = 1 AND region = 'eu-west'", "id = 1", "email = 'a'"} {
			const roundTrip = 220 * time.Millisecond
			expectAnalysis(t, remote, "UPDATE orders SET note = concat(note, '.') WHERE "+condition,
				roundTrip+maxLocalLatency, "round trips: 1\nforwarded from: ap-northeast.*commit: local\n")
		}
		// The replicas of the other region lack this row at first.
		servertest.Execute(t, local, "INSERT INTO lines (order_id) VALUES (1)")
		servertest.Execute(t, local, "INSERT INTO lines (order_id) VALUES (1)")
		expectAnalysis(t, remote, "DELETE FROM lines WHERE id = 2", 450*time.Millisecond, "rows=1.*commit: local\n")

		// The row of RETURNING is normally read by the commit.
		servertest.Execute(t, local, `CREATE TABLE totals (id int PRIMARY KEY, n int) WITH (home_region = 'eu-west');
			INSERT INTO totals VALUES (1, 0)`)
		expectAnalysis(t, local, "UPDATE totals SET n = n + 1 WHERE id = 1 RETURNING n", time.Second, "commit: local\n")

		servertest.Execute(t, local, "BEGIN")
		expectAnalysis(t, local, "UPDATE orders SET note = 'b' WHERE id = 1", maxLocalLatency, "commit: local, not yet")
		expectAnalysis(t, local, "UPDATE orders SET email = 'b' WHERE id = 1", time.Second, "commit: global, not yet")
	})
}

func TestLocalOnlyRejectsOtherRegions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local := connectToRegion(servertest.Start(t, servertest.Options{NodesPerRegion: 1}), "eu-west")
		servertest.Execute(t, local, "SET local_only = on;"+conventionalSchema+`;
			CREATE TABLE prices (price int) WITH (locality = 'global');
			CREATE TABLE totals (id int PRIMARY KEY, n int)`)
		for _, statement := range []string{
			"INSERT INTO orders DEFAULT VALUES", "CREATE INDEX ON orders (note)", "SELECT * FROM prices",
			"/*+ max_staleness(5s) */ SELECT * FROM orders", "DELETE FROM orders WHERE id = 1",
		} {
			servertest.Execute(t, local, statement)
		}
		for _, statement := range []string{
			"INSERT INTO orders (id) VALUES (7)", "INSERT INTO orders (region) VALUES ('us-east')",
			"SELECT * FROM orders", "SELECT * FROM orders WHERE id = 7",
			"INSERT INTO prices VALUES (1)", "UPDATE totals SET n = n + 1 WHERE id = 1",
		} {
			expectCrossRegionAccess(t, local, statement)
		}
	})
}

// Two open transactions insert the same key in different regions, one by drawing it. At most one may commit.
func TestS23ConcurrentExplicitKey(t *testing.T) {
	const draw, explicit = "INSERT INTO orders DEFAULT VALUES", "INSERT INTO orders (id) VALUES (2)"
	type step struct {
		client    int
		statement string
	}
	for name, steps := range map[string][]step{
		"draw is open": {{0, draw}, {0, "BEGIN;" + draw}, {1, explicit}, {0, "COMMIT"}},
		"explicit key is open": {
			{0, draw}, {1, "BEGIN;" + explicit}, {0, "BEGIN;" + draw}, {1, "COMMIT"}, {0, "COMMIT"},
		},
		"run start is open": {
			{1, "BEGIN;" + explicit}, {0, "BEGIN;" + draw}, {1, "COMMIT"}, {0, "COMMIT"}, {0, draw},
		},
		// Its first insert makes the transaction start the run by itself.
		"explicit key follows the scan": {
			{0, "BEGIN; INSERT INTO orders (id) VALUES (0);" + draw}, {1, explicit}, {0, "COMMIT"}, {0, draw},
		},
		"explicit key committed": {{0, draw}, {1, explicit}, {0, draw}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
				clients := []*pgx.Conn{cluster.Connect(2), cluster.Connect(3)}
				servertest.Execute(t, clients[0], conventionalSchema)
				allowed := []string{pgerrcode.SerializationFailure, pgerrcode.UniqueViolation}
				for _, next := range steps {
					_, err := clients[next.client].Exec(t.Context(), next.statement)
					if err != nil && !slices.Contains(allowed, servertest.GetSQLState(err)) {
						t.Fatalf("%s: %v", next.statement, err)
					}
				}
				const countKeys = "SELECT count(*) FROM orders WHERE id BETWEEN 2 AND 2"
				if count := servertest.QueryValue[int](t, clients[0], countKeys); count != 1 {
					t.Errorf("%d rows have the key, expected 1", count)
				}
			})
		})
	}
}

// The first inserts of a run all need its record. They must not conflict over writing it.
func TestFirstDrawsDoNotConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		servertest.Execute(t, cluster.Connect(1), conventionalSchema)
		var clients sync.WaitGroup
		for _, node := range slices.Repeat(cluster.ListNodes(), 5) {
			connection := cluster.Connect(node)
			clients.Go(func() {
				for _, statement := range []string{"BEGIN; INSERT INTO orders DEFAULT VALUES", "COMMIT"} {
					if _, err := connection.Exec(t.Context(), statement); err != nil {
						t.Errorf("%s: %v", statement, err)
					}
					time.Sleep(time.Second)
				}
			})
		}
		clients.Wait()
	})
}

// A separate transaction would miss the rows of this one, and so cannot start the run for it.
func TestS23RunStartsBesideUncommittedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := servertest.Start(t, servertest.Options{NodesPerRegion: 1}).Connect(1)
		servertest.Execute(t, connection, conventionalSchema)
		for _, change := range []string{
			"INSERT INTO orders VALUES (2, 'eu-west')", "ALTER TABLE orders SET (read_replicas = 0)",
		} {
			servertest.Execute(t, connection, "DELETE FROM orders WHERE id = 1")
			servertest.Execute(t, connection, "SELECT setval('orders_id_seq', 1, false)")
			for _, statement := range []string{"BEGIN", change, "INSERT INTO orders DEFAULT VALUES", "COMMIT"} {
				servertest.Execute(t, connection, statement)
			}
			_, err := connection.Exec(t.Context(), "INSERT INTO orders DEFAULT VALUES")
			if servertest.GetSQLState(err) != pgerrcode.UniqueViolation {
				t.Errorf("after %s, the duplicate returned %v, expected a unique violation", change, err)
			}
		}
	})
}

// A forwarded statement with a large result normally runs again at its gateway. This one has committed by then.
func TestForwardedAnalysisWithLargeOutputRunsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		remote := connectToRegion(servertest.Start(t, servertest.Options{NodesPerRegion: 1}), "eu-west")
		servertest.Execute(t, remote, "CREATE TABLE notes (id int PRIMARY KEY, note text)")
		servertest.Execute(t, remote, "INSERT INTO notes VALUES (1, '')")
		servertest.Execute(t, remote, "EXPLAIN ANALYZE UPDATE notes SET note = note || 'a' WHERE id = 1 AND note <> '"+
			strings.Repeat("x", 1<<20)+"'")
		if note := servertest.QueryValue[string](t, remote, "SELECT note FROM notes"); note != "a" {
			t.Errorf(`the note is %q, expected "a"`, note)
		}
	})
}

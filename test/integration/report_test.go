package integration

import (
	"context"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// startClusterWithSales gives each of three regions 20,000 sales, which no other region has a replica of.
func startClusterWithSales(t *testing.T, nodesPerRegion int) (*servertest.Cluster, *pgx.Conn) {
	cluster := servertest.Start(t, servertest.Options{Regions: []string{"a", "b", "c"}, NodesPerRegion: nodesPerRegion})
	connection := cluster.Connect(1)
	servertest.Execute(t, connection, `CREATE TABLE sellers (id int PRIMARY KEY, name text) WITH (locality = 'global');
		CREATE TABLE sales (region text, id int, seller int, total numeric(8,2), sold_at timestamptz DEFAULT now(), PRIMARY KEY (region, id))
		WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = 0)`)
	servertest.Execute(t, connection, "INSERT INTO sellers SELECT n, 'seller ' || n % 3 FROM generate_series(1, 6) n")
	for _, region := range []string{"a", "b", "c"} {
		servertest.Execute(t, cluster.Connect(cluster.ListNodes(region)[0]),
			"INSERT INTO sales SELECT $1, n, nullif(n % 9, 0), (n % 200 - 99.5) / 5 FROM generate_series(1, 20000) n", region)
	}
	return cluster, connection
}

func TestReportRunsAtItsRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, connection := startClusterWithSales(t, 1)
		countRoundTrips := func() int {
			return servertest.QueryValue[int](t, connection, "SELECT sum(cross_region_round_trips)::int FROM regionsql.statement_statistics")
		}
		for query, isDistributed := range map[string]bool{
			"SELECT count(*), sum(total), avg(id), min(total), max(region), bool_or(seller = 3) FROM sales":                                 true,
			"SELECT seller, count(seller), sum(total) FILTER (WHERE id % 2 = 0) FROM sales GROUP BY 1 ORDER BY 1 LIMIT 9":                   true,
			"SELECT max(now() - sold_at) = now() - min(sold_at), min(id) FROM sales WHERE id % 7000 = 6999":                                 true,
			"SELECT sum(total), count(*) FROM sales WHERE id % 7 = 7":                                                                       true,
			"SELECT id % 5, sum(total) FROM sales WHERE region <> 'a' AND id > 50 GROUP BY 1 HAVING count(*) > 1 ORDER BY 1":                true,
			"SELECT sum(total) FROM sales WHERE seller IN (SELECT id + 0 FROM sellers) OR id = 9":                                           true,
			"SELECT name, sum(s.total) FROM sales s LEFT JOIN sellers ON sellers.id = s.seller WHERE s.id % 4000 = 1 GROUP BY 1 ORDER BY 1": false,
			"SELECT sum(1 / (19000 - id)) FROM sales WHERE region <> 'a'":                                                                   false,
			"SELECT count(DISTINCT id), sum(total) FROM sales":                                                                              false,
			"SELECT ROW(seller, 1), count(*) FROM sales GROUP BY 1 ORDER BY 1":                                                              false,
			"SELECT id * 3 + ascii(region), sum(total) FROM sales GROUP BY 1 ORDER BY 1":                                                    false,
		} {
			initialCount := countRoundTrips()
			actual, err := connection.PgConn().Exec(t.Context(), query).ReadAll()
			count := countRoundTrips() - initialCount
			servertest.Execute(t, connection, "BEGIN")
			expected, expectedErr := connection.PgConn().Exec(t.Context(), query).ReadAll()
			servertest.Execute(t, connection, "ROLLBACK")
			if servertest.GetSQLState(err) != servertest.GetSQLState(expectedErr) || err == nil && !reflect.DeepEqual(actual, expected) {
				t.Errorf("%s: the result differs from that in a block; errors are %v and %v", query, err, expectedErr)
			}
			if count > 4 && isDistributed {
				t.Errorf("%s: %d round trips, expected at most 4", query, count)
			}
		}
	})
}

func TestReportReadsOneSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, connection := startClusterWithSales(t, 3)
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer cancel()
		for seed := range uint64(3) {
			writer, random := cluster.Connect(2), rand.New(rand.NewPCG(seed, 0))
			writers.Go(func() {
				for ctx.Err() == nil {
					// A transfer keeps the sum whether or not it commits.
					_, _ = writer.Exec(ctx, `UPDATE sales SET total = total + CASE region WHEN 'b' THEN 2 ELSE -1 END WHERE id = $1`, 1+random.IntN(20000))
					time.Sleep(time.Millisecond)
				}
			})
		}
		for _, fault := range []func(){
			func() {},
			func() { cluster.Kill(cluster.ListNodes("b")[0]) },
			func() { cluster.Kill(cluster.ListNodes("c")[0]) },
		} {
			writers.Go(func() { time.Sleep(400 * time.Millisecond); fault() })
			for range 3 {
				if result := servertest.QueryValue[string](t, connection, "SELECT count(*) || ' ' || sum(total) FROM sales"); result != "60000 0.00" {
					t.Fatalf("the count and the sum are %s, expected 60000 0.00", result)
				}
			}
		}
	})
}

// The workers that run the parts of a report also run forwarded statements.
func TestForwardedStatementsAfterAReportAreFresh(t *testing.T) {
	testutil.UseOneProcessor(t) // The workers are pooled.
	synctest.Test(t, func(t *testing.T) {
		cluster, connection := startClusterWithSales(t, 1)
		writer := cluster.Connect(cluster.ListNodes("b")[0])
		for total := 100; total < 106; total += 2 {
			servertest.Execute(t, connection, "SELECT sum(total) FROM sales")
			servertest.Execute(t, writer, "UPDATE sales SET total = $1 WHERE region = 'b' AND id = 20000", total)
			const query = "SELECT max(DISTINCT total)::int FROM sales WHERE region = 'b'"
			if maximum := servertest.QueryValue[int](t, connection, query); maximum != total {
				t.Errorf("the forwarded query returned %d, expected %d", maximum, total)
			}
			servertest.Execute(t, connection, "SELECT sum(total) FROM sales")
			servertest.Execute(t, connection, "UPDATE sales SET total = abs(total) + 1 WHERE region = 'b' AND id = 20000")
			servertest.WaitUntilTrue(t, writer, 0, "SELECT total = $1 FROM sales WHERE region = 'b' AND id = 20000", total+1)
		}
	})
}

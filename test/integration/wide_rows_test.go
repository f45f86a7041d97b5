package integration

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// expectSameResultsWithinBudget compares each query's result under the default statement_memory_limit and under 2 MB.
func expectSameResultsWithinBudget(t *testing.T, cluster *servertest.Cluster, queries ...string) {
	t.Helper()
	unlimited := cluster.Connect(1)
	servertest.Execute(t, unlimited, "ALTER ROLE root SET statement_memory_limit = '2MB'")
	limited := cluster.Connect(1)
	for _, query := range queries {
		query = fmt.Sprintf("SELECT count(*) || ':' || sum(hashtext(result::text)) FROM (%s) result", query)
		var actual string
		err := limited.QueryRow(t.Context(), query).Scan(&actual)
		if expected := servertest.QueryValue[string](t, unlimited, query); err != nil || actual != expected {
			t.Errorf("%s returned %q and error %v, expected %q", query, actual, err, expected)
		}
	}
}

func TestGrowingGroupsSpill(t *testing.T) {
	const source = " FROM generate_series(1, 20000) n, LATERAL (SELECT repeat('x', 200) || n % 15000 AS body) b "
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		expectSameResultsWithinBudget(t, servertest.Start(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1}),
			"SELECT n % 100, sum(n), string_agg(body, ',')"+source+"GROUP BY 1",
			"SELECT n % 100, count(DISTINCT body), count(DISTINCT n % 7)"+source+"GROUP BY 1",
			"SELECT n % (50 + n / 100), array_agg(body ORDER BY -n), count(DISTINCT n % 7)"+source+"GROUP BY 1",
			"SELECT n % 100, count(*), array_agg(body) FILTER (WHERE n % 3 > 0)"+source+
				"GROUP BY GROUPING SETS (n % 100, n % 101)")
	})
}

func TestPointReadsOfWideRowsStream(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE documents (id int PRIMARY KEY, tenant int, body text);
			CREATE INDEX ON documents (tenant)`)
		servertest.Execute(t, connection, "INSERT INTO documents SELECT n, n, '' FROM generate_series(1000, 30000) n")
		// The wide rows exceed one response.
		servertest.Execute(t, connection,
			"INSERT INTO documents SELECT n, 1, repeat('x', 80000 + n) FROM generate_series(1, 300) n")
		time.Sleep(10 * time.Second)
		expectSameResultsWithinBudget(t, cluster,
			"SELECT id, length(body) FROM documents WHERE tenant = 1",
			"SELECT id, length(body) FROM documents WHERE id = ANY (ARRAY(SELECT generate_series(1, 400)))",
			"SELECT n, length(body) FROM generate_series(1, 400) n LEFT JOIN documents ON id = n",
			"SELECT n, length(body) FROM (VALUES (1), (1000), (1)) v (n) JOIN documents ON tenant = n",
			"SELECT id, length(body) FROM documents WHERE tenant = 1 FOR UPDATE")
	})
}

func TestScansOfManyWideRowsAreDivided(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		connection := servertest.Start(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1}).Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE documents (tenant int, id int, body text, PRIMARY KEY (tenant, id));
			INSERT INTO documents SELECT n, 1, repeat('x', 400000) FROM generate_series(1, 130) n`)
		time.Sleep(10 * time.Second)
		for _, suffix := range []string{"", "FOR UPDATE"} {
			query := `SELECT sum(length(body))::int FROM
				(SELECT body FROM documents WHERE tenant = ANY (ARRAY(SELECT generate_series(1, 130))) ` + suffix + ") selected"
			if length := servertest.QueryValue[int](t, connection, query); length != 130*400000 {
				t.Errorf("%s returned %d, expected %d", query, length, 130*400000)
			}
		}
	})
}

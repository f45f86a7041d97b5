package integration

import (
	"testing"
	"testing/synctest"

	"regionsql/internal/server/servertest"
)

// The rows exceed half of the memory budget, so the refresh replaces some that have not changed.
func TestConcurrentRefreshesKeepOneCopyOfEachRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion})
		reader := cluster.Connect(1)
		servertest.Execute(t, reader, `ALTER ROLE root SET statement_memory_limit = '1MB';
			CREATE TABLE bound AS SELECT 10000 AS last;
			CREATE MATERIALIZED VIEW numbers AS SELECT nullif(n * (n % 2), 0) AS odd FROM bound, generate_series(last - 9999, last) n;
			CREATE UNIQUE INDEX ON numbers (odd); UPDATE bound SET last = 12000`)
		const query = "SELECT concat_ws(' ', count(*), count(odd), min(odd), max(odd)) FROM numbers"
		servertest.Execute(t, reader, "BEGIN READ ONLY")
		before := servertest.QueryValue[string](t, reader, query)
		runOnEachNode(t, cluster, 1, "REFRESH MATERIALIZED VIEW CONCURRENTLY numbers")
		if actual := servertest.QueryValue[string](t, reader, query); actual != before || before != "10000 5000 1 9999" {
			t.Errorf("an open transaction read %q and then %q", before, actual)
		}
		servertest.Execute(t, reader, "COMMIT")
		if actual, expected := servertest.QueryValue[string](t, reader, query), "10000 5000 2001 11999"; actual != expected {
			t.Errorf("the view has %q, expected %q", actual, expected)
		}
	})
}

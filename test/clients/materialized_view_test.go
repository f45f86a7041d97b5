//go:build external

package clients

import (
	"path/filepath"
	"testing"
)

func TestDumpKeepsMaterializedViewsAndOmitsTemporaryTables(t *testing.T) {
	source, dumpPath := createDatabase(t, clusterURL, "materialized"), filepath.Join(t.TempDir(), "dump.sql")
	source.runPsql("--command", `
		CREATE TABLE sale AS SELECT n % 2 AS item, n FROM generate_series(1, 5) n;
		CREATE MATERIALIZED VIEW total (id) WITH (locality = 'global') AS SELECT item, sum(n) FROM sale GROUP BY item;
		CREATE VIEW large AS SELECT * FROM total WHERE sum > 6; CREATE MATERIALIZED VIEW best AS TABLE large;
		CREATE MATERIALIZED VIEW empty AS TABLE best WITH NO DATA; CREATE UNIQUE INDEX ON total (id);
		CREATE TEMP TABLE scratch (id serial)`,
		"--command", `\! pg_dump --file `+dumpPath+` '`+source.address.String()+`'`)
	inspect := func(d database) string {
		return d.runPsql("--command", "TABLE best", "--command", "REFRESH MATERIALIZED VIEW CONCURRENTLY total", "--command", `\d total`,
			"--command", "SELECT matviewname, ispopulated FROM pg_matviews ORDER BY 1", "--command", "SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
	}
	for _, serverURL := range []string{postgresURL, clusterURL} {
		target := createDatabase(t, serverURL, "restored_materialized")
		target.runPsql("--file", dumpPath)
		requireEqualOutput(t, inspect(source), inspect(target))
	}
}

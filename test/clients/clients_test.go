//go:build external

package clients

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Debian's packages install their modules for this interpreter, and the JDBC driver at this path.
const (
	systemPython = "/usr/bin/python3"
	jdbcDriver   = "/usr/share/java/postgresql.jar"
)

// documentedDifferences rewrites PostgreSQL's output where docs/clients.md says that it differs:
// expressions lack implicit casts, and a hidden key takes a column number.
var documentedDifferences = strings.NewReplacer(
	"lower((email)::text)", "lower(email)", "lower(email::text)", "lower(email)", ">= 0::numeric", ">= 0",
	"tier::text = ANY (ARRAY['basic'::character varying, 'gold'::character varying]::text[])", "tier IN ('basic', 'gold')",
	"|severity|2|", "|severity|3|", "|int4|||||2|", "|int4|||||3|")

func TestPsql(t *testing.T) {
	compareServers(t, "psql", func(d database) string {
		output := d.runScript("shop.sql") + d.runScript("catalog.psql") + d.runScript("describe.psql") + d.runScript("copy.psql")
		for command, expected := range map[string]string{
			`\l`: "psql|root|UTF8", `\du`: "root|Superuser", `\dn`: "sales|root", `\df lower`: "pg_catalog|lower|text|text", `\dt+`: "Shoppers' accounts",
		} {
			if actual := d.runPsql("--command", command); !strings.Contains(actual, expected) {
				t.Errorf("%s printed %q, expected it to contain %q", command, actual, expected)
			}
		}
		return documentedDifferences.Replace(output)
	})
}

func TestPgbench(t *testing.T) {
	compareServers(t, "pgbench", func(d database) string {
		d.runProgram("pgbench", "--initialize", "--quiet")
		for _, mode := range []string{"simple", "extended", "prepared"} {
			d.runProgram("pgbench", "--no-vacuum", "--protocol", mode, "--client=2", "--transactions=5", "--max-tries=100")
		}
		return d.runPsql("--command", `SELECT count(*), (SELECT count(*) FROM pgbench_accounts),
			sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts), sum(delta) = (SELECT sum(bbalance) FROM pgbench_branches)
			FROM pgbench_history`)
	})
}

func TestPgDumpRestoresInBothDirections(t *testing.T) {
	copyDatabase := func(source database, serverURL, name string) database {
		path, target := filepath.Join(t.TempDir(), "dump.sql"), createDatabase(t, serverURL, name)
		source.runProgram("pg_dump", "--file", path)
		target.runPsql("--file", path)
		return target
	}
	original := createDatabase(t, postgresURL, "original")
	original.runScript("shop.sql")
	imported := copyDatabase(original, clusterURL, "imported")
	imported.runPsql("--command", "ALTER TABLE products SET (locality = 'global')", "--command", `
		CREATE TABLE carts (region text DEFAULT gateway_region(), id int, PRIMARY KEY (region, id))
			WITH (locality = 'regional_by_row', region_column = 'region');
		CREATE TABLE cart_items (region text, id int, sku int, PRIMARY KEY (region, id, sku))
			WITH (locality = 'regional_by_row', region_column = 'region', colocate_with = 'carts')`)
	exported := copyDatabase(imported, postgresURL, "exported")
	exported.runPsql("--command", "DROP TABLE carts, cart_items")
	copied := copyDatabase(imported, clusterURL, "copied")
	imported.environment = append(imported.environment, "PGOPTIONS=-c regionsql.dump_locality=on")
	cloned := copyDatabase(imported, clusterURL, "cloned")

	// PostgreSQL itself respells some expressions when it restores them.
	requireEqualOutput(t, copyDatabase(original, postgresURL, "reference").runScript("describe.psql"), exported.runScript("describe.psql"))
	requireEqualOutput(t, "{locality=global}\n", cloned.runPsql("--tuples-only", "--command", "SELECT reloptions FROM pg_class WHERE relname = 'products'"))
	const localityQuery = `SELECT relname, reloptions, ARRAY(SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = c.oid)
		FROM pg_class c WHERE reloptions IS NOT NULL ORDER BY 1`
	requireEqualOutput(t, cloned.runPsql("--command", localityQuery), copied.runPsql("--command", localityQuery))
	expected := original.runScript("contents.psql")
	for _, restored := range []database{imported, exported, copied, cloned} {
		requireEqualOutput(t, expected, restored.runScript("contents.psql"))
	}
}

func TestGoClients(t *testing.T) {
	for _, client := range []string{"pgx", "gorm", "migrate"} {
		t.Run(client, func(t *testing.T) {
			compareServers(t, client, func(d database) string { return d.runGoClient(client) })
		})
	}
}

// runGoClient sorts the lines, because GORM creates indexes in map order, and River's jobs end in any order.
func (d database) runGoClient(name string) string {
	return strings.Join(slices.Sorted(strings.Lines(d.runProgram("go", "run", "-C", getTestdataPath(d.t, "golang"), ".", name))), "")
}

func TestPythonClients(t *testing.T) {
	for _, client := range []string{"psycopg", "sqlalchemy", "asyncpg", "django"} {
		t.Run(client, func(t *testing.T) {
			compareServers(t, client, func(d database) string { return d.runProgram(systemPython, getTestdataPath(t, client+"_job.py")) })
		})
	}
}

func TestNodePostgresAndKnex(t *testing.T) {
	compareServers(t, "node", func(d database) string { return d.runProgram("node", getTestdataPath(t, "node/job.mjs")) })
}

func TestJDBC(t *testing.T) {
	compareServers(t, "jdbc", func(d database) string {
		return d.runProgram("java", "-cp", jdbcDriver, getTestdataPath(t, "JdbcJob.java"))
	})
}

func TestActiveRecord(t *testing.T) {
	compareServers(t, "active_record", func(d database) string { return d.runProgram("ruby", getTestdataPath(t, "active_record_job.rb")) })
}

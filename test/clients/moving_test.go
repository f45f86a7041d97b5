//go:build external

package clients

import (
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"regionsql/internal/testutil"
	"regionsql/internal/tools/workload/postgres"
)

// readCodeBlocks returns the blocks of a language on a page of docs.
func readCodeBlocks(t *testing.T, page, language string) (blocks []string) {
	text, err := os.ReadFile("../../docs/" + page)
	testutil.RequireNoError(t, err)
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

func findCodeBlock(t *testing.T, page, language, content string) string {
	for _, block := range readCodeBlocks(t, page, language) {
		if strings.Contains(block, content) {
			return block
		}
	}
	t.Fatalf("%s has no %s block with %q", page, language, content)
	return ""
}

func (d database) runScriptText(script string) {
	d.t.Helper()
	path := filepath.Join(d.t.TempDir(), "script.sql")
	testutil.RequireNoError(d.t, os.WriteFile(path, []byte(script), 0o644))
	d.runPsql("--file", path)
}

// runCommands runs a block of shell commands of the documents.
func runCommands(original, cluster database, commands string) {
	original.t.Helper()
	original.environment = append(os.Environ(), "POSTGRES_URL="+original.address.String(), "REGIONSQL_URL="+cluster.address.String())
	original.runProgram("bash", "-e", "-o", "pipefail", "-c", commands)
}

// The roles of a dump would reach the other tests, so both servers are new.
func TestMovingInAsDocumented(t *testing.T) {
	t.Parallel()
	server, err := postgres.Start(t.Context(), postgres.Config{Settings: map[string]string{"wal_level": "logical"}})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { server.Stop() })
	testutil.RequireNoError(t, executeSQL(t.Context(), server.URL, "CREATE ROLE root SUPERUSER LOGIN PASSWORD 'other'"))
	address, _ := url.Parse(server.URL)
	address.User = url.UserPassword("root", "other")
	nodes, err := startCluster(t.Context(), t.TempDir())
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { nodes.Stop() })
	description, err := nodes.Describe()
	testutil.RequireNoError(t, err)
	original, cluster := createDatabase(t, address.String(), "shop"), createDatabase(t, description.Nodes[2].SQLURL, "shop")

	original.runCommand(readCodeBlocks(t, "tutorial.md", "sql")[0] + `;
		CREATE ROLE shop LOGIN PASSWORD 'secret'; GRANT pg_read_all_data TO shop;
		CREATE TABLE audit (order_id bigint);
		CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (NEW.id); RETURN NULL; END';
		CREATE TRIGGER record AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION record();
		CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM orders; CREATE MATERIALIZED VIEW a_copy AS TABLE totals;
		GRANT ALL ON ALL TABLES IN SCHEMA public TO shop;
		INSERT INTO customers (email) VALUES ('ada'); INSERT INTO orders (customer_id) VALUES (1)`)
	const setLocality = `; ALTER TABLE customers ADD region text DEFAULT 'us-west', SET (locality = 'regional_by_row', region_column = 'region');
		ALTER TABLE orders ADD region text, SET (locality = 'regional_by_row', region_column = 'region', region_from = 'customer_id')`
	blocks := readCodeBlocks(t, "moving-in.md", "sh")
	runCommands(original, cluster, strings.Replace(blocks[0], "'global')", "'global')"+setLocality, 1))
	cluster.waitUntilTrue("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")
	cluster.runCommand(findCodeBlock(t, "moving-in.md", "sql", "pg_subscription_rel"))
	original.runCommand("INSERT INTO orders (customer_id) VALUES (1)")

	cluster.waitUntilApplied(original, "move_in")
	cluster.runCommand("DROP SUBSCRIPTION move_in")
	runCommands(original, cluster, strings.Join(blocks[1:], ""))
	cluster.runCommand("INSERT INTO orders (customer_id) VALUES (1)")
	requireEqualOutput(t, "2|3|us-west", cluster.runCommand("SET ROLE shop; SELECT (TABLE a_copy), count(*), max(region) FROM orders"))
	original.waitUntilApplied(cluster, "move_back")
	const query = "SELECT array(SELECT id FROM orders ORDER BY 1), array(TABLE audit ORDER BY 1)"
	requireEqualOutput(t, cluster.runCommand(query), original.runCommand(query))
}

func TestTutorialMovesOutAsDocumented(t *testing.T) {
	t.Parallel()
	cluster, movedOut := createDatabase(t, clusterURL, "tutorial"), createDatabase(t, postgresURL, "tutorial")
	blocks := readCodeBlocks(t, "tutorial.md", "sql")
	cluster.runScriptText(strings.Join(blocks[:3], ""))
	restored := createDatabase(t, clusterURL, "tutorial_restored")
	for _, target := range []database{movedOut, restored} {
		runCommands(target, cluster, findCodeBlock(t, "clients.md", "sh", `pg_dump --no-owner "$REGIONSQL_URL"`))
		target.runScriptText(strings.Join(blocks[3:6], ""))
	}
	requireEqualOutput(t, cluster.runPsql("--command", `\d+ cart_items`), restored.runPsql("--command", `\d+ cart_items`))
}

func TestExistingRowsTakeTheirParentsRegionsAsDocumented(t *testing.T) {
	t.Parallel()
	cluster := createDatabase(t, clusterURL, "existing_rows")
	cluster.runCommand(`CREATE TABLE customers (id int PRIMARY KEY, region text) WITH (locality = 'regional_by_row', region_column = 'region');
		CREATE TABLE carts (id int PRIMARY KEY, customer_id int REFERENCES customers);
		INSERT INTO customers VALUES (1, 'us-east'), (2, 'us-west'); INSERT INTO carts VALUES (1, 1), (2, 2)`)
	cluster.runScriptText(findCodeBlock(t, "schema.md", "sql", "LOCK TABLE customers") + "INSERT INTO carts VALUES (3, 2)")
	requireEqualOutput(t, "{us-east,us-west,us-west}", cluster.runCommand("SELECT array(SELECT region FROM carts ORDER BY id)"))
}

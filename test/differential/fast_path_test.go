package differential

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// pathComparison runs each statement twice, in two schemas: once on a fast path, and once without it.
type pathComparison struct {
	t               *testing.T
	fast, reference *pgconn.PgConn
	// script holds the statements since the last one outside a transaction block, for a failure's message.
	script []string
}

func newPathComparison(t *testing.T, fast, reference *pgx.Conn) *pathComparison {
	c := &pathComparison{t: t, fast: fast.PgConn(), reference: reference.PgConn()}
	runSetup(t, c.fast, "CREATE SCHEMA fast; SET search_path = fast")
	runSetup(t, c.reference, "CREATE SCHEMA reference; SET search_path = reference")
	return c
}

func (c *pathComparison) runSetup(texts ...string) {
	runSetup(c.t, c.fast, texts...)
	runSetup(c.t, c.reference, texts...)
}

func (c *pathComparison) runOnBoth(statement Statement) (actual, expected outcome) {
	if c.reference.TxStatus() == 'I' {
		c.script = c.script[max(len(c.script)-1, 0):]
	}
	c.script = append(c.script, statement.Text)
	return runStatement(c.t, c.fast, statement), runStatement(c.t, c.reference, statement)
}

func (c *pathComparison) expectEqual(actual, expected outcome) {
	c.t.Helper()
	if !actual.equals(expected) {
		c.t.Fatalf("%s\nfast path: %.600s\nreference: %.600s",
			strings.Join(c.script, ";\n"), fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func (c *pathComparison) compareStatement(statement Statement) outcome {
	c.t.Helper()
	actual, expected := c.runOnBoth(statement)
	c.expectEqual(actual, expected)
	return expected
}

func (c *pathComparison) compareTexts(texts ...string) {
	c.t.Helper()
	for _, text := range texts {
		c.compareStatement(Statement{Text: text})
	}
}

// compareTransaction runs statements in one block. It rolls back those that fail, and some others.
func (c *pathComparison) compareTransaction(g *Generator, statements []Statement) {
	c.t.Helper()
	c.compareTexts("BEGIN", "SAVEPOINT earlier")
	for _, statement := range statements {
		c.compareTexts("SAVEPOINT latest")
		switch {
		case c.compareStatement(statement).code != "":
			c.compareTexts("ROLLBACK TO latest")
		case g.isChosen(25):
			c.compareTexts(pick(g, "SAVEPOINT earlier", "ROLLBACK TO earlier", "ROLLBACK TO latest"))
		}
	}
	c.compareTexts(pick(g, "COMMIT", "COMMIT", "COMMIT", "ROLLBACK"))
}

func (c *pathComparison) createTables(g *Generator, tables []Table) {
	for _, table := range tables {
		c.runSetup(append([]string{table.Create + table.Locality}, table.Indexes...)...)
		c.compareStatement(g.GenerateLoad(table.Name))
	}
}

func (c *pathComparison) compareContents(tables []Table) {
	for _, table := range tables {
		c.compareTexts("TABLE " + table.Name)
	}
}

// generateMostlyMutation returns three mutations for each query, and half of them with parameters.
func (g *Generator) generateMostlyMutation() Statement {
	statement := pick(g, g.GenerateMutation, g.GenerateMutation, g.GenerateMutation, g.GenerateQuery)()
	return pick(g, statement, statement.Parameterize())
}

func runVirtualSeeds(t *testing.T, defaultCount uint64, run func(*testing.T, *Generator)) {
	runSeeds(t, defaultCount, func(t *testing.T, seed uint64) {
		synctest.Test(t, func(t *testing.T) { run(t, NewGenerator(seed, regions)) })
	})
}

func countForwardedStatements(t *testing.T, cluster *servertest.Cluster, node clusterid.NodeID) int {
	client := http.Client{Transport: &http.Transport{DialContext: cluster.Dial, DisableKeepAlives: true}}
	response, err := client.Get("http://" + servertest.GetHost(node) + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	match := regexp.MustCompile(`(?m)^regionsql_sql_forwarded_statements_total (\d+)$`).FindSubmatch(metrics)
	if err != nil || match == nil {
		t.Fatalf("found no count of forwarded statements; error %v", err)
	}
	count, _ := strconv.Atoi(string(match[1]))
	return count
}

// The reference runs in the tables' home region, and the fast path in another.
func TestForwardingChangesNoResult(t *testing.T) {
	runVirtualSeeds(t, 2, func(t *testing.T, g *Generator) {
		const remoteNode, homeNode = 2, 1
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, RoundTrip: 10 * time.Millisecond})
		c := newPathComparison(t, cluster.Connect(remoteNode), cluster.Connect(homeNode))
		tables := g.GenerateTables()
		for i := range tables {
			tables[i].Locality = fmt.Sprintf(" WITH (home_region = '%s', read_replicas = %d)",
				regions[0], pick(g, 0, 1))
		}
		c.createTables(g, tables)
		for range statementsPerSeed {
			c.compareStatement(g.generateMostlyMutation())
		}
		c.compareContents(tables)
		if count := countForwardedStatements(t, cluster, remoteNode); count < statementsPerSeed/2 {
			t.Errorf("only %d of %d statements were forwarded", count, statementsPerSeed)
		}
		if count := countForwardedStatements(t, cluster, homeNode); count != 0 {
			t.Errorf("the reference forwarded %d statements", count)
		}
	})
}

// startBulkComparison returns a comparison in which transactions above budgetBytes run in bulk mode.
func startBulkComparison(t *testing.T, budgetBytes int) *pathComparison {
	const bulkNode, referenceNode, roundTrip = 1, 2, 20 * time.Millisecond
	cluster := servertest.Start(t, servertest.Options{
		NodesPerRegion: 2, RoundTrip: roundTrip,
		Configure: func(id clusterid.NodeID, config *server.Config) {
			if id == bulkNode {
				config.TransactionMemoryBytes = budgetBytes
			}
		},
	})
	c := newPathComparison(t, cluster.Connect(bulkNode), cluster.Connect(referenceNode))
	// Only a bulk transaction commits local rows through the global log.
	c.runSetup("CREATE TABLE probe (id int PRIMARY KEY, padding text)")
	for connection, expectsBulk := range map[*pgconn.PgConn]bool{c.fast: true, c.reference: false} {
		start := time.Now()
		runSetup(t, connection, fmt.Sprintf("INSERT INTO probe VALUES (1, repeat('x', %d))", budgetBytes))
		if elapsed := time.Since(start); elapsed >= roundTrip != expectsBulk {
			t.Fatalf("a local write of %d bytes took %v, but expectsBulk is %v", budgetBytes, elapsed, expectsBulk)
		}
	}
	return c
}

func TestBulkModeChangesNoResult(t *testing.T) {
	runVirtualSeeds(t, 2, func(t *testing.T, g *Generator) {
		const transactionCount, maxStatementCount = 30, 8
		c, tables := startBulkComparison(t, pick(g, 1, 300, 3000)), g.GenerateTables()
		c.createTables(g, tables)
		for range transactionCount {
			statements := make([]Statement, 1+g.random.IntN(maxStatementCount))
			for i := range statements {
				statements[i] = g.generateMostlyMutation()
			}
			c.compareTransaction(g, statements)
			c.compareStatement(g.generateMostlyMutation())
		}
		c.compareContents(tables)
	})
}

const accountCount = 3000

// generateAccountChange returns a statement on up to all rows of the table accounts.
func (g *Generator) generateAccountChange() Statement {
	first := g.random.IntN(accountCount)
	last := first + g.random.IntN(accountCount)
	condition := pick(g, "true", fmt.Sprintf("id %% %d = 0", 1+g.random.IntN(5)),
		fmt.Sprintf("tag = %d", g.random.IntN(7)), fmt.Sprintf("id BETWEEN %d AND %d", first, last))
	return Statement{Text: pick(g,
		"UPDATE accounts SET balance = balance + id % 3 - 1 WHERE "+condition,
		"UPDATE accounts SET tag = (tag + 1) % 7, balance = balance - 1 WHERE "+condition,
		"UPDATE accounts SET padding = repeat('y', (id + balance) % 101) WHERE "+condition,
		"UPDATE accounts SET padding = NULL WHERE "+condition,
		"UPDATE accounts SET id = -id WHERE id > 0 AND "+condition,
		"DELETE FROM accounts WHERE (id < 0 OR id % 2 = 0) AND "+condition,
		fmt.Sprintf("UPDATE accounts SET balance = balance - 3 WHERE id = %d", first),
		// This fails after it has written some rows.
		fmt.Sprintf("UPDATE accounts SET balance = 1000 / (id - %d)", first),
		fmt.Sprintf(`INSERT INTO accounts SELECT n, 100, n %% 7, 'new' FROM generate_series(%d, %d, -2) n
			ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1`, last, first),
		"SELECT * FROM accounts WHERE "+condition+" ORDER BY id DESC LIMIT 1100",
		"SELECT tag, count(*), sum(id) FROM accounts WHERE tag >= 0 GROUP BY tag",
	)}
}

// These writes take many chunks and pages, unlike those of the generated tables.
func TestBulkModeChangesNoResultOfLargeWrites(t *testing.T) {
	runVirtualSeeds(t, 2, func(t *testing.T, g *Generator) {
		const transactionCount, statementCount = 6, 4
		c := startBulkComparison(t, pick(g, 2_000, 50_000))
		c.runSetup(
			"CREATE TABLE accounts (id int PRIMARY KEY, balance int, tag int, padding text) WITH (locality = "+
				pick(g, "'global'", "'regional'")+")",
			"CREATE INDEX ON accounts (tag)",
			fmt.Sprintf(`INSERT INTO accounts SELECT n, 100, n %% 7, repeat('x', n %% 97)
				FROM generate_series(1, %d) n`, accountCount))
		for range transactionCount {
			statements := make([]Statement, statementCount)
			for i := range statements {
				statements[i] = g.generateAccountChange()
			}
			c.compareTransaction(g, statements)
			c.compareTexts("TABLE accounts", "SELECT id, tag FROM accounts WHERE tag >= 0")
		}
	})
}

package integration

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/server/servertest"
)

var (
	sqlBlockPattern = regexp.MustCompile("(?s)```sql\n(.*?)```")
	// statementPattern matches a statement and its terminator in the syntax of psql.
	statementPattern = regexp.MustCompile(`(?s)(.+?)(;|\\gset)`)
	variablePattern  = regexp.MustCompile(`:'\w+'`)
)

// tutorial is the SQL of docs/tutorial.md.
type tutorial struct {
	setup, move         string
	localOperations     []string
	expirySetup, expiry string
}

func readTutorial(t *testing.T) tutorial {
	page, err := os.ReadFile("../../docs/tutorial.md")
	if err != nil {
		t.Fatal(err)
	}
	var blocks []string
	for _, match := range sqlBlockPattern.FindAllStringSubmatch(string(page), -1) {
		blocks = append(blocks, match[1])
	}
	moveIndex := len(blocks) - 3
	parsed := tutorial{strings.Join(blocks[:moveIndex-1], ""), blocks[moveIndex], strings.Split(blocks[moveIndex-1], "\n\n"), blocks[moveIndex+1], blocks[moveIndex+2]}
	if len(parsed.localOperations) != 5 {
		t.Fatalf("the tutorial has %d local operations, expected 5", len(parsed.localOperations))
	}
	return parsed
}

// scriptClient runs psql scripts. It sends variables as parameters if usesParameters is set, and else as literals.
type scriptClient struct {
	t              *testing.T
	connection     *pgx.Conn
	usesParameters bool
	variables      map[string]string
}

func (c *scriptClient) runScript(script string) time.Duration {
	startedAt := time.Now()
	for _, match := range statementPattern.FindAllStringSubmatch(script, -1) {
		result := c.runStatement(match[1])
		if result.Err != nil || strings.HasSuffix(result.CommandTag.String(), " 0") {
			c.t.Fatalf("%s: tag %q, error %v", match[1], result.CommandTag, result.Err)
		}
		if match[2] != ";" {
			c.variables[result.FieldDescriptions[0].Name] = string(result.Rows[0][0])
		}
	}
	return time.Since(startedAt)
}

func (c *scriptClient) runStatement(statement string) *pgconn.Result {
	var parameters [][]byte
	statement = variablePattern.ReplaceAllStringFunc(statement, func(reference string) string {
		value := c.variables[strings.Trim(reference, ":'")]
		if !c.usesParameters {
			return "'" + value + "'"
		}
		parameters = append(parameters, []byte(value))
		return fmt.Sprintf("$%d", len(parameters))
	})
	if c.usesParameters {
		return c.connection.PgConn().ExecParams(c.t.Context(), statement, parameters, nil, nil, nil).Read()
	}
	results, err := c.connection.PgConn().Exec(c.t.Context(), statement).ReadAll()
	if err != nil {
		return &pgconn.Result{Err: err}
	}
	return results[0]
}

// copyOrders loads two orders, without their ids and regions.
func (c *scriptClient) copyOrders() time.Duration {
	startedAt, input := time.Now(), strings.NewReader(strings.Repeat(c.variables["customer"]+"\n", 2))
	if _, err := servertest.CopyIn(c.t.Context(), c.connection.PgConn(), input, "COPY orders (customer_id) FROM STDIN"); err != nil {
		c.t.Fatal(err)
	}
	return time.Since(startedAt)
}

func TestTutorialShopIsLocal(t *testing.T) {
	script := readTutorial(t)
	synctest.Test(t, func(t *testing.T) {
		cluster := startDefaultTopology(t, 3)
		client := &scriptClient{t: t, connection: connectToRegion(cluster, "eu-west"), variables: map[string]string{}}
		client.runScript(script.setup + strings.Join(script.localOperations, "\n"))
		expectLocal := func(situation string, roundCount int) {
			for round := range roundCount {
				client.usesParameters = round%2 == 0
				for _, operation := range script.localOperations {
					if elapsed := client.runScript(operation); elapsed > maxLocalLatency {
						t.Fatalf("%s, round %d took %v for:\n%s", situation, round, elapsed, operation)
					}
				}
				if elapsed := client.copyOrders(); elapsed > maxLocalLatency {
					t.Fatalf("%s, round %d took %v for COPY", situation, round, elapsed)
				}
			}
		}
		expectLocal("in a healthy cluster", 10)
		time.Sleep(15 * time.Second) // The planner gets statistics.
		reservation := statementPattern.FindAllStringSubmatch(script.localOperations[1], -1)[1][1]
		plan := fmt.Sprintf("%s", client.runStatement("EXPLAIN "+reservation).Rows)
		if !strings.Contains(plan, "Lock: escrow") {
			t.Errorf("checkouts of one product wait for each other: %s", plan)
		}
		cluster.Isolate(cluster.ListNodes("us-east")...)
		expectLocal("while the primary region is cut off", 400) // The first block of order numbers runs out.
		cluster.Network.Heal()

		servertest.Execute(t, client.connection, "SET local_only = on")
		expectLocal("with local_only", 2)
		expectCrossRegionAccess(t, client.connection, "INSERT INTO customers (email) VALUES ('bob@example.com')")
		servertest.Execute(t, client.connection, "RESET local_only")
		cluster.WaitUntilReady(cluster.ListNodes()...)
		client.runScript(script.expirySetup + script.localOperations[0] + "UPDATE carts SET updated_at = now() - interval '31 days';")
		client.runScript("SET local_only = on;" + script.expiry + "RESET local_only;")
		client.runScript(script.move)
		const listRegions = "SELECT string_agg(DISTINCT region, ', ') FROM order_lines"
		if regions := servertest.QueryValue[string](t, client.connection, listRegions); regions != "us-west" {
			t.Errorf("after the move the order lines are in %s, expected us-west", regions)
		}
	})
}

package pgwire_test

import (
	"fmt"
	"strings"
	"testing"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

func TestRecordFieldOfAnotherTypeReachesNoColumn(t *testing.T) {
	connection := startNode(t, kvtest.NewStore()).Connect(t)
	servertest.Execute(t, connection, "CREATE TABLE orders (quantity int, code varchar(2))")
	for _, source := range []string{
		"SELECT ((ARRAY[ROW(1)] || ARRAY[ROW('abc'::text)])[2]).f1",
		"SELECT ((array_append(ARRAY[ROW(1)], ROW(5000000000)))[2]).f1",
		"SELECT (((ARRAY[ROW(ROW(1))] || ROW(ROW(1.5)))[2]).f1).f1",
		"SELECT ((ARRAY[ROW(1, 2)] || ROW(1))[2]).f2",
		"SELECT 1, ((ARRAY[ROW('a'::varchar(2))] || ROW('abc'::varchar))[2]).f1",
		"SELECT (lag(ROW(1), 1, ROW('abc'::text)) OVER ()).f1",
		"WITH RECURSIVE r(x, n) AS (SELECT ROW(1), 0 UNION ALL SELECT ROW(true), 1 FROM r WHERE n = 0) SELECT (x).* FROM r",
	} {
		expectFailure(t, connection, "INSERT INTO orders "+source, "42804")
	}
	servertest.Execute(t, connection, "INSERT INTO orders SELECT ((ARRAY[ROW(1)] || ROW(9))[2]).f1")
	expectValue(t, connection, "SELECT sum(quantity) FROM orders", 9)
}

// chainQueries returns a query whose x is that of seed after queryCount WITH queries that each compute step from it.
func chainQueries(seed, step, materialization string, queryCount int) string {
	text := fmt.Appendf(nil, "WITH c0 AS (SELECT %s x)", seed)
	for i := range queryCount {
		text = fmt.Appendf(text, ", c%d AS %s (SELECT %s x)", i+1, materialization,
			fmt.Sprintf(step, fmt.Sprintf("(TABLE c%d)", i)))
	}
	return fmt.Sprintf("%s SELECT x IS NULL FROM c%d", text, queryCount)
}

func TestNestingIsBounded(t *testing.T) {
	const recursion = `WITH RECURSIVE r(x, n) AS (SELECT ROW(1), 1 UNION ALL SELECT %s, n + 1 FROM r WHERE n < %d)
		SELECT count(x) FROM r`
	negations := strings.Repeat("NOT ", 100) + "%s"
	for name, test := range map[string]struct{ statement, expectedCode string }{
		"record value":         {fmt.Sprintf(recursion, "ROW(x)", 1001), "54001"},
		"array value":          {fmt.Sprintf(recursion, "ROW(ARRAY[x])", 501), "54001"},
		"record type":          {chainQueries("1", "ROW(ROW(%s))", "", 501) + " LIMIT 0", "54001"},
		"inlined queries":      {chainQueries("true", negations, "", 200), "54001"},
		"materialized queries": {chainQueries("true", negations, "MATERIALIZED", 200), "54001"},
		"shared fields":        {chainQueries("1", "ROW(%s, %[1]s)", "", 26) + " LIMIT 0", "54000"},
		"shared elements":      {"SELECT cardinality(array_fill(repeat('x', 1000000), ARRAY[2000]))", "54000"},
	} {
		t.Run(name, func(t *testing.T) {
			connection := startNode(t, kvtest.NewStore()).Connect(t)
			expectCode(t, <-startStatement(t, connection, test.statement), test.expectedCode)
			expectValue(t, connection, fmt.Sprintf(recursion, "ROW(x)", 1000), 1000)
		})
	}
}

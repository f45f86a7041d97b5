package dml_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// describeOutcome returns the rows, command tags and error of statements.
func describeOutcome(t *testing.T, connection *pgx.Conn, statements string) string {
	var outcome strings.Builder
	results, err := connection.PgConn().Exec(t.Context(), statements).ReadAll()
	for _, result := range results {
		fmt.Fprintf(&outcome, "%s %s\n", result.Rows, result.CommandTag)
	}
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		fmt.Fprint(&outcome, serverError, serverError.Detail)
	} else if err != nil {
		t.Fatal(err)
	}
	return outcome.String()
}

func TestExplainSaysWhyAnUpdateIsNotConcurrent(t *testing.T) {
	_, connection := openDatabase(t, `
		CREATE TABLE products (id int PRIMARY KEY, n int) WITH (locality = 'global');
		CREATE TABLE t (id int PRIMARY KEY, n int, low int, odd int, shelf int, product int REFERENCES products,
			even int CONSTRAINT is_even CHECK (even % 2 = 0), source int,
			doubled int GENERATED ALWAYS AS (source * 2) STORED,
			state text CHECK (state <> ''), flag bool, bound int, CONSTRAINT is_bounded CHECK (n <= bound));
		CREATE INDEX ON t (shelf);
		CREATE INDEX ON t (id) WHERE low < 10 OR flag;
		CREATE INDEX is_odd ON t (id) WHERE odd % 2 = 1`)
	const key, because = " WHERE id = 1", "exclusive, because "
	for clauses, expected := range map[string]string{
		"t SET n = n - 1, state = 'a'" + key + " RETURNING state": "escrow",
		"t SET n = n - 1, state = 'a' WHERE id IN (1, 2)":         "escrow for up to 32 keys, else exclusive",
		"t SET n = n - 1, state = 'a' WHERE shelf = 1": "escrow for up to 32 rows " +
			"of the first input, else exclusive",

		"t SET low = low - 1" + key: "escrow, or exclusive if the row may enter or leave a partial index",
		"t SET state = 'a'" + key: because +
			"the statement adds to no counter; escrow after an escrow update of the row",

		"t SET state = 'a'":            because + "the statement adds to no counter",
		"products SET n = n + 1" + key: because + "the table is global",
		"t SET n = n * 2" + key: because +
			`column "n" is set to neither a constant nor itself plus a constant`,
		"t SET n = n - 1, shelf = 1" + key:        because + `column "shelf" is in an index`,
		"t SET n = n - 1, product = 1" + key:      because + `column "product" is in a foreign key`,
		"t SET source = source + 1" + key:         because + `column "source" is used by a generated column`,
		"t SET n = n - 1" + key + " RETURNING -n": because + `column "n" is a counter and is used in RETURNING`,
		"t SET n = n - 1, flag = true" + key: because +
			`column "flag" is assigned and is used in an index predicate`,
		"t SET even = even + 2" + key:              because + `check constraint "is_even" is not a linear comparison`,
		"t SET n = n - 1" + key + " AND n % 2 = 0": because + "WHERE uses a counter outside a linear comparison",
		"t SET n = n - 1":                          because + "the rows are not found by their keys",

		"t SET n = n - 1, state = 'a'" + key + " AND state = 'b'": because +
			`column "state" is assigned and is used in WHERE`,
		"t SET n = n - 1" + key + " RETURNING n": because +
			`column "n" is a counter and is used in RETURNING; escrow outside a transaction block`,
		"t SET odd = odd + 1" + key: because +
			`the predicate of index "is_odd" uses a counter outside a linear comparison`,
		"t SET n = n - 1, bound = 1" + key: because +
			`check constraint "is_bounded" relates an assigned column to another column`,
	} {
		plan := describeOutcome(t, connection, "EXPLAIN UPDATE "+clauses)
		if !strings.Contains(plan, "Lock: "+expected+"]") {
			t.Errorf("UPDATE %s has the plan %s, expected %q", clauses, plan, expected)
		}
	}
}

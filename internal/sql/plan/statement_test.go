package plan_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/testutil"
)

func TestParameterInference(t *testing.T) {
	database := newTestDatabase(t, "company.sql")
	for text, expected := range map[string]string{
		"SELECT $1":                              "[text]",
		"SELECT $1 FROM employees WHERE id = $1": "[integer]",
		"SELECT 1 FROM employees WHERE name = $1 AND hired < $2 LIMIT $3":        "[text date bigint]",
		"SELECT 1 FROM employees WHERE id = ANY ($1) OR salary IN ($2, $3)":      "[integer[] integer integer]",
		"SELECT 1 FROM employees WHERE $1::int IS NULL OR id BETWEEN $1 AND $2":  "[integer integer]",
		"SELECT coalesce($1, budget), CASE WHEN $2 THEN $3 END FROM departments": "[numeric boolean text]",
		"SELECT 1 FROM employees WHERE (salary, name) > ($1, $2)":                "[integer text]",
		"INSERT INTO departments SELECT $1, $2, $3":                              "[integer text numeric]",
		"SELECT id FROM employees UNION SELECT $1":                               "[integer]",
	} {
		statement, err := database.compileStatement(text)
		testutil.RequireNoError(t, err)
		if actual := fmt.Sprint(statement.ParameterTypes); actual != expected {
			t.Errorf("%s: parameter types are %s, expected %s", text, actual, expected)
		}
	}
}

func TestRejectedStatements(t *testing.T) {
	database := newTestDatabase(t, "company.sql")
	var manyTables []string
	for i := range 2001 {
		manyTables = append(manyTables, fmt.Sprintf("departments d%d", i))
	}
	for text, expected := range map[string]string{
		"SELECT $2":                              pgerrcode.IndeterminateDatatype,
		"SELECT $0":                              pgerrcode.UndefinedParameter,
		"SELECT 1" + strings.Repeat(", 1", 1664): pgerrcode.TooManyColumns,
		"SELECT FROM " + strings.Join(manyTables, ", "):                               pgerrcode.StatementTooComplex,
		"SELECT sum(random()) FROM employees GROUP BY ROLLUP (id)":                    pgerrcode.FeatureNotSupported,
		"SELECT 1 AS one, count(*) + 1 FROM employees GROUP BY ROLLUP (one)":          pgerrcode.FeatureNotSupported,
		"SELECT id AS a, id AS b FROM employees GROUP BY id, ROLLUP (b)":              pgerrcode.FeatureNotSupported,
		"SELECT (SELECT id) FROM employees GROUP BY ROLLUP (id)":                      pgerrcode.FeatureNotSupported,
		"SELECT id FROM employees TABLESAMPLE SYSTEM (1)":                             pgerrcode.FeatureNotSupported,
		"SELECT (SELECT max(e.id)) FROM employees e":                                  pgerrcode.FeatureNotSupported,
		`SELECT name FROM employees ORDER BY name COLLATE "de_DE"`:                    pgerrcode.FeatureNotSupported,
		"SELECT count(*) OVER (ROWS 1 PRECEDING EXCLUDE CURRENT ROW) FROM employees":  pgerrcode.FeatureNotSupported,
		"WITH RECURSIVE a AS (SELECT * FROM b), b AS (SELECT * FROM a) SELECT FROM a": pgerrcode.FeatureNotSupported,
		"EXPLAIN (FORMAT YAML) SELECT 1":                                              pgerrcode.FeatureNotSupported,
	} {
		if _, err := database.compileStatement(text); pgerror.GetCode(err) != expected {
			t.Errorf("%.80s: error is %v, expected SQLSTATE %s", text, err, expected)
		}
	}
}

// Each statement would take a planner without limits longer than the test's timeout.
func TestLargeStatementsCompile(t *testing.T) {
	database := newTestDatabase(t, "company.sql")
	nest := func(template, innermost string) string {
		for range 50 {
			innermost = strings.Replace(template, "@", innermost, 1)
		}
		return innermost
	}
	repeat := func(template string, count int) string {
		var text strings.Builder
		for i := range count {
			text.WriteString(strings.NewReplacer("@", fmt.Sprint(i+1), "#", fmt.Sprint(i)).Replace(template))
		}
		return text.String()
	}
	for name, text := range map[string]string{
		"sorts":        nest("SELECT id FROM (@) x ORDER BY id", "TABLE employees"),
		"extrema":      nest("SELECT max(id) AS id FROM (@) x", "TABLE employees"),
		"substitution": nest("SELECT id + id AS id FROM (@) x WHERE id > 0", "TABLE employees"),
		"semi joins":   nest("SELECT id FROM employees WHERE id IN (@)", "SELECT 1"),
		"outer joins":  nest("SELECT e.id FROM employees e LEFT JOIN (@) x ON x.id = e.id", "TABLE employees"),
		"within group": nest("SELECT mode() WITHIN GROUP (ORDER BY (@))", "SELECT 1"),
		"between":      "SELECT " + nest("(@ BETWEEN SYMMETRIC true AND false)", "(id > 0)") + " FROM employees",
		"expansion":    "SELECT " + nest("ROW((@).*)", "ROW(id, id)") + " FROM employees",
		"join chain":   "SELECT FROM employees e0" + repeat(" JOIN employees e@ ON e@.id = e#.manager_id", 150),
		"cross join":   "SELECT FROM employees" + repeat(", employees e@", 500),
		"tuple list":   "SELECT FROM employees WHERE (department_id, salary) IN ((0, 0)" + repeat(", (@, $@)", 10_000) + ")",
	} {
		t.Run(name, func(t *testing.T) {
			if _, err := database.compileStatement(text); (err != nil) != (name == "expansion") {
				t.Errorf("error is %v", err)
			}
		})
	}
}

func TestErrorPositionCountsCharacters(t *testing.T) {
	_, err := newTestDatabase(t, "company.sql").compileStatement("SELECT 'é', missing")
	if sqlError, ok := errors.AsType[*pgerror.Error](err); !ok || sqlError.Position != 13 {
		t.Errorf("error is %#v, expected position 13", err)
	}
}

func TestMemoryBudget(t *testing.T) {
	database := newTestDatabase(t, "company.sql")
	database.configure = func(c *exec.Context) { c.MemoryLimit = 100_000 }
	for template, expected := range map[string]string{
		"SELECT n FROM @ ORDER BY -n":                                                        pgerrcode.OutOfMemory,
		"SELECT DISTINCT n FROM @":                                                           pgerrcode.OutOfMemory,
		"SELECT count(*) FROM @ GROUP BY n":                                                  pgerrcode.OutOfMemory,
		"SELECT array_agg(n) FROM @":                                                         pgerrcode.OutOfMemory,
		"SELECT ARRAY(SELECT n FROM @)":                                                      pgerrcode.OutOfMemory,
		"SELECT count(*) OVER () FROM @":                                                     pgerrcode.OutOfMemory,
		"SELECT 0 NOT IN (SELECT n FROM @)":                                                  pgerrcode.OutOfMemory,
		"SELECT FROM @ JOIN (SELECT n AS m FROM @) other ON m = n":                           pgerrcode.OutOfMemory,
		"WITH RECURSIVE r AS (SELECT 1 UNION ALL SELECT 1 FROM r) TABLE r":                   pgerrcode.OutOfMemory,
		"SELECT n FROM @ ORDER BY -n LIMIT 5":                                                "",
		"SELECT sum(n) FROM @ GROUP BY n % 10":                                               "",
		"SELECT (SELECT max(m) FROM (SELECT DISTINCT generate_series(1, n % 9) m) x) FROM @": "",
	} {
		if _, err := database.runStatement(strings.ReplaceAll(template, "@", "generate_series(1, 20000) n")); pgerror.GetCode(err) != expected {
			t.Errorf("%s: error is %v, expected SQLSTATE %q", template, err, expected)
		}
	}
}

// The plans of these statements would buffer far more than the budget if they did not adapt.
func TestOperatorsAdaptToMemoryBudget(t *testing.T) {
	database := newTestDatabase(t, "shop.sql")
	database.configure = func(c *exec.Context) { c.MemoryLimit = 4 << 20 }
	for text, expected := range map[string]string{
		"SELECT count(n) FROM orders LEFT JOIN generate_series(1, 200000) n ON n = total":                 "| 300 |",
		"SELECT sum((SELECT count(DISTINCT name) FROM products p WHERE p.price > o.total)) FROM orders o": "| 419400 |",
	} {
		if output, err := database.runStatement(text); err != nil || output.rows[0] != expected {
			t.Errorf("%s: rows are %v and error is %v, expected %s", text, output.rows, err, expected)
		}
	}
}

// failingTxn fails every Get.
type failingTxn struct{ kv.Txn }

func (failingTxn) Get(context.Context, [][]byte, kv.ReadOptions, []kvrow.Row) error {
	return kv.ErrRestartStatement
}

// synctest fails the test if a coroutine is left behind.
func TestBatchedSubqueryReportsStorageError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := newTestDatabase(t, "company.sql")
		database.configure = func(c *exec.Context) { c.Txn = failingTxn{c.Txn} }
		_, err := database.runStatement("SELECT (SELECT name FROM departments WHERE id = department_id) FROM employees")
		if !errors.Is(err, kv.ErrRestartStatement) {
			t.Errorf("error is %v, expected %v", err, kv.ErrRestartStatement)
		}
	})
}

func TestCancellation(t *testing.T) {
	database, expected := newTestDatabase(t, "company.sql"), errors.New("cancelled by the test")
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(expected)
	database.configure = func(c *exec.Context) { c.Ctx = ctx }
	for _, text := range []string{
		"SELECT count(*) FROM generate_series(1, 1000000000000)",
		"WITH v AS (VALUES (1), (2), (3), (4), (5), (6), (7), (8)) SELECT count(*) FROM v a, v b, v c, v d, v e, v f, v g, v h, v i, v j, v k, v l",
	} {
		if _, err := database.runStatement(text); !errors.Is(err, expected) {
			t.Errorf("%s: error is %v, expected %v", text, err, expected)
		}
	}
}

// Every value that an execution computes once must be computed again by the next one in a pooled state.
func TestConcurrentReuse(t *testing.T) {
	database := newTestDatabase(t, "company.sql")
	statement, err := database.compileStatement(`
		WITH chosen AS MATERIALIZED (SELECT id, salary FROM employees WHERE id <= $1)
		SELECT e.name, (SELECT max(id) FROM chosen), e.id NOT IN (SELECT id FROM chosen),
			e.id IN ($1, 11, 12, 13, 14, 15, 16, 17, 18, 19), (SELECT count(*) FROM chosen c WHERE c.salary = e.salary),
			(SELECT count(*) FROM employees o WHERE o.department_id = e.department_id AND o.id IN (SELECT id FROM chosen))
		FROM employees e ORDER BY e.name`)
	testutil.RequireNoError(t, err)
	expected := map[string]string{"1": "| bob | 1 | t | f | 0 | 1 |", "2": "| bob | 2 | f | t | 1 | 2 |", "3": "| bob | 3 | f | f | 2 | 3 |"}
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for i := range 60 {
				argument := fmt.Sprint(1 + i%3)
				if output, err := database.runCompiled(statement, argument); err != nil || output.rows[1] != expected[argument] {
					t.Errorf("$1 = %s: rows are %v and error is %v, expected %s", argument, output.rows, err, expected[argument])
				}
			}
		})
	}
	group.Wait()
}

func TestLockingClauses(t *testing.T) {
	database := newTestDatabase(t, "company.sql")
	holder, _ := database.beginStatement()
	defer holder.Txn.Rollback()
	statement, err := database.compileStatement("SELECT id FROM employees ORDER BY name LIMIT 2 FOR UPDATE")
	testutil.RequireNoError(t, err)
	if rowCount := drainStatement(t, statement, holder, nil); rowCount != 2 || database.store.CountLocks() != 2 {
		t.Fatalf("%d rows hold %d locks, expected 2 and 2", rowCount, database.store.CountLocks())
	}
	for _, clauses := range []string{"ORDER BY id", "ORDER BY name", "WHERE department_id IN (1, 2) AND salary > 0 ORDER BY department_id"} {
		text := "SELECT id FROM employees " + clauses + " LIMIT 2 FOR UPDATE "
		if output, err := database.runStatement(text + "SKIP LOCKED"); err != nil || !slices.Equal(output.rows, []string{"| 3 |", "| 4 |"}) {
			t.Errorf("%s SKIP LOCKED: rows are %v and error is %v, expected 3 and 4", text, output.rows, err)
		}
		if _, err := database.runStatement(text + "NOWAIT"); pgerror.GetCode(err) != pgerrcode.LockNotAvailable {
			t.Errorf("%s NOWAIT: error is %v, expected 55P03", text, err)
		}
	}
}

// remoteTxn reports that the first and third region served the statement.
type remoteTxn struct{ kv.Txn }

func (remoteTxn) Stats() kv.Stats { return kv.Stats{Regions: 1<<1 | 1<<3, CrossRegionRoundTrips: 2} }

func TestExplainAnalyze(t *testing.T) {
	database := newTestDatabase(t, "company.sql")
	database.configure = func(c *exec.Context) { c.Txn = remoteTxn{c.Txn} }
	for _, step := range []struct{ prefix, expected string }{
		{"EXPLAIN (ANALYZE off)", "-> Scan on employees |"},
		{"EXPLAIN ANALYZE", "-> Scan on employees (actual rows=2) |"},
		{"EXPLAIN (ANALYZE true, COSTS off)", "-> Scan on employees (actual rows=0) |"},
		{"EXPLAIN ANALYZE", "| regions: us-east, eu-west |\n| cross-region round trips: 2 |"},
	} {
		output, err := database.runStatement(step.prefix+" DELETE FROM employees WHERE id < $1", "3")
		if actual := output.format(true); err != nil || !strings.Contains(actual, step.expected) {
			t.Errorf("%s: error is %v and output lacks %q:\n%s", step.prefix, err, step.expected, actual)
		}
	}
}

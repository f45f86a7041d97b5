package sql_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"

	"regionsql/internal/kv/kvtest"
	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql"
	"regionsql/internal/testutil"
)

// Of 5,000 tickets, nine in ten are open, and half belong to tenant 1.
const ticketSchema = `
	CREATE TABLE users (id int PRIMARY KEY, name text);
	CREATE TABLE tickets (id int PRIMARY KEY, status text, user_id int, deleted_at date, tenant_id int, score int,
		created_on date, kind int);
	CREATE INDEX ON tickets (deleted_at);
	CREATE INDEX ON tickets (status);
	CREATE INDEX ON tickets (user_id);
	CREATE INDEX ON tickets (tenant_id, score);
	CREATE INDEX ON tickets (created_on);
	INSERT INTO users SELECT n, 'user ' || n FROM generate_series(0, 499) n;
	INSERT INTO tickets SELECT n, CASE WHEN n % 10 > 0 THEN 'open' WHEN n > 50 THEN 'closed' ELSE 'spam' END, n % 500,
		NULL, CASE WHEN n % 2 = 0 THEN 1 ELSE 2 + n % 400 END, n % 77, date '2020-01-01' + n / 4, n % 1000
	FROM generate_series(1, 5000) n`

func connectToTickets(t *testing.T, metrics prometheus.Registerer) *pgx.Conn {
	store := kvtest.NewStore()
	store.PageRows = 1000
	connection := pgwiretest.Start(t, pgwiretest.Options{Engine: sql.Config{Store: store, Metrics: metrics}}).Connect(t)
	servertest.Execute(t, connection, ticketSchema)
	return connection
}

var actualRowsPattern = regexp.MustCompile(`actual rows=(\d+)`)

// expectFewRows fails if any operator of query produces more than maxRowCount rows.
func expectFewRows(t *testing.T, connection *pgx.Conn, maxRowCount int, query string, arguments ...any) {
	t.Helper()
	rows, _ := connection.Query(t.Context(), "EXPLAIN ANALYZE "+query, arguments...)
	lines, err := pgx.CollectRows(rows, pgx.RowTo[string])
	testutil.RequireNoError(t, err)
	plan, highestCount := strings.Join(lines, "\n"), 0
	for _, match := range actualRowsPattern.FindAllStringSubmatch(plan, -1) {
		rowCount, _ := strconv.Atoi(match[1])
		highestCount = max(highestCount, rowCount)
	}
	if highestCount == 0 || highestCount > maxRowCount {
		t.Errorf("%s %v: expected 1 to %d rows in the largest operator:\n%s", query, arguments, maxRowCount, plan)
	}
}

func TestPlansReadFewRowsWithAndWithoutStatistics(t *testing.T) {
	connection := connectToTickets(t, nil)
	for _, preparation := range []string{"VACUUM", "ANALYZE"} {
		servertest.Execute(t, connection, preparation)
		for _, query := range []string{
			"SELECT * FROM tickets WHERE user_id = 5 AND deleted_at IS NULL",
			"SELECT * FROM tickets WHERE user_id = 5 AND status = 'open'",
			"SELECT * FROM tickets WHERE user_id IN (5, 6, 7) AND status = 'open'",
			"SELECT * FROM tickets ORDER BY created_on DESC, id LIMIT 20",
			"SELECT user_id, count(*) FROM tickets GROUP BY user_id ORDER BY user_id LIMIT 3",
			"SELECT user_id, max(score) FROM tickets GROUP BY user_id LIMIT 3",
			"SELECT DISTINCT created_on, kind FROM tickets ORDER BY created_on, kind LIMIT 5",
			"SELECT id, 'ticket' FROM tickets UNION ALL SELECT id, name FROM users ORDER BY 1 DESC LIMIT 5",
			"SELECT u.name, count(*) FROM users u JOIN tickets ON user_id = u.id GROUP BY u.id ORDER BY u.id LIMIT 2",
			"SELECT id, rank() OVER (PARTITION BY user_id ORDER BY score) FROM tickets LIMIT 5",
			"SELECT score, tenant_id, count(*) FROM tickets GROUP BY 1, 2 LIMIT 1",
			"SELECT id, rank() OVER (ORDER BY created_on DESC) FROM tickets LIMIT 5",
			"SELECT * FROM (SELECT *, row_number() OVER (ORDER BY id) AS n FROM tickets) t WHERE n BETWEEN 21 AND 40",
			"SELECT max(created_on) FROM tickets JOIN users u ON u.id = user_id",
			"SELECT * FROM tickets WHERE created_on >= date '2023-06-05' - interval '7 days'",
			"SELECT * FROM tickets WHERE created_on = timestamptz '2021-01-01'",
		} {
			expectFewRows(t, connection, 50, query)
		}
		expectFewRows(t, connection, 5000,
			"SELECT * FROM tickets a, tickets b WHERE (a.id = 5 AND b.id = 6) OR (a.kind = 7 AND b.kind = 8)")
	}
}

func TestDisjunctionAcrossTablesFiltersEachTable(t *testing.T) {
	expectFewRows(t, connectToTickets(t, nil), 150,
		"SELECT * FROM tickets a, tickets b WHERE (a.id = 5 AND b.id = 6) OR (a.user_id = 7 AND b.user_id = 8)")
}

func TestUnusedLeftJoinIsOmitted(t *testing.T) {
	connection := connectToTickets(t, nil)
	for query, expected := range map[string]string{
		"SELECT t.id FROM tickets t LEFT JOIN users u ON u.id = user_id":        "Scan on tickets t",
		"SELECT u.id FROM users u LEFT JOIN tickets t ON u.id = user_id":        "Left Join",
		"SELECT u IS NULL FROM tickets t LEFT JOIN users u ON u.id = t.user_id": "Left Join",
	} {
		if root := servertest.QueryValue[string](t, connection, "EXPLAIN "+query); !strings.Contains(root, expected) {
			t.Errorf("%s: the plan starts with %q, expected %q", query, root, expected)
		}
	}
}

func TestOppositeOrderIsSortedAgain(t *testing.T) {
	connection := connectToTickets(t, nil)
	for _, query := range []string{
		"SELECT id FROM (SELECT id FROM tickets ORDER BY id LIMIT 9) t ORDER BY id DESC",
		"SELECT rank() OVER (ORDER BY id) FROM tickets WHERE id < 10 ORDER BY id DESC",
	} {
		if first := servertest.QueryValue[int](t, connection, query); first != 9 {
			t.Errorf("%s starts with %d, expected 9", query, first)
		}
	}
}

func TestStatisticsSelectThePlanForEachValue(t *testing.T) {
	connection := connectToTickets(t, nil)
	servertest.Execute(t, connection, "ANALYZE")
	for _, tenant := range []int{1, 5, 1} {
		expectFewRows(t, connection, 50,
			"SELECT * FROM tickets WHERE tenant_id = $1 AND id > 900 ORDER BY id LIMIT 20", tenant)
		expectFewRows(t, connection, 50, "SELECT max(created_on) FROM tickets WHERE tenant_id = $1", tenant)
	}
	const twoIndexes = "SELECT * FROM tickets WHERE tenant_id = $1 AND status = $2"
	expectFewRows(t, connection, 50, twoIndexes, 1, "spam")
	expectFewRows(t, connection, 50, twoIndexes, 5, "open")
	expectFewRows(t, connection, 500, "SELECT t.* FROM tickets t JOIN users u ON u.id = user_id WHERE name = 'user 7'")
	const search = "SELECT t.* FROM tickets t JOIN users u ON u.id = user_id WHERE upper(name) " +
		"LIKE '%' || $1 || '%' ORDER BY t.id LIMIT 5"
	expectFewRows(t, connection, 500, search, "R 499")
	expectFewRows(t, connection, 50, search, "SER")
}

func TestOptionalFiltersUseAnIndexAndKeepTheirResult(t *testing.T) {
	const query = `SELECT count(*) FROM tickets
		WHERE ($1::int IS NULL OR user_id = $1) AND (id = $2 OR coalesce($2, 0) = 0)`
	connection := connectToTickets(t, nil)
	expectFewRows(t, connection, 10, query, 5, nil)
	expectFewRows(t, connection, 1, query, nil, 7)
	for range 2 {
		for _, test := range []struct {
			user, id any
			expected int
		}{{5, nil, 10}, {nil, nil, 5000}, {nil, 7, 1}, {7, 0, 10}, {5, 7, 0}, {7, 507, 1}} {
			if count := servertest.QueryValue[int](t, connection, query, test.user, test.id); count != test.expected {
				t.Errorf("counted %d rows, expected %+v", count, test)
			}
		}
	}
}

func TestPlanIsCompiledOnceForEachClassOfValues(t *testing.T) {
	registry := prometheus.NewRegistry()
	connection := connectToTickets(t, registry)
	countPlans := func() float64 {
		families, err := registry.Gather()
		testutil.RequireNoError(t, err)
		for _, family := range families {
			if family.GetName() == "regionsql_sql_plans_total" {
				return family.Metric[0].Counter.GetValue()
			}
		}
		return 0
	}
	// The lookup has one plan for good. The count has one without values, one for tenant 1 and one for the others.
	for _, expectedCount := range []float64{4, 3} {
		servertest.Execute(t, connection, "ANALYZE tickets")
		initialCount := countPlans()
		for value := range 100 {
			servertest.Execute(t, connection, "SELECT * FROM tickets WHERE id = $1", value)
			servertest.Execute(t, connection, "SELECT count(kind) FROM tickets WHERE tenant_id = $1", value)
		}
		if count := countPlans() - initialCount; count != expectedCount {
			t.Errorf("compiled %v plans, expected %v", count, expectedCount)
		}
	}
}

func TestLargeConnectedJoinFormsNoCrossProduct(t *testing.T) {
	const tableCount = 64
	connection := connectToTickets(t, nil)
	servertest.Execute(t, connection, `CREATE TABLE links (id int PRIMARY KEY, next_id int);
		INSERT INTO links SELECT n, 1 + n % 10 FROM generate_series(1, 10) n; SET statement_timeout = '1min'`)
	var tables []string
	conditions := []string{"t0.id = 1"}
	for _, number := range rand.New(rand.NewPCG(1, 0)).Perm(tableCount) {
		tables = append(tables, fmt.Sprint("links t", number))
		if number > 0 {
			conditions = append(conditions, fmt.Sprintf("t%d.next_id = t%d.id", number, number-1))
		}
	}
	expectFewRows(t, connection, 10,
		"SELECT count(*) FROM "+strings.Join(tables, ", ")+" WHERE "+strings.Join(conditions, " AND "))
}

func TestTableSizes(t *testing.T) {
	connection := connectToTickets(t, nil)
	servertest.Execute(t, connection, `CREATE TABLE blobs (id int PRIMARY KEY, content text, tag int UNIQUE);
		INSERT INTO blobs SELECT n, repeat('x', 1000), n FROM generate_series(1, 100) n`)
	servertest.Execute(t, connection, "ANALYZE blobs")
	for _, condition := range []string{
		"pg_relation_size('blobs') BETWEEN 100000 AND 105000",
		"pg_indexes_size('blobs') BETWEEN 1000 AND 3000",
		"pg_indexes_size('blobs') = pg_relation_size('blobs_tag_key')",
		"pg_total_relation_size('blobs') = pg_table_size('blobs') + pg_indexes_size('blobs')",
		"pg_database_size(current_database()) > pg_total_relation_size('tickets')",
		"pg_database_size('postgres') = 0 AND pg_relation_size(1::regclass) IS NULL",
		"(SELECT reltuples FROM pg_class WHERE relname = 'blobs') = 100",
	} {
		if !servertest.QueryValue[bool](t, connection, "SELECT "+condition) {
			t.Errorf("%s is false", condition)
		}
	}
}

package dml_test

import (
	"fmt"
	"strings"
	"testing"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestLargeMutationsStayWithinTheMemoryBudget(t *testing.T) {
	testutil.SkipIfShort(t, "the test takes several seconds")
	node := pgwiretest.Start(t, pgwiretest.Options{})
	_, err := node.Connect(t).Exec(t.Context(), `CREATE TABLE parent (id int PRIMARY KEY, n int);
		CREATE TABLE child (id int PRIMARY KEY REFERENCES parent ON DELETE CASCADE, peer int REFERENCES parent);
		CREATE TABLE blocker (id int REFERENCES child);
		ALTER ROLE root SET statement_memory_limit = '3MB'`)
	if err != nil {
		t.Fatal(err)
	}
	connection := node.Connect(t)
	const upsert = "INSERT INTO parent SELECT g, %d FROM generate_series(1, 80000) g %s ON CONFLICT (id) DO UPDATE SET n = excluded.n"
	for _, test := range []struct{ statement, expected string }{
		{fmt.Sprintf(upsert, 1, ""), "INSERT 0 80000"},
		{fmt.Sprintf(upsert, 2, ""), "INSERT 0 80000"},
		{fmt.Sprintf(upsert, 3, "UNION ALL SELECT 60000, 4"), "21000"},
		{fmt.Sprintf(upsert, 3, "UNION ALL SELECT 80000, 4"), "21000"},
		{"INSERT INTO child SELECT g, 80001 - g FROM generate_series(1, 80000, 100) g; INSERT INTO blocker VALUES (1)", "INSERT 0 1"},
		{"DELETE FROM parent", "23503"},
		{"DELETE FROM blocker", "DELETE 1"},
		// A peer without a cascade to its child is refused. The order of the parents does not matter.
		{"DELETE FROM parent WHERE id > 1", "child_peer_fkey"},
		{"BEGIN; DELETE FROM parent", "DELETE 80000"},
		{"TABLE child", "SELECT 0"},
		{"ROLLBACK", "ROLLBACK"},
		{"UPDATE child SET peer = least(id + 40000, 80000); INSERT INTO blocker VALUES (1)", "INSERT 0 1"},
		{"DELETE FROM parent", "blocker_id_fkey"},
		{"DELETE FROM blocker; DELETE FROM parent", "DELETE 80000"},
		{"TABLE child", "SELECT 0"},
	} {
		if tag, err := connection.Exec(t.Context(), test.statement); !strings.Contains(fmt.Sprint(tag, err), test.expected) {
			t.Fatalf("%s: got %v, %v; expected %s", test.statement, tag, err, test.expected)
		}
	}
}

func TestCascadeStreamsBesideAnotherForeignKey(t *testing.T) {
	testutil.SkipIfShort(t, "the test takes several seconds")
	for _, action := range []string{"NO ACTION", "RESTRICT"} {
		node := pgwiretest.Start(t, pgwiretest.Options{})
		_, err := node.Connect(t).Exec(t.Context(), `CREATE TABLE parent (id int PRIMARY KEY);
			CREATE TABLE child (peer int REFERENCES parent ON DELETE `+action+`,
				id int PRIMARY KEY REFERENCES parent ON DELETE CASCADE);
			INSERT INTO parent SELECT generate_series(1, 80000); INSERT INTO child (id) TABLE parent;
			ALTER ROLE root SET statement_memory_limit = '3MB'`)
		if err != nil {
			t.Fatal(err)
		}
		if tag, err := node.Connect(t).Exec(t.Context(), "DELETE FROM parent; TABLE child"); tag.String() != "SELECT 0" {
			t.Errorf("%s: got %v, %v; expected SELECT 0", action, tag, err)
		}
	}
}

func TestEarlyCascadesObeyRestrict(t *testing.T) {
	node := pgwiretest.Start(t, pgwiretest.Options{})
	_, err := node.Connect(t).Exec(t.Context(), `CREATE TABLE parent (id int PRIMARY KEY);
		CREATE TABLE child (id int PRIMARY KEY REFERENCES parent ON DELETE CASCADE,
			peer int REFERENCES parent ON DELETE RESTRICT);
		INSERT INTO parent SELECT generate_series(1, 40000);
		INSERT INTO child SELECT id, CASE WHEN id IN (1, 40000) THEN 40001 - id END FROM parent WHERE id % 100 < 2;
		ALTER ROLE root SET statement_memory_limit = '3MB'`)
	if err != nil {
		t.Fatal(err)
	}
	connection := node.Connect(t)
	for _, test := range []struct{ statement, expected string }{
		{"DELETE FROM parent", "child_peer_fkey"},
		{"DELETE FROM child; INSERT INTO child SELECT id, id FROM parent", "INSERT 0 40000"},
		{"DELETE FROM parent", "DELETE 40000"},
	} {
		if tag, err := connection.Exec(t.Context(), test.statement); !strings.Contains(fmt.Sprint(tag, err), test.expected) {
			t.Fatalf("%s: got %v, %v; expected %s", test.statement, tag, err, test.expected)
		}
	}
}

func TestInsertStreamsBesideAPossibleCascade(t *testing.T) {
	node := pgwiretest.Start(t, pgwiretest.Options{})
	_, err := node.Connect(t).Exec(t.Context(), `CREATE TABLE parent (id int PRIMARY KEY);
		CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE);
		CREATE TABLE nodes (id int PRIMARY KEY, parent_id int REFERENCES nodes ON UPDATE CASCADE);
		INSERT INTO parent SELECT generate_series(0, 40000); INSERT INTO child VALUES (0);
		ALTER ROLE root SET statement_memory_limit = '4MB'`)
	if err != nil {
		t.Fatal(err)
	}
	for _, statement := range []string{
		`INSERT INTO nodes SELECT i, nullif(i - 1, 0) FROM generate_series(1, 40000) i
			ON CONFLICT (id) DO UPDATE SET id = excluded.id`,
		"WITH deleted AS (DELETE FROM parent WHERE id = 0) INSERT INTO child SELECT generate_series(1, 40000)",
	} {
		if tag, err := node.Connect(t).Exec(t.Context(), statement); tag.String() != "INSERT 0 40000" {
			t.Errorf("%s: got %v, %v; expected INSERT 0 40000", statement, tag, err)
		}
	}
}

func TestLargeSourceDoesNotEndTheEarlyChecks(t *testing.T) {
	node := pgwiretest.Start(t, pgwiretest.Options{})
	_, err := node.Connect(t).Exec(t.Context(), `CREATE TABLE parent (id int PRIMARY KEY);
		CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE);
		INSERT INTO parent SELECT generate_series(1, 10000); ALTER ROLE root SET statement_memory_limit = '32MB'`)
	if err != nil {
		t.Fatal(err)
	}
	tag, err := node.Connect(t).Exec(t.Context(), `
		WITH source AS MATERIALIZED (SELECT i, repeat('x', 2000) || i AS body FROM generate_series(1, 10000) i),
		added AS (INSERT INTO child SELECT i FROM source WHERE (SELECT max(body) FROM source) > '' RETURNING id)
		DELETE FROM parent WHERE id = (SELECT max(id) FROM added)`)
	if !strings.Contains(fmt.Sprint(err), "23503") {
		t.Errorf("got %v, %v; expected 23503", tag, err)
	}
}

func TestEventsBeyondTheMemoryBudgetKeepTheirOrder(t *testing.T) {
	node := pgwiretest.Start(t, pgwiretest.Options{})
	_, err := node.Connect(t).Exec(t.Context(), `CREATE TABLE parent (id int PRIMARY KEY);
		CREATE TABLE child (n int PRIMARY KEY, id int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE);
		CREATE INDEX ON child (id);
		INSERT INTO parent SELECT generate_series(1, 20000); ALTER ROLE root SET statement_memory_limit = '2MB'`)
	if err != nil {
		t.Fatal(err)
	}
	connection := node.Connect(t)
	for _, test := range []struct{ statement, expected string }{
		{`WITH added AS (INSERT INTO child SELECT id, id FROM parent RETURNING id)
			DELETE FROM parent WHERE id = (SELECT max(id) FROM added)`, "23503"},
		{"INSERT INTO child SELECT id, id FROM parent; UPDATE parent SET id = id - 1", "UPDATE 20000"},
		{"SELECT FROM child WHERE id = n - 1", "SELECT 20000"},
		// The children of one parent exceed the budget.
		{"UPDATE child SET id = 7; UPDATE parent SET id = -id WHERE id < 10; SELECT FROM child WHERE id = -7", "SELECT 20000"},
		{"DELETE FROM parent; TABLE child", "SELECT 0"},
	} {
		if tag, err := connection.Exec(t.Context(), test.statement); !strings.Contains(fmt.Sprint(tag, err), test.expected) {
			t.Fatalf("%s: got %v, %v; expected %s", test.statement, tag, err, test.expected)
		}
	}
}

func TestSpilledEventsKeepTheirCompositeValues(t *testing.T) {
	node := pgwiretest.Start(t, pgwiretest.Options{})
	servertest.Execute(t, node.Connect(t), `CREATE TYPE pair AS (a int, b text);
		CREATE TABLE t (id int PRIMARY KEY, value pair); INSERT INTO t SELECT i, ROW(i, 'x')::pair FROM generate_series(1, 3000) i;
		CREATE TABLE sums (total bigint);
		CREATE FUNCTION add_sum() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN INSERT INTO sums SELECT sum((value).a) FROM changed; RETURN NULL; END';
		CREATE FUNCTION check_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ASSERT (new.value).a = -new.id; RETURN NULL; END';
		CREATE TRIGGER add_sum AFTER UPDATE ON t REFERENCING OLD TABLE AS changed EXECUTE FUNCTION add_sum();
		CREATE TRIGGER check_row AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION check_row();
		ALTER ROLE root SET statement_memory_limit = '2MB'`)
	connection := node.Connect(t)
	servertest.Execute(t, connection, "UPDATE t SET value = ROW(-id, 'y')")
	if total, expected := servertest.QueryValue[int](t, connection, "TABLE sums"), 3000*3001/2; total != expected {
		t.Errorf("the transition table has the sum %d, expected %d", total, expected)
	}
}

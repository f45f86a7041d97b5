package routine_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/pgwire/pgwiretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func checkValue[T comparable](t *testing.T, connection *pgx.Conn, query string, expected T) {
	t.Helper()
	if actual := servertest.QueryValue[T](t, connection, query); actual != expected {
		t.Errorf("%s: got %v, expected %v", query, actual, expected)
	}
}

func checkState(t *testing.T, connection *pgx.Conn, statement, expected string) {
	t.Helper()
	if _, err := connection.Exec(t.Context(), statement); servertest.GetSQLState(err) != expected {
		t.Errorf("%s: got %v, expected %s", statement, err, expected)
	}
}

func TestStableCallSeesTheCommitOfThePreviousLockHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1})
		holder, waiter := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, holder, `CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100);
			CREATE FUNCTION get_balance() RETURNS int LANGUAGE sql STABLE AS 'SELECT balance FROM accounts WHERE id = 1';
			CREATE FUNCTION lock_balance() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN get_balance(); END'`)
		servertest.Execute(t, holder, "BEGIN; SELECT pg_advisory_xact_lock(1)")
		committed := make(chan error)
		go func() {
			time.Sleep(300 * time.Millisecond)
			_, err := holder.Exec(t.Context(), "UPDATE accounts SET balance = 60; COMMIT")
			committed <- err
		}()
		checkValue(t, waiter, "SELECT lock_balance()", 60)
		testutil.RequireNoError(t, <-committed)
	})
}

func TestDeclaredTypeIgnoresTheTemporaryTableOfAnotherSession(t *testing.T) {
	testutil.UseOneProcessor(t) // Both sessions then take the same pooled activation.
	node := pgwiretest.Start(t, pgwiretest.Options{})
	first, second := node.Connect(t), node.Connect(t)
	servertest.Execute(t, first, `CREATE TABLE items (price numeric); CREATE TEMPORARY TABLE items (price int);
		CREATE FUNCTION get_price() RETURNS text LANGUAGE plpgsql AS 'DECLARE item items%ROWTYPE; BEGIN item.price := 19.99; RETURN item.price; END'`)
	for range 20 {
		checkValue(t, first, "SELECT get_price()", "20")
		checkValue(t, second, "SELECT get_price()", "19.99")
	}
}

func TestUnreachableRegionEndsARoutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE near (id int) WITH (home_region = 'us-east');
			CREATE TABLE distant (id int) WITH (home_region = 'eu-west')`)
		cluster.Isolate(3)
		time.Sleep(10 * time.Second)
		checkState(t, connection, "DO 'BEGIN INSERT INTO distant VALUES (1); PERFORM FROM distant; EXCEPTION WHEN OTHERS THEN NULL; END'", "58R01")
		checkState(t, connection, "DO 'BEGIN INSERT INTO near VALUES (1); ROLLBACK; INSERT INTO distant VALUES (1); END'", "58R01")
		checkState(t, connection, "DO 'BEGIN INSERT INTO near VALUES (1); COMMIT; INSERT INTO distant VALUES (1); END'", "40003")
		checkValue(t, connection, "SELECT count(*) FROM near", 1)
	})
}

func TestProcedureCommitsWithinAPipeline(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	servertest.Execute(t, connection, `CREATE TABLE orders (id int PRIMARY KEY);
		CREATE PROCEDURE add_order(id int) LANGUAGE plpgsql AS 'BEGIN INSERT INTO orders VALUES (id); COMMIT; END'`)
	for _, test := range []struct {
		statements                 []string
		expectedState, expectedIDs string
	}{
		{[]string{"CALL add_order(1)", "CALL add_order(2)"}, "", "{1,2}"},
		{[]string{"INSERT INTO orders VALUES (3)", "CALL add_order(4)", "INSERT INTO orders VALUES (5)", "CALL add_order(1)"}, "23505", "{1,2,3,4}"},
		{[]string{"BEGIN", "CALL add_order(6)", "COMMIT"}, "2D000", "{1,2,3,4}"},
	} {
		var batch pgconn.Batch
		for _, statement := range test.statements {
			batch.ExecParams(statement, nil, nil, nil, nil)
		}
		if _, err := connection.PgConn().ExecBatch(t.Context(), &batch).ReadAll(); servertest.GetSQLState(err) != test.expectedState {
			t.Errorf("%q: got %v, expected SQLSTATE %q", test.statements, err, test.expectedState)
		}
		servertest.Execute(t, connection, "ROLLBACK")
		checkValue(t, connection, "SELECT array_agg(id ORDER BY id)::text FROM orders", test.expectedIDs)
	}
	checkState(t, connection, "SELECT 1; CALL add_order(7)", "2D000")
}

func TestProtocolMessagesFindTheCursorOfARoutine(t *testing.T) {
	connection := pgwiretest.Start(t, pgwiretest.Options{}).Connect(t)
	const openCursor = "DO 'DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; END'"
	sendMessage := func(message pgproto3.FrontendMessage) (code string) {
		frontend := connection.PgConn().Frontend()
		frontend.Send(message)
		frontend.Send(&pgproto3.Sync{})
		testutil.RequireNoError(t, frontend.Flush())
		for {
			response, err := connection.PgConn().ReceiveMessage(t.Context())
			testutil.RequireNoError(t, err)
			if failure, isError := response.(*pgproto3.ErrorResponse); isError {
				code = failure.Code
			} else if _, isReady := response.(*pgproto3.ReadyForQuery); isReady {
				return code
			}
		}
	}
	servertest.Execute(t, connection, "BEGIN;"+openCursor)
	sendMessage(&pgproto3.Close{ObjectType: 'P', Name: "c"})
	servertest.Execute(t, connection, openCursor)
	if code := sendMessage(&pgproto3.Execute{Portal: "c"}); code != "0A000" {
		t.Errorf("Execute got %q, expected 0A000", code)
	}
}

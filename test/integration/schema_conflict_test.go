package integration

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// conflictSchema and the cases have a suffix in place of each #, which keeps their objects apart.
const conflictSchema = `CREATE SCHEMA early#; CREATE SCHEMA app#; CREATE SCHEMA far#; SET search_path = app#;
	CREATE ROLE staff#; CREATE ROLE clerk# IN ROLE staff#; CREATE ROLE viewer# SUPERUSER;
	CREATE TYPE mood AS ENUM ('good');
	CREATE SEQUENCE numbers;
	CREATE TABLE parent (id int PRIMARY KEY);
	CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE);
	CREATE TABLE grandchild (child int REFERENCES child ON DELETE CASCADE);
	CREATE TABLE log (value text);
	CREATE TABLE other (id int PRIMARY KEY DEFAULT nextval('numbers'));
	CREATE TABLE far#.remote (id int);
	CREATE VIEW parents AS TABLE parent; ALTER VIEW parents OWNER TO viewer#;
	GRANT ALL ON SCHEMA early#, app#, far# TO staff#;
	GRANT ALL ON ALL TABLES IN SCHEMA app#, far# TO staff#; GRANT ALL ON SEQUENCE numbers TO staff#;
	INSERT INTO parent VALUES (1)`

const unrelatedChanges = `CREATE TABLE added (id serial PRIMARY KEY REFERENCES other); ALTER TABLE other ADD note text;
	CREATE INDEX ON other (note); TRUNCATE other CASCADE; CREATE VIEW logs AS TABLE log; CREATE ROLE added#;
	REVOKE ALL ON other FROM staff#; CREATE TYPE color AS ENUM ('red'); CREATE TABLE early#.unique# ();
	CREATE SCHEMA tenant#; CREATE TABLE tenant#.log (); DROP SCHEMA far# CASCADE`

var schemaConflictCases = []struct{ name, use, change, code string }{
	{"unrelated", `DELETE FROM parent; TABLE parents; SELECT nextval('numbers'), 'good'::mood`, unrelatedChanges, ""},
	{"type by name", `SELECT name::regtype::oid FROM unnest('{integer,mood}'::text[]) name`, "TRUNCATE other", ""},
	{"renamed type", `SELECT 'mood'::text::regtype::oid`, "ALTER TYPE mood RENAME TO temper", "40001"},
	{"child of a table that is only read", "TABLE parent", "ALTER TABLE child ADD note text", ""},
	{"written table", "", "ALTER TABLE log ADD CHECK (value = '') NOT VALID", "40001"},
	{"read table", "TABLE other", "TRUNCATE other", "40001"},
	{"parent", "INSERT INTO child VALUES (1, 1)", "ALTER TABLE parent RENAME TO renamed", "40001"},
	{"cascade", "DELETE FROM parent", "ALTER TABLE grandchild ADD note text", "40001"},
	{"new child", "DELETE FROM parent", "CREATE TABLE added# (id int REFERENCES parent)", "40001"},
	{"new grandchild", "DELETE FROM parent", "CREATE TABLE added# (id int REFERENCES child)", "40001"},
	{"second foreign key", "INSERT INTO parent VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2",
		"ALTER TABLE child ADD second int REFERENCES parent", "40001"},
	{"view", "TABLE parents", "CREATE OR REPLACE VIEW parents AS TABLE other", "40001"},
	{"table of a view", "TABLE parents", "TRUNCATE parent CASCADE", "40001"},
	{"owner of a view", "TABLE parents", "ALTER ROLE viewer# NOSUPERUSER", "40001"},
	{"type", "SELECT 'good'::mood", "ALTER TYPE mood RENAME VALUE 'good' TO 'fine'", "40001"},
	{"sequence", "SELECT nextval('numbers')", "ALTER SEQUENCE numbers RESTART", "40001"},
	{"default", "INSERT INTO other DEFAULT VALUES", "ALTER SEQUENCE numbers RESTART", "40001"},
	{"regclass", "SELECT 'other'::regclass::oid", "DROP TABLE other", "40001"},
	{"shadowing table", "", "CREATE TABLE early#.log ()", "40001"},
	{"shadowing type", "SELECT 'good'::mood", "CREATE TYPE early#.mood AS ENUM ()", "40001"},
	{"new schema of the user", "", "ALTER SCHEMA far# RENAME TO clerk#", "40001"},
	{"schema privilege", "TABLE far#.remote", "REVOKE USAGE ON SCHEMA far# FROM staff#", "40001"},
	{"table privilege", "", "REVOKE INSERT ON log FROM staff#", "40001"},
	{"membership", "", "REVOKE staff# FROM clerk#", "40001"},
	{"inherited role", "", "ALTER ROLE staff# NOINHERIT", "40001"},
	{"pg_catalog", "SELECT count(*) FROM pg_class", "CREATE TABLE added# ()", "40001"},
}

func expectSQLState(t *testing.T, connection *pgx.Conn, name, statements, expectedCode string) {
	t.Helper()
	_, err := connection.Exec(t.Context(), statements)
	if servertest.GetSQLState(err) != expectedCode || (err == nil) != (expectedCode == "") {
		t.Errorf("%s: %s returned %v, expected SQLSTATE %q", name, statements, err, expectedCode)
	}
}

func runOnThreeNodes(t *testing.T, test func(t *testing.T, cluster *servertest.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, servertest.Start(t, servertest.Options{NodesPerRegion: 1})) })
}

func TestSchemaChangeConflictsOnlyWithItsUsers(t *testing.T) {
	// The rows are in us-east, so a commit from there is local (S8), and one from us-west is global (S9).
	for _, region := range []string{"us-east", "us-west"} {
		t.Run(region, func(t *testing.T) {
			runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
				migrator := cluster.Connect(1)
				for number, test := range schemaConflictCases {
					// On the same connection, a case would count as a retry of the last one, and lock the schema.
					writer := cluster.Connect(cluster.ListNodes(region)[0])
					addSuffix := strings.NewReplacer("#", fmt.Sprint(number)).Replace
					servertest.Execute(t, migrator, addSuffix(conflictSchema))
					servertest.Execute(t, writer, addSuffix(`SET ROLE clerk#; SET search_path = "$user", early#, app#`))
					servertest.Execute(t, writer, addSuffix("BEGIN; INSERT INTO log VALUES ('entry');"+test.use))
					servertest.Execute(t, migrator, addSuffix(test.change))
					expectSQLState(t, writer, test.name, "COMMIT", test.code)
					isStored := servertest.QueryValue[bool](t, migrator, addSuffix("SELECT count(*) = 1 FROM app#.log"))
					if isStored != (test.code == "") {
						t.Errorf("%s: the row is stored: %v, after SQLSTATE %q", test.name, isStored, test.code)
					}
				}
			})
		})
	}
}

func TestTransactionAdoptsTheSchemaOfItsNewSnapshot(t *testing.T) {
	runWithAccounts(t, func(t *testing.T, _ *servertest.Cluster, writer, migrator *pgx.Conn) {
		// The lock on the changed row moves the writer's snapshot past the schema change.
		const changeRow = "UPDATE accounts SET note = random() WHERE id = 1 AND name = 'a'"
		servertest.Execute(t, writer, "BEGIN; INSERT INTO accounts VALUES (3, 'c')")
		servertest.Execute(t, migrator, "CREATE TABLE added (id int); ALTER TABLE rates ADD note text;"+changeRow)
		if !servertest.QueryValue[bool](t, writer, changeRow+" RETURNING to_regclass('added') IS NOT NULL") {
			t.Error("the statement saw a transaction's row, but not its new table")
		}
		servertest.Execute(t, writer, "SELECT note FROM rates; COMMIT")

		servertest.Execute(t, writer, "BEGIN; INSERT INTO accounts VALUES (4, 'd')")
		servertest.Execute(t, migrator, "DROP TABLE added;"+changeRow)
		servertest.Execute(t, writer, changeRow+"; TABLE rates")
		const changeOtherRow = "UPDATE accounts SET note = random() WHERE id = 2 AND name = 'b'"
		servertest.Execute(t, migrator, "TRUNCATE rates;"+changeOtherRow)
		expectSQLState(t, writer, "table first used after a schema change", changeOtherRow, "40001")
	})
}

func TestFailedStatementDependsOnTheWholeSchema(t *testing.T) {
	runWithAccounts(t, func(t *testing.T, _ *servertest.Cluster, writer, migrator *pgx.Conn) {
		servertest.Execute(t, writer, "BEGIN; INSERT INTO accounts VALUES (3, 'c'); SAVEPOINT probe")
		expectSQLState(t, writer, "absent table", "TABLE added", "42P01")
		servertest.Execute(t, writer, "ROLLBACK TO probe")
		servertest.Execute(t, migrator, "CREATE TABLE added ()")
		expectSQLState(t, writer, "created table", "COMMIT", "40001")
	})
}

func TestFailedStatementIgnoresOtherDatabases(t *testing.T) {
	runWithAccounts(t, func(t *testing.T, _ *servertest.Cluster, writer, migrator *pgx.Conn) {
		config := migrator.Config()
		config.Database = "postgres"
		other, err := pgx.ConnectConfig(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		defer other.Close(t.Context())
		servertest.Execute(t, writer, "BEGIN; INSERT INTO accounts VALUES (3, 'c'); SAVEPOINT probe")
		expectSQLState(t, writer, "absent table", "TABLE added", "42P01")
		servertest.Execute(t, writer, "ROLLBACK TO probe")
		servertest.Execute(t, other, "CREATE TABLE added ()")
		servertest.Execute(t, writer, "TABLE information_schema.tables; COMMIT")
	})
}

func TestLongAndBulkTransactionsOutlastUnrelatedSchemaChanges(t *testing.T) {
	runWithAccounts(t, func(t *testing.T, _ *servertest.Cluster, writer, migrator *pgx.Conn) {
		for number, test := range []struct {
			rowCount           int
			idleTime           time.Duration
			changedTable, code string
		}{
			{1, time.Minute, "rates", ""}, {1, time.Minute, "accounts", "40001"},
			{600, 0, "rates", ""}, {600, 0, "accounts", "40001"},
		} {
			servertest.Execute(t, writer, fmt.Sprintf(`BEGIN; INSERT INTO accounts
				SELECT n, '%d', repeat('x', 10000) FROM generate_series(1, %d) n`, number, test.rowCount))
			servertest.Execute(t, migrator, fmt.Sprintf("ALTER TABLE %s ADD c%d int", test.changedTable, number))
			time.Sleep(test.idleTime)
			expectSQLState(t, writer, fmt.Sprint(test), "COMMIT", test.code)
		}
	})
}

// The commits meet the schema changes at every stage: announced, committed in the future, and in effect.
func TestCommitsDuringUnrelatedSchemaChangesSucceed(t *testing.T) {
	runWithAccounts(t, func(t *testing.T, cluster *servertest.Cluster, local, migrator *pgx.Conn) {
		const insert = "BEGIN; INSERT INTO accounts VALUES (3, random())"
		for _, writer := range []*pgx.Conn{local, cluster.Connect(2)} {
			for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 30 * time.Millisecond {
				for _, statements := range []string{insert, insert + "; UPDATE rates SET rate = rate + 1"} {
					servertest.Execute(t, writer, statements)
					committed := make(chan struct{})
					time.AfterFunc(delay, func() {
						defer close(committed)
						expectSQLState(t, writer, fmt.Sprintf("%s after %v", statements, delay), "COMMIT", "")
					})
					servertest.Execute(t, migrator, "DROP TABLE IF EXISTS added; CREATE TABLE added ()")
					<-committed
				}
			}
		}
		const query = "SELECT count(*) || ' ' || (SELECT rate FROM rates) FROM accounts WHERE id = 3"
		if totals := servertest.QueryValue[string](t, migrator, query); totals != "68 34" {
			t.Errorf("the row count and the rate are %s, expected 68 34", totals)
		}
	})
}

// The gateway does not know of the schema change yet, so only the global leader can refuse the commit.
func TestS9ChecksUsedSchemaRows(t *testing.T) {
	runWithAccounts(t, func(t *testing.T, cluster *servertest.Cluster, _, migrator *pgx.Conn) {
		writer := cluster.Connect(2)
		servertest.Execute(t, writer, "BEGIN; INSERT INTO accounts VALUES (3, 'c')")
		committed := make(chan struct{})
		time.AfterFunc(150*time.Millisecond, func() {
			defer close(committed)
			expectSQLState(t, writer, "insert into a truncated table", "COMMIT", "40001")
		})
		servertest.Execute(t, migrator, "TRUNCATE accounts")
		<-committed
	})
}

// copyDuringSchemaChanges loads more than the server keeps for a retry, then lastRow, and returns the SQLSTATE.
func copyDuringSchemaChanges(t *testing.T, loader, migrator *pgx.Conn, lastRow string) (code string) {
	frontend := loader.PgConn().Frontend()
	frontend.Send(&pgproto3.Query{String: "COPY loaded (id, note, relation) FROM STDIN"})
	for part := range 3 {
		for id := range 600 {
			frontend.Send(&pgproto3.CopyData{Data: fmt.Appendf(nil, "%d\t%10000s\tloaded\n", 600*part+id, "")})
		}
		testutil.RequireNoError(t, frontend.Flush())
		servertest.Execute(t, migrator, "TRUNCATE rates")
		// The lock on the next part's first key then moves the snapshot past the schema change.
		servertest.Execute(t, migrator, "INSERT INTO loaded VALUES ($1)", 600*(part+1))
		servertest.Execute(t, migrator, "DELETE FROM loaded WHERE id = $1", 600*(part+1))
		time.Sleep(time.Second)
	}
	frontend.Send(&pgproto3.CopyData{Data: []byte(lastRow)})
	frontend.Send(&pgproto3.CopyDone{})
	testutil.RequireNoError(t, frontend.Flush())
	for {
		message, err := frontend.Receive()
		testutil.RequireNoError(t, err)
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			code = message.Code
		case *pgproto3.ReadyForQuery:
			return code
		}
	}
}

func TestCopyOutlastsUnrelatedSchemaChanges(t *testing.T) {
	runWithAccounts(t, func(t *testing.T, _ *servertest.Cluster, loader, migrator *pgx.Conn) {
		servertest.Execute(t, migrator, "CREATE TABLE loaded (id int PRIMARY KEY, note text, relation regclass)")
		for _, test := range []struct{ relation, code string }{{"rates", "40001"}, {"loaded", ""}} {
			code := copyDuringSchemaChanges(t, loader, migrator, "5000\tlast\t"+test.relation+"\n")
			if code != test.code {
				t.Errorf("COPY that names %s returned SQLSTATE %q, expected %q", test.relation, code, test.code)
			}
		}
	})
}

// connectToNewDatabase creates the database name, and connects to it on the node of admin.
func connectToNewDatabase(t *testing.T, admin *pgx.Conn, name string) *pgx.Conn {
	t.Helper()
	servertest.Execute(t, admin, "CREATE DATABASE "+name)
	config := admin.Config()
	config.Database = name
	connection, err := pgx.ConnectConfig(t.Context(), config)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close(context.Background()) })
	return connection
}

func TestCatalogReaderConflictsOnlyWithItsDatabase(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		admin := cluster.Connect(1)
		other := connectToNewDatabase(t, admin, "other")
		const createFunction = "CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'"
		for i, test := range []struct {
			connection   *pgx.Conn
			change, code string
		}{
			{other, "CREATE SCHEMA app; CREATE TYPE mood AS ENUM (); CREATE TABLE added (id serial)", ""},
			{other, "DROP TABLE added; DROP TYPE mood", ""},
			{other, createFunction, ""},
			{other, "DROP FUNCTION get_one", ""},
			{other, "CREATE PUBLICATION everything FOR ALL TABLES", ""},
			{other, "CREATE ROLE added", "40001"},
			{admin, createFunction, "40001"},
			{admin, "CREATE PUBLICATION everything FOR ALL TABLES", "40001"},
			{admin, "CREATE TABLE added ()", "40001"},
		} {
			migrator := cluster.Connect(1)
			servertest.Execute(t, migrator, "BEGIN; SELECT count(*) FROM information_schema.tables")
			servertest.Execute(t, test.connection, test.change)
			expectSQLState(t, migrator, test.change, fmt.Sprintf("CREATE TABLE migrated%d (); COMMIT", i), test.code)
			servertest.Execute(t, migrator, "ROLLBACK")
		}
	})
}

// The third attempt of a migration locks the schema version at its first read. A shared lock would deadlock with the
// commit of any other schema change.
func TestRetriedMigrationDoesNotDeadlockWithAnotherDatabase(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		const readCatalog = "SELECT count(*) FROM pg_class"
		admin, migrator := cluster.Connect(1), cluster.Connect(2)
		other := connectToNewDatabase(t, admin, "other")
		servertest.Execute(t, other, "BEGIN; CREATE TABLE unrelated ()")
		for attempt := range 2 {
			servertest.Execute(t, migrator, "BEGIN")
			servertest.Execute(t, migrator, readCatalog)
			servertest.Execute(t, admin, fmt.Sprintf("CREATE TABLE rival%d ()", attempt))
			expectSQLState(t, migrator, "early attempt", "CREATE TABLE migrated ()", "40001")
			servertest.Execute(t, migrator, "ROLLBACK")
		}
		servertest.Execute(t, migrator, "BEGIN")
		servertest.Execute(t, migrator, readCatalog)
		var otherCommit sync.WaitGroup
		defer otherCommit.Wait()
		otherCommit.Go(func() { expectSQLState(t, other, "migration of the other database", "COMMIT", "") })
		time.Sleep(time.Second)
		expectSQLState(t, migrator, "third attempt", "CREATE TABLE migrated ()", "")
		expectSQLState(t, migrator, "third attempt", "COMMIT", "")
	})
}

package integration

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// executeSingly sends each of statements by itself, so that a block among them is interactive.
func executeSingly(t *testing.T, connection *pgx.Conn, statements string) {
	t.Helper()
	for statement := range strings.SplitSeq(statements, ";") {
		servertest.Execute(t, connection, statement)
	}
}

// connectToNewSchema returns connections to two nodes, after replacing the schema by one with three tables.
func connectToNewSchema(t *testing.T, cluster *servertest.Cluster) (first, second *pgx.Conn) {
	first, second = cluster.Connect(1), cluster.Connect(2)
	servertest.Execute(t, first, `DROP SCHEMA public CASCADE; CREATE SCHEMA public;
		CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (LIKE a INCLUDING ALL); CREATE TABLE c (id int);
		INSERT INTO a VALUES (1, 1); INSERT INTO b VALUES (1, 1)`)
	servertest.Execute(t, second, "SET statement_timeout = '20s'")
	return first, second
}

func TestOpenSchemaChangeBlocksNoUnrelatedOne(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		for _, test := range []struct{ change, check string }{
			{"TRUNCATE a; INSERT INTO a VALUES (2)", "SELECT sum(id) = 2 FROM a"},
			{"CREATE TABLE d (id serial PRIMARY KEY REFERENCES a); INSERT INTO d DEFAULT VALUES",
				"SELECT sum(id) = 1 FROM d"},
			{"CREATE UNIQUE INDEX ON a (n); ALTER TABLE a ALTER id TYPE bigint", "SELECT id = 1 FROM a WHERE n = 1"},
			{"ALTER TABLE a RENAME TO d; CREATE VIEW a AS SELECT -id AS id FROM d", "SELECT id = -1 FROM a"},
			{"DROP TABLE a; DROP TABLE IF EXISTS d", "SELECT to_regclass('a') IS NULL"},
			{"CREATE ROLE clerk PASSWORD 'p'; GRANT SELECT ON a TO clerk",
				"SELECT has_table_privilege('clerk', 'a', 'SELECT')"},
			{"CREATE TYPE mood AS ENUM ('good'); ALTER TABLE a ADD m mood DEFAULT 'good'", "SELECT m = 'good' FROM a"},
			{"CREATE TABLE d AS TABLE a; CREATE TABLE IF NOT EXISTS d AS TABLE a", "SELECT sum(id) = 1 FROM d"},
			{"CREATE TABLE d AS WITH moved AS (DELETE FROM a RETURNING id) TABLE moved; CREATE INDEX ON d (id)",
				"SELECT count(*) = 1 FROM (SELECT FROM a UNION ALL SELECT FROM d WHERE id = 1) both_tables"},
			{"TRUNCATE a; SAVEPOINT s; DROP TABLE a; ROLLBACK TO s", "SELECT count(*) = 0 FROM a"},
		} {
			open, other := connectToNewSchema(t, cluster)
			executeSingly(t, open, "BEGIN;"+test.change)
			executeSingly(t, other, `CREATE TABLE e (id int); INSERT INTO e VALUES (10);
				BEGIN; TRUNCATE b; CREATE INDEX ON b (n); INSERT INTO b VALUES (20); COMMIT`)
			executeSingly(t, open, "TRUNCATE c; INSERT INTO c TABLE e")
			executeSingly(t, other, "CREATE TABLE f (id int); INSERT INTO f VALUES (40)")
			servertest.Execute(t, open, "COMMIT")
			servertest.WaitUntilTrue(t, other, 0, test.check)
			servertest.WaitUntilTrue(t, other, 0, "SELECT sum(b.id + c.id + e.id + f.id) = 80 FROM b, c, e, f")
		}
	})
}

func TestSchemaChangeOfTheSameObjectWaitsForAnOpenOne(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		for _, test := range []struct{ first, second, check string }{
			{"ALTER TABLE a ADD x int", "BEGIN; ALTER TABLE a ADD y int; COMMIT", "SELECT x, y FROM a"},
			{"ALTER TABLE a ADD x int", "ALTER TABLE a ADD y int", "SELECT x, y FROM a"},
			{"CREATE TABLE d (x int)", "BEGIN; CREATE TABLE IF NOT EXISTS d (); COMMIT", "SELECT x FROM d"},
			{"CREATE TABLE d (x int)", "CREATE TABLE IF NOT EXISTS d ()", "SELECT x FROM d"},
			{"CREATE TABLE d AS TABLE a", "BEGIN; CREATE TABLE IF NOT EXISTS d AS TABLE c; COMMIT", "SELECT n FROM d"},
			{"TRUNCATE a", "CREATE TABLE d (x int REFERENCES a)", "SELECT x FROM d"},
		} {
			open, other := connectToNewSchema(t, cluster)
			executeSingly(t, open, "BEGIN;"+test.first)
			var waiter sync.WaitGroup
			waiter.Go(func() {
				for statement := range strings.SplitSeq(test.second, ";") {
					expectSQLState(t, other, test.first, statement, "")
				}
			})
			time.Sleep(time.Second)
			expectSQLState(t, open, test.second, "COMMIT", "")
			waiter.Wait()
			expectSQLState(t, other, test.second, test.check, "")
		}
	})
}

// In each case the second change writes no descriptor that the first has locked.
func TestOpenSchemaChangeFailsIfAnotherChangesItsResult(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		for _, test := range []struct{ first, second string }{
			{"DROP TABLE a", "CREATE VIEW d AS TABLE a"},
			{"CREATE VIEW d AS TABLE a", "DROP TABLE a"},
			{"CREATE TABLE d AS TABLE a", "ALTER TABLE a ADD x int"},
			{"CREATE TABLE d AS TABLE a", "TRUNCATE a"},
			{"CREATE TABLE d (LIKE a)", "ALTER TABLE a ADD x int"},
			{"DROP TABLE IF EXISTS d, c", "CREATE TABLE d ()"},
			{"CREATE TABLE IF NOT EXISTS a (); TRUNCATE c", "DROP TABLE a"},
		} {
			open, other := connectToNewSchema(t, cluster)
			executeSingly(t, open, "BEGIN;"+test.first)
			servertest.Execute(t, other, test.second)
			expectSQLState(t, open, test.first, "COMMIT", "40001")
		}
	})
}

// DDL that follows a query of pg_catalog saves the earlier changes, after the savepoint.
func TestRollbackToASavepointKeepsEarlierSchemaChanges(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		open, other := connectToNewSchema(t, cluster)
		executeSingly(t, open, `BEGIN; CREATE TABLE d (id int); INSERT INTO d VALUES (1);
			SAVEPOINT s; CREATE TABLE e AS TABLE d; ROLLBACK TO s;
			SELECT FROM pg_class; CREATE TABLE e AS TABLE d; ROLLBACK TO s; CREATE TABLE e (id int); COMMIT`)
		servertest.WaitUntilTrue(t, other, 0, "SELECT sum(id) = 1 FROM (TABLE d UNION ALL TABLE e) both_tables")
	})
}

// Two tables that got the same storage would show each other's rows.
func TestConcurrentBlocksCreateDistinctTables(t *testing.T) {
	const sessionCount, blockCount = 4, 12
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		checker, _ := connectToNewSchema(t, cluster)
		var sessions sync.WaitGroup
		for session := range sessionCount {
			connection, random := cluster.Connect(clusterid.NodeID(1+session%3)), rand.New(rand.NewPCG(1, uint64(session)))
			sessions.Go(func() {
				for number := session * blockCount; number < (session+1)*blockCount; number++ {
					script := fmt.Sprintf(`CREATE TABLE t%d (id serial PRIMARY KEY, n int UNIQUE); TRUNCATE t%[1]d;
						INSERT INTO t%[1]d (n) VALUES (%[1]d); ALTER TABLE a ADD c%[1]d int`, number)
					if random.IntN(3) > 0 {
						script = "BEGIN;" + script + ";COMMIT"
					}
					for statement := range strings.SplitSeq(script, ";") {
						expectSQLState(t, connection, script, statement, "")
						time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
					}
				}
			})
		}
		sessions.Wait()
		for number := range sessionCount * blockCount {
			servertest.WaitUntilTrue(t, checker, 0,
				fmt.Sprintf("SELECT array_agg(t.n) = ARRAY[%d] FROM t%[1]d t, a WHERE c%[1]d IS NULL", number))
		}
	})
}

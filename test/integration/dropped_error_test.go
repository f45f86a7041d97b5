package integration

import (
	"fmt"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

func TestHandlerOfALostRaceForAKeyKeepsEarlierReadsAndWrites(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		c.expectCode(c.observer, "", `CREATE TABLE credits (id int PRIMARY KEY, amount int) WITH (home_region = 'us-west');
			INSERT INTO credits VALUES (1, 0);
			CREATE FUNCTION register_user() RETURNS void LANGUAGE plpgsql AS $$
			DECLARE old_amount int := (SELECT amount FROM credits WHERE id = 1);
			BEGIN
			  INSERT INTO credits VALUES (2, 0);
			  BEGIN INSERT INTO users VALUES ('same');
			  EXCEPTION WHEN lock_not_available THEN UPDATE credits SET amount = old_amount + 1 WHERE id = 1; END;
			END $$`)
		winner := c.openSession(1, "BEGIN", "INSERT INTO users VALUES ('winner')")
		loser := c.openSession(4, "BEGIN", "SET LOCAL lock_timeout = '3s'", "INSERT INTO users VALUES ('loser')")
		lost := c.startStatements(loser, "SELECT register_user()", "COMMIT")
		time.Sleep(10 * time.Millisecond)
		c.expectCode(winner, "", "INSERT INTO users VALUES ('same')")
		c.expectCode(c.observer, "", "UPDATE credits SET amount = amount + 100 WHERE id = 1")
		c.expectResult(lost, "")
		servertest.WaitUntilTrue(c.t, c.observer, 0, "SELECT array_agg(amount ORDER BY id) = '{101, 0}' FROM credits")
	})
}

// A batched subquery runs for rows that its consumer may never read, and so keeps its errors.
func TestErrorOfASharedQueryOutlastsTheSubqueryThatMetIt(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1), (2), (3);"+
			"CREATE TABLE copies (id int PRIMARY KEY CHECK (id <> 2))")
		const firstRow = `(SELECT (SELECT count(*) FROM items i WHERE i.id = o.id AND CASE WHEN i.id = 1 THEN true
			ELSE EXISTS (SELECT FROM shared WHERE shared.id > i.id) END) FROM (SELECT * FROM items OFFSET 0) o WHERE random() < 2 LIMIT 1)`
		const firstJoinedRow = `(SELECT n FROM items o, LATERAL (SELECT count(*) n FROM items i WHERE i.id = o.id AND CASE WHEN i.id = 1 THEN true
			ELSE EXISTS (SELECT FROM shared WHERE shared.id > i.id) END) l WHERE n > 0 LIMIT 1)`
		for _, first := range []string{firstRow, firstJoinedRow, "EXISTS " + firstJoinedRow} {
			for query, expected := range map[string]string{
				"WITH shared AS MATERIALIZED (SELECT id, 1 / (id - 2) n FROM items) SELECT %s, (SELECT sum(n) FROM shared)":     "ERROR 22012",
				"WITH shared AS (INSERT INTO copies TABLE items RETURNING id) INSERT INTO copies SELECT 9 WHERE %s IS NOT NULL": "ERROR 23514",
			} {
				if actual := describeResults(t, connection, fmt.Sprintf(query, first)); actual != expected {
					t.Errorf(query+": got %s, expected %s", first, actual, expected)
				}
				servertest.Execute(t, connection, "DELETE FROM copies")
			}
		}
	})
}

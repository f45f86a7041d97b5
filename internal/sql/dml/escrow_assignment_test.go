package dml_test

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// A bigint has no range constraint, which would name the column. From another region the two statements
// are separate deltas with one commit timestamp.
func TestIncrementFollowsAssignmentInOneTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1,
			RoundTrip: 10 * time.Millisecond, MaxClockOffset: 5 * time.Millisecond})
		for _, region := range []string{"us-east", "eu-west"} {
			connection := cluster.Connect(cluster.ListNodes(region)[0])
			expectSameOutcome := func(statement, reference string) {
				actual := describeOutcome(t, connection, statement)
				servertest.Execute(t, connection, "ROLLBACK")
				expected := describeOutcome(t, connection, reference)
				if actual != expected {
					t.Errorf("%s from %s: got %s, expected %s", statement, region, actual, expected)
				}
			}
			servertest.Execute(t, connection, `DROP TABLE IF EXISTS t;
				CREATE TABLE t (id int PRIMARY KEY, a int, b bigint) WITH (home_region = 'us-east');
				INSERT INTO t VALUES (1, 10, 100)`)
			servertest.Execute(t, connection, "BEGIN")
			servertest.Execute(t, connection, "UPDATE t SET a = a - 1, b = 5 WHERE id = 1")
			servertest.Execute(t, connection, "UPDATE t SET b = b + 1 WHERE id = 1; COMMIT")
			expectSameOutcome("SELECT b FROM t", "SELECT 6::bigint AS b")

			servertest.Execute(t, connection, "BEGIN; UPDATE t SET a = a - 1, b = 9223372036854775807 WHERE id = 1")
			expectSameOutcome("UPDATE t SET b = b + 1 WHERE id = 1", "SELECT 9223372036854775807 + 1")
		}
	})
}

//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
)

var singleNode = servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}

// PostgreSQL moves the child to the other partition.
func TestCascadedMoveBetweenPartitionsStillGivesAFalseError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := servertest.Start(t, singleNode).Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE parent (id int PRIMARY KEY);
			CREATE TABLE child (parent_id int REFERENCES parent ON UPDATE CASCADE) PARTITION BY LIST (parent_id);
			CREATE TABLE child_1 PARTITION OF child FOR VALUES IN (1); CREATE TABLE child_2 PARTITION OF child FOR VALUES IN (2)`)
		servertest.Execute(t, connection, "INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)")
		_, err := connection.Exec(t.Context(), "UPDATE parent SET id = 2")
		if servertest.GetSQLState(err) != pgerrcode.CheckViolation {
			t.Errorf("error %v, expected the false 23514; %s", err, removalHint)
		}
	})
}

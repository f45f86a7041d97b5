//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// PostgreSQL fires only the statement triggers of the partitioned table.
func TestCascadeStillGivesAStatementTriggerOfAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1}).Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE audit (name text);
			CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF child DEFAULT;
			CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (TG_TABLE_NAME); RETURN NULL; END';
			CREATE TRIGGER record AFTER DELETE ON part FOR EACH STATEMENT EXECUTE FUNCTION record()`)
		servertest.Execute(t, connection, "INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1); DELETE FROM parent")
		var rowCount int
		testutil.RequireNoError(t, connection.QueryRow(t.Context(), "SELECT count(*) FROM audit").Scan(&rowCount))
		if rowCount != 1 {
			t.Errorf("the trigger fired %d times, expected the false 1; %s", rowCount, removalHint)
		}
	})
}

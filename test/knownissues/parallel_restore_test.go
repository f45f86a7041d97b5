//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// Two workers of pg_restore send these queries. PostgreSQL makes the second wait.
func TestParallelRestoreStillGivesAFalseError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1})
		first, second := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, first, `CREATE TABLE items (id int NOT NULL); INSERT INTO items VALUES (1);
			CREATE FUNCTION delay(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM pg_sleep(10); RETURN id; END'`)
		buildResult := make(chan error)
		go func() {
			_, err := first.Exec(t.Context(), "CREATE INDEX ON items (delay(id))")
			buildResult <- err
		}()
		time.Sleep(5 * time.Second)
		_, err := second.Exec(t.Context(), "CREATE UNIQUE INDEX identity ON items (id); ALTER TABLE ONLY items REPLICA IDENTITY USING INDEX identity")
		if servertest.GetSQLState(err) != pgerrcode.ObjectInUse {
			t.Errorf("error %v, expected the false 55006; %s", err, removalHint)
		}
		testutil.RequireNoError(t, <-buildResult)
	})
}

//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// Every statement reads the schema version, which is a global row, and so waits until its change is settled (S6).
func TestUnrelatedSchemaChangeStillGivesSlowReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objective = 5 * time.Millisecond
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		migrator, reader := cluster.Connect(1), cluster.Connect(2)
		servertest.Execute(t, migrator, "CREATE TABLE prices (id int PRIMARY KEY) WITH (locality = 'global')")
		measureSlowestRead := func(statement string) (slowest time.Duration) {
			result := make(chan error, 1)
			go func() {
				_, err := migrator.Exec(t.Context(), statement)
				result <- err
			}()
			for ; len(result) == 0; time.Sleep(time.Millisecond) {
				startTime := time.Now()
				servertest.Execute(t, reader, "SELECT FROM prices WHERE id = 1")
				slowest = max(slowest, time.Since(startTime))
			}
			if err := <-result; err != nil {
				t.Fatal(err)
			}
			return slowest
		}
		besideWrite, besideChange := measureSlowestRead("INSERT INTO prices VALUES (2)"), measureSlowestRead("CREATE SCHEMA reports")
		if t.Logf("reads took up to %v beside a write, and %v beside a schema change", besideWrite, besideChange); besideWrite > objective || besideChange <= objective {
			t.Errorf("expected only the latter to exceed %v; if that is fixed, remove this test here and from docs/known-issues.md", objective)
		}
	})
}

//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// The job repeats its statement at the end, and takes the fields that cluster version 6 adds for another schema change.
func TestFinalizeStillRollsBackTheConversionOfAPrimaryKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		versions := clusterversion.Range{Oldest: clusterversion.First, Latest: clusterversion.Version6 - 1}
		cluster := servertest.Start(t, servertest.Options{
			Regions: []string{"us-east"}, NodesPerRegion: 1,
			Configure: func(_ clusterid.NodeID, config *server.Config) { config.ClusterVersions = versions },
		})
		servertest.Execute(t, cluster.Connect(1), "CREATE TABLE stock (id int PRIMARY KEY); INSERT INTO stock VALUES (1)")
		versions = clusterversion.Supported
		cluster.Restart(1)
		cluster.WaitUntilReady(1)
		author, operator, holder := cluster.Connect(1), cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, holder, "BEGIN; SELECT FROM stock FOR UPDATE") // This blocks the fill of the new column.
		result := make(chan error, 1)
		go func() {
			_, err := author.Exec(t.Context(), "ALTER TABLE stock ALTER id TYPE text, ADD token uuid DEFAULT gen_random_uuid()")
			result <- err
		}()
		servertest.WaitUntilTrue(t, operator, 5*time.Second, "SELECT count(*) > 0 FROM regionsql.jobs WHERE kind = 'rewrite'")
		servertest.Execute(t, operator, "SELECT regionsql.finalize_upgrade()")
		servertest.Execute(t, holder, "ROLLBACK")
		if err := <-result; servertest.GetSQLState(err) != "55006" {
			t.Errorf("error %v, expected 55006; if that is fixed, remove this test here and from docs/known-issues.md", err)
		}
		servertest.Execute(t, author, "ALTER TABLE stock ALTER id TYPE text, ADD token uuid DEFAULT gen_random_uuid()")
	})
}

package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

func TestX2ForeignKeyIsNotValidatedByUnexportedParents(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE children (parent int PRIMARY KEY);
			CREATE TABLE parents (id int PRIMARY KEY) WITH (home_region = 'eu-west');
			CREATE TABLE lagging (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 2)`)
		servertest.Execute(t, connection, "INSERT INTO children VALUES (1); INSERT INTO lagging VALUES (1)")
		stopExport(cluster, findGroup(t, connection, "lagging"))
		time.Sleep(time.Second)
		servertest.Execute(t, cluster.Connect(3), "INSERT INTO parents VALUES (1)")
		result := make(chan error)
		go func() {
			_, err := connection.Exec(t.Context(), "ALTER TABLE children ADD FOREIGN KEY (parent) REFERENCES parents")
			result <- err
		}()
		time.Sleep(3 * time.Second)
		wipeAndRestart(t, cluster, 3)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "keeps its local commits through", "Recovered")
		if <-result == nil {
			t.Error("ALTER TABLE succeeded, although the recovery has discarded the parent row")
		}
		expectTrue(t, connection, "SELECT count(*) = 0 FROM parents", "SELECT count(*) = 0 FROM pg_constraint WHERE contype = 'f'")
	})
}

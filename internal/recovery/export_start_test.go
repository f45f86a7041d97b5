package recovery_test

import (
	"strings"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/topology"
)

// The witnesses fall behind between the poll that finds them current and the commit that makes their group exported.
func TestX2GlobalCommitAtTheStartOfAnExportIsNotKeptInPart(t *testing.T) {
	runInVirtualTime(t, servertest.Options{NodesPerRegion: 4}, func(t *testing.T, cluster *servertest.Cluster) {
		connection, registry := cluster.Connect(1), cluster.GetServer(1).Placement().Registry
		servertest.Execute(t, connection, `CREATE TABLE kept (id int PRIMARY KEY);
			CREATE TABLE lost (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 0)`)
		time.Sleep(3 * time.Second)
		group := findGroup(t, connection, "lost")
		leader := servertest.QueryValue[clusterid.NodeID](t, connection, "SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'lost'")
		client := connection
		servertest.Execute(t, connection, "SELECT regionsql.set_region('eu-west', 'all', NULL)")
		for isCurrent := false; !isCurrent; time.Sleep(time.Millisecond) {
			status, _ := cluster.GetServer(leader).Placement().GetExportStatus(group)
			isCurrent = status.ToleratedLosses > 0 || len(status.UnreadyNodes) > 0 && len(status.UnreadyNodes) < 4
		}
		setBlocked(cluster, registry.Get().Groups[group].Witnesses, cluster.ListNodes("eu-west"), true)
		servertest.Execute(t, client, "INSERT INTO lost VALUES (1); INSERT INTO kept VALUES (1)")
		for registry.Get().Groups[group].ExportState != topology.Exported {
			time.Sleep(time.Millisecond)
		}
		killBeforeHeal(cluster, cluster.ListNodes("eu-west")...)
		wipeAndRestart(t, cluster, cluster.ListNodes("eu-west")...)
		_, err := cluster.Recover(t.Context(), 1, acceptLoss("eu-west"))
		if err == nil {
			expectTrue(t, cluster.Connect(1), "SELECT count(*) = 1 FROM lost")
		} else if !strings.Contains(err.Error(), "transactions cannot be kept whole") {
			t.Error(err)
		}
	})
}

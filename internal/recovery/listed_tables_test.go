package recovery_test

import (
	"slices"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

func TestRegionListNamesTheTablesThatARecoveryCannotKeep(t *testing.T) {
	const exportAll = "SELECT regionsql.set_region('eu-west', 'all', NULL)"
	for name, test := range map[string]struct {
		prepareLoss func(*testing.T, *servertest.Cluster)
		// refusal is empty if the recovery keeps the table.
		refusal string
	}{
		"exported": {func(t *testing.T, cluster *servertest.Cluster) {
			servertest.Execute(t, cluster.Connect(1), exportAll)
			time.Sleep(10 * time.Second)
		}, ""},
		"being copied": {func(t *testing.T, cluster *servertest.Cluster) {
			servertest.Execute(t, cluster.Connect(1), exportAll)
		}, "orders is not exported"},
		"standby down": {func(t *testing.T, cluster *servertest.Cluster) {
			connection := cluster.Connect(7)
			servertest.Execute(t, connection, exportAll)
			time.Sleep(130 * time.Second) // The witnesses release the first entries.
			cluster.Kill(servertest.QueryValue[clusterid.NodeID](t, connection,
				"SELECT standbys[1] FROM regionsql.ranges WHERE table_name = 'orders'"))
			time.Sleep(5 * time.Second)
		}, "no reachable node has a checkpoint"},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
				connection := cluster.Connect(7)
				servertest.Execute(t, connection, "CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 0)")
				servertest.Execute(t, connection, "INSERT INTO orders VALUES (1)")
				test.prepareLoss(t, cluster)
				listed := servertest.QueryValue[[]string](t, connection, "SELECT excluded_tables FROM regionsql.regions WHERE region = 'eu-west'")
				if slices.Contains(listed, "defaultdb.public.orders") != (test.refusal != "") {
					t.Errorf("the listed tables are %q", listed)
				}
				wipeAndRestart(t, cluster, cluster.ListNodes("eu-west")...)
				if test.refusal == "" {
					requireOutput(t, cluster, 7, acceptLoss("eu-west"), "Zero loss is certified")
				} else {
					requireOutput(t, cluster, 7, servertest.RecoverOptions{Name: "eu-west"}, test.refusal)
				}
			})
		})
	}
}

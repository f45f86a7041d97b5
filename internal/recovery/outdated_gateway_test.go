package recovery_test

import (
	"slices"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/host"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// The gateway still lists a witness that the global log has replaced, and acknowledges a commit by its report alone.
func TestUnreachableReplacedWitnessPreventsTheZeroLossCertificate(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		client, lost := cluster.Connect(7), cluster.ListNodes("eu-west")
		servertest.Execute(t, client, "CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'eu-west', durability = 'region')")
		servertest.Execute(t, client, "INSERT INTO orders VALUES (1)")
		time.Sleep(5 * time.Second)
		group := findGroup(t, client, "orders")
		witness := servertest.QueryValue[clusterid.NodeID](t, client,
			"SELECT min(id) FROM regionsql.ranges, unnest(witnesses) id WHERE id > 3 AND id <> ALL (read_replicas)")
		cluster.AddNode("us-west")
		servertest.Execute(t, client, "SELECT regionsql.decommission_node($1)", witness)
		waitWhileSubscribed(t, cluster.GetServer(7).Placement().Host, func() bool {
			return !slices.Contains(cluster.GetServer(1).Placement().Registry.Get().Groups[group].Witnesses, witness)
		})
		separated := append(slices.Clone(lost), witness)
		others := slices.DeleteFunc(cluster.ListNodes(), func(node clusterid.NodeID) bool { return slices.Contains(separated, node) })
		setBlocked(cluster, separated, others, true)
		servertest.Execute(t, client, "INSERT INTO orders VALUES (2)")
		killBeforeHeal(cluster, separated...)
		wipeAndRestart(t, cluster, lost...)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), `Zero loss is not certified: a witness of group \d+ was replaced`)
		expectTrue(t, cluster.Connect(1), "SELECT array_agg(id) = '{1}' FROM orders")
	})
}

// The gateway still waits for one region after the global log has raised the enforced losses to two.
func TestRiseOfTheEnforcedLossesAtTheLossPreventsTheZeroLossCertificate(t *testing.T) {
	options := servertest.Options{Regions: []string{"a", "b", "c", "d", "e"}, NodesPerRegion: 1}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		client, gateway := cluster.Connect(5), cluster.GetServer(5).Placement().Host
		servertest.Execute(t, client, "CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'e', durability = 'region')")
		servertest.Execute(t, client, "INSERT INTO orders VALUES (1)")
		servertest.Execute(t, client, "CREATE TABLE stock (id int PRIMARY KEY) WITH (home_region = 'd')")
		servertest.Execute(t, client, "SELECT regionsql.set_region('e', NULL, 2)")
		registry := cluster.GetServer(1).Placement().Registry
		waitWhileSubscribed(t, gateway, func() bool { return registry.Get().GetExportPolicy(gateway.Region).EnforcedLosses == 2 })
		setBlocked(cluster, []clusterid.NodeID{4, 5}, []clusterid.NodeID{1, 2, 3}, true)
		servertest.Execute(t, client, "INSERT INTO orders VALUES (2)")
		killBeforeHeal(cluster, 4, 5)
		wipeAndRestart(t, cluster, 5)
		requireOutput(t, cluster, 1, acceptLoss("e"), "Zero loss is not certified")
		expectTrue(t, cluster.Connect(1), "SELECT array_agg(id) = '{1}' FROM orders")
	})
}

// waitWhileSubscribed keeps gateway subscribed to its region's reports until isDone.
func waitWhileSubscribed(t *testing.T, gateway *host.Host, isDone func() bool) {
	for start := time.Now(); !isDone(); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("the topology has not changed within a minute")
		}
		testutil.RequireNoError(t, gateway.AwaitFrontier(t.Context(), gateway.Region, 0))
	}
}

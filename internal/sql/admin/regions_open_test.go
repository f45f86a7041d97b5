package admin_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
	"regionsql/internal/topology"
)

func TestAddedRegionIsNotReadWhileItsNodeCopiesTheGlobalTables(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, "CREATE TABLE products (sku int PRIMARY KEY, name text) WITH (locality = 'global')")
		servertest.Execute(t, connection,
			"INSERT INTO products SELECT sku, md5(sku::text) || md5((-sku)::text) FROM generate_series(1, 100000) sku")
		servertest.Execute(t, connection, "SELECT regionsql.add_region('ap-south')")
		for _, node := range cluster.ListNodes() {
			cluster.Network.SetBandwidth(servertest.GetHost(node), 1_000_000)
		}
		cluster.StartNode("ap-south")
		const isOpen = "SELECT state = 'open' FROM regionsql.regions WHERE region = 'ap-south'"
		for deadline := time.Now().Add(2 * time.Minute); !servertest.QueryValue[bool](t, connection, isOpen); {
			if time.Now().After(deadline) {
				t.Fatal("the region did not open")
			}
			servertest.Execute(t, connection, "SELECT count(*) FROM users")
			time.Sleep(200 * time.Millisecond)
		}
	})
}

func loseRegionBeforeOpening(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
	servertest.Execute(t, connection, "SELECT regionsql.add_region('ap-south')")
	cluster.StartNode("ap-south")
	registry := cluster.GetServer(1).Placement().Registry
	region := registry.Get().FindRegion("ap-south")
	isHomedInRegion := func(group *topology.Group) bool { return group.Partition.Home == region }
	for !slices.ContainsFunc(registry.Get().ListGroups(), isHomedInRegion) {
		time.Sleep(time.Millisecond)
	}
	cluster.Kill(registry.Get().ListRegionNodes(region)[0].ID)
	time.Sleep(10 * time.Second)
	waitForState(t, connection, "ap-south", "waiting for nodes")
}

func TestDropOfANeverOpenedRegionNeedsNoLeaderOfItsGroups(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		loseRegionBeforeOpening(t, cluster, connection)
		servertest.Execute(t, connection, "SET statement_timeout = '1min'")
		servertest.Execute(t, connection, "SELECT regionsql.drop_region('ap-south')")
	})
}

func TestInterruptedDropOfANeverOpenedRegionResumes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn) {
		loseRegionBeforeOpening(t, cluster, connection)
		servertest.Execute(t, connection, "SET statement_timeout = '1s'")
		if _, err := connection.Exec(t.Context(), "SELECT regionsql.drop_region('ap-south')"); err == nil {
			t.Fatal("the drop ended within 1 s, expected an interruption")
		}
		cluster.Restart(1)
		cluster.WaitUntilReady(1)
		connection = cluster.Connect(1)
		servertest.Execute(t, connection, "SET statement_timeout = '1min'")
		servertest.Execute(t, connection, "SELECT regionsql.drop_region('ap-south')")
	})
}

package admin_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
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

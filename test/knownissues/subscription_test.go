//go:build knownissues

package knownissues

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// Only under cluster version 6 does a foreign key record that it may have orphans.
func TestOrphanFromBeforeFinalizeStillGivesAMissedChild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const byRow = " WITH (locality = 'regional_by_row', region_column = 'region'"
		versions := clusterversion.Supported
		versions.Latest = clusterversion.Version6 - 1
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, Configure: func(_ clusterid.NodeID, config *server.Config) {
			config.ClusterVersions = versions
		}})
		publisher := cluster.Connect(1)
		servertest.Execute(t, publisher, "CREATE DATABASE subscriber")
		servertest.Execute(t, publisher, "CREATE TABLE lines (order_id int PRIMARY KEY); INSERT INTO lines VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
		subscriber := cluster.ConnectToDatabase(1, "subscriber")
		servertest.Execute(t, subscriber, "CREATE TABLE orders (id int PRIMARY KEY, region text)"+byRow+");"+
			"CREATE TABLE lines (order_id int PRIMARY KEY REFERENCES orders, region text)"+byRow+", region_from = 'order_id')")
		servertest.Execute(t, subscriber, fmt.Sprintf(
			"CREATE SUBSCRIPTION s CONNECTION 'host=%s user=root password=%s dbname=defaultdb sslmode=disable' PUBLICATION p",
			servertest.GetHost(1), servertest.RootPassword))
		servertest.WaitUntilTrue(t, subscriber, time.Minute, "SELECT count(*) = 1 FROM lines")

		versions = clusterversion.Supported
		for _, node := range cluster.ListNodes() {
			cluster.Restart(node)
			cluster.WaitUntilReady(node)
		}
		time.Sleep(10 * time.Second) // The nodes reconnect.
		subscriber = cluster.ConnectToDatabase(1, "subscriber")
		servertest.Execute(t, subscriber, "SELECT regionsql.finalize_upgrade()")
		time.Sleep(10 * time.Second)
		servertest.Execute(t, subscriber, "INSERT INTO orders VALUES (1, 'eu-west')")
		if region := servertest.QueryValue[string](t, subscriber, "SELECT min(region) FROM lines"); region != "us-east" {
			t.Errorf("the child is in %s, expected us-east; %s", region, removalHint)
		}
		const query = "SELECT count(*) FROM orders JOIN lines ON order_id = id WHERE id = 1"
		if rowCount := servertest.QueryValue[int](t, subscriber, query); rowCount != 0 {
			t.Errorf("the join returns %d rows, expected 0; %s", rowCount, removalHint)
		}
	})
}

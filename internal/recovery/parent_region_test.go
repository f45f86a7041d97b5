package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

func TestChildThatLostItsParentCanBeCorrectedByItsKey(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection, lost := cluster.Connect(1), cluster.ListNodes("eu-west")
		servertest.Execute(t, connection, `
			CREATE TABLE orders (id int PRIMARY KEY, region text)
				WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = 0);
			CREATE TABLE lines (order_id int REFERENCES orders, line int, region text, PRIMARY KEY (order_id, line))
				WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'order_id')`)
		servertest.Execute(t, connection, "INSERT INTO orders VALUES (1, 'eu-west'); INSERT INTO lines VALUES (1, 1)")
		time.Sleep(10 * time.Second) // The read replicas start.
		cluster.Kill(lost...)
		wipeAndRestart(t, cluster, lost...)
		requireOutput(t, cluster, 1, acceptPartial("eu-west"), "has lost the parent")
		expectTrue(t, connection, "SELECT count(*) = 1 FROM lines WHERE order_id = 1")
		servertest.Execute(t, connection, "DELETE FROM lines WHERE order_id = 1 AND line = 1")
		expectTrue(t, connection, "SELECT count(*) = 0 FROM lines")
	})
}

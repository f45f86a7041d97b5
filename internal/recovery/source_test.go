package recovery_test

import (
	"strings"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

var createUnreplicatedOrders = strings.Replace(createOrders, "WITH (", "WITH (read_replicas = 0, ", 1)

func TestS20RestartedVoterOfAMoveTargetIsACopy(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createUnreplicatedOrders)
		time.Sleep(2 * time.Second)
		servertest.Execute(t, connection, "SELECT regionsql.move_range('orders', 1)")
		time.Sleep(10 * time.Second)
		cluster.Kill(7, 8, 9)
		cluster.Restart(9)
		wipeAndRestart(t, cluster, 7, 8)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "orders +the voter on node 9")
		expectTrue(t, connection, hasAllOrders)
	})
}

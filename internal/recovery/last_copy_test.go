package recovery_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

const (
	createOrders = `CREATE TABLE orders (id int PRIMARY KEY, total int) WITH (home_region = 'eu-west');
		INSERT INTO orders SELECT n, n FROM generate_series(1, 100) n`
	hasAllOrders = "SELECT count(*) = 100 AND sum(total) = 5050 FROM orders"
)

// runWithOneCopy runs test on the regions us-east (nodes 1 to 4) and eu-west (5 to 8). The only read replica of orders
// is on copyNode.
func runWithOneCopy(t *testing.T, test func(_ *testing.T, _ *servertest.Cluster, copyNode, gateway clusterid.NodeID)) {
	options := servertest.Options{Regions: []string{"us-east", "eu-west"}, NodesPerRegion: 4,
		Configure: func(_ clusterid.NodeID, config *server.Config) { config.Placement.DeadNodeTimeout = 20 * time.Second }}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createOrders)
		time.Sleep(5 * time.Second)
		copyNode := servertest.QueryValue[clusterid.NodeID](t, connection, "SELECT read_replicas[1] FROM regionsql.ranges")
		test(t, cluster, copyNode, copyNode%4+1)
	})
}

// After the short delay, placement has not noticed the loss yet.
func TestS20DecommissionWaitsForTheRecoveryOfItsLastCopy(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 10 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runWithOneCopy(t, func(t *testing.T, cluster *servertest.Cluster, copyNode, gateway clusterid.NodeID) {
				wipeAndRestart(t, cluster, 5, 6, 7, 8)
				time.Sleep(delay)
				testutil.RequireNoError(t,
					cluster.GetServer(gateway).Placement().SetNodeState(t.Context(), copyNode, topology.Decommissioning))
				time.Sleep(20 * time.Second)
				requireOutput(t, cluster, gateway, acceptLoss("eu-west"))
				connection := cluster.Connect(gateway)
				expectTrue(t, connection, hasAllOrders)
				servertest.WaitUntilTrue(t, connection, 30*time.Second,
					"SELECT count(*) = 0 FROM regionsql.nodes WHERE state = 'decommissioning'")
			})
		})
	}
}

func TestS20DeadNodeKeepsTheLastCopy(t *testing.T) {
	runWithOneCopy(t, func(t *testing.T, cluster *servertest.Cluster, copyNode, gateway clusterid.NodeID) {
		wipeAndRestart(t, cluster, 5, 6, 7, 8)
		time.Sleep(10 * time.Second)
		cluster.Kill(copyNode)
		time.Sleep(time.Minute)
		_, err := cluster.Recover(t.Context(), gateway, acceptLoss("eu-west"))
		testutil.ExpectError(t, err, "may have the only copy")
		cluster.Restart(copyNode)
		waitUntilJoined(t, cluster, copyNode)
		requireOutput(t, cluster, gateway, acceptLoss("eu-west"))
		expectTrue(t, cluster.Connect(gateway), hasAllOrders)
	})
}

// lowSpaceFS reports free space just above the reserve while isLow is set.
type lowSpaceFS struct {
	vfs.FS
	isLow *atomic.Bool
}

func (f lowSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.isLow.Load() {
		return vfs.DiskUsage{AvailBytes: 290 << 20, TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{}, nil
}

func TestS20LowDiskSpaceKeepsTheLastCopy(t *testing.T) {
	var isLow atomic.Bool
	options := servertest.Options{NodesPerRegion: 1,
		Configure: func(_ clusterid.NodeID, config *server.Config) { config.FS = lowSpaceFS{config.FS, &isLow} }}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createOrders)
		time.Sleep(time.Second)
		cluster.Kill(3)
		isLow.Store(true)
		time.Sleep(2 * time.Second)
		isLow.Store(false)
		wipeAndRestart(t, cluster, 3)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"))
		expectTrue(t, connection, hasAllOrders)
	})
}

func TestS20WitnessesCompleteAnOutdatedCopy(t *testing.T) {
	options := servertest.Options{NodesPerRegion: 4}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createOrders)
		time.Sleep(2 * time.Second)
		copyNodes := servertest.QueryValue[[]clusterid.NodeID](t, connection, "SELECT read_replicas FROM regionsql.ranges")
		cluster.Isolate(copyNodes[0])
		time.Sleep(10 * time.Second)
		servertest.Execute(t, connection, "INSERT INTO orders VALUES (0, 0)")
		time.Sleep(2 * time.Second)
		cluster.Kill(append(cluster.ListNodes("eu-west"), copyNodes[1])...)
		cluster.Network.ResetConnections(servertest.GetHost(copyNodes[0]))
		cluster.Network.Heal()
		wipeAndRestart(t, cluster, cluster.ListNodes("eu-west")...)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
		expectTrue(t, cluster.Connect(1), "SELECT count(*) = 101 FROM orders")
	})
}

func TestS20RowsSurviveASecondLossJustAfterTheRecovery(t *testing.T) {
	runWithOneCopy(t, func(t *testing.T, cluster *servertest.Cluster, _, gateway clusterid.NodeID) {
		connection, registry := cluster.Connect(gateway), cluster.GetServer(gateway).Placement().Registry
		group := findGroup(t, connection, "orders")
		voters := registry.Get().Groups[group].Voters
		wipeAndRestart(t, cluster, voters[1:]...)
		// The read replica of the new group lags for 5 s.
		lagging := make(chan clusterid.NodeID, 1)
		go func() {
			for registry.Get().Groups[group+1] == nil {
				if ctxtime.Sleep(t.Context(), 10*time.Millisecond) != nil {
					return
				}
			}
			node := registry.Get().Groups[group+1].ReadReplicas[0]
			cluster.Isolate(node)
			time.AfterFunc(5*time.Second, cluster.Network.Heal)
			lagging <- node
		}()
		requireOutput(t, cluster, voters[0], acceptLoss("eu-west"), "Recovered")
		cluster.Network.ResetConnections(servertest.GetHost(<-lagging))
		wipeAndRestart(t, cluster, 5, 6, 7, 8)
		requireOutput(t, cluster, gateway, acceptLoss("eu-west"), "Recovered")
		expectTrue(t, cluster.Connect(gateway), hasAllOrders)
	})
}

func TestS20LastCopySurvivesARestartWhileTheGlobalLogIsStopped(t *testing.T) {
	runInVirtualTime(t, servertest.Options{NodesPerRegion: 2}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(5)
		servertest.Execute(t, connection, createOrders+"; UPDATE orders SET total = 0")
		time.Sleep(5 * time.Second)
		servertest.Execute(t, connection, "UPDATE orders SET total = id")
		time.Sleep(500 * time.Millisecond)
		cluster.Kill(3, 4, 5, 6)
		time.Sleep(5 * time.Second)
		cluster.Restart(1, 2)
		waitUntilJoined(t, cluster, 1, 2)
		requireOutput(t, cluster, 1, destroyOthers(cluster, 1), "Recovered")
		wipeAndRestart(t, cluster, 3, 4, 5, 6)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
		expectTrue(t, cluster.Connect(1), hasAllOrders)
	})
}

func TestS20DropOfARegionWaitsForAnotherCurrentReadReplica(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		const dropRegion = "SELECT regionsql.drop_region('us-west')"
		connection := cluster.Connect(7)
		servertest.Execute(t, connection, createOrders)
		time.Sleep(5 * time.Second)
		copyNode := servertest.QueryValue[clusterid.NodeID](t, connection,
			"SELECT min(node) FROM regionsql.ranges, unnest(read_replicas) node WHERE table_name = 'orders'")
		cluster.Kill(copyNode)
		time.Sleep(5 * time.Second)
		servertest.Execute(t, connection, "SET statement_timeout = '40s'")
		expectRefusal(t, connection, dropRegion, "may still complete")
		// The wait continues if the current replica stops.
		currentNode := servertest.QueryValue[clusterid.NodeID](t, connection,
			"SELECT max(node) FROM regionsql.ranges, unnest(read_replicas) node WHERE table_name = 'orders'")
		servertest.Execute(t, connection, "SET statement_timeout = '15s'")
		time.AfterFunc(7*time.Second, func() { cluster.Kill(currentNode) })
		expectRefusal(t, connection, dropRegion, "may still complete")
		servertest.Execute(t, connection, "SET statement_timeout = '40s'")
		// A drop that has never seen that replica waits too.
		expectRefusal(t, connection, dropRegion, "may still complete")
		expectTrue(t, connection, fmt.Sprintf(
			"SELECT %d = ANY (read_replicas) FROM regionsql.ranges WHERE table_name = 'orders'", currentNode))
		cluster.Restart(currentNode)
		cluster.Restart(copyNode)
		servertest.Execute(t, connection, dropRegion)
	})
}

func TestS20OldCopiesStayUntilTheNewGroupsAreExported(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createOrders)
		stopExport(cluster, findGroup(t, connection, "orders")+1)
		wipeAndRestart(t, cluster, 3)
		_, err := cluster.Recover(t.Context(), 1, acceptLoss("eu-west"))
		testutil.ExpectError(t, err, "witnesses")
		wipeAndRestart(t, cluster, 3)
		requireOutput(t, cluster, 2, acceptLoss("eu-west"), "Recovered")
		expectTrue(t, connection, hasAllOrders)
	})
}

// The row is younger than the periodic flush of the engine, and a read replica has no log.
func TestS20LastCopyWithoutWitnessesSurvivesARestart(t *testing.T) {
	runInVirtualTime(t, servertest.Options{Regions: []string{"us-east", "eu-west"}}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE notes (body text) WITH (home_region = 'eu-west')")
		time.Sleep(15 * time.Second) // A new standby makes each checkpoint durable at once.
		servertest.Execute(t, connection, "INSERT INTO notes VALUES ('kept')")
		time.Sleep(2 * time.Second)
		wipeAndRestart(t, cluster, 4, 5, 6)
		time.Sleep(10 * time.Second)
		cluster.Kill(1, 2, 3)
		for _, node := range cluster.ListNodes("us-east") {
			disk := cluster.CopyDisk(node)
			testutil.RequireNoError(t, disk.RemoveAll(disk.PathJoin(servertest.DataDirectory, "witness")))
			cluster.ReplaceDisk(node, disk)
		}
		cluster.Restart(1, 2, 3)
		waitUntilJoined(t, cluster, 1, 2, 3)
		time.Sleep(10 * time.Second)
		requireOutput(t, cluster, 1, acceptPartial("eu-west"))
		expectTrue(t, cluster.Connect(4), "SELECT count(*) = 1 FROM notes")
	})
}

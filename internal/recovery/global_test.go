package recovery_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/server/servertest"
	"regionsql/internal/storage"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

const createPrices = `CREATE TABLE prices (id int PRIMARY KEY, price int) WITH (locality = 'global');
	INSERT INTO prices VALUES (1, 10); CREATE USER clerk PASSWORD 'till'`

func TestGlobalRecoveryAuthenticatesAfterALongOutage(t *testing.T) {
	runInVirtualTime(t, servertest.Options{NodesPerRegion: 2}, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(1), createPrices)
		requireOutput(t, cluster, 5, acceptLoss("global"), "has its quorum")
		cluster.Kill(cluster.ListNodes()...)
		time.Sleep(2 * time.Hour)
		cluster.Restart(5, 6)
		waitUntilJoined(t, cluster, 5, 6)
		for _, credentials := range [][3]string{{"root", "wrong", "28P01"}, {"clerk", "till", "58R01"}} {
			options := acceptLoss("global")
			options.User, options.Password = credentials[0], credentials[1]
			_, err := cluster.Recover(t.Context(), 5, options)
			testutil.ExpectError(t, err, credentials[2])
		}
		_, err := cluster.Recover(t.Context(), 5, acceptLoss("us-east"))
		testutil.ExpectError(t, err, "global log is unavailable")
		requireOutput(t, cluster, 5, servertest.RecoverOptions{Name: "global"}, "on node [56]", `\[1 2 3 4\]`,
			"Nothing was changed")
		_, err = cluster.TryConnect(t.Context(), 5)
		testutil.ExpectError(t, err, "58R01")

		requireOutput(t, cluster, 5, destroyOthers(cluster, 5), "Recovered")
		expectTrue(t, cluster.Connect(5), "UPDATE prices SET price = price + 1 RETURNING price = 11")
		wipeAndRestart(t, cluster, 1, 2, 3, 4)
		cluster.WaitUntilReady(1, 2, 3, 4)
		expectTrue(t, cluster.Connect(1), "SELECT price = 11 FROM prices")
	})
}

// The old majority commits more entries than the recovered cluster has, and then returns without a restart.
func TestS21OldNodesNeverReachTheRecoveredCluster(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		old := cluster.Connect(4)
		servertest.Execute(t, old, createPrices)
		cluster.Isolate(7, 8, 9)
		servertest.Execute(t, old, "INSERT INTO prices VALUES (2, 20)")
		time.Sleep(time.Minute)
		cluster.Kill(1, 2, 3)
		requireOutput(t, cluster, 9, destroyOthers(cluster, 9), `\[1 2 3 4 5 6\]`)
		servertest.Execute(t, cluster.Connect(7), "UPDATE prices SET price = 11")

		cluster.Network.Heal()
		cluster.Restart(1)
		time.Sleep(2 * time.Minute)
		expectExcluded(t, cluster, 1, 4, 5, 6)

		// Node 2 reaches only a node that is not in its topology, so only the refusal of its join can stop it.
		added := cluster.AddNode("eu-west")
		cluster.Isolate(2)
		cluster.Network.SetBlocked(servertest.GetHost(2), servertest.GetHost(added), false)
		cluster.Network.SetBlocked(servertest.GetHost(added), servertest.GetHost(2), false)
		cluster.Restart(2)
		time.Sleep(2 * time.Minute)
		expectExcluded(t, cluster, 2)

		cluster.Restart(7, 8, 9)
		cluster.WaitUntilReady(7, 8, 9)
		for _, node := range cluster.ListNodes("eu-west") {
			expectTrue(t, cluster.Connect(node), "SELECT array_agg(price) = '{11}' FROM prices")
		}
	})
}

// The rows of a read replica without synced entries, as after an upgrade or a snapshot, are ahead of its log position,
// by a different amount on each.
func TestS21RestartedReadReplicasEndWithTheSameRows(t *testing.T) {
	t.Parallel()
	// In about one cluster of ten, the two replicas take all their checkpoints one tick apart.
	const maxClusterCount = 10
	for count, hasRun := 0, false; !hasRun && !t.Failed(); count++ {
		if count == maxClusterCount {
			t.Fatalf("in %d clusters, node 9 has never had further rows than node 6 with the same checkpoint", count)
		}
		synctest.Test(t, func(t *testing.T) { hasRun = tryRestartingReadReplicas(t, servertest.Start(t, servertest.Options{})) })
	}
}

// tryRestartingReadReplicas returns false, before any fault, if cluster does not reach the state that the test needs.
func tryRestartingReadReplicas(t *testing.T, cluster *servertest.Cluster) bool {
	connection, survivors := cluster.Connect(1), []clusterid.NodeID{6, 9}
	servertest.Execute(t, connection, createPrices)
	// Node 9 saves its store once that has further rows than that of node 6, and the same checkpoint.
	// With different checkpoints, one would fetch a snapshot from the other after the restart.
	behind, ahead := cluster.GetServer(6).Placement().Host.Engine, cluster.GetServer(9).Placement().Host.Engine
	getState := func(engine *storage.Engine) storage.State {
		return pgerror.Must(engine.Group(clusterid.GlobalGroup).LoadState())
	}
	// Row n has committed by commitBounds[n-1].
	commitBounds := []hlc.Timestamp{0}
	const minRowCount, maxRowCount = 30, 100
	for id, isAhead := 2, false; id < minRowCount || !isAhead; id++ {
		if id == maxRowCount {
			return false
		}
		testutil.RequireNoError(t, behind.Flush())
		saved := getState(behind)
		servertest.Execute(t, connection, "INSERT INTO prices VALUES ($1, 0)", id)
		commitBounds = append(commitBounds, cluster.GetServer(1).Placement().Host.Clock.Now())
		after := getState(ahead)
		isAhead = after.FlushedThrough > saved.FlushedThrough && after.Index == saved.Index
	}
	savedCount, _ := slices.BinarySearch(commitBounds, getState(ahead).FlushedThrough)
	testutil.RequireNoError(t, ahead.Flush())
	cluster.Kill(cluster.ListNodes()...)
	for _, node := range survivors {
		disk := cluster.CopyDisk(node)
		testutil.RequireNoError(t, disk.RemoveAll(disk.PathJoin(servertest.DataDirectory, "witness")))
		cluster.ReplaceDisk(node, disk)
	}
	cluster.Restart(survivors...)
	waitUntilJoined(t, cluster, survivors...)
	requireOutput(t, cluster, 6, destroyOthers(cluster, survivors...), "the read replica on node")
	const query = "SELECT count(*) FROM prices"
	count := servertest.QueryValue[int](t, cluster.Connect(9), query)
	other, minimum := servertest.QueryValue[int](t, cluster.Connect(6), query), max(savedCount, 10)
	if count < minimum || other != count {
		t.Errorf("nodes 9 and 6 have %d and %d rows; expected the same number, at least %d", count, other, minimum)
	}
	return true
}

// The fence is lifted for a source that has failed since, and the other nodes are a quorum of the old log.
func TestS21VotersNeverResumeTheOldLog(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createPrices)
		now := cluster.GetServer(1).Placement().Host.Clock.Now()
		for version, clusterEpoch := range []hlc.Timestamp{0, now} {
			fence := &topology.GroupFence{Group: clusterid.GlobalGroup, Version: uint64(version), Time: now, ClusterEpoch: clusterEpoch}
			for _, node := range cluster.ListNodes() {
				cluster.GetServer(node).Placement().Registry.Merge(fence)
			}
			time.Sleep(10 * time.Second)
		}
		expectRefusal(t, connection, "SELECT * FROM prices", "58R01")
		requireOutput(t, cluster, 1, acceptLoss("global"), "Recovered")
		expectTrue(t, connection, "SELECT price = 10 FROM prices")
	})
}

// Nodes 8 and 9 can vote only once they have a checkpoint, for which the global log must close further timestamps.
func TestS21VoterWithAnOldCheckpointJoinsTheRecoveredGroup(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createPrices)
		cluster.Isolate(8, 9)
		for start := time.Now(); time.Since(start) < 10*time.Second; {
			servertest.Execute(t, connection, "UPDATE prices SET price = price + 1")
		}
		cluster.Kill(cluster.ListNodes("us-east", "us-west")...)
		cluster.Network.ResetConnections(servertest.GetHost(8))
		cluster.Network.ResetConnections(servertest.GetHost(9))
		cluster.Network.Heal()
		testutil.RequireNoError(t, cluster.GetServer(7).Placement().Host.Engine.Flush())
		requireOutput(t, cluster, 7, destroyOthers(cluster, 7), "Recovered")
	})
}

func TestS21RecoveryExcludesNoNodeThatHasAnsweredIt(t *testing.T) {
	runInVirtualTime(t, fiveRegions, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(1), createPrices)
		time.Sleep(time.Second)
		cluster.Kill(1, 2, 3)
		time.AfterFunc(8*time.Second, func() { cluster.Isolate(5) })
		_, err := cluster.Recover(t.Context(), 4, destroyOthers(cluster, 4, 5))
		testutil.ExpectError(t, err, "node 5 has stopped answering")
		cluster.Network.Heal()
		requireOutput(t, cluster, 4, destroyOthers(cluster, 4, 5), `: \[1 2 3\]`, "Recovered")
	})
}

func TestS21GlobalRecoveryNeedsTheNameOfEachUnreachableRegion(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, options := cluster.Connect(1), acceptPartial("global")
		servertest.Execute(t, connection, createPrices)
		cluster.Isolate(3)
		requireRefusal(t, cluster, 3, options, "add --destroyed us-east,us-west")
		options.DestroyedRegions = []string{"us-west"}
		requireRefusal(t, cluster, 3, options, "no node of us-east is reachable")
		options.DestroyedRegions = cluster.Regions
		requireRefusal(t, cluster, 3, options, "every node of eu-west is reachable")
		servertest.Execute(t, connection, "UPDATE prices SET price = 200")
		cluster.Network.Heal()
		cluster.WaitUntilReady(3)
		expectTrue(t, cluster.Connect(3), "SELECT price = 200 FROM prices")
	})
}

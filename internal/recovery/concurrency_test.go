package recovery_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

func startRecovery(t *testing.T, cluster *servertest.Cluster, node clusterid.NodeID, name string, acceptsPartial bool) <-chan error {
	result, options := make(chan error, 1), acceptLoss(name)
	if name == "global" {
		options = destroyOthers(cluster, node)
	}
	options.AcceptsPartialTransactions = acceptsPartial
	options.Timeout = 2 * time.Minute
	go func() {
		_, err := cluster.Recover(t.Context(), node, options)
		result <- err
	}()
	return result
}

// A commit that follows the first recovery to succeed must outlast the other.
func TestConcurrentRecoveriesLoseNothing(t *testing.T) {
	for name, lost := range map[string][]clusterid.NodeID{"eu-west": {5, 6}, "global": {3, 4, 5, 6}} {
		for _, delay := range []time.Duration{0, 1, 3, 100, 300, 600, 1500, 4000} {
			delay *= time.Millisecond
			t.Run(name+"/"+delay.String(), func(t *testing.T) {
				options := servertest.Options{NodesPerRegion: 2}
				runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
					connection := cluster.Connect(1)
					servertest.Execute(t, connection, createPrices+";"+createTransfers)
					table := map[string]string{"eu-west": "transfers", "global": "prices"}[name]
					servertest.Execute(t, connection, "INSERT INTO "+table+" VALUES (2)")
					time.Sleep(time.Second)
					cluster.Kill(lost...)
					if name != "global" {
						wipeAndRestart(t, cluster, lost...)
					}
					first := startRecovery(t, cluster, 1, name, false)
					time.Sleep(delay)
					second := startRecovery(t, cluster, 2, name, false)
					firstErr, insert := <-first, "INSERT INTO "+table+" VALUES (3)"
					if firstErr == nil {
						servertest.Execute(t, connection, "SET unavailable_timeout = '1min';"+insert)
					}
					secondErr := <-second
					if firstErr != nil && secondErr != nil {
						t.Fatal(errors.Join(firstErr, secondErr))
					} else if firstErr != nil {
						servertest.Execute(t, connection, insert)
					}
					requireOutput(t, cluster, 2, acceptLoss(name), "has its quorum")
					expectTrue(t, cluster.Connect(2), "SELECT count(*) = 2 FROM "+table+" WHERE id > 1")
				})
			})
		}
	}
}

func mergeGlobalFence(cluster *servertest.Cluster, fenceTime, clusterEpoch hlc.Timestamp, nodes ...clusterid.NodeID) {
	fence := topology.GroupFence{Group: clusterid.GlobalGroup, Version: uint64(fenceTime), Time: fenceTime, ClusterEpoch: clusterEpoch}
	if fence.IsLifted() {
		fence.Version++
	}
	for _, node := range nodes {
		cluster.GetServer(node).Placement().Registry.Merge(&fence)
	}
	time.Sleep(time.Second)
}

// The first attempt has lifted its fence only on node 1, and the second has fenced only the others. The second fence
// has the cluster epoch of the first if its attempt knew of that completion.
func TestS21InterruptedAttemptsExcludeNoSurvivor(t *testing.T) {
	t.Parallel()
	for _, knowsCompletion := range []bool{false, true} {
		t.Run(fmt.Sprintf("knowsCompletion=%t", knowsCompletion), func(t *testing.T) {
			runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
				connection := cluster.Connect(1)
				servertest.Execute(t, connection, createCounters)
				first := cluster.GetServer(1).Placement().Host.Clock.Now()
				mergeGlobalFence(cluster, first, 0, 1, 2, 3)
				mergeGlobalFence(cluster, first, first, 1)
				var secondClusterEpoch hlc.Timestamp
				if knowsCompletion {
					secondClusterEpoch = first
				}
				mergeGlobalFence(cluster, first.Add(time.Second), secondClusterEpoch, 2, 3)
				requireOutput(t, cluster, 1, acceptLoss("global"), `directories: \[\]`)
				expectTrue(t, connection, "SELECT count(*) = 3 FROM counters")
			})
		})
	}
}

func TestS21StepOfAnEarlierAttemptStartsNoLog(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		source := cluster.GetServer(1).Placement()
		first := source.Host.Clock.Now()
		mergeGlobalFence(cluster, first+1, 0, 1)
		testutil.ExpectError(t, source.Replication.StartGlobalLog(first), "has taken over")
	})
}

// Node 3 is cut off just before the fence. The operator's node, 2, and the replacement have never reached it.
func TestS20RecoveryOutlastsTheReadLeaseOfAnOldNode(t *testing.T) {
	options := servertest.Options{NodesPerRegion: 1, RoundTrip: 4 * time.Millisecond}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		old := cluster.Connect(3)
		servertest.Execute(t, old, "CREATE TABLE notes (id int) WITH (home_region = 'eu-west', read_replicas = 0)")
		setBlocked(cluster, []clusterid.NodeID{3}, []clusterid.NodeID{2, 4}, true)
		waitUntilJoined(t, cluster, cluster.StartNode("eu-west"))
		start := time.Now()
		requireOutput(t, cluster, 2, servertest.RecoverOptions{Name: "eu-west"}, "no copy", "Warning: .* only cut off")
		planDuration := time.Since(start)
		result := startRecovery(t, cluster, 2, "eu-west", true)
		time.Sleep(planDuration - 50*time.Millisecond)
		expectTrue(t, old, "SELECT count(*) = 0 FROM notes")
		cluster.Isolate(3)
		testutil.RequireNoError(t, <-result)
		servertest.Execute(t, cluster.Connect(4), "INSERT INTO notes VALUES (1)")
		expectRefusal(t, old, "SELECT count(*) FROM notes", "58R01")
	})
}

// The commit waits for the global log. The old leader, node 7, never hears of the fence.
func TestS20CommitThatWaitedForTheFenceDoesNotUseTheOldLeader(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection, gateway := cluster.Connect(9), cluster.GetServer(9).Placement()
		servertest.Execute(t, connection, createTransfers)
		group := findGroup(t, connection, "transfers")
		time.Sleep(5 * time.Second)
		servertest.Execute(t, connection, "SET unavailable_timeout = '20s'; BEGIN; INSERT INTO transfers VALUES (1)")
		cluster.Isolate(7, 8, 9)
		time.Sleep(4 * time.Second)
		time.AfterFunc(time.Second, func() {
			gateway.Registry.Merge(&topology.GroupFence{Group: group, Version: 1})
			cluster.Network.Heal()
		})
		expectRefusal(t, connection, "COMMIT", "58R01")
	})
}

func TestS20NodeKnowsOfAFenceAsSoonAsItHasTheRow(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, observer := cluster.Connect(1), cluster.GetServer(2).Placement()
		servertest.Execute(t, connection, createCounters)
		fence, result := topology.GroupFence{Group: findGroup(t, connection, "counters")}, make(chan error, 1)
		go func() {
			result <- cluster.GetServer(1).Placement().FenceGroups(t.Context(), []clusterid.GroupID{fence.Group})
		}()
		span := kvkey.PrefixSpan(fence.GetKey())
		for len(result) == 0 && len(pgerror.Must(observer.Host.ScanLatestGlobal(span))) == 0 {
			time.Sleep(10 * time.Microsecond)
		}
		if !observer.Registry.Get().IsFenced(fence.Group) {
			t.Error("the node can read the row of the fence, but its topology lacks the fence")
		}
		testutil.RequireNoError(t, <-result)
	})
}

package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
	"regionsql/internal/testutil"
)

func findOnlyKey(t *testing.T, store kv.Store, prefix []byte) []byte {
	t.Helper()
	scans := []kv.Scan{{Span: kv.PrefixSpan(prefix), Limit: 1}}
	testutil.RequireNoError(t, kv.RunTransaction(t.Context(), store.NewSession(), kv.TxnOptions{ReadOnly: true},
		func(txn kv.Txn) error { return txn.Scan(t.Context(), scans, kv.ReadOptions{}) }))
	return scans[0].Pairs[0].Key
}

// The requests stand for a gateway that failed after it had told only the lost group of its commit.
func TestS20GroupWithAQuorumKeepsACommitThatOnlyAFencedGroupHasApplied(t *testing.T) {
	checkCommitOfFencedGroupIsKept(t, "eu-west")
}

func TestS20OtherRegionKeepsADirectCommitThatOnlyAFencedGroupHasApplied(t *testing.T) {
	checkCommitOfFencedGroupIsKept(t, "us-west")
}

// checkCommitOfFencedGroupIsKept puts the participant that keeps its quorum in survivingRegion.
func checkCommitOfFencedGroupIsKept(t *testing.T, survivingRegion string) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		group := commitInOneGroup(t, cluster, survivingRegion)
		time.Sleep(time.Second)
		fenceGroup(t, cluster, group)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
		expectTrue(t, cluster.Connect(3), "SELECT count(*) = 0 FROM counters WHERE region = 'eu-west'",
			"SELECT count(*) = 0 FROM transfers")
	})
}

// commitInOneGroup deletes the counter of eu-west and the only transfer, and returns the counter's group. Only that
// learns the outcome.
func commitInOneGroup(t *testing.T, cluster *servertest.Cluster, survivingRegion string) kv.GroupID {
	t.Helper()
	connection, host := cluster.Connect(3), cluster.GetServer(3).Placement().Host
	servertest.Execute(t, connection, createTransfers+"; INSERT INTO transfers VALUES (1)")
	servertest.Execute(t, connection, "ALTER TABLE transfers SET (home_region = '"+survivingRegion+"')")
	groups := []kv.GroupID{findGroup(t, connection, "counters"), servertest.QueryValue[kv.GroupID](t, connection,
		"SELECT group_id FROM regionsql.ranges WHERE table_name = 'transfers'")}
	getHome := func(group kv.GroupID) kv.RegionID { return host.GetTopology().Groups[group].Partition.Home }
	_, layouts, err := ddl.NewRegionEditor(cluster.GetStore(3), new(schema.Cache), getHome(groups[1])).
		ListTables(t.Context())
	testutil.RequireNoError(t, err)
	txn := protocol.TxnID{Gateway: 3, Start: host.Clock.Now()}
	notice := protocol.Finish{Groups: groups[:1], Txn: txn, Attempt: 1}
	for i, group := range groups {
		key := findOnlyKey(t, cluster.GetStore(3), layouts[i].Primary().AppendPrefix(nil, getHome(group)))
		response, err := host.Router.CallLeader(t.Context(), &protocol.PrepareRequest{
			Group: group, Txn: txn, Attempt: 1, Mode: protocol.Parallel, Participants: groups,
			ValidThrough: txn.Start.Add(3 * time.Second),
			Writes:       []protocol.Write{{Key: key, Changed: kv.AllColumns}},
		})
		if err != nil || response.Status != protocol.OK {
			t.Fatalf("the deletion in group %d returned %+v and %v", group, response, err)
		}
		notice.CommitTimestamp = response.Timestamp
	}
	host.Router.SendFinish(notice)
	return groups[0]
}

func TestS14DropOfARegionWaitsUntilItsOutcomesAreLoggedElsewhere(t *testing.T) {
	options := servertest.Options{NodesPerRegion: 1, Regions: []string{"us-east", "us-west", "eu-west", "ap-south"}}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		connection, result := cluster.Connect(1), make(chan error, 1)
		commitInOneGroup(t, cluster, "us-west")
		cluster.Kill(2)
		go func() {
			_, err := connection.Exec(t.Context(), "SELECT regionsql.drop_region('eu-west')")
			result <- err
		}()
		time.Sleep(30 * time.Second)
		cluster.Restart(2)
		cluster.WaitUntilReady(2)
		testutil.RequireNoError(t, <-result)
		expectTrue(t, connection, "SELECT count(*) = 0 FROM transfers")
	})
}

// The global group outlasts the loss of two of these regions.
var fiveRegions = servertest.Options{
	NodesPerRegion: 1, Regions: []string{"us-east", "us-west", "eu-west", "ap-south", "sa-east"},
}

func TestS20RecoveriesOfTwoRegionsKeepADirectCommitThatOneCopyHasApplied(t *testing.T) {
	for _, regions := range [][]string{{"eu-west", "us-west"}, {"us-west", "eu-west"}} {
		t.Run(regions[0], func(t *testing.T) {
			runInVirtualTime(t, fiveRegions, func(t *testing.T, cluster *servertest.Cluster) {
				commitInOneGroup(t, cluster, "us-west")
				time.Sleep(time.Second)
				wipeAndRestart(t, cluster, 2, 3)
				for _, region := range regions {
					requireOutput(t, cluster, 1, acceptLoss(region), "Recovered")
				}
				expectTrue(t, cluster.Connect(1), "SELECT count(*) = 0 FROM counters WHERE region = 'eu-west'",
					"SELECT count(*) = 0 FROM transfers")
			})
		})
	}
}

func TestS20RegionThatMissedARecoveryKeepsADirectCommit(t *testing.T) {
	runInVirtualTime(t, fiveRegions, func(t *testing.T, cluster *servertest.Cluster) {
		commitInOneGroup(t, cluster, "us-west")
		time.Sleep(time.Second)
		cluster.Kill(2)
		wipeAndRestart(t, cluster, 3)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
		cluster.Restart(2)
		cluster.WaitUntilReady(2)
		expectTrue(t, cluster.Connect(2), "SELECT count(*) = 0 FROM counters WHERE region = 'eu-west'",
			"SELECT count(*) = 0 FROM transfers")
	})
}

func TestS21GlobalRecoveryDefersTheCheckOfRowsWithAPendingDirectCommit(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		commitInOneGroup(t, cluster, "us-west")
		time.Sleep(time.Second)
		cluster.Kill(1, 3)
		requireOutput(t, cluster, 2, acceptLoss("global"), "Recovered", "The check is deferred")
		wipeAndRestart(t, cluster, 1, 3)
		requireOutput(t, cluster, 2, acceptLoss("eu-west"), "Recovered")
		requireOutput(t, cluster, 2, acceptLoss("us-east"), "Recovered")
		expectTrue(t, cluster.Connect(2), "SELECT count(*) = 0 FROM transfers")
		servertest.Execute(t, cluster.Connect(2), "ALTER TABLE transfers ADD amount int")
	})
}

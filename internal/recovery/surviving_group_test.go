package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
	"regionsql/internal/testutil"
)

func findOnlyKey(t *testing.T, store kv.Store, prefix []byte) []byte {
	t.Helper()
	scans := []kv.Scan{{Span: kvkey.PrefixSpan(prefix), Limit: 1}}
	testutil.RequireNoError(t, kv.RunTransaction(t.Context(), store.NewSession(), kv.TxnOptions{ReadOnly: true},
		func(txn kv.Txn) error { return txn.Scan(t.Context(), scans, kv.ReadOptions{}) }))
	return scans[0].Pairs[0].Key
}

// The requests stand for a gateway that failed after it had told only the lost group of its commit.
func TestS20GroupWithAQuorumKeepsACommitThatOnlyAFencedGroupHasApplied(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		group := commitInOneGroup(t, cluster)
		time.Sleep(time.Second)
		fenceGroup(t, cluster, group)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
		expectTrue(t, cluster.Connect(3), "SELECT count(*) = 0 FROM counters WHERE region = 'eu-west'",
			"SELECT count(*) = 0 FROM transfers")
	})
}

// commitInOneGroup deletes the counter of eu-west and the only transfer, and returns the counter's group. Only that
// learns the outcome.
func commitInOneGroup(t *testing.T, cluster *servertest.Cluster) clusterid.GroupID {
	t.Helper()
	connection, host := cluster.Connect(3), cluster.GetServer(3).Placement().Host
	servertest.Execute(t, connection, createTransfers+"; INSERT INTO transfers VALUES (1)")
	groups := []clusterid.GroupID{findGroup(t, connection, "counters"), servertest.QueryValue[clusterid.GroupID](t, connection,
		"SELECT group_id FROM regionsql.ranges WHERE table_name = 'transfers'")}
	getHome := func(group clusterid.GroupID) clusterid.RegionID {
		return host.GetTopology().Groups[group].Partition.Home
	}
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
			Writes:       []protocol.Write{{Key: key, Changed: kvrow.AllColumns}},
		})
		if err != nil || response.Status != protocol.OK {
			t.Fatalf("the deletion in group %d returned %+v and %v", group, response, err)
		}
		notice.CommitTimestamp = response.Timestamp
	}
	host.Router.SendFinish(notice)
	return groups[0]
}

// The global group outlasts the loss of two of these regions.
var fiveRegions = servertest.Options{
	NodesPerRegion: 1, Regions: []string{"us-east", "us-west", "eu-west", "ap-south", "sa-east"},
}

package recovery_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/kvrow"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/testutil"
)

// The tables of manualGateway. They are in different groups of eu-west.
const (
	lostTable = iota
	survivingTable
)

const (
	expectNoRow    = "SELECT NOT EXISTS (TABLE first UNION ALL TABLE surviving)"
	expectAllRows  = "SELECT count(*) = 2 FROM (TABLE first UNION ALL TABLE surviving) AS rows"
	prepareTimeout = 4 * time.Second
)

// manualGateway sends the requests of one attempt, which deletes the only row of each table that it prepares.
type manualGateway struct {
	t       *testing.T
	cluster *servertest.Cluster
	txn     protocol.TxnID
	groups  []clusterid.GroupID
	keys    [][]byte
	// commitTimestamp is the highest prepare timestamp.
	commitTimestamp hlc.Timestamp
}

func newManualGateway(t *testing.T, cluster *servertest.Cluster) *manualGateway {
	t.Helper()
	g, connection, host := &manualGateway{t: t, cluster: cluster}, cluster.Connect(1), cluster.GetServer(1).Placement().Host
	servertest.Execute(t, connection, `CREATE TABLE first (id int PRIMARY KEY) WITH (home_region = 'eu-west');
		CREATE TABLE surviving (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 3)`)
	for _, name := range []string{"first", "surviving"} {
		servertest.Execute(t, connection, "INSERT INTO "+name+" VALUES (1)")
		g.addTable(connection, name)
	}
	time.Sleep(5 * time.Second)
	g.txn = protocol.TxnID{Gateway: 1, Start: host.Clock.Now()}
	return g
}

// addTable takes a table with one row.
func (g *manualGateway) addTable(connection *pgx.Conn, name string) {
	g.t.Helper()
	group := servertest.QueryValue[clusterid.GroupID](g.t, connection, "SELECT group_id FROM regionsql.ranges WHERE table_name = $1", name)
	store, home := g.cluster.GetStore(1), g.cluster.GetServer(1).Placement().Host.GetTopology().Groups[group].Partition.Home
	_, layouts, err := ddl.NewRegionEditor(store, new(schema.Cache), home).ListTables(g.t.Context())
	testutil.RequireNoError(g.t, err)
	layout := layouts[slices.IndexFunc(layouts, func(layout *table.Layout) bool { return layout.Table.Name == name })]
	g.groups, g.keys = append(g.groups, group), append(g.keys, findOnlyKey(g.t, store, layout.Primary().AppendPrefix(nil, home)))
}

// prepareDeletion completes request for the row of table, and sends it.
func (g *manualGateway) prepareDeletion(table int, request protocol.PrepareRequest) {
	g.t.Helper()
	request.Group, request.Txn, request.Attempt = g.groups[table], g.txn, 1
	request.ValidThrough = g.txn.Start.Add(prepareTimeout)
	request.Writes = []protocol.Write{{Key: g.keys[table], Changed: kvrow.AllColumns}}
	response, err := g.cluster.GetServer(1).Placement().Host.Router.CallLeader(g.t.Context(), &request)
	if err != nil || response.Status != protocol.OK {
		g.t.Fatalf("the deletion in group %d returned %+v and %v", request.Group, response, err)
	}
	g.commitTimestamp = max(g.commitTimestamp, response.Timestamp)
}

// prepareParallel prepares tables for an attempt of lostTable and survivingTable.
func (g *manualGateway) prepareParallel(tables ...int) {
	g.t.Helper()
	participants := []clusterid.GroupID{g.groups[lostTable], g.groups[survivingTable]}
	for _, table := range tables {
		g.prepareDeletion(table, protocol.PrepareRequest{Mode: protocol.Parallel, Participants: participants})
	}
}

// sendNotice delivers the gateway's commit to node 3, the only voter of survivingTable.
func (g *manualGateway) sendNotice() {
	g.cluster.GetServer(3).Placement().Host.Router.SendFinish(protocol.Finish{
		Groups: g.groups[survivingTable:], Txn: g.txn, Attempt: 1, CommitTimestamp: g.commitTimestamp,
	})
}

// sendDependencyRequest is sendNotice for a commit with assignments.
func (g *manualGateway) sendDependencyRequest() {
	ctx, cancel := context.WithTimeout(g.t.Context(), time.Second)
	defer cancel()
	// A refused request is repeated until the timeout.
	_, _ = g.cluster.GetServer(3).Placement().Host.Router.CallLeader(ctx, &protocol.DependencyRequest{
		Group: g.groups[survivingTable], Txn: g.txn, Attempt: 1, CommitTimestamp: g.commitTimestamp,
	})
}

// The gateway may acknowledge such an attempt at any later time.
func TestS20RecoveryCommitsAnAttemptThatEveryParticipantHasPrepared(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*manualGateway)
		expected string
	}{
		"parallel":          {func(g *manualGateway) { g.prepareParallel(lostTable, survivingTable) }, expectNoRow},
		"whole region":      {func(g *manualGateway) { g.prepareParallel(lostTable, survivingTable) }, expectNoRow},
		"source lacks it":   {func(g *manualGateway) { g.prepareParallel(survivingTable) }, expectAllRows},
		"survivor lacks it": {func(g *manualGateway) { g.prepareParallel(lostTable) }, expectAllRows},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
				gateway := newManualGateway(t, cluster)
				test.prepare(gateway)
				time.Sleep(time.Second)
				if name == "whole region" {
					wipeAndRestart(t, cluster, 3)
				} else {
					fenceGroup(t, cluster, gateway.groups[lostTable])
				}
				requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
				expectTrue(t, cluster.Connect(1), test.expected)
			})
		})
	}
}

// The prepare that is not sent stands for one that the gateway has seen logged, and that the copy of its group lacks.
func TestS20SurvivorIgnoresACommitThatARecoveryMayHaveAborted(t *testing.T) {
	prepareSurvivor := func(g *manualGateway) { g.prepareParallel(survivingTable) }
	for name, test := range map[string]struct {
		prepare, commit func(*manualGateway)
		isIsolated      bool
	}{
		"notice":             {prepareSurvivor, (*manualGateway).sendNotice, false},
		"dependency request": {prepareSurvivor, (*manualGateway).sendDependencyRequest, false},
		"unknown fence":      {prepareSurvivor, (*manualGateway).sendNotice, true},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
				gateway := newManualGateway(t, cluster)
				test.prepare(gateway)
				if test.isIsolated {
					cluster.Isolate(3)
				}
				fenceGroup(t, cluster, gateway.groups[lostTable])
				time.Sleep(2 * prepareTimeout)
				test.commit(gateway)
				cluster.Network.Heal()
				time.Sleep(5 * time.Second)
				requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
				expectTrue(t, cluster.Connect(1), expectAllRows)
			})
		})
	}
}

// The survivor's query has the answer of lostTable, and waits for a third participant while that group is fenced. By
// the time of the last answer, a recovery whose source lacks the prepare may have aborted the attempt.
func TestS20SurvivorIgnoresAnAnswerFromBeforeAFence(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		gateway, connection := newManualGateway(t, cluster), cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE third (id int) WITH (home_region = 'us-west')")
		servertest.Execute(t, connection, "INSERT INTO third VALUES (1)")
		gateway.addTable(connection, "third")
		time.Sleep(5 * time.Second)
		gateway.txn.Start = cluster.GetServer(1).Placement().Host.Clock.Now()
		for table := range gateway.groups {
			gateway.prepareDeletion(table, protocol.PrepareRequest{Mode: protocol.Parallel, Participants: gateway.groups})
		}
		cluster.Kill(2)
		time.Sleep(prepareTimeout + time.Second)
		fenceGroup(t, cluster, gateway.groups[lostTable])
		cluster.Restart(2)
		time.Sleep(protocol.OutcomeQueryTimeout)
		summaries := cluster.GetServer(3).Placement().Host.SummarizeAttempts(gateway.groups[survivingTable])
		if summary := summaries[regional.AttemptID{Txn: gateway.txn, Attempt: 1}]; summary.PreparedAt == 0 || summary.CommittedAt != 0 {
			t.Errorf("the survivor has %+v, expected an undecided attempt", summary)
		}
	})
}

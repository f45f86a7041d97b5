package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

// The two tables are in different groups of eu-west.
const createTransfers = createCounters + `;
	CREATE TABLE transfers (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 3)`

const updateCounter = "UPDATE counters SET value = value + 1 WHERE region = 'eu-west'"

func findGroup(t *testing.T, connection *pgx.Conn, table string) clusterid.GroupID {
	t.Helper()
	return servertest.QueryValue[clusterid.GroupID](t, connection,
		"SELECT group_id FROM regionsql.ranges WHERE table_name = $1 AND home_region = 'eu-west'", table)
}

func fenceGroup(t *testing.T, cluster *servertest.Cluster, group clusterid.GroupID) {
	t.Helper()
	testutil.RequireNoError(t, cluster.GetServer(1).Placement().FenceGroups(t.Context(), []clusterid.GroupID{group}))
}

// stopExport makes the nodes of the other regions ignore the further entries of group, which is in eu-west.
func stopExport(cluster *servertest.Cluster, group clusterid.GroupID) {
	for _, node := range cluster.ListNodes() {
		if !slices.Contains(cluster.ListNodes("eu-west"), node) {
			cluster.GetServer(node).Placement().Registry.Merge(&topology.GroupFence{Group: group, Version: 1})
		}
	}
	time.Sleep(100 * time.Millisecond)
}

func TestS20LocalCommitAboveTheRecoveryTimestampIsDiscardedAndGlobalCommitIsKept(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		remote, local := cluster.Connect(1), cluster.Connect(3)
		servertest.Execute(t, remote, createTransfers)
		group := findGroup(t, remote, "counters")
		servertest.Execute(t, local, updateCounter+"; INSERT INTO transfers VALUES (1)")
		servertest.Execute(t, remote, `BEGIN; UPDATE counters SET value = value - 100 WHERE region = 'us-east';
			UPDATE counters SET value = value + 100 WHERE region = 'eu-west'`)
		time.Sleep(300 * time.Millisecond)
		// The export stops between the commit record and its timestamp.
		time.AfterFunc(120*time.Millisecond, func() { stopExport(cluster, group) })
		servertest.Execute(t, remote, "COMMIT")
		servertest.Execute(t, local, updateCounter+"; INSERT INTO transfers VALUES (2)")
		servertest.Execute(t, local, "INSERT INTO transfers VALUES (3)")
		time.Sleep(70 * time.Second) // Each store is flushed once a minute.
		wipeAndRestart(t, cluster, 3)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "keeps its local commits through")
		expectTrue(t, remote, "SELECT array_agg(id) = '{1}' FROM transfers",
			"SELECT array_agg(value ORDER BY region) = '{101,-100,0}' FROM counters")
	})
}

func TestS20CommitThatWaitedOutAFenceFailsAndStoresNothing(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection, writer := cluster.Connect(1), cluster.Connect(9)
		servertest.Execute(t, connection, createCounters+"; CREATE TABLE notices (id int) WITH (locality = 'global')")
		group := findGroup(t, connection, "counters")
		servertest.Execute(t, writer, "SET unavailable_timeout = '20s'; BEGIN; INSERT INTO notices VALUES (1);"+updateCounter)
		cluster.Isolate(7, 8, 9)
		time.Sleep(3 * time.Second)
		outcome := make(chan error, 1)
		go func() {
			_, err := writer.Exec(t.Context(), "COMMIT")
			outcome <- err
		}()
		fenceGroup(t, cluster, group)
		setBlocked(cluster, []clusterid.NodeID{9}, cluster.ListNodes("us-east", "us-west"), false)
		testutil.ExpectError(t, <-outcome, "58R01")
		expectTrue(t, connection, "SELECT count(*) = 0 FROM notices")
	})
}

// The request stands for that of a gateway which has not heard of the fence.
func TestS20GlobalLogRefusesAPrepareOfAFencedGroup(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, host := cluster.Connect(1), cluster.GetServer(3).Placement().Host
		servertest.Execute(t, connection, createTransfers)
		fenced, surviving := findGroup(t, connection, "counters"), findGroup(t, connection, "transfers")
		fenceGroup(t, cluster, fenced)
		for group, expected := range map[clusterid.GroupID]protocol.Status{fenced: protocol.Expired, surviving: protocol.OK} {
			response, err := host.Router.CallLeader(t.Context(), &protocol.CommitRequest{
				Txn: protocol.TxnID{Gateway: 3, Start: host.Clock.Now()}, OldestPrepare: host.Clock.Now(),
				Participants: []protocol.Participant{{Group: group, Attempt: 1}},
			})
			if err != nil || response.Status != expected {
				t.Errorf("a commit in group %d returned %+v and %v, expected %v", group, response, err, expected)
			}
		}
	})
}

func TestS20ParticipantsAgreeOnACommitWithoutTheFencedGroup(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, host := cluster.Connect(3), cluster.GetServer(3).Placement().Host
		servertest.Execute(t, connection, createTransfers)
		fenced, surviving := findGroup(t, connection, "counters"), findGroup(t, connection, "transfers")
		servertest.Execute(t, connection, updateCounter+"; INSERT INTO transfers VALUES (1)")
		fenceGroup(t, cluster, fenced)
		summaries := host.SummarizeAttempts(surviving)
		if len(summaries) != 1 {
			t.Fatalf("the surviving group remembers the attempts %v, expected one", summaries)
		}
		for id, summary := range summaries {
			query := protocol.QueryRequest{Txn: id.Txn, Attempt: id.Attempt}
			committedAt, _ := host.QueryRound(t.Context(), query, []clusterid.GroupID{fenced, surviving})
			if committedAt != summary.CommittedAt {
				t.Errorf("the query found the commit timestamp %d, expected %d", committedAt, summary.CommittedAt)
			}
		}
	})
}

// Otherwise commit records and outcomes would accumulate without limit.
func TestRecoveredGroupStopsHoldingBackItsWatermark(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, host := cluster.Connect(1), cluster.GetServer(1).Placement().Host
		servertest.Execute(t, connection, createCounters)
		group := findGroup(t, connection, "counters")
		wipeAndRestart(t, cluster, 3)
		afterLoss := host.Clock.Now()
		requireOutput(t, cluster, 1, acceptLoss("eu-west"))
		time.Sleep(protocol.RecordRetention)
		if _, mayBeDropped := host.FindCommitRecord(protocol.TxnID{}, group, afterLoss); !mayBeDropped {
			t.Errorf("the global log still keeps the records of group %d", group)
		}
	})
}

func TestS20RecoveryCanBeRepeatedAfterAnInterruptionAtAnyTime(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createTransfers+"; INSERT INTO transfers SELECT generate_series(1, 3000)")
		time.Sleep(time.Second)
		wipeAndRestart(t, cluster, 3)
		// Once the groups are fenced, a run no longer waits for their election.
		options := acceptLoss("eu-west")
		for options.Timeout = 10 * time.Second; ; options.Timeout += 70 * time.Millisecond {
			_, err := cluster.Recover(t.Context(), 1+clusterid.NodeID(options.Timeout%3), options)
			if err == nil {
				break
			}
			if options.Timeout == 10*time.Second {
				options.Timeout = protocol.ReadLeaseDuration
			} else if options.Timeout > 20*time.Second {
				t.Fatal(err)
			}
		}
		expectTrue(t, connection, "SELECT count(*) = 3000 FROM transfers")
		groups := servertest.QueryValue[[]int](t, connection,
			"SELECT array_agg(DISTINCT group_id) FROM regionsql.replicas WHERE home_region = 'eu-west'")
		if len(groups) != 2 || groups[0] <= 7 {
			t.Errorf("the region has the groups %v; expected two, after 6 and 7 of an interrupted run", groups)
		}
	})
}

// The old leader, node 7, has not heard of the fence, and still has a lease.
func TestS20FencedGroupGetsNoRequestThroughAnInformedGateway(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(9)
		servertest.Execute(t, connection, createCounters)
		group, informed := findGroup(t, connection, "counters"), cluster.GetServer(9).Placement()
		time.Sleep(5 * time.Second)
		key := kvkey.AppendIndexPrefix(nil, informed.Host.GetTopology().Groups[group].Partition, 1, 1)
		routedBefore := informed.Host.Router.RouteKey(key)
		informed.Registry.Merge(&topology.GroupFence{Group: group, Version: 1})
		// The refusal alone does not show this, since the query may be sent to this node's own fenced replica.
		if routedAfter := informed.Host.Router.RouteKey(key); routedBefore != group || routedAfter != 0 {
			t.Errorf("the key routes to group %d before the fence and to %d after it, expected %d and 0", routedBefore, routedAfter, group)
		}
		expectRefusal(t, connection, "SELECT value FROM counters WHERE region = 'eu-west'", "58R01")

		fencedIndex := informed.Host.DescribeRows()[group].AppliedIndex
		servertest.Execute(t, cluster.Connect(7), updateCounter)
		time.Sleep(time.Second)
		if index := informed.Host.DescribeRows()[group].AppliedIndex; index != fencedIndex {
			t.Errorf("the fenced replica advanced from index %d to %d", fencedIndex, index)
		}
	})
}

package recovery_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/kv"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const (
	createLedger = `CREATE TABLE debits (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 1);
		CREATE TABLE credits (id int PRIMARY KEY, body text) WITH (home_region = 'eu-west', read_replicas = 2);
		CREATE TABLE east (id int); CREATE TABLE prices (id int) WITH (locality = 'global')`
	insertEntry = "WITH debit AS (INSERT INTO debits VALUES ($1)) INSERT INTO credits VALUES ($1)"
	// insertBulkCredits exceeds the memory of a transaction in smallTransactions.
	insertBulkCredits = "INSERT INTO credits SELECT id, repeat('x', 1000) FROM generate_series(1000, 1200) id"
)

var twoRegions = []string{"us-east", "eu-west"}

var smallTransactions = servertest.Options{Regions: twoRegions, Configure: func(_ kv.NodeID, config *server.Config) {
	config.TransactionMemoryBytes = 64 << 10
}}

// listLedgerNodes returns column, of regionsql.ranges, for table.
func listLedgerNodes(t *testing.T, connection *pgx.Conn, table, column string) []kv.NodeID {
	t.Helper()
	return servertest.QueryValue[[]kv.NodeID](t, connection,
		"SELECT "+column+" FROM regionsql.ranges WHERE table_name = $1", table)
}

// startLedger commits entry 0, and returns a connection to eu-west and the only read replica of debits.
func startLedger(t *testing.T, cluster *servertest.Cluster) (*pgx.Conn, kv.NodeID) {
	t.Helper()
	connection := cluster.Connect(cluster.ListNodes("eu-west")[0])
	servertest.Execute(t, connection, createLedger)
	servertest.Execute(t, connection, insertEntry, 0)
	time.Sleep(6 * time.Second)
	return connection, listLedgerNodes(t, connection, "debits", "read_replicas")[0]
}

// wipeAndReconnect loses the disks of lost before the isolated laggingNode can catch up.
func wipeAndReconnect(t *testing.T, cluster *servertest.Cluster, laggingNode kv.NodeID, lost ...kv.NodeID) {
	t.Helper()
	cluster.Kill(lost...)
	cluster.Network.ResetConnections(servertest.GetHost(laggingNode))
	cluster.Network.Heal()
	wipeAndRestart(t, cluster, lost...)
	time.Sleep(30 * time.Second)
}

func expectLedgerEntries(t *testing.T, cluster *servertest.Cluster, expected string) {
	t.Helper()
	expectTrue(t, cluster.Connect(1), "SELECT array_agg(id ORDER BY id) = '"+expected+"' FROM debits",
		"SELECT array_agg(id ORDER BY id) = '"+expected+"' FROM credits")
}

func stopCleanly(t *testing.T, cluster *servertest.Cluster, node kv.NodeID) {
	cluster.GetServer(node).Drain(t.Context())
	cluster.GetServer(node).RecordStop()
	cluster.Kill(node)
}

// recoverWithStoppedNode loses eu-west before stoppedNode can catch up.
func recoverWithStoppedNode(t *testing.T, cluster *servertest.Cluster, stoppedNode kv.NodeID) {
	t.Helper()
	cluster.Kill(4, 5, 6)
	cluster.Restart(stoppedNode)
	wipeAndRestart(t, cluster, 4, 5, 6)
	requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
}

func TestS20RollbackReachesAReadReplicaThatStoppedCleanly(t *testing.T) {
	runInVirtualTime(t, servertest.Options{Regions: twoRegions}, func(t *testing.T, cluster *servertest.Cluster) {
		connection, stoppedNode := startLedger(t, cluster)
		servertest.Execute(t, connection, insertEntry, 1)
		time.Sleep(1500 * time.Millisecond)
		stopCleanly(t, cluster, stoppedNode)
		servertest.Execute(t, connection, insertEntry, 2)
		time.Sleep(7 * time.Second)
		recoverWithStoppedNode(t, cluster, stoppedNode)
		expectLedgerEntries(t, cluster, "{0,1}")
	})
}

// The restart forgets the closed timestamp of debits, whose last write precedes the versions that credits retains.
func TestS20RollbackRemovesABulkCommitThatAStoppedIdleReplicaLacks(t *testing.T) {
	runInVirtualTime(t, smallTransactions, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(4)
		servertest.Execute(t, connection, `
			CREATE TABLE earlier (id int) WITH (home_region = 'eu-west', read_replicas = 3);
			CREATE TABLE debits (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 1);
			CREATE TABLE credits (id int PRIMARY KEY, body text) WITH (home_region = 'eu-west', read_replicas = 1)`)
		servertest.Execute(t, connection, insertEntry, 0)
		servertest.Execute(t, connection, "SELECT regionsql.move_range('credits', 0)")
		time.Sleep(15 * time.Second)
		stoppedNode := listLedgerNodes(t, connection, "debits", "read_replicas")[0]
		if nodes := listLedgerNodes(t, connection, "credits", "read_replicas"); slices.Contains(nodes, stoppedNode) {
			t.Fatalf("the read replicas %v of credits include that of debits, %d", nodes, stoppedNode)
		}
		stopCleanly(t, cluster, stoppedNode)
		time.Sleep(2 * time.Second)
		servertest.Execute(t, connection, "INSERT INTO earlier VALUES (1)")
		servertest.Execute(t, connection, insertBulkCredits+"; INSERT INTO debits VALUES (1)")
		servertest.Execute(t, connection, strings.ReplaceAll(insertBulkCredits, "(1000, 1200)", "(2000, 2200)")+
			"; INSERT INTO debits VALUES (2)")
		time.Sleep(7 * time.Second)
		recoverWithStoppedNode(t, cluster, stoppedNode)
		expectLedgerEntries(t, cluster, "{0}")
		expectTrue(t, cluster.Connect(1), "SELECT count(*) = 1 FROM earlier")
	})
}

func TestS20RestartedReadReplicaRetainsVersionsForAStoppedSibling(t *testing.T) {
	runInVirtualTime(t, servertest.Options{Regions: twoRegions}, func(t *testing.T, cluster *servertest.Cluster) {
		connection, stoppedNode := startLedger(t, cluster)
		stopCleanly(t, cluster, stoppedNode)
		servertest.Execute(t, connection, insertEntry, 1)
		time.Sleep(time.Second)
		for _, node := range listLedgerNodes(t, connection, "credits", "read_replicas") {
			if node != stoppedNode {
				stopCleanly(t, cluster, node)
				cluster.Restart(node)
			}
		}
		time.Sleep(20 * time.Second)
		recoverWithStoppedNode(t, cluster, stoppedNode)
		expectLedgerEntries(t, cluster, "{0}")
	})
}

func TestS20RollbackReachesAReadReplicaThatCrashed(t *testing.T) {
	for _, entryCount := range []int{8, 10, 12} {
		t.Run(fmt.Sprint(entryCount, " entries before the crash"), func(t *testing.T) {
			runInVirtualTime(t, servertest.Options{Regions: twoRegions}, func(t *testing.T, cluster *servertest.Cluster) {
				connection, crashedNode := startLedger(t, cluster)
				stopCleanly(t, cluster, crashedNode) // This saves a first state of the replica.
				cluster.Restart(crashedNode)
				waitUntilJoined(t, cluster, crashedNode)
				for id := 1; id <= entryCount+7; id++ {
					servertest.Execute(t, connection, insertEntry, id)
					time.Sleep(time.Second)
					if id == entryCount {
						cluster.Kill(crashedNode)
					}
				}
				recoverWithStoppedNode(t, cluster, crashedNode)
				expectTrue(t, cluster.Connect(1),
					"SELECT (SELECT array_agg(id ORDER BY id) FROM debits) = array_agg(id ORDER BY id) FROM credits",
					fmt.Sprintf("SELECT max(id) >= %d FROM debits", entryCount-6))
			})
		})
	}
}

func TestS20RollbackUndoesABulkCommitOnlyIfItWroteNoSurvivor(t *testing.T) {
	const insertFirstEntry = "INSERT INTO debits VALUES (1); INSERT INTO credits VALUES (1)"
	for name, test := range map[string]struct {
		statements   []string
		isRolledBack bool
	}{
		"after a partial commit": {[]string{insertFirstEntry, insertBulkCredits}, true},
		"partial itself":         {[]string{insertBulkCredits + "; INSERT INTO debits VALUES (1)"}, true},
		"with another region":    {[]string{insertFirstEntry, insertBulkCredits + "; INSERT INTO east VALUES (1)"}, false},
		"with a global table":    {[]string{insertFirstEntry, insertBulkCredits + "; INSERT INTO prices VALUES (1)"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, smallTransactions, func(t *testing.T, cluster *servertest.Cluster) {
				connection, laggingNode := startLedger(t, cluster)
				cluster.Isolate(laggingNode)
				time.Sleep(4 * time.Second)
				for _, statement := range test.statements {
					servertest.Execute(t, connection, statement)
				}
				time.Sleep(5 * time.Second)
				wipeAndReconnect(t, cluster, laggingNode, 4, 5, 6)
				requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
				if test.isRolledBack {
					expectLedgerEntries(t, cluster, "{0}")
				} else {
					expectTrue(t, cluster.Connect(1), "SELECT count(*) = 201 FROM credits WHERE id >= 1000")
				}
			})
		})
	}
}

func TestS20RollbackReadsAReadReplicaIfTheVoterLacksTheVersions(t *testing.T) {
	for name, isShared := range map[string]bool{"local commits": false, "later shared commit": true} {
		t.Run(name, func(t *testing.T) {
			options := servertest.Options{Regions: twoRegions, NodesPerRegion: 6}
			runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
				connection, laggingNode := startLedger(t, cluster)
				servertest.Execute(t, connection, "SELECT regionsql.move_range('credits', 0)") // It gets other voters.
				time.Sleep(20 * time.Second)
				lost := listLedgerNodes(t, connection, "debits", "voters")
				creditVoters := listLedgerNodes(t, connection, "credits", "voters")
				survivor := slices.IndexFunc(creditVoters, func(id kv.NodeID) bool { return !slices.Contains(lost, id) })
				lost = append(lost, slices.Delete(creditVoters, survivor, survivor+1)...)
				cluster.Isolate(laggingNode)
				time.Sleep(4 * time.Second)
				servertest.Execute(t, connection, insertEntry, 1)
				time.Sleep(7 * time.Second)
				cluster.Isolate(listLedgerNodes(t, connection, "credits", "read_replicas")...)
				time.Sleep(time.Second)
				if isShared {
					servertest.Execute(t, connection, "INSERT INTO credits VALUES (2); INSERT INTO east VALUES (2)")
					time.Sleep(time.Second)
				}
				for _, node := range cluster.ListNodes("us-east") {
					cluster.Network.ResetConnections(servertest.GetHost(node))
				}
				wipeAndReconnect(t, cluster, laggingNode, slices.Compact(slices.Sorted(slices.Values(lost)))...)
				if isShared {
					requireOutput(t, cluster, 1, acceptLoss("eu-west"), "credits +the voter", "only in part: 1")
					expectTrue(t, cluster.Connect(1), "SELECT count(*) = 1 FROM credits JOIN east USING (id)")
				} else {
					requireOutput(t, cluster, 1, acceptLoss("eu-west"), "credits +the read replica")
					expectLedgerEntries(t, cluster, "{0}")
				}
			})
		})
	}
}

// Entry 1 is acknowledged, and lost, while the clocks of eu-west are ahead of the client's.
func TestS20PrintedTimestampPrecedesTheAcknowledgementOfALostCommit(t *testing.T) {
	options := servertest.Options{Regions: twoRegions, MaxClockOffset: 500 * time.Millisecond}
	options.Configure = func(_ kv.NodeID, config *server.Config) {
		if config.Region == "eu-west" {
			config.Clock.SetSkew(400 * time.Millisecond)
		}
	}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		connection, laggingNode := startLedger(t, cluster)
		cluster.Isolate(laggingNode)
		servertest.Execute(t, connection, insertEntry, 1)
		acknowledgedAt := time.Now()
		time.Sleep(5 * time.Second)
		wipeAndReconnect(t, cluster, laggingNode, 4, 5, 6)
		output, err := cluster.Recover(t.Context(), 1, acceptLoss("eu-west"))
		testutil.RequireNoError(t, err)
		expectLedgerEntries(t, cluster, "{0}")
		for _, text := range regexp.MustCompile(`\S+Z`).FindAllString(output, -1) {
			if printed, err := time.Parse(time.RFC3339Nano, text); err != nil || !printed.Before(acknowledgedAt) {
				t.Errorf("a commit acknowledged at %v is lost, but the output is:\n%s", acknowledgedAt, output)
			}
		}
	})
}

func TestS20RollbackKeepsTheCommitsBeforeThePartialOneOfAnIsolatedReplica(t *testing.T) {
	for name, insertCredits := range map[string]string{"local": "INSERT INTO credits VALUES (1000)", "bulk": insertBulkCredits} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, smallTransactions, func(t *testing.T, cluster *servertest.Cluster) {
				connection, laggingNode := startLedger(t, cluster)
				cluster.Isolate(laggingNode)
				time.Sleep(4 * time.Second)
				for id := 1; id <= 3; id++ {
					servertest.Execute(t, connection, "INSERT INTO credits VALUES ($1)", id)
				}
				servertest.Execute(t, connection, insertCredits+"; INSERT INTO debits VALUES (1)")
				servertest.Execute(t, connection, insertEntry, 4)
				time.Sleep(5 * time.Second)
				wipeAndReconnect(t, cluster, laggingNode, 4, 5, 6)
				requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
				expectTrue(t, cluster.Connect(1), "SELECT array_agg(id) = '{0}' FROM debits",
					"SELECT array_agg(id ORDER BY id) = '{0,1,2,3}' FROM credits")
			})
		})
	}
}

package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// startInserts inserts one new id into all of tables in each transaction, through 24 clients on nodes. A client ends at
// its first error. stop returns the acknowledged ids.
func startInserts(t *testing.T, cluster *servertest.Cluster, nodes []clusterid.NodeID, tables ...string) (stop func() []int64) {
	var clients sync.WaitGroup
	var lastID atomic.Int64
	var isStopped atomic.Bool
	acknowledged := make([][]int64, 24)
	format := "INSERT INTO " + strings.Join(tables, " VALUES (%[1]d); INSERT INTO ") + " VALUES (%[1]d)"
	for i := range acknowledged {
		connection := cluster.Connect(nodes[i%len(nodes)])
		clients.Go(func() {
			for ; !isStopped.Load(); time.Sleep(100 * time.Millisecond) {
				id := lastID.Add(1)
				if _, err := connection.Exec(t.Context(), fmt.Sprintf(format, id)); err != nil {
					return
				}
				acknowledged[i] = append(acknowledged[i], id)
			}
		})
		time.Sleep(13 * time.Millisecond)
	}
	return func() []int64 {
		isStopped.Store(true)
		clients.Wait()
		return slices.Concat(acknowledged...)
	}
}

// setExportPolicy returns once region enforces the policy.
func setExportPolicy(t *testing.T, cluster *servertest.Cluster, region, export string, lossCount int) {
	t.Helper()
	servertest.Execute(t, cluster.Connect(1), "SELECT regionsql.set_region($1, $2, $3)", region, export, lossCount)
	servertest.WaitUntil(t, time.Minute, func() error {
		view := cluster.GetServer(1).Placement().Registry.Get()
		if policy := view.GetExportPolicy(view.FindRegion(region)); policy.EnforcedLosses != lossCount {
			return fmt.Errorf("the policy of %s is %+v", region, policy)
		}
		return nil
	})
}

// loseTwoRegions kills us-west and eu-west after a time in which only eu-west has witnessed us-west. The global log has
// commits of both from that time if those need only one witness region. It returns the acknowledged ids.
func loseTwoRegions(t *testing.T, cluster *servertest.Cluster) []int64 {
	servertest.Execute(t, cluster.Connect(1), `CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'eu-west');
		CREATE TABLE payments (id int PRIMARY KEY) WITH (home_region = 'us-west')`)
	stopClients := startInserts(t, cluster, []clusterid.NodeID{3}, "orders", "payments")
	time.Sleep(time.Second)
	setBlocked(cluster, []clusterid.NodeID{2}, []clusterid.NodeID{1, 4, 5}, true)
	time.Sleep(300 * time.Millisecond) // Later, the others would get the log through eu-west.
	killBeforeHeal(cluster, 2, 3)
	return stopClients()
}

const hasWholeOrders = `SELECT count(orders.id + payments.id) = count(*) AND array_agg(id::bigint) @> $1
	FROM orders FULL JOIN payments USING (id)`

func TestS20LossOfMoreRegionsThanToleratedIsRefusedAndTheNodesCanReturn(t *testing.T) {
	runInVirtualTime(t, fiveRegions, func(t *testing.T, cluster *servertest.Cluster) {
		acknowledged, disk := loseTwoRegions(t, cluster), cluster.CopyDisk(2)
		wipeAndRestart(t, cluster, 2, 3)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Zero loss is not certified",
			"Region us-west is lost too. Its recovery cannot keep transactions whole")
		requireRefusal(t, cluster, 1, acceptLoss("us-west"), "global commits depend on the region through")
		cluster.ReplaceDisk(2, disk)
		cluster.Restart(2)
		cluster.WaitUntilReady(2)
		servertest.WaitUntilTrue(t, cluster.Connect(1), 0, hasWholeOrders, acknowledged)
	})
}

func TestS20TwoToleratedLossesKeepEveryGlobalCommit(t *testing.T) {
	for _, regions := range [][]string{{"eu-west", "us-west"}, {"us-west", "eu-west"}} {
		t.Run(regions[0], func(t *testing.T) {
			runInVirtualTime(t, fiveRegions, func(t *testing.T, cluster *servertest.Cluster) {
				for _, region := range regions {
					setExportPolicy(t, cluster, region, "replicated", 2)
				}
				acknowledged := loseTwoRegions(t, cluster)
				for _, region := range regions {
					wipeAndRestart(t, cluster, cluster.ListNodes(region)...)
					requireOutput(t, cluster, 1, acceptLoss(region), "Zero loss is certified", "Recovered")
				}
				servertest.WaitUntilTrue(t, cluster.Connect(1), 0, hasWholeOrders, acknowledged)
			})
		})
	}
}

func TestS20UnreplicatedTableIsKeptWholeOnlyIfItIsExported(t *testing.T) {
	for _, export := range []string{"replicated", "all"} {
		t.Run(export, func(t *testing.T) {
			runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
				connection, options := cluster.Connect(3), acceptLoss("eu-west")
				setExportPolicy(t, cluster, "eu-west", export, 1)
				servertest.Execute(t, connection, `CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'eu-west');
					CREATE TABLE stock (available int) WITH (home_region = 'eu-west', read_replicas = 0); INSERT INTO stock VALUES (1)`)
				options.Backup = takeBackup(t, connection, "")
				servertest.Execute(t, connection, "UPDATE stock SET available = available - 1; INSERT INTO orders VALUES (1)")
				time.Sleep(time.Second)
				wipeAndRestart(t, cluster, 3)
				if export == "replicated" {
					requireRefusal(t, cluster, 1, options, "stock comes from the backup")
					requireRefusal(t, cluster, 1, acceptLoss("eu-west"), "stock is not exported")
					options.AcceptsPartialTransactions = true
					requireOutput(t, cluster, 1, options, "Transactions cannot be kept whole: .*stock comes from the backup",
						"stock +the backup", "orders +the log", "Recovered")
					expectTrue(t, cluster.Connect(1), "SELECT available = 1 FROM stock", "SELECT count(*) = 1 FROM orders")
					return
				}
				requireOutput(t, cluster, 1, options, "stock +the log", "Zero loss is certified")
				expectTrue(t, cluster.Connect(1), "SELECT available = 0 FROM stock", "SELECT count(*) = 1 FROM orders")
			})
		})
	}
}

func TestS20LostGroupThatLacksACommitOfASurvivorIsRefused(t *testing.T) {
	for name, expected := range map[string]string{"whole region": "{1}", "partial": "{1,2}"} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, servertest.Options{NodesPerRegion: 6, Regions: twoRegions}, func(t *testing.T, cluster *servertest.Cluster) {
				connection := cluster.Connect(7)
				servertest.Execute(t, connection, createLedger)
				servertest.Execute(t, connection, insertEntry, 1)
				servertest.Execute(t, connection, "SELECT regionsql.move_range('credits', 0)") // It gets other voters.
				time.Sleep(20 * time.Second)
				lost := listLedgerNodes(t, connection, "debits", "voters")
				setBlocked(cluster, lost, cluster.ListNodes("us-east"), true)
				servertest.Execute(t, connection, insertEntry, 2)
				time.Sleep(50 * time.Millisecond)
				killBeforeHeal(cluster, lost...)
				options := acceptLoss("eu-west")
				requireRefusal(t, cluster, 1, options, `Group \d+ lacks its part of the commit at`, "try --whole-region")
				options.IsWholeRegion, options.AcceptsPartialTransactions = name == "whole region", name == "partial"
				requireOutput(t, cluster, 1, options, "Recovered")
				expectTrue(t, cluster.Connect(1), "SELECT array_agg(id) = '{1}' FROM debits",
					"SELECT array_agg(id ORDER BY id) = '"+expected+"' FROM credits")
			})
		})
	}
}

func TestS20LossAtAnyStepOfAMoveKeepsTransactionsWhole(t *testing.T) {
	for delay := time.Duration(0); delay < 2*time.Second; delay += 130 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
				connection := cluster.Connect(1)
				servertest.Execute(t, connection, createOrders+`; CREATE TABLE payments (id int PRIMARY KEY)
					WITH (home_region = 'eu-west'); UPDATE orders SET id = -id; INSERT INTO payments SELECT id FROM orders`)
				servertest.Execute(t, connection, "ALTER ROLE root SET commit_durability = 'region'")
				stopClients := startInserts(t, cluster, []clusterid.NodeID{3}, "orders", "payments")
				servertest.Execute(t, connection, "SELECT regionsql.move_range('orders', 1)")
				time.Sleep(delay)
				killBeforeHeal(cluster, 3)
				acknowledged := stopClients()
				wipeAndRestart(t, cluster, 3)
				requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
				servertest.WaitUntilTrue(t, cluster.Connect(1), 0, hasWholeOrders, append(acknowledged, -1, -100))
			})
		})
	}
}

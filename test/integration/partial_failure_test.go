package integration

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/transport/link"
)

// Every probe of these statements updates the same row of a region.
const (
	reserveLocally = "UPDATE stock SET available = available - 1 WHERE region = gateway_region() AND id = 0 * $1"
	lockLocally    = "UPDATE stock SET available = 0 WHERE region = gateway_region() AND id = 0 * $1"
	reserveAcross  = `BEGIN;
		UPDATE stock SET available = available - 1 WHERE region = gateway_region() AND id = 0 * $1;
		UPDATE stock SET available = available - 1 WHERE region = '%s' AND id = 0;
		COMMIT`
)

func setBlocked(cluster *servertest.Cluster, senders, receivers []clusterid.NodeID) {
	for _, from := range senders {
		for _, to := range receivers {
			cluster.Network.SetBlocked(servertest.GetHost(from), servertest.GetHost(to), true)
		}
	}
}

func findStockLeader(t *testing.T, cluster *servertest.Cluster, region string) clusterid.NodeID {
	return clusterid.NodeID(servertest.QueryValue[int](t, cluster.Connect(15),
		"SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'stock' AND home_region = $1", region))
}

func TestEveryRegionCommitsWhileOneLinkIsDown(t *testing.T) {
	for _, test := range []struct {
		from, to string
		isOneWay bool
	}{{"us-east", "eu-west", false}, {"us-east", "us-west", true}, {"ap-northeast", "us-east", true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster, gateways := startFiveRegions(t, 3, nil), []clusterid.NodeID{3, 6, 9, 12, 15}
				createStock(t, cluster, 1)
				senders, receivers := cluster.ListNodes(test.from), cluster.ListNodes(test.to)
				local := startProbes(t, cluster, gateways, reserveLocally)
				across := startProbes(t, cluster, gateways, fmt.Sprintf(reserveAcross, test.to))
				reverse := startProbes(t, cluster, gateways, fmt.Sprintf(reserveAcross, test.from))
				prices := startProbes(t, cluster, gateways, changePrice)
				warmUpProbes(local, across, reverse, prices)
				setBlocked(cluster, senders, receivers)
				if !test.isOneWay {
					setBlocked(cluster, receivers, senders)
				}
				time.Sleep(5 * time.Second)
				local.expectMaxLatency("local reservations", 25*time.Millisecond)
				across.expectMaxLatency("reservations in "+test.to, 3*time.Second)
				reverse.expectMaxLatency("reservations in "+test.from, 3*time.Second)
				prices.expectMaxLatency("price changes", 3*time.Second)
				// An exclusive lock waits for every hold, so it would show one that is left unresolved.
				exclusive := startProbes(t, cluster, gateways, lockLocally)
				time.Sleep(4 * time.Second)
				exclusive.expectMaxLatency("exclusive updates", 3*time.Second)
			})
		})
	}
}

func TestClusterSurvivesThreeDeadMachinesAndRepairsTheGlobalGroup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startFiveRegions(t, 3, func(_ clusterid.NodeID, config *server.Config) {
			config.Placement.DeadNodeTimeout = 3 * time.Second
		})
		createStock(t, cluster, 0)
		gateways := []clusterid.NodeID{3, 6, 9, 12, 15}
		local := startProbes(t, cluster, gateways, reserveLocally)
		across := startProbes(t, cluster, gateways, reserveStock)
		warmUpProbes(local, across)
		cluster.Kill(1, 4, 7)
		time.Sleep(4 * time.Second)
		local.expectMaxLatency("local reservations", time.Second)
		across.expectMaxLatency("cross-region reservations", 3*time.Second)
		servertest.WaitUntilTrue(t, cluster.Connect(15), 30*time.Second, `SELECT count(*) = 9 FROM regionsql.replicas
			WHERE group_id = 1 AND role IN ('leader', 'follower') AND cardinality(voters) = 9`)
	})
}

func TestSlowLeaderHandsOver(t *testing.T) {
	for name, degrade := range map[string]func(*link.Conditions){
		"delay": func(conditions *link.Conditions) { conditions.Delay += 60 * time.Millisecond },
		"loss":  func(conditions *link.Conditions) { conditions.Loss = 0.1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startFiveRegions(t, 3, nil)
				createStock(t, cluster, 0)
				leader := findStockLeader(t, cluster, "us-west")
				others := slices.DeleteFunc(cluster.ListNodes("us-west"), func(id clusterid.NodeID) bool {
					return id == leader
				})
				local := startProbes(t, cluster, others, reserveLocally)
				warmUpProbes(local)
				for _, to := range cluster.ListNodes() {
					cluster.Network.UpdateConditions(servertest.GetHost(leader), servertest.GetHost(to), degrade)
				}
				time.Sleep(5 * time.Second)
				local.takeMaxLatency()
				time.Sleep(15 * time.Second)
				local.expectMaxLatency("later local reservations", 10*time.Millisecond)
			})
		})
	}
}

func TestLockWaitsEndInAPartitionedRegion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startFiveRegions(t, 1, nil)
		createStock(t, cluster, 0)
		holder, first, queued := cluster.Connect(1), cluster.Connect(3), cluster.Connect(3)
		const reserveLastUnit = "UPDATE stock SET available = available - 1 " +
			"WHERE region = 'eu-west' AND id = 0 AND available >= 1"
		servertest.Execute(t, queued, "UPDATE stock SET available = 1 WHERE region = 'eu-west' AND id = 0")
		servertest.Execute(t, holder, "BEGIN; "+reserveLastUnit)
		cluster.Isolate(3)
		var waiters sync.WaitGroup
		for _, connection := range []*pgx.Conn{first, queued} {
			waiters.Go(func() {
				expectRefusalAtTimeout(t, connection, "SET statement_timeout = '20s'; "+reserveLastUnit)
			})
		}
		waiters.Wait()
	})
}

// A waiter for an advisory or table lock reads its grants, which the region can do for up to 3 s after the cut.
func TestWaitsForOtherLocksEndInAPartitionedRegion(t *testing.T) {
	const maxReadableDuration = 3 * time.Second
	for statement, maxDuration := range map[string]time.Duration{
		"SELECT pg_advisory_xact_lock(1)":                  unavailableTimeout + maxReadableDuration,
		"LOCK TABLE stock":                                 unavailableTimeout + maxReadableDuration,
		"UPDATE prices SET price = price * 2 WHERE id = 0": unavailableTimeout + maxWorkDuration,
		"ALTER TABLE prices ADD COLUMN note text":          unavailableTimeout + maxWorkDuration,
	} {
		t.Run(statement, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startFiveRegions(t, 1, nil)
				createStock(t, cluster, 0)
				waiter := cluster.Connect(3)
				servertest.Execute(t, cluster.Connect(1), "BEGIN; "+statement)
				servertest.Execute(t, waiter, "SET statement_timeout = '20s'; BEGIN")
				const cutDelay = time.Second
				time.AfterFunc(cutDelay, func() { cluster.Isolate(3) })
				start := time.Now()
				_, err := waiter.Exec(t.Context(), statement)
				testutil.ExpectError(t, err, "58R01")
				if elapsed := time.Since(start) - cutDelay; elapsed > maxDuration {
					t.Errorf("refused %v after the cut, expected at most %v", elapsed, maxDuration)
				}
			})
		})
	}
}

func TestStaleReadsOfAPartitionedRegionSurviveWritesAndSchemaChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startFiveRegions(t, 1, nil)
		createStock(t, cluster, 1)
		connection := cluster.Connect(2)
		time.Sleep(time.Second)
		cluster.Isolate(3)
		time.Sleep(5 * time.Second)
		servertest.Execute(t, connection, "UPDATE stock SET available = 1 WHERE region = 'us-west'")
		servertest.Execute(t, connection, "UPDATE prices SET price = 1")
		servertest.Execute(t, connection, "CREATE TABLE later (id int PRIMARY KEY) WITH (locality = 'global')")
		time.Sleep(90 * time.Second) // Longer than a pin lasts without a renewal.
		for query, expected := range map[string]int{
			"SELECT count(*) FROM stock WHERE region = 'eu-west'":                                 10,
			"SELECT count(*) FROM stock JOIN prices USING (id) WHERE available = 0 AND price = 0": 50,
		} {
			for _, reader := range []*pgx.Conn{connection, cluster.Connect(5)} {
				count := servertest.QueryValue[int](t, reader, "/*+ max_staleness(10m) */ "+query)
				if count != expected {
					t.Errorf("%s returned %d, expected %d", query, count, expected)
				}
			}
		}
	})
}

func TestUniqueRowIsFoundWithoutAPartitionedRegion(t *testing.T) {
	for readReplicaCount := range 2 {
		t.Run(fmt.Sprint("read_replicas=", readReplicaCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startFiveRegions(t, 1, nil)
				connection := cluster.Connect(2)
				locality := fmt.Sprintf("WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = %d)",
					readReplicaCount)
				servertest.Execute(t, connection,
					"CREATE TABLE users (region text, id int PRIMARY KEY, email text UNIQUE, visits int)"+locality)
				servertest.Execute(t, connection,
					"CREATE TABLE carts (region text, id int REFERENCES users, PRIMARY KEY (region, id))"+locality)
				servertest.Execute(t, connection,
					"INSERT INTO users VALUES ('us-west', 1, 'a', 1), ('sa-east', 2, 'b', 2), ('eu-west', 3, 'c', 3)")
				cluster.Isolate(3)
				for _, statement := range []string{
					"SELECT visits FROM users WHERE id = 2",
					"SELECT visits FROM users WHERE email = 'b'",
					"UPDATE users SET visits = id WHERE email = 'b' RETURNING visits",
					"INSERT INTO carts VALUES ('us-west', 2) RETURNING id",
					"INSERT INTO users VALUES ('us-west', 9, 'a') ON CONFLICT (email) " +
						"DO UPDATE SET visits = users.visits + 1 RETURNING visits",
					"WITH new AS (INSERT INTO users VALUES ('us-west', 9, 'a') ON CONFLICT DO NOTHING RETURNING 1) " +
						"SELECT 2 + count(*) FROM new",
					"INSERT INTO users VALUES ('us-west', 9, 'b') ON CONFLICT (email) " +
						"DO UPDATE SET visits = users.id RETURNING visits",
					"WITH new AS (INSERT INTO users VALUES ('us-west', 2, 'x'), ('us-east', 1, 'y') " +
						"ON CONFLICT DO NOTHING RETURNING 1) SELECT 2 + count(*) FROM new",
					"SELECT count((SELECT visits FROM users WHERE id = 2 + 0 * n)) / 5000 " +
						"FROM generate_series(1, 10000) n",
				} {
					if value := servertest.QueryValue[int](t, connection, statement); value != 2 {
						t.Errorf("%s returned %d, expected 2", statement, value)
					}
				}
				expectRefusalAtTimeout(t, connection, "SELECT visits FROM users WHERE id IN (2, 3)")
				expectRefusalAtTimeout(t, connection, "INSERT INTO carts VALUES ('us-west', 3)")
				expectRefusalAtTimeout(t, connection,
					"INSERT INTO users VALUES ('us-west', 9, 'c') ON CONFLICT DO NOTHING")
			})
		})
	}
}

func TestGlobalLeaderThatItsOwnRegionCannotReachHandsOver(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, leader, neighbours := startFiveRegions(t, 3, nil), []clusterid.NodeID{1}, []clusterid.NodeID{2, 3}
		createStock(t, cluster, 0)
		across := startProbes(t, cluster, neighbours, fmt.Sprintf(reserveAcross, "eu-west"))
		warmUpProbes(across)
		setBlocked(cluster, neighbours, leader)
		time.Sleep(5 * time.Second)
		across.expectMaxLatency("cross-region reservations", 3*time.Second)
	})
}

func TestOnlyStaleReadsContinueWithoutAMajorityOfRegions(t *testing.T) {
	const localRow = " WHERE region = 'us-east' AND id = 0"
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startFiveRegions(t, 1, nil)
		createStock(t, cluster, 1)
		connection := cluster.Connect(1)
		time.Sleep(time.Second)
		cluster.Isolate(3)
		cluster.Isolate(4, 5)
		time.Sleep(3 * time.Second)
		expectRefusalAtTimeout(t, connection, "UPDATE stock SET available = 1"+localRow)
		expectRefusalAtTimeout(t, connection, "SELECT available FROM stock"+localRow)
		expectRefusalAtTimeout(t, connection, "SELECT price FROM prices WHERE id = 0")
		servertest.WaitUntilTrue(t, cluster.Connect(2), 0,
			"/*+ max_staleness(1m) */ SELECT count(*) = 50 FROM stock JOIN prices USING (id)")
		cluster.Network.Heal()
		servertest.Execute(t, connection, "UPDATE stock SET available = 1"+localRow)
	})
}

package integration

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// Each node sends at most 10 Mbit/s, and the log that eu-west has missed takes several seconds of that.
func TestCatchUpAfterACutStallsNoOtherRegion(t *testing.T) {
	// The 8 KB are random, so they do not compress.
	const writeBlob = `UPDATE blobs SET body = (SELECT string_agg(decode(md5(random()::text), 'hex'), '')
		FROM generate_series(1, 512)) WHERE id = $1`
	for locality, writerCount := range map[string]int{"'regional', read_replicas = 2": 1, "'global'": 3} {
		t.Run(locality, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{})
				createStock(t, cluster, 0)
				servertest.Execute(t, cluster.Connect(1), fmt.Sprintf(`
					CREATE TABLE blobs (id int PRIMARY KEY, body bytea) WITH (locality = %s);
					INSERT INTO blobs SELECT generate_series(0, 9)`, locality))
				for _, node := range cluster.ListNodes() {
					cluster.Network.SetBandwidth(servertest.GetHost(node), 10e6/8)
				}
				writers := startProbes(t, cluster, cluster.ListNodes()[:writerCount],
					"BEGIN; SELECT pg_sleep(0.05); "+writeBlob+"; COMMIT")
				local := startProbes(t, cluster, []clusterid.NodeID{1, 2, 3, 6}, reserveLocally)
				cluster.Isolate(cluster.ListNodes("eu-west")...)
				time.Sleep(time.Minute)
				warmUpProbes(writers, local)
				cluster.Network.Heal()
				time.Sleep(25 * time.Second)
				local.expectMaxLatency("local reservations", time.Second)
				writers.expectMaxLatency("large writes", 3*time.Second)

				reads := startProbes(t, cluster, cluster.ListNodes("eu-west"), "SELECT id FROM blobs WHERE id = 5 + $1")
				warmUpProbes(reads)
				time.Sleep(time.Second)
				reads.expectMaxLatency("reads in the healed region", 200*time.Millisecond)

				// Only a replica that has caught up can answer this.
				cluster.Isolate(cluster.ListNodes("eu-west")...)
				for _, node := range cluster.ListNodes("eu-west") {
					servertest.Execute(t, cluster.Connect(node), "/*+ max_staleness(1s) */ SELECT id FROM blobs")
				}
			})
		})
	}
}

// Node 2 returns a little before node 1, which the topology prefers.
func TestGlobalLeadershipReturnsInOneTransfer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startFiveRegions(t, 3, nil)
		prices := startProbes(t, cluster, []clusterid.NodeID{6, 9, 12, 15}, changePrice)
		cluster.Isolate(1, 2, 3)
		warmUpProbes(prices)
		warmUpProbes(prices)
		cluster.Network.Heal()
		cluster.Isolate(1)
		time.Sleep(500 * time.Millisecond)
		cluster.Network.Heal()
		servertest.WaitUntil(t, 5*time.Second, func() error {
			switch leader := cluster.GetServer(6).Placement().Host.Router.FindLeader(clusterid.GlobalGroup); leader {
			case 1:
				return nil
			case 2:
				t.Fatal("node 2 leads the global group, expected a transfer straight to node 1")
			}
			return fmt.Errorf("node 1 does not lead the global group")
		})
		time.Sleep(3 * time.Second)
		prices.expectMaxLatency("price changes", 2200*time.Millisecond)
	})
}

// Other regions still reach the leader, so only its own refusal ends their wait.
func TestRegionalLeaderWithoutAQuorumReleasesItsCallers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startFiveRegions(t, 3, nil)
		createStock(t, cluster, 0)
		leader, connection := findStockLeader(t, cluster, "us-west"), cluster.Connect(3)
		const reserve = "UPDATE stock SET available = available - 1 WHERE region = 'us-west' AND id = 0"
		servertest.Execute(t, connection, "BEGIN;"+reserve+"; COMMIT")
		setBlocked(cluster, []clusterid.NodeID{leader}, cluster.ListNodes("us-west"))
		start := time.Now()
		servertest.Execute(t, connection, "BEGIN;"+reserve+"; COMMIT")
		if elapsed := time.Since(start); elapsed > 2*time.Second {
			t.Errorf("the transaction took %v, expected at most 2s", elapsed)
		}
	})
}

// Some of the commits still wait for their announcements at the old leader when a timeout of 500 ms ends.
func TestTransferOfTheGlobalLeadershipCausesNoRefusal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shortTimeout = 500 * time.Millisecond
		const insertPrice = "INSERT INTO prices VALUES (100 + 1e9 * random(), $1)"
		cluster, nodes := startFiveRegions(t, 3, nil), []clusterid.NodeID{10, 11, 12, 13, 14, 15}
		prices := startProbes(t, cluster, nodes, "BEGIN; SET LOCAL unavailable_timeout = '2s';"+insertPrice+"; COMMIT")
		var clients sync.WaitGroup
		endTime := time.Now().Add(8 * time.Second)
		for index, node := range nodes {
			connection := cluster.Connect(node)
			servertest.Execute(t, connection, fmt.Sprintf("SET unavailable_timeout = '%v'", shortTimeout))
			insertOnce := func() {
				startTime := time.Now()
				if _, err := connection.Exec(t.Context(), insertPrice, index); err != nil {
					t.Errorf("node %d: error %v after %v", node, err, time.Since(startTime))
				}
			}
			clients.Go(func() {
				for time.Now().Before(endTime) {
					prices.recordLatency(len(nodes)+index, insertOnce)
					time.Sleep(time.Duration(1+index) * probeInterval)
				}
			})
		}
		warmUpProbes(prices)
		cluster.GetServer(1).Drain(t.Context())
		cluster.Kill(1)
		time.Sleep(3 * time.Second)
		clients.Wait()
		prices.expectMaxLatency("inserts", 2500*time.Millisecond)
	})
}

func TestUnavailableTimeoutCountsTheHandshakeOfANewConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithRemoteTables(t)
		connection := cluster.Connect(2)
		cluster.Network.SetRoundTrip(servertest.GetHost(2), servertest.GetHost(4), 500*time.Millisecond)
		setIsolated(cluster, 5, true)
		time.Sleep(20 * time.Second)
		cluster.Network.ResetConnections(servertest.GetHost(4))
		synctest.Wait()
		expectRefusalAtTimeout(t, connection, "SELECT * FROM absent WHERE id = (SELECT next FROM returns WHERE id = 1)")
	})
}

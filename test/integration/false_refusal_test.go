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

func TestRepliesThatWaitForTheLinkCauseNoRefusal(t *testing.T) {
	for name, test := range map[string]struct{ readerCount, rowBytes, bytesPerSecond int }{
		"8 s of replies":   {40, 1 << 20, 5 << 20},
		"full reply queue": {36, 6 << 20, 20 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
				servertest.Execute(t, cluster.Connect(3), fmt.Sprintf(`
					CREATE TABLE files (id int PRIMARY KEY, body text) WITH (home_region = 'eu-west', read_replicas = 0);
					INSERT INTO files VALUES (1, repeat('x', %d)), (2, '')`, test.rowBytes))
				var readers sync.WaitGroup
				start := make(chan struct{})
				startReader := func(delay time.Duration, query string) {
					reader := cluster.Connect(1)
					readers.Go(func() {
						<-start
						time.Sleep(delay)
						if _, err := reader.Exec(t.Context(), query); err != nil {
							t.Errorf("%s: %v", query, err)
						}
					})
				}
				for range test.readerCount {
					startReader(0, "SELECT length(body) FROM files WHERE id = 1")
				}
				// The first small reply waits behind the large ones, which must leave the second read its timeout.
				startReader(time.Second, "BEGIN; SELECT body FROM files WHERE id = (SELECT 2 + length(body) FROM files WHERE id = 2); COMMIT")
				cluster.Network.SetBandwidth(servertest.GetHost(3), test.bytesPerSecond)
				close(start)
				readers.Wait()
			})
		})
	}
}

// The new leader refuses the receipt of the forwarded update (S28), whose gateway must then send it again.
func TestLockWaitOfAForwardedWriteSurvivesARegionalTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		writer := cluster.Connect(1)
		servertest.Execute(t, writer, "CREATE TABLE parents (id int PRIMARY KEY, name text) WITH (home_region = 'us-west')")
		servertest.Execute(t, writer, "INSERT INTO parents VALUES (1, 'old')")
		time.Sleep(5 * time.Second)
		leader := servertest.QueryValue[clusterid.NodeID](t, writer, "SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'parents'")
		holder := cluster.Connect(4 + (leader-3)%3)
		servertest.Execute(t, holder, "BEGIN; SELECT * FROM parents WHERE id = 1 FOR UPDATE")
		servertest.Execute(t, writer, "SET unavailable_timeout = '1s'")
		var transfer sync.WaitGroup
		defer transfer.Wait()
		transfer.Go(func() {
			time.Sleep(1400 * time.Millisecond)
			cluster.GetServer(leader).Placement().Replication.Drain(t.Context())
		})
		servertest.Execute(t, writer, "UPDATE parents SET name = 'new' WHERE id = 1")
	})
}

// The old leader accepts commits until its last entry has been applied, and logs none of those.
func TestCrossRegionCommitsSurviveATransferOfTheGlobalLeadership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFiveRegions(t, 3, nil)
		createStock(t, cluster, 0)
		var clients sync.WaitGroup
		start := make(chan struct{})
		for index := range 10 {
			connection := cluster.Connect(13)
			statement := fmt.Sprintf("BEGIN; UPDATE stock SET available = available + 1 WHERE region = 'us-east' AND id = %d; COMMIT", index)
			servertest.Execute(t, connection, statement)
			servertest.Execute(t, connection, "SET unavailable_timeout = '500ms'")
			clients.Go(func() {
				<-start
				time.Sleep(time.Duration(index) * 50 * time.Millisecond)
				for range 5 {
					if _, err := connection.Exec(t.Context(), statement); err != nil {
						t.Errorf("client %d: %v", index, err)
						return
					}
				}
			})
		}
		close(start)
		time.Sleep(time.Second)
		cluster.GetServer(1).Drain(t.Context())
		cluster.Kill(1)
		clients.Wait()
	})
}

// Each run of the update makes round trips for over half of its timeout. The first ends in a refused receipt or a decline.
func TestRoundTripsOfAForwardedWriteDoNotAddUpOverItsRuns(t *testing.T) {
	for name, test := range map[string]struct {
		readCount     int
		timeout       string
		isTransferred bool
	}{"transfer": {12, "1s", true}, "decline": {25, "3s", false}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{})
				writer := cluster.Connect(1)
				servertest.Execute(t, writer, `CREATE TABLE parents (id int PRIMARY KEY, last int) WITH (home_region = 'us-west');
					CREATE TABLE links (id int PRIMARY KEY, next int) WITH (home_region = 'eu-west', read_replicas = 0)`)
				servertest.Execute(t, writer, "INSERT INTO parents VALUES (1, 1); INSERT INTO links SELECT id, id + 1 FROM generate_series(1, 50) id")
				time.Sleep(5 * time.Second)
				leader := servertest.QueryValue[clusterid.NodeID](t, writer, "SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'parents'")
				servertest.Execute(t, writer, "SET unavailable_timeout = '"+test.timeout+"'")
				var transfer sync.WaitGroup
				defer transfer.Wait()
				if test.isTransferred {
					transfer.Go(func() {
						time.Sleep(time.Second)
						cluster.GetServer(leader).Placement().Replication.Drain(t.Context())
					})
				}
				value := "parents.last"
				for range test.readCount {
					value = "(SELECT next FROM links WHERE id = " + value + ")"
				}
				servertest.Execute(t, writer, "UPDATE parents SET last = "+value+" WHERE id = 1")
			})
		})
	}
}

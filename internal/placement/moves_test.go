package placement_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/placement"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/storage"
)

var seedCount = flag.Uint64("seeds", 2, "number of seeds of the randomized tests")

var twoRegions = []string{"us-east", "us-west"}

func startCluster(t *testing.T, options servertest.Options, policy placement.Policy) *servertest.Cluster {
	options.ClockSkew = 20 * time.Millisecond
	configure := options.Configure
	options.Configure = func(id clusterid.NodeID, config *server.Config) {
		config.Placement = policy
		if configure != nil {
			configure(id, config)
		}
	}
	return servertest.Start(t, options)
}

func waitForMoves(t *testing.T, connection *pgx.Conn) {
	t.Helper()
	servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT count(moving_to_group_id) = 0 FROM regionsql.ranges")
}

func splitAccounts(t *testing.T, connection *pgx.Conn) {
	servertest.Execute(t, connection, "SELECT regionsql.split_range('accounts', 'us-east', i) FROM generate_series(10, 30, 10) i")
}

func TestMovesUnderLoadRefuseNoTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{Regions: twoRegions}, placement.Policy{})
		ledger, connection := cluster.StartLedger(), cluster.Connect(4)
		splitAccounts(t, connection)
		for _, id := range []int{10, 30, 10, 20, 0} {
			target := servertest.QueryValue[int](t, connection, "SELECT regionsql.move_range('accounts', 'us-east', $1::int)", id)
			waitForMoves(t, connection)
			servertest.WaitUntilTrue(t, connection, 0, `SELECT count(*) = 3 FROM regionsql.ranges
				WHERE home_region = 'us-east' AND coalesce(start_key::int, 0) = $1 AND group_id = $2`, id, target)
		}
		if stats := ledger.StopAndCheck(1, 4); stats.FailureCount+stats.DisconnectCount > 0 {
			t.Errorf("transactions failed during moves: %+v", stats)
		}
	})
}

// Faults aim at the leaders of the two groups at random moments of each move.
func TestMovesSurviveFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runMovesWithFaults(t, seed) })
		})
	}
}

func runMovesWithFaults(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	cluster := startCluster(t, servertest.Options{Regions: twoRegions, Seed: seed}, placement.Policy{})
	ledger, connection := cluster.StartLedger(), cluster.Connect(4)
	splitAccounts(t, connection)
	for range 6 {
		key := random.IntN(servertest.AccountCount)
		servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT regionsql.move_range('accounts', 'us-east', $1::int) > 0", key)
		time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
		faultyNodes := []clusterid.NodeID{clusterid.NodeID(1 + random.IntN(3))}
		switch random.IntN(4) {
		case 0:
			cluster.Isolate(faultyNodes...)
			time.Sleep(1500 * time.Millisecond)
			cluster.Network.Heal()
		case 1:
			faultyNodes = []clusterid.NodeID{1, 2, 3, 5, 6}
			fallthrough
		default:
			cluster.Restart(faultyNodes...)
		}
		cluster.WaitUntilReady(faultyNodes...)
	}
	waitForMoves(t, connection)
	ledger.StopAndCheck(1, 4)
}

// prepareStock creates a table whose row 2 is a range of its own.
func prepareStock(t *testing.T) (*servertest.Cluster, *pgx.Conn) {
	cluster := startCluster(t, servertest.Options{Regions: twoRegions}, placement.Policy{})
	connection := cluster.Connect(1)
	servertest.Execute(t, connection, "CREATE TABLE stock (id int PRIMARY KEY, available int NOT NULL)")
	servertest.Execute(t, connection, "INSERT INTO stock VALUES (1, 1), (2, 1), (3, 1)")
	servertest.Execute(t, connection, "SELECT regionsql.split_range('stock', 2), regionsql.split_range('stock', 3)")
	moveStockRow(t, connection, 3)
	return cluster, connection
}

func moveStockRow(t *testing.T, connection *pgx.Conn, id int) {
	t.Helper()
	servertest.Execute(t, connection, "SELECT regionsql.move_range('stock', $1::int)", id)
	waitForMoves(t, connection)
}

func TestS11HoldDoesNotSurviveMoveAwayAndBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reserve = "UPDATE stock SET available = available - 1 WHERE id = 2 AND available >= 1"
		cluster, connection := prepareStock(t)
		holder := cluster.Connect(2)
		servertest.Execute(t, holder, "BEGIN; "+reserve)
		moveStockRow(t, connection, 2)
		servertest.Execute(t, connection, reserve)
		moveStockRow(t, connection, 2)
		_, err := holder.Exec(t.Context(), "COMMIT")
		if available := servertest.QueryValue[int](t, connection, "SELECT available FROM stock WHERE id = 2"); available != 0 || err == nil {
			t.Fatalf("%d units are left after the second commit returned %v, expected 0 and a conflict", available, err)
		}
	})
}

func TestS4SnapshotFromBeforeMoveSeesMovedRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, connection := prepareStock(t)
		readers := []*pgx.Conn{cluster.Connect(2), cluster.Connect(4)}
		for _, reader := range readers {
			servertest.Execute(t, reader, "BEGIN READ ONLY; SELECT * FROM stock WHERE id = 1")
		}
		moveStockRow(t, connection, 2)
		for _, reader := range readers {
			servertest.WaitUntilTrue(t, reader, 0, "SELECT count(*) = 1 FROM stock WHERE id = 2")
		}
	})
}

func TestS4LongReadersKeepTheirSnapshotsAcrossMovesAwayAndBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, connection := prepareStock(t)
		sums := map[*pgx.Conn]int{}
		for round, id := range []int{2, 2, 3, 2} {
			for node, begin := range map[clusterid.NodeID]string{2: "BEGIN", 3: "BEGIN READ ONLY", 4: "BEGIN READ ONLY"} {
				reader := cluster.Connect(node)
				servertest.Execute(t, reader, begin+"; SELECT * FROM stock")
				sums[reader] = 3 * (round + 1)
			}
			time.Sleep(time.Second)
			servertest.Execute(t, connection, "UPDATE stock SET available = available + 1")
			moveStockRow(t, connection, id)
			time.Sleep(time.Duration(round) * 15 * time.Second) // A group without ranges could retire meanwhile.
			for reader, sum := range sums {
				servertest.WaitUntilTrue(t, reader, 0, "SELECT sum(available) = $1 FROM stock", sum)
			}
		}
	})
}

func TestS4FormerOwnerServesOnlyTimestampsOfItsOwnership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, connection := prepareStock(t)
		controller := cluster.GetServer(1).Placement()
		before := controller.Host.Clock.Now()
		time.Sleep(100 * time.Millisecond)
		moveStockRow(t, connection, 2)
		during, entry := controller.Host.Clock.Now(), controller.Registry.Get().Partitions[kvkey.Partition{Home: 1, Class: 1}].Entries[1]
		moveStockRow(t, connection, 2)
		key := slices.Insert(slices.Clone(entry.Span.Start), kvkey.KeyspacePrefixLength, 0, 0, 0, 1)
		for timestamp, isServed := range map[hlc.Timestamp]bool{before: false, during: true, controller.Host.Clock.Now(): false} {
			// CallLeader repeats a request that gets NotOwner.
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			response, err := controller.Host.Router.CallLeader(ctx, &protocol.ReadRequest{Group: entry.Group, Keys: [][]byte{key}, Timestamp: timestamp})
			if cancel(); isServed != (err == nil && response.Status == protocol.OK) {
				t.Errorf("a read at %d returned %+v and %v, expected an answer: %t", timestamp, response, err, isServed)
			}
		}
	})
}

// The new owner has no version of the deleted row, but must not report it absent at the old snapshot.
func TestS4LockAfterMoveNoticesEarlierDeletion(t *testing.T) {
	t.Run("target with other rows of the index", func(t *testing.T) { checkLockAfterMove(t, "") })
	// No purge of the span then counts as a change.
	t.Run("target without rows", func(t *testing.T) {
		checkLockAfterMove(t, `DROP TABLE stock; CREATE TABLE stock (id int PRIMARY KEY, available int NOT NULL);
			INSERT INTO stock VALUES (1, 1), (2, 1)`)
	})
}

func checkLockAfterMove(t *testing.T, setup string) {
	synctest.Test(t, func(t *testing.T) {
		cluster, connection := prepareStock(t)
		if setup != "" {
			servertest.Execute(t, connection, setup)
			servertest.Execute(t, connection, "SELECT regionsql.split_range('stock', 0), regionsql.split_range('stock', 2)")
		}
		readers := map[string]*pgx.Conn{
			"SELECT * FROM stock WHERE id = 2 FOR UPDATE":             cluster.Connect(2),
			"UPDATE stock SET available = available - 1 WHERE id = 2": cluster.Connect(2),
		}
		for _, reader := range readers {
			servertest.Execute(t, reader, "BEGIN; SELECT * FROM stock WHERE id = 2")
		}
		servertest.Execute(t, connection, "DELETE FROM stock WHERE id = 2")
		moveStockRow(t, connection, 2)
		for statement, reader := range readers {
			if tag, err := reader.Exec(t.Context(), statement); servertest.GetSQLState(err) != "40001" {
				t.Errorf("%s returned %q and the error %v, expected 40001", statement, tag, err)
			}
			servertest.Execute(t, reader, "ROLLBACK")
		}
	})
}

func TestS7DeletionBeforeMoveInvalidatesRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, connection := prepareStock(t)
		reader := cluster.Connect(2)
		servertest.Execute(t, reader, "BEGIN; SELECT * FROM stock WHERE id = 2; DELETE FROM stock WHERE id = 1")
		servertest.Execute(t, connection, "DELETE FROM stock WHERE id = 2")
		moveStockRow(t, connection, 2)
		if _, err := reader.Exec(t.Context(), "COMMIT"); err == nil {
			t.Fatal("a transaction committed although a row that it had read was deleted")
		}
	})
}

func TestMoveCompletesUnderContinuousWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, connection := prepareStock(t)
		var updateCount atomic.Int64
		var writers sync.WaitGroup
		source := servertest.QueryValue[int](t, connection, "SELECT group_id FROM regionsql.ranges WHERE start_key = '2'")
		deadline := time.Now().Add(time.Second)
		for i := range clusterid.NodeID(6) {
			writer := cluster.Connect(1 + i%3)
			writers.Go(func() {
				for time.Sleep(time.Duration(i) * 170 * time.Microsecond); time.Now().Before(deadline); updateCount.Add(1) {
					if _, err := writer.Exec(t.Context(), "UPDATE stock SET available = available + 1 WHERE id = 2"); err != nil {
						t.Error(err)
					}
				}
			})
		}
		servertest.Execute(t, connection, "SELECT regionsql.move_range('stock', 2)")
		time.Sleep(time.Until(deadline) - 200*time.Millisecond)
		group := servertest.QueryValue[int](t, connection, "SELECT group_id FROM regionsql.ranges WHERE start_key = '2'")
		if writers.Wait(); group == source {
			t.Error("the range did not move while it was being written")
		}
		servertest.WaitUntilTrue(t, connection, 0, "SELECT available = 1 + $1 FROM stock WHERE id = 2", updateCount.Load())
	})
}

// The test plays a former leader of the source, whose import arrives late.
func TestImportOfEarlierAttemptIsDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, connection := prepareStock(t)
		controller := cluster.GetServer(1).Placement()
		partition := controller.Registry.Get().Partitions[kvkey.Partition{Home: 1, Class: 1}]
		source, target := partition.Entries[0].Group, partition.Entries[1].Group
		time.Sleep(5 * time.Second) // Rows reach the store when they are flushed.
		var secondRow protocol.Write
		err := controller.Host.Engine.Group(source).Scan(storage.AllKeys, false, func(key []byte, row kvrow.Row, _ hlc.Timestamp) bool {
			isFirst := secondRow.Key == nil
			secondRow = protocol.Write{Key: bytes.Clone(key), Value: bytes.Clone(row), Changed: kvrow.AllColumns}
			return isFirst
		})
		if err != nil {
			t.Fatal(err)
		}
		sendImport := func(expected protocol.Status) {
			response, err := controller.Host.Router.CallLeader(t.Context(), &protocol.MoveRequest{
				Group: target, Position: protocol.MovePosition{Move: partition.Version + 1, Time: 1}, Writes: []protocol.Write{secondRow},
			})
			if err != nil || response.Status != expected {
				t.Fatalf("the import returned %+v and %v, expected status %d", response, err, expected)
			}
		}
		sendImport(protocol.OK)
		servertest.Execute(t, connection, "DELETE FROM stock WHERE id = 2")
		moveStockRow(t, connection, 2)
		sendImport(protocol.Expired)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT array_agg(id ORDER BY id) = '{1,3}' FROM stock")
	})
}

// The first move copies rows that are still an overlay; the second one races with a bulk commit.
func TestMoveKeepsRowsOfBulkTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := startCluster(t, servertest.Options{Regions: oneRegion}, placement.Policy{}).Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE documents (id int PRIMARY KEY, body text)")
		servertest.Execute(t, connection, "INSERT INTO documents SELECT i, repeat('a', 2000) FROM generate_series(1, 3000) i")
		for _, letter := range []string{"a", "b"} {
			servertest.Execute(t, connection, "SELECT regionsql.move_range('documents', 1)")
			servertest.Execute(t, connection, "UPDATE documents SET body = repeat($1, 2000) WHERE body < $1", letter)
			waitForMoves(t, connection)
			servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 3000 FROM documents WHERE body = repeat($1, 2000)", letter)
		}
	})
}

// Bulk transactions append, change and delete rows of the span throughout a move of several pieces.
func TestLargeMoveEndsBesideBulkWritesAndFailsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{Regions: oneRegion}, placement.Policy{MaxGroupBytes: 2 << 20, DisableBalancing: true})
		connection, writer := cluster.Connect(1), cluster.Connect(2)
		const batchRowCount = 2500
		const insert = "INSERT INTO documents SELECT i, repeat(md5(i::text), 60) FROM generate_series(%d, %d) i"
		servertest.Execute(t, connection, "CREATE TABLE documents (id int PRIMARY KEY, body text)")
		servertest.Execute(t, connection, fmt.Sprintf(insert, 0, batchRowCount-1))
		time.Sleep(10 * time.Second)
		target := servertest.QueryValue[int](t, connection, "SELECT regionsql.move_range('documents', 1)")
		registry, partition := cluster.GetServer(1).Placement().Registry, kvkey.Partition{Home: 1, Class: 1}
		if moves := registry.Get().Partitions[partition].Moves; len(moves) < 2 {
			t.Fatalf("the move has %d pieces, expected several", len(moves))
		}
		round := 1
		for ; len(registry.Get().Partitions[partition].Moves) > 0; round++ {
			if round > 15 {
				t.Fatal("the move has not ended")
			}
			servertest.Execute(t, writer, "BEGIN")
			servertest.Execute(t, writer, fmt.Sprintf(insert, round*batchRowCount, (round+1)*batchRowCount-1))
			servertest.Execute(t, writer, "DELETE FROM documents WHERE id < $1 AND id % 100 = $2", batchRowCount, round)
			time.Sleep(time.Second)
			servertest.Execute(t, writer, "COMMIT")
			time.Sleep(time.Second)
		}
		servertest.WaitUntilTrue(t, connection, 0, "SELECT bool_and(group_id = $1) FROM regionsql.ranges WHERE table_name = 'documents'", target)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = $1 FROM documents", round*batchRowCount-(round-1)*batchRowCount/100)
	})
}

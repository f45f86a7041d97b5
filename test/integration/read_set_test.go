package integration

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const (
	createGuardedStock = `CREATE TABLE stock (region text, sku int, available smallint, note text, PRIMARY KEY (region, sku))
		WITH (locality = 'regional_by_row', region_column = 'region')`
	whereFirstSKU   = " WHERE region = 'us-east' AND sku = 1"
	reserveFirstSKU = "UPDATE stock SET available = available - 1" + whereFirstSKU + " AND available >= 1"
	setFirstSKUNote = "UPDATE stock SET note = 'sold'" + whereFirstSKU
)

func expectSerializationFailure(t *testing.T, connection *pgx.Conn, statements string) {
	t.Helper()
	_, err := connection.Exec(t.Context(), statements)
	if servertest.GetSQLState(err) != "40001" {
		t.Errorf("%s: got error %v, expected SQLSTATE 40001", statements, err)
	}
	servertest.Execute(t, connection, "ROLLBACK")
}

// The second update waits until the leader drops the idle hold of the first, and makes its condition false.
func TestConditionOfADroppedHoldIsValidated(t *testing.T) {
	const writeOtherRow = "INSERT INTO stock VALUES ('us-east', 2, 0)"
	updates := []string{
		reserveFirstSKU,
		"UPDATE stock SET available = available + 1" + whereFirstSKU + " AND available = 1",
		"UPDATE stock SET available = available + 30000" + whereFirstSKU,
		"UPDATE stock SET available = available - 6" + whereFirstSKU,
	}
	continuations := []string{
		"COMMIT",
		setFirstSKUNote + "; COMMIT",
		"DELETE FROM stock; COMMIT",
		"UPDATE stock SET sku = 3; COMMIT",
		"INSERT INTO stock VALUES ('us-east', 1, 0) ON CONFLICT (region, sku) DO UPDATE SET note = 'x'; COMMIT",
		"SELECT available FROM stock FOR UPDATE",
		"ROLLBACK TO s; " + setFirstSKUNote + "; COMMIT",
		"ROLLBACK TO s; " + writeOtherRow + "; COMMIT",
	}
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion})
		first, second := cluster.Connect(1), cluster.Connect(2)
		servertest.Execute(t, first, createGuardedStock+"; ALTER TABLE stock ADD CHECK (available >= -5)")
		for _, update := range updates {
			for _, continuation := range continuations {
				servertest.Execute(t, first, "DELETE FROM stock; INSERT INTO stock VALUES ('us-east', 1, 1)")
				servertest.Execute(t, first, "BEGIN; SAVEPOINT s; "+update)
				servertest.Execute(t, second, update)
				expectSerializationFailure(t, first, "/* after "+update+" */ "+continuation)
			}
		}
	})
}

func TestBuyersThatUpdateTheRowAgainDoNotOversell(t *testing.T) {
	const unitCount, buyerCount, saleCount = 5, 24, 10
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		admin, nodes, random := cluster.Connect(1), cluster.ListNodes(), rand.New(rand.NewPCG(1, 0))
		servertest.Execute(t, admin, createGuardedStock+"; INSERT INTO stock VALUES ('us-east', 1, 0)")
		for range saleCount {
			servertest.Execute(t, admin, fmt.Sprint("UPDATE stock SET available = ", unitCount, whereFirstSKU))
			var soldCount atomic.Int64
			var buyers sync.WaitGroup
			for i := range buyerCount {
				buyer, delay := cluster.Connect(nodes[i%len(nodes)]), time.Duration(random.IntN(300))*time.Millisecond
				buyers.Go(func() {
					time.Sleep(delay)
					if tryBuyFirstSKU(t, buyer, time.Duration(i%4)*100*time.Millisecond) {
						soldCount.Add(1)
					}
				})
			}
			buyers.Wait()
			available := servertest.QueryValue[int64](t, admin, "SELECT available FROM stock"+whereFirstSKU)
			if sold := soldCount.Load(); sold == 0 || available < 0 || available+sold != unitCount {
				t.Errorf("sold %d of %d units, and %d are available", sold, unitCount, available)
			}
		}
	})
}

// tryBuyFirstSKU reports whether buyer committed a reservation, and closes it.
func tryBuyFirstSKU(t *testing.T, buyer *pgx.Conn, thinkTime time.Duration) bool {
	defer buyer.Close(t.Context())
	tag, err := buyer.Exec(t.Context(), "BEGIN; "+reserveFirstSKU)
	if err != nil || tag.RowsAffected() == 0 {
		return false
	}
	time.Sleep(thinkTime)
	if _, err := buyer.Exec(t.Context(), setFirstSKUNote); err != nil {
		return false
	}
	_, err = buyer.Exec(t.Context(), "COMMIT")
	return err == nil
}

func TestTransactionSeesTheRestockThatItsUpdateNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion})
		buyer, supplier := cluster.Connect(1), cluster.Connect(2)
		servertest.Execute(t, supplier, `CREATE TABLE stock (sku int PRIMARY KEY, available int CHECK (available >= 0));
			CREATE TABLE lines (sku int PRIMARY KEY REFERENCES stock); INSERT INTO stock VALUES (0, 0), (9, 0)`)
		for sku, restock := range []string{"UPDATE stock SET available = available + 5 WHERE sku = 0", "INSERT INTO stock VALUES (1, 5)"} {
			servertest.Execute(t, buyer, "BEGIN; SELECT available FROM stock WHERE sku = 9")
			servertest.Execute(t, supplier, restock)
			servertest.Execute(t, buyer, "UPDATE stock SET available = available - 1 WHERE sku = $1 AND available >= 1", sku)
			servertest.WaitUntilTrue(t, buyer, 0, "SELECT available = 4 FROM stock WHERE sku = $1", sku)
			servertest.Execute(t, buyer, "INSERT INTO lines VALUES ($1)", sku)
			servertest.Execute(t, buyer, "COMMIT")
		}
	})
}

func TestGuardIsNullEvenIfItsNullColumnCancelsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := servertest.Start(t, servertest.Options{Regions: oneRegion}).Connect(1)
		servertest.Execute(t, client, `CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(9), overdraft numeric(9));
			INSERT INTO accounts VALUES (1, 10, NULL), (2, 10, 3)`)
		for _, sum := range []string{"balance + 0 * overdraft", "balance + overdraft - overdraft"} {
			for id, expected := range map[int]int64{1: 0, 2: 1} {
				tag, err := client.Exec(t.Context(), "UPDATE accounts SET balance = balance - 1 WHERE id = $1 AND "+sum+" >= 5", id)
				testutil.RequireNoError(t, err)
				if tag.RowsAffected() != expected {
					t.Errorf("%s of account %d: updated %d rows, expected %d", sum, id, tag.RowsAffected(), expected)
				}
			}
		}
	})
}

// The scan misses a deleted row, and then waits in another group for so long that the replicas flush both
// the deletion and an identical insertion. Its old and new snapshots are equal, but it has seen neither.
func TestLockingScanNoticesDeletionAndIdenticalInsertion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		updater, inserter, blocker := cluster.Connect(1), cluster.Connect(2), cluster.Connect(cluster.ListNodes("us-west")[0])
		servertest.Execute(t, updater, createGuardedStock)
		servertest.Execute(t, updater, "INSERT INTO stock VALUES ('us-east', 1, 10), ('us-east', 2, 10), ('us-west', 3, 10)")
		servertest.Execute(t, updater, "BEGIN; SELECT available FROM stock"+whereFirstSKU)
		time.Sleep(100 * time.Millisecond)
		servertest.Execute(t, inserter, "DELETE FROM stock WHERE region = 'us-east' AND sku = 2")
		servertest.Execute(t, blocker, "BEGIN; UPDATE stock SET available = 11 WHERE region = 'us-west' AND sku = 3")
		updateError := make(chan error, 1)
		go func() {
			_, err := updater.Exec(t.Context(), "UPDATE stock SET available = available * 2; COMMIT")
			updateError <- err
		}()
		time.Sleep(500 * time.Millisecond)
		servertest.Execute(t, inserter, "INSERT INTO stock VALUES ('us-east', 2, 10)")
		time.Sleep(6 * time.Second)
		servertest.Execute(t, blocker, "SELECT FROM stock WHERE region = 'us-east' AND sku = 2 FOR UPDATE; COMMIT")
		testutil.RequireNoError(t, <-updateError)
		servertest.WaitUntilTrue(t, inserter, 0, "SELECT array_agg(available ORDER BY sku) = '{20,20,22}' FROM stock")
	})
}

func TestCommitWithoutWritesFailsAfterItsRowLockIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		first, second := cluster.Connect(1), cluster.Connect(2)
		servertest.Execute(t, first, `CREATE TABLE jobs (id int PRIMARY KEY, is_done bool) WITH (home_region = 'us-west');
			INSERT INTO jobs VALUES (1, false)`)
		servertest.Execute(t, first, "BEGIN; SELECT FROM jobs WHERE NOT is_done FOR UPDATE")
		homeNodes := cluster.ListNodes("us-west")
		cluster.Restart(homeNodes...)
		cluster.WaitUntilReady(homeNodes...)
		servertest.WaitUntilTrue(t, second, time.Minute, "UPDATE jobs SET is_done = true RETURNING is_done")
		expectSerializationFailure(t, first, "COMMIT")
	})
}

// Locks that are not logged stay behind when their range moves.
func TestConditionsAndRequiredLocksAreValidatedAfterARangeMove(t *testing.T) {
	const reserve = "UPDATE stock SET available = available - 1 WHERE sku = 1 AND available >= 1"
	cases := []struct{ beforeMove, afterMove string }{
		{reserve, "UPDATE stock SET note = 'sold' WHERE sku = 1; COMMIT"},
		{"SAVEPOINT s; " + reserve + "; ROLLBACK TO s", "INSERT INTO stock VALUES (2, 0); COMMIT"},
		{"SELECT FROM stock WHERE sku = 1 FOR UPDATE", "COMMIT"},
	}
	for _, test := range cases {
		synctest.Test(t, func(t *testing.T) {
			cluster := servertest.Start(t, servertest.Options{Regions: oneRegion})
			first, second := cluster.Connect(1), cluster.Connect(2)
			servertest.Execute(t, first, `CREATE TABLE stock (sku int PRIMARY KEY, available int, note text);
				INSERT INTO stock VALUES (1, 1)`)
			servertest.Execute(t, first, "BEGIN; "+test.beforeMove)
			servertest.Execute(t, second, "SELECT regionsql.move_range('stock', 1)")
			servertest.Execute(t, second, reserve)
			expectSerializationFailure(t, first, test.afterMove)
		})
	}
}

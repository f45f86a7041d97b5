package integration

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

// Half of the carts have expired. Their long keys make the deletion a bulk transaction.
const (
	createCarts = `CREATE TABLE carts (id int, padding text DEFAULT repeat('x', 500), day int, PRIMARY KEY (id, padding));
		CREATE TABLE items (id int, padding text DEFAULT repeat('x', 500), sku int, PRIMARY KEY (id, padding, sku),
			FOREIGN KEY (id, padding) REFERENCES carts ON DELETE CASCADE);
		CREATE TABLE totals (total bigint)`
	fillCarts = `INSERT INTO carts (id, day) SELECT id, id % 2 FROM generate_series(1, 24000) id;
		INSERT INTO items (id, sku) SELECT id, 0 FROM generate_series(1, 24000, 7) id`
	expireCarts = "DELETE FROM carts WHERE day = 0"
)

func TestS31BulkDeletionConflictsOnlyOnItsOwnRows(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		deleter, other := cluster.Connect(localNode), cluster.Connect(localNode)
		servertest.Execute(t, deleter, createCarts)
		servertest.Execute(t, deleter, fillCarts)
		time.Sleep(time.Second)
		stop := startLocalWriter(t, cluster, `BEGIN; SELECT count(*) FROM items WHERE id = 23999 - 2 * #;
			UPDATE carts SET day = 2 WHERE id = 23999 - 2 * #; INSERT INTO items (id, sku) VALUES (23999 - 2 * #, 1); COMMIT`)
		defer stop()
		servertest.Execute(t, deleter, "BEGIN;"+expireCarts)
		for _, id := range []string{"2", "23000"} {
			expectSQLState(t, other, "a deleted cart", "SELECT FROM carts WHERE id = "+id+" FOR UPDATE NOWAIT", "55P03")
		}
		// At most one of these carts is the first of a chunk.
		readers := map[string]*pgx.Conn{"23000": other, "23002": cluster.Connect(localNode)}
		for id, reader := range readers {
			servertest.Execute(t, reader, "BEGIN; SELECT day FROM carts WHERE id = "+id+";"+insertTotal)
		}
		servertest.Execute(t, deleter, "COMMIT")
		for id, reader := range readers {
			expectSQLState(t, reader, "the read of cart "+id, "COMMIT", "40001")
		}
		if count := servertest.QueryValue[int](t, deleter, "SELECT count(*) FROM items WHERE id % 2 = 0"); count != 0 {
			t.Errorf("%d items of deleted carts remain", count)
		}
	})
}

func TestS31BulkWaiterDoesNotBlockTheCommitOfItsHolder(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		const load = "INSERT INTO events SELECT i, repeat('x', 2000) FROM generate_series($1::int, $1 + 2500) i"
		holder, waiter := cluster.Connect(localNode), cluster.Connect(localNode)
		servertest.Execute(t, holder, `CREATE TABLE events (id int PRIMARY KEY, payload text);
			CREATE TABLE loads (id int PRIMARY KEY, name text); INSERT INTO loads VALUES (1, ''), (2, '')`)
		servertest.Execute(t, holder, "BEGIN; UPDATE loads SET name = 'a' WHERE id = 2")
		servertest.Execute(t, holder, load, 0)
		servertest.Execute(t, waiter, "BEGIN")
		servertest.Execute(t, waiter, load, 10000)
		result := make(chan error, 1)
		go func() {
			_, err := waiter.Exec(t.Context(), "UPDATE loads SET name = name || 'b' WHERE id IN (1, 2); COMMIT")
			result <- err
		}()
		time.Sleep(time.Second)
		expectSQLState(t, cluster.Connect(localNode), "the row before the awaited one", "SELECT FROM loads WHERE id = 1 FOR UPDATE NOWAIT", "55P03")
		servertest.Execute(t, holder, "COMMIT")
		if err := <-result; err != nil {
			t.Fatalf("the waiter failed: %v", err)
		}
		servertest.WaitUntilTrue(t, holder, 0, "SELECT array_agg(name ORDER BY id) = '{b,ab}' FROM loads")
	})
}

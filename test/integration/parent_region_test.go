package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
)

const (
	threeLevelSchema = `
		CREATE TABLE customers (id int PRIMARY KEY, region text) WITH (` + byRowParameters + `);
		CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers, region text)
			WITH (` + byRowParameters + `, region_from = 'customer_id');
		CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders, sku int, region text)
			WITH (` + byRowParameters + `, region_from = 'order_id');
		INSERT INTO customers VALUES (1, 'us-east');
		INSERT INTO orders VALUES (1, 1);
		INSERT INTO lines VALUES (1, 1, 7)`
	moveCustomer = "UPDATE customers SET region = 'eu-west' WHERE id = 1"
)

func TestMoveOfAParentConflictsWithANewIndexOfItsDescendants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		mover, other := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, mover, threeLevelSchema)
		servertest.Execute(t, mover, "BEGIN; "+moveCustomer)
		indexCreated := make(chan error)
		go func() {
			_, err := other.Exec(t.Context(), "CREATE INDEX ON lines (sku)")
			indexCreated <- err
		}()
		time.Sleep(5 * time.Second) // The backfill waits for the moved row.
		_, err := mover.Exec(t.Context(), "COMMIT")
		if servertest.GetSQLState(err) != pgerrcode.SerializationFailure {
			t.Errorf("COMMIT returned %v, expected %s", err, pgerrcode.SerializationFailure)
		}
		if err := <-indexCreated; err != nil {
			t.Fatal(err)
		}
		const query = "SELECT count(*) FROM lines WHERE sku = 7 AND region = (SELECT region FROM customers)"
		if rowCount := servertest.QueryValue[int](t, other, query); rowCount != 1 {
			t.Errorf("the index has %d rows, expected 1", rowCount)
		}
	})
}

func TestMoveOfAParentWaitsForTableLocksOfItsDescendants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		mover, locker := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, mover, threeLevelSchema+"; SET lock_timeout = '1s'")
		for _, name := range []string{"orders", "lines"} {
			servertest.Execute(t, locker, "BEGIN; LOCK "+name+" IN SHARE MODE")
			_, err := mover.Exec(t.Context(), moveCustomer)
			if servertest.GetSQLState(err) != pgerrcode.LockNotAvailable {
				t.Errorf("with %s locked, the move returned %v, expected %s", name, err, pgerrcode.LockNotAvailable)
			}
			servertest.Execute(t, locker, "COMMIT")
		}
	})
}

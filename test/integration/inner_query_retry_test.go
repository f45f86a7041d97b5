package integration

import (
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

// Only its plan shows that the query writes. It must still lock its reads after a few conflicts.
func TestCopyOfWritingQueryDoesNotStarve(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		client, writer := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, client, `CREATE TABLE orders (id int PRIMARY KEY);
			CREATE TABLE credit (id int PRIMARY KEY, amount int);
			INSERT INTO credit VALUES (1, 1);
			CREATE TABLE options (name text PRIMARY KEY) WITH (home_region = 'us-west');
			CREATE FUNCTION place_order() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
				IF (SELECT amount FROM credit WHERE id = 1) <= 0 THEN RAISE 'no credit'; END IF;
				INSERT INTO orders VALUES (1);
				PERFORM FROM options WHERE name = 'currency';
			END $$;
			SET statement_timeout = '3s'`)
		var writers sync.WaitGroup
		var isStopped atomic.Bool
		writers.Go(func() {
			for ; !isStopped.Load(); time.Sleep(30 * time.Millisecond) {
				if _, err := writer.Exec(t.Context(), "UPDATE credit SET amount = amount + 1 WHERE id = 1"); err != nil {
					t.Errorf("the writer failed: %v", err)
				}
			}
		})
		time.Sleep(2 * time.Second)
		if _, err := client.PgConn().CopyTo(t.Context(), io.Discard, "COPY (SELECT place_order()) TO STDOUT"); err != nil {
			t.Errorf("COPY failed: %v", err)
		}
		isStopped.Store(true)
		writers.Wait()
	})
}

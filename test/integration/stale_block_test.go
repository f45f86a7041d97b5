package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

func TestEachQueryOfABlockMeetsItsStalenessBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		writer, reader := cluster.Connect(1), cluster.Connect(2)
		servertest.Execute(t, writer, `CREATE TABLE stock (sku int PRIMARY KEY, available int);
			CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO stock SELECT generate_series(1, 8), 10`)
		sku := 0
		for _, begin := range []string{"BEGIN", "BEGIN; TABLE notes"} {
			servertest.Execute(t, reader, begin)
			for range 4 {
				sku++
				servertest.Execute(t, writer, "UPDATE stock SET available = 0 WHERE sku = $1", sku)
				time.Sleep(2 * time.Second)
				servertest.WaitUntilTrue(t, reader, 0, `SELECT /*+ max_staleness(1s) */ available = 0
					AND read_timestamp() >= statement_timestamp() - interval '1s' FROM stock WHERE sku = $1`, sku)
			}
			servertest.Execute(t, reader, "COMMIT")
		}
	})
}

func TestSequenceAndLockCallsReadFreshData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		writer, reader := cluster.Connect(1), cluster.Connect(2)
		servertest.Execute(t, writer, `CREATE TABLE stock (sku int PRIMARY KEY) WITH (read_replicas = 1);
			CREATE SEQUENCE skus; CREATE VIEW next_sku AS SELECT nextval('skus'); INSERT INTO stock VALUES (1)`)
		time.Sleep(5 * time.Second)
		servertest.Execute(t, writer, "INSERT INTO stock VALUES (100)")
		servertest.Execute(t, reader,
			"BEGIN; SET LOCAL max_staleness = '1min'; SELECT setval('skus', max(sku)) FROM stock; COMMIT")
		servertest.WaitUntilTrue(t, reader, 0, "SELECT nextval('skus') = 101")

		servertest.Execute(t, writer, "INSERT INTO stock VALUES (200)")
		servertest.Execute(t, reader, "BEGIN; SET LOCAL max_staleness = '1min'")
		highest := servertest.QueryValue[int](t, reader, "SELECT max(sku) FROM stock")
		_, err := reader.Exec(t.Context(), "SELECT setval('skus', $1)", highest)
		if highest != 100 || servertest.GetSQLState(err) != "40001" {
			t.Errorf("setval to %d returned %v, expected 40001 after a stale read of 100", highest, err)
		}
		servertest.Execute(t, reader, "ROLLBACK")

		for _, query := range []string{
			"SELECT setval('skus', 1)", "TABLE next_sku", "SELECT pg_try_advisory_xact_lock(1)",
			"EXPLAIN ANALYZE SELECT setval('skus', 1)",
		} {
			if _, err := reader.Exec(t.Context(), "/*+ max_staleness(1min) */ "+query); servertest.GetSQLState(err) != "0A000" {
				t.Errorf("%s: error %v, expected 0A000", query, err)
			}
		}
	})
}

func TestStaleBlockMovesBackToThePartitionedRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		connection := cluster.Connect(2)
		for table, parameters := range map[string]string{
			"stock": "home_region = 'eu-west', read_replicas = 1", "prices": "locality = 'global'",
			"orders": "home_region = 'us-west'", "carts": "home_region = 'us-east', read_replicas = 1",
		} {
			servertest.Execute(t, connection, "CREATE TABLE "+table+" (k int PRIMARY KEY, v int) WITH ("+parameters+")")
			servertest.Execute(t, connection, "INSERT INTO "+table+" VALUES (1, 0), (2, 0)")
		}
		time.Sleep(5 * time.Second)
		cluster.Isolate(3)
		time.Sleep(5 * time.Second)
		servertest.Execute(t, connection, "UPDATE prices SET v = 1 WHERE k = 2; UPDATE orders SET v = 1 WHERE k = 2")
		servertest.Execute(t, connection, "INSERT INTO carts VALUES (3, 0)")
		time.Sleep(10 * time.Second)
		const query = "SELECT stock.v + prices.v = 0 AND read_timestamp() < now() - interval '10s' FROM stock, prices"
		for firstQuery, expectedCode := range map[string]string{
			"SELECT v FROM prices WHERE k = 1":                      "",
			"SELECT * FROM orders JOIN carts USING (k) WHERE k = 1": "",
			"SELECT count(*) FROM orders":                           "",
			"SELECT v FROM prices WHERE k = 2":                      "58R01",
			"SELECT sum(v) FROM orders":                             "58R01",
			"SELECT v FROM carts WHERE k = 3":                       "58R01",
			"SELECT count(*) FROM carts":                            "58R01",
			"SELECT read_timestamp()":                               "58R01",
			"DECLARE c CURSOR FOR TABLE prices":                     "58R01",
		} {
			servertest.Execute(t, connection, "BEGIN; SET LOCAL max_staleness = '1h'")
			servertest.Execute(t, connection, firstQuery)
			var isOld bool
			err := connection.QueryRow(t.Context(), query+" WHERE stock.k = 1 AND prices.k = 2").Scan(&isOld)
			if servertest.GetSQLState(err) != expectedCode || err == nil && !isOld {
				t.Errorf("after %s: result %t and error %v, expected SQLSTATE %q", firstQuery, isOld, err, expectedCode)
			}
			servertest.Execute(t, connection, "ROLLBACK")
		}
	})
}

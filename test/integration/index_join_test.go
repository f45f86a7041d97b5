package integration

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

const (
	indexJoinRoundTrip = 10 * time.Millisecond
	indexJoinQuery     = `SELECT sum(amount) FROM items WHERE owner = $1`
)

// runIndexJoinTest calls check with a connection to each node. Owner 1 has the amounts 1, 101 and 201.
func runIndexJoinTest(t *testing.T, key, index string, check func(*testing.T, []*pgx.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{
			Regions: []string{"us-east"}, LocalRoundTrip: indexJoinRoundTrip,
		})
		var connections []*pgx.Conn
		for _, node := range cluster.ListNodes() {
			connections = append(connections, cluster.Connect(node))
		}
		servertest.Execute(t, connections[0], fmt.Sprintf(`CREATE TABLE items (
			id %s, amount int NOT NULL, owner int NOT NULL, position int NOT NULL, PRIMARY KEY (id, position))
			WITH (locality = 'regional');
			CREATE %s`, key, index))
		servertest.Execute(t, connections[0], `INSERT INTO items (amount, owner, position)
			SELECT n, n % 100, n FROM generate_series(1, 300) n`)
		time.Sleep(time.Second)
		check(t, connections)
	})
}

func expectAmountSum(t *testing.T, connection *pgx.Conn, expected int) {
	t.Helper()
	if sum := servertest.QueryValue[int](t, connection, indexJoinQuery, 1); sum != expected {
		t.Errorf("the amounts sum to %d, expected %d", sum, expected)
	}
}

func TestQueryThroughAnIndexTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	for key, index := range map[string]string{
		"bigint DEFAULT -7":              "INDEX ON items (owner DESC)",
		"varchar(9) DEFAULT 'a'":         "INDEX ON items (owner, position DESC)",
		"uuid DEFAULT gen_random_uuid()": "UNIQUE INDEX ON items (owner, position)",
	} {
		runIndexJoinTest(t, key, index, func(t *testing.T, connections []*pgx.Conn) {
			for _, connection := range connections {
				expectAmountSum(t, connection, 303)
				startedAt := time.Now()
				expectAmountSum(t, connection, 303)
				if elapsed := time.Since(startedAt); elapsed >= 2*indexJoinRoundTrip {
					t.Errorf("with %s the query took %v, expected at most one round trip", index, elapsed)
				}
			}
		})
	}
}

func TestQueryThroughAnIndexSeesOwnWrites(t *testing.T) {
	t.Parallel()
	runIndexJoinTest(t, "int DEFAULT 0", "INDEX ON items (owner)", func(t *testing.T, connections []*pgx.Conn) {
		for _, connection := range connections {
			for write, expected := range map[string]int{
				`DELETE FROM items WHERE position = 1`:                      302,
				`UPDATE items SET amount = 5 WHERE position = 1`:            307,
				`UPDATE items SET amount = amount + 1 WHERE position = 101`: 304,
				`INSERT INTO items VALUES (0, 10, 1, 0)`:                    313,
			} {
				servertest.Execute(t, connection, "BEGIN; "+write)
				expectAmountSum(t, connection, expected)
				servertest.Execute(t, connection, "ROLLBACK")
			}
		}
	})
}

func TestRowsReadThroughAnIndexAreValidated(t *testing.T) {
	t.Parallel()
	runIndexJoinTest(t, "int DEFAULT 0", "INDEX ON items (owner)", func(t *testing.T, connections []*pgx.Conn) {
		for i, reader := range connections {
			servertest.Execute(t, reader, "BEGIN")
			expectAmountSum(t, reader, 303+i)
			writer := connections[(i+1)%len(connections)]
			servertest.Execute(t, writer, `UPDATE items SET amount = amount + 1 WHERE id = 0 AND position = 1`)
			_, err := reader.Exec(t.Context(), `DELETE FROM items WHERE id = 0 AND position = 2; COMMIT`)
			if servertest.GetSQLState(err) != "40001" {
				t.Errorf("the commit after an overwritten read returned %v, expected 40001", err)
			}
			servertest.Execute(t, reader, "ROLLBACK")
		}
	})
}

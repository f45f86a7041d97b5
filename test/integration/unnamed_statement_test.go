package integration

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/server/servertest"
)

func TestUnnamedStatementAdoptsANewColumn(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		client, rival, migrator := cluster.Connect(1).PgConn(), cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, migrator, "CREATE TABLE carts (id int PRIMARY KEY, state text); INSERT INTO carts VALUES (1, '')")
		const update = "UPDATE carts SET state = state || 'x' WHERE id = 1 RETURNING *"
		columnCount := 2
		runBesideAddColumn := func(send func() *pgconn.ResultReader) (result *pgconn.Result) {
			servertest.Execute(t, rival, "BEGIN; SELECT state FROM carts WHERE id = 1 FOR UPDATE")
			var statement sync.WaitGroup
			statement.Go(func() { result = send().Read() })
			time.Sleep(100 * time.Millisecond)
			columnCount++
			servertest.Execute(t, migrator, fmt.Sprintf("ALTER TABLE carts ADD added_%d int", columnCount))
			servertest.Execute(t, rival, "ROLLBACK")
			statement.Wait()
			return result
		}
		result := runBesideAddColumn(func() *pgconn.ResultReader {
			return client.ExecParams(t.Context(), update, nil, nil, nil, nil)
		})
		if result.Err != nil || len(result.FieldDescriptions) != 3 || fmt.Sprintf("%s", result.Rows) != "[[1 x ]]" {
			t.Errorf("error %v, %d columns and rows %s, expected one row of 3 columns",
				result.Err, len(result.FieldDescriptions), result.Rows)
		}

		// A client that has seen a description relies on it.
		if _, err := client.Prepare(t.Context(), "", update, nil); err != nil {
			t.Fatal(err)
		}
		result = runBesideAddColumn(func() *pgconn.ResultReader { return client.ExecPrepared(t.Context(), "", nil, nil, nil) })
		if servertest.GetSQLState(result.Err) != pgerrcode.FeatureNotSupported {
			t.Errorf("the described statement returned %v, expected 0A000", result.Err)
		}
	})
}

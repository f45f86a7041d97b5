package admin_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

// Like the drop of a region, the statement looks for one row at a remote leader, which still stores the rows of a bulk deletion.
// One round trip for each would take hours of virtual time.
func TestSearchForOneRowPassesManyDeletedRowsInFewRequests(t *testing.T) {
	runWithCluster(t, func(t *testing.T, _ *servertest.Cluster, connection *pgx.Conn) {
		servertest.Execute(t, connection, "CREATE TABLE private (region text, id int, note text, PRIMARY KEY (region, id)) WITH ("+
			byRow+", read_replicas = 0)")
		servertest.Execute(t, connection, "INSERT INTO private SELECT 'eu-west', id, 'x' FROM generate_series(1, 150000) id")
		time.Sleep(15 * time.Second)
		servertest.Execute(t, connection, "DELETE FROM private")
		servertest.Execute(t, connection, "SET statement_timeout = '1min'")
		servertest.Execute(t, connection, "CREATE INDEX ON private (note)")
	})
}

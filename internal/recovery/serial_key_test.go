package recovery_test

import (
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
)

// The backup brings back a key that had been deleted when the run started.
func TestS23RecoveredKeyIsNotDrawnAgain(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection, lost := cluster.Connect(1), cluster.ListNodes("eu-west")
		servertest.Execute(t, connection, `CREATE TABLE orders (region text, id serial PRIMARY KEY)
			WITH (locality = 'regional_by_row', region_column = 'region', read_replicas = 0)`)
		servertest.Execute(t, connection, "INSERT INTO orders VALUES ('eu-west', 2)")
		options := acceptLoss("eu-west")
		options.Backup = takeBackup(t, connection, "")
		servertest.Execute(t, connection, "DELETE FROM orders")
		servertest.Execute(t, connection, "INSERT INTO orders VALUES ('us-east')")
		cluster.Kill(lost...)
		wipeAndRestart(t, cluster, lost...)
		requireOutput(t, cluster, 1, options, "Recovered")
		expectRefusal(t, connection, "INSERT INTO orders VALUES ('us-east')", pgerrcode.UniqueViolation)
	})
}

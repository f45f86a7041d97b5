package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

func TestDrainDoesNotCountAVoterWithoutSpaceForItsBacklog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := new(sizedFS)
		disk.freeBytes.Store(500 << 20)
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion,
			Configure: func(id clusterid.NodeID, config *server.Config) {
				if id == 3 {
					disk.FS, config.FS = config.FS, disk
				}
			}})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE files (content text); INSERT INTO files VALUES ('')")
		cluster.Kill(3)
		for range 16 {
			servertest.Execute(t, connection,
				"INSERT INTO files SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 16000)")
		}
		disk.freeBytes.Store(100 << 20)
		cluster.Restart(3)
		time.Sleep(10 * time.Second)
		const isReported = "SELECT EXISTS (SELECT FROM regionsql.problems WHERE message LIKE '%lacks the vote of node 3%')"
		_, err := connection.Exec(t.Context(), "SELECT regionsql.drain_node(2)")
		if servertest.GetSQLState(err) != pgerrcode.ObjectNotInPrerequisiteState {
			t.Fatalf("the drain returned %v, expected 55000", err)
		}
		servertest.WaitUntilTrue(t, connection, 0, isReported)

		disk.freeBytes.Store(500 << 20)
		servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT NOT ("+isReported+")")
		servertest.Execute(t, connection, "SELECT regionsql.drain_node(2)")
	})
}

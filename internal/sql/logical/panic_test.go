package logical_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/base/invariant"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestPanicOfASenderEndsOnlyItsStream(t *testing.T) {
	invariant.AllowPanics(t)
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, Configure: servertest.InjectReadPanics})
		operator, c := cluster.Connect(1), consumer{connection: connectForReplication(t, cluster, 1)}
		executeEach(t, operator, createCounter)
		_, err := pglogrepl.CreateReplicationSlot(t.Context(), c.connection, "s", "pgoutput", pglogrepl.CreateReplicationSlotOptions{})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, startReplication(t, c.connection, 0))
		c.connection.Frontend().Send(&pgproto3.CopyData{Data: []byte(servertest.PanicText)})
		testutil.RequireNoError(t, c.connection.Frontend().Flush())
		testutil.ExpectError(t, c.receiveFor(5*time.Second), pgerrcode.InternalError)

		executeEach(t, operator, "UPDATE counter SET n = 1")
		c.connection = connectForReplication(t, cluster, 1)
		testutil.RequireNoError(t, startReplication(t, c.connection, c.position))
		testutil.RequireNoError(t, c.receiveFor(5*time.Second))
		if len(c.values) != 1 || c.values[0] != 1 {
			t.Errorf("the next stream has the values %v, expected [1]", c.values)
		}
	})
}

package ddl_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestDatabaseInUseIsDroppedOnlyByForce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		admin := cluster.Connect(1)
		createAndConnect := func(node clusterid.NodeID) *pgx.Conn {
			servertest.Execute(t, admin, "CREATE DATABASE shop OWNER clerk")
			config := cluster.Connect(node).Config()
			config.Database = "shop"
			connection, err := pgx.ConnectConfig(t.Context(), config)
			testutil.RequireNoError(t, err)
			t.Cleanup(func() { connection.Close(t.Context()) })
			return connection
		}
		expectCode := func(connection *pgx.Conn, statement, code string) {
			if _, err := connection.Exec(t.Context(), statement); servertest.GetSQLState(err) != code {
				t.Fatalf("%s returned %v, expected %s", statement, err, code)
			}
		}
		servertest.Execute(t, admin, "CREATE USER clerk PASSWORD 'secret'")
		owner, err := cluster.TryConnectAs(t.Context(), 1, "clerk", "secret")
		testutil.RequireNoError(t, err)
		defer owner.Close(t.Context())

		for _, node := range []clusterid.NodeID{1, 3} {
			user := createAndConnect(node)
			expectCode(admin, "DROP DATABASE shop", pgerrcode.ObjectInUse)
			expectCode(admin, "ALTER DATABASE shop RENAME TO store", pgerrcode.ObjectInUse)
			expectCode(admin, "SELECT; DROP DATABASE shop (FORCE)", pgerrcode.ActiveSQLTransaction)
			expectCode(owner, "DROP DATABASE shop (FORCE)", pgerrcode.InsufficientPrivilege)
			servertest.Execute(t, user, "BEGIN; CREATE TABLE t ()")
			servertest.Execute(t, admin, "DROP DATABASE shop (FORCE)")
			if user.Ping(t.Context()) == nil {
				t.Errorf("the session on node %d outlived its database", node)
			}
		}

		leaving := createAndConnect(3)
		time.AfterFunc(time.Second, func() { leaving.Close(t.Context()) })
		servertest.Execute(t, admin, "DROP DATABASE shop")

		createAndConnect(3)
		cluster.Kill(3)
		servertest.Execute(t, admin, "DROP DATABASE shop")
	})
}

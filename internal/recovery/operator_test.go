package recovery_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const createOperator = "CREATE USER oncall SUPERUSER PASSWORD 'old'"

var asOperator = servertest.RecoverOptions{Name: "global", AcceptsDataLoss: true, User: "oncall", Password: "old"}

func TestRecoveryLoginRunsNoOtherStatement(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(1), createPrices+"; ALTER DATABASE defaultdb SET app.token = 'secret'")
		cluster.Isolate(3)
		time.Sleep(6 * time.Minute)
		options := servertest.RecoverOptions{Name: "global", OnConnect: func(connection *pgconn.PgConn) {
			for _, statement := range []string{
				"SELECT /*+ max_staleness(10m) */ * FROM prices", "SELECT 1", "COPY regionsql.backup TO STDOUT",
				"SHOW app.token", "SHOW regions", "SET application_name = 'other'", "BEGIN",
			} {
				err := connection.Exec(t.Context(), statement).Close()
				if servertest.GetSQLState(err) != "58R01" {
					t.Errorf("%s returned %v, expected 58R01", statement, err)
				}
			}
		}}
		requireOutput(t, cluster, 3, options, "Warning: if those nodes are only cut off", "Nothing was changed")
	})
}

func TestOpenSessionOfARevokedSuperuserCannotRecover(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, options := cluster.Connect(1), asOperator
		servertest.Execute(t, connection, createOperator)
		options.OnConnect = func(*pgconn.PgConn) {
			servertest.Execute(t, connection, "ALTER USER oncall NOSUPERUSER")
			cluster.Isolate(3)
			time.Sleep(10 * time.Second)
		}
		_, err := cluster.Recover(t.Context(), 3, options)
		testutil.ExpectError(t, err, "42501")
	})
}

func TestRecoveryLoginIsCheckedAgainOnceItsNodeHasNewerRoles(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, options := cluster.Connect(1), asOperator
		servertest.Execute(t, connection, createOperator)
		cluster.Isolate(3)
		servertest.Execute(t, connection, "ALTER USER oncall PASSWORD 'new'")
		options.OnConnect = func(*pgconn.PgConn) {
			cluster.Network.Heal()
			time.Sleep(10 * time.Second)
			cluster.Isolate(3)
			time.Sleep(10 * time.Second)
		}
		_, err := cluster.Recover(t.Context(), 3, options)
		testutil.ExpectError(t, err, "28P01")
	})
}

// Node 5 reaches node 4 only while it computes the plan.
func TestOldPasswordIsRefusedIfASurvivorHasNewerRoles(t *testing.T) {
	options := servertest.Options{NodesPerRegion: 1, Regions: []string{"a", "b", "c", "d", "e"}}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createOperator+"; ALTER USER oncall SET unavailable_timeout = '1s'")
		cluster.Isolate(5)
		servertest.Execute(t, connection, "ALTER USER oncall PASSWORD 'new'")
		cluster.Kill(1, 2, 3)
		time.Sleep(10 * time.Second)
		time.AfterFunc(3*time.Second, cluster.Network.Heal)
		_, err := cluster.Recover(t.Context(), 5, asOperator)
		testutil.ExpectError(t, err, "28P01")
		requireOutput(t, cluster, 4, destroyOthers(cluster, 4, 5), "Recovered")
	})
}

// Only the operator's node, 6, cannot reach the leaders.
func TestGroupWhoseLeaderIsUnreachableHasItsQuorum(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createPrices+";"+createCounters)
		time.Sleep(10 * time.Second)
		leader := servertest.QueryValue[clusterid.NodeID](t, connection,
			"SELECT leader_node_id FROM regionsql.ranges WHERE home_region = 'eu-west'")
		setBlocked(cluster, []clusterid.NodeID{6}, []clusterid.NodeID{leader}, true)
		requireOutput(t, cluster, 6, acceptLoss("eu-west"), "has its quorum")
		setBlocked(cluster, []clusterid.NodeID{6}, cluster.ListNodes("us-east"), true)
		requireOutput(t, cluster, 6, acceptLoss("global"), "has its quorum")
		expectTrue(t, connection, "UPDATE prices SET price = 11 RETURNING true")
	})
}

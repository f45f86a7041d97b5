package integration

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

const createEuropeanOrders = "CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'eu-west')"

// killAndDetect returns once node 1 counts nodes as unreachable.
func killAndDetect(cluster *servertest.Cluster, nodes ...clusterid.NodeID) {
	cluster.Kill(nodes...)
	for _, node := range nodes {
		for cluster.GetServer(1).Placement().Host.Transport.IsReachable(node) {
			time.Sleep(time.Second)
		}
	}
}

func expectRegionUnavailable(t *testing.T, connection *pgx.Conn, statement string) {
	t.Helper()
	if _, err := connection.Exec(t.Context(), statement); servertest.GetSQLState(err) != pgerror.RegionUnavailable {
		t.Errorf("%s returned %v, expected 58R01", statement, err)
	}
}

func TestNewGroupNeedsAMajorityOfAllItsVoters(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		connection := cluster.Connect(1)
		killAndDetect(cluster, 8, 9)
		expectRegionUnavailable(t, connection, createEuropeanOrders)

		cluster.Restart(8)
		time.Sleep(5 * time.Second)
		servertest.Execute(t, connection, createEuropeanOrders)
		servertest.Execute(t, connection, "INSERT INTO orders VALUES (1)")
		cluster.Restart(9)
		servertest.WaitUntilTrue(t, connection, time.Minute,
			"SELECT count(*) = 3 FROM regionsql.replicas WHERE home_region = 'eu-west' AND role IN ('leader', 'follower')")

		killAndDetect(cluster, 8, 9)
		expectRegionUnavailable(t, connection, "SELECT regionsql.move_range('orders', 1)")
	})
}

func TestMoveTargetListsUnreachableVoters(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createEuropeanOrders)
		killAndDetect(cluster, 9)
		target := servertest.QueryValue[int](t, connection, "SELECT regionsql.move_range('orders', 1)")
		if voters := cluster.GetServer(1).Placement().Registry.Get().Groups[clusterid.GroupID(target)].Voters; len(voters) != 3 {
			t.Errorf("the target has the voters %v, expected 3", voters)
		}
	})
}

func TestRecoveryNeedsAMajorityOfTheNewVoters(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createEuropeanOrders)
		for _, node := range cluster.ListNodes("eu-west") {
			cluster.Wipe(node)
		}
		recoverAfterStart := func(node clusterid.NodeID) error {
			cluster.Restart(node)
			time.Sleep(10 * time.Second)
			_, err := cluster.Recover(t.Context(), 1, servertest.RecoverOptions{Name: "eu-west", AcceptsDataLoss: true})
			return err
		}
		if err := recoverAfterStart(7); err == nil || !strings.Contains(err.Error(), "needs 2 running nodes") {
			t.Errorf("the recovery on one of three nodes returned %v, expected a refusal", err)
		}
		if err := recoverAfterStart(8); err != nil {
			t.Fatal(err)
		}
		servertest.Execute(t, connection, "INSERT INTO orders VALUES (1)")
	})
}

func TestRecoveredGlobalGroupLeadsOnlyWithItsQuorum(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		cluster.Kill(cluster.ListNodes("us-east", "us-west")...)
		time.Sleep(10 * time.Second)
		result := make(chan error, 1)
		go func() {
			_, err := cluster.Recover(t.Context(), 7, servertest.RecoverOptions{
				Name: "global", AcceptsDataLoss: true, DestroyedRegions: []string{"us-east", "us-west"},
			})
			result <- err
		}()
		for ; len(result) == 0 && !t.Failed(); time.Sleep(time.Millisecond) {
			for _, node := range cluster.ListNodes("eu-west") {
				controller := cluster.GetServer(node).Placement()
				if controller.IsLeader(clusterid.GlobalGroup) && len(controller.Replication.GetStatus()[0].Voters) == 1 {
					t.Errorf("node %d accepts commits as the only voter", node)
				}
			}
		}
		if err := <-result; err != nil {
			t.Fatal(err)
		}
	})
}

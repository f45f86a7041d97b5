package placement_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/placement"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

var fiveRegions = []string{"us-east", "us-west", "eu-west", "sa-east", "ap-northeast"}

// westSchema has one table with read replicas and one without, both in us-west.
const westSchema = `
CREATE TABLE stock (id int PRIMARY KEY, note text) WITH (locality = 'regional', home_region = 'us-west');
CREATE TABLE orders (id int PRIMARY KEY, note text) WITH (locality = 'regional', home_region = 'us-west', read_replicas = 0);`

// waitForWest waits until the row of us-west in regionsql.regions meets condition.
func waitForWest(t *testing.T, connection *pgx.Conn, timeout time.Duration, condition string) {
	t.Helper()
	servertest.WaitUntilTrue(t, connection, timeout, "SELECT "+condition+" FROM regionsql.regions WHERE region = 'us-west'")
}

// waitForRanges waits until all rows of table in regionsql.ranges meet condition.
func waitForRanges(t *testing.T, connection *pgx.Conn, timeout time.Duration, table, condition string) {
	t.Helper()
	servertest.WaitUntilTrue(t, connection, timeout,
		"SELECT bool_and("+condition+") FROM regionsql.ranges WHERE table_name = $1", table)
}

func TestExportSettingsTakeEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{Regions: fiveRegions, NodesPerRegion: 1}, placement.Policy{})
		connection := cluster.Connect(2)
		servertest.Execute(t, connection, westSchema)
		servertest.Execute(t, connection, "INSERT INTO stock VALUES (1); INSERT INTO orders VALUES (1)")
		waitForWest(t, connection, 0, "export = 'replicated' AND enforced_losses = 1 AND excluded_tables = '{defaultdb.public.orders}'")
		waitForRanges(t, connection, 0, "stock", "cardinality(witnesses) = 4 AND cardinality(standbys) = 1 AND standbys <@ read_replicas")
		waitForRanges(t, connection, 0, "orders", "witnesses || standbys = '{}'")

		servertest.Execute(t, connection, "SELECT regionsql.set_region('us-west', 'all', 2)")
		waitForWest(t, connection, 0, "tolerated_losses = 2 AND enforced_losses = 1 AND unexported_group_count = 1")
		waitForWest(t, connection, time.Minute, "enforced_losses = 2 AND unexported_group_count = 0 AND excluded_tables = '{}'")
		waitForRanges(t, connection, 0, "stock", "cardinality(witnesses) = 4 AND cardinality(standbys) = 2")
		waitForRanges(t, connection, 0, "orders", "cardinality(witnesses) = 4 AND cardinality(standbys) = 2 AND read_replicas = '{}'")

		servertest.Execute(t, connection, "SELECT regionsql.set_region('us-west', 'replicated', NULL)")
		servertest.Execute(t, connection, "SELECT regionsql.set_region('us-west', NULL, 0)")
		waitForWest(t, connection, 0, "export = 'replicated' AND enforced_losses = 0")
		waitForRanges(t, connection, 0, "orders", "witnesses || standbys = '{}'")
		waitForRanges(t, connection, time.Minute, "stock", "cardinality(witnesses) = 4 AND cardinality(standbys) = 1")

		for _, arguments := range []string{"'us-west', 'some', 1", "'us-west', 'all', 3", "'us-west', NULL, -1"} {
			_, err := connection.Exec(t.Context(), "SELECT regionsql.set_region("+arguments+")")
			if servertest.GetSQLState(err) != pgerrcode.InvalidParameterValue {
				t.Errorf("set_region(%s) returned %v", arguments, err)
			}
		}
	})
}

// findGroup returns node 1's record of the group that holds the first range of table.
func findGroup(t *testing.T, cluster *servertest.Cluster, connection *pgx.Conn, table string) *topology.Group {
	t.Helper()
	id := servertest.QueryValue[int](t, connection,
		"SELECT group_id FROM regionsql.ranges WHERE table_name = $1 AND start_key IS NULL", table)
	return cluster.GetServer(1).Placement().Registry.Get().Groups[clusterid.GroupID(id)]
}

func TestExportSettingsThatCannotHoldAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{NodesPerRegion: 1, Export: "all"}, placement.Policy{})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, westSchema)
		cluster.Kill(2)
		for arguments, expected := range map[string]string{
			"'eu-west', NULL, 2":            pgerrcode.InvalidParameterValue,
			"'us-west', 'replicated', NULL": pgerrcode.ObjectNotInPrerequisiteState,
		} {
			_, err := connection.Exec(t.Context(), "SELECT regionsql.set_region("+arguments+")")
			if servertest.GetSQLState(err) != expected {
				t.Errorf("set_region(%s) returned %v, expected SQLSTATE %s", arguments, err, expected)
			}
		}
		waitForWest(t, connection, 0, "export = 'all'")
	})
}

func TestWitnessesAndStandbyOfADeadRegionAreReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := servertest.Options{Regions: fiveRegions, NodesPerRegion: 2, Export: "all"}
		cluster := startCluster(t, options, placement.Policy{DeadNodeTimeout: 8 * time.Second})
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, westSchema)
		servertest.Execute(t, connection, "INSERT INTO orders SELECT generate_series(1, 100)")
		flushStores(t, cluster)
		group := findGroup(t, cluster, connection, "orders")
		dead := cluster.ListNodes(fiveRegions[(group.Standbys[0]-1)/2])
		cluster.Kill(dead...)
		const countProblems = "SELECT count(*) = $1 FROM regionsql.problems WHERE kind = 'group_unrecoverable' AND group_id = $2"
		servertest.WaitUntilTrue(t, connection, 8*time.Second, countProblems, 1, group.ID)
		waitForRanges(t, connection, 20*time.Second, "orders", fmt.Sprintf(
			"cardinality(witnesses) = 4 AND cardinality(standbys) = 1 AND NOT (witnesses || standbys) && '{%d, %d}'", dead[0], dead[1]))
		servertest.WaitUntilTrue(t, connection, 2*time.Second, countProblems, 0, group.ID)
		servertest.WaitUntilTrue(t, connection, 0, `SELECT count(*) = 4 AND count(DISTINCT region) = 3
			FROM regionsql.witnesses WHERE group_id = $1 AND state = 'reporting' AND closed_timestamp_lag_ms < 300`, group.ID)
		servertest.WaitUntilTrue(t, connection, 0,
			"SELECT count(*) = 1 FROM regionsql.replicas WHERE group_id = $1 AND is_standby", group.ID)
	})
}

// recordingNetwork records the bytes that a node receives from other nodes.
type recordingNetwork struct {
	transport.Network
	mutex    sync.Mutex
	received []byte
}

func (n *recordingNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return recordingListener{listener, n}, err
}

func (n *recordingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	return recordingConnection{connection, n}, err
}

func (n *recordingNetwork) hasReceived(text string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return bytes.Contains(n.received, []byte(text))
}

type recordingListener struct {
	net.Listener
	network *recordingNetwork
}

func (l recordingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return recordingConnection{connection, l.network}, err
}

type recordingConnection struct {
	net.Conn
	network *recordingNetwork
}

func (c recordingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.network.received = append(c.network.received, buffer[:count]...)
	return count, err
}

func TestNoByteOfAnExcludedTableLeavesItsRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		networks := map[clusterid.NodeID]*recordingNetwork{1: {}, 3: {}}
		cluster := startCluster(t, servertest.Options{NodesPerRegion: 1, Configure: func(id clusterid.NodeID, config *server.Config) {
			if network := networks[id]; network != nil {
				network.Network, config.Network = config.Network, network
			}
		}}, placement.Policy{})
		connection := cluster.Connect(2)
		servertest.Execute(t, connection, westSchema+"CREATE INDEX ON orders (note); CREATE TABLE east (id int PRIMARY KEY)")
		servertest.Execute(t, connection, "INSERT INTO orders VALUES (1, 'resident-1'); INSERT INTO stock VALUES (1, 'exported-1')")
		servertest.Execute(t, connection, "INSERT INTO orders VALUES (2, 'resident-2'); INSERT INTO east VALUES (1)")
		flushStores(t, cluster)
		cluster.AddNode("us-west")
		servertest.Execute(t, connection, "SELECT regionsql.move_range('orders', 1)")
		waitForMoves(t, connection)
		for id, network := range networks {
			if !network.hasReceived("exported-1") || network.hasReceived("resident") {
				t.Errorf("node %d has received the exported row: %t, and an excluded row: %t",
					id, network.hasReceived("exported-1"), network.hasReceived("resident"))
			}
		}

		servertest.Execute(t, connection, "SELECT regionsql.set_region('us-west', 'all', NULL)")
		waitForWest(t, connection, time.Minute, "unexported_group_count = 0")
		servertest.Execute(t, connection, "INSERT INTO orders VALUES (3, 'exported-3'); INSERT INTO east VALUES (3)")
		servertest.Execute(t, connection, "SELECT regionsql.set_region('us-west', 'replicated', NULL)")
		servertest.Execute(t, connection, "INSERT INTO orders VALUES (4, 'resident-4')")
		servertest.WaitUntilTrue(t, connection, 5*time.Second, `SELECT count(*) = 0 FROM (
			SELECT group_id, region FROM regionsql.replicas UNION ALL SELECT group_id, region FROM regionsql.witnesses) copies
			WHERE group_id = $1 AND region <> 'us-west'`, findGroup(t, cluster, connection, "orders").ID)
		for id, network := range networks {
			if !network.hasReceived("exported-3") || network.hasReceived("resident-4") {
				t.Errorf("node %d has received the row of export = all: %t, and the later one: %t",
					id, network.hasReceived("exported-3"), network.hasReceived("resident-4"))
			}
		}
	})
}

func TestEnforcedLossesFollowTheNumberOfRegions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{Regions: twoRegions, NodesPerRegion: 1, Export: "all"}, placement.Policy{})
		connection := cluster.Connect(1)
		const hasLosses = "SELECT array_agg(enforced_losses)::text = $1 AND bool_and(export_lag_ms < 1000) FROM regionsql.regions"
		servertest.Execute(t, connection, "CREATE TABLE east (id int PRIMARY KEY) WITH (read_replicas = 0); INSERT INTO east VALUES (1)")
		servertest.WaitUntilTrue(t, connection, 5*time.Second, hasLosses, "{0,1}")
		servertest.Execute(t, connection, "SELECT regionsql.add_region('eu-west')")
		added := cluster.AddNode("eu-west")
		servertest.WaitUntilTrue(t, connection, time.Minute, hasLosses, "{1,1,1}")
		servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT bool_and(state = 'open') FROM regionsql.regions")
		servertest.Execute(t, connection, "SELECT regionsql.drop_region('us-west')")
		if group := findGroup(t, cluster, connection, "east"); !slices.Equal(group.Standbys, []clusterid.NodeID{added}) {
			t.Errorf("after the drop the standbys are %v, expected node %d", group.Standbys, added)
		}
		servertest.WaitUntilTrue(t, connection, 5*time.Second, hasLosses, "{0,1}")
	})
}

func TestDrainOfTheLastWitnessIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{Regions: fiveRegions, NodesPerRegion: 2, ToleratedLosses: new(2)}, placement.Policy{})
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, westSchema)
		witnesses := findGroup(t, cluster, connection, "stock").Witnesses
		cluster.Kill(witnesses[0])
		servertest.Execute(t, connection, "SELECT regionsql.drain_node($1)", witnesses[1])
		_, err := connection.Exec(t.Context(), "SELECT regionsql.drain_node($1)", witnesses[2])
		if !strings.Contains(fmt.Sprint(err), "its cross-region commits need 2") {
			t.Errorf("the drain of a third witness returned %v", err)
		}
	})
}

// The planner of a move does not poll the other regions.
func TestNewGroupKeepsNoDeadStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{}, placement.Policy{})
		connection := cluster.Connect(4)
		servertest.Execute(t, connection, "CREATE TABLE stock (id int PRIMARY KEY) WITH (home_region = 'us-west')")
		deadNodes := servertest.QueryValue[[]clusterid.NodeID](t, connection, `SELECT array_agg(node_id) FROM regionsql.nodes
			WHERE region = (SELECT region FROM regionsql.nodes, regionsql.ranges WHERE node_id = standbys[1])`)
		cluster.Kill(deadNodes...)
		time.Sleep(5 * time.Second)
		group := servertest.QueryValue[clusterid.GroupID](t, connection, "SELECT regionsql.move_range('stock', 1)")
		servertest.WaitUntilTrue(t, connection, placement.DefaultDeadNodeTimeout/4,
			"SELECT group_id = $1 AND NOT standbys && $2::int[] FROM regionsql.ranges", group, deadNodes)
	})
}

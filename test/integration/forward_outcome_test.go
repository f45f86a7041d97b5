package integration

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// Each statement adds 1 to its own row of stock, which is in us-west. $1 is unique.
var forwardedPurchases = []string{
	"UPDATE stock SET sold = sold + 1 WHERE id = 0",
	"INSERT INTO stock VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET sold = stock.sold + 1 RETURNING sold",
	// The first of these commits in two groups, and the second through the global log.
	"WITH o AS (INSERT INTO orders VALUES ($1)) UPDATE stock SET sold = sold + 1 WHERE id = 2",
	"UPDATE stock SET sold = sold + (SELECT quantity FROM carts WHERE id = 1) WHERE id = 3",
}

func TestS28ForwardedWritesLearnTheirOutcomes(t *testing.T) {
	for name, injectFault := range map[string]func(*servertest.Cluster, clusterid.NodeID){
		"kill":    func(cluster *servertest.Cluster, leader clusterid.NodeID) { cluster.Kill(leader) },
		"isolate": func(cluster *servertest.Cluster, leader clusterid.NodeID) { cluster.Isolate(leader) },
		"reset": func(cluster *servertest.Cluster, leader clusterid.NodeID) {

			cluster.Network.ResetConnections(servertest.GetHost(leader))
			cluster.Network.Heal()

		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { testForwardedOutcomes(t, injectFault) })
		})
	}
}

func testForwardedOutcomes(t *testing.T, injectFault func(*servertest.Cluster, clusterid.NodeID)) {
	const clientsPerStatement, period = 12, 120 * time.Millisecond
	cluster := servertest.Start(t, servertest.Options{ClockSkew: 20 * time.Millisecond})
	connection := cluster.Connect(1)
	servertest.Execute(t, connection, `CREATE TABLE stock (id int PRIMARY KEY, sold int) WITH (home_region = 'us-west');
		CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'us-west', read_replicas = 0);
		CREATE TABLE carts (id int PRIMARY KEY, quantity int) WITH (home_region = 'eu-west')`)
	servertest.Execute(t, connection, "INSERT INTO stock SELECT id, 0 FROM generate_series(0, 3) id; INSERT INTO carts VALUES (1, 1)")
	time.Sleep(3 * time.Second)
	leader := servertest.QueryValue[clusterid.NodeID](t, connection, "SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'stock'")

	var clients sync.WaitGroup
	var lastID atomic.Int64
	acknowledgedCounts := make([]atomic.Int64, len(forwardedPurchases))
	gateways := make([]*pgx.Conn, clientsPerStatement*len(forwardedPurchases))
	for i := range gateways {
		gateways[i] = cluster.Connect(clusterid.NodeID(1 + i%3))
	}
	deadline := time.Now().Add(4 * time.Second)
	for i, gateway := range gateways {
		clients.Go(func() {
			for row := i / clientsPerStatement; time.Now().Before(deadline); acknowledgedCounts[row].Add(1) {
				// Four clients start together, so that their updates share a transaction.
				time.Sleep(time.Until(time.Now().Truncate(period).Add(period + time.Duration(i/4%3)*period/3)))
				tag, err := gateway.Exec(t.Context(), strings.ReplaceAll(forwardedPurchases[row], "$1", fmt.Sprint(lastID.Add(1))))
				if err != nil || tag.RowsAffected() != 1 {
					t.Errorf("%s: tag %q and error %v", forwardedPurchases[row], tag, err)
					return
				}
			}
		})
	}
	time.Sleep(1500 * time.Millisecond)
	// The statements that are in flight commit, and their replies are lost.
	for _, gateway := range cluster.ListNodes("us-east") {
		cluster.Network.SetBlocked(servertest.GetHost(leader), servertest.GetHost(gateway), true)
	}
	time.Sleep(period)
	injectFault(cluster, leader)
	clients.Wait()
	for row := range forwardedPurchases {
		servertest.WaitUntilTrue(t, connection, 0, fmt.Sprintf("SELECT sold = %d FROM stock WHERE id = %d", acknowledgedCounts[row].Load(), row))
	}
}

package integration

import (
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

func TestNodesShareTheReservedValuesOfAnExhaustedSequence(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		const query = "SELECT nextval('tickets')"
		expectValue := func(node clusterid.NodeID, expected int) {
			t.Helper()
			if actual := servertest.QueryValue[int](t, cluster.Connect(node), query); actual != expected {
				t.Fatalf("node %d drew %d, expected %d", node, actual, expected)
			}
		}
		first := cluster.Connect(1)
		executeSingly(t, first, "CREATE SEQUENCE tickets;"+query+"; ALTER SEQUENCE tickets MAXVALUE 7")
		for value := 2; value <= 7; value++ {
			expectValue(clusterid.NodeID(1+value%3), value)
		}
		expectSQLState(t, cluster.Connect(3), "after the maximum", query, "2200H")

		// The values of one node keep their order.
		executeSingly(t, first, "DROP SEQUENCE tickets; CREATE SEQUENCE tickets INCREMENT -1;"+query)
		expectValue(2, -33)
		servertest.Execute(t, first, "ALTER SEQUENCE tickets MINVALUE -34")
		expectValue(3, -2)
		expectValue(2, -34)
		expectSQLState(t, cluster.Connect(2), "after the minimum", query, "2200H")
		expectValue(3, -3)

		servertest.Execute(t, first, "SELECT setval('tickets', -34)")
		expectSQLState(t, cluster.Connect(3), "after setval", query, "2200H")
	})
}

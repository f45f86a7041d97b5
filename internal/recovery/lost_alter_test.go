package recovery_test

import (
	"math"
	"strings"
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

func TestS21RecoveryListsTheValuesOfALostWidening(t *testing.T) {
	runInVirtualTime(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(1),
			"CREATE TABLE items (id int PRIMARY KEY, a smallint, b int, c varchar(3), d numeric(4, 2), e char(2), f varchar(2)[])")
		loseGlobalEntries(t, cluster,
			"ALTER TABLE items ALTER a TYPE int, ALTER b TYPE bigint, ALTER c TYPE varchar(9), ALTER d TYPE numeric(9, 2)",
			`INSERT INTO items VALUES (1, -32769, 0, '', 0), (2, 0, 5000000000, '', 0), (3, 0, 0, 'abcd', 0), (4, 0, 0, '', 100);
			INSERT INTO items VALUES (5, -32768, 2147483647, 'äöü', 99.99, 'a', '{ab,NULL}'), (6, NULL, NULL, NULL, 'NaN', NULL, NULL)`)
		recoverPartially(t, cluster, `Row \(1\).* smallint in column "a"`, `Row \(2\).*"b"`, `Row \(3\).*"c"`,
			`Row \(4\).*"d"`, "violate a constraint: 4")
		servertest.Execute(t, cluster.Connect(3),
			"ALTER TABLE items ALTER a TYPE int, ALTER b TYPE bigint, ALTER c TYPE varchar(9), ALTER d TYPE numeric(9, 2)")
		requireOutput(t, cluster, 3, acceptLoss("us-east"), "violate a constraint: 0")
	})
}

func TestS21ValueOfALostWideningIsNotTruncated(t *testing.T) {
	runInVirtualTime(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		const widen = "ALTER TABLE items ALTER a TYPE int, ALTER b TYPE bigint"
		servertest.Execute(t, cluster.Connect(1), "CREATE TABLE items (id int PRIMARY KEY, a smallint, b int)")
		loseGlobalEntries(t, cluster, widen,
			"INSERT INTO items VALUES (1, -32769, 5000000000), (2, -32768, 2147483647)")
		recoverPartially(t, cluster, "violate a constraint: 2")
		for _, node := range []clusterid.NodeID{1, 3} {
			connection := cluster.Connect(node)
			for _, query := range []string{
				"SELECT a FROM items WHERE id = 1", "SELECT b FROM items WHERE id = 1", "SELECT ARRAY[b] FROM items WHERE id = 1",
				"UPDATE items SET a = a WHERE id = 1 RETURNING b",
			} {
				var value any
				if err := connection.QueryRow(t.Context(), query).Scan(&value); err == nil || !strings.Contains(err.Error(), "22003") {
					t.Errorf("node %d: %s returned %v and the error %v, expected 22003", node, query, value, err)
				}
			}
			expectTrue(t, connection, "SELECT b::text = '5000000000' FROM items WHERE id = 1")
			if value := servertest.QueryValue[int64](t, connection, "SELECT b FROM items WHERE id = 2"); value != math.MaxInt32 {
				t.Errorf("node %d: b is %d, expected %d", node, value, math.MaxInt32)
			}
		}
		servertest.Execute(t, cluster.Connect(3), widen)
		expectTrue(t, cluster.Connect(3), "SELECT b = 5000000000 FROM items WHERE id = 1")
	})
}

func TestS21RecoveryListsTheRowsOfALostDropExpression(t *testing.T) {
	runInVirtualTime(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(1), "CREATE TABLE items (id int PRIMARY KEY, total int GENERATED ALWAYS AS (id * 2) STORED)")
		loseGlobalEntries(t, cluster, "ALTER TABLE items ALTER total DROP EXPRESSION", "INSERT INTO items VALUES (1, 15), (2, 4)")
		recoverPartially(t, cluster, `Row \(1\).* generated column "total"`, "violate a constraint: 1")
	})
}

package recovery_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
)

// loseStatementsAfterBackup returns the options that recover us-east from a backup of statements, which the recovered
// global log lacks.
func loseStatementsAfterBackup(t *testing.T, cluster *servertest.Cluster, statements ...string) servertest.RecoverOptions {
	t.Helper()
	time.Sleep(3 * time.Second)
	connection := cluster.Connect(1)
	setBlocked(cluster, []kv.NodeID{3}, []kv.NodeID{1, 2}, true)
	for _, statement := range statements {
		servertest.Execute(t, connection, statement)
	}
	backup := takeBackup(t, connection, "(exclude_region 'eu-west')")
	cluster.Kill(1, 2)
	setBlocked(cluster, []kv.NodeID{3}, []kv.NodeID{1, 2}, false)
	requireOutput(t, cluster, 3, acceptLoss("global"), "Recovered")
	wipeAndRestart(t, cluster, 1, 2)
	return servertest.RecoverOptions{Name: "us-east", AcceptsDataLoss: true, Backup: backup}
}

func TestS21RecoveryListsTheValuesOfALostWidening(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(1),
			"CREATE TABLE items (id int PRIMARY KEY, a smallint, b int, c varchar(3), d numeric(4, 2), e char(2), f varchar(2)[])")
		options := loseStatementsAfterBackup(t, cluster,
			"ALTER TABLE items ALTER a TYPE int, ALTER b TYPE bigint, ALTER c TYPE varchar(9), ALTER d TYPE numeric(9, 2)",
			`INSERT INTO items VALUES (1, -32769, 0, '', 0), (2, 0, 5000000000, '', 0), (3, 0, 0, 'abcd', 0), (4, 0, 0, '', 100);
			INSERT INTO items VALUES (5, -32768, 2147483647, 'äöü', 99.99, 'a', '{ab,NULL}'), (6, NULL, NULL, NULL, 'NaN', NULL, NULL)`)
		requireOutput(t, cluster, 3, options, `Row \(1\).* smallint in column "a"`, `Row \(2\).*"b"`, `Row \(3\).*"c"`,
			`Row \(4\).*"d"`, "violate a constraint: 4")
		servertest.Execute(t, cluster.Connect(3),
			"ALTER TABLE items ALTER a TYPE int, ALTER b TYPE bigint, ALTER c TYPE varchar(9), ALTER d TYPE numeric(9, 2)")
		requireOutput(t, cluster, 3, acceptLoss("us-east"), "violate a constraint: 0")
	})
}

func TestS21ValueOfALostWideningIsNotTruncated(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		const widen = "ALTER TABLE items ALTER a TYPE int, ALTER b TYPE bigint"
		servertest.Execute(t, cluster.Connect(1), "CREATE TABLE items (id int PRIMARY KEY, a smallint, b int)")
		options := loseStatementsAfterBackup(t, cluster, widen,
			"INSERT INTO items VALUES (1, -32769, 5000000000), (2, -32768, 2147483647)")
		requireOutput(t, cluster, 3, options, "violate a constraint: 2")
		for _, node := range []kv.NodeID{1, 3} {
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

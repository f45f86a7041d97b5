package recovery_test

import (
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

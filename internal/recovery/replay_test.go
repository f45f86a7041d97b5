package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

// Entry 1 is partial. Then statement, in one transaction, uses credits and the healthy region.
func TestS20RollbackReplaysOnlyIndependentSharedCommits(t *testing.T) {
	const writeEast = "; INSERT INTO east VALUES (7)"
	for name, test := range map[string]struct {
		statement                  string
		restartsCopies, usesBackup bool
		// expected is the result of listCredits. It has entry 1 if no rollback is possible.
		expected string
	}{
		"insert":                  {statement: "INSERT INTO credits VALUES (7)", expected: "{0,7}"},
		"update of an older row":  {statement: "UPDATE credits SET body = 'x' WHERE id = 0", expected: "{0x}"},
		"delete of an older row":  {statement: "DELETE FROM credits WHERE id = 0", expected: "{}"},
		"read of an older row":    {statement: "INSERT INTO credits SELECT 7 FROM credits WHERE id = 0", expected: "{0,7}"},
		"restarted copies":        {statement: "INSERT INTO credits VALUES (7)", restartsCopies: true, expected: "{0,7}"},
		"update of a partial row": {statement: "UPDATE credits SET body = 'x' WHERE id = 1", expected: "{0,1x}"},
		"read of a partial row":   {statement: "INSERT INTO credits SELECT 7 FROM credits WHERE id = 1", expected: "{0,1,7}"},
		"scan of a partial row":   {statement: "INSERT INTO credits SELECT count(*) + 5 FROM credits", expected: "{0,1,7}"},
		"read of a lagging table": {statement: "INSERT INTO credits SELECT 7 FROM debits WHERE id = 1", expected: "{0,1,7}"},
		"global write":            {statement: "INSERT INTO credits VALUES (7); INSERT INTO prices VALUES (7)", expected: "{0,1,7}"},
		"newer backup":            {statement: "INSERT INTO credits VALUES (7)", usesBackup: true, expected: "{0,1,7}"},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, servertest.Options{Regions: twoRegions}, func(t *testing.T, cluster *servertest.Cluster) {
				connection, laggingNode := startLedger(t, cluster)
				cluster.Isolate(laggingNode)
				time.Sleep(4 * time.Second)
				servertest.Execute(t, connection, insertEntry, 1)
				options := acceptLoss("eu-west")
				if test.usesBackup {
					options.Backup = takeBackup(t, connection, "")
				}
				servertest.Execute(t, connection, test.statement+writeEast)
				time.Sleep(5 * time.Second)
				wipeAndReconnect(t, cluster, laggingNode, 4, 5, 6)
				if test.restartsCopies {
					for _, node := range cluster.ListNodes("us-east") {
						cluster.Restart(node)
						waitUntilJoined(t, cluster, node)
					}
				}
				requireOutput(t, cluster, 1, options, "Recovered")
				const listCredits = "ARRAY(SELECT id || coalesce(body, '') FROM credits ORDER BY id)"
				expectTrue(t, cluster.Connect(1), "SELECT count(*) = 1 FROM east",
					fmt.Sprintf("SELECT %s = '%s'", listCredits, test.expected))
			})
		})
	}
}

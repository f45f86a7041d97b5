package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// With two regions of one node, the loss of a disk takes the quorum of the global group too.
func TestRegionCommandsRecoverAWipedRegion(t *testing.T) {
	testutil.SkipIfShort(t, "the test starts a cluster")
	t.Chdir(t.TempDir())
	const regions = `{"regions": ["east", "West"], "rtt_ms": {"east": {"West": 20}}}`
	testutil.RequireNoError(t, os.WriteFile("topology.json", []byte(regions), 0o600))
	executeCommandLine(t, "sim start --topology topology.json --nodes-per-region 1 --dir cluster")
	defer executeCommandLine(t, "sim stop --dir cluster")
	urlFlag := " --url " + loadTarget(t).Nodes[0].SQLURL
	expectOutput := func(line, expected string) {
		t.Helper()
		if output := executeCommandLine(t, line+urlFlag); !strings.Contains(output, expected) {
			t.Errorf("regionsql %s printed %q, expected %q", line, output, expected)
		}
	}
	executeSQL(t, "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY) WITH (home_region = 'West', read_replicas = 0)",
		"INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
	expectOutput("backup complete", "1 row")
	expectOutput("backup partial --exclude-region West", "Missing: all rows of region West")

	executeCommandLine(t, "sim fault wipe 2 --dir cluster")
	expectOutput("region recover global --destroyed West --accept-data-loss", "Recovered the global group")
	executeCommandLine(t, "sim fault restart 2 --dir cluster")
	servertest.WaitUntil(t, time.Minute, func() error {
		arguments := strings.Fields("region recover West --accept-data-loss --accept-partial-transactions --backup complete" + urlFlag)
		_, err := executeCommand(t.Context(), arguments...)
		return err
	})
	executeSQL(t, "SELECT 1 / count(*) FROM t") // Division by zero if the row was lost.

	expectOutput("region set West --export all --tolerated-losses 1", "has export = all and tolerated losses = 1")
	executeSQL(t, "SELECT 1 / count(*) FROM regionsql.witnesses WHERE state = 'reporting'")
	expectOutput("region add north", "once it has 1 node;")
	expectOutput("region list", "waiting for nodes")
	expectOutput("region drop north", "Dropped region north")
}

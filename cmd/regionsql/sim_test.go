package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/tools/workload/client"
)

// runMainVariable makes the test binary act as regionsql, so that the simulator can start it.
const runMainVariable = "REGIONSQL_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	os.Setenv(runMainVariable, "1")
	m.Run()
}

func TestSimulatedClusterSurvivesFaultsAndRestart(t *testing.T) {
	testutil.SkipIfShort(t, "the test starts a cluster")
	t.Chdir(t.TempDir())
	if err := os.WriteFile("topology.json", []byte(`{"regions": ["a", "b"], "rtt_ms": {"a": {"b": 20}}}`), 0o600); err != nil {
		t.Fatal(err)
	}
	// runSim expects success if expectedError is empty.
	runSim := func(arguments, expectedError string) {
		t.Helper()
		_, err := executeCommand(t.Context(), strings.Fields("sim "+arguments+" --dir cluster")...)
		if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Fatalf("sim %s returned %v, expected %q", arguments, err, expectedError)
		}
	}
	runSim("stop", "holds no simulated cluster")
	runSim("start --clock-skew 30ms", "half of --max-clock-offset")
	runSim("stress --faults flood", "unknown fault")
	runSim("start --topology topology.json --nodes-per-region 1", "")
	defer runSim("stop", "")
	executeSQL(t, "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")

	for _, fault := range []string{"skew 2 -10ms", "loss 1", "isolate b", "partition a b --one-way", "heal",
		"pause 2", "loss 0", "resume 2", "kill 1", "restart 1", "pause 1", "isolate a"} {
		runSim("fault "+fault, "")
	}
	for fault, expected := range map[string]string{"kill 3": "node ids are 1 to 2", "isolate c": "unknown region",
		"loss 101": "0 to 100", "skew 1 soon": "must be a duration", "partition a a": "from itself", "explode 1": "unknown command"} {
		runSim("fault "+fault, expected)
	}

	processIDs := loadTarget(t).ListProcessIDs()
	runSim("stop", "")
	for _, id := range processIDs {
		servertest.WaitUntil(t, time.Minute, func() error {
			if syscall.Kill(id, 0) == nil {
				return fmt.Errorf("process %d exists", id)
			}
			return nil
		})
	}
	runSim("start", "")
	for _, id := range loadTarget(t).ListProcessIDs() {
		if err := syscall.Kill(id, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
	}
	runSim("start", "")
	executeSQL(t, "SELECT 1 / count(*) FROM t") // Division by zero if the row was lost.
}

func loadTarget(t *testing.T) *client.Target {
	target, err := client.LoadTarget("cluster/cluster.json")
	if err != nil {
		t.Fatal(err)
	}
	return target
}

func executeSQL(t *testing.T, statements ...string) {
	t.Helper()
	if err := loadTarget(t).ExecuteAll(t.Context(), statements...); err != nil {
		t.Fatal(err)
	}
}

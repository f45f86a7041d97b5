package main

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"regionsql/internal/testutil"
	"regionsql/internal/tools/workload/client"
)

const smallShopFlags = " --products 1000 --nodes-per-region 1 --rate 20 --warmup 0s"

func executeCommandLine(t *testing.T, line string) string {
	t.Helper()
	output, err := executeCommand(t.Context(), strings.Fields(line)...)
	if err != nil {
		t.Fatalf("regionsql %s: %v\n%s", line, err, output)
	}
	return output
}

// redirectTemporaryClusters returns a function that finds the cluster.json of the command under test.
func redirectTemporaryClusters(t *testing.T) (findClusterPath func() string) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	return func() string {
		paths, _ := filepath.Glob(filepath.Join(directory, "*", "cluster.json")) // The pattern is valid.
		return strings.Join(paths, "")
	}
}

func TestWorkloadCommandsRejectBadArguments(t *testing.T) {
	expectCommandErrors(t, map[string]string{
		"workload run warehouse":                       "unknown command",
		"workload run shop":                            "exactly one of",
		"workload run shop --cluster missing.json":     "missing.json",
		"workload run shop --region us-east":           "start-at",
		"workload check history":                       "history.json",
		"workload scenario overload --rate NaN":        "rate NaN",
		"workload scenario overload --shapes stored=5": "for-update",
		"demo --shapes cte=60,literals=60":             "more than 100",
		"demo --products 10":                           "product count 10",
		"demo --duration 0s":                           "duration 0s",
	})
}

func TestKeptDemoServesOtherWorkloads(t *testing.T) {
	testutil.SkipIfShort(t, "the test starts a cluster")
	findClusterPath := redirectTemporaryClusters(t)
	output := executeCommandLine(t, "demo --keep --duration 2s"+smallShopFlags)
	defer executeCommandLine(t, "sim stop --dir "+filepath.Dir(findClusterPath()))
	if strings.Count(output, "Checks: passed") != 2 || strings.Count(output, "psql postgres://") != 5 {
		t.Errorf("expected two passed checks and five psql lines:\n%s", output)
	}
	cluster := " --cluster " + findClusterPath()
	executeCommandLine(t, "workload init history"+cluster)
	for _, line := range []string{"run history --duration 2s", "check history", "scenario reprice --rate 20 --duration 1s --warmup 0s", "check shop"} {
		var result map[string]json.RawMessage
		output := executeCommandLine(t, "workload "+line+" --json"+cluster)
		if err := json.Unmarshal([]byte(output), &result); err != nil || string(result["violations"]) != "[]" {
			t.Errorf("workload %s printed %s, error %v; expected an empty list of violations", line, output, err)
		}
	}
}

func TestInterruptedDemoLeavesNothingBehind(t *testing.T) {
	testutil.SkipIfShort(t, "the test starts a cluster")
	findClusterPath := redirectTemporaryClusters(t)
	ctx, interrupt := context.WithCancel(t.Context())
	done := make(chan error, 1)
	go func() {
		_, err := executeCommand(ctx, strings.Fields("demo --duration 1h"+smallShopFlags)...)
		done <- err
	}()
	var processIDs []int
	for ; len(processIDs) < 5 && len(done) == 0; time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(getDefaultLogDirectory(findClusterPath())); err != nil {
			continue // The mix has not started.
		}
		if target, err := client.LoadTarget(findClusterPath()); err == nil {
			processIDs = target.ListProcessIDs()
		}
	}
	interrupt()
	if err := <-done; err == nil || len(processIDs) < 5 {
		t.Fatalf("the demo returned %v with processes %v", err, processIDs)
	}
	for _, id := range processIDs {
		// A killed child exists until it has been reaped.
		for deadline := time.Now().Add(time.Minute); syscall.Kill(id, 0) == nil; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("process %d still exists", id)
			}
		}
	}
	if path := findClusterPath(); path != "" {
		t.Errorf("%s still exists", path)
	}
}

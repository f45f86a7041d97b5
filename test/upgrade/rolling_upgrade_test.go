// Package upgrade tests a rolling upgrade between two real binaries: this release, and a next one that a build overlay
// derives from it.
package upgrade

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/testutil"
	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/history"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
)

var (
	isFullScale  = flag.Bool("full", false, "use five regions, and require that no checkout fails and that the latency objective is met")
	checkoutRate = flag.Float64("checkout-rate", 10, "checkouts per second")
	restartPause = flag.Duration("restart-pause", 0, "time between a node's readiness and the next restart")
)

const (
	productCount = 2000
	stepTimeout  = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
	// maxLoadDuration only bounds the workloads, which end with the last step.
	maxLoadDuration = 30 * time.Minute
)

// rollingUpgrade operates a cluster through the commands of its binaries.
type rollingUpgrade struct {
	ctx           context.Context
	cluster       *localcluster.Cluster
	directory     string
	target        *client.Target
	current, next string
	recordEvent   func(description string)
}

func TestRollingUpgrade(t *testing.T) {
	u := startCluster(t)
	testutil.RequireNoError(t, history.Init(u.ctx, u.target))
	workload, err := history.Prepare(u.ctx, u.target, history.Config{Seed: 1, ClientsPerRegion: 2, Duration: maxLoadDuration})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, shop.Init(u.ctx, u.target, shop.NewDataset(productCount), io.Discard))
	time.Sleep(history.MaxStaleness) // Any sooner, a bounded-stale query might rightly find no rows.

	var clients sync.WaitGroup
	clientContext, stopClients := context.WithCancel(u.ctx)
	clients.Go(func() { workload.Run(clientContext) })
	var isFinished atomic.Bool
	mix, err := shop.Run(u.ctx, u.target, shop.Config{
		Rate: *checkoutRate, Duration: 4 * time.Second, MaxExtension: maxLoadDuration, IsFinished: isFinished.Load,
		Seed: 1, LogDirectory: u.directory, Progress: io.Discard,
		InjectFaults: func(recordEvent func(string)) error {
			defer isFinished.Store(true)
			u.recordEvent = recordEvent
			return u.runSteps()
		},
	})
	stopClients()
	clients.Wait()
	testutil.RequireNoError(t, err)
	checkMix(t, mix)

	state, err := shop.Check(u.ctx, u.target, u.directory, io.Discard)
	testutil.RequireNoError(t, err)
	if len(state.Violations) > 0 || state.AcknowledgedCount == 0 {
		t.Errorf("the shop has %d acknowledged orders and the violations %+v", state.AcknowledgedCount, state.Violations)
	}
	recorded, err := workload.Finish(u.ctx)
	testutil.RequireNoError(t, err)
	result := history.Check(recorded)
	result.WriteText(t.Output())
	testutil.RequireNoError(t, result.Err())
}

func startCluster(t *testing.T) *rollingUpgrade {
	u := &rollingUpgrade{ctx: t.Context(), directory: t.TempDir()}
	u.current, u.next = buildBinary(t), buildBinary(t, "-overlay", writeNextOverlay(t))
	options := localcluster.NewDefaultOptions(u.directory)
	options.Binary, options.TieToParent = u.current, true
	if !*isFullScale {
		options.Topology = localcluster.Topology{Regions: []string{"us-east"}}
	}
	var err error
	u.cluster, err = localcluster.Start(u.ctx, options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, u.cluster.KillAll()) })
	u.target, err = client.LoadTarget(u.cluster.GetDescriptionPath())
	testutil.RequireNoError(t, err)
	return u
}

func checkMix(t *testing.T, mix *report.Report) {
	mix.WriteText(t.Output())
	if len(mix.Violations) > 0 {
		t.Errorf("the mix has the violations %+v", mix.Violations)
	}
	if !*isFullScale {
		return // On a busy machine, timeouts and latencies say nothing about the upgrade.
	}
	for _, row := range mix.Rows {
		if strings.Contains(row.Operation, "checkout") && row.FailureCount > 0 {
			t.Errorf("%d operations %q failed in %s", row.FailureCount, row.Operation, row.Region)
		}
	}
	if !mix.IsObjectiveMet {
		t.Error("the mix missed its latency objective")
	}
}

func (u *rollingUpgrade) runSteps() error {
	nodeCount := len(u.target.Nodes)
	for _, step := range []struct {
		description string
		run         func() error
	}{
		{"upgrade", func() error { return u.installBinary(u.next, 1, nodeCount) }},
		{"use a new descriptor field", func() error { return expectError(u.createNextTable(), "needs cluster version 100") }},
		{"go back during a schema change", func() error {
			return u.runDuringSchemaChange("before", func() error { return u.installBinary(u.current, 1, nodeCount) })
		}},
		{"upgrade all but one node", func() error { return u.installBinary(u.next, 1, nodeCount-1) }},
		{"finalize beside an older node", func() error { return u.expectRefusedFinalization(nodeCount, "run an older release") }},
		{"kill that node", func() error { return u.cluster.Kill(nodeCount) }},
		{"finalize without it", func() error { return u.expectRefusedFinalization(nodeCount, "are unreachable") }},
		{"upgrade it", func() error { return u.installBinary(u.next, nodeCount, nodeCount) }},
		{"expect no new format", func() error { return u.checkNextFormats(false) }},
		{"finalize during a schema change", func() error { return u.runDuringSchemaChange("during", u.finalizeUpgrade) }},
		{"use the new descriptor field", func() error { return u.waitUntil(u.createNextTable) }},
		{"expect all new formats", func() error { return u.waitUntil(func() error { return u.checkNextFormats(true) }) }},
		{"try to go back", func() error {
			return expectError(u.installBinary(u.current, 2, 2), "has cluster version 100, but the node's binary supports only")
		}},
		{"restart from the new formats", func() error { return u.installBinary(u.next, 2, 2) }},
	} {
		u.recordEvent(step.description)
		if err := step.run(); err != nil {
			return fmt.Errorf("%s: %w", step.description, err)
		}
	}
	return nil
}

// runCommand returns an error with the command's output if it fails.
func (u *rollingUpgrade) runCommand(arguments ...string) (output string, err error) {
	text, err := exec.CommandContext(u.ctx, u.next, arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("regionsql %s: %w: %s", arguments[:2], err, text)
	}
	return string(text), nil
}

func (u *rollingUpgrade) runUpgradeCommand(name string) (output string, err error) {
	description, err := u.cluster.Describe()
	if err != nil {
		return "", err
	}
	return u.runCommand("upgrade", name, "--url", description.Nodes[0].SQLURL)
}

func (u *rollingUpgrade) installBinary(binary string, firstNode, lastNode int) error {
	for id := firstNode; id <= lastNode; id++ {
		if _, err := u.runCommand("sim", "fault", "--dir", u.directory, "upgrade", fmt.Sprint(id), binary); err != nil {
			return err
		}
		if err := u.waitUntil(func() error { return u.checkNodeReady(id) }); err != nil {
			return err
		}
		time.Sleep(*restartPause)
	}
	return nil
}

func (u *rollingUpgrade) checkNodeReady(id int) error {
	description, err := u.cluster.Describe()
	if err != nil {
		return err
	}
	response, err := http.Get(description.Nodes[id-1].HTTPURL + "/health/ready")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the readiness of node %d is %s", id, response.Status)
	}
	return nil
}

// expectRefusedFinalization waits for the refusal that names only node id, since others may still be reconnecting.
func (u *rollingUpgrade) expectRefusedFinalization(id int, reason string) error {
	return u.waitUntil(func() error {
		_, err := u.runUpgradeCommand("finalize")
		return expectError(err, fmt.Sprintf("cannot activate cluster version 100: nodes [%d] %s", id, reason))
	})
}

func (u *rollingUpgrade) finalizeUpgrade() error {
	return u.waitUntil(func() error {
		_, finalizeErr := u.runUpgradeCommand("finalize")
		status, err := u.runUpgradeCommand("status")
		if err == nil && !strings.Contains(status, "Cluster version 100 is active. No upgrade is pending.") {
			err = fmt.Errorf("unexpected status:\n%s", status)
		}
		return errors.Join(finalizeErr, err)
	})
}

func (u *rollingUpgrade) createNextTable() error {
	return u.target.ExecuteAll(u.ctx, "CREATE TABLE IF NOT EXISTS next_table (id int PRIMARY KEY)")
}

// runDuringSchemaChange builds and drops an index of a table of the history workload for as long as step runs.
func (u *rollingUpgrade) runDuringSchemaChange(indexName string, step func() error) error {
	createIndex := fmt.Sprintf("CREATE INDEX IF NOT EXISTS %s_upgrade ON %s (bucket, id)", indexName, history.RegionalLists)
	dropIndex := fmt.Sprintf("DROP INDEX IF EXISTS %s_upgrade", indexName)
	result := make(chan error, 1)
	go func() { result <- step() }()
	for {
		// A restart closes the connection, and the change then continues as a job.
		changeErr := u.waitUntil(func() error { return u.target.ExecuteAll(u.ctx, dropIndex, createIndex) })
		if changeErr != nil || len(result) > 0 {
			return errors.Join(changeErr, <-result)
		}
	}
}

// checkNextFormats returns an error unless every node has received each of nextFormats, or none has received any.
func (u *rollingUpgrade) checkNextFormats(areExpected bool) error {
	for id := 1; id <= len(u.target.Nodes); id++ {
		log, err := os.ReadFile(u.cluster.GetLogPath(id))
		if err != nil {
			return err
		}
		for _, format := range nextFormats {
			if isReceived := strings.Contains(string(log), "received the next release's "+format); isReceived != areExpected {
				return fmt.Errorf("node %d has received the new %s: %t, expected %t", id, format, isReceived, areExpected)
			}
		}
	}
	return nil
}

func (u *rollingUpgrade) waitUntil(check func() error) error {
	ctx, cancel := context.WithTimeout(u.ctx, stepTimeout)
	defer cancel()
	for {
		if err := check(); err == nil || ctxtime.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

func expectError(err error, expected string) error {
	if err == nil || !strings.Contains(err.Error(), expected) {
		return fmt.Errorf("got the error %v, expected one with %q", err, expected)
	}
	return nil
}

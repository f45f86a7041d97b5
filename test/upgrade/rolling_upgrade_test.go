// Package upgrade tests rolling upgrades between real binaries: from the previous release to this one, and from this one to a
// next one that a build overlay derives from it. Those tests need the machine's cores, so they run only with -regions:
//
//	go test ./test/upgrade -regions 2 -v
package upgrade

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterversion"
	"regionsql/internal/testutil"
	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/history"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
)

var (
	regionCount  = flag.Int("regions", 0, "number of regions with three nodes each, from 1 to 5; 0 skips the tests that start a cluster")
	isFullScale  = flag.Bool("full", false, "require that no checkout fails and that the latency objective is met")
	checkoutRate = flag.Float64("checkout-rate", 10, "checkouts per second")
	restartPause = flag.Duration("restart-pause", 0, "time between a node's readiness and the next restart")
)

const (
	productCount = 2000
	stepTimeout  = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
	// maxLoadDuration only bounds the workloads, which end with the last step.
	maxLoadDuration = 30 * time.Minute
	// maxFailedPercent bounds the failed checkouts without -full. It allows for the timeouts of a busy machine.
	maxFailedPercent = 2
)

// rollingUpgrade operates a cluster through the commands of its binaries.
type rollingUpgrade struct {
	ctx       context.Context
	cluster   *localcluster.Cluster
	directory string
	target    *client.Target
	history   *history.Workload
	// older and newer are the paths of the binaries. Finalization activates newerVersion.
	older, newer string
	newerVersion clusterversion.Version
}

type upgradeStep struct {
	description string
	run         func() error
}

func skipWithoutRegions(t *testing.T) {
	if *regionCount == 0 {
		t.Skip("skipped without -regions: the test builds two binaries and runs a cluster under load")
	}
}

func buildBinary(t *testing.T, buildFlags ...string) string {
	path := filepath.Join(t.TempDir(), "regionsql")
	arguments := slices.Concat([]string{"build"}, buildFlags, []string{"-buildvcs=false", "-o", path, "regionsql/cmd/regionsql"})
	if output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return path
}

// startUpgrade starts a cluster of the older binary, and loads the data of the workloads.
func startUpgrade(t *testing.T, older, newer string, newerVersion clusterversion.Version) *rollingUpgrade {
	u := &rollingUpgrade{ctx: t.Context(), directory: t.TempDir(), older: older, newer: newer, newerVersion: newerVersion}
	u.cluster, u.target = startCluster(t, older, localcluster.NewDefaultOptions(u.directory))
	testutil.RequireNoError(t, history.Init(u.ctx, u.target))
	var err error
	u.history, err = history.Prepare(u.ctx, u.target, history.Config{Seed: 1, ClientsPerRegion: 2, Duration: maxLoadDuration})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, shop.Init(u.ctx, u.target, shop.NewDataset(productCount), io.Discard))
	time.Sleep(history.MaxStaleness) // Any sooner, a bounded-stale query might rightly find no rows.
	return u
}

// runUnderLoad runs steps beside the shop and the history workload, and then checks both.
func (u *rollingUpgrade) runUnderLoad(t *testing.T, steps []upgradeStep) {
	var clients sync.WaitGroup
	clientContext, stopClients := context.WithCancel(u.ctx)
	clients.Go(func() { u.history.Run(clientContext) })
	var isFinished atomic.Bool
	mix, err := shop.Run(u.ctx, u.target, shop.Config{
		Rate: *checkoutRate, Duration: 4 * time.Second, MaxExtension: maxLoadDuration, IsFinished: isFinished.Load,
		Seed: 1, LogDirectory: u.directory, Progress: io.Discard,
		InjectFaults: func(recordEvent func(string)) error {
			defer isFinished.Store(true)
			for _, step := range steps {
				recordEvent(step.description)
				if err := step.run(); err != nil {
					return fmt.Errorf("%s: %w", step.description, err)
				}
			}
			return nil
		},
	})
	stopClients()
	clients.Wait()
	testutil.RequireNoError(t, err)
	checkMix(t, mix)

	state, err := shop.Check(u.ctx, u.target, u.directory, io.Discard)
	testutil.RequireNoError(t, err)
	state.WriteText(t.Output())
	if len(state.Violations) > 0 || state.AcknowledgedCount == 0 {
		t.Errorf("the shop has %d acknowledged orders and the violations %+v", state.AcknowledgedCount, state.Violations)
	}
	recorded, err := u.history.Finish(u.ctx)
	testutil.RequireNoError(t, err)
	result := history.Check(recorded)
	result.WriteText(t.Output())
	testutil.RequireNoError(t, result.Err())
}

// startMutex keeps a cluster from choosing the ports that another has chosen but not yet bound.
var startMutex sync.Mutex

// startCluster starts the first regionCount regions of options. The test fails if a node logs a panic.
func startCluster(t *testing.T, binary string, options localcluster.Options) (*localcluster.Cluster, *client.Target) {
	options.Binary, options.TieToParent = binary, true
	topology := &options.Topology
	if *regionCount < 1 || *regionCount > len(topology.Regions) {
		t.Fatalf("-regions is %d, expected 1 to %d", *regionCount, len(topology.Regions))
	}
	for _, omitted := range topology.Regions[*regionCount:] {
		delete(topology.RoundTripsMS, omitted)
		for _, roundTrips := range topology.RoundTripsMS {
			delete(roundTrips, omitted)
		}
	}
	topology.Regions = topology.Regions[:*regionCount]
	startMutex.Lock()
	cluster, err := localcluster.Start(t.Context(), options)
	startMutex.Unlock()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() {
		testutil.RequireNoError(t, cluster.KillAll())
		for id := 1; id <= *regionCount*options.NodesPerRegion; id++ {
			testutil.RequireNoError(t, cluster.CheckNoPanic(id))
		}
	})
	target, err := client.LoadTarget(cluster.GetDescriptionPath())
	testutil.RequireNoError(t, err)
	return cluster, target
}

func checkMix(t *testing.T, mix *report.Report) {
	mix.WriteText(t.Output())
	if len(mix.Violations) > 0 {
		t.Errorf("the mix has the violations %+v", mix.Violations)
	}
	var checkoutCount, failureCount int
	for _, row := range mix.Rows {
		if strings.Contains(row.Operation, "checkout") {
			checkoutCount, failureCount = checkoutCount+row.Count, failureCount+row.FailureCount
		}
	}
	maxFailureCount := checkoutCount * maxFailedPercent / 100
	if *isFullScale {
		maxFailureCount = 0
	}
	if checkoutCount == 0 || failureCount > maxFailureCount {
		t.Errorf("%d of %d checkouts failed, expected at most %d", failureCount, checkoutCount, maxFailureCount)
	}
	if *isFullScale && !mix.IsObjectiveMet {
		t.Error("the mix missed its latency objective")
	}
}

// runCommand returns an error with the command's output if it fails.
func (u *rollingUpgrade) runCommand(binary string, arguments ...string) (output string, err error) {
	text, err := exec.CommandContext(u.ctx, binary, arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("regionsql %s: %w: %s", arguments[:2], err, text)
	}
	return string(text), nil
}

func (u *rollingUpgrade) runUpgradeCommand(name string) (output string, err error) {
	return u.runCommand(u.newer, "upgrade", name, "--url", u.target.Nodes[0].SQLURL)
}

func (u *rollingUpgrade) installBinary(binary string, firstNode, lastNode int) error {
	for id := firstNode; id <= lastNode; id++ {
		if _, err := u.runCommand(u.newer, "sim", "fault", "--dir", u.directory, "upgrade", fmt.Sprint(id), binary); err != nil {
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
		return expectError(err, fmt.Sprintf("cannot activate cluster version %d: nodes [%d] %s", u.newerVersion, id, reason))
	})
}

func (u *rollingUpgrade) finalizeUpgrade() error {
	return u.waitUntil(func() error {
		_, finalizeErr := u.runUpgradeCommand("finalize")
		status, err := u.runUpgradeCommand("status")
		if err == nil && !strings.Contains(status, fmt.Sprintf("Cluster version %d is active. No upgrade is pending.", u.newerVersion)) {
			err = fmt.Errorf("unexpected status:\n%s", status)
		}
		return errors.Join(finalizeErr, err)
	})
}

// expectRefusedDowngrade follows the finalization. It leaves node id stopped.
func (u *rollingUpgrade) expectRefusedDowngrade(id int) error {
	expected := fmt.Sprintf("has cluster version %d, but the node's binary supports only", u.newerVersion)
	return expectError(u.installBinary(u.older, id, id), expected)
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

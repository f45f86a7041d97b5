package faults

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/placement"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/history"
	"regionsql/internal/tools/workload/workloadtest"
	"regionsql/internal/transport/transporttest"
)

var (
	firstSeed    = flag.Uint64("seed", 1, "first seed of TestSimulation")
	seedCount    = flag.Uint64("seeds", 3, "number of seeds of TestSimulation")
	duration     = flag.Duration("duration", 20*time.Second, "virtual time under load for each seed")
	checkoutRate = flag.Float64("checkout-rate", 0, "checkouts per second of the shop workload")
	faultNames   = flag.String("faults", "", "comma-separated faults to inject (default: all)")
)

const basePacketLossPercent = 0.1

// smallTransactionMemoryBytes makes bulk transactions of about a tenth of the writes on even seeds.
// It exceeds an availability probe, which must stay a local transaction.
const smallTransactionMemoryBytes = 800

// duplicateProbability applies to each frame between nodes, on half of the seeds.
const duplicateProbability = 0.1

func TestSimulation(t *testing.T) { runSeeds(t, func(*Config) {}) }

// runSeeds runs the seeds that the flags select, each with the configuration that configure makes of the default.
func runSeeds(t *testing.T, configure func(*Config)) {
	forEachSeed(t, func(t *testing.T, seed uint64) { runSimulation(t, seed, configure) })
}

// forEachSeed calls run in virtual time for the seeds that the flags select, in parallel.
func forEachSeed(t *testing.T, run func(t *testing.T, seed uint64)) {
	testName := t.Name()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			t.Logf("to repeat: go test ./internal/tools/faults -run %s -count 20 -failfast -seeds 1 -seed %d "+
				"-duration %v -checkout-rate %v -concurrency %d -faults=%s",
				testName, seed, *duration, *checkoutRate, *concurrency, *faultNames)
			synctest.Test(t, func(t *testing.T) { run(t, seed) })
		})
	}
}

// drawOptions varies the shape of the cluster. A short dead-node timeout makes repair overlap the faults.
func drawOptions(t *testing.T, seed uint64) servertest.Options {
	random := rand.New(rand.NewPCG(seed, 3))
	deadNodeTimeout := []time.Duration{2 * time.Second, placement.DefaultDeadNodeTimeout}[random.IntN(2)]
	options := servertest.Options{
		Seed:           seed,
		Regions:        localcluster.NewDefaultTopology().Regions[:[]int{3, 3, 3, 5}[random.IntN(4)]],
		NodesPerRegion: []int{3, 3, 4}[random.IntN(3)],
		MaxClockOffset: []time.Duration{5, 50, 500}[seed%3] * time.Millisecond,
		Configure: func(_ clusterid.NodeID, config *server.Config) {
			config.Placement.DeadNodeTimeout = deadNodeTimeout
			if seed%2 == 0 {
				config.TransactionMemoryBytes = smallTransactionMemoryBytes
			}
			if seed/2%2 == 1 {
				config.Network = &transporttest.DuplicatingNetwork{
					Network: config.Network, Probability: duplicateProbability, MaxDelay: maxFaultDuration, Seed: random.Uint64(),
				}
			}
		},
	}
	t.Logf("%d regions of %d nodes, maximum clock offset %v, dead-node timeout %v",
		len(options.Regions), options.NodesPerRegion, options.MaxClockOffset, deadNodeTimeout)
	return options
}

// startSimulation starts a cluster, and returns the configuration that the flags select for it.
func startSimulation(t *testing.T, options servertest.Options) Config {
	cluster := startMemoryCluster(t, options, basePacketLossPercent)
	return Config{
		Cluster: cluster, Target: workloadtest.DescribeCluster(cluster.servers), Faults: strings.Fields(strings.ReplaceAll(*faultNames, ",", " ")),
		Workload:     history.Config{Seed: options.Seed, Duration: *duration, ClientsPerRegion: 5},
		CheckoutRate: *checkoutRate, Directory: t.TempDir(),
		PacketLossPercent: basePacketLossPercent,
		ReportEvent:       func(message string) { fmt.Fprintln(t.Output(), message) },
	}
}

func runSimulation(t *testing.T, seed uint64, configure func(*Config)) {
	config := startSimulation(t, drawOptions(t, seed))
	configure(&config)
	recorded, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	result := history.Check(recorded)
	if result.WriteText(t.Output()); result.Err() != nil {
		path := filepath.Join(t.ArtifactDir(), "history.json")
		t.Errorf("the history is in %s, which -artifacts keeps", path)
		if err := recorded.Save(path); err != nil {
			t.Error(err)
		}
	}
}

// Command audit checks the promises of docs/guarantees.md on real processes that fail under load.
//
// It uses only the command line and the PostgreSQL protocol, and shares no code with the server or with the
// other checkers. Clients record each transaction (history.go), and checkHistory judges the record.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

type options struct {
	binary, historyPath        string
	seed                       uint64
	roundCount, writersPerNode int
	lockedRowCount             int
	faultNames                 []string
	simulatorFlags             []string
}

func main() {
	log.SetFlags(0)
	var o options
	flag.StringVar(&o.binary, "binary", "", "regionsql executable (default: build it)")
	flag.StringVar(&o.historyPath, "check", "", "only check this history.json of an earlier run")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the faults and the statements")
	flag.IntVar(&o.roundCount, "rounds", 1, "number of times that each fault is injected")
	flag.IntVar(&o.writersPerNode, "writers", 6, "number of writers on each node, and of readers")
	flag.IntVar(&o.lockedRowCount, "locked-rows", 32, "number of products, accounts and carts in use per home")
	allFaults := strings.Join(slices.Sorted(maps.Keys(faultBuilders)), ",")
	faults := flag.String("faults", allFaults, "faults to inject")
	flag.Parse()
	o.faultNames, o.simulatorFlags = strings.Split(*faults, ","), flag.Args()
	for _, name := range o.faultNames {
		if faultBuilders[name] == nil {
			log.Fatalf("-faults has %q, which is none of %s", name, allFaults)
		}
	}
	run := runAudit
	if o.historyPath != "" {
		run = checkSavedHistory
	}
	if err := run(o); err != nil {
		log.Fatal(err)
	}
}

func checkSavedHistory(o options) error {
	data, err := os.ReadFile(o.historyPath)
	if err != nil {
		return err
	}
	var h history
	if err := json.Unmarshal(data, &h); err != nil {
		return err
	}
	return printReport(&h)
}

// runAudit keeps its directory only if the audit fails.
func runAudit(o options) error {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	directory, err := os.MkdirTemp("", "regionsql-audit-")
	if err != nil {
		return err
	}
	if err := auditNewCluster(ctx, directory, o); err != nil {
		return fmt.Errorf("%w\nthe history and the nodes' logs are in %s", err, directory)
	}
	return os.RemoveAll(directory)
}

func auditNewCluster(ctx context.Context, directory string, o options) (err error) {
	launcher := &cluster{binary: o.binary, directory: filepath.Join(directory, "cluster")}
	if o.binary == "" {
		launcher.binary = filepath.Join(directory, "regionsql")
		output, err := exec.Command("go", "build", "-o", launcher.binary, "regionsql/cmd/regionsql").CombinedOutput()
		if err != nil {
			return fmt.Errorf("build regionsql: %w: %s", err, output)
		}
	}
	if err := launcher.runSimulator("start", append(o.simulatorFlags, fmt.Sprint("--seed=", o.seed))...); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, launcher.runSimulator("stop")) }()
	c, err := launcher.readManifest()
	if err != nil {
		return err
	}
	if len(c.Regions) < 3 {
		return fmt.Errorf("the topology has %d regions, expected at least 3", len(c.Regions))
	}
	connection, err := pgx.Connect(ctx, c.Nodes[0].URL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if err := createSchema(ctx, connection, c.Regions, o.roundCount*rowsPerRound); err != nil {
		return fmt.Errorf("create the schema: %w", err)
	}
	if err := checkEscrowIsUsed(ctx, connection, c.Regions[0]); err != nil {
		return err
	}
	h, runErr := recordHistory(ctx, c, o)
	saveErr := saveHistory(h, filepath.Join(directory, "history.json"))
	reportErr := printReport(h)
	return errors.Join(runErr, saveErr, reportErr, c.checkLogs())
}

// recordHistory returns what was recorded also with an error.
func recordHistory(ctx context.Context, c *cluster, o options) (*history, error) {
	w := &workload{startTime: time.Now(), regions: c.Regions}
	w.rows = rowAllocator{lockedRowCount: o.lockedRowCount, useCounts: map[rowKey]int{}}
	clientCtx, stopClients := context.WithCancel(ctx)
	var clients sync.WaitGroup
	clients.Go(func() { w.runClients(clientCtx, c.Nodes, o) })
	faults, faultErr := injectFaults(ctx, c, w, o)
	stopClients()
	clients.Wait()

	time.Sleep(quietDuration) // A commit with an unknown outcome may still be in transit.
	states, readErr := readFinalStates(ctx, c.Nodes)
	maxClockOffset := time.Duration(c.MaxClockOffsetMillis * float64(time.Millisecond))
	return &history{maxClockOffset, w.transactions, faults, states}, errors.Join(faultErr, readErr)
}

func readFinalStates(ctx context.Context, nodes []node) ([]finalState, error) {
	states := make([]finalState, len(nodes))
	var readers errgroup.Group
	for index, n := range nodes {
		readers.Go(func() error {
			return retryUntilRecovered(ctx, func(ctx context.Context) (err error) {
				states[index], err = readFinalState(ctx, n)
				return err
			})
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, fmt.Errorf("read the final state: %w", err)
	}
	return states, nil
}

func saveHistory(h *history, path string) error {
	data, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

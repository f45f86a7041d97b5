// Package faults injects a seeded sequence of faults into a cluster under load, and checks what
// the clients saw. The same faults and checks apply to real processes and to the in-process
// simulation in this package's tests.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/history"
)

// recoveryTimeout bounds each wait for a cluster in which no fault is in force.
const recoveryTimeout = time.Minute

// Cluster is a cluster that can be made to fail. Nodes are identified as in client.Target.
type Cluster interface {
	// KillNodes ends the nodes at the same time.
	KillNodes(ids []int) error
	// Shutdown asks a node to drain, and kills it soon after.
	Shutdown(id int) error
	// Restart starts a node, after killing it if it runs.
	Restart(id int) error
	// CheckRunning returns the reason for which a node has stopped, if it has.
	CheckRunning(id int) error
	// CheckNoPanic returns an error if a node has recovered from a panic.
	CheckNoPanic(id int) error
	Pause(id int) error
	Resume(id int) error
	Block(isBlocked func(from, to int) bool) error
	Heal() error
	ResetConnections(id int) error
	BlackholeConnection(id int) error
	UpdateDegradation(id int, update func(*localcluster.Degradation)) error
	SetLoss(percent float64) error
	SetSkew(id int, skew time.Duration) error
	SetDiskFull(id int, full bool) error
	// GetDisk returns the data directory of a node, which may be changed while the node is killed.
	GetDisk(id int) (fileSystem vfs.FS, directory string)
}

// Config describes one run.
type Config struct {
	Cluster Cluster
	Target  *client.Target
	// Workload also gives the seed and the duration of the faults.
	Workload history.Config
	// CheckoutRate, unless zero, also runs the shop workload, which keeps its order log in Directory.
	CheckoutRate float64
	Directory    string
	// Faults selects among ListFaults. Empty means all.
	Faults []string
	// PacketLossPercent is the loss while no fault raises it.
	PacketLossPercent float64
	// ReportEvent receives a line for each fault and recovery.
	ReportEvent func(message string)
}

type runner struct {
	Config
	ctx      context.Context
	cancel   context.CancelFunc
	random   *rand.Rand
	start    time.Time
	faults   []fault
	workload *history.Workload
	// replicas is the state of the cluster when it last had no fault.
	replicas []replica
	// mayBeDown holds the nodes that a fault in force may have stopped.
	mayBeDown map[int]bool
	// err is the first failure. It ends the run at the end of the round.
	err                   error
	isolations, available []history.Interval
}

// Run returns the recorded history, ready for history.Check. It returns an error if a node
// crashes, if the cluster does not recover from a fault, or if a lock or pending write is left.
func Run(ctx context.Context, config Config) (*history.History, error) {
	r, err := newRunner(ctx, config)
	if err != nil {
		return nil, err
	}
	defer r.cancel()
	if r.workload, err = prepareWorkload(ctx, &config); err != nil {
		return nil, err
	}
	finishShop, err := startShop(r.ctx, &config)
	if err != nil {
		return nil, err
	}
	// Any sooner, a bounded-stale query might rightly find that the tables do not exist.
	r.err = ctxtime.Sleep(r.ctx, history.MaxStaleness)
	var clients sync.WaitGroup
	clients.Go(func() { r.workload.Run(r.ctx) })
	r.injectFaults()
	clients.Wait()
	if err := cmp.Or(r.err, finishShop()); err != nil {
		return nil, err
	}
	return r.finish()
}

// newRunner returns a runner that the caller must cancel.
func newRunner(ctx context.Context, config Config) (*runner, error) {
	faults, err := selectFaults(config.Faults)
	if err != nil {
		return nil, err
	}
	for _, region := range config.Target.Regions {
		if len(config.Target.ListNodes(region)) < minVoterCount {
			return nil, errors.New("every region needs at least 3 nodes to survive the loss of a disk")
		}
	}
	if err := createProgressTable(ctx, config.Target); err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(config.Workload.Seed, 1))
	r := &runner{Config: config, random: random, faults: faults, mayBeDown: make(map[int]bool)}
	r.ctx, r.cancel = context.WithCancel(ctx)
	return r, nil
}

func prepareWorkload(ctx context.Context, config *Config) (*history.Workload, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := history.Init(ctx, config.Target); err != nil {
		return nil, fmt.Errorf("create the tables: %w", err)
	}
	return history.Prepare(ctx, config.Target, config.Workload)
}

// injectFaults returns once the cluster has recovered from the last fault. After a failure it cancels the clients.
func (r *runner) injectFaults() {
	r.start = time.Now()
	for r.waitForRecovery(); r.err == nil && r.getRemainingTime() > minRoundDuration; r.waitForRecovery() {
		r.runRound()
	}
	if r.err != nil {
		r.cancel()
	}
}

func (r *runner) getRemainingTime() time.Duration { return r.Workload.Duration - time.Since(r.start) }

func (r *runner) finish() (*history.History, error) {
	// This comes first because the final writes would make the cluster resolve what was left.
	if r.waitUntil("locks or pending writes remain", r.checkQuiescent); r.err != nil {
		return nil, r.err
	}
	ctx, cancel := context.WithTimeout(r.ctx, recoveryTimeout)
	defer cancel()
	recorded, err := r.workload.Finish(ctx)
	if err != nil {
		return nil, err
	}
	recorded.Isolations, recorded.Available = r.isolations, r.available
	return recorded, r.checkNodesRunning()
}

// runRound injects one fault that must be alone, or several that overlap, and ends them.
func (r *runner) runRound() {
	r.sleepBetween(200*time.Millisecond, 2*time.Second)
	first := pickRandom(r, r.faults)
	if first.runAlone != nil {
		first.runAlone(r)
		return
	}
	undos := []func(){first.inject(r)}
	for len(undos) < maxOverlappingFaults && r.random.IntN(2) == 0 {
		if next := pickRandom(r, r.faults); next.inject != nil {
			r.sleepBetween(time.Millisecond, 2*time.Second)
			undos = append(undos, next.inject(r))
		}
	}
	if remaining := r.getRemainingTime(); r.random.IntN(longFaultOdds) == 0 && remaining > minLongFaultDuration {
		r.sleepBetween(minLongFaultDuration, min(remaining, maxLongFaultDuration))
	} else {
		r.sleepBetween(300*time.Millisecond, maxFaultDuration)
	}
	for _, i := range r.random.Perm(len(undos)) {
		undos[i]()
		r.sleepBetween(time.Millisecond, time.Second)
	}
}

// record logs an action, and keeps its error.
func (r *runner) record(err error, format string, arguments ...any) {
	message := fmt.Sprintf(format, arguments...)
	r.ReportEvent(fmt.Sprintf("%s %8.3fs  %s", time.Now().Format("15:04:05.000"), time.Since(r.start).Seconds(), message))
	if err != nil && r.err == nil {
		r.err = fmt.Errorf("%s: %w", message, err)
	}
}

// sleepBetween draws log-uniformly, so that races of every time scale occur.
func (r *runner) sleepBetween(shortest, longest time.Duration) {
	duration := time.Duration(float64(shortest) * math.Pow(float64(longest)/float64(shortest), r.random.Float64()))
	r.err = cmp.Or(r.err, ctxtime.Sleep(r.ctx, duration))
}

func pickRandom[T any](r *runner, choices []T) T { return choices[r.random.IntN(len(choices))] }

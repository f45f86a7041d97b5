package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/history"
	"regionsql/internal/tools/workload/shop"
	"regionsql/internal/topology"
)

const (
	// Copies are disturbed up to maxDisturbanceDelay after the moves and schema changes have begun, and the regions
	// are destroyed up to maxCopyOutage after that.
	maxDisturbanceDelay, maxCopyOutage = 5 * time.Second, 12 * time.Second
	// operatorDelay exceeds the timeout of the shop's operations, so no shopper's cart spans the recovery.
	operatorDelay         = 12 * time.Second
	regionRecoveryTimeout = 3 * time.Minute
	finalRunDuration      = 5 * time.Second
)

var keptThroughPattern = regexp.MustCompile(`keeps its local commits through (\S+Z), and every global commit`)

// RegionLossConfig describes a run of RunRegionLoss. The cluster must have export = all, and tolerate the loss of Regions.
type RegionLossConfig struct {
	Config
	// Regions are destroyed together. Empty means a random one.
	Regions []string
	// CommitDurability is the setting commit_durability of the shop's sessions.
	CommitDurability string
	// RemoveMarkers, unless nil, makes a global voter in another region reboot during the loss. It gets the stopped node.
	RemoveMarkers func(id int) error
	// HasShortDeadNodeTimeout is set if placement can replace a node within maxCopyOutage.
	HasShortDeadNodeTimeout bool
	// Recover runs region recover --accept-data-loss through gateway, and returns the output.
	Recover func(ctx context.Context, gateway client.Node, name string, destroyedRegions []string) (string, error)
}

type regionLossRun struct {
	*runner
	loss      RegionLossConfig
	lostNodes []int
	survivors []client.Node
	// keptThrough holds the timestamp that the recovery of each region has printed.
	keptThrough        map[string]time.Time
	hasRecoveryStarted atomic.Bool
	payments           *durablePayments
	// rebootedNode is zero without RemoveMarkers.
	rebootedNode int
	allowances   lossAllowances
}

// RunRegionLoss destroys regions under the shop's load, while ranges move, schemas change and copies lag, and recovers
// them under that load. It returns an error unless stock then equals orders, and every acknowledged order exists. The
// only exception is for local orders after a recovery's timestamp, and only with commit_durability = 'zone'. A partitioned
// table with durability = 'region' must keep every acknowledged row.
func RunRegionLoss(ctx context.Context, config RegionLossConfig) error {
	base, err := newRunner(ctx, config.Config)
	if err != nil {
		return err
	}
	defer base.cancel()
	r := &regionLossRun{runner: base, loss: config, keptThrough: map[string]time.Time{}}
	if err := r.chooseLostNodes(); err != nil {
		return err
	}
	if err := loadShop(ctx, &r.Config); err != nil {
		return err
	}
	if r.payments, err = createDurablePayments(ctx, r.Target, r.loss.Regions[0]); err != nil {
		return err
	}
	r.start = time.Now()
	if err := r.runShop(shop.Config{
		Duration: r.Workload.Duration, Seed: r.Workload.Seed,
		MayRefuseDurability: r.allowances.isAllowedRefusal,
		InjectFaults:        func(func(string)) error { return r.destroyAndRecover() },
		MayHaveLostCommits: func(region string) bool {
			return !r.requiresZeroLoss() && r.hasRecoveryStarted.Load() && slices.Contains(r.loss.Regions, region)
		},
	}); err != nil {
		return err
	}
	paymentCount, err := r.payments.checkRows(r.ctx)
	if r.record(err, "checked %d acknowledged payments", paymentCount); r.err != nil {
		return r.err
	}
	// Any sooner, a bounded-stale query might rightly precede the state from which the next run starts.
	if err := ctxtime.Sleep(ctx, history.MaxStaleness); err != nil {
		return err
	}
	return cmp.Or(r.runShop(shop.Config{Duration: finalRunDuration, Seed: r.random.Uint64()}), r.checkNodesRunning())
}

func (r *regionLossRun) requiresZeroLoss() bool { return r.loss.CommitDurability == "region" }

func (r *regionLossRun) chooseLostNodes() error {
	if len(r.loss.Regions) == 0 {
		r.loss.Regions = []string{r.pickRegion()}
	}
	for _, region := range r.loss.Regions {
		if !slices.Contains(r.Target.Regions, region) || 2*len(r.loss.Regions) >= len(r.Target.Regions) {
			return fmt.Errorf("the regions to destroy, %q, must be a minority of %q", r.loss.Regions, r.Target.Regions)
		}
	}
	for _, node := range r.Target.Nodes {
		if slices.Contains(r.loss.Regions, node.Region) {
			r.lostNodes = append(r.lostNodes, node.ID)
		} else {
			r.survivors = append(r.survivors, node)
		}
	}
	return nil
}

// runShop completes mix, runs it, and checks the answers and then the stored orders and stock.
func (r *regionLossRun) runShop(mix shop.Config) error {
	mix.Rate, mix.LogDirectory, mix.Progress = r.CheckoutRate, r.Directory, io.Discard
	mix.Settings = map[string]string{"commit_durability": r.loss.CommitDurability}
	answers, err := shop.Run(r.ctx, r.Target, mix)
	if err != nil {
		return err
	}
	keptThrough := r.keptThrough
	if r.requiresZeroLoss() {
		keptThrough = nil
	}
	state, err := shop.CheckAfterRecovery(r.ctx, r.Target, r.Directory, io.Discard, keptThrough)
	if err != nil {
		return fmt.Errorf("check the shop: %w", err)
	}
	r.record(describeViolations(slices.Concat(answers.Violations, state.Violations)),
		"checked %d stock rows and %d acknowledged orders, of which the recovery discarded %d",
		state.StockRowCount, state.AcknowledgedCount, state.DiscardedOrderCount)
	return r.err
}

func (r *regionLossRun) destroyAndRecover() error {
	ctx, stopOperations := context.WithCancel(r.ctx)
	defer stopOperations()
	r.loadEarlierCopies()
	operations := r.startOperations(ctx)
	r.payments.startWriters(ctx)
	r.waitUntil("a write path of the payments does not commit", r.payments.checkStarted)
	r.sleepUpTo(maxDisturbanceDelay)
	finishReboot := r.startReboot()
	restoreCopies := r.disturbCopies()
	r.sleepUpTo(maxCopyOutage)
	r.record(r.Cluster.KillNodes(r.lostNodes), "destroy %v, nodes %v", r.loss.Regions, r.lostNodes)
	stopOperations()
	restoreCopies()
	finishReboot()
	for _, id := range r.lostNodes {
		_, err := wipeDisk(r.Cluster.GetDisk(id))
		r.record(cmp.Or(err, r.Cluster.Restart(id)), "start node %d with an empty disk", id)
	}
	r.err = cmp.Or(r.err, ctxtime.Sleep(r.ctx, operatorDelay))
	r.hasRecoveryStarted.Store(true)
	for _, index := range r.random.Perm(len(r.loss.Regions)) {
		if region := r.loss.Regions[index]; r.err == nil {
			r.record(r.recoverRegion(region), "recover %s", region)
		}
	}
	r.waitForRecovery()
	return errors.Join(r.err, operations.Wait())
}

func (r *regionLossRun) loadEarlierCopies() {
	const query = "SELECT DISTINCT group_id, unnest(witnesses || standbys || read_replicas) FROM regionsql.ranges"
	r.allowances.earlierCopies = map[int][]int{}
	r.record(r.query(r.survivors[0], query, func(result *client.Result) {
		for row := range result.RowCount {
			group := result.Int(row, 0)
			r.allowances.earlierCopies[group] = append(r.allowances.earlierCopies[group], result.Int(row, 1))
		}
	}), "list the copies of each group")
}

func (r *regionLossRun) sleepUpTo(longest time.Duration) {
	r.err = cmp.Or(r.err, ctxtime.Sleep(r.ctx, time.Duration(r.random.Int64N(int64(longest)))))
}

// startOperations moves ranges of the regions to be lost, and changes the shop's schema, until ctx ends.
func (r *regionLossRun) startOperations(ctx context.Context) *errgroup.Group {
	var moves []string
	for range 8 {
		table, key := pickRandom(r.runner, []string{"stock", "orders"}), 1+r.random.IntN(shopProductCount)
		arguments := client.InlineArguments("$1, $2, $3", table, pickRandom(r.runner, r.loss.Regions), key)
		moves = append(moves, "SELECT regionsql.split_range("+arguments+")", "SELECT regionsql.move_range("+arguments+")")
	}
	schemaChanges := [][]string{
		{"CREATE INDEX orders_total ON orders (total)", "DROP INDEX orders_total"},
		{"ALTER TABLE orders ADD COLUMN token float8 DEFAULT random()", "ALTER TABLE orders DROP COLUMN token"},
		{"ALTER TABLE stock ALTER warehouse_id TYPE int USING warehouse_id + 0"},
		{"ALTER TABLE order_lines ADD CONSTRAINT positive CHECK (quantity > 0)", "ALTER TABLE order_lines DROP CONSTRAINT positive"},
	}
	r.random.Shuffle(len(schemaChanges), func(i, j int) { schemaChanges[i], schemaChanges[j] = schemaChanges[j], schemaChanges[i] })
	var operations errgroup.Group
	for _, statements := range [][]string{moves, slices.Concat(schemaChanges...)} {
		session := r.Target.NewSession(r.pickRegion(), r.random.IntN(minVoterCount))
		random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
		operations.Go(func() error { return r.repeatStatements(ctx, session, statements, random) })
	}
	return &operations
}

// repeatStatements lets the statement that runs at the end of ctx finish. Any error but an internal one is allowed.
func (r *regionLossRun) repeatStatements(ctx context.Context, session *client.Session, statements []string, random *rand.Rand) error {
	defer session.Close()
	for i := 0; ctxtime.Sleep(ctx, time.Duration(random.Int64N(int64(time.Second)))) == nil; i++ {
		statement := statements[i%len(statements)]
		err := session.Attempt(r.ctx, operationTimeout, func(conn *client.Conn) error {
			_, err := conn.QueryText(statement)
			return err
		})
		if r.record(nil, "%s: error %v", statement, err); client.GetSQLState(err) == pgerrcode.InternalError {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}

// startReboot stops a global voter that survives the loss. finish starts it, and recovers the global group if that voter
// then waits for the lost ones.
func (r *regionLossRun) startReboot() (finish func()) {
	if r.loss.RemoveMarkers == nil {
		return func() {}
	}
	var voters []int
	const query = "SELECT DISTINCT node_id FROM regionsql.replicas WHERE group_id = 1 AND role <> 'read_replica' ORDER BY 1"
	r.record(r.query(r.survivors[0], query, func(result *client.Result) {
		for row := range result.RowCount {
			if id := result.Int(row, 0); !slices.Contains(r.lostNodes, id) && id != r.survivors[0].ID {
				voters = append(voters, id)
			}
		}
	}), "list the global voters")
	if r.err != nil {
		return func() {}
	}
	r.rebootedNode = pickRandom(r.runner, voters)
	// With a second lost region, the output names the last of the two witnesses.
	for _, id := range append(slices.Clone(r.lostNodes), r.rebootedNode) {
		r.allowances.doubts = append(r.allowances.doubts, fmt.Sprintf("node %d may have lost its log", id))
	}
	r.record(cmp.Or(r.Cluster.Shutdown(r.rebootedNode), r.loss.RemoveMarkers(r.rebootedNode)), "stop node %d for a reboot", r.rebootedNode)
	return func() {
		r.record(r.Cluster.Restart(r.rebootedNode), "start node %d", r.rebootedNode)
		r.err = cmp.Or(r.err, ctxtime.Sleep(r.ctx, operatorDelay))
		r.allowances.lacksVoterRegions.Store(len(r.Target.Regions)-len(r.loss.Regions) < minDurableRegionCount)
		output, err := r.runRecovery(topology.GlobalName, r.loss.Regions)
		if r.record(err, "recover the global group"); strings.Contains(output, "Recovered the global group") {
			r.allowances.doubts = append(r.allowances.doubts, "the global group was lost too")
		} else {
			r.allowances.lacksVoterRegions.Store(false)
		}
	}
}

// disturbCopies pauses or cuts off a standby of the first lost region, and sometimes also a witness. restore drops
// whatever the lost nodes have sent to a node that was cut off.
func (r *regionLossRun) disturbCopies() (restore func()) {
	var disturbed []int
	for _, role := range []string{"standbys", "witnesses"}[:1+r.random.IntN(2)] {
		query := client.InlineArguments("SELECT DISTINCT unnest("+role+") FROM regionsql.ranges WHERE home_region = $1 ORDER BY 1",
			r.loss.Regions[0])
		r.record(r.query(r.survivors[0], query, func(result *client.Result) {
			for _, row := range r.random.Perm(result.RowCount) {
				if id := result.Int(row, 0); !slices.Contains(r.lostNodes, id) && !slices.Contains(disturbed, id) && id != r.rebootedNode {
					disturbed = append(disturbed, id)
					return
				}
			}
		}), "choose one of the %s", role)
	}
	r.allowances.stoppedNodes = append(slices.Clone(disturbed), r.rebootedNode)
	var paused, cutOff []int
	for _, id := range disturbed {
		if r.random.IntN(2) == 0 {
			paused = append(paused, id)
			r.record(r.Cluster.Pause(id), "pause node %d", id)
		} else {
			cutOff = append(cutOff, id)
			r.record(r.Cluster.Block(func(from, to int) bool { return from == id || to == id }), "cut off node %d", id)
		}
	}
	return func() {
		for _, id := range cutOff {
			r.record(r.Cluster.ResetConnections(id), "reset the connections of node %d", id)
		}
		r.record(r.Cluster.Heal(), "heal")
		for _, id := range paused {
			r.record(r.Cluster.Resume(id), "resume node %d", id)
		}
	}
}

// runRecovery returns the output of the command, which does not accept partial transactions.
func (r *regionLossRun) runRecovery(name string, destroyedRegions []string) (string, error) {
	ctx, cancel := context.WithTimeout(r.ctx, regionRecoveryTimeout)
	defer cancel()
	gateway := pickRandom(r.runner, r.survivors)
	output, err := r.loss.Recover(ctx, gateway, name, destroyedRegions)
	r.record(nil, "the recovery of %s through node %d printed:\n%s", name, gateway.ID, strings.TrimSpace(output))
	return output, err
}

// recoverRegion requires that the first run of the command succeeds, and certifies zero loss.
func (r *regionLossRun) recoverRegion(region string) error {
	output, err := r.runRecovery(region, nil)
	if err != nil {
		return err
	}
	if !strings.Contains(output, "Zero loss is certified") && !r.allowances.hasAllowedDoubt(output, r.loss.HasShortDeadNodeTimeout) {
		return errors.New("the output does not certify zero loss, and the injected faults do not explain its reason")
	}
	matches := keptThroughPattern.FindAllStringSubmatch(output, -1)
	if len(matches) == 0 {
		return errors.New("the output lacks the recovery's timestamp")
	}
	r.keptThrough[region], err = time.Parse(time.RFC3339Nano, matches[len(matches)-1][1])
	return err
}

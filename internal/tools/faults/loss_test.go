package faults

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/replication"
	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/localcluster"
	"regionsql/internal/topology"
)

const (
	// maxSurvivorGap bounds the time without a local commit in a region that has lost no node.
	maxSurvivorGap = 3 * time.Second
	// maxDiscardedDuration bounds the time from a recovery's timestamp to the loss, apart from clock offsets.
	maxDiscardedDuration = 2 * time.Second
	// A copy stops up to maxCopyLag before a rewrite, which starts up to maxRewriteAge before the loss.
	maxCopyLag, maxRewriteAge = 6 * time.Second, 8 * time.Second
	// The steps of a recovery that change something lie between these times after its start.
	earliestInterruption, latestInterruption = 8 * time.Second, 18 * time.Second
)

// TestPermanentLoss loses a region, a majority of its nodes, or a majority of all regions under load, and recovers
// with interruptions. Then the lost nodes return. The seed modulo 5 selects the loss.
func TestPermanentLoss(t *testing.T) {
	runPlainAndVaried(t, func(t *testing.T, isVaried bool) {
		forEachSeed(t, func(t *testing.T, seed uint64) {
			runLoss(t, drawOptions(t, seed), lossScenarios[seed%uint64(len(lossScenarios))], isVaried)
		})
	})
}

// runPlainAndVaried calls run with both values of isVaried, which lets a seed add a rewrite and a
// lagging read replica.
func runPlainAndVaried(t *testing.T, run func(t *testing.T, isVaried bool)) {
	for name, isVaried := range map[string]bool{"plain": false, "varied": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, isVaried)
		})
	}
}

// These cover the losses that the default seeds of TestPermanentLoss do not.
func TestPermanentLossOfAllDisks(t *testing.T) { runLossOnce(t, (*lossRun).wipeRegion) }
func TestPermanentLossOfMachines(t *testing.T) { runLossOnce(t, (*lossRun).replaceKilledRegion) }

func TestPermanentLossOfTwoRegions(t *testing.T) {
	t.Parallel()
	forEachSeed(t, func(t *testing.T, seed uint64) {
		options := drawOptions(t, seed)
		options.Regions, options.ToleratedLosses = localcluster.NewDefaultTopology().Regions, new(2)
		runLoss(t, options, func(r *lossRun) {
			r.lostRegions = r.regions[:2]
			r.wipeNodes(r.listNodes(r.lostRegions...))
		}, true)
	})
}

// With three regions, the primary one has three of the seven global voters.
func TestPermanentLossAndARebootOfAGlobalVoter(t *testing.T) {
	runLossOnce(t, func(r *lossRun) {
		r.regions = r.servers.Regions
		lost := r.listNodes(r.regions[0])
		r.loseNodes(lost)
		r.addReplacements()
		rebooted := int(r.getOperatorNode())
		r.recordRestart(rebooted)
		r.require(r.KillNodes([]int{rebooted}))
		r.nodes[rebooted].marker = nil
		r.require(r.Restart(rebooted))
		r.waitUntilRunning(rebooted)
		time.Sleep(5 * time.Second)
		r.recoverWithInterruptions(r.regions[0])
		r.restartWithDisks(lost, nil)
		r.waitUntilRunning(lost...)
	})
}

var lossScenarios = []func(*lossRun){
	(*lossRun).wipeRegion, (*lossRun).replaceIsolatedRegion, (*lossRun).wipeMajority, (*lossRun).loseGlobalQuorum,
	(*lossRun).replaceKilledRegion,
}

// lossRun is one simulation of a permanent loss.
type lossRun struct {
	*memoryCluster
	t        *testing.T
	workload *lossWorkload
	// regions has the lost ones first. The last is never lost.
	regions []string
	// lostRegions is a prefix of regions.
	lostRegions []string
	allowed     allowedLoss
	// lostNodes is set by isolate. restartedNodes are the survivors that have lost power since.
	lostNodes, restartedNodes []int
	lostAt                    time.Time
	// survivorsCommitSince is lostAt, or zero once a restart has cost the global group its quorum.
	survivorsCommitSince time.Time
	// laggingNode, unless zero, is cut off until the loss.
	laggingNode int
	// hasExcludedLostNodes is set by recoverGlobalAfterPowerLoss.
	hasExcludedLostNodes bool
}

func runLossOnce(t *testing.T, scenario func(*lossRun)) {
	t.Parallel()
	runPlainAndVaried(t, func(t *testing.T, isVaried bool) {
		synctest.Test(t, func(t *testing.T) { runLoss(t, drawOptions(t, *firstSeed), scenario, isVaried) })
	})
}

func runLoss(t *testing.T, options servertest.Options, scenario func(*lossRun), isVaried bool) {
	r := &lossRun{t: t, memoryCluster: startMemoryCluster(t, options, basePacketLossPercent)}
	r.regions = slices.Clone(r.servers.Regions)
	r.random.Shuffle(len(r.regions), func(i, j int) { r.regions[i], r.regions[j] = r.regions[j], r.regions[i] })
	r.lostRegions, r.allowed.completeThrough = r.regions[:1], map[string]time.Time{}
	variations := rand.New(rand.NewPCG(options.Seed, 4))
	r.workload = startLossWorkload(t, r.servers)
	time.Sleep(5 * time.Second)
	// The loss comes before, during or after a move.
	servertest.Execute(t, r.servers.Connect(r.getOperatorNode()), "SELECT regionsql.move_range('events', $1::text)",
		r.regions[0])
	time.Sleep(drawDuration(r.random, 0, 3*time.Second))
	if isVaried && variations.IntN(2) == 0 {
		r.cutOffReadReplica([]string{"events", "receipts"}[variations.IntN(2)])
		time.Sleep(drawDuration(variations, 0, maxCopyLag))
	}
	if isVaried && variations.IntN(3) == 0 {
		r.workload.startRewrite(r.servers.ListNodes(r.regions[0])[0])
		time.Sleep(drawDuration(variations, 0, maxRewriteAge))
	}
	r.lostAt, r.survivorsCommitSince = time.Now(), time.Now()
	scenario(r)
	time.Sleep(10 * time.Second)
	for _, region := range r.regions {
		_, wasLost := r.allowed.completeThrough[region]
		_, wasGlobalLost := r.allowed.completeThrough[topology.GlobalName]
		start := r.survivorsCommitSince
		if wasLost || wasGlobalLost || start.IsZero() {
			start = time.Now().Add(-maxSurvivorGap)
		}
		r.checkGap(region, start)
	}
	r.workload.stop()
	time.Sleep(protocol.MaxGlobalAttemptAge)
	for _, region := range r.regions {
		r.workload.checkRows(r.servers.ListNodes(region)[0], &r.allowed)
	}
	for _, region := range r.lostRegions {
		r.checkRecoveredRegion(region)
	}
}

// checkRecoveredRegion repeats the command, which then compares the region's indexes and constraints with its rows.
func (r *lossRun) checkRecoveredRegion(region string) {
	output, err := r.servers.Recover(r.t.Context(), r.getOperatorNode(), servertest.RecoverOptions{Name: region, AcceptsDataLoss: true})
	if err != nil || !strings.Contains(output, "Index entries repaired: 0. Rows that violate a constraint: 0.") {
		r.t.Errorf("the check of %s returned %v after:\n%s", region, err, output)
	}
	// The loss of two of four nodes may leave every group its quorum. No commit may be missing then.
	keptThrough, wasRecovered := r.allowed.completeThrough[region]
	discarded, limit := r.lostAt.Sub(keptThrough), maxDiscardedDuration+2*r.servers.MaxClockOffset
	if wasRecovered && discarded > limit && !r.allowed.exceedsTolerance {
		r.t.Errorf("the recovery of %s discarded the last %v before the loss, expected at most %v", region, discarded, limit)
	}
}

func (r *lossRun) checkGap(region string, start time.Time) {
	if gap, gapStart := r.workload.measureLongestGap(region, start); gap >= maxSurvivorGap {
		r.t.Errorf("region %s acknowledged no local commit for %v after %v", region, gap, gapStart)
	}
}

func (r *lossRun) require(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *lossRun) getOperatorNode() clusterid.NodeID {
	return r.servers.ListNodes(r.regions[len(r.regions)-1])[0]
}

func (r *lossRun) listNodes(regions ...string) (ids []int) {
	for _, id := range r.servers.ListNodes(regions...) {
		ids = append(ids, int(id))
	}
	return ids
}

// cutOffReadReplica chooses one of the first lost region's rows of table.
func (r *lossRun) cutOffReadReplica(table string) {
	r.laggingNode = servertest.QueryValue[int](r.t, r.servers.Connect(r.getOperatorNode()),
		"SELECT min(read_replicas[1]) FROM regionsql.ranges WHERE table_name = $1 AND home_region = $2",
		table, r.regions[0])
	r.t.Logf("%v: cutting off node %d", time.Now(), r.laggingNode)
	r.require(r.Block(func(from, to int) bool { return from == r.laggingNode || to == r.laggingNode }))
}

// isolate cuts the links one node at a time, so that the copies of different groups end at different times.
func (r *lossRun) isolate(ids []int) {
	for _, id := range ids {
		r.require(r.Block(func(from, to int) bool {
			return from == id && !slices.Contains(ids, to) || to == id && !slices.Contains(ids, from)
		}))
		time.Sleep(drawDuration(r.random, 0, 100*time.Millisecond))
	}
	if r.lostNodes = ids; r.laggingNode != 0 {
		r.require(r.ResetConnections(r.laggingNode)) // This drops the blocked shipments.
		maps.DeleteFunc(r.blocked, func(link [2]int, _ bool) bool {
			return slices.Contains(ids, link[0]) == slices.Contains(ids, link[1])
		})
		r.updateNetwork()
	}
	r.allowed.until = time.Now().Add(protocol.MaxPartitionedWriteDuration + 2*r.servers.MaxClockOffset)
}

// loseNodes kills ids, and returns their disks.
func (r *lossRun) loseNodes(ids []int) map[int]*vfs.MemFS {
	r.t.Logf("%v: losing the nodes %v", time.Now(), ids)
	r.isolate(ids)
	r.require(r.KillNodes(ids))
	r.require(r.Heal())
	disks := map[int]*vfs.MemFS{}
	for _, id := range ids {
		disks[id] = r.nodes[id].disk
	}
	time.Sleep(drawDuration(r.random, 0, 5*time.Second))
	return disks
}

// restartWithDisks gives each of ids its element of disks, or else an empty disk.
func (r *lossRun) restartWithDisks(ids []int, disks map[int]*vfs.MemFS) {
	r.require(r.KillNodes(ids))
	for _, id := range ids {
		r.nodes[id].disk = cmp.Or(disks[id], vfs.NewCrashableMem())
		r.require(r.Restart(id))
	}
}

func (r *lossRun) waitUntilRunning(ids ...int) {
	for _, id := range ids {
		servertest.WaitUntil(r.t, time.Minute, func() error {
			if r.servers.GetServer(clusterid.NodeID(id)).Placement() == nil {
				return fmt.Errorf("node %d has not joined", id)
			}
			return nil
		})
	}
}

func (r *lossRun) wipeNodes(ids []int) {
	disks := r.loseNodes(ids)
	r.restartWithDisks(ids, nil)
	r.waitUntilRunning(ids...)
	for _, region := range r.lostRegions {
		r.recoverWithInterruptions(region)
	}
	r.restartWithDisks(ids[:1], disks)
}

func (r *lossRun) wipeRegion()   { r.wipeNodes(r.listNodes(r.regions[0])) }
func (r *lossRun) wipeMajority() { r.wipeNodes(r.listNodes(r.regions[0])[r.random.IntN(2):][:2]) }

func (r *lossRun) addReplacements() {
	for range r.servers.NodesPerRegion {
		id := r.servers.StartNode(r.regions[0])
		r.updateNetwork()
		r.waitUntilRunning(int(id))
		r.workload.startClients(id, r.regions[0])
	}
}

// replaceIsolatedRegion recovers a region whose nodes keep running, and keep their leaders.
func (r *lossRun) replaceIsolatedRegion() {
	lost := r.listNodes(r.regions[0])
	r.isolate(lost)
	for _, id := range lost {
		for replacement := len(r.nodes) + 1; replacement <= len(r.nodes)+r.servers.NodesPerRegion; replacement++ {
			r.blocked[[2]int{id, replacement}], r.blocked[[2]int{replacement, id}] = true, true
		}
	}
	r.addReplacements()
	r.recoverWithInterruptions(r.regions[0])
	// The first node to return still reaches leaders that have not heard of the recovery.
	returning := lost[r.random.IntN(len(lost))]
	maps.DeleteFunc(r.blocked, func(link [2]int, _ bool) bool { return link[0] == returning || link[1] == returning })
	r.updateNetwork()
	time.Sleep(3 * time.Second)
	r.require(r.Heal())
	r.rejoinExcludedNodes(lost)
}

// replaceKilledRegion lets the old nodes elect leaders among themselves before they meet the others.
func (r *lossRun) replaceKilledRegion() {
	lost := r.listNodes(r.regions[0])
	disks := r.loseNodes(lost)
	r.addReplacements()
	r.recoverWithInterruptions(r.regions[0])
	r.require(r.Block(func(from, to int) bool { return slices.Contains(lost, from) != slices.Contains(lost, to) }))
	r.restartWithDisks(lost, disks)
	time.Sleep(5 * time.Second)
	r.require(r.Heal())
	r.rejoinExcludedNodes(lost)
}

func (r *lossRun) loseGlobalQuorum() {
	r.lostRegions, r.allowed.exceedsTolerance = r.regions[:len(r.regions)/2+1], true
	r.workload.hasLostMostRegions.Store(true)
	lost := r.listNodes(r.lostRegions...)
	disks := r.loseNodes(lost)
	r.recoverWithInterruptions(topology.GlobalName)
	returning := r.listNodes(r.regions[0])
	r.restartWithDisks(returning, disks)
	for _, id := range returning {
		servertest.WaitUntil(r.t, time.Minute, func() error {
			if err := r.CheckRunning(id); err == nil || !strings.Contains(err.Error(), "missed the recovery") {
				return fmt.Errorf("the old node %d was not refused: %v", id, err)
			}
			return nil
		})
	}
	r.restartWithDisks(lost, nil)
	r.waitUntilRunning(lost...)
	for _, region := range r.lostRegions {
		r.recoverWithInterruptions(region)
	}
}

// recoverWithInterruptions requires that the first run without an interruption succeeds.
func (r *lossRun) recoverWithInterruptions(name string) {
	for range r.random.IntN(3) {
		delay := drawDuration(r.random, earliestInterruption, latestInterruption)
		if r.random.IntN(3) > 0 {
			_ = r.recoverOnce(name, delay) // It may fail or succeed.
			continue
		}
		done := make(chan error)
		go func() { done <- r.recoverOnce(name, 0) }()
		time.Sleep(delay)
		running := slices.DeleteFunc(r.listNodes(r.regions[1:]...), func(id int) bool {
			return r.CheckRunning(id) != nil
		})
		restarted := []int{int(r.getOperatorNode()), running[r.random.IntN(len(running))]}[r.random.IntN(2)]
		r.t.Logf("%v: restarting node %d", time.Now(), restarted)
		r.recordRestart(restarted)
		r.require(r.Restart(restarted))
		<-done
		r.waitUntilRunning(restarted)
		time.Sleep(5 * time.Second)
	}
	err := r.recoverOnce(name, 0)
	if r.survivorsCommitSince.IsZero() && servertest.GetSQLState(err) == pgerror.RegionUnavailable {
		r.recoverGlobalAfterPowerLoss()
		err = r.recoverOnce(name, 0)
	}
	r.require(err)
}

// recordRestart precedes a survivor's loss of power. It clears survivorsCommitSince only if each majority of the
// global voters then has an absent or a restarted one.
func (r *lossRun) recordRestart(node int) {
	r.restartedNodes = append(r.restartedNodes, node)
	voters := r.listGlobalVoters()
	undisturbed := slices.DeleteFunc(slices.Clone(voters), func(voter clusterid.NodeID) bool {
		return slices.Contains(r.lostNodes, int(voter)) || slices.Contains(r.restartedNodes, int(voter))
	})
	hasAbsentVoters := len(r.listNodes(r.regions[0])) > r.servers.NodesPerRegion
	if hasAbsentVoters && len(undisturbed) <= len(voters)/2 && !r.survivorsCommitSince.IsZero() {
		for _, region := range r.regions[1:] {
			r.checkGap(region, r.survivorsCommitSince)
		}
		r.survivorsCommitSince = time.Time{}
	}
}

// listGlobalVoters returns the Raft configuration of a surviving leader, if there is one. The topology already names
// the replacements that are still learners.
func (r *lossRun) listGlobalVoters() []clusterid.NodeID {
	for _, id := range r.servers.ListNodes(r.regions[len(r.lostRegions):]...) {
		for _, status := range r.servers.GetServer(id).Placement().Replication.GetStatus() {
			if status.Group == clusterid.GlobalGroup && status.Role == replication.RoleLeader {
				return status.Voters
			}
		}
	}
	return r.servers.GetServer(r.getOperatorNode()).Placement().Registry.Get().Groups[clusterid.GlobalGroup].Voters
}

// recoverGlobalAfterPowerLoss allows no loss, since a quorum of the global voters still has its disks. The group stops
// nevertheless if a voter cannot confirm its disk without the lost ones (S12).
func (r *lossRun) recoverGlobalAfterPowerLoss() {
	options := servertest.RecoverOptions{Name: topology.GlobalName, AcceptsDataLoss: true, Timeout: 2 * time.Minute}
	// Only the operator knows that the lost nodes have applied no later commit. checkRows still allows no partial one.
	options.AcceptsPartialTransactions = true
	output, err := r.servers.Recover(r.t.Context(), r.getOperatorNode(), options)
	r.t.Logf("%v: the recovery of the global group returned %v after:\n%s", time.Now(), err, output)
	r.require(err)
	if !strings.Contains(output, "Recovered") {
		r.t.Fatal("the recovery of a region failed, although the global group has its quorum")
	}
	r.checkRepairs(output)
	r.hasExcludedLostNodes = true
}

// rejoinExcludedNodes empties the disks of lost, if a recovery of the global group has made that necessary.
func (r *lossRun) rejoinExcludedNodes(lost []int) {
	if r.hasExcludedLostNodes {
		time.Sleep(5 * time.Second)
		r.restartWithDisks(lost, nil)
		r.waitUntilRunning(lost...)
	}
}

var (
	timestampPattern   = regexp.MustCompile(`\d{4}-\S+Z`)
	otherRegionPattern = regexp.MustCompile(`(?m)^Region \S+ is lost too.*$`)
)

// recoverOnce follows the runbook: after a refusal that the loss explains, it repeats the command with the option for that loss.
func (r *lossRun) recoverOnce(name string, timeout time.Duration) error {
	options := servertest.RecoverOptions{Name: name, AcceptsDataLoss: true, Timeout: cmp.Or(timeout, 2*time.Minute)}
	if name == topology.GlobalName {
		options.DestroyedRegions = r.lostRegions
	}
	err := r.runRecovery(options)
	switch {
	case err == nil || !strings.Contains(err.Error(), "transactions cannot be kept whole"):
		return err
	case r.allowed.exceedsTolerance:
		options.AcceptsPartialTransactions, r.allowed.acceptsPartialTransactions = true, true
	case len(r.lostNodes) < r.servers.NodesPerRegion:
		// The groups with a quorum commit until they are fenced.
		options.IsWholeRegion = true
		defer func() { r.allowed.until = time.Now().Add(protocol.MaxPartitionedWriteDuration) }()
	default:
		r.t.Errorf("the recovery refused a loss within tolerated_losses: %v", err)
		return err
	}
	return r.runRecovery(options)
}

// runRecovery adds the output of the command to r.allowed.
func (r *lossRun) runRecovery(options servertest.RecoverOptions) error {
	output, err := r.servers.Recover(r.t.Context(), r.getOperatorNode(), options)
	r.t.Logf("%v: the recovery of %s returned %v after:\n%s", time.Now(), options.Name, err, output)
	timestamps := timestampPattern.FindAllString(otherRegionPattern.ReplaceAllString(output, ""), -1)
	if match := keptThroughPattern.FindStringSubmatch(output); match != nil {
		timestamps = match[1:]
	}
	if len(timestamps) > 0 {
		r.allowed.completeThrough[options.Name], _ = time.Parse(time.RFC3339Nano, slices.Min(timestamps))
	}
	r.checkRepairs(output)
	return err
}

var repairPattern = regexp.MustCompile(`Index entries repaired: [1-9]`)

// checkRepairs takes the output of a recovery, whose repair would hide wrong index entries from the later checks.
func (r *lossRun) checkRepairs(output string) {
	if repairPattern.MatchString(output) && !r.allowed.acceptsPartialTransactions {
		r.t.Error("the indexes needed a repair, although no transaction is partial")
	}
}

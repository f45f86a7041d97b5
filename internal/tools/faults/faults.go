package faults

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/history"
)

const (
	maxOverlappingFaults = 3
	// maxFaultDuration exceeds the read lease and the default unavailable_timeout.
	maxFaultDuration = 8 * time.Second
	// One round in longFaultOdds outlasts the retention of outcomes, commit records, pins and logs,
	// if the run has that much time left.
	longFaultOdds                              = 12
	minLongFaultDuration, maxLongFaultDuration = 12 * time.Second, 90 * time.Second
	// minRoundDuration is the load that must remain for a round to start.
	minRoundDuration = 3 * time.Second
	highLossPercent  = 5
)

// fault has one of its two functions.
type fault struct {
	name string
	// inject starts a fault that may overlap others, and returns the function that ends it.
	inject func(*runner) (undo func())
	// runAlone runs a whole round. The guarantees cover the loss of only a minority's disks, and
	// promise availability only while the remaining regions are healthy.
	runAlone func(*runner)
}

var allFaults = []fault{
	{name: "kill", inject: func(r *runner) func() { return r.killNodes(r.pickNode()) }},
	{name: "kill-region", inject: func(r *runner) func() { return r.killNodes(r.listNodes(r.pickRegion())...) }},
	{name: "kill-all", inject: func(r *runner) func() { return r.killNodes(r.listNodes(r.Target.Regions...)...) }},
	{name: "shutdown", inject: (*runner).shutDownNode},
	{name: "pause", inject: (*runner).pauseNode},
	{name: "partition-node", inject: func(r *runner) func() { return r.cutNode(r.pickNode()) }},
	{name: "partition-region", inject: (*runner).partitionRegion},
	{name: "stall", inject: (*runner).stallPaths},
	{name: "reset", inject: (*runner).resetConnections},
	{name: "loss", inject: (*runner).raiseLoss},
	{name: "skew", inject: func(r *runner) func() { r.setSkew(r.pickNode(), r.drawValidSkew()); return func() {} }},
	{name: "clock-step", inject: (*runner).stepClock},
	{name: "disk-full", inject: (*runner).fillDisk},
	{name: "move-range", inject: (*runner).moveRange},
	{name: "rebuild-index", inject: (*runner).rebuildIndex},
	{name: "isolate", runAlone: (*runner).isolateRegion},
	{name: "link", runAlone: (*runner).cutLink},
	{name: "kill-three", runAlone: (*runner).killThreeNodes},
	{name: "cut-node", runAlone: withProgressCheck((*runner).cutNode)},
	{name: "blackhole", runAlone: (*runner).blackholeConnection},
	{name: "node-delay", runAlone: degradeNode(localcluster.Degradation{Delay: 60 * time.Millisecond})},
	{name: "node-loss", runAlone: degradeNode(localcluster.Degradation{LossPercent: 10})},
	{name: "stall-store", runAlone: degradeNode(localcluster.Degradation{IsStoreStalled: true})},
	{name: "wipe", runAlone: func(r *runner) { r.alterDisk(r.pickNode(), wipeDisk) }},
	{name: "corrupt", runAlone: func(r *runner) { r.alterDisk(r.pickNode(), r.flipByte) }},
	{name: "rollback", runAlone: (*runner).rollBackDisk},
}

// ListFaults returns the names of the faults.
func ListFaults() (names []string) {
	for _, fault := range allFaults {
		names = append(names, fault.name)
	}
	return names
}

// CheckFaultNames returns an error that lists the faults if one of names is unknown.
func CheckFaultNames(names []string) error {
	_, err := selectFaults(names)
	return err
}

func selectFaults(names []string) (selected []fault, err error) {
	if len(names) == 0 {
		return allFaults, nil
	}
	for _, name := range names {
		index := slices.Index(ListFaults(), name)
		if index < 0 {
			return nil, fmt.Errorf("unknown fault %q; the faults are %q", name, ListFaults())
		}
		selected = append(selected, allFaults[index])
	}
	return selected, nil
}

func (r *runner) listNodes(regions ...string) (ids []int) {
	for _, node := range r.Target.Nodes {
		if slices.Contains(regions, node.Region) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// pickNode favors the global leader and the leaders that had commits in progress. It draws the
// same random numbers whatever the state of the cluster, so a seed always gives the same faults.
func (r *runner) pickNode() int {
	preference, index := r.random.IntN(4), r.random.Int()
	var candidates []int
	for _, replica := range r.replicas {
		if replica.role == roleLeader && []bool{replica.isGlobal(), replica.isBusy(), true, false}[preference] {
			candidates = append(candidates, replica.node)
		}
	}
	if len(candidates) == 0 {
		candidates = r.listNodes(r.Target.Regions...)
	}
	return candidates[index%len(candidates)]
}

func (r *runner) pickRegion() string {
	return pickRandom(r, append([]string{r.Target.PrimaryRegion}, r.Target.Regions...))
}

// expectDown checks that nodes have not crashed before a fault hides that.
func (r *runner) expectDown(ids ...int) {
	for _, id := range ids {
		if err := r.Cluster.CheckRunning(id); err != nil && !r.mayBeDown[id] {
			r.record(err, "node %d crashed", id)
		}
		r.mayBeDown[id] = true
	}
}

func (r *runner) shutDownNode() (undo func()) {
	id := r.pickNode()
	r.expectDown(id)
	r.record(r.Cluster.Shutdown(id), "shut down %d", id)
	return func() { r.restartNodes(id) }
}

func (r *runner) killNodes(ids ...int) (undo func()) {
	r.expectDown(ids...)
	r.record(r.Cluster.KillNodes(ids), "kill %v", ids)
	return func() { r.restartNodes(ids...) }
}

func (r *runner) restartNodes(ids ...int) {
	var err error
	for _, id := range ids {
		err = errors.Join(err, r.Cluster.SetDiskFull(id, false), r.Cluster.Restart(id))
		delete(r.mayBeDown, id)
	}
	r.record(err, "restart %v", ids)
}

func (r *runner) pauseNode() (undo func()) {
	id := r.pickNode()
	if !r.mayBeDown[id] {
		r.record(r.Cluster.Pause(id), "pause %d", id)
	}
	return func() {
		if !r.mayBeDown[id] {
			r.record(r.Cluster.Resume(id), "resume %d", id)
		}
	}
}

// fillDisk restarts the node afterwards, because a node stops when it cannot write.
func (r *runner) fillDisk() (undo func()) {
	id := r.pickNode()
	r.expectDown(id)
	r.record(r.Cluster.SetDiskFull(id, true), "fill the disk of %d", id)
	return func() { r.restartNodes(id) }
}

// cutNode separates a node from all others, or from about half of them.
func (r *runner) cutNode(id int) (undo func()) {
	isPartial := r.random.IntN(2) == 0
	return r.partition([]int{id}, slices.DeleteFunc(r.listNodes(r.Target.Regions...), func(other int) bool {
		return r.random.IntN(2) == 0 && isPartial || other == id
	}))
}

// partitionRegion separates a region from all others, or from about half of them.
func (r *runner) partitionRegion() (undo func()) {
	region, isPartial := r.pickRegion(), r.random.IntN(2) == 0
	others := slices.DeleteFunc(slices.Clone(r.Target.Regions), func(other string) bool {
		return r.random.IntN(2) == 0 && isPartial || other == region
	})
	return r.partition(r.listNodes(region), r.listNodes(others...))
}

func (r *runner) partition(first, second []int) (undo func()) {
	direction := pickRandom(r, []string{"<->", "<->", "->", "<-"})
	r.record(r.Cluster.Block(selectPaths(first, direction, second)), "block %v %s %v", first, direction, second)
	return func() { r.record(r.Cluster.Heal(), "heal") }
}

func selectPaths(first []int, direction string, second []int) func(from, to int) bool {
	return func(from, to int) bool {
		return direction != "<-" && slices.Contains(first, from) && slices.Contains(second, to) ||
			direction != "->" && slices.Contains(second, from) && slices.Contains(first, to)
	}
}

// isolateRegion records the interval in which one region must stop writing and the others must not.
func (r *runner) isolateRegion() {
	region := r.pickRegion()
	others := slices.DeleteFunc(slices.Clone(r.Target.Regions), func(other string) bool { return other == region })
	r.record(r.Cluster.Block(selectPaths(r.listNodes(region), "<->", r.listNodes(others...))), "isolate %s", region)
	from := time.Now()
	r.sleepBetween(maxFaultDuration/2, maxFaultDuration)
	// With fewer regions, the one that is cut off may hold the majority of the global group.
	if len(others) >= 2 {
		r.isolations = append(r.isolations, history.Interval{Region: region, From: from, To: time.Now()})
		for _, other := range others {
			r.available = append(r.available, history.Interval{Region: other, From: from, To: time.Now()})
		}
	}
	r.record(r.Cluster.Heal(), "heal")
}

// stallPaths blocks random paths for about as long as leases and failure detection take, or less.
func (r *runner) stallPaths() (undo func()) {
	for range 1 + r.random.IntN(16) {
		nodes := r.listNodes(r.pickRegion())
		heal := r.partition([]int{pickRandom(r, nodes)}, []int{pickRandom(r, nodes), r.pickNode()})
		r.sleepBetween(20*time.Millisecond, 600*time.Millisecond)
		heal()
	}
	return func() {}
}

// resetConnections loses requests and replies in flight, without making any node look dead for long.
func (r *runner) resetConnections() (undo func()) {
	for range 1 + r.random.IntN(8) {
		id := r.pickNode()
		r.record(r.Cluster.ResetConnections(id), "reset the connections of %d", id)
		r.sleepBetween(10*time.Millisecond, time.Second)
	}
	return func() {}
}

func (r *runner) raiseLoss() (undo func()) {
	setLoss := func(percent float64) { r.record(r.Cluster.SetLoss(percent), "set packet loss to %v%%", percent) }
	setLoss(highLossPercent)
	return func() { setLoss(r.PacketLossPercent) }
}

// drawValidSkew keeps any two clocks within the bound, and often at its very limit.
func (r *runner) drawValidSkew() time.Duration {
	limit := r.Target.MaxClockOffset() * 499 / 1000
	return pickRandom(r, []time.Duration{-limit, limit, localcluster.DrawSkew(r.random, limit)})
}

func (r *runner) setSkew(id int, skew time.Duration) {
	r.record(r.Cluster.SetSkew(id, skew), "set the clock offset of %d to %v", id, skew)
}

func (r *runner) stepClock() (undo func()) {
	id, bound := r.pickNode(), r.Target.MaxClockOffset()
	step := pickRandom(r, []time.Duration{2 * bound, 10 * bound, time.Hour})
	r.setSkew(id, pickRandom(r, []time.Duration{step, -step}))
	return func() { r.setSkew(id, r.drawValidSkew()) }
}

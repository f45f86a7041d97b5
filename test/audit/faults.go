package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"
)

const (
	// faultDuration exceeds the longest unavailable_timeout by enough to show a late refusal.
	faultDuration = 9 * time.Second
	quietDuration = 4 * time.Second

	// These are the bounds of docs/guarantees.md.
	maxFailoverStall   = 3 * time.Second
	maxSlowLeaderStall = 5 * time.Second
)

// target holds the random choices from which a fault is built.
type target struct {
	cluster              *cluster
	random               *rand.Rand
	region, otherRegion  string // neither is the primary region
	leader, globalLeader int    // leader is in region
}

// fault lists the actions of `regionsql sim fault` that inject and repair it.
type fault struct {
	faultRecord
	injections, repairs []string
	// inject, if set, does what the simulator has no action for.
	inject func(context.Context) error
}

var faultBuilders = map[string]func(target) fault{
	"kill-leader":         func(t target) fault { return newCrash("kill", t.leader) },
	"kill-global-leader":  func(t target) fault { return newCrash("kill", t.globalLeader) },
	"wipe-leader":         func(t target) fault { return newCrash("wipe", t.leader) },
	"pause-leader":        func(t target) fault { return newPause(t.leader) },
	"pause-global-leader": func(t target) fault { return newPause(t.globalLeader) },
	"cut-region":          func(t target) fault { return newRegionCut(t.region) },
	"cut-primary-region":  func(t target) fault { return newRegionCut(t.cluster.Regions[0]) },
	"cut-link":            func(t target) fault { return newLinkCut(t.cluster.Regions[0], t.region) },
	"cut-link-one-way":    func(t target) fault { return newLinkCut(t.region, t.otherRegion, "--one-way") },
	"delay-leader":        func(t target) fault { return newSlowNode("node-delay", t.leader, "60ms") },
	"lossy-leader":        func(t target) fault { return newSlowNode("node-loss", t.leader, "10") },
	"kill-three":          newTripleCrash,
	"drain-leader":        newDrain,
	"skew":                newSkew,
	"move-range":          newRangeMove,
	"loss": func(target) fault {
		return fault{injections: []string{"loss 5"}, repairs: []string{"loss 0.1"}}
	},
}

func newNodeFault(injection, repair string, nodes ...int) (f fault) {
	f.Nodes = nodes
	for _, id := range nodes {
		f.injections = append(f.injections, fmt.Sprintf(injection, id))
		f.repairs = append(f.repairs, fmt.Sprintf(repair, id))
	}
	return f
}

func newCrash(action string, nodes ...int) fault {
	f := newNodeFault(action+" %d", "restart %d", nodes...)
	f.MaxStall = maxFailoverStall
	return f
}

// newTripleCrash kills the global leader and nodes of two other regions, so each region keeps a majority.
func newTripleCrash(t target) fault {
	candidates := []int{t.globalLeader, t.leader}
	for _, index := range t.random.Perm(len(t.cluster.Nodes)) {
		candidates = append(candidates, t.cluster.Nodes[index].ID)
	}
	var victims []int
	hasVictim := map[string]bool{}
	for _, id := range candidates {
		if region := t.cluster.Nodes[id-1].Region; !hasVictim[region] {
			hasVictim[region] = true
			victims = append(victims, id)
		}
	}
	f := newCrash("kill", victims[:3]...)
	// Three commands in turn would be three faults, each with its own stall.
	f.inject = func(context.Context) error { return t.cluster.signalNodes(syscall.SIGKILL, f.Nodes...) }
	return f
}

func newPause(id int) fault {
	f := newNodeFault("pause %d", "resume %d", id)
	f.IsPause, f.MaxStall = true, maxSlowLeaderStall
	return f
}

func newSlowNode(action string, id int, amount string) fault {
	f := newNodeFault(action+" %d "+amount, action+" %d 0", id)
	f.MaxStall = maxSlowLeaderStall
	return f
}

func newRegionCut(region string) fault {
	record := faultRecord{CutOffRegion: region, MaxStall: maxFailoverStall}
	return fault{faultRecord: record, injections: []string{"isolate " + region}, repairs: []string{"heal"}}
}

func newLinkCut(arguments ...string) fault {
	f := fault{injections: []string{"partition " + strings.Join(arguments, " ")}, repairs: []string{"heal"}}
	f.MaxStall = maxFailoverStall
	return f
}

func newDrain(t target) fault {
	f := fault{repairs: []string{fmt.Sprint("restart ", t.leader)}}
	f.Nodes, f.MaxStall = []int{t.leader}, maxFailoverStall
	f.inject = func(context.Context) error { return t.cluster.signalNodes(syscall.SIGTERM, t.leader) }
	return f
}

// newSkew steps the clocks of two leaders to opposite ends of the bound, and leaves them there.
func newSkew(t target) fault {
	offset := pickOne(t.random, -0.48, 0.48) * t.cluster.MaxClockOffsetMillis
	return fault{injections: []string{
		fmt.Sprintf("skew %d %.1fms", t.leader, offset),
		fmt.Sprintf("skew %d %.1fms", t.globalLeader, -offset),
	}}
}

// newRangeMove separates a region's stock from its orders, so that its checkouts commit in two groups.
func newRangeMove(t target) fault {
	return fault{inject: func(ctx context.Context) error {
		query := fmt.Sprintf("SELECT regionsql.move_range('stock', '%s', 0)", t.region)
		_, err := queryNode[int](ctx, t.cluster.Nodes[t.leader-1], query)
		return err
	}}
}

func pickTarget(ctx context.Context, c *cluster, random *rand.Rand) (t target, err error) {
	order := random.Perm(len(c.Regions) - 1)
	t = target{cluster: c, random: random, region: c.Regions[1+order[0]], otherRegion: c.Regions[1+order[1]]}
	t.leader, err = c.findLeader(ctx, t.region)
	if err != nil {
		return t, err
	}
	t.globalLeader, err = c.findLeader(ctx, globalHome)
	return t, err
}

// injectFaults runs each selected fault once per round, one at a time. It returns the records also with an error.
func injectFaults(ctx context.Context, c *cluster, w *workload, o options) (records []faultRecord, err error) {
	random := rand.New(rand.NewPCG(o.seed, 1))
	time.Sleep(quietDuration)
	for range o.roundCount {
		for _, index := range random.Perm(len(o.faultNames)) {
			t, err := pickTarget(ctx, c, random)
			if err != nil {
				return records, err
			}
			f := faultBuilders[o.faultNames[index]](t)
			f.Name = o.faultNames[index]
			log.Printf("%5.1f s: %s %q", w.readClock().Seconds(), f.Name, f.injections)
			if err := f.injectAndRepair(ctx, c, w); err != nil {
				return records, fmt.Errorf("fault %s: %w", f.Name, err)
			}
			records = append(records, f.faultRecord)
			if err := c.waitUntilHealthy(ctx); err != nil {
				return records, fmt.Errorf("after fault %s: %w", f.Name, err)
			}
			time.Sleep(quietDuration)
		}
	}
	return records, nil
}

func (f *fault) injectAndRepair(ctx context.Context, c *cluster, w *workload) error {
	f.Start = w.readClock()
	if f.inject != nil {
		if err := f.inject(ctx); err != nil {
			return err
		}
	}
	if err := runActions(c, f.injections); err != nil {
		return err
	}
	f.InForceAt = w.readClock()
	time.Sleep(faultDuration)
	f.RepairAt = w.readClock()
	err := runActions(c, f.repairs)
	f.End = w.readClock()
	return err
}

func runActions(c *cluster, actions []string) error {
	for _, action := range actions {
		if err := c.runSimulator("fault", strings.Fields(action)...); err != nil {
			return err
		}
	}
	return nil
}

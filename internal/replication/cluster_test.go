package replication

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/replication/witness"
	"regionsql/internal/storage"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

const (
	regionalGroup  clusterid.GroupID = 2
	maxClockOffset                   = 50 * time.Millisecond
	wanRoundTrip                     = 100 * time.Millisecond
)

// cluster runs managers on an in-memory network and in-memory disks. Only the test's goroutine may
// change it; any goroutine may call getMachine.
type cluster struct {
	t         testing.TB
	random    *rand.Rand
	network   *memnet.Network
	maxOffset time.Duration
	topology  *topology.Topology
	nodes     map[clusterid.NodeID]*testNode
	histories map[clusterid.GroupID]*history
	// dropsUnsyncedData makes a crash lose all unsynced data, instead of a random part.
	dropsUnsyncedData bool
}

type testNode struct {
	id               clusterid.NodeID
	disk             *vfs.MemFS
	skew             time.Duration
	marker           LogMarker // survives crash, but not reboot
	witnessMarker    WitnessMarker
	usesStopRecords  bool
	isBusy           atomic.Bool
	queueDelay       atomic.Int64
	syncDelay        atomic.Int64 // of the write-ahead log
	witnessSyncDelay atomic.Int64 // of the witnessed logs, in addition
	syncCount        atomic.Int64
	tableSyncDelay   atomic.Int64 // of the store
	isFull           atomic.Bool
	hasFailed        atomic.Bool
	measureDisk      func() (freeBytes, reservedBytes uint64)
	cacheBytes       int64
	machines         sync.Map     // clusterid.GroupID to *testMachine
	witnessedClosed  atomic.Int64 // the last report of Config.OnWitnessSync

	// nil while the node is down
	manager   *Manager
	transport *transport.Transport
	engine    *storage.Engine
}

// runCluster runs test in virtual time. regionSizes gives the node count of each region; nodes are
// numbered from 1 and are not started.
func runCluster(t *testing.T, seed uint64, regionSizes []int, test func(*testing.T, *cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, seed, regionSizes)
		defer c.close()
		test(t, c)
	})
}

func newCluster(t testing.TB, seed uint64, regionSizes []int) *cluster {
	testutil.SkipIfShort(t, "the test starts a cluster")
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), network: memnet.New(seed), maxOffset: maxClockOffset,
		topology: &topology.Topology{Nodes: map[clusterid.NodeID]*topology.Node{}, Groups: map[clusterid.GroupID]*topology.Group{}},
		nodes:    map[clusterid.NodeID]*testNode{}, histories: map[clusterid.GroupID]*history{},
	}
	c.activateVersion(clusterversion.Supported.Latest)
	for i, size := range regionSizes {
		c.topology.Regions = append(c.topology.Regions, string(rune('a'+i)))
		for range size {
			node := &topology.Node{ID: clusterid.NodeID(len(c.nodes) + 1), Region: clusterid.RegionID(i + 1)}
			for _, other := range c.topology.Nodes {
				if other.Region != node.Region {
					c.network.SetRoundTrip(transporttest.GetHostName(node.ID), transporttest.GetHostName(other.ID), wanRoundTrip)
				}
			}
			c.topology.Nodes[node.ID], c.nodes[node.ID] = node, &testNode{id: node.ID, disk: vfs.NewCrashableMem()}
		}
	}
	return c
}

// activateVersion takes effect with the next publishPlacement.
func (c *cluster) activateVersion(version clusterversion.Version) {
	record := c.topology.EditClusterVersion()
	record.Active = version
	c.topology = c.topology.Merge(record)
}

func (c *cluster) close() {
	for id := range c.nodes {
		c.crash(id)
	}
	for _, h := range c.histories {
		h.checkClosedTimestamps()
	}
}

func (c *cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) listNodes() []clusterid.NodeID { return slices.Sorted(maps.Keys(c.nodes)) }

// start starts the given nodes, or all nodes, unless they are running.
func (c *cluster) start(ids ...clusterid.NodeID) {
	if len(ids) == 0 {
		ids = c.listNodes()
	}
	for _, id := range ids {
		if n := c.nodes[id]; n.manager == nil {
			c.startNode(n, c.topology)
			n.manager.ConfirmTopology()
		}
	}
}

func (c *cluster) startNode(n *testNode, view *topology.Topology) {
	clock := hlc.NewClock(c.maxOffset)
	clock.SetSkew(n.skew)
	storeDisk := errorfs.Wrap(n.disk, errorfs.InjectorFunc(n.delayTableSync))
	engine, err := storage.Open(storage.Options{FS: storeDisk, Directory: "/store", CacheBytes: n.cacheBytes})
	c.requireNoError(err)
	n.engine, n.transport = engine, transporttest.Start(c.t, c.network, n.id, clock)
	n.manager, err = Open(Config{
		Node: n.id, Clock: clock, Transport: n.transport, Engine: engine,
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", n.id),
		FS:     errorfs.Wrap(n.disk, errorfs.InjectorFunc(n.injectDiskFault)), Directory: "/wal", SegmentSize: 32 << 10,
		WitnessDirectory: "/witness", WitnessMarker: &n.witnessMarker,
		LogMarker: &n.marker, UsesStopRecords: n.usesStopRecords, MeasureDisk: n.measureDisk,
		GetQueueDelay: func() time.Duration { return time.Duration(n.queueDelay.Load()) },
		IsBusy:        n.isBusy.Load,
		OpenStateMachine: func(placement *topology.Group, group *Group) StateMachine {
			machine := &testMachine{node: n.id, clock: clock, group: group, store: engine.Group(placement.ID), history: c.histories[placement.ID]}
			n.machines.Store(placement.ID, machine)
			return machine
		},
		CloseStateMachine: func(group clusterid.GroupID) { n.machines.Delete(group) },
		OnWitnessSync:     func(synced []witness.Progress) { n.witnessedClosed.Store(int64(synced[0].Closed)) },
		CheckRecoverable:  func() error { return nil },
		OnStorageError: func(err error) {
			if n.hasFailed.Store(true); !n.isFull.Load() {
				c.t.Errorf("node %d: %v", n.id, err)
			}
		},
	})
	c.requireNoError(err)
	c.requireNoError(n.manager.SetTopology(view))
}

func (n *testNode) injectDiskFault(operation errorfs.Op) error {
	if operation.Kind != errorfs.OpFileSyncData {
		return nil
	}
	n.syncCount.Add(1)
	time.Sleep(time.Duration(n.syncDelay.Load()))
	if strings.HasPrefix(operation.Path, "/witness") {
		time.Sleep(time.Duration(n.witnessSyncDelay.Load()))
	}
	if n.isFull.Load() {
		return errorfs.ErrInjected
	}
	return nil
}

func (n *testNode) delayTableSync(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".sst") {
		time.Sleep(time.Duration(n.tableSyncDelay.Load()))
	}
	return nil
}

// copyDisk returns the disk as a power loss would leave it: with a random part of the unsynced writes.
func (c *cluster) copyDisk(id clusterid.NodeID) *vfs.MemFS {
	if c.dropsUnsyncedData {
		return c.nodes[id].disk.CrashClone(vfs.CrashCloneCfg{})
	}
	return c.nodes[id].disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: c.random.IntN(2) * 50, RNG: c.random})
}

// crash cuts the power of the nodes that are running.
func (c *cluster) crash(ids ...clusterid.NodeID) {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id clusterid.NodeID) bool { return c.nodes[id].manager == nil })
	for _, id := range ids {
		n := c.nodes[id]
		n.manager.stop()
		n.machines.Clear()
		n.disk = c.copyDisk(id)
	}
	for _, id := range ids {
		n := c.nodes[id]
		n.transport.Close()
		c.requireNoError(n.manager.Close())
		c.requireNoError(n.engine.Close())
		n.manager, n.transport, n.engine = nil, nil, nil
	}
}

// reboot is crash with the loss of the markers.
func (c *cluster) reboot(ids ...clusterid.NodeID) {
	c.crash(ids...)
	for _, id := range ids {
		c.nodes[id].marker, c.nodes[id].witnessMarker = LogMarker{}, WitnessMarker{}
	}
}

func (c *cluster) wipe(id clusterid.NodeID) {
	c.crash(id)
	c.nodes[id].disk = vfs.NewCrashableMem()
}

func (c *cluster) block(from, to clusterid.NodeID) {
	c.network.SetBlocked(transporttest.GetHostName(from), transporttest.GetHostName(to), true)
}

func (c *cluster) disconnect(first, second clusterid.NodeID) {
	c.block(first, second)
	c.block(second, first)
}

// isolate cuts the given nodes off from all others.
func (c *cluster) isolate(ids ...clusterid.NodeID) {
	for _, id := range ids {
		for other := range c.nodes {
			if !slices.Contains(ids, other) {
				c.disconnect(id, other)
			}
		}
	}
}

// createGroup starts all nodes, creates a group, and waits until its preferred leader serves.
func (c *cluster) createGroup(id clusterid.GroupID, voters []clusterid.NodeID, readReplicas ...clusterid.NodeID) {
	c.t.Helper()
	c.start()
	c.histories[id] = newHistory(c.t)
	placement := &topology.Group{ID: id, Voters: voters, ReadReplicas: readReplicas}
	if id == clusterid.GlobalGroup {
		for _, voter := range voters {
			c.requireNoError(c.nodes[voter].manager.Bootstrap(id, voters))
		}
	} else {
		var err error
		placement.InitialMembers, err = c.nodes[voters[0]].manager.CollectMembers(c.t.Context(), voters)
		c.requireNoError(err)
	}
	c.publishPlacement(placement)
	c.waitUntil("the preferred leader serves", 3*time.Second, c.getMachine(voters[0], id).read)
}

func (c *cluster) moveGroup(id clusterid.GroupID, voters []clusterid.NodeID, readReplicas ...clusterid.NodeID) {
	placement := *c.topology.Groups[id]
	placement.Voters, placement.ReadReplicas = voters, readReplicas
	placement.Version++
	c.publishPlacement(&placement)
}

func (c *cluster) publishPlacement(placement *topology.Group) {
	next := *c.topology
	c.topology, next.Groups = &next, maps.Clone(next.Groups)
	c.topology.Groups[placement.ID] = placement
	for _, n := range c.nodes {
		if n.manager != nil {
			c.requireNoError(n.manager.SetTopology(c.topology))
		}
	}
}

func (c *cluster) getMachine(id clusterid.NodeID, group clusterid.GroupID) *testMachine {
	value, _ := c.nodes[id].machines.Load(group)
	machine, _ := value.(*testMachine)
	return machine
}

func (c *cluster) getStatus(id clusterid.NodeID, group clusterid.GroupID) GroupStatus {
	for _, status := range c.nodes[id].manager.GetStatus() {
		if status.Group == group {
			return status
		}
	}
	return GroupStatus{}
}

// inspectGroup calls inspect with the manager's mutex held.
func (c *cluster) inspectGroup(id clusterid.NodeID, group clusterid.GroupID, inspect func(*Group)) {
	m := c.nodes[id].manager
	m.lock()
	defer m.mu.Unlock()
	inspect(m.groups[group])
}

func (c *cluster) getMemberID(id clusterid.NodeID, group clusterid.GroupID) (member uint64) {
	c.inspectGroup(id, group, func(g *Group) { member = g.member.id })
	return member
}

// findLeader tries a read on every replica, and returns one that serves it, or nil.
func (c *cluster) findLeader(group clusterid.GroupID) (leader *testMachine) {
	for id := range c.nodes {
		if machine := c.getMachine(id, group); machine != nil && machine.read() {
			leader = machine
		}
	}
	return leader
}

func (c *cluster) waitUntil(description string, timeout time.Duration, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().Before(deadline) {
			continue
		}
		for _, id := range c.listNodes() {
			if manager := c.nodes[id].manager; manager != nil {
				c.t.Logf("node %d: %+v", id, manager.GetStatus())
			}
		}
		c.t.Fatalf("not within %v: %s", timeout, description)
	}
}

// requireThroughout checks condition every 5 ms for duration.
func (c *cluster) requireThroughout(description string, duration time.Duration, condition func() bool) {
	c.t.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(5 * time.Millisecond) {
		if !condition() {
			c.t.Fatalf("false after %v: %s", time.Since(start), description)
		}
	}
}

// write commits count entries of size bytes, with retries.
func (c *cluster) write(group clusterid.GroupID, count, size int) {
	c.t.Helper()
	for range count {
		c.waitUntil("a write commits", 10*time.Second, func() bool {
			leader := c.findLeader(group)
			return leader != nil && leader.write(size, 5*time.Second)
		})
	}
}

// waitForReplicas waits until the given nodes have applied every acknowledged write.
func (c *cluster) waitForReplicas(group clusterid.GroupID, ids ...clusterid.NodeID) {
	c.t.Helper()
	var expected uint64
	h := c.histories[group]
	h.update(func() { expected = h.acknowledgedIndex })
	c.waitUntil("the replicas catch up", 10*time.Second, func() bool {
		return !slices.ContainsFunc(ids, func(id clusterid.NodeID) bool { return c.getStatus(id, group).AppliedIndex < expected })
	})
}

// waitForPlacement waits until the group's members and leader are those of the topology.
func (c *cluster) waitForPlacement(group clusterid.GroupID) {
	c.t.Helper()
	voters := c.topology.Groups[group].Voters
	c.waitUntil("the group converges to its placement", 30*time.Second, func() bool {
		return c.getMachine(voters[0], group).read() && !slices.ContainsFunc(voters, func(id clusterid.NodeID) bool {
			status := c.getStatus(id, group)
			return status.Role == RoleLearner || status.Leader != voters[0] || !slices.Equal(status.Voters, slices.Sorted(slices.Values(voters)))
		})
	})
}

// dropFlushedEntries flushes the nodes' engines and drops every flushed entry from their memory.
func (c *cluster) dropFlushedEntries(ids ...clusterid.NodeID) {
	for _, id := range ids {
		n := c.nodes[id]
		c.requireNoError(n.engine.Flush())
		n.manager.refreshDurableIndexes()
		n.manager.lock()
		for _, g := range n.manager.groups {
			if g.member != nil {
				g.member.log.compact(g.entryCache.SkipEmptyEntries(g.durableIndex), g.durableIndex)
			}
			g.entryCache.Trim(g.durableIndex, 0)
		}
		n.manager.mu.Unlock()
	}
}

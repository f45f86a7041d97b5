package txn_test

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/txn"
	"regionsql/internal/kvkey"
	"regionsql/internal/storage"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

// The tests run real gateways, replicas and storage over a scripted log, so that they can stall
// delivery, hold commits and change leaders at exact points.
//
//	region "east": nodes 1 to 3; groups A (led by 1), B (led by 2) and the global group (led by 3)
//	region "west": nodes 4 and 5; group W (led by 4)
//
// Every node replicates every group.
const (
	maxOffset     = 50 * time.Millisecond
	globalLead    = 150 * time.Millisecond
	wanRoundTrip  = 80 * time.Millisecond
	closeInterval = 10 * time.Millisecond
	nodeCount     = 5

	groupA clusterid.GroupID = 2
	groupB clusterid.GroupID = 3
	groupW clusterid.GroupID = 4
)

var (
	partitionA = kvkey.Partition{Home: 1, Class: 1}
	partitionB = kvkey.Partition{Home: 1, Class: 2}
	partitionW = kvkey.Partition{Home: 2, Class: 1}
)

type testNode struct {
	clock   *hlc.Clock
	engine  *storage.Engine
	host    *host.Host
	gateway *txn.Gateway
	// view, if set, replaces the topology of the cluster, and follows the global log.
	view atomic.Pointer[topology.Topology]
}

type testCluster struct {
	testing.TB
	network  *memnet.Network
	topology *topology.Topology
	nodes    map[clusterid.NodeID]*testNode
	logs     map[clusterid.GroupID]*scriptedLog
	// topologyAfterPlanning, if set, replaces topology except in the planning of a commit.
	topologyAfterPlanning atomic.Pointer[topology.Topology]
}

// runCluster runs test in virtual time. skews holds the clock offset of each node that has one.
func runCluster(t *testing.T, skews map[clusterid.NodeID]time.Duration, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) { test(startCluster(t, skews)) })
}

func startCluster(t testing.TB, skews map[clusterid.NodeID]time.Duration) *testCluster {
	testutil.SkipIfShort(t, "the test starts a cluster")
	c := &testCluster{TB: t, network: memnet.New(1), topology: newTopology(),
		nodes: map[clusterid.NodeID]*testNode{}, logs: map[clusterid.GroupID]*scriptedLog{}}
	for id, node := range c.topology.Nodes {
		c.startNode(node, skews[id])
		for peerID, peer := range c.topology.Nodes {
			if peer.Region != node.Region {
				c.setRoundTrip(id, peerID, wanRoundTrip)
			}
		}
	}
	for id := clusterid.GlobalGroup; id <= groupW; id++ {
		c.startLog(c.topology.Groups[id])
	}
	time.Sleep(time.Second)
	return c
}

func newTopology() *topology.Topology {
	east, west := []clusterid.NodeID{1, 2, 3}, []clusterid.NodeID{4, 5}
	built := &topology.Topology{Regions: []string{"east", "west"}, Nodes: map[clusterid.NodeID]*topology.Node{}, Groups: map[clusterid.GroupID]*topology.Group{
		clusterid.GlobalGroup: {ID: clusterid.GlobalGroup, Voters: []clusterid.NodeID{3, 1, 4}},
		groupA:                {ID: groupA, Partition: partitionA, Voters: east, ReadReplicas: west, OwnsPartitionInitially: true},
		groupB:                {ID: groupB, Partition: partitionB, Voters: []clusterid.NodeID{2, 3, 1}, ReadReplicas: west, OwnsPartitionInitially: true},
		groupW:                {ID: groupW, Partition: partitionW, Voters: west, ReadReplicas: east, OwnsPartitionInitially: true},
	}}
	for id := clusterid.NodeID(1); id <= nodeCount; id++ {
		built.Nodes[id] = &topology.Node{ID: id, Region: 1}
		if slices.Contains(west, id) {
			built.Nodes[id].Region = 2
		}
	}
	latest := clusterversion.Supported.Latest
	built = built.Merge(&topology.ClusterVersion{Version: 1, Active: latest, Required: latest})
	built.Directory = nil
	for id := groupA; id <= groupW; id++ {
		built.Directory = append(built.Directory, topology.DirectoryEntry{Span: built.Groups[id].Partition.RoutingSpan(), Group: id})
	}
	return built
}

func (c *testCluster) startNode(member *topology.Node, skew time.Duration) {
	engine, err := storage.Open(storage.Options{})
	if err != nil {
		c.Fatal(err)
	}
	c.Cleanup(func() { engine.Close() })
	node := &testNode{clock: hlc.NewClock(maxOffset), engine: engine}
	node.clock.SetSkew(skew)
	node.host = host.NewHost(host.Config{
		Node: member.ID, Region: member.Region, Clock: node.clock, Engine: engine,
		Transport: transporttest.Start(c.TB, c.network, member.ID, node.clock), Logger: slog.New(slog.DiscardHandler),
		GetTopology:    func() *topology.Topology { return cmp.Or(node.view.Load(), c.getTopology()) },
		MergeTopology:  node.mergeTopology,
		OnStorageError: func(err error) { c.Error(err) }, DeriveKey: useRecipeAsKey,
	})
	node.gateway = txn.NewGateway(txn.Config{Host: node.host, MemoryBudgetBytes: 8 << 10})
	c.Cleanup(func() {
		node.gateway.Close()
		node.host.Close()
	})
	c.nodes[member.ID] = node
}

func (c *testCluster) setRoundTrip(first, second clusterid.NodeID, roundTrip time.Duration) {
	c.network.SetRoundTrip(transporttest.GetHostName(first), transporttest.GetHostName(second), roundTrip)
}

// setBlocked affects requests and replies, but not the scripted logs.
func (c *testCluster) setBlocked(from, to clusterid.NodeID, isBlocked bool) {
	c.network.SetBlocked(transporttest.GetHostName(from), transporttest.GetHostName(to), isBlocked)
}

func (c *testCluster) isolate(node clusterid.NodeID) {
	for peer := range c.nodes {
		c.setBlocked(node, peer, true)
		c.setBlocked(peer, node, true)
	}
}

func (c *testCluster) expectNothingPending() {
	c.Helper()
	for id, node := range c.nodes {
		if locks := node.host.ListLocks(); len(locks) > 0 {
			c.Errorf("node %d still has locks: %v", id, locks)
		}
		for _, status := range node.host.ListStatuses() {
			if status.PendingCount > 0 {
				c.Errorf("group %d on node %d has %d pending transactions", status.Group, id, status.PendingCount)
			}
		}
	}
}

type logEntry struct {
	data       []byte
	closed     hlc.Timestamp
	proposedAt time.Time
}

// scriptedLog replaces Raft and log shipping for one group.
type scriptedLog struct {
	cluster  *testCluster
	wake     chan struct{}
	leader   atomic.Uint32
	hasLease atomic.Bool
	// publishedClosed is the highest closed timestamp of a committed entry.
	publishedClosed atomic.Int64
	followerLeases  [nodeCount + 1]atomic.Pointer[protocol.FollowerLease]

	mutex    sync.Mutex
	replicas map[clusterid.NodeID]*host.Replica
	entries  []logEntry
	// Entries beyond commitIndex exist only while holdsCommits is set.
	commitIndex  int
	holdsCommits bool
	applied      map[clusterid.NodeID]int
	stalled      map[clusterid.NodeID]bool
}

// logHandle is one replica's view of a scriptedLog.
type logHandle struct {
	*scriptedLog
	node clusterid.NodeID
}

func (h logHandle) HasLease() bool           { return h.Leader() == h.node && h.hasLease.Load() }
func (h logHandle) Leader() clusterid.NodeID { return clusterid.NodeID(h.leader.Load()) }
func (logHandle) AwaitsVoters() bool         { return false }

func (h logHandle) LeadTime() time.Duration { return globalLead }
func (h logHandle) NoteRead()               {}
func (h logHandle) NoteExportWait()         {}
func (h logHandle) Preload([]byte) []byte   { return []byte("tag") }

func (h logHandle) GetPublishedClosed() hlc.Timestamp { return hlc.Timestamp(h.publishedClosed.Load()) }

func (h logHandle) GetFollowerLease() *protocol.FollowerLease { return h.followerLeases[h.node].Load() }

func (h logHandle) WakeUrgently() { h.Wake() }

func (h logHandle) Wake() {
	select {
	case h.wake <- struct{}{}:
	default:
	}
}

func (c *testCluster) startLog(group *topology.Group) {
	log := &scriptedLog{cluster: c, wake: make(chan struct{}, 1),
		replicas: map[clusterid.NodeID]*host.Replica{}, applied: map[clusterid.NodeID]int{}, stalled: map[clusterid.NodeID]bool{}}
	c.logs[group.ID] = log
	for id, node := range c.nodes {
		log.replicas[id] = node.host.AddReplica(group)
		log.replicas[id].SetLog(logHandle{log, id})
		log.restore(id)
	}
	log.changeLeader(group.Voters[0])
	ctx, cancel := context.WithCancel(context.Background())
	var driver sync.WaitGroup
	driver.Go(func() {
		for ctx.Err() == nil {
			select {
			case <-log.wake:
			case <-time.After(closeInterval):
			}
			log.step()
		}
	})
	c.Cleanup(func() {
		cancel()
		driver.Wait()
	})
}

func (l *scriptedLog) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
}

func (l *scriptedLog) step() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	leader, members := clusterid.NodeID(l.leader.Load()), l.cluster.topology.Nodes
	if l.hasLease.Load() {
		l.cluster.nodes[leader].clock.RequestTightBounds() // as replication does for an active group
		data, closed := l.replicas[leader].TakeProposals()
		l.entries = append(l.entries, logEntry{data, closed, time.Now()})
	}
	if !l.holdsCommits {
		for _, entry := range l.entries[l.commitIndex:] {
			l.publishedClosed.Store(max(l.publishedClosed.Load(), int64(entry.closed)))
		}
		l.commitIndex = len(l.entries)
	}
	for id := range l.replicas {
		for !l.stalled[id] && l.applied[id] < l.commitIndex {
			entry := l.entries[l.applied[id]]
			if members[id].Region != members[leader].Region && time.Since(entry.proposedAt) < wanRoundTrip/2 {
				break
			}
			l.applyNext(id)
		}
	}
}

// applyNext delivers one entry to node. The caller holds the mutex.
func (l *scriptedLog) applyNext(node clusterid.NodeID) {
	entry := l.entries[l.applied[node]]
	l.applied[node]++
	l.replicas[node].Apply(uint64(l.applied[node]), entry.data)
	if entry.closed != 0 {
		l.replicas[node].AdvanceClosed(entry.closed)
	}
}

// changeLeader drops the uncommitted entries and elects leader after the wait of S3.
func (l *scriptedLog) changeLeader(leader clusterid.NodeID) {
	l.update(func() {
		l.hasLease.Store(false)
		if previous := clusterid.NodeID(l.leader.Swap(uint32(leader))); previous != 0 {
			l.replicas[previous].StopLeading()
		}
		l.entries, l.holdsCommits = l.entries[:l.commitIndex], false
	})
	time.Sleep(2 * maxOffset)
	l.update(func() {
		l.replicas[leader].StartLeading()
		l.hasLease.Store(true)
	})
}

// restore makes node's replica forget its memory and replay the log from its checkpoint.
func (l *scriptedLog) restore(node clusterid.NodeID) {
	l.update(func() {
		index, err := l.replicas[node].Restore(nil)
		if err != nil {
			l.cluster.Error(err)
		}
		l.applied[node] = int(index)
	})
}

func (l *scriptedLog) setStalled(isStalled bool, nodes ...clusterid.NodeID) {
	l.update(func() {
		for _, node := range nodes {
			l.stalled[node] = isStalled
		}
	})
}

func (l *scriptedLog) setHoldsCommits(holds bool) { l.update(func() { l.holdsCommits = holds }) }

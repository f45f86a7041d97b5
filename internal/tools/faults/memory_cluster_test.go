package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/replication"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/localcluster"
	"regionsql/internal/transport/link"
)

const (
	localRoundTrip         = 500 * time.Microsecond
	drainTimeout           = 3 * time.Second
	maxCreationsPerInstant = 100
	jitter                 = 500 * time.Microsecond
	// Each node's log syncs take up to maxSyncLatency, so that a crash can catch unsynced writes.
	maxSyncLatency = 25 * time.Millisecond
)

// memoryCluster implements Cluster with production servers on an in-memory network and disks.
type memoryCluster struct {
	servers     *servertest.Cluster
	topology    localcluster.Topology
	random      *rand.Rand
	nodes       map[int]*memoryNode
	lossPercent float64
	// localLoss, inside regions, lets the connections between two nodes overtake each other.
	localLoss float64
	blocked   map[[2]int]bool
	flushes   errgroup.Group
}

type memoryNode struct {
	region      string
	clock       *hlc.Clock
	skew        time.Duration
	disk        *vfs.MemFS
	marker      *replication.LogMarker
	clockMarker *hlc.ClockMarker
	syncLatency time.Duration
	diskFull    localcluster.DiskFull
	storeStall  localcluster.StoreStall
	degradation localcluster.Degradation

	lastCreationTime, creationCount atomic.Int64

	paused atomic.Bool
}

func startMemoryCluster(t *testing.T, options servertest.Options, lossPercent float64) *memoryCluster {
	c := &memoryCluster{topology: localcluster.NewDefaultTopology(), random: rand.New(rand.NewPCG(options.Seed, 2)),
		nodes: make(map[int]*memoryNode), lossPercent: lossPercent, blocked: make(map[[2]int]bool)}
	c.localLoss = []float64{0, 0.001, 0.02}[c.random.IntN(3)]
	configure := options.Configure
	options.Configure = func(id clusterid.NodeID, config *server.Config) {
		configure(id, config)
		c.configureNode(int(id), config)
	}
	c.servers = servertest.Start(t, options)
	c.updateNetwork()
	return c
}

func (c *memoryCluster) configureNode(id int, config *server.Config) {
	node := c.nodes[id]
	if node == nil {
		node = &memoryNode{region: config.Region, disk: vfs.NewCrashableMem(),
			skew:        localcluster.DrawSkew(c.random, localcluster.GetSafeSkew(config.Clock.ConfiguredMaxOffset())),
			syncLatency: maxSyncLatency >> c.random.IntN(8)}
		c.nodes[id] = node
	}
	if node.marker == nil {
		node.marker, node.clockMarker = new(replication.LogMarker), new(hlc.ClockMarker)
	}
	node.clock, config.LogMarker, config.ClockMarker = config.Clock, node.marker, node.clockMarker
	node.clock.SetSkew(node.skew)
	config.FS = errorfs.Wrap(node.disk, errorfs.InjectorFunc(node.interceptOperation))
}

// interceptOperation spares most of Pebble's files. Pebble holds mutexes across their syncs, which
// would stop virtual time, and ends the whole process if it cannot write its manifest.
func (n *memoryNode) interceptOperation(operation errorfs.Op) error {
	if strings.Contains(operation.Path, "/store/") && !strings.HasSuffix(operation.Path, ".sst") {
		return nil
	}
	if operation.Kind == errorfs.OpCreate {
		n.throttleFileCreation()
	}
	if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, "/wal/") {
		for time.Sleep(n.syncLatency); n.paused.Load(); {
			time.Sleep(maxSyncLatency)
		}
	}
	n.storeStall.DelayOperation(operation)
	return n.diskFull.CheckOperation(operation)
}

// throttleFileCreation lets virtual time pass while Pebble retries a failing flush or compaction,
// which it does without a pause.
func (n *memoryNode) throttleFileCreation() {
	if now := time.Now().UnixNano(); n.lastCreationTime.Swap(now) != now {
		n.creationCount.Store(0)
	}
	if n.creationCount.Add(1) > maxCreationsPerInstant {
		time.Sleep(100 * time.Millisecond)
	}
}

func getHost(id int) string { return servertest.GetHost(clusterid.NodeID(id)) }

func (c *memoryCluster) updateNetwork() {
	network := c.servers.Network
	for fromID, from := range c.nodes {
		for toID, to := range c.nodes {
			conditions := link.Conditions{Delay: localRoundTrip / 2, Jitter: jitter, Loss: c.localLoss,
				Blocked: c.blocked[[2]int{fromID, toID}] || from.paused.Load() || to.paused.Load()}
			if from.region != to.region {
				conditions.Delay, conditions.Loss = c.topology.GetRoundTrip(from.region, to.region)/2, c.lossPercent/100
			}
			conditions = from.degradation.DegradeLink(conditions)
			network.UpdateConditions(getHost(fromID), getHost(toID), func(current *link.Conditions) { *current = conditions })
		}
		network.SetBlocked(getHost(fromID), servertest.ClientHost, from.paused.Load())
		network.SetBlocked(servertest.ClientHost, getHost(fromID), from.paused.Load())
	}
}

// KillNodes is a power loss that keeps none, some or all of the unsynced writes. The nodes are cut
// off first, so nothing that they do after their disks are copied has any effect.
func (c *memoryCluster) KillNodes(ids []int) error {
	for _, id := range ids {
		c.nodes[id].paused.Store(true)
	}
	c.updateNetwork()
	for _, id := range ids {
		node := c.nodes[id]
		keptPercent := 50 * c.random.IntN(3)
		node.disk = node.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: c.random})
		if keptPercent < 100 {
			node.marker = nil
		}
		node.paused.Store(false)
		_ = c.servers.KillAndGetError(clusterid.NodeID(id)) // The runner has called CheckRunning.
		c.servers.Network.ResetConnections(getHost(id))
	}
	c.updateNetwork()
	return nil
}

func (c *memoryCluster) Shutdown(id int) error {
	if running := c.servers.GetServer(clusterid.NodeID(id)); running != nil {
		ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
		defer cancel()
		running.Drain(ctx)
		running.RecordStop()
	}
	return c.KillNodes([]int{id})
}

func (c *memoryCluster) Restart(id int) error {
	var err error
	if c.servers.GetServer(clusterid.NodeID(id)) != nil {
		err = c.KillNodes([]int{id})
	}
	c.servers.Restart(clusterid.NodeID(id))
	return err
}

// CheckNoPanic has nothing to find, because a panic at a boundary ends a test's process.
func (*memoryCluster) CheckNoPanic(int) error { return nil }

func (c *memoryCluster) CheckRunning(id int) error {
	running := c.servers.GetServer(clusterid.NodeID(id))
	if running == nil {
		return errors.New("the node was killed")
	}
	select {
	case <-running.Done():
		return fmt.Errorf("node %d stopped: %w", id, running.Close())
	default:
		return nil
	}
}

// Pause stalls the node's network and log. Its timers keep running, since goroutines cannot be suspended.
func (c *memoryCluster) Pause(id int) error {
	return c.changeNetwork(func() { c.nodes[id].paused.Store(true) })
}

func (c *memoryCluster) Resume(id int) error {
	return c.changeNetwork(func() { c.nodes[id].paused.Store(false) })
}

func (c *memoryCluster) Block(isBlocked func(from, to int) bool) error {
	return c.changeNetwork(func() {
		for from := range c.nodes {
			for to := range c.nodes {
				if from != to && isBlocked(from, to) {
					c.blocked[[2]int{from, to}] = true
				}
			}
		}
	})
}

func (c *memoryCluster) Heal() error { return c.changeNetwork(func() { clear(c.blocked) }) }

func (c *memoryCluster) SetLoss(percent float64) error {
	return c.changeNetwork(func() { c.lossPercent = percent })
}

func (c *memoryCluster) changeNetwork(change func()) error {
	change()
	c.updateNetwork()
	return nil
}

func (c *memoryCluster) ResetConnections(id int) error {
	c.servers.Network.ResetConnections(getHost(id))
	return nil
}

func (c *memoryCluster) BlackholeConnection(id int) error {
	const maxWriteCount = 50
	c.servers.Network.BlackholeConnection(getHost(id), 1+c.random.IntN(maxWriteCount))
	return nil
}

// UpdateDegradation starts a flush of a stalled store, since a short run may not need one.
func (c *memoryCluster) UpdateDegradation(id int, update func(*localcluster.Degradation)) error {
	node := c.nodes[id]
	update(&node.degradation)
	c.updateNetwork()
	node.storeStall.Store(node.degradation.IsStoreStalled)
	if !node.degradation.IsStoreStalled {
		return c.flushes.Wait()
	}
	c.flushes.Go(c.servers.GetServer(clusterid.NodeID(id)).Placement().Host.Engine.Flush)
	return nil
}

func (c *memoryCluster) SetSkew(id int, skew time.Duration) error {
	c.nodes[id].skew = skew
	c.nodes[id].clock.SetSkew(skew)
	return nil
}

func (c *memoryCluster) SetDiskFull(id int, full bool) error {
	c.nodes[id].diskFull.Store(full)
	return nil
}

func (c *memoryCluster) GetDisk(id int) (vfs.FS, string) {
	return c.nodes[id].disk, servertest.DataDirectory
}

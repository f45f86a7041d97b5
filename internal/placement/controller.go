// Package placement decides which nodes hold which groups, and which groups hold which ranges.
//
// Every node runs a Controller. In each region one of them coordinates (coordinator.go): it polls
// the region's nodes and plans repairs (repair.go), the distribution of rows over all nodes
// (spread.go), and balancing by load (balance.go, starved.go) and by size (disk.go). A plan is a
// compare-and-swap on topology records, so two coordinators at once do no harm. Package replication
// then brings each group's Raft membership in line with its record, and the leader of a move's
// source group performs the move (moves.go). Leaders also split and merge their ranges (resize.go), and
// place the witnesses and standbys of their groups (exporter.go).
package placement

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/replication"
	"regionsql/internal/transport"
)

// DefaultDeadNodeTimeout leaves time for a reboot.
const DefaultDeadNodeTimeout = 2 * time.Minute

const (
	pollInterval   = time.Second
	moveInterval   = 250 * time.Millisecond
	resizeInterval = 10 * time.Second
)

// Policy holds the thresholds of placement. Zero values select the defaults.
type Policy struct {
	// DeadNodeTimeout is the time without a reply after which a node's replicas are replaced.
	DeadNodeTimeout time.Duration
	// DisableBalancing leaves only repairs, splits, merges and moves on request.
	DisableBalancing bool
	// BalanceInterval is the period over which load is measured for one round of balancing.
	BalanceInterval time.Duration
	// IdleTimeout is how long a region must be lightly loaded before its small groups are combined.
	IdleTimeout time.Duration
	// MaxRangeBytes and MaxGroupBytes are the sizes on disk above which a range or a group is divided.
	MaxRangeBytes, MaxGroupBytes uint64
	// MinSpreadBytes is the least size of a group that is created only to use more nodes (countWorthwhileSets).
	MinSpreadBytes uint64
	// MeasureBusyTime returns the cumulative time per processor that was not spare. Nil reports an idle node.
	MeasureBusyTime func() time.Duration
	// MeasureContendedTime returns the part of that which other processes or a hypervisor took. Nil reports none.
	MeasureContendedTime func() time.Duration
	// MeasureDisk describes the file system of the node's data. Nil, or a totalBytes of 0, means unknown.
	MeasureDisk func() (freeBytes, totalBytes uint64)
}

func (p *Policy) applyDefaults() {
	p.DeadNodeTimeout = cmp.Or(p.DeadNodeTimeout, DefaultDeadNodeTimeout)
	p.BalanceInterval = cmp.Or(p.BalanceInterval, 5*time.Second)
	p.IdleTimeout = cmp.Or(p.IdleTimeout, 24*time.Hour)
	p.MaxRangeBytes = cmp.Or(p.MaxRangeBytes, 64<<20)
	p.MaxGroupBytes = cmp.Or(p.MaxGroupBytes, 8<<30)
	p.MinSpreadBytes = cmp.Or(p.MinSpreadBytes, 128<<10)
}

// Config holds the parts of a node that a Controller uses.
type Config struct {
	Policy
	Registry    *Registry
	Store       kv.Store
	Host        *host.Host
	Replication *replication.Manager
	// Release and Versions describe the node's binary.
	Release  string
	Versions clusterversion.Range
	// AlignSplitKey shortens a routing key to one that separates no colocated rows. It returns nil
	// if no table uses the key's keyspace.
	AlignSplitKey func(ctx context.Context, routingKey []byte) ([]byte, error)
}

// Controller is one node's part of placement. It is safe for concurrent use.
type Controller struct {
	Config
	admissionSlot chan struct{}
	startTime     time.Time
	// unpolledCount is the number of poll intervals since a node with a lower identifier polled this one.
	unpolledCount atomic.Int64
	// runningMoves holds the source groups of the moves that this node is performing.
	runningMoves sync.Map
	keysCalls    chan transport.Request
	// exportStatuses holds the results of GetExportStatus.
	exportStatuses atomic.Pointer[map[clusterid.GroupID]ExportStatus]
}

// NewController returns a controller that answers other nodes. Its background work is in Run.
func NewController(config Config) *Controller {
	config.applyDefaults()
	c := &Controller{
		Config: config, startTime: time.Now(),
		admissionSlot: make(chan struct{}, 1), keysCalls: make(chan transport.Request, 1),
	}
	c.Host.Transport.Handle(protocol.MethodGetPlacementReport, c.serveReport)
	c.Host.Transport.Handle(protocol.MethodNotifyHandOver, c.receiveHandOver)
	c.Host.Transport.Handle(protocol.MethodWeighKeys, c.enqueueKeysCall)
	c.Host.Transport.Handle(protocol.MethodGetVersions, c.serveVersions)
	return c
}

// Run performs the background work until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	repeat := func(name string, interval time.Duration, step func(context.Context) error) {
		tasks.Go(func() {
			for ctxtime.WaitForTick(ctx, interval) == nil {
				if err := step(ctx); err != nil && ctx.Err() == nil {
					c.Host.Logger.Warn("a placement step failed and will be repeated", "step", name, "error", err)
				}
			}
		})
	}
	repeat("coordinate", pollInterval, newCoordinator(c).runRound)
	repeat("resize", resizeInterval, (&resizer{Controller: c}).runRound)
	repeat("export", moveInterval, (&exporter{Controller: c}).runRound)
	repeat("checkpoint", pollInterval, (&checkpointer{Controller: c}).runRound)
	repeat("move", moveInterval, func(ctx context.Context) error {
		c.startLocalMoves(ctx, &tasks)
		return nil
	})
	c.serveKeysCalls(ctx)
	tasks.Wait()
}

// IsLeader reports whether this node leads the group id.
func (c *Controller) IsLeader(id clusterid.GroupID) bool {
	group := c.Replication.GetGroup(id)
	return group != nil && group.HasLease()
}

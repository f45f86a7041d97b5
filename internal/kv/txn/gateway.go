// Package txn is the gateway side of transactions. It implements kv.Store over the replicas.
//
// A transaction reads at a snapshot (read.go) and records what it used. When a read meets a newer
// version that it must see, the snapshot moves and the recorded reads are checked (snapshot.go).
// Writes lock at their leaders when they run, but stay in the gateway (buffer.go, escrow.go) until
// the commit. That is local if all regional rows are in this region and no global row is written,
// and otherwise one entry in the global log. Package commit has the protocol, and commit.go its I/O.
// The guards of escrow updates are reads too (conditions.go).
package txn

import (
	"bytes"
	"cmp"
	"context"
	"sync/atomic"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
	"regionsql/internal/kvkey"
)

// Config is what a Gateway needs from its node.
type Config struct {
	Host             *host.Host
	EnsurePartitions func(context.Context, []kvkey.Partition) error
	PlaceEmptySpan   func(context.Context, kvkey.Span)
	// MemoryBudgetBytes is the size at which a transaction becomes a bulk transaction. Zero is 4 MiB.
	MemoryBudgetBytes int
	// HasDiskSpace, unless nil, reports whether a bulk transaction's temporary file may grow. isGrowth is false
	// for one that only deletes.
	HasDiskSpace func(isGrowth bool) bool
}

// Gateway implements kv.Store.
type Gateway struct {
	host              *host.Host
	router            *router.Router
	ensurePartitions  func(context.Context, []kvkey.Partition) error
	placeEmptySpan    func(context.Context, kvkey.Span)
	memoryBudgetBytes int
	registry          registry
	batchLimiter      batchLimiter
	deferralCounts    deferralCounts
	turnSchedule      turnSchedule
	forwardHandler    atomic.Pointer[kv.ForwardHandler]
	hasDiskSpace      func(isGrowth bool) bool
	// fullDisks is nil unless a node's disk is full.
	fullDisks atomic.Pointer[[]clusterid.NodeID]
	// hasSeenCurrentLog is set once the global log has reached the clock.
	hasSeenCurrentLog atomic.Bool
	// lastGlobalWrite is protocol.ForwardRequest.LastGlobalWrite.
	lastGlobalWrite atomic.Int64
	// ctx bounds the steps of a commit that a client's cancellation must not interrupt.
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// NewGateway returns the gateway of config.Host's node.
func NewGateway(config Config) *Gateway {
	g := &Gateway{
		host: config.Host, ensurePartitions: config.EnsurePartitions, placeEmptySpan: config.PlaceEmptySpan,
		batchLimiter: newBatchLimiter(),
	}
	g.router, g.hasDiskSpace = config.Host.Router, config.HasDiskSpace
	g.memoryBudgetBytes = cmp.Or(config.MemoryBudgetBytes, defaultMemoryBudgetBytes)
	g.ctx, g.cancel = context.WithCancelCause(context.Background())
	g.host.SetRegistry(&g.registry)
	g.host.Transport.Handle(protocol.MethodForward, g.serveForward)
	g.host.Transport.Handle(protocol.MethodListLocks, g.serveListLocks)
	g.host.Transport.Handle(protocol.MethodListLockWaits, g.serveListLockWaits)
	g.host.Transport.Handle(protocol.MethodBreakLockWaits, g.serveBreakLockWaits)
	g.host.Transport.Handle(protocol.MethodReserveLockTurn, g.serveReserveLockTurn)
	return g
}

// Close interrupts commits and forwarded statements.
func (g *Gateway) Close() {
	g.cancel(pgerror.New(pgerrcode.AdminShutdown, "the node is shutting down"))
}

// InitialRegions implements kv.Store.
func (g *Gateway) InitialRegions() []string { return g.host.GetTopology().GetInitialRegions() }

// GetRegionName implements kv.Store.
func (g *Gateway) GetRegionName(region clusterid.RegionID) string {
	return g.host.GetTopology().GetRegionName(region)
}

// LocalRegion implements kv.Store.
func (g *Gateway) LocalRegion() clusterid.RegionID { return g.host.Region }

// PlaceEmptySpan implements kv.Store.
func (g *Gateway) PlaceEmptySpan(ctx context.Context, span kvkey.Span) { g.placeEmptySpan(ctx, span) }

// EnsurePartitions implements kv.Store.
func (g *Gateway) EnsurePartitions(ctx context.Context, partitions []kvkey.Partition) error {
	return g.ensurePartitions(ctx, partitions)
}

// ClearIndex implements kv.Store.
func (g *Gateway) ClearIndex(ctx context.Context, prefix []byte) error {
	partition := kvkey.GetPartition(prefix)
	ctx, cancel := context.WithTimeoutCause(ctx, router.DefaultUnavailableTimeout,
		g.router.NewUnavailableError(partition.Home))
	defer cancel()
	var clears errgroup.Group
	for _, group := range g.host.GetTopology().ListGroups() {
		if group.Partition == partition || group.ID == clusterid.GlobalGroup && partition.Home == clusterid.GlobalHome {
			request := &protocol.ClearRequest{Group: group.ID, Prefix: bytes.Clone(prefix)}
			clears.Go(func() error {
				_, err := g.router.CallLeader(ctx, request)
				return err
			})
		}
	}
	return clears.Wait()
}

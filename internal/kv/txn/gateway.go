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

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
	"regionsql/internal/transport"
)

// Config is what a Gateway needs from its node.
type Config struct {
	Host             *host.Host
	EnsurePartitions func(context.Context, []kv.Partition) error
	PlaceEmptySpan   func(context.Context, kv.Span)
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
	ensurePartitions  func(context.Context, []kv.Partition) error
	placeEmptySpan    func(context.Context, kv.Span)
	memoryBudgetBytes int
	registry          registry
	batchLimiter      batchLimiter
	deferralCounts    deferralCounts
	forwardHandler    atomic.Pointer[kv.ForwardHandler]
	hasDiskSpace      func(isGrowth bool) bool
	// fullDisks is nil unless a node's disk is full.
	fullDisks atomic.Pointer[[]kv.NodeID]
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
	return g
}

// Close interrupts commits and forwarded statements.
func (g *Gateway) Close() {
	g.cancel(pgerror.New(pgerrcode.AdminShutdown, "the node is shutting down"))
}

// InitialRegions implements kv.Store.
func (g *Gateway) InitialRegions() []string { return g.host.GetTopology().GetInitialRegions() }

// GetRegionName implements kv.Store.
func (g *Gateway) GetRegionName(region kv.RegionID) string {
	return g.host.GetTopology().GetRegionName(region)
}

// LocalRegion implements kv.Store.
func (g *Gateway) LocalRegion() kv.RegionID { return g.host.Region }

// PlaceEmptySpan implements kv.Store.
func (g *Gateway) PlaceEmptySpan(ctx context.Context, span kv.Span) { g.placeEmptySpan(ctx, span) }

// EnsurePartitions implements kv.Store.
func (g *Gateway) EnsurePartitions(ctx context.Context, partitions []kv.Partition) error {
	return g.ensurePartitions(ctx, partitions)
}

// ClearIndex implements kv.Store.
func (g *Gateway) ClearIndex(ctx context.Context, prefix []byte) error {
	partition := kv.GetPartition(prefix)
	ctx, cancel := context.WithTimeoutCause(ctx, router.DefaultUnavailableTimeout,
		g.router.NewUnavailableError(partition.Home))
	defer cancel()
	var clears errgroup.Group
	for _, group := range g.host.GetTopology().ListGroups() {
		if group.Partition == partition || group.ID == kv.GlobalGroup && partition.Home == kv.GlobalHome {
			request := &protocol.ClearRequest{Group: group.ID, Prefix: bytes.Clone(prefix)}
			clears.Go(func() error {
				_, err := g.router.CallLeader(ctx, request)
				return err
			})
		}
	}
	return clears.Wait()
}

// SetForwardHandler implements kv.Store.
func (g *Gateway) SetForwardHandler(handler kv.ForwardHandler) { g.forwardHandler.Store(&handler) }

func (g *Gateway) serveForward(request transport.Request) {
	// A node with a bad clock has handed over its leaderships, which only this refusal tells the sender.
	if g.forwardHandler.Load() == nil || g.ctx.Err() != nil || g.host.Clock.Check() != nil {
		codec.EncodeTemporarily(&protocol.Response{Status: protocol.NotLeader}, request.Reply)
		return
	}
	g.host.Transport.GetScheduler().StartTask(func() { g.runForwarded(request) })
}

func (g *Gateway) runForwarded(caller transport.Request) {
	var request protocol.ForwardRequest
	response := protocol.Response{Status: protocol.Unknown}
	switch {
	case codec.Decode(caller.Payload, &request) != nil:
	case g.host.GetGlobalDecided() < request.LastGlobalWrite:
		response.Status = protocol.NotReady
	default:
		response = protocol.Response{Rows: []kv.Row{(*g.forwardHandler.Load())(g.ctx, request.Statement)}}
	}
	codec.EncodeTemporarily(&response, caller.Reply)
}

// forwardCall implements router.RequestBuilder: each attempt carries the time that the statement has used.
type forwardCall struct {
	call
	gateway         *Gateway
	key             []byte
	encodeStatement func() []byte
}

func (c *forwardCall) BuildRequest() protocol.Request {
	return &protocol.ForwardRequest{
		Group: c.gateway.router.RouteKey(c.key), Statement: c.encodeStatement(),
		LastGlobalWrite: hlc.Timestamp(c.gateway.lastGlobalWrite.Load()),
	}
}

// Forward implements kv.Store.
func (g *Gateway) Forward(
	ctx context.Context, target *kv.ForwardError, options kv.StatementOptions, encodeRequest func() []byte,
) ([]byte, error) {
	c := &forwardCall{gateway: g, key: target.Key, encodeStatement: encodeRequest}
	c.Home, c.Builder, c.IsForwarded = kv.GetPartition(target.Key).Home, c, true
	options.LockTimeout = 0 // The receiver enforces it.
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	callOptions := router.CallOptions{WaitsForLocks: true, Retry: router.RetryIfRefused}
	if !target.IsQuery {
		callOptions.AttemptContext = g.ctx // Abandoning an attempt would only make its outcome unknown.
	}
	err := g.router.RunCall(ctx, &c.call, options, callOptions)
	if c.Response == nil || c.IsUnanswered() {
		return nil, g.router.NewUnknownOutcomeError(c.Home)
	}
	if err != nil {
		return nil, err
	}
	return c.Response.Rows[0], nil
}

// DisableForwarding implements kv.Txn.
func (t *transaction) DisableForwarding() { t.options.Forwardable = false }

// Package transport carries messages and calls between nodes.
//
// A node dials one connection per peer and class on first use, and replies return on the
// connection of their request. Every frame carries the sender's HLC, which the receiver applies
// before delivery. Payloads passed in are copied before the call returns; payloads handed out
// belong to the receiver.
//
// A call costs no goroutine hand-off beyond waking its caller: the sender writes to the socket
// itself (connection.go), and handlers and completions run on the reader (reader.go).
//
// The transport detects a dead peer (heartbeat.go), a dead connection (keepalive.go) and a slow network
// (latency.go, loss.go), and routes around a failed link (relay.go). A change of route can reorder any class.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
)

// Method selects a handler. The transport reserves 1 to 15, and kv/protocol numbers the others.
type Method uint8

// Class selects the connections that carry a message, so that one kind of traffic never queues
// behind another.
type Class uint8

const (
	// Control is one ordered connection for small, urgent messages.
	Control Class = iota
	// Foreground carries requests that a client waits for. It is striped, and so unordered.
	Foreground
	// Log is one ordered connection.
	Log
	// LogAlternate is a second ordered connection, which a loss on Log does not stall.
	LogAlternate
	// Bulk carries large transfers. It is striped, and so unordered.
	Bulk
	classCount
)

// MaxPayloadBytes is the size limit of a message, request or reply.
const MaxPayloadBytes = 256 << 20

// ErrNotSent matches, by errors.Is, the error of a request that certainly never reached its
// handler. After any other error the request may have been delivered, at most once.
var ErrNotSent = errors.New("request was not sent")

var (
	errClosed       = errors.New("transport is closed")
	errNoHeartbeat  = errors.New("heartbeat timed out")
	errReplaced     = errors.New("replaced by a newer connection")
	errOtherCluster = errors.New("the node belongs to another cluster")
	errQueueFull    = errors.New("send queue is full")
	errTooLarge     = fmt.Errorf("payload exceeds %d bytes", MaxPayloadBytes)
)

func markNotSent(cause error) error { return fmt.Errorf("%w: %v", ErrNotSent, cause) }

// Network opens stream connections.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Config holds the dependencies of a Transport.
type Config struct {
	Clock *hlc.Clock
	// Network defaults to TCP.
	Network Network
	// Scheduler, if set, runs the readers of the connections. It should be the one that polls Network.
	Scheduler *eventloop.Scheduler
	// TLS is used both to dial and to accept. Nil means plain text.
	TLS *tls.Config
	// Resolve returns the address of a node, or "" if it is unknown. It is called for each dial.
	Resolve func(clusterid.NodeID) string
	// GetRegion returns the region of a member, or 0 for any other node. Without it nothing is relayed.
	GetRegion func(clusterid.NodeID) clusterid.RegionID
	// MeasureBusyTime returns the node's cumulative CPU time per processor. Nil reports an idle node.
	MeasureBusyTime func() time.Duration
	Logger          *slog.Logger
	// DetectsSuspensions enables the checks of clock_check.go. They keep a machine whose clocks all stopped from giving a
	// stale fresh read, and suit virtual machines that are paused without a step of their wall clock. They are off by
	// default, because with 1 ms between zones they take reads beyond 5 ms at p99 (journal/design/suspension-check.md).
	DetectsSuspensions bool
	// Versions defaults to clusterversion.Supported.
	Versions clusterversion.Range
}

type identity struct {
	cluster string
	node    clusterid.NodeID
}

type handler struct {
	handle          func(Request)
	allowAnonymous  bool
	borrowsPayloads bool
}

// Transport is one node's endpoint.
type Transport struct {
	config          Config
	identity        atomic.Pointer[identity]
	handlers        [256]atomic.Pointer[handler]
	peers           atomic.Pointer[map[clusterid.NodeID]*peer] // copied on write, under mutex
	waiters         sync.Pool                                  // of *waiter
	pacer           writePacer
	loopback        loopbackQueue
	latency         latencyMonitor
	clockChecker    clockChecker
	openConnections sync.Map // the established connections between members, as keys
	active          activeConnections
	tickCount       atomic.Uint64 // of the heartbeat goroutine

	// enforcedVersion follows requiredVersion once no connection to an older peer is open.
	requiredVersion, enforcedVersion atomic.Uint32

	startTime   time.Time
	incarnation uint64
	dialCount   atomic.Uint64

	ctx        context.Context // cancelled by Close, under mutex
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex         sync.Mutex
	orderedInputs map[orderedInputKey]orderedInput
	traffic       map[clusterid.NodeID]*trafficCounters
}

// New returns a transport without an identity, which can only make and serve anonymous calls.
func New(config Config) *Transport {
	if config.Network == nil {
		config.Network = TCP{Scheduler: config.Scheduler}
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.GetRegion == nil {
		config.GetRegion = func(clusterid.NodeID) clusterid.RegionID { return 0 }
	}
	if config.MeasureBusyTime == nil {
		config.MeasureBusyTime = func() time.Duration { return 0 }
	}
	if config.Clock == nil {
		config.Clock = hlc.NewClock(0)
	}
	config.Versions = cmp.Or(config.Versions, clusterversion.Supported)
	t := &Transport{
		config:        config,
		startTime:     time.Now(),
		incarnation:   rand.Uint64(),
		orderedInputs: make(map[orderedInputKey]orderedInput),
		traffic:       make(map[clusterid.NodeID]*trafficCounters),
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.waiters.New = func() any { return newWaiter() }
	t.identity.Store(&identity{})
	t.peers.Store(&map[clusterid.NodeID]*peer{})
	t.Handle(methodHeartbeat, t.handleHeartbeat)
	t.Handle(methodProbe, t.handleHeartbeat)
	t.Handle(methodRelay, t.handleRelay)
	t.Handle(methodRelayed, t.handleRelayed)
	t.spawn(func() { config.Scheduler.RunTask(t.runHeartbeats) })
	for i := range t.latency.neighbours {
		probe := func() { t.probeNeighbour(&t.latency.neighbours[i]) }
		t.spawn(func() { config.Scheduler.RunTask(probe) })
	}
	return t
}

// GetScheduler returns Config.Scheduler.
func (t *Transport) GetScheduler() *eventloop.Scheduler { return t.config.Scheduler }

// SetIdentity makes the transport a member of cluster. It keeps and accepts only peers of the same cluster.
func (t *Transport) SetIdentity(cluster string, node clusterid.NodeID) {
	t.identity.Store(&identity{cluster, node})
	t.closeForeignConnections()
}

// RequireVersion makes the transport keep and accept only peers that support version. Calls must not be concurrent.
func (t *Transport) RequireVersion(version clusterversion.Version) {
	t.requiredVersion.Store(uint32(version))
	t.closeForeignConnections()
	t.enforcedVersion.Store(uint32(version))
}

// GetRequiredVersion returns the argument of the last call of RequireVersion that has returned.
func (t *Transport) GetRequiredVersion() clusterversion.Version {
	return clusterversion.Version(t.enforcedVersion.Load())
}

func (t *Transport) closeForeignConnections() {
	for open := range t.openConnections.Range {
		open.(*connection).closeIfForeign()
	}
}

// Handle registers the handler of method. It runs on the connection's reader goroutine, so a
// handler that may block starts a goroutine.
func (t *Transport) Handle(method Method, handle func(Request)) {
	t.handlers[method].Store(&handler{handle: handle})
}

// HandleBorrowed is Handle for a frequent method. Its requests and its replies are not copied if IsBorrowed
// accepts them, and are then valid only until their handler or completion returns. Call must not use it.
func (t *Transport) HandleBorrowed(method Method, handle func(Request)) {
	t.handlers[method].Store(&handler{handle: handle, borrowsPayloads: true})
}

// MaxBorrowedBytes bounds the payloads that HandleBorrowed does not copy.
const MaxBorrowedBytes = 4 << 10

// IsBorrowed reports whether payload, of method, may lie in the buffer of its connection.
func (t *Transport) IsBorrowed(method Method, payload []byte) bool {
	h := t.handlers[method].Load()
	return h != nil && h.borrowsPayloads && len(payload) <= MaxBorrowedBytes
}

// HandleAnonymous is Handle for a method that CallAddress may also call, with Request.From zero.
func (t *Transport) HandleAnonymous(method Method, handle func(Request)) {
	t.handlers[method].Store(&handler{handle: handle, allowAnonymous: true})
}

// Close closes the listeners and connections, fails the calls in flight and waits for running
// handlers to return.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.goroutines.Wait()
}

// spawn runs task on a goroutine that Close waits for. It returns false after Close.
func (t *Transport) spawn(task func()) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.goroutines.Go(task)
	return true
}

func (t *Transport) readMonotonicClock() time.Duration { return time.Since(t.startTime) }

func (t *Transport) isSelf(node clusterid.NodeID) bool { return node == t.identity.Load().node }

// IsReachable reports whether node answers, directly or through a relay. A node is presumed reachable
// when it is first mentioned, and is monitored from then on.
func (t *Transport) IsReachable(node clusterid.NodeID) bool {
	return t.isSelf(node) || t.usePeer(node).isReachable()
}

// Connect begins to dial node, unless it is unreachable or a connection of class exists. It does not count
// as a use of node, so it adds few heartbeats.
func (t *Transport) Connect(node clusterid.NodeID, class Class) {
	if !t.isSelf(node) && !t.getPeer(node).unreachable.Load() {
		t.getPeer(node).getConnection(class, 0)
	}
}

// Path says how a Foreground request reaches a node.
type Path uint8

const (
	// Direct is an established connection.
	Direct Path = iota
	// Connecting means that the request waits for a handshake, of up to HandshakeRoundTrips.
	Connecting
	// Relayed means that a third node carries the request, because the direct link is down.
	Relayed
)

// GetPath returns the path that a Foreground request to node takes now.
func (t *Transport) GetPath(node clusterid.NodeID) Path {
	p := t.usePeer(node)
	if p.getRoute() != nil {
		return Relayed
	}
	for stripe := range stripeCount {
		if c := p.connections[Foreground][stripe].Load(); c != nil && c.established.Load() {
			return Direct
		}
	}
	return Connecting
}

// RoundTrip returns the lowest recent round-trip time to node, or 0 before the first measurement.
func (t *Transport) RoundTrip(node clusterid.NodeID) time.Duration {
	if t.isSelf(node) {
		return 0
	}
	return t.usePeer(node).getRoutedRoundTrip()
}

// GetTimeSinceReply returns an upper bound on the time since node last replied to this one.
func (t *Transport) GetTimeSinceReply(node clusterid.NodeID) time.Duration {
	if t.isSelf(node) {
		return 0
	}
	return time.Duration(t.usePeer(node).sinceReply.Load())
}

type trafficCounters struct {
	sentBytes, receivedBytes, writeCount atomic.Uint64
	loss                                 lossEstimator
	receipts                             receiptState
}

func (t *Transport) getTrafficCounters(node clusterid.NodeID) *trafficCounters {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.traffic[node] == nil {
		t.traffic[node] = new(trafficCounters)
	}
	return t.traffic[node]
}

// PeerStats describes the traffic with one node since the transport was created.
type PeerStats struct {
	Node          clusterid.NodeID
	SentBytes     uint64
	ReceivedBytes uint64
	WriteCount    uint64
	RoundTrip     time.Duration
	Reachable     bool
	// Relay is the node that carries the traffic while the direct link is down, or zero.
	Relay clusterid.NodeID
	// IsSlow is what Transport.IsSlow reports.
	IsSlow bool
}

// GetStats returns the statistics of every node contacted so far, ordered by node.
func (t *Transport) GetStats() []PeerStats {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var all []PeerStats
	for _, node := range slices.Sorted(maps.Keys(t.traffic)) {
		if node == 0 {
			continue
		}
		counters := t.traffic[node]
		stats := PeerStats{Node: node, Reachable: true, SentBytes: counters.sentBytes.Load(),
			ReceivedBytes: counters.receivedBytes.Load(), WriteCount: counters.writeCount.Load()}
		if p := (*t.peers.Load())[node]; p != nil {
			stats.RoundTrip, stats.Reachable = p.getRoutedRoundTrip(), p.isReachable()
			stats.IsSlow = p.isSlow.Load()
			if current := p.getRoute(); current != nil {
				stats.Relay = current.relay.node
			}
		}
		all = append(all, stats)
	}
	return all
}

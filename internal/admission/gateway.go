package admission

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
)

const (
	// These are the values of Resource.ToleratedDelay. A peer's is lower, since its utilization is unknown.
	toleratedLocalDelay = 50 * time.Millisecond
	toleratedPeerDelay  = 25 * time.Millisecond
)

// GatewayConfig holds the measurements of a Gateway.
type GatewayConfig struct {
	// MeasureQueueDelay is that of this node's Resource.
	MeasureQueueDelay func() time.Duration
	// MeasureBusyTime, unless nil, returns this node's cumulative time without a spare processor.
	MeasureBusyTime func() time.Duration
	// ListBackloggedPeers returns the nearby nodes that have enough requests of this one for a queue, the busiest first.
	ListBackloggedPeers func() []clusterid.NodeID
	// MeasurePeerQueueDelay is Resource.MeasureQueueDelay for one of them.
	MeasurePeerQueueDelay func(clusterid.NodeID) time.Duration
	// IsLeader reports whether a node leads a group of this region.
	IsLeader func(clusterid.NodeID) bool
}

// Gateway admits the transactions of one node. Each waits for this node's processors, and for those of an overloaded
// peer only if it needs that peer. It is safe for concurrent use.
type Gateway struct {
	// Local is the controller of this node's processors.
	Local *Controller
	// peers lists the overloaded peers. It is replaced under mutex.
	peers atomic.Pointer[[]*peer]
	mutex sync.Mutex
}

type peer struct {
	*Controller
	node     clusterid.NodeID
	isLeader atomic.Bool
}

// NewGateway returns a gateway that admits everything until Run detects an overload.
func NewGateway() *Gateway {
	g := &Gateway{Local: NewController()}
	g.peers.Store(new([]*peer))
	return g
}

// Run probes this node and its backlogged peers until ctx ends.
func (g *Gateway) Run(ctx context.Context, config GatewayConfig) {
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() { g.probeLocalNode(ctx, &config) })
	var probedNodes sync.Map
	for ctxtime.WaitForTick(ctx, overloadWindow) == nil {
		for _, p := range *g.peers.Load() {
			p.isLeader.Store(config.IsLeader(p.node))
		}
		for _, node := range config.ListBackloggedPeers() {
			if _, isProbed := probedNodes.LoadOrStore(node, nil); !isProbed {
				probes.Go(func() {
					defer probedNodes.Delete(node)
					g.probePeer(ctx, &config, node)
				})
			}
		}
	}
}

// probeLocalNode returns when ctx ends. While this node has no spare processor, its passes also wait for
// the busiest peer. A longer queue there would gain little, would hide this node's backlog, and would delay refusals.
func (g *Gateway) probeLocalNode(ctx context.Context, config *GatewayConfig) {
	isSaturated := newSaturationCheck(config.MeasureBusyTime)
	measureQueueDelay := func() time.Duration {
		delay := config.MeasureQueueDelay()
		if delay > 0 && isSaturated() {
			if peers := config.ListBackloggedPeers(); len(peers) > 0 {
				delay += config.MeasurePeerQueueDelay(peers[0])
			}
		}
		return delay
	}
	g.Local.Run(ctx, Resource{MeasureQueueDelay: measureQueueDelay, ToleratedDelay: toleratedLocalDelay, IsSaturated: isSaturated})
}

// probePeer returns once node is not overloaded.
func (g *Gateway) probePeer(ctx context.Context, config *GatewayConfig, node clusterid.NodeID) {
	resource := &Resource{ToleratedDelay: toleratedPeerDelay, MeasureQueueDelay: func() time.Duration {
		config.MeasureQueueDelay() // The transactions that have just been admitted send their requests first.
		return config.MeasurePeerQueueDelay(node)
	}}
	if !resource.detectOverload(ctx) {
		return
	}
	overloaded := &peer{Controller: NewController(), node: node}
	overloaded.gateway = g.Local
	overloaded.isLeader.Store(config.IsLeader(node))
	g.editPeers(func(peers []*peer) []*peer { return append(peers, overloaded) })
	overloaded.runOverload(ctx, resource)
	g.editPeers(func(peers []*peer) []*peer {
		return slices.DeleteFunc(peers, func(p *peer) bool { return p == overloaded })
	})
}

func (g *Gateway) editPeers(edit func([]*peer) []*peer) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.peers.Store(new(edit(slices.Clone(*g.peers.Load()))))
}

func (g *Gateway) findPeer(node clusterid.NodeID) *peer {
	for _, p := range *g.peers.Load() {
		if p.node == node {
			return p
		}
	}
	return nil
}

// Admit returns once a transaction of class may start, or fails like Controller.Wait. A block waits for every
// overloaded leader, since its later statements are unknown and are never refused. Any other transaction must present
// the ticket before its first request to a regional group.
func (g *Gateway) Admit(ctx context.Context, class Class) (Ticket, error) {
	peers := *g.peers.Load()
	if len(peers) == 0 && !g.Local.isOverloaded.Load() {
		return Ticket{}, nil
	}
	ticket := Ticket{Class: class, gateway: g}
	err := g.Local.Wait(ctx, &ticket)
	if class != Block {
		return ticket, err
	}
	for _, p := range peers {
		if err == nil && p.isLeader.Load() {
			err = p.Wait(ctx, &ticket)
		}
	}
	return Ticket{}, err
}

// CountWaiters returns the number of transactions that wait for admission.
func (g *Gateway) CountWaiters() int {
	count := g.Local.CountWaiters()
	for _, p := range *g.peers.Load() {
		count += p.CountWaiters()
	}
	return count
}

// Ticket is the state of one transaction's admission. The zero value needs no further admission.
type Ticket struct {
	Class   Class
	gateway *Gateway
	// totalWait counts against the timeout of each further wait.
	totalWait time.Duration
}

// IsPending reports whether the transaction has yet to be admitted for the peers that it needs.
func (t *Ticket) IsPending() bool { return t.gateway != nil }

// PrefersPeer reports whether a request should go to alternative instead of node, because only node has a standing
// queue. The ticket must be pending.
func (t *Ticket) PrefersPeer(alternative, node clusterid.NodeID) bool {
	return t.gateway.hasStandingQueue(node) && !t.gateway.hasStandingQueue(alternative)
}

func (g *Gateway) hasStandingQueue(node clusterid.NodeID) bool {
	p := g.findPeer(node)
	return p != nil && p.hasStandingQueue.Load()
}

// WaitForPeer returns once the transaction may send requests to node, or fails like Controller.Wait. The ticket must
// be pending.
func (t *Ticket) WaitForPeer(ctx context.Context, node clusterid.NodeID) error {
	if p := t.gateway.findPeer(node); p != nil {
		return p.Wait(ctx, t)
	}
	return nil
}

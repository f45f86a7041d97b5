package admission

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
)

const (
	// toleratedLocalDelay is the Resource.ToleratedDelay of a gateway's own processors.
	toleratedLocalDelay = 50 * time.Millisecond
	// A transaction is refused only during its first maxRefusableRequestCount requests, so a refusal wastes little work.
	maxRefusableRequestCount = 32
)

// GatewayConfig holds the measurements of a Gateway.
type GatewayConfig struct {
	// HasManySessions reports whether there are enough clients for a long queue. Nothing is limited otherwise.
	HasManySessions func() bool
	// MeasureQueueDelay is that of this node's Resource.
	MeasureQueueDelay func() time.Duration
	// MeasureBusyTime, unless nil, returns this node's cumulative time without a spare processor.
	MeasureBusyTime func() time.Duration
	// ProbeNode calls report with the time for which a request queues at a node, unless that does not answer. It does not block.
	ProbeNode func(node clusterid.NodeID, report func(time.Duration))
}

// Gateway admits the transactions of one node. Each waits for this node's processors, and for an overloaded
// Destination only if it needs that. It is safe for concurrent use.
type Gateway struct {
	// Local is the controller of this node's processors.
	Local *Controller
	// isEnabled is the latest result of GatewayConfig.HasManySessions.
	isEnabled atomic.Bool
	// hasLimitedDestination spares the transactions of a healthy cluster the search for their destinations.
	hasLimitedDestination atomic.Bool
	// destinations is replaced under mutex.
	destinations atomic.Pointer[map[DestinationID]*Destination]
	mutex        sync.Mutex
}

// NewGateway returns a gateway that admits everything until Run detects an overload.
func NewGateway() *Gateway {
	g := &Gateway{Local: NewController()}
	g.destinations.Store(&map[DestinationID]*Destination{})
	return g
}

// Run measures this node and the destinations of its calls until ctx ends.
func (g *Gateway) Run(ctx context.Context, config GatewayConfig) {
	var localProbe sync.WaitGroup
	defer localProbe.Wait()
	localProbe.Go(func() {
		g.Local.Run(ctx, Resource{
			ToleratedDelay: toleratedLocalDelay, IsSaturated: newSaturationCheck(config.MeasureBusyTime),
			MeasureQueueDelay: func() time.Duration {
				if !config.HasManySessions() {
					return 0
				}
				return config.MeasureQueueDelay()
			},
		})
	})
	for interval := overloadWindow; ctxtime.WaitForTick(ctx, interval) == nil; {
		if interval = overloadWindow; g.runTick(&config) {
			interval = tickInterval
		}
	}
}

// runTick reports whether any destination can have a limit.
func (g *Gateway) runTick(config *GatewayConfig) bool {
	g.isEnabled.Store(config.HasManySessions())
	load, hasLimit := g.Local.getLoad(), false
	for _, d := range *g.destinations.Load() {
		if node := d.runTick(load); node != 0 {
			config.ProbeNode(node, d.recordProbe)
		}
		hasLimit = hasLimit || d.isLimited.Load()
	}
	g.hasLimitedDestination.Store(hasLimit)
	return hasLimit || g.isEnabled.Load()
}

// GetDestination returns the destination with id.
func (g *Gateway) GetDestination(id DestinationID) *Destination {
	if d := g.findDestination(id); d != nil {
		return d
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.findDestination(id) == nil {
		extended := maps.Clone(*g.destinations.Load())
		if extended[id] = new(Destination); id.SkipsLocks {
			extended[id].maxLimit = maxSkippingCallCount
		}
		g.destinations.Store(&extended)
	}
	return g.findDestination(id)
}

func (g *Gateway) findDestination(id DestinationID) *Destination { return (*g.destinations.Load())[id] }

// Admit returns once a transaction of class may start, or fails like Controller.Wait. The transaction must present the
// ticket before each request.
func (g *Gateway) Admit(ctx context.Context, class Class) (Ticket, error) {
	ticket := Ticket{Class: class}
	if g.isEnabled.Load() {
		ticket.gateway = g
	}
	err := g.Local.Wait(ctx, &ticket)
	return ticket, err
}

// CountWaiters returns the number of transactions that wait for admission.
func (g *Gateway) CountWaiters() int {
	count := g.Local.CountWaiters()
	for _, d := range *g.destinations.Load() {
		count += d.countWaiters()
	}
	return count
}

// Ticket is the state of one transaction's admission. The zero value is exempt.
type Ticket struct {
	Class   Class
	gateway *Gateway
	// totalWait counts against the timeout of each further wait.
	totalWait    time.Duration
	requestCount int
	// admitters lists the limited destinations that have admitted the transaction. Once it is full, no other one is asked.
	admitters [4]admitter
	// skipping is set by WaitToSkipLocks, together with skippingAdmitter.
	skipping         DestinationID
	skippingAdmitter admitter
}

// admitter is a destination that has admitted a transaction.
type admitter struct {
	*Destination
	// reserved is nil once the transaction has sent a call.
	reserved *reservation
}

func (a *admitter) cancel() {
	if a.reserved != nil {
		a.cancelReservation(a.reserved)
		a.reserved = nil
	}
}

// CancelReservations lets other transactions have the calls for which this one was admitted, and that it has not sent.
func (t *Ticket) CancelReservations() {
	for i := 0; i < len(t.admitters) && t.admitters[i].Destination != nil; i++ {
		t.admitters[i].cancel()
	}
	t.skippingAdmitter.cancel()
}

// IsExempt reports whether the transaction neither waits for destinations nor counts in them.
func (t *Ticket) IsExempt() bool { return t.gateway == nil }

// BeginCall counts a call to id that has been sent to node, and returns the destination for its EndCall. That is the one
// that has admitted the transaction for node, if any.
func (t *Ticket) BeginCall(id DestinationID, node clusterid.NodeID) *Destination {
	a := t.findAdmitter(node)
	if a == nil && t.skipping.Group == id.Group && id.Group != 0 {
		a = &t.skippingAdmitter
	}
	if a == nil {
		a = &admitter{Destination: t.gateway.GetDestination(id)}
	}
	a.beginReservedCall(node, a.reserved)
	a.reserved = nil
	return a.Destination
}

// BeginLocalCall is BeginCall for rows of the gateway's region. After WaitToSkipLocks, a call to any leader counts in that
// window: the transaction keeps its rows locked meanwhile, and its range may have moved.
func (t *Ticket) BeginLocalCall(id DestinationID, node clusterid.NodeID) *Destination {
	if t.skipping.SkipsLocks && id.Group != 0 {
		id.Group = t.skipping.Group
	}
	return t.BeginCall(id, node)
}

func (t *Ticket) findAdmitter(node clusterid.NodeID) *admitter {
	for i := range t.admitters {
		if a := &t.admitters[i]; a.Destination != nil && a.getNode() == node {
			return a
		}
	}
	return nil
}

// BeginRequest reports whether the transaction's next request must call WaitForDestination first.
func (t *Ticket) BeginRequest() (mayWait bool) {
	t.requestCount++
	return t.gateway != nil && t.requestCount <= maxRefusableRequestCount && t.gateway.hasLimitedDestination.Load()
}

// WaitToSkipLocks follows the BeginRequest of a scan of group with SKIP LOCKED, and replaces its WaitForDestination.
func (t *Ticket) WaitToSkipLocks(ctx context.Context, group clusterid.GroupID) error {
	if t.IsExempt() || t.requestCount > maxRefusableRequestCount || t.skipping.SkipsLocks {
		return nil
	}
	id := DestinationID{Group: group, SkipsLocks: true}
	d := t.gateway.GetDestination(id)
	reserved, err := d.wait(ctx, t, nil)
	if err == nil {
		t.skipping, t.skippingAdmitter = id, admitter{d, reserved}
	}
	return err
}

// PrefersDestination reports whether a read should go to alternative instead of id, because only id has a standing queue.
func (t *Ticket) PrefersDestination(alternative, id DestinationID) bool {
	return t.gateway.hasStandingQueue(id) && !t.gateway.hasStandingQueue(alternative)
}

func (g *Gateway) hasStandingQueue(id DestinationID) bool {
	d := g.findDestination(id)
	return d != nil && d.hasStandingQueue.Load()
}

// WaitForDestination returns once the transaction may send requests to id, or fails like Controller.Wait. key, unless
// nil, is a row that the request needs. One admission covers all groups of a node: a refusal by the second would waste the
// work that the node has done for the first.
func (t *Ticket) WaitForDestination(ctx context.Context, id DestinationID, key []byte) error {
	d, index := t.gateway.findDestination(id), slices.Index(t.admitters[:], admitter{})
	if d == nil || t.skipping.SkipsLocks && t.skipping.Group == id.Group || !d.isLimited.Load() || index < 0 || t.findAdmitter(d.getNode()) != nil {
		return nil
	}
	reserved, err := d.wait(ctx, t, key)
	if err == nil {
		t.admitters[index] = admitter{d, reserved}
	}
	return err
}

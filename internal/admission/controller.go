// Package admission makes new transactions wait while requests queue for a resource that they need, so that running
// transactions, replication and heartbeats go first, and refuses those that wait too long.
//
// A Controller guards the gateway's own processors. It measures their queue with a probe that takes one pass through the
// ready work, and during an overload starts a quota of transactions per pass. A Destination guards a leader or another
// node in any region, with a window of calls. Both share one kind of queue (queue.go), and in neither do waits for the WAN
// or for a lock count as load. journal/design/admission-control.md has the alternatives.
package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
)

const (
	// An overload begins once every probe during overloadWindow, and at least two of them, took over
	// targetQueueDelay. A burst drains within that time, and a pause delays only one probe.
	targetQueueDelay = 5 * time.Millisecond
	overloadWindow   = 100 * time.Millisecond
)

var (
	errOverloaded = &pgerror.Error{Code: pgerrcode.InsufficientResources,
		Message: "the node is overloaded and refused to start the transaction", Hint: "Retry after a backoff."}
	errDestinationOverloaded = &pgerror.Error{Code: pgerrcode.InsufficientResources,
		Message: "a node that stores the transaction's rows is overloaded", Hint: "Retry the transaction after a backoff."}
)

// Resource describes the processors of one node.
type Resource struct {
	// MeasureQueueDelay returns the time that a request now waits for them, and takes that long. It returns 0 if
	// there are too few requests for a queue, or if the node does not answer.
	MeasureQueueDelay func() time.Duration
	// ToleratedDelay is the queue delay up to which the quota grows.
	ToleratedDelay time.Duration
	// IsSaturated, unless nil, reports whether the node has no spare processor. Only targetQueueDelay is then tolerated.
	IsSaturated func() bool
}

// Controller admits the transactions that need one Resource. It is safe for concurrent use.
type Controller struct {
	// isOverloaded is cleared only under mutex, when there are no waiters.
	isOverloaded atomic.Bool
	// isSustained and hasBacklog are those of localLoad.
	isSustained, hasBacklog atomic.Bool
	// queueDelay is the latest measurement of the current overload, in nanoseconds.
	queueDelay  atomic.Int64
	waiterAdded chan struct{}

	mutex sync.Mutex
	queue fairQueue
	// quota is the number of admissions left in this pass. It is 0 while there are waiters.
	quota int
}

// NewController returns a controller that admits everything until Run detects an overload.
func NewController() *Controller { return &Controller{waiterAdded: make(chan struct{}, 1)} }

// Run probes once per tick, and once per quota during an overload, until ctx ends.
func (c *Controller) Run(ctx context.Context, resource Resource) {
	for interval := overloadWindow; ctxtime.WaitForTick(ctx, interval) == nil; {
		start, queueDelay := time.Now(), resource.MeasureQueueDelay()
		if interval = tickInterval; queueDelay == 0 {
			interval = overloadWindow
		} else if queueDelay > targetQueueDelay && c.confirmOverload(ctx, &resource, start) {
			c.runOverload(ctx, &resource)
		}
	}
}

// localLoad describes the gateway's own processors.
type localLoad struct {
	queueDelay  time.Duration
	isSustained bool
	// hasBacklog is set if transactions have had to wait for them lately.
	hasBacklog bool
}

func (c *Controller) getLoad() localLoad {
	return localLoad{time.Duration(c.queueDelay.Load()), c.isSustained.Load(), c.hasBacklog.Load()}
}

func (r *Resource) isSaturated() bool { return r.IsSaturated != nil && r.IsSaturated() }

// confirmOverload follows a slow probe that began at start. It probes until one probe finds no queue, or the queue has
// lasted for long enough. New transactions then wait at once: behind a growing queue, each probe takes longer than the last.
func (c *Controller) confirmOverload(ctx context.Context, resource *Resource, start time.Time) bool {
	began := make(chan struct{})
	timer := time.AfterFunc(max(overloadWindow-time.Since(start), tickInterval), func() {
		c.isOverloaded.Store(true)
		close(began)
	})
	for !c.isOverloaded.Load() && resource.MeasureQueueDelay() > targetQueueDelay && ctx.Err() == nil {
	}
	if timer.Stop() {
		return false
	}
	<-began
	return true
}

// runOverload returns once there is neither a queue nor a recent backlog.
func (c *Controller) runOverload(ctx context.Context, resource *Resource) {
	sizer, queueDelay := newQuotaSizer(resource), targetQueueDelay
	for backlog := (backlogTracker{lastBacklogAt: time.Now()}); ; {
		waiterCount := c.startPass(sizer.getQuota(), &backlog, queueDelay, queueDelay > targetQueueDelay && resource.isSaturated())
		c.isSustained.Store(backlog.isSustained)
		c.hasBacklog.Store(waiterCount > 0 || backlog.isSustained)
		queueDelay = resource.MeasureQueueDelay()
		c.queueDelay.Store(int64(queueDelay))
		sizer.recordPass(queueDelay, waiterCount > 0)
		if waiterCount > 0 {
			continue
		}
		if (queueDelay <= targetQueueDelay && backlog.isCalm() || ctx.Err() != nil) && c.tryEndOverload() {
			return
		}
		select {
		case <-c.waiterAdded:
		case <-ctx.Done():
		case <-time.After(overloadWindow):
		}
	}
}

// startPass renews the quota, and admits waiters with it. Unless queueDelay is 0, it refuses those that have waited too long.
func (c *Controller) startPass(quota int, backlog *backlogTracker, queueDelay time.Duration, isSaturated bool) (leftOverCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.quota = quota - c.queue.admitWaiters(quota, backlog.isSustained, nil)
	leftOverCount = c.queue.count
	backlog.recordPass(&c.queue, isSaturated)
	if queueDelay > 0 {
		c.queue.refuseWaiters(quota*refusalsPerAdmission, backlog.isSustained, true, errOverloaded)
	}
	return leftOverCount
}

func (c *Controller) tryEndOverload() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isOverloaded.Store(c.queue.count > 0)
	return c.queue.count == 0
}

// Wait returns nil once the transaction of ticket may start, or 53000, or the cause of the end of ctx.
func (c *Controller) Wait(ctx context.Context, ticket *Ticket) error {
	if !c.isOverloaded.Load() {
		return nil
	}
	w := c.addWaiter(ticket)
	if w == nil {
		return nil
	}
	return ticket.waitForDecision(ctx, w)
}

// addWaiter returns nil if the transaction may start at once.
func (c *Controller) addWaiter(ticket *Ticket) *waiter {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isOverloaded.Load() {
		return nil
	} else if c.quota > 0 {
		c.quota--
		return nil
	}
	select {
	case c.waiterAdded <- struct{}{}:
	default:
	}
	return c.queue.push(ticket.Class, time.Now().Add(-ticket.totalWait), nil)
}

// CountWaiters returns the number of transactions that wait for admission.
func (c *Controller) CountWaiters() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queue.count
}

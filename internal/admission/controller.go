// Package admission makes new transactions wait while requests queue for a CPU, so that running
// transactions, replication and heartbeats go first, and refuses those that wait too long.
//
// It measures that queue directly, with a probe that takes one pass through the ready work, so waits
// for the WAN, a disk or a lock never count as load. During an overload a quota of transactions
// starts per pass. That needs no tuning to the workload, and admits at once when the CPUs are idle.
// journal/design/admission-control.md has the alternatives.
package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/pgerror"
)

const (
	// An overload begins once every probe during overloadWindow, and at least minSlowProbeCount of them,
	// took over targetQueueDelay. A burst drains within that time, and a pause delays only one probe.
	targetQueueDelay  = 5 * time.Millisecond
	overloadWindow    = 100 * time.Millisecond
	minSlowProbeCount = 3

	// refusalsPerAdmission keeps clients that retry at once from taking the CPUs with refusals, each
	// of which costs half as much as a short query. A waiter that is not yet refused costs nothing.
	refusalsPerAdmission = 1

	// A waiter is refused after burstTimeout, which lets the backlog of a stall drain. Once waiters have
	// been left over for sustainedBacklogTime, the excess will not be served, and sustainedTimeout applies.
	burstTimeout         = 400 * time.Millisecond
	sustainedTimeout     = 50 * time.Millisecond
	sustainedBacklogTime = overloadWindow + burstTimeout
)

var errOverloaded = &pgerror.Error{Code: pgerrcode.InsufficientResources,
	Message: "the node is overloaded and refused to start the transaction", Hint: "Retry after a backoff."}

// Controller admits the transactions of one node. It is safe for concurrent use.
type Controller struct {
	// MeasureBusyTime returns the cumulative time without a spare processor. If it is nil, the quota never grows.
	// It must be set before Run.
	MeasureBusyTime func() time.Duration

	// isOverloaded is cleared only under mutex, when there are no waiters.
	isOverloaded atomic.Bool
	waiterAdded  chan struct{}

	mutex sync.Mutex
	queue fairQueue
	// quota is the number of admissions left in this pass. It is 0 while there are waiters.
	quota int
}

// NewController returns a controller that admits everything until Run detects an overload.
func NewController() *Controller { return &Controller{waiterAdded: make(chan struct{}, 1)} }

// Run probes once per window, and once per quota during an overload, until ctx ends. probe returns the
// time that a request now waits for a CPU, and takes that long.
func (c *Controller) Run(ctx context.Context, probe func() time.Duration) {
	hasQueue := func() bool { return probe() > targetQueueDelay && ctx.Err() == nil }
	for ctxtime.WaitForTick(ctx, overloadWindow) == nil {
		for start, slowCount := time.Now(), 1; hasQueue(); slowCount++ {
			if slowCount >= minSlowProbeCount && time.Since(start) >= overloadWindow {
				c.runOverload(ctx, hasQueue)
				break
			}
		}
	}
}

// runOverload returns once there is neither a queue nor a recent backlog.
func (c *Controller) runOverload(ctx context.Context, hasQueue func() bool) {
	c.isOverloaded.Store(true)
	sizer := newQuotaSizer(c.MeasureBusyTime)
	// backlogTime rises during the passes that leave waiters over, and falls only while there is no queue for a CPU.
	// Near saturation half of the passes leave no waiter over, but the node has no capacity to drain a burst.
	for backlogTime := overloadWindow; ; {
		start, timeout := time.Now(), burstTimeout
		if backlogTime >= sustainedBacklogTime {
			timeout = sustainedTimeout
		}
		hasBacklog, isBusy := c.startPass(sizer.getQuota(), timeout), hasQueue()
		sizer.recordPass(time.Since(start), hasBacklog)
		if hasBacklog {
			backlogTime = min(backlogTime+time.Since(start), 2*sustainedBacklogTime)
			continue
		}
		if (backlogTime == 0 && !isBusy || ctx.Err() != nil) && c.tryEndOverload() {
			return
		}
		select {
		case <-c.waiterAdded:
		case <-ctx.Done():
		case <-time.After(overloadWindow):
		}
		if !isBusy {
			backlogTime = max(backlogTime-time.Since(start), 0)
		}
	}
}

// startPass renews the quota, admits waiters with it, and refuses some that have waited for timeout.
func (c *Controller) startPass(quota int, timeout time.Duration) (hasBacklog bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	for c.quota = quota; c.quota > 0 && c.queue.count > 0; c.quota-- {
		c.queue.popNext(now.Add(-timeout / 2)).decide(nil)
	}
	hasBacklog = c.queue.count > 0
	for range quota * refusalsPerAdmission {
		expired := c.queue.popExpired(now.Add(-timeout))
		if expired == nil {
			break
		}
		expired.decide(errOverloaded)
	}
	return hasBacklog
}

func (c *Controller) tryEndOverload() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isOverloaded.Store(c.queue.count > 0)
	return c.queue.count == 0
}

// Wait returns nil once a transaction of class may start, or 53000, or the cause of the end of ctx.
func (c *Controller) Wait(ctx context.Context, class Class) error {
	if !c.isOverloaded.Load() {
		return nil
	}
	w := c.addWaiter(class)
	if w == nil {
		return nil
	}
	if !w.decided.WaitOrCancel(ctx, nil, eventloop.NoTimeout) {
		return context.Cause(ctx)
	}
	return w.refusal
}

// addWaiter returns nil if the transaction may start at once.
func (c *Controller) addWaiter(class Class) *waiter {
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
	return c.queue.push(class, time.Now())
}

// CountWaiters returns the number of transactions that wait for admission.
func (c *Controller) CountWaiters() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queue.count
}

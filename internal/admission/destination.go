package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/clusterid"
)

// DestinationID names a group's leader, whichever node that is, or else the other replicas of a node.
type DestinationID struct {
	Group clusterid.GroupID
	Node  clusterid.NodeID
	// SkipsLocks selects the transactions that scan Group with SKIP LOCKED.
	SkipsLocks bool
}

// Each scan with SKIP LOCKED passes the rows of all running ones. Those that start before a queue is detected would take
// seconds to drain, so their window never exceeds maxSkippingCallCount.
const maxSkippingCallCount = 48

// Destination bounds the calls that a gateway has under way at one DestinationID, by delaying the transactions that
// have not been admitted for it. It is safe for concurrent use.
type Destination struct {
	// maxLimit, unless 0, applies whatever the window.
	maxLimit int
	// isLimited is set under mutex while window has a limit.
	isLimited, hasStandingQueue atomic.Bool
	// node is the clusterid.NodeID that has received the latest call.
	node atomic.Uint32

	mutex sync.Mutex
	// callCount includes the pending reservations, and excludes the calls that lockCalls has expired.
	callCount int
	lockCalls lockCallTracker
	// reservations are in order of their start. Some have ended.
	reservations []*reservation
	window       window
	queue        fairQueue
	backlog      backlogTracker
	// admissionCount counts the admitted waiters since the last tick.
	admissionCount int
}

// maxReservationTime keeps clients that idle before their call from filling a window.
const maxReservationTime = 500 * time.Millisecond

// reservation counts as a call from an admission until the transaction sends its call. Otherwise a window would admit
// without limit for that long. The mutex of its Destination guards it.
type reservation struct {
	// startedAt is zero unless the reservation is pending.
	startedAt time.Time
}

func (d *Destination) reserveLocked(r *reservation) {
	r.startedAt, d.reservations = time.Now(), append(d.reservations, r)
	d.callCount++
}

// endReservationLocked does nothing if r is nil or has ended.
func (d *Destination) endReservationLocked(r *reservation) {
	if r != nil && !r.startedAt.IsZero() {
		d.window.recordReservation(time.Since(r.startedAt))
		r.startedAt = time.Time{}
		d.callCount--
	}
}

func (d *Destination) expireReservationsLocked() {
	for len(d.reservations) > 0 && time.Since(d.reservations[0].startedAt) >= maxReservationTime {
		d.endReservationLocked(d.reservations[0])
		d.reservations[0], d.reservations = nil, d.reservations[1:]
	}
}

// cancelReservation passes the part of the window on that r, which may have ended, has.
func (d *Destination) cancelReservation(r *reservation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.endReservationLocked(r)
	d.admitWaitersLocked()
}

// BeginCall counts a call that has been sent to node. EndCall must follow.
func (d *Destination) BeginCall(node clusterid.NodeID) { d.beginReservedCall(node, nil) }

func (d *Destination) beginReservedCall(node clusterid.NodeID, r *reservation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.endReservationLocked(r)
	d.node.Store(uint32(node))
	d.callCount++
}

// getLimitLocked returns 0 if there is no limit. There are no waiters then.
func (d *Destination) getLimitLocked() int {
	if d.window.limit == 0 || d.maxLimit == 0 {
		return d.window.limit + d.maxLimit
	}
	return min(d.window.limit, d.maxLimit)
}

func (d *Destination) getNode() clusterid.NodeID { return clusterid.NodeID(d.node.Load()) }

// EndCall passes the call's part of the window on.
func (d *Destination) EndCall(result CallResult) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.lockCalls.removeCall(result.LockGeneration) {
		result.Duration = min(result.Duration, d.lockCalls.lifetime)
	} else {
		d.callCount--
	}
	d.window.recordCall(result)
	d.admitWaitersLocked()
}

func (d *Destination) admitWaitersLocked() {
	if d.queue.count > 0 {
		d.admissionCount += d.queue.admitWaiters(d.getLimitLocked()-d.callCount, d.backlog.isSustained, d.reserveLocked)
	}
}

func (d *Destination) recordProbe(queueDelay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.window.fastest.addSample(queueDelay)
}

// runTick updates the window, and refuses waiters. It returns the node to probe, or 0 if there are too few calls for a queue.
func (d *Destination) runTick(load localLoad) (probed clusterid.NodeID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.expireReservationsLocked()
	d.window.endTick(load, d.callCount, d.queue.count > 0 && d.window.limit == d.getLimitLocked())
	d.callCount -= d.lockCalls.maybeRotate(&d.window)
	d.isLimited.Store(d.window.limit > 0)
	d.hasStandingQueue.Store(d.window.limit > 0 && d.window.hasStandingQueue())
	if d.window.limit == 0 && d.queue.count == 0 {
		d.backlog = backlogTracker{}
		if d.callCount < minCallLimit {
			return 0
		}
		return d.getNode()
	}
	d.admitWaitersLocked()
	d.backlog.recordPass(&d.queue, d.window.hasStandingQueue())
	d.queue.refuseWaiters(d.admissionCount*refusalsPerAdmission, d.backlog.isSustained || load.isSustained, load.queueDelay > targetQueueDelay, errDestinationOverloaded)
	d.admissionCount = 0
	return d.getNode()
}

// wait is like Controller.Wait, for a request for key, which may be nil. It returns the transaction's reservation.
func (d *Destination) wait(ctx context.Context, ticket *Ticket, key []byte) (*reservation, error) {
	d.mutex.Lock()
	if limit := d.getLimitLocked(); limit == 0 || d.queue.count == 0 && d.callCount < limit {
		defer d.mutex.Unlock()
		reserved := new(reservation)
		d.reserveLocked(reserved)
		return reserved, nil
	}
	w := d.queue.push(ticket.Class, time.Now().Add(-ticket.totalWait), key)
	d.mutex.Unlock()
	err := ticket.waitForDecision(ctx, w)
	if err != nil {
		ticket.CancelReservations()
		if ctx.Err() != nil {
			d.cancelWaiter(w)
		}
	}
	return &w.reservation, err
}

// cancelWaiter keeps w, whose statement has ended, from having a part of the window for maxReservationTime.
func (d *Destination) cancelWaiter(w *waiter) {
	d.mutex.Lock()
	d.queue.remove(w)
	d.mutex.Unlock()
	d.cancelReservation(&w.reservation)
}

func (t *Ticket) waitForDecision(ctx context.Context, w *waiter) error {
	if !w.decided.WaitOrCancel(ctx, nil, eventloop.NoTimeout) {
		return context.Cause(ctx)
	}
	t.totalWait = time.Since(w.arrival)
	return w.refusal
}

func (d *Destination) countWaiters() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.queue.count
}

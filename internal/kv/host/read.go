package host

import (
	"time"

	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// Nearly all reads are answered in their first try, and their operations are then reused. One that
// waits is left to the garbage collector, so that no other goroutine ever holds a recycled one.

// maxAwaitedLag is how far, beyond the clock bound, a horizon may be behind a read that waits
// for it. A replica that is further behind is not about to catch up.
const maxAwaitedLag = 3 * time.Second

const maxInlineRetries = 16

func (r *Replica) serveRead(request *protocol.ReadRequest, responder protocol.Responder) {
	read := r.state.NewRead(request, responder)
	isAnswered := r.runRead(read)
	if isAnswered {
		read.Release()
	}
}

// runRetries retries the reads that waited for an intent. A few take less time than waking a thread for them.
func (h *Host) runRetries(retries []func()) {
	if len(retries) > maxInlineRetries {
		startRetries(h.Transport.GetScheduler(), retries)
		return
	}
	for _, retry := range retries {
		retry()
	}
}

// retryRead is replica.Config.RetryRead. It keeps storage reads and large scans out of the apply loop.
func (r *Replica) retryRead(read *replica.Read) {
	switch {
	case protocol.IsLargeScan(read.Request):
		r.host.scans.startScan(read.Request, func() { r.runRead(read) })
	case read.IsFetched():
		r.runRead(read)
	default:
		r.host.Transport.GetScheduler().StartUrgentTask(func() { r.runRead(read) })
	}
}

// runRead makes one try of read, and reports whether it has responded without ever waiting.
func (r *Replica) runRead(read *replica.Read) (isAnswered bool) {
	read.Fetch()
	if read.Request.TakesLocks() {
		return r.runOperation(read)
	}
	r.mutex.RLock()
	// Every statement reads global rows, and those reads need no clock.
	var now replica.Instant
	if r.regional != nil {
		now = r.readTimeLocked()
	}
	var result replica.ReadResult
	if r.regional != nil && r.state.Leader == nil && read.Request.SuitsFollower() {
		result = r.readAtFollowerLocked(read, now)
	} else {
		result = r.machine.ReadSnapshot(read, now)
	}
	isAnswered = result.State == replica.Answered && !read.HasWaited()
	switch result.State {
	case replica.AwaitsClosed:
		r.getLog().NoteRead()
		result.Response = r.waitForHorizonLocked(read, &r.closed, result.Awaited)
	case replica.AwaitsGlobalDecided:
		result.Response = r.waitForHorizonLocked(read, &r.host.globalDecided, result.Awaited)
	}
	r.mutex.RUnlock()
	if result.StorageError != nil {
		r.host.OnStorageError(result.StorageError)
	}
	if result.Response != nil {
		r.respond(read.Responder, result.Response)
	}
	return isAnswered
}

// waitForHorizonLocked schedules another try of read and returns nil, or returns a refusal. The mutex
// keeps unload from resetting the horizon in between.
func (r *Replica) waitForHorizonLocked(read *replica.Read, awaited *horizon, target hlc.Timestamp) *protocol.Response {
	isNear := target.Sub(awaited.Get()) < maxAwaitedLag+2*r.host.Clock.MaxOffset()
	if isNear && read.Request.OldestTimestamp == 0 {
		read.BeginWait(protocol.LagWait)
		isWaiting := awaited.wait(target, func() {
			if protocol.IsLargeScan(read.Request) {
				r.retryRead(read)
			} else {
				r.runRead(read)
			}
		})
		if isWaiting {
			return nil
		}
	}
	return &protocol.Response{Status: protocol.NotReady}
}

// evaluatePredicate lets a row match if Config.EvaluatePredicate panics. That changes no state, but runs within steps.
func (h *Host) evaluatePredicate(predicate kv.Predicate, key []byte, rows kv.RowRange) (mayMatch bool) {
	var err error
	defer invariant.RecoverPanic(h.Logger, "a predicate", &err)
	mayMatch = true
	return h.EvaluatePredicate.MayMatch(predicate, key, rows)
}

package host

import (
	"sync"

	"regionsql/internal/kv/protocol"
)

// holdQueue makes the holds that other regions request take a busy replica's mutex one at a time. The mutex is not fair.
// With a contender for each gateway, they would starve its readers and the steps that apply logs and release holds.
type holdQueue struct {
	mutex   sync.Mutex
	pending []queuedHold
	// isRunning is set while a goroutine is in runQueuedHolds.
	isRunning bool
}

type queuedHold struct {
	request   *protocol.EscrowRequest
	responder protocol.Responder
}

// maybeQueueHold reports whether request is a logged hold that would have to wait, and which it has queued instead.
// The windows of the gateways bound the queue.
func (r *Replica) maybeQueueHold(request protocol.Request, responder protocol.Responder) bool {
	hold, isHold := request.(*protocol.EscrowRequest)
	if !isHold || hold.Attempt == 0 || r.regional == nil {
		return false
	}
	q := &r.holds
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isRunning {
		if !r.mutex.HasWriter() {
			return false
		}
		q.isRunning = true
		go r.runQueuedHolds()
	}
	q.pending = append(q.pending, queuedHold{hold, responder})
	return true
}

func (r *Replica) runQueuedHolds() {
	for batch := r.holds.takePending(nil); len(batch) > 0; batch = r.holds.takePending(batch) {
		for _, queued := range batch {
			r.runAndRelease(r.regional.NewEscrow(queued.request, queued.responder))
		}
	}
}

// takePending exchanges the pending holds for the memory of finished. If there are none, the caller must return.
func (q *holdQueue) takePending(finished []queuedHold) (batch []queuedHold) {
	clear(finished)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch, q.pending = q.pending, finished[:0]
	q.isRunning = len(batch) > 0
	return batch
}

package txn

import (
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// dependentAttemptWindow is how long after the statement's reply a direct commit can use a dependent attempt.
// It also ends a cycle of a lock wait and a reader's wait for that attempt, which no lock graph shows (S14).
const dependentAttemptWindow = 100 * time.Millisecond

// assignEscrowAttempt makes request, which goes to another region, also log its write if that can
// spare the commit a round trip.
func (t *transaction) assignEscrowAttempt(request *protocol.EscrowRequest) {
	if !t.options.CommitsDirectly {
		// A request with a lost reply may be logged too. No commit record will name its attempt.
		request.Attempt = t.attempts.StartGlobalAttempt()
		return
	}
	t.abortDependentAttempt()
	coordinator := t.pickCoordinator()
	if coordinator == 0 || request.Group == 0 {
		return
	}
	host := t.gateway.host
	roundTrip := host.Transport.RoundTrip(t.gateway.router.FindLeader(request.Group))
	request.Coordinator = coordinator
	request.ValidThrough = host.Clock.Now().Add(roundTrip + dependentAttemptWindow)
	request.Attempt = t.attempts.StartDependentAttempt(request.Group, coordinator, request.ValidThrough)
}

// pickCoordinator returns a group of this region that the transaction has used, or zero if there is
// none or if it has used another region.
func (t *transaction) pickCoordinator() kv.GroupID {
	var localKey []byte
	for key := range t.listUsedKeys {
		home := kv.GetPartition(key).Home
		if t.isRemote(home) {
			return 0
		}
		if home != kv.GlobalHome {
			localKey = key
		}
	}
	if localKey == nil {
		return 0
	}
	return t.gateway.router.RouteKey(localKey)
}

// listUsedKeys iterates over the first key of each read, and over the keys of the writes in memory.
func (t *transaction) listUsedKeys(yield func([]byte) bool) {
	for i := range t.reads {
		if !yield(t.reads[i].Span.Start) {
			return
		}
	}
	for i := range t.writes.entries {
		if !yield(t.writes.entries[i].Key) {
			return
		}
	}
}

// abortDependentAttempt aborts the dependent attempt, if there is one, and keeps its hold.
func (t *transaction) abortDependentAttempt() {
	if t.attempts.HasDependentAttempt() {
		t.sendNotice(t.attempts.AbortForRetry())
	}
}

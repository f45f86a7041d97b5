package regional

import (
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// A query waits for a logged prepare because its gateway may have acknowledged it. A leader can ask the gateway to
// report the commit first, which costs that commit a round trip. Queries then skip the prepare (S27).

// queriedRowRetention is how long a row's prepares ask for reports after a query has met an intent on it.
const queriedRowRetention = 100 * time.Millisecond

// maybeRequestOutcome asks for the report if queries are likely to meet proposed.
func (m *Machine) maybeRequestOutcome(proposed *attempt) {
	// A contended transaction would keep other writers waiting for the round trip.
	if proposed.Mode != protocol.Parallel || len(proposed.Participants) == 1 || proposed.LockOptions.IsContended {
		return
	}
	if proposed.intent.HasQueriedRow(proposed.timestamp.Add(-queriedRowRetention)) {
		proposed.intent.IsOutcomeReported, proposed.response.NeedsOutcome = true, true
	}
}

// awaitsOutcomeReport reports whether a query that begins at now may skip pending. Only the reply to the prepare may
// then tell that it is logged, since no other carries the request for the report.
func (m *Machine) awaitsOutcomeReport(pending *attempt, now hlc.Timestamp) bool {
	return pending.intent.IsOutcomeReported && !pending.isDecided() && !m.isSettled(pending.timestamp, now)
}

package regional

import (
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// maxAbortQueryCount bounds a replica's running queries with an AbortRecord. An overloaded leader hears late of the
// outcomes of all its global attempts, and a query for each would keep it overloaded. The others are found again later.
const maxAbortQueryCount = 1024

// OutcomeQuery asks the host to find the outcome of an attempt whose gateway has not reported it, and
// then to call FinishQuery.
type OutcomeQuery struct {
	// AbortRecord is set for a global attempt. If the commit came first, its record arrives through the global log.
	AbortRecord *protocol.AbortRecordRequest
	// Otherwise Request goes to each of Groups.
	Request protocol.QueryRequest
	Groups  []clusterid.GroupID

	attempt *attempt
	// isEviction is set if an abort also releases the transaction's locks.
	isEviction bool
}

// QueryOverdue returns the leader's queries for the attempts that have been undecided for too long.
func (m *Machine) QueryOverdue(now hlc.Timestamp) (queries []OutcomeQuery) {
	for pending := range m.listAttempts {
		if pending.isOverdue(now) {
			queries = m.appendQuery(queries, OutcomeQuery{attempt: pending})
		}
	}
	return queries
}

func (a *attempt) isOverdue(now hlc.Timestamp) bool {
	if a.Mode.IsDecidedByParticipants() {
		return now.Sub(a.ValidThrough) > protocol.OutcomeNoticeTimeout
	}
	return a.Mode == protocol.Global && now.Sub(a.timestamp) > protocol.MaxGlobalAttemptAge
}

// QueryEvicted returns the leader's queries that abort the global attempts of txn, if they can still be.
// With releasesLocks, an abort also releases all locks of txn.
func (m *Machine) QueryEvicted(txn protocol.TxnID, releasesLocks bool) (queries []OutcomeQuery) {
	for _, pending := range m.attempts[txn] {
		if pending.Mode == protocol.Global {
			queries = m.appendQuery(queries, OutcomeQuery{attempt: pending, isEviction: releasesLocks})
		}
	}
	return queries
}

// appendQuery completes query and appends it, unless its attempt needs none.
func (m *Machine) appendQuery(queries []OutcomeQuery, query OutcomeQuery) []OutcomeQuery {
	pending := query.attempt.retain()
	if pending.Mode == protocol.Global && !pending.isDecided() {
		// An abandoned request may have arrived after its transaction's commit record.
		m.lookUpCommitRecord(pending)
	}
	if !pending.isLogged || pending.state != undecided {
		return queries
	}
	if pending.Mode == protocol.Global {
		if m.abortQueryCount == maxAbortQueryCount {
			return queries
		}
		m.abortQueryCount++
	}
	pending.state = querying
	return append(queries, pending.completeQuery(query))
}

// completeQuery returns query with the requests that find the outcome of a.
func (a *attempt) completeQuery(query OutcomeQuery) OutcomeQuery {
	if a.Mode == protocol.Global {
		query.AbortRecord = &protocol.AbortRecordRequest{Txn: a.Txn, Through: a.timestamp}
		return query
	}
	query.Groups = a.Participants
	query.Request = protocol.QueryRequest{
		Txn: a.Txn, Attempt: a.Attempt, SentAt: a.Txn.Start, ValidThrough: a.ValidThrough,
		// A coordinator that has prepared may still abort, because of participants that a dependent attempt
		// does not list.
		NeedsOutcome: a.Mode == protocol.Dependent,
	}
	return query
}

// FinishQuery takes the result of query. If isKnown is set, commitTimestamp is the outcome.
func (m *Machine) FinishQuery(query OutcomeQuery, commitTimestamp hlc.Timestamp, isKnown bool, now replica.Instant) {
	if query.AbortRecord != nil {
		m.abortQueryCount--
	}
	pending := query.attempt
	if pending.state != querying {
		return
	}
	pending.state = undecided
	// Under the lease an unresolved attempt proves that the watermark has not passed it. So no participant
	// has dropped its outcome, and one that knew nothing of the attempt had not prepared it.
	if !isKnown || !now.HasLease {
		return
	}
	if !m.isSettled(commitTimestamp, now.Timestamp) {
		// Only the gateway knows whether the commit's dependencies have ended (S17).
		m.commitAndKeepLocks(pending, commitTimestamp)
		return
	}
	m.resolve(pending, commitTimestamp)
	if commitTimestamp != 0 || query.isEviction {
		m.MaybeReleaseLocks(pending.Txn, now.Timestamp)
	}
}

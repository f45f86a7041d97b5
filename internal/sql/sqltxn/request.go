package sqltxn

import (
	"sync/atomic"
	"time"

	"regionsql/internal/admission"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
)

// Request describes one statement of the client, or the commit at its Sync, over all attempts. During a replay, the
// earlier statements of the transaction run under the Request that failed, each with its own History.
type Request struct {
	// IsSingleStatement is set if an implicit transaction both begins and commits with the statement.
	IsSingleStatement bool
	// IsExtended is set for a message of the extended protocol, whose implicit transaction is not a block.
	IsExtended bool
	// IsLocal forbids forwarding, and IsIrreversible a further attempt.
	IsLocal, IsIrreversible bool
	// ForbidsSpeculation is set once the statement has failed while it assumed keys to be free.
	ForbidsSpeculation bool
	// HasEndedTransaction is set once a procedure has committed or rolled back, and HasCommittedPart once it has committed.
	HasEndedTransaction, HasCommittedPart bool
	// Receipt is set for a statement that another gateway has forwarded.
	Receipt *kv.Receipt
	// SettledTimestamp, unless zero, is the result of the statement's last pg_current_wal_lsn().
	SettledTimestamp hlc.Timestamp
	History
}

// History is what the statements with one fingerprint share. Both fields are nil for a request without a statement.
type History struct {
	// Profile has the locks that the statements have learned.
	Profile *kv.StatementProfile
	// GlobalCommits counts the global commits of the transactions in which they have written.
	GlobalCommits *atomic.Int64
}

// Work is what one Request did.
type Work struct {
	RetryCount, RoundTripCount int64
	LockWait                   time.Duration
	// hasSpeculated is kv.Stats.HasSpeculated over the request's statements, which include the checks of its commit.
	hasSpeculated bool
}

// Waits span the attempts of a Request, also those that are forwarded. Unavailable includes the Parse before it.
type Waits struct {
	Unavailable kv.UnavailableTime
	Interrupted kv.InterruptedWait
}

// BeginRequest precedes the first attempt of request. The transaction has started.
func (t *Transaction) BeginRequest(request Request) {
	// The retries between two requests count for the later one.
	t.Request, t.Work = request, Work{RetryCount: t.Work.RetryCount}
	if t.Sequences.hasCalls() && (!t.HasSnapshot() || !t.client.CanReplay()) {
		t.Sequences.forgetCalls()
	}
	if !t.HasSnapshot() {
		t.TakeSavepoint(&t.retries.transactionStart)
	}
}

// EndRequest follows EndAttempts, and returns what the request did.
func (t *Transaction) EndRequest() Work {
	t.collectStats()
	work := t.Work
	if work.RetryCount > 0 {
		t.node.Retries.Add(float64(work.RetryCount))
	}
	t.Request, t.Work, t.Waits, t.Admission = Request{}, Work{}, Waits{}, admission.Ticket{}
	return work
}

// DisableForwarding keeps the running statement at its gateway, where it has had an effect on the session.
func (t *Transaction) DisableForwarding() {
	t.Request.IsLocal, t.execution.MayForward = true, false
	if t.HasSnapshot() {
		t.execution.Txn.DisableForwarding()
	}
}

func (t *Transaction) collectStats() {
	if !t.HasSnapshot() {
		return
	}
	stats, counted := t.execution.Txn.Stats(), &t.countedStats
	t.Work.RoundTripCount += int64(stats.CrossRegionRoundTrips - counted.CrossRegionRoundTrips)
	t.Work.LockWait += stats.LockWait - counted.LockWait
	t.Work.hasSpeculated = t.Work.hasSpeculated || stats.HasSpeculated
	*counted = stats
}

// writerSet holds History.GlobalCommits of the first distinct writing statements of a transaction.
type writerSet [8]*atomic.Int64

func (w *writerSet) add(counter *atomic.Int64) {
	for i, writer := range w {
		if writer == nil || writer == counter {
			w[i] = counter
			return
		}
	}
}

// recordCommit counts no local commit, which would make all cores write the same counters.
func (w *writerSet) recordCommit(kind kv.CommitKind) {
	for i := 0; kind == kv.GlobalCommit && i < len(w) && w[i] != nil; i++ {
		w[i].Add(1)
	}
}

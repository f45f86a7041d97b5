package regional

import (
	"slices"
	"sort"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

const outcomePageSize = 512

// outcome records that a local transaction committed.
type outcome struct {
	outcomeHeader
	participants []clusterid.GroupID
}

type outcomeHeader struct {
	txn     protocol.TxnID
	attempt protocol.AttemptNumber
	// participantCount is set only in an outcomePage.
	participantCount uint32
	commitTimestamp  hlc.Timestamp
	// loggedAfter is outcomeLog.lastPrepare at the time of the append.
	loggedAfter hlc.Timestamp
}

func (o *outcome) Code(c *codec.Codec) {
	o.txn.Code(c)
	codec.Uint(c, &o.attempt)
	codec.Int(c, &o.commitTimestamp)
	codec.Slice(c, &o.participants, codec.Uint)
	codec.Int(c, &o.loggedAfter)
}

// isNeeded reports whether a participant may not have logged o yet (S14).
func (o *outcome) isNeeded(resolved replica.Watermarks) bool {
	return slices.ContainsFunc(o.participants, func(group clusterid.GroupID) bool {
		return resolved[group] < o.commitTimestamp
	})
}

// outcomePage holds outcomes without pointers, so that the garbage collector does not visit each.
type outcomePage struct {
	headers []outcomeHeader
	// participants holds the lists of all outcomes, in their order.
	participants []clusterid.GroupID
	// summary is set once the page is full. It has the highest commit timestamp and all participants, so it is
	// needed if any outcome is.
	summary *outcome
}

func (p *outcomePage) computeSummary() *outcome {
	summary := new(outcome)
	for _, header := range p.headers {
		summary.commitTimestamp = max(summary.commitTimestamp, header.commitTimestamp)
	}
	for _, group := range p.participants {
		if !slices.Contains(summary.participants, group) {
			summary.participants = append(summary.participants, group)
		}
	}
	return summary
}

// appendNeeded appends the outcomes that a participant may not have logged yet.
func (p *outcomePage) appendNeeded(needed []outcome, resolved replica.Watermarks) []outcome {
	if p.summary != nil && !p.summary.isNeeded(resolved) {
		return needed
	}
	for candidate := range p.listOutcomes {
		if candidate.isNeeded(resolved) {
			needed = append(needed, candidate)
		}
	}
	return needed
}

func (p *outcomePage) listOutcomes(yield func(outcome) bool) {
	rest := p.participants
	for _, header := range p.headers {
		if !yield(outcome{header, rest[:header.participantCount]}) {
			return
		}
		rest = rest[header.participantCount:]
	}
}

func (p *outcomePage) isNeeded(resolved replica.Watermarks) bool {
	for candidate := range p.listOutcomes {
		if candidate.isNeeded(resolved) {
			return true
		}
	}
	return false
}

// outcomeLog lists recent commits. Lookups happen only after a failure, so it has no index.
type outcomeLog struct {
	// pages is sorted by loggedAfter. Entries are immutable, as checkpoints share them. One slice
	// would stall the group for milliseconds each time that it grew.
	pages []outcomePage
	// lastPrepare is the timestamp of the latest applied prepare. These increase along the log.
	lastPrepare hlc.Timestamp
	// droppedThrough is at least the prepare timestamp of every commit that pages lacks.
	droppedThrough hlc.Timestamp
}

func (l *outcomeLog) add(committed *attempt) {
	header := outcomeHeader{
		txn: committed.Txn, attempt: committed.Attempt,
		commitTimestamp: committed.commitTimestamp, loggedAfter: l.lastPrepare,
	}
	l.appendOutcome(outcome{header, committed.listParticipants()})
}

func (l *outcomeLog) appendOutcome(added outcome) {
	if count := len(l.pages); count == 0 || len(l.pages[count-1].headers) >= outcomePageSize {
		l.pages = append(l.pages, outcomePage{
			headers:      make([]outcomeHeader, 0, outcomePageSize),
			participants: make([]clusterid.GroupID, 0, outcomePageSize),
		})
	}
	last := &l.pages[len(l.pages)-1]
	added.participantCount = uint32(len(added.participants))
	last.headers = append(last.headers, added.outcomeHeader)
	last.participants = append(last.participants, added.participants...)
	if len(last.headers) == outcomePageSize {
		last.summary = last.computeSummary()
	}
}

// findCommitTimestamp returns zero if the attempt of request is not listed.
func (l *outcomeLog) findCommitTimestamp(request *protocol.QueryRequest) hlc.Timestamp {
	first := sort.Search(len(l.pages), func(i int) bool { return l.pages[i].headers[0].loggedAfter >= request.SentAt })
	for _, page := range l.pages[max(first-1, 0):] {
		for _, header := range page.headers {
			if header.txn == request.Txn && header.attempt == request.Attempt {
				return header.commitTimestamp
			}
		}
	}
	return 0
}

func (l *outcomeLog) dropExpired(resolved replica.Watermarks, now hlc.Timestamp) {
	for len(l.pages) > 0 {
		page := &l.pages[0]
		newest := page.headers[len(page.headers)-1].loggedAfter
		if now.Sub(newest) <= protocol.OutcomeRetention || page.isNeeded(resolved) {
			return
		}
		l.droppedThrough = max(l.droppedThrough, newest)
		l.pages = slices.Delete(l.pages, 0, 1)
	}
}

// Query serves a protocol.QueryRequest. It only reads.
func (m *Machine) Query(request *protocol.QueryRequest, now replica.Instant) *protocol.Response {
	if !now.HasLease {
		return &protocol.Response{Status: protocol.NotLeader}
	}
	if commitTimestamp := m.outcomes.findCommitTimestamp(request); commitTimestamp != 0 {
		return &protocol.Response{Status: protocol.Committed, Timestamp: commitTimestamp}
	}
	if pending := m.findAttempt(request.Txn, request.Attempt); pending != nil {
		if m.awaitsOutcomeReport(pending, now.Timestamp) {
			return &protocol.Response{Status: protocol.NotReady}
		}
		return pending.answerQuery(request)
	}
	switch {
	case now.Timestamp <= request.ValidThrough:
		// The prepare may still arrive.
		return &protocol.Response{Status: protocol.NotReady}
	case request.SentAt <= m.outcomes.droppedThrough:
		return &protocol.Response{Status: protocol.TooOld}
	}
	return &protocol.Response{Status: protocol.Aborted}
}

func (a *attempt) answerQuery(request *protocol.QueryRequest) *protocol.Response {
	switch {
	case !a.isLogged:
		return &protocol.Response{Status: protocol.NotReady}
	case a.isDecided() && a.commitTimestamp == 0:
		return &protocol.Response{Status: protocol.Aborted}
	case a.isDecided():
		return &protocol.Response{Status: protocol.Committed, Timestamp: a.commitTimestamp}
	case request.NeedsOutcome:
		return &protocol.Response{Status: protocol.NotReady}
	}
	return &protocol.Response{Timestamp: a.timestamp}
}

package regional

import (
	"slices"
	"sort"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

const outcomePageSize = 128

// outcome records that a local transaction committed.
type outcome struct {
	txn             protocol.TxnID
	attempt         protocol.AttemptNumber
	commitTimestamp hlc.Timestamp
	participants    []kv.GroupID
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
	return slices.ContainsFunc(o.participants, func(group kv.GroupID) bool {
		return resolved[group] < o.commitTimestamp
	})
}

// outcomeLog lists recent commits. Lookups happen only after a failure, so it has no index.
type outcomeLog struct {
	// pages is sorted by loggedAfter. Entries are immutable, as checkpoints share them. One slice
	// would stall the group for milliseconds each time that it grew.
	pages [][]outcome
	// lastPrepare is the timestamp of the latest applied prepare. These increase along the log.
	lastPrepare hlc.Timestamp
	// droppedThrough is at least the prepare timestamp of every commit that pages lacks.
	droppedThrough hlc.Timestamp
}

func (l *outcomeLog) add(committed *attempt) {
	if count := len(l.pages); count == 0 || len(l.pages[count-1]) >= outcomePageSize {
		l.pages = append(l.pages, make([]outcome, 0, outcomePageSize))
	}
	last := &l.pages[len(l.pages)-1]
	participants := committed.Participants
	if committed.Dependent != 0 {
		participants = append(slices.Clip(participants), committed.Dependent)
	}
	added := outcome{committed.Txn, committed.Attempt, committed.commitTimestamp, participants, l.lastPrepare}
	*last = append(*last, added)
}

func (l *outcomeLog) find(request *protocol.QueryRequest) *outcome {
	first := sort.Search(len(l.pages), func(i int) bool { return l.pages[i][0].loggedAfter >= request.SentAt })
	for _, page := range l.pages[max(first-1, 0):] {
		for i := range page {
			if page[i].txn == request.Txn && page[i].attempt == request.Attempt {
				return &page[i]
			}
		}
	}
	return nil
}

func (l *outcomeLog) dropExpired(resolved replica.Watermarks, now hlc.Timestamp) {
	isNeeded := func(candidate outcome) bool { return candidate.isNeeded(resolved) }
	for len(l.pages) > 0 {
		page := l.pages[0]
		newest := page[len(page)-1].loggedAfter
		if now.Sub(newest) <= protocol.OutcomeRetention || slices.ContainsFunc(page, isNeeded) {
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
	if committed := m.outcomes.find(request); committed != nil {
		return &protocol.Response{Status: protocol.Committed, Timestamp: committed.commitTimestamp}
	}
	if pending := m.findAttempt(request.Txn, request.Attempt); pending != nil {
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

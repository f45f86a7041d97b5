package replica

import (
	"slices"
	"sort"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

const outcomePageSize = 128

// outcome records that a local transaction committed.
type outcome struct {
	txn             protocol.TxnID
	round           protocol.Round
	commitTimestamp hlc.Timestamp
	participants    []kv.GroupID
	// loggedAfter is outcomeLog.lastPrepare at the time of the append.
	loggedAfter hlc.Timestamp
}

func (o *outcome) Code(c *codec.Codec) {
	o.txn.Code(c)
	codec.Uint(c, &o.round)
	codec.Int(c, &o.commitTimestamp)
	codec.Slice(c, &o.participants, codec.Uint)
	codec.Int(c, &o.loggedAfter)
}

// needsOutcome reports whether a participant may not have logged o yet (S14).
func (w watermarks) needsOutcome(o outcome) bool {
	return slices.ContainsFunc(o.participants, func(group kv.GroupID) bool { return w[group] < o.commitTimestamp })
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

func (l *outcomeLog) add(committed *round) {
	if count := len(l.pages); count == 0 || len(l.pages[count-1]) >= outcomePageSize {
		l.pages = append(l.pages, make([]outcome, 0, outcomePageSize))
	}
	last := &l.pages[len(l.pages)-1]
	participants := committed.Participants
	if committed.Dependent != 0 {
		participants = append(slices.Clip(participants), committed.Dependent)
	}
	*last = append(*last, outcome{committed.Txn, committed.Round, committed.commitTimestamp, participants, l.lastPrepare})
}

func (l *outcomeLog) find(request *protocol.QueryRequest) *outcome {
	first := sort.Search(len(l.pages), func(i int) bool { return l.pages[i][0].loggedAfter >= request.SentAt })
	for _, page := range l.pages[max(first-1, 0):] {
		for i := range page {
			if page[i].txn == request.Txn && page[i].round == request.Round {
				return &page[i]
			}
		}
	}
	return nil
}

func (l *outcomeLog) dropExpired(now hlc.Timestamp, resolved watermarks) {
	for len(l.pages) > 0 {
		page := l.pages[0]
		newest := page[len(page)-1].loggedAfter
		if now.Sub(newest) <= protocol.OutcomeRetention || slices.ContainsFunc(page, resolved.needsOutcome) {
			return
		}
		l.droppedThrough, l.pages = max(l.droppedThrough, newest), slices.Delete(l.pages, 0, 1)
	}
}

func (r *Replica) query(request *protocol.QueryRequest) *protocol.Response {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	now := r.host.Clock.Now()
	if !r.hasLeaseLocked() {
		return r.newRefusal(protocol.NotLeader)
	}
	if committed := r.outcomes.find(request); committed != nil {
		return &protocol.Response{Status: protocol.Committed, Timestamp: committed.commitTimestamp}
	}
	switch pending := r.findRoundLocked(request.Txn, request.Round); {
	case pending == nil && now <= request.ValidThrough, pending != nil && pending.isProposed:
		return r.newRefusal(protocol.NotReady)
	case pending == nil && request.SentAt <= r.outcomes.droppedThrough:
		return r.newRefusal(protocol.TooOld)
	case pending == nil, pending.isDecided && pending.commitTimestamp == 0:
		return r.newRefusal(protocol.Aborted)
	case pending.isDecided:
		return &protocol.Response{Status: protocol.Committed, Timestamp: pending.commitTimestamp}
	case request.NeedsOutcome:
		return r.newRefusal(protocol.NotReady)
	default:
		return &protocol.Response{Timestamp: pending.timestamp}
	}
}

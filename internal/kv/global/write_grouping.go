package global

import (
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// A cross-region transaction reads global rows without locks, and fails if one changes before it commits.
// If several of its rows change often and at different times, its retry fails too. So the leader remembers
// the reads of such transactions, and starts the writes to those rows in groups, a retry's time apart:
//
//	writes arrive    a      b   c      d
//	writes start     a            b,c           d
//	a reader of a and b  fails, retries, commits
//
// This only delays a commit request, as the network might, so no safety rule depends on it.
// journal/price-changes.md has the alternatives.
const (
	// contestedRetention is how long a read of a failed transaction is remembered.
	contestedRetention                   = 10 * time.Second
	maxContestedKeys, maxContestedRanges = 1 << 14, 64
	// groupIntervalLeadTimes covers the lead time of a write, and the round trips of a failed attempt and its retry.
	groupIntervalLeadTimes = 4
	maxGroupInterval       = 1250 * time.Millisecond
)

// writeGrouping is part of the leadership.
type writeGrouping struct {
	// The Timestamp of a contested read is when its transaction failed.
	contestedKeys   map[string]protocol.Read
	contestedRanges []protocol.Read
	// groupStart is when the latest group starts or started.
	groupStart hlc.Timestamp
}

// recordFailure remembers the reads of request, whose read of changed has failed it.
func (g *writeGrouping) recordFailure(request *protocol.CommitRequest, changed kv.Span, now hlc.Timestamp) {
	// A writer's retry takes locks, and a schema change is rare.
	if len(request.Writes) > 0 || isInternalSpan(changed) {
		return
	}
	if g.contestedKeys == nil || len(g.contestedKeys) >= maxContestedKeys {
		// The hot keys return with the next failures.
		g.contestedKeys = map[string]protocol.Read{}
	}
	for _, read := range request.Reads {
		read.Timestamp = now
		switch {
		case isInternalSpan(read.Span):
		case !read.Span.IsPoint():
			read.Span = kv.Span{Start: slices.Clone(read.Span.Start), End: slices.Clone(read.Span.End)}
			retained := g.contestedRanges[max(0, len(g.contestedRanges)+1-maxContestedRanges):]
			g.contestedRanges = append(retained, read)
		case len(g.contestedKeys) < maxContestedKeys:
			columns := read.Columns | g.contestedKeys[string(read.Span.Start)].Columns
			g.contestedKeys[string(read.Span.Start)] = protocol.Read{Columns: columns, Timestamp: now}
		}
	}
}

func isInternalSpan(span kv.Span) bool { return kv.GetIndexID(span.Start).IsInternal() }

func (g *writeGrouping) isContested(write protocol.Write, now hlc.Timestamp) bool {
	conflicts := func(read protocol.Read) bool {
		return read.Columns&write.Changed != 0 && now.Sub(read.Timestamp) < contestedRetention
	}
	if conflicts(g.contestedKeys[string(write.Key)]) {
		return true
	}
	return slices.ContainsFunc(g.contestedRanges, func(read protocol.Read) bool {
		return conflicts(read) && read.Span.Contains(write.Key)
	})
}

// ScheduleCommit returns the delay after which to start request, which needs no preload.
func (m *Machine) ScheduleCommit(request *protocol.CommitRequest, leadTime time.Duration, now hlc.Timestamp) (
	delay time.Duration,
) {
	// A transaction with participants would hold their locks meanwhile.
	if m.leadership == nil || len(request.Participants) > 0 {
		return 0
	}
	g := &m.leadership.grouping
	if !slices.ContainsFunc(request.Writes, func(write protocol.Write) bool { return g.isContested(write, now) }) {
		return 0
	}
	interval := min(groupIntervalLeadTimes*leadTime+2*m.MaxOffset, maxGroupInterval)
	start := g.groupStart
	if start < now {
		start = max(start.Add(interval), now)
	}
	// Writers that queue for one row's lock would otherwise commit at the rate of the groups.
	deadline := request.Txn.Start.Add(interval + m.MaxOffset)
	if start > deadline {
		return max(deadline.Sub(now), 0)
	}
	g.groupStart = start
	return start.Sub(now)
}

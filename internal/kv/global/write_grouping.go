package global

import (
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// A cross-region transaction reads global rows without locks, and fails if one changes before it commits.
// If several of its rows change often and at different times, its retry fails too. So after a failure the leader
// remembers the reads of such transactions, and commits the writes to those rows in groups, a retry's time apart:
//
//	writes arrive    a      b   c      d
//	writes commit    a            b,c           d
//	a reader of a and b  fails, retries, commits
//
// A group is part of one log entry. This only delays a commit, so no safety rule depends on it.
// journal/design/price-changes.md has the alternatives.
const (
	// Reads are recorded for recordingDuration after a failure, and remembered for conflictingReadRetention.
	recordingDuration                        = time.Second
	conflictingReadRetention                 = 10 * time.Second
	maxConflictingKeys, maxConflictingRanges = 1 << 14, 64
	// groupIntervalLeadTimes covers the last round trip of a failed attempt, and its retry: a round trip, the
	// way to the leader, and the lead time. No round trip is much longer than the lead time.
	groupIntervalLeadTimes = 3.5
	// maxGroupedWriteAge bounds the time from a writer's start to the timestamp of its group. Writers that
	// queue for one row's lock would otherwise commit at the rate of the groups.
	maxGroupedWriteAge = 1800 * time.Millisecond
)

// writeGrouping is part of the leadership.
type writeGrouping struct {
	// The Timestamp of a conflicting read is when it was recorded.
	conflictingKeys   map[string]protocol.Read
	conflictingRanges []protocol.Read
	lastFailureAt     hlc.Timestamp
	// lastChange is the timestamp of the latest group, or of a later write that has failed a transaction.
	lastChange hlc.Timestamp
}

// recordFailure notes that a write to changed, at changedAt, has failed request.
func (g *writeGrouping) recordFailure(request *protocol.CommitRequest, changed kvkey.Span, changedAt, now hlc.Timestamp) {
	// A writer's retry takes locks, and a schema change is rare.
	if len(request.Writes) > 0 || isInternalSpan(changed) {
		return
	}
	g.lastFailureAt = now
	g.lastChange = max(g.lastChange, changedAt)
	g.maybeRecordReads(request, now)
}

// maybeRecordReads includes the transactions that commit. Otherwise each hot row would first change outside a group.
func (g *writeGrouping) maybeRecordReads(request *protocol.CommitRequest, now hlc.Timestamp) {
	if len(request.Writes) > 0 || now.Sub(g.lastFailureAt) > recordingDuration {
		return
	}
	if g.conflictingKeys == nil || len(g.conflictingKeys) >= maxConflictingKeys {
		// The hot keys return with the next failures.
		g.conflictingKeys = map[string]protocol.Read{}
	}
	for _, read := range request.Reads {
		read.Timestamp = now
		switch {
		case isInternalSpan(read.Span):
		case !read.Span.IsPoint():
			read.Span = kvkey.Span{Start: slices.Clone(read.Span.Start), End: slices.Clone(read.Span.End)}
			retained := g.conflictingRanges[max(0, len(g.conflictingRanges)+1-maxConflictingRanges):]
			g.conflictingRanges = append(retained, read)
		case len(g.conflictingKeys) < maxConflictingKeys:
			columns := read.Columns | g.conflictingKeys[string(read.Span.Start)].Columns
			g.conflictingKeys[string(read.Span.Start)] = protocol.Read{Columns: columns, Timestamp: now}
		}
	}
}

func isInternalSpan(span kvkey.Span) bool { return kvkey.GetIndexID(span.Start).IsInternal() }

func (g *writeGrouping) conflictsWithRecentRead(write protocol.Write, now hlc.Timestamp) bool {
	conflicts := func(read protocol.Read) bool {
		return read.Columns&write.Changed != 0 && now.Sub(read.Timestamp) < conflictingReadRetention
	}
	if conflicts(g.conflictingKeys[string(write.Key)]) {
		return true
	}
	return slices.ContainsFunc(g.conflictingRanges, func(read protocol.Read) bool {
		return conflicts(read) && read.Span.Contains(write.Key)
	})
}

// isMember reports whether request waits for a group.
func (g *writeGrouping) isMember(request *protocol.CommitRequest, now hlc.Timestamp) bool {
	// A transaction with participants would hold their locks meanwhile, and large commits are paced instead.
	if len(request.Participants) > 0 || len(request.Writes) >= minLargeCommitWrites {
		return false
	}
	return slices.ContainsFunc(request.Writes, func(write protocol.Write) bool { return g.conflictsWithRecentRead(write, now) })
}

// isGroupDue reports whether a group, whose oldest transaction began at oldestStart, may commit at timestamp.
func (m *Machine) isGroupDue(timestamp hlc.Timestamp, leadTime time.Duration, oldestStart hlc.Timestamp) bool {
	interval := time.Duration(groupIntervalLeadTimes*float64(leadTime)) + 2*m.MaxOffset
	return timestamp >= min(m.leadership.grouping.lastChange.Add(interval), oldestStart.Add(maxGroupedWriteAge))
}

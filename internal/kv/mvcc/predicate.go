package mvcc

import (
	"bytes"
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
)

// maxMatchedVersions bounds the time for which one search holds the mutex. Any further version counts as a match.
const maxMatchedVersions = 8192

// versionMatcher evaluates a predicate on the versions of one row at a time (S30). After an error every version matches.
type versionMatcher struct {
	table          *Table
	predicate      kv.Predicate
	key            []byte
	fetched        Fetched
	err            error
	evaluatedCount int
}

func (m *versionMatcher) loadRow(key []byte) {
	if m.key = key; !m.matchesAll() {
		m.err = m.table.Fetch(&m.fetched, [][]byte{key}, nil, hlc.MaxTimestamp)
	}
}

func (m *versionMatcher) matchesAll() bool {
	return m.err != nil || m.evaluatedCount >= maxMatchedVersions
}

// getVersion returns the row at timestamp. Below the threshold it may return a later version.
func (m *versionMatcher) getVersion(timestamp hlc.Timestamp) kvrow.Row {
	if m.matchesAll() {
		return nil
	}
	probe := Probe{Timestamp: timestamp}
	row := m.table.Get(m.key, &m.fetched, 0, &probe)
	m.err = probe.Err
	return row
}

func (m *versionMatcher) mayMatch(rows kv.RowRange) bool {
	m.evaluatedCount++
	return m.matchesAll() || m.table.EvaluatePredicate.MayMatch(m.predicate, m.key, rows)
}

// findMatchingChange returns the timestamp of the oldest change of columns above after, before or after which the row
// may match under pending. It returns hlc.MaxTimestamp if there is none. A version from a move stands for any number of
// changes at the source, whose values are unknown here, so it always matches.
func (m *versionMatcher) findMatchingChange(row *history, columns kvrow.ColumnSet, after hlc.Timestamp,
	pending kv.RowRange) hlc.Timestamp {
	findIn := func(versions versionList, rows kv.RowRange) hlc.Timestamp {
		for _, v := range versions[versions.countThrough(after):] {
			if v.changed&columns == 0 {
				continue
			}
			if v.isMoved || m.mayMatch(rows.WithRow(m.getVersion(v.timestamp-1))) || m.mayMatch(rows.WithRow(m.getVersion(v.timestamp))) {
				return v.timestamp
			}
		}
		return hlc.MaxTimestamp
	}
	lists := row.listVersions(columns)
	if lists[1] != nil {
		// A hot row has thousands of deltas, and most predicates reject it whatever its counters are.
		anyCounters := pending
		anyCounters.Unknown |= row.deltas.columns
		if !m.mayMatch(anyCounters.WithRow(m.getVersion(after))) && findIn(lists[0], anyCounters) == hlc.MaxTimestamp {
			return hlc.MaxTimestamp
		}
	}
	return min(findIn(lists[0], pending), findIn(lists[1], pending))
}

// mayMatchSince reports whether the row may match at or after since, under any outcome of pending and replacements.
func (m *versionMatcher) mayMatchSince(since hlc.Timestamp, pending kv.RowRange, replacements []protocol.Write) bool {
	row, latest := m.table.findHistory(m.key), m.getVersion(hlc.MaxTimestamp)
	if m.mayMatch(pending.WithRow(latest)) ||
		row != nil && m.findMatchingChange(row, kvrow.AllColumns, since, pending) != hlc.MaxTimestamp {
		return true
	}
	if row != nil && row.deltas != nil && row.deltas.versions.countThrough(since) < len(row.deltas.versions) {
		pending.Unknown |= row.deltas.columns // A replacement may precede these deltas (S16).
	}
	return slices.ContainsFunc(replacements, func(write protocol.Write) bool {
		replacement := version{changed: write.Changed, row: write.Value, isPatch: write.Kind == protocol.Patch}
		return m.mayMatch(pending.WithRow(replacement.applyTo(latest)))
	})
}

// MayMatchSince reports whether the row at key may match predicate at or after since, if any of the deltas of pending
// and of replacements commit.
func (t *Table) MayMatchSince(predicate kv.Predicate, key []byte, since hlc.Timestamp, pending kv.RowRange,
	replacements []protocol.Write) bool {
	matcher := versionMatcher{table: t, predicate: predicate}
	matcher.loadRow(key)
	return matcher.mayMatchSince(since, pending, replacements)
}

// listIntentWrites returns the undecided writes of h that readers wait for.
func (h *history) listIntentWrites() (deltas kv.RowRange, replacements []protocol.Write) {
	deltas.Unknown = h.globalIntentColumns
	for _, pending := range h.intents.writes {
		write := &pending.intent.Writes[slices.Index(pending.intent.rows, h)]
		if write.Kind == protocol.Add {
			deltas.AddDelta(write.Value)
		} else {
			replacements = append(replacements, *write)
		}
	}
	return deltas, replacements
}

// FindNextChangeOfRead is FindNextChange for the rows that match read.Predicate before or after their change (S30).
func (t *Table) FindNextChangeOfRead(read *protocol.Read, after hlc.Timestamp) hlc.Timestamp {
	next := t.FindNextChange(read.Span, read.Columns, after)
	if read.Predicate == "" || next == hlc.MaxTimestamp {
		return next
	}
	next = t.findNextRunChange(read.Span, read.Columns, after)
	matcher := versionMatcher{table: t, predicate: read.Predicate}
	for row := range t.listHistoriesOutsideEmptySpans(read.Span, after, nil) {
		if !row.mayChangeAbove(read.Columns, after) {
			continue
		}
		matcher.loadRow(viewAsBytes(row.key))
		next = min(next, matcher.findMatchingChange(row, read.Columns, after, kv.RowRange{}))
		if oldest := row.intents.findOldest(read.Columns); oldest != nil && oldest.intent.Timestamp < next {
			if deltas, replacements := row.listIntentWrites(); matcher.mayMatchSince(after, deltas, replacements) {
				next = oldest.intent.Timestamp
			}
		}
	}
	return next
}

func (h *history) mayChangeAbove(columns kvrow.ColumnSet, after hlc.Timestamp) bool {
	return h.findNextChange(columns, after) != hlc.MaxTimestamp || h.intents.findOldest(columns) != nil
}

// SplitReads divides reads so that the predicates of first apply to at most rowLimit changed rows. If rest is empty,
// first is reads.
func (t *Table) SplitReads(reads []protocol.Read, rowLimit int) (first, rest []protocol.Read) {
	for i, read := range reads {
		if read.Predicate == "" {
			continue
		}
		for row := range t.listHistoriesOutsideEmptySpans(read.Span, read.Timestamp, nil) {
			if !row.mayChangeAbove(read.Columns, read.Timestamp) {
				continue
			} else if rowLimit--; rowLimit >= 0 {
				continue
			}
			boundary := []byte(row.key)
			if bytes.Equal(boundary, read.Span.Start) {
				return reads[:i], reads[i:]
			}
			first, rest = slices.Clone(reads[:i+1]), slices.Clone(reads[i:])
			first[i].Span.End, rest[0].Span.Start = boundary, boundary
			return first, rest
		}
	}
	return reads, nil
}

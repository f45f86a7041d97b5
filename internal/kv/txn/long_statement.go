package txn

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// Replicas keep the changes of the last protocol.FlushDelay. An older read can be validated only by reading its rows twice
// more, and is too old again if that takes long. So a long statement moves its snapshot to the present as it runs,
// while its reads stay the same. journal/design/scan-predicates.md has the alternatives.

const (
	// advanceInterval leaves two thirds of protocol.FlushDelay for the work between two reads, and for the check.
	advanceInterval = protocol.FlushDelay / 3
	// maxAdvancedReads and maxSlowAdvances keep the time of the checks proportional to that of the statement.
	maxAdvancedReads = 1 << 16
	maxSlowAdvances  = 3
)

// advanceState belongs to a statement.
type advanceState struct {
	// dueAt is zero before the statement's first read, and hlc.MaxTimestamp once the snapshot cannot advance.
	dueAt     hlc.Timestamp
	slowCount int
}

// maybeAdvanceSnapshot never fails or restarts a statement for a changed read: its transaction may not write.
func (t *transaction) maybeAdvanceSnapshot(ctx context.Context) error {
	if t.options.ReadOnly {
		return nil
	}
	state, clock := &t.statement.advance, t.gateway.host.Clock
	if latest := clock.Latest(); state.dueAt == 0 || latest < state.dueAt || !t.mayAdvanceSnapshot() {
		state.dueAt = cmp.Or(state.dueAt, latest.Add(advanceInterval))
		return nil
	}
	if t.isBulk() {
		t.mergeLockedReads()
	}
	target := max(t.snapshot.timestamp, clock.Now())
	if err := t.extendReadsDuring(target, func() error { return t.moveSnapshotIfUnchanged(ctx, target) }); err != nil {
		return err
	}
	now := clock.Now()
	if state.dueAt = now.Add(advanceInterval); now.Sub(target) > advanceInterval {
		state.slowCount++
	}
	if t.snapshot.timestamp < target || state.slowCount == maxSlowAdvances {
		state.dueAt = hlc.MaxTimestamp
	}
	t.mergeAdjacentReads(t.statement.firstRead)
	return nil
}

func (t *transaction) mayAdvanceSnapshot() bool {
	s := &t.snapshot
	isFree := s.state == snapshotFresh && !s.isUncertain() && !s.isRefreshDeferred() && !t.statement.exposesSnapshot
	return isFree && len(t.views) == 0 && len(t.reads.spans) <= maxAdvancedReads
}

func (t *transaction) moveSnapshotIfUnchanged(ctx context.Context, target hlc.Timestamp) error {
	t.pins[targetPin].Store(int64(target))
	if areTrue, err := t.checkConditions(ctx, t.reads.conditions, target); !areTrue {
		return err
	}
	changed, err := t.findChangedRead(ctx, t.reads.spans, target, func(read *protocol.Read) bool {
		return read.Timestamp < target
	})
	if changed == nil && err == nil {
		t.setSnapshot(target)
	}
	return err
}

// mergeAdjacentReads joins the pages of scans among the reads from firstIndex on.
func (t *transaction) mergeAdjacentReads(firstIndex int) {
	compareKinds := func(a, b protocol.Read) int {
		return cmp.Or(cmp.Compare(a.Predicate, b.Predicate), cmp.Compare(a.Columns, b.Columns), cmp.Compare(a.Timestamp, b.Timestamp))
	}
	merged := t.reads.spans[:firstIndex]
	var pages []protocol.Read
	for _, read := range t.reads.spans[firstIndex:] {
		if read.Locked || read.Span.IsPoint() {
			merged = append(merged, read)
		} else {
			pages = append(pages, read)
		}
	}
	slices.SortFunc(pages, func(a, b protocol.Read) int {
		return cmp.Or(compareKinds(a, b), bytes.Compare(a.Span.Start, b.Span.Start))
	})
	for i, page := range pages {
		if i > 0 && compareKinds(pages[i-1], page) == 0 && bytes.Equal(pages[i-1].Span.End, page.Span.Start) {
			merged[len(merged)-1].Span.End = page.Span.End
			t.byteCount -= getReadSize(page)
		} else {
			merged = append(merged, page)
		}
	}
	t.reads.spans = slices.Delete(t.reads.spans, len(merged), len(t.reads.spans))
}

// readExtension checks the changes that follow the target of a move, while that move compares rows by value.
type readExtension struct {
	// The reads without locks do not change in (target, through].
	target, through hlc.Timestamp
}

// extendReadsDuring runs move, which may move the snapshot to target, and leaves the reads recent however long that takes.
func (t *transaction) extendReadsDuring(target hlc.Timestamp, move func() error) error {
	extension := &readExtension{target, target}
	t.reads.extension = extension
	err := move()
	t.reads.extension = nil
	for i := range t.reads.spans {
		if read := &t.reads.spans[i]; err == nil && t.snapshot.timestamp == target && read.Timestamp == target && !read.Locked {
			read.Timestamp = extension.through
		}
	}
	return err
}

// maybeExtendReads continues the current readExtension, if any. A change ends it.
func (t *transaction) maybeExtendReads(ctx context.Context) error {
	extension, now := t.reads.extension, t.gateway.host.Clock.Now()
	if extension == nil || now.Sub(extension.through) < advanceInterval {
		return nil
	}
	reads := slices.DeleteFunc(slices.Clone(t.reads.spans), func(read protocol.Read) bool {
		return read.Locked || read.Timestamp > extension.target
	})
	for i := range reads {
		reads[i].Timestamp = extension.through
	}
	t.reads.extension = nil
	changed, err := t.findChangedReadSince(ctx, reads, extension.through, now, func(*protocol.Read) bool { return true })
	if changed == nil && err == nil {
		extension.through, t.reads.extension = now, extension
	}
	return err
}

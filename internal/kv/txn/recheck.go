package txn

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/topology"
)

// splitByGroup calls visit with each part of read that lies in one group.
func (g *Gateway) splitByGroup(read protocol.Read, visit func(clusterid.GroupID, protocol.Read)) {
	g.splitByGroupIn(nil, read, visit)
}

// splitByGroupIn is splitByGroup by the directory of past, unless that is nil.
func (g *Gateway) splitByGroupIn(past *topology.Topology, read protocol.Read, visit func(clusterid.GroupID, protocol.Read)) {
	for cursor := (protocol.Cursor{Span: read.Span}); cursor.Span.Start != nil; {
		group, boundary := g.router.RouteSpanIn(past, cursor.Span, false)
		read.Span, cursor.Span = cursor.Split(boundary)
		visit(group, read)
	}
}

// findChangedRead returns a part of one of the selected reads that is, or may be, different at
// target. If there is none, those without locks become reads at target.
func (t *transaction) findChangedRead(ctx context.Context, reads []protocol.Read, target hlc.Timestamp,
	isSelected func(*protocol.Read) bool) (*protocol.Read, error) {
	return t.findChangedReadSince(ctx, reads, t.snapshot.timestamp, target, isSelected)
}

// findChangedReadSince is findChangedRead for reads that are valid at origin, which is pinned.
func (t *transaction) findChangedReadSince(ctx context.Context, reads []protocol.Read, origin, target hlc.Timestamp,
	isSelected func(*protocol.Read) bool) (*protocol.Read, error) {
	if len(reads) == 0 {
		return nil, nil
	}
	batch, err := t.readAt(ctx, target, func(batch *readBatch) {
		for i := range reads {
			if isSelected(&reads[i]) {
				t.addCheck(batch, reads[i])
			}
		}
	})
	if err != nil {
		return nil, err
	}
	for _, c := range batch.calls {
		isSame := c.Response.Status == protocol.OK
		if c.Response.Status == protocol.TooOld && !slices.ContainsFunc(c.read.Checks, t.mayDifferFromSnapshot) {
			if isSame, err = t.compareChecks(ctx, c.read.Checks, origin, target); err != nil {
				return nil, err
			}
		}
		if !isSame {
			return cmp.Or(c.Response.ConflictingRead, &c.read.Checks[0]), nil
		}
	}
	batch.release()
	for i := range reads {
		// A locked read keeps the time of its grant, by which the prepare recognizes a lost lock.
		if isSelected(&reads[i]) && !reads[i].Locked {
			reads[i].Timestamp = target
		}
	}
	return nil, nil
}

// failIfGlobalReadChanged spares a global transaction that cannot commit its round trip to the global
// leader. Its retry then fits between two groups of writes (kv/global/write_grouping.go).
func (t *transaction) failIfGlobalReadChanged() error {
	if !t.isGlobalTxn() {
		return nil
	}
	now := t.gateway.host.Clock.Now()
	for i, read := range t.reads.spans {
		if read.Locked || kvkey.GetPartition(read.Span.Start).Home != clusterid.GlobalHome {
			continue
		}
		_, status := t.gateway.host.ValidateGlobalReads(t.reads.spans[i:i+1], now)
		isNarrowed := t.narrowAfterConflict(status, &t.reads.spans[i])
		if isNarrowed {
			return t.failIfGlobalReadChanged()
		}
		if status == protocol.Conflict {
			return t.failWithConflict(clusterid.GlobalHome, new(read))
		}
	}
	return nil
}

// isBelowSnapshot reports whether read is valid at the end of the validity interval, but perhaps not at the snapshot.
func (t *transaction) isBelowSnapshot(read protocol.Read) bool {
	return t.reads.validity.hasSkipped() && read.Timestamp < t.snapshot.timestamp
}

// compareChecks is compareReads, from the end of the validity interval for the checks that lie below the snapshot.
func (t *transaction) compareChecks(ctx context.Context, checks []protocol.Read, origin, target hlc.Timestamp) (bool, error) {
	var below, others []protocol.Read
	for _, check := range checks {
		if origin == t.snapshot.timestamp && t.isBelowSnapshot(check) {
			below = append(below, check)
		} else {
			others = append(others, check)
		}
	}
	if isSame, err := t.compareReads(ctx, below, t.getValidTimestamp(), target); !isSame {
		return false, err
	}
	return t.compareReads(ctx, others, origin, target)
}

// mayDifferFromSnapshot reports whether read may have returned other rows than any pinned timestamp has. Comparing
// that with a later one then proves nothing about read.
func (t *transaction) mayDifferFromSnapshot(read protocol.Read) bool {
	if t.isBelowSnapshot(read) && !t.reads.validity.isEndPinned {
		return true
	}
	return t.reads.aheadOfSnapshotFrom != 0 && read.Timestamp >= t.reads.aheadOfSnapshotFrom
}

// readAt runs the batch that route fills at exactly timestamp.
func (t *transaction) readAt(ctx context.Context, timestamp hlc.Timestamp, route func(*readBatch)) (*readBatch, error) {
	batch := &readBatch{template: protocol.ReadRequest{Timestamp: timestamp, Txn: t.id}}
	for {
		batch.calls = nil
		route(batch)
		if err := t.runReadBatch(ctx, batch); err != nil {
			return nil, err
		} else if batch.divideIfTooLarge() || t.tryOtherOwners(batch) {
			continue
		}
		// TooOld for a check means only that the versions are flushed, which a comparison of values follows.
		isRedirected := func(c *readCall) bool { return len(c.read.Checks) == 0 && t.tryRedirectGlobalReads(c) }
		if slices.ContainsFunc(batch.calls, isRedirected) {
			continue
		}
		moved := batch.findRefused(func(status protocol.Status) bool { return status == protocol.NotOwner })
		if moved == nil {
			return batch, nil
		}
		if err := t.calls.BackOff(ctx, moved.Home); err != nil {
			return nil, err
		}
	}
}

func (b *readBatch) findRefused(isRefusal func(protocol.Status) bool) *readCall {
	for _, c := range b.calls {
		if isRefusal(c.Response.Status) {
			return c
		}
	}
	return nil
}

// compareReads reports whether reads have the same values at origin and at target. It serves
// long transactions: the replicas have flushed the changes in between, but both timestamps are pinned.
func (t *transaction) compareReads(ctx context.Context, reads []protocol.Read,
	origin, target hlc.Timestamp) (isSame bool, err error) {
	for len(reads) > 0 {
		if err := t.maybeExtendReads(ctx); err != nil {
			return false, err
		}
		before, isReadable, err := t.readFirstPages(ctx, reads, origin)
		if err != nil || !isReadable {
			return false, err
		}
		after, isReadable, err := t.readFirstPages(ctx, reads, target)
		if err != nil || !isReadable {
			return false, err
		}
		var unfinished []protocol.Read
		for i, read := range reads {
			boundary := before[i].Boundary
			if boundary == nil || after[i].Boundary != nil && bytes.Compare(after[i].Boundary, boundary) < 0 {
				boundary = after[i].Boundary
			}
			covered, rest := (&protocol.Cursor{Span: read.Span}).Split(boundary)
			isOutside := func(pair kv.Pair) bool {
				matches := t.gateway.host.EvaluatePredicate.MayMatch(read.Predicate, pair.Key, kv.RowRange{Row: pair.Row})
				return !covered.Contains(pair.Key) || !matches
			}
			isEqual := func(a, b kv.Pair) bool {
				return bytes.Equal(a.Key, b.Key) && kvrow.EqualColumns(a.Row, b.Row, read.Columns)
			}
			oldPairs := slices.DeleteFunc(before[i].Pairs, isOutside)
			newPairs := slices.DeleteFunc(after[i].Pairs, isOutside)
			if !slices.EqualFunc(oldPairs, newPairs, isEqual) {
				return false, nil
			}
			if boundary != nil {
				read.Span = rest
				unfinished = append(unfinished, read)
			}
		}
		reads = unfinished
	}
	return true, nil
}

// readFirstPages returns one page of each of reads at timestamp. A point yields a page of one pair.
func (t *transaction) readFirstPages(ctx context.Context, reads []protocol.Read,
	timestamp hlc.Timestamp) (pages []protocol.Page, isReadable bool, err error) {
	pages = make([]protocol.Page, len(reads))
	sources := make([]*readCall, len(reads))
	batch, err := t.readAt(ctx, timestamp, func(batch *readBatch) {
		for i, read := range reads {
			group, boundary := t.routeSpan(batch, read.Span, false)
			c := batch.findCall(group, read.Span.Start)
			c.read.Columns |= read.Columns
			if read.Span.IsPoint() {
				c.read.Keys = append(c.read.Keys, read.Span.Start)
			} else {
				cursor := protocol.Cursor{Span: read.Span, Limit: maxPageRows}
				if t.isRemote(c.Home) {
					cursor.Limit = maxRemotePageRows
				}
				cursor.Span, _ = cursor.Split(boundary)
				c.read.Cursors = append(c.read.Cursors, cursor)
			}
			sources[i], pages[i].Boundary = c, boundary
		}
	})
	if err != nil || batch.findRefused(func(status protocol.Status) bool { return status != protocol.OK }) != nil {
		return nil, false, err
	}
	for i, c := range sources {
		response := c.Response
		if reads[i].Span.IsPoint() {
			pages[i].Pairs = []kv.Pair{{Key: reads[i].Span.Start, Row: response.Rows[0]}}
			response.Rows = response.Rows[1:]
			continue
		}
		pages[i].Pairs = response.Pages[0].Pairs
		if response.Pages[0].Boundary != nil {
			pages[i].Boundary = response.Pages[0].Boundary
		}
		response.Pages = response.Pages[1:]
	}
	return pages, true, nil
}

package lock

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Rows is what a Table needs to know of its group's rows, if a lock has a scope.
type Rows interface {
	// MayMatchUnsettled reports whether a version of key that some clock may still see, or a later one, may match
	// predicate if any of the deltas of pending and of replacements commit.
	MayMatchUnsettled(predicate kv.Predicate, key []byte, now hlc.Timestamp, pending kv.RowRange,
		replacements []protocol.Write) bool
	// MayRunChange reports whether run may have a key in span.
	MayRunChange(run *protocol.Run, span kvkey.Span) bool
}

// scope narrows a lock or a request to a part of its span. The zero value is the whole span.
type scope struct {
	// predicate restricts a span to the rows that may match it (S30).
	predicate kv.Predicate
	// keys and run, unless nil, restrict it to their keys (S31).
	keys *keySet
	run  *protocol.Run
	// change is what a request for one row would write.
	change rowChange
}

func (s *scope) hasSameRows(other *scope) bool {
	return s.predicate == other.predicate && s.keys == other.keys && s.run == other.run
}

// rowChange is the part of a protocol.Write that outlasts its request. The zero value changes nothing.
type rowChange struct {
	kind    protocol.WriteKind
	changed kvrow.ColumnSet
	// value is Hold.Total for a delta.
	value kvrow.Row
}

func newRowChange(write *protocol.Write) rowChange {
	if write.Kind == protocol.Add {
		return rowChange{write.Kind, write.Changed, write.Hold.Total}
	}
	return rowChange{write.Kind, write.Changed, write.Value}
}

// mayMatch reports whether the row at key may match predicate in some outcome of its locks and of added.
func (t *Table) mayMatch(predicate kv.Predicate, key []byte, added rowChange, now hlc.Timestamp) bool {
	var deltas kv.RowRange
	var replacements []protocol.Write
	include := func(change rowChange) {
		if change.kind == protocol.Add {
			deltas.AddDelta(change.value)
		} else if change.changed != 0 {
			replacements = append(replacements, protocol.Write{Kind: change.kind, Changed: change.changed, Value: change.value})
		}
	}
	include(added)
	row := t.findRow(key)
	if row.hasExclusiveHold(nil) {
		for _, held := range row.holds {
			include(held.replacement)
		}
	}
	if row != nil && row.escrow != nil {
		for _, change := range row.escrow.changes {
			deltas.AddBound(kvrow.ChangeBound{Column: change.column, Low: change.low, High: change.high})
		}
		for assigned := range row.escrow.assignedCounts {
			deltas.Unknown |= assigned
		}
	}
	return t.Rows.MayMatchUnsettled(predicate, key, now, deltas, replacements)
}

// sharesRow reports whether r may need a row in otherScope of otherSpan, which overlaps r.span.
func (t *Table) sharesRow(r *request, otherSpan kvkey.Span, otherScope *scope) bool {
	now := r.owner.LastRequestAt
	return t.mayInclude(otherScope, r.span, r.scope.change, now) && t.mayInclude(&r.scope, otherSpan, otherScope.change, now)
}

// mayInclude reports whether s may include a row of span. If span is a point, change may be written to it.
func (t *Table) mayInclude(s *scope, span kvkey.Span, change rowChange, now hlc.Timestamp) bool {
	switch {
	case s.run != nil:
		return t.Rows.MayRunChange(s.run, span)
	case !span.IsPoint():
		return true
	case s.keys != nil:
		return s.keys.hasPrefixOf(span.Start)
	}
	return s.predicate == "" || t.mayMatch(s.predicate, span.Start, change, now)
}

// AcquireMatching is Acquire for the rows of span that may match predicate, before or after a write (S30).
func (t *Table) AcquireMatching(owner *Owner, span kvkey.Span, mode Mode, predicate kv.Predicate) *Conflict {
	if span.IsPoint() {
		return t.acquireRow(owner, span.Start, mode)
	}
	return t.acquireSpan(owner, span, mode, &scope{predicate: predicate})
}

// AcquireWrite takes the exclusive lock of a write that is no delta, and names its changed columns.
func (t *Table) AcquireWrite(owner *Owner, write *protocol.Write) *Conflict {
	mode := Mode{IsExclusive: true, Changed: write.Changed}
	if write.Kind == protocol.Bulk {
		return t.acquireSpan(owner, write.GetSpan(), mode, &scope{run: write.Run})
	}
	row, written := t.findRow(write.Key), scope{change: newRowChange(write)}
	own := row.findHold(owner)
	// A lock with a predicate may have been granted beside own while the new row was unknown.
	if own == nil || !t.coversRequest(own, mode) || t.isSpanHeldAgainst(owner, write.GetSpan(), mode, &written) {
		if conflict := t.findRowConflict(owner, write.Key, row, own, mode, &written); conflict != nil {
			return conflict
		}
		own = t.grant(owner, write.Key, row, own, mode)
	}
	own.replacement = written.change
	return nil
}

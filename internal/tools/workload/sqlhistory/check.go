package sqlhistory

import (
	"slices"
)

// This file states each guarantee as a serial order that must exist.

// The kinds of violation.
const (
	notStrict       = "no serial order of the transactions that write agrees with real time"
	notFresh        = "a transaction without writes saw no fresh, serializable snapshot"
	notSerializable = "no serial order of all transactions exists in which reads of a row never go back in time"
	noProgress      = "no client received an answer for a long time after the last fault"
	unexpectedError = "unexpected error"
)

// checkHistory returns the first ordering problem of h that has no solution, or nil.
func checkHistory(h *history) *problem {
	writers, readers := classifyTransactions(h)
	problems := []*problem{newProblem(notStrict, h, writers, endsBefore)}
	for _, reader := range readers {
		// Of two commits that both overlap it, a reader may see only the later.
		mustPrecede := func(first, second *transaction) bool {
			return endsBefore(first, second) && !(overlaps(first, reader) && overlaps(second, reader))
		}
		problems = append(problems, newProblem(notFresh, h, append(slices.Clip(writers), reader), mustPrecede))
	}
	problems = append(problems, newProblem(notSerializable, h, slices.Concat(writers, readers), isRereadBy))
	for _, next := range problems {
		if !next.hasSolution() {
			return next
		}
	}
	return nil
}

// classifyTransactions returns the concurrent transactions that may have written, and those that only read.
func classifyTransactions(h *history) (writers, readers []*transaction) {
	for _, t := range h.concurrent {
		if t.mayHaveWritten() {
			writers = append(writers, t)
		} else if reader := t.extractFreshReads(); len(reader.listAccesses()) > 0 {
			readers = append(readers, reader)
		}
	}
	return writers, readers
}

// mayHaveWritten reports whether t may have committed a change of a row.
func (t *transaction) mayHaveWritten() bool {
	var hasWrite, hadWriteAtSavepoint bool
	for _, next := range t.steps {
		switch next.kind {
		case setSavepoint:
			hadWriteAtSavepoint = hasWrite
		case rollBackToSavepoint:
			hasWrite = hadWriteAtSavepoint
		case mutation:
			hasWrite = hasWrite || next.observed == nil || next.hasWritten(*next.observed)
		}
	}
	return hasWrite && t.outcome != aborted
}

// listAccesses returns the steps that access rows.
func (t *transaction) listAccesses() []step {
	return slices.DeleteFunc(slices.Clone(t.steps), func(next step) bool { return !next.accessesRows() })
}

// extractFreshReads returns the answers of a transaction without committed writes that one fresh snapshot must
// explain, even if it aborted. That excludes a bounded-stale read, which only a commit with writes validates.
func (t *transaction) extractFreshReads() *transaction {
	reader := *t
	reader.steps = slices.DeleteFunc(slices.Clone(t.steps), func(next step) bool {
		return next.kind == staleRead || next.observed == nil
	})
	if t.outcome == unknown {
		reader.outcome = aborted
	}
	return &reader
}

func endsBefore(first, second *transaction) bool {
	return first.outcome != unknown && first.endedAt.sequence < second.startedAt.sequence
}

func overlaps(first, second *transaction) bool {
	return !endsBefore(first, second) && !endsBefore(second, first)
}

// isRereadBy reports whether first read just one row, which second later read whole. A reader of more rows is
// not ordered: until a commit is acknowledged, a later transaction may miss it on another row. Children
// are other rows, and so are those that the constraints of a mutation read.
func isRereadBy(first, second *transaction) bool {
	if !endsBefore(first, second) || first.mayHaveWritten() {
		return false
	}
	var firstRows, rereadRows, writtenRows rowSet
	for _, next := range first.steps {
		firstRows |= next.rows
		if next.kind == mutation || next.readsLines {
			return false
		}
	}
	for _, next := range second.steps {
		if next.kind == mutation {
			writtenRows |= next.rows // A later read of these may return only the transaction's own write.
		} else if next.readsWholeRows && next.hasSucceeded() {
			rereadRows |= next.rows &^ writtenRows
		}
	}
	return firstRows.countRows() == 1 && firstRows&rereadRows != 0
}

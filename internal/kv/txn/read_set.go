package txn

import (
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// readSet is what a transaction relies on. A move of the snapshot checks it, and the commit validates it (S7 to S9).
type readSet struct {
	// spans are the reads of exact values, in the order of their statements.
	spans []protocol.Read `prefetch:"follow"`
	// conditions and rejections are the reads of escrow updates (conditions.go, rejected_guard.go).
	conditions []conditionRead
	rejections []rejection
	// assumedKeys were reported absent without a read (assumption.go).
	assumedKeys [][]byte
	// statements divides spans and conditions by statement.
	statements []statementExtent `prefetch:"follow"`
	// deltaIndexes are the indexes in which the transaction has buffered a delta.
	deltaIndexes []kvkey.IndexID
	// hasSchema is set while spans has the read of kvkey.SchemaVersionKey.
	hasSchema bool
	// omitsSpans is set once a read-only transaction with a fixed snapshot stops recording.
	omitsSpans bool

	// newestGlobalChange is the latest change of a global row that a read has reflected.
	newestGlobalChange hlc.Timestamp
	validity           validityInterval
	// aheadOfSnapshotFrom is set while the snapshot follows a locking read: the lowest timestamp of its results.
	aheadOfSnapshotFrom hlc.Timestamp
	// extension is set during extendReadsDuring.
	extension *readExtension
}

// statementExtent says where the entries of a statement begin in the read set.
type statementExtent struct {
	// profile is nil for the reads that the commit adds.
	profile                   *kv.StatementProfile
	firstRead, firstCondition int
}

// recycle empties the set, and keeps its memory if that is small.
func (r *readSet) recycle() {
	*r = readSet{
		spans: recycleSlice(r.spans), conditions: recycleSlice(r.conditions),
		assumedKeys: recycleSlice(r.assumedKeys), statements: recycleSlice(r.statements),
		deltaIndexes: recycleSlice(r.deltaIndexes),
	}
}

// addStatementExtent attributes the reads from now on to profile.
func (r *readSet) addStatementExtent(profile *kv.StatementProfile) {
	added := statementExtent{profile, len(r.spans), len(r.conditions)}
	last := len(r.statements) - 1
	if last >= 0 && len(r.getReadsOf(last)) == 0 && len(r.getConditionsOf(last)) == 0 {
		r.statements[last] = added
		return
	}
	r.statements = append(r.statements, added)
}

func (r *readSet) getExtentAfter(statement int) statementExtent {
	if statement+1 < len(r.statements) {
		return r.statements[statement+1]
	}
	return statementExtent{firstRead: len(r.spans), firstCondition: len(r.conditions)}
}

func (r *readSet) getReadsOf(statement int) []protocol.Read {
	return r.spans[r.statements[statement].firstRead:r.getExtentAfter(statement).firstRead]
}

func (r *readSet) getConditionsOf(statement int) []conditionRead {
	return r.conditions[r.statements[statement].firstCondition:r.getExtentAfter(statement).firstCondition]
}

func (r *readSet) isReadAfter(statement int, key []byte, columns kvrow.ColumnSet) bool {
	return slices.ContainsFunc(r.spans[r.getExtentAfter(statement).firstRead:], func(read protocol.Read) bool {
		return read.Columns&columns&^kvrow.Existence != 0 && read.Span.Contains(key)
	})
}

func (r *readSet) listGlobalReads() []protocol.Read {
	return slices.DeleteFunc(slices.Clone(r.spans), func(read protocol.Read) bool { return !isGlobalRead(read) })
}

// hasReadRows reports whether the transaction has read more than the schema version.
func (r *readSet) hasReadRows() bool {
	return len(r.spans) > 1 || (len(r.spans) == 1 && !r.hasSchema)
}

package txn

import (
	"slices"

	"regionsql/internal/kv"
)

// A restart discards the reads and writes of the current statement. The caller may drop the error that reports this, so
// the transaction keeps it as its failure until AcknowledgeDiscard.

func (t *transaction) restartStatement() error {
	t.statement.lockedAhead, t.locks.statement.isRestarting = nil, true
	t.discardReads(t.statement.firstRead)
	t.locks.required = t.locks.required[:t.statement.firstRequiredLock]
	t.reads.conditions = slices.Delete(t.reads.conditions, t.statement.firstCondition, len(t.reads.conditions))
	t.locks.lastRow = lockedRow{}
	t.RollbackTo(kv.Savepoint(t.statement.firstWrite))
	t.reads.hasSchema = t.reads.hasSchema && !t.statement.readsSchema
	t.countRestart()
	t.statement.hasFailedFetch = t.activeView != nil
	if t.retry.restartCount-t.retry.queueRestartCount >= restartsBeforeEscalation && !t.snapshot.isStale() {
		t.retry.locksReads = !t.options.ReadOnly
		if t.options.ReadOnly && len(t.reads.spans) == 0 {
			t.setSnapshot(max(t.snapshot.timestamp, t.snapshot.uncertaintyLimit))
		}
	}
	return t.failStatement(kv.ErrRestartStatement)
}

// failStatement is fail for a discarded statement, and lasts until AcknowledgeDiscard. A failed transaction keeps its error.
func (t *transaction) failStatement(err error) error {
	if t.failure == nil || t.isStatementDiscarded {
		t.failure, t.isStatementDiscarded = err, true
	}
	return t.failure
}

// CheckStatement implements kv.Txn.
func (t *transaction) CheckStatement() error {
	if t.isStatementDiscarded {
		return t.failure
	}
	return nil
}

// AcknowledgeDiscard implements kv.Txn.
func (t *transaction) AcknowledgeDiscard() {
	if t.isStatementDiscarded {
		t.failure, t.isStatementDiscarded = nil, false
	}
}

package txn

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

func newSerializationError(cause string) *pgerror.Error {
	err := pgerror.New(pgerrcode.SerializationFailure, "could not serialize access due to %s", cause)
	err.Hint = "The transaction might succeed if retried."
	return err
}

// fail makes err the result of every later operation.
func (t *transaction) fail(err error) error {
	t.failure, t.isStatementDiscarded = err, false
	return err
}

// failOn is fail for an error that the keys of conflictingRead, which may be nil, have caused.
func (t *transaction) failOn(conflictingRead *protocol.Read, err *pgerror.Error) error {
	if conflictingRead == nil {
		return t.fail(err)
	}
	t.retry.conflictingRead = new(*conflictingRead)
	return t.fail(&kv.ConflictError{Err: err, Span: conflictingRead.Span})
}

// failWithConflict fails the transaction because a row homed in home changed after it was read.
func (t *transaction) failWithConflict(home clusterid.RegionID, changed *protocol.Read) error {
	t.retry.hasGlobalConflict = home == clusterid.GlobalHome
	if t.retry.hasGlobalConflict {
		return t.failOn(changed, newSerializationError("a concurrent change of a global table or of the schema"))
	}
	return t.failOn(changed, newSerializationError("concurrent update"))
}

func newBudgetError() *pgerror.Error {
	err := pgerror.New(pgerror.HotRowBudgetExceeded,
		"a cross-region transaction cannot use the exact value of this hot row now, "+
			"as it would stall the row's other writers")
	err.Hint = "Change the row without reading it: UPDATE ... SET n = n - $1 WHERE ... AND n >= $1, " +
		"with no SELECT or RETURNING of n. Or use a single statement, or only rows of the connection's region."
	return err
}

func isBudgetError(err error) bool {
	return err != nil && pgerror.GetCode(err) == pgerror.HotRowBudgetExceeded
}

// convertRefusal returns the error for a status that the caller cannot recover from.
func (t *transaction) convertRefusal(refused *call) error {
	return t.convertStatus(refused.Response.Status, refused.Group, refused.Home, refused.Response.ConflictingRead)
}

func (t *transaction) convertStatus(
	status protocol.Status, group clusterid.GroupID, home clusterid.RegionID, conflictingRead *protocol.Read,
) error {
	switch status {
	case protocol.Conflict:
		return t.failWithConflict(home, conflictingRead)
	case protocol.TooOld:
		return t.failOn(conflictingRead, newSerializationError("a snapshot that is too old"))
	case protocol.Discarded:
		return t.fail(t.newDiscardedError())
	case protocol.OverBudget:
		return t.failOn(conflictingRead, newBudgetError())
	case protocol.Deadlock:
		if t.locks.areRequired && !t.isCommitting {
			// The leader has left the locks to this victim, which can stay open at a savepoint.
			t.releaseLocks()
		}
		return t.failOn(conflictingRead, pgerror.New(pgerrcode.DeadlockDetected, "deadlock detected"))
	case protocol.Blocked:
		return pgerror.New(pgerrcode.LockNotAvailable, "could not obtain lock on row")
	case protocol.Aborted:
		return t.fail(kv.ErrReceiptRefused)
	case protocol.OutOfMemory:
		err := pgerror.New(pgerrcode.OutOfMemory, "the leader of group %d has no memory for further locks of this transaction", group)
		err.Hint = "Lock fewer rows in one transaction, or raise GOMEMLIMIT."
		return err
	case protocol.Overloaded:
		return pgerror.New(pgerrcode.InsufficientResources, "too many transactions are waiting for one row in %s",
			t.gateway.router.DescribeHome(home))
	}
	return t.fail(pgerror.New(pgerrcode.InternalError, "unexpected status %d from group %d", status, group))
}

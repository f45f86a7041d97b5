package txn

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

func newSerializationError(cause string) error {
	err := pgerror.New(pgerrcode.SerializationFailure, "could not serialize access due to %s", cause)
	err.Hint = "The transaction might succeed if retried."
	return err
}

// fail makes err the result of every later operation.
func (t *transaction) fail(err error) error {
	t.failure = err
	return err
}

// failWithConflict fails the transaction because a row homed in home changed after it was read.
func (t *transaction) failWithConflict(home kv.RegionID) error {
	t.hasGlobalConflict = home == kv.GlobalHome
	if t.hasGlobalConflict {
		return t.fail(newSerializationError("a concurrent change of a global table or of the schema"))
	}
	return t.fail(newSerializationError("concurrent update"))
}

// convertRefusal returns the error for a status that the caller cannot recover from.
func (t *transaction) convertRefusal(refused *call) error {
	return t.convertStatus(refused.Response.Status, refused.Group, refused.Home)
}

func (t *transaction) convertStatus(status protocol.Status, group kv.GroupID, home kv.RegionID) error {
	switch status {
	case protocol.Conflict:
		return t.failWithConflict(home)
	case protocol.TooOld:
		return t.fail(newSerializationError("a snapshot that is too old"))
	case protocol.Contended:
		t.hasYielded = true
		return t.fail(newSerializationError("contention with cross-region transactions"))
	case protocol.Deadlock:
		return t.fail(pgerror.New(pgerrcode.DeadlockDetected, "deadlock detected"))
	case protocol.Blocked:
		return pgerror.New(pgerrcode.LockNotAvailable, "could not obtain lock on row")
	case protocol.Overloaded:
		return pgerror.New(pgerrcode.InsufficientResources, "too many transactions are waiting for one row in %s",
			t.gateway.router.DescribeHome(home))
	}
	return t.fail(pgerror.New(pgerrcode.InternalError, "unexpected status %d from group %d", status, group))
}

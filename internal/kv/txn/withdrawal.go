package txn

import "regionsql/internal/kv/protocol"

// maxLostRaces bounds the restarts of a statement whose deadlock may be caused by the locks of earlier statements.
const maxLostRaces = 4

// statementLocks describes the lock requests of the current statement, across its restarts.
type statementLocks struct {
	firstRequest    protocol.RequestNumber
	hasEarlierLocks bool
	lostRaceCount   int
	isRestarting    bool
}

func (t *transaction) beginStatementLocks() {
	if !t.statementLocks.isRestarting {
		t.requestNumber++
		t.statementLocks = statementLocks{
			firstRequest: t.requestNumber, hasEarlierLocks: t.requiresLocks && t.hasExactLock,
		}
	}
	t.statementLocks.isRestarting = false
}

// withdrawRequests makes the leaders forget the lock requests from first on. No recorded read may rely on those.
func (t *transaction) withdrawRequests(first protocol.RequestNumber) {
	t.sendNotice(t.attempts.WithdrawRequests(protocol.RequestRange{First: first, Last: t.requestNumber}))
	t.requestNumber++
}

// tryYieldKey releases the locks of a statement that has lost the race for a key, which must then restart. It returns
// false if that has not ended the deadlock.
func (t *transaction) tryYieldKey() bool {
	if !t.statementLocks.hasEarlierLocks {
		t.releaseLocks()
		return true
	}
	t.statementLocks.lostRaceCount++
	if t.statementLocks.lostRaceCount > maxLostRaces {
		return false
	}
	t.withdrawRequests(t.statementLocks.firstRequest)
	return true
}

// isRecoverableLockFailure reports whether a transaction can continue from a savepoint after status.
func isRecoverableLockFailure(status protocol.Status) bool {
	return status == protocol.Blocked || status == protocol.Overloaded
}

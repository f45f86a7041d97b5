package txn

import (
	"regionsql/internal/base/memory"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// lockSet is what a transaction knows about its locks. The leaders have the locks themselves, and may drop them (S7).
type lockSet struct {
	// requirement is the highest of the statements so far.
	requirement kv.LockRequirement
	// areRequired is set by kv.VerifiedLocks or a reserved key. required lists the rows locked since (required_locks.go).
	areRequired bool
	required    []protocol.Read
	// meter counts the growth of required. enforceMemoryBudget reports its memoryError.
	meter       memory.Meter
	memoryError error
	learned     []learnedLock
	lastRow     lockedRow

	// requestNumber is that of the current lock requests (withdrawal.go).
	requestNumber protocol.RequestNumber
	statement     statementLocks

	// hasRequested is set by the first lock or hold that is not optional, and hasReleased by releaseLocks (optional_lock.go).
	hasRequested, hasReleased bool
	// hasExactLock is set once a locking read is granted, and hasWaited once one has waited.
	hasExactLock, hasWaited bool
	// hasSchema is set once a statement has asked for a lock on one of the cluster's own rows.
	hasSchema bool
	// hasOtherHomes is set once a global row or a row of another region may be locked.
	hasOtherHomes bool

	// isStalled is set while some group may still treat the holds as those of a stalled transaction (stall.go).
	isStalled bool
	// hasHotRow ends the effect of kv.LocksAfterHolds.
	hasHotRow bool
	// stableThrough is set once a lock has preceded escrow holds (precedence.go).
	stableThrough hlc.Timestamp
	// precededKey is the first key of the request that first preceded holds.
	precededKey []byte
	// pastBudget is a row whose exact value the transaction has used, which it may only while it is local.
	pastBudget *protocol.Read
}

// lockedRow is the row that the transaction last read with an exclusive lock.
type lockedRow struct {
	key       []byte
	row       kvrow.Row
	grantedAt hlc.Timestamp
}

// statementLocks describes the lock requests of the current statement, across its restarts.
type statementLocks struct {
	firstRequest    protocol.RequestNumber
	hasEarlierLocks bool
	hasYielded      bool
	isRestarting    bool
	// locksFirstRows is set by kv.ReadOptions.LocksFirstRows, and queueRestartCount counts the restarts since.
	locksFirstRows    bool
	queueRestartCount int
}

// requireVerification makes the commit verify the row locks that are taken from now on.
func (l *lockSet) requireVerification() {
	if !l.areRequired && l.lastRow.key != nil {
		// A locking read may reuse that lock without a request.
		l.addRequiredLock(kvkey.Span{Start: l.lastRow.key}, l.lastRow.grantedAt)
	}
	l.areRequired = true
}

// waitsForHolds reports whether an exclusive lock precedes cross-region holds only on a hot row. A wait for holds would
// stop the writers of a hot row that the transaction has locked.
func (l *lockSet) waitsForHolds() bool { return l.requirement >= kv.LocksAfterHolds && !l.hasHotRow }

func (l *lockSet) addRequiredLock(span kvkey.Span, grantedAt hlc.Timestamp) {
	locked := protocol.Read{Span: span, Timestamp: grantedAt, Locked: true}
	l.required = append(l.required, locked)
	// A bulk transaction can neither spill nor condense these, so only the node's memory limit bounds them.
	if err := l.meter.Add(getReadSize(locked)); err != nil {
		l.memoryError = err
	}
}

func (l *lockSet) listRequiredKeys(yield func([]byte) bool) {
	for _, locked := range l.required {
		if !yield(locked.Span.Start) {
			return
		}
	}
}

func (l *lockSet) hasPreceded() bool { return l.stableThrough != 0 }

func (l *lockSet) beginStatement(requirement kv.LockRequirement) {
	if requirement == kv.VerifiedLocks {
		l.requireVerification()
	}
	l.requirement = max(l.requirement, requirement)
	if !l.statement.isRestarting {
		l.requestNumber++
		l.statement = statementLocks{
			firstRequest: l.requestNumber, hasEarlierLocks: l.areRequired && l.hasExactLock,
		}
	}
	l.statement.isRestarting = false
}

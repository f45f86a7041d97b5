package regional

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// A transaction whose only write is a delta can return the new row without an exclusive lock: it reads the
// row at its commit timestamp (S11). That orders it after the row's other deltas up to that timestamp, and
// before the rest, so both orders must agree with real time:
//
//   - A hold that is not prepared follows it in the log. So does a global one, if the global log is ahead.
//   - A prepare whose outcome is its own log entry precedes it in the log.
//   - A prepare of several groups may already be acknowledged, with a higher timestamp. It must not exist.
//   - Nor must a commit that still keeps its locks, which later transactions can still precede.

// isOrderedByLog reports whether the attempt commits, at its prepare timestamp, when it is applied, and has
// no dependency on another row.
func (a *attempt) isOrderedByLog() bool {
	isOnlyParticipant := a.Mode == protocol.Parallel && len(a.Participants) == 1
	return a.Mode == protocol.OnePhase || isOnlyParticipant && len(a.Writes) == 1
}

// canReadAtCommit reports whether owner may read the row at key in a commit at timestamp.
func (m *Machine) canReadAtCommit(owner *lock.Owner, key []byte, timestamp hlc.Timestamp) bool {
	m.markEffective(owner.LastRequestAt)
	if m.Leader.Locks.HasEffectiveLock(key) || m.Versions.HasUnorderedIntent(key) {
		return false
	}
	probe := mvcc.Probe{Columns: kvrow.AllColumns, Timestamp: timestamp}
	m.Versions.Inspect(kvkey.Span{Start: key}, &probe)
	return !probe.MetGlobalIntent || m.GlobalDecided.Get() >= timestamp
}

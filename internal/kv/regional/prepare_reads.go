package regional

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
)

// lockedReads describes the validated reads of a prepare.
type lockedReads struct {
	// shared lists those whose locks a new leader could not derive from the writes.
	shared []protocol.Read
	// nextChange is the lowest timestamp at which a transaction that they precede may commit (S16).
	nextChange hlc.Timestamp
}

// lockReads share-locks and validates the reads of request (S7). A refusal comes with the conflict to
// wait for, if there is one.
func (m *Machine) lockReads(owner *lock.Owner, request *protocol.PrepareRequest, buffer []protocol.Read) (
	locked lockedReads, conflict *lock.Conflict, refusal *protocol.Response,
) {
	locks, now := &m.Leader.Locks, owner.LastRequestAt
	locked.shared = buffer
	// A local transaction needs its reads unchanged only through its own timestamp (S16).
	validatedThrough, stableThrough := now, hlc.MaxTimestamp
	if crossesRegions(request.Mode) {
		validatedThrough = hlc.MaxTimestamp - 1
	}
	for i, read := range request.Reads {
		if read.Timestamp == protocol.AtCommit {
			if crossesRegions(request.Mode) || !m.canReadAtCommit(owner, read.Span.Start, now) {
				return locked, nil, &protocol.Response{Status: protocol.Conflict}
			}
			// It is the only read, and the row's holds may commit at any later timestamp.
			return lockedReads{nextChange: now}, nil, nil
		}
		if !read.Span.IsPoint() || !locks.IsReplacing(owner, read.Span.Start) {
			mode := lock.Mode{Shared: read.Columns}
			isGranted, conflict := m.tryReadLock(owner, request, read, mode)
			if !isGranted && m.mayReadsPrecede(request, now) {
				m.markEffective(now)
				// Commits reach this replica, under its mutex, before the horizon passes them.
				stableThrough = min(stableThrough, m.GlobalDecided.Get())
				mode.IsPreceding = true
				isGranted, conflict = m.tryReadLock(owner, request, read, mode)
			}
			if !isGranted {
				return locked, conflict, &protocol.Response{Status: protocol.Blocked}
			}
			locked.shared = appendSharedRead(locked.shared, request, i)
		}
		status, nextChange := m.ValidateReadThrough(owner, read, validatedThrough)
		if status != protocol.OK {
			return locked, nil, &protocol.Response{Status: status, ConflictingRead: new(read)}
		}
		stableThrough = min(stableThrough, nextChange)
	}
	if isLocalMode(request.Mode) && getHighestCommitTimestamp(request, now) >= stableThrough {
		return locked, nil, &protocol.Response{Status: protocol.Expired, StableThrough: stableThrough - 1}
	}
	locked.nextChange = stableThrough
	return locked, nil, nil
}

func (m *Machine) tryReadLock(
	owner *lock.Owner, request *protocol.PrepareRequest, read protocol.Read, mode lock.Mode,
) (isGranted bool, conflict *lock.Conflict) {
	if m.HoldsSparseRead(owner, read) {
		return true, nil
	}
	if request.Mode == protocol.OnePhase {
		// The commit is ordered in this step: a later writer follows it in this log.
		return !m.Leader.Locks.IsLockedAgainst(owner, read.Span, mode, read.Predicate), nil
	}
	conflict = m.Leader.Locks.AcquireMatching(owner, read.Span, mode, read.Predicate)
	return conflict == nil, conflict
}

// mayReadsPrecede reports whether request can be ordered before the global holds on the rows that it read.
func (m *Machine) mayReadsPrecede(request *protocol.PrepareRequest, now hlc.Timestamp) bool {
	return !crossesRegions(request.Mode) && !request.LockOptions.FollowsHolds && m.GlobalDecided.Get() >= now.Add(minStableDuration)
}

// appendSharedRead appends the read of request at index, if its lock outlasts the step.
func appendSharedRead(shared []protocol.Read, request *protocol.PrepareRequest, index int) []protocol.Read {
	if request.Mode == protocol.OnePhase {
		return nil
	}
	read := &request.Reads[index]
	return append(shared, protocol.Read{Span: read.Span, Columns: read.Columns})
}

// getHighestCommitTimestamp bounds the commit timestamp of a local attempt that this group prepares at now.
func getHighestCommitTimestamp(request *protocol.PrepareRequest, now hlc.Timestamp) hlc.Timestamp {
	if request.Mode == protocol.OnePhase {
		return now
	}
	return request.ValidThrough
}

package replica

import (
	"cmp"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

const (
	// maxUnflushedBytes bounds the memory of one group's recent versions, however large the node's budget is.
	maxUnflushedBytes = 512 << 20
	// Writes of minLargeWriteBytes leave a quarter of the limit to smaller ones.
	minLargeWriteBytes = 16 << 10
)

// getVersionLimit returns the size of the group's recent versions above which writes wait.
func (s *State) getVersionLimit() int {
	return min(maxUnflushedBytes, s.VersionBudget.GetShare(s.Versions.ByteCount()), cmp.Or(s.FollowerVersionLimit, maxUnflushedBytes))
}

func (s *State) hasMemoryForWrites(writes []protocol.Write) bool {
	limit, writeBytes := s.getVersionLimit(), 0
	for i := range writes {
		writeBytes += len(writes[i].Key) + len(writes[i].Value)
	}
	if writeBytes >= minLargeWriteBytes {
		limit -= limit / 4
	}
	return s.Versions.ByteCount() <= limit
}

// HasMemoryForLocks reports whether owner may ask for further locks ahead of its commit.
func (s *State) HasMemoryForLocks(owner *lock.Owner) bool {
	return owner.CountBytes() <= s.LockBudget.GetShare(owner.CountBytes())
}

// CheckWritable verifies the lease, the ownership of all keys and the memory budget.
func (s *State) CheckWritable(reads []protocol.Read, writes []protocol.Write, now Instant) protocol.Status {
	if !s.IsLoaded || !now.HasLease {
		return protocol.NotLeader
	}
	for i := range reads {
		if _, isOwned := s.Owned.Find(reads[i].Span); !isOwned {
			return protocol.NotOwner
		}
	}
	for i := range writes {
		_, isOwned := s.Owned.Find(writes[i].GetSpan())
		if run := writes[i].Run; run != nil && (!isOwned || run.Group != s.Group.ID) {
			// The range has moved, but its chunks have not.
			return protocol.Conflict
		}
		if !isOwned {
			return protocol.NotOwner
		}
		if write := &writes[i]; write.Run != nil && !write.IsStagedRun() &&
			!(s.AcceptsRun(write.Key) && s.tryAdmitBulk(write.Run.Txn, write.GetSpan(), now.Timestamp)) {
			return protocol.Throttled
		}
	}
	if len(writes) > 0 && !s.hasMemoryForWrites(writes) {
		return protocol.Throttled
	}
	return protocol.OK
}

// LockExclusively takes the lock of a write that is no delta, and names its changed columns.
func (s *State) LockExclusively(owner *lock.Owner, write *protocol.Write) (protocol.Status, *lock.Conflict) {
	if write.IsStagedRun() && owner.CreatedAt > write.Run.StagedAt {
		// Chunks may have been cleared while the transaction had no owner.
		return protocol.Conflict, nil
	}
	conflict := s.Leader.Locks.AcquireWrite(owner, write)
	if conflict != nil {
		return protocol.Blocked, conflict
	}
	return protocol.OK, nil
}

// isLockedSinceRead reports whether owner has held the lock of read, here, ever since the read, and no hold that
// the lock precedes has committed (S16).
func (s *State) isLockedSinceRead(owner *lock.Owner, read protocol.Read) bool {
	if !read.Locked || owner == nil || s.Leader.Locks.HasHoldCommitAbove(owner, read.Span, read.Timestamp) {
		return false
	}
	owned, _ := s.Owned.Find(read.Span)
	return owner.CreatedAt <= read.Timestamp && owned.Since <= read.Timestamp
}

// ValidateRead checks that read is still the latest, future versions included. With Conflict it returns
// the timestamp of the change. owner may be nil.
func (s *State) ValidateRead(owner *lock.Owner, read protocol.Read) (protocol.Status, hlc.Timestamp) {
	return s.ValidateReadThrough(owner, read, hlc.MaxTimestamp-1)
}

// ValidateReadThrough checks that read does not change at or below through. It also returns the timestamp
// of the next change, which is hlc.MaxTimestamp if none is known.
func (s *State) ValidateReadThrough(owner *lock.Owner, read protocol.Read, through hlc.Timestamp) (
	protocol.Status, hlc.Timestamp,
) {
	isLocked := s.isLockedSinceRead(owner, read)
	if isLocked && !owner.HasPrecededIn(read.Span) {
		return protocol.OK, hlc.MaxTimestamp
	}
	change := s.Versions.FindNextChangeOfRead(&read, read.Timestamp)
	if change <= through {
		return protocol.Conflict, change
	}
	if !isLocked && !s.hasChangesInMemory(read.Span, read.Timestamp) {
		return protocol.TooOld, 0
	}
	return protocol.OK, change
}

// IsOverwritten reports whether a commit at or below now has certainly changed read. A prepared write does
// not count, since it may abort.
func (s *State) IsOverwritten(read protocol.Read, now hlc.Timestamp) bool {
	probe := mvcc.Probe{Columns: read.Columns, Timestamp: now}
	s.Versions.Inspect(read.Span, &probe)
	return probe.LastChange > read.Timestamp && s.hasChangesInMemory(read.Span, read.Timestamp) &&
		s.Versions.FindNextChangeOfRead(&read, read.Timestamp) <= now
}

// HoldsSparseRead reports whether the locks of owner, which may be nil, still protect each key of a sparse read (S31).
func (s *State) HoldsSparseRead(owner *lock.Owner, read protocol.Read) bool {
	return read.IsSparse && s.isLockedSinceRead(owner, read) && !owner.HasPrecededIn(read.Span)
}

// MayRunChange implements lock.Rows.
func (s *State) MayRunChange(run *protocol.Run, span kvkey.Span) bool {
	return s.Versions.MayRunChange(run, span)
}

// MayMatchUnsettled implements lock.Rows.
func (s *State) MayMatchUnsettled(predicate kv.Predicate, key []byte, now hlc.Timestamp, pending kv.RowRange,
	replacements []protocol.Write) bool {
	return s.Versions.MayMatchSince(predicate, key, now.Add(-protocol.GetCommitWait(s.MaxOffset)), pending, replacements)
}

// hasChangesInMemory reports whether every change of span above timestamp is in memory.
func (s *State) hasChangesInMemory(span kvkey.Span, timestamp hlc.Timestamp) bool {
	return timestamp >= max(s.Owned.GetChangesSince(span), s.Versions.GetThreshold(span.Start))
}

// isUnchanged reports whether span certainly has no version in (after, through].
func (s *State) isUnchanged(span kvkey.Span, after, through hlc.Timestamp) bool {
	return s.hasChangesInMemory(span, after) && s.Versions.FindNextChange(span, kvrow.AllColumns, after) > through
}

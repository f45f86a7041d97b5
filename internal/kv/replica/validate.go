package replica

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
)

// maxUnflushedBytes bounds the memory of one group's recent versions. Writes wait while it is exceeded.
const maxUnflushedBytes = 512 << 20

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
	}
	if len(writes) > 0 && s.Versions.ByteCount() > maxUnflushedBytes {
		return protocol.Throttled
	}
	return protocol.OK
}

// LockExclusively takes the lock of a write that is no delta, and names its changed columns.
func (s *State) LockExclusively(owner *lock.Owner, write *protocol.Write) (protocol.Status, *lock.Conflict) {
	if write.Kind == protocol.Bulk && owner.CreatedAt > write.Run.StagedAt {
		// Chunks may have been cleared while the transaction had no owner.
		return protocol.Conflict, nil
	}
	conflict := s.Leader.Locks.Acquire(owner, write.GetSpan(), lock.Mode{IsExclusive: true, Changed: write.Changed})
	if conflict != nil {
		return protocol.Blocked, conflict
	}
	return protocol.OK, nil
}

// isLockedSinceRead reports whether owner has held the lock of read, here, ever since the read.
func (s *State) isLockedSinceRead(owner *lock.Owner, read protocol.Read) bool {
	if !read.Locked || owner == nil || owner.HasPrecededIn(read.Span) {
		return false
	}
	owned, _ := s.Owned.Find(read.Span)
	return owner.CreatedAt <= read.Timestamp && owned.Since <= read.Timestamp
}

// ValidateRead checks that read is still the latest. With Conflict it returns the timestamp of the
// change. owner may be nil.
func (s *State) ValidateRead(owner *lock.Owner, read protocol.Read) (protocol.Status, hlc.Timestamp) {
	if s.isLockedSinceRead(owner, read) {
		return protocol.OK, 0
	}
	change := s.Versions.FindNextChange(read.Span, read.Columns, read.Timestamp)
	if change != hlc.MaxTimestamp && !precedesChange(owner, read, change) {
		return protocol.Conflict, change
	}
	if !s.hasChangesInMemory(read.Span, read.Timestamp) {
		return protocol.TooOld, 0
	}
	return protocol.OK, 0
}

// precedesChange reports whether change is the future commit of a hold that the lock of read precedes.
// A regional prepare compares those with its ValidThrough (S16).
func precedesChange(owner *lock.Owner, read protocol.Read, change hlc.Timestamp) bool {
	return owner != nil && read.Span.IsPoint() && owner.HasPrecededIn(read.Span) && change > owner.LastRequestAt
}

// hasChangesInMemory reports whether every change of span above timestamp is in memory.
func (s *State) hasChangesInMemory(span kv.Span, timestamp hlc.Timestamp) bool {
	return timestamp >= max(s.Owned.GetChangesSince(span), s.Versions.GetThreshold(span.Start))
}

// isUnchanged reports whether span certainly has no version in (after, through].
func (s *State) isUnchanged(span kv.Span, after, through hlc.Timestamp) bool {
	return s.hasChangesInMemory(span, after) && s.Versions.FindNextChange(span, kv.AllColumns, after) > through
}

package protocol

import (
	"time"

	"regionsql/internal/hlc"
)

// MaxReadLag is how far below the slowest clock a fresh read may be serialized (S25). It must exceed the time from
// one batch of proposals until the followers have the next, and it lengthens every commit wait.
const MaxReadLag = 20 * time.Millisecond

// GetCommitWait returns how far one clock must be past a timestamp before no later read is serialized at or below
// it (S25). maxOffset is hlc.Clock.MaxOffset.
func GetCommitWait(maxOffset time.Duration) time.Duration { return maxOffset + MaxReadLag }

// FollowerLease is what a follower knows of its group's writes at one instant (S26). It is immutable.
type FollowerLease struct {
	// Through bounds the lease: it serves reads whose uncertainty limit is less than GetCommitWait above it.
	// Every write at or below Through is applied, or is in Entries.
	Through hlc.Timestamp
	// Entries has the data of the log from FirstIndex to its end, committed or not. Earlier entries are applied.
	FirstIndex uint64
	Entries    [][]byte
}

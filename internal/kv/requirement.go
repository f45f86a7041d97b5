package kv

// SnapshotRequirement is what a statement needs of its transaction's snapshot, besides the staleness bound.
// Meeting one may move the snapshot, which fails with 40001 if a read of an earlier statement has changed.
type SnapshotRequirement uint8

const (
	// AnySnapshot keeps the snapshot until a read needs a later one.
	AnySnapshot SnapshotRequirement = iota
	// RefreshedSnapshot makes later reads see every commit that has been acknowledged so far. A transaction that has only
	// read defers the move until a read would differ, if the move would fail or the transaction has a ReadView.
	RefreshedSnapshot
	// UndeferredSnapshot makes the move that an earlier RefreshedSnapshot has deferred, if any.
	UndeferredSnapshot
	// CurrentSnapshot is a RefreshedSnapshot that defers nothing.
	CurrentSnapshot
	// FixedSnapshot waits at most the clock bound, after which no unlocked read moves the snapshot.
	// A statement needs it before the client sees a part of its unfinished output.
	FixedSnapshot
	// FixedFreshSnapshot is a FixedSnapshot for a statement without a staleness bound. It fails with 40001 if an earlier
	// bounded-stale read may have missed an acknowledged commit.
	FixedFreshSnapshot
	// SettledSnapshot is a FixedSnapshot below every commit that starts afterwards. It waits at most twice the clock bound.
	SettledSnapshot
	// PinnedSnapshot is a FixedSnapshot that outlasts a pause or cut of this node because the
	// global log has pinned it. It fails with 40001 if the pin is late. Only a first statement may require it.
	PinnedSnapshot
)

// LockRequirement is how far the client relies on the row locks of its transaction. Each includes the lower ones.
type LockRequirement uint8

const (
	// OptimisticLocks only avoid conflicts at the commit. They suit a single statement, whose locks end before the
	// client can act on them.
	OptimisticLocks LockRequirement = iota
	// LocksAfterHolds makes exclusive locks wait for cross-region holds, which could commit under them (S16).
	// That ends with the first lock on a hot row, whose other writers such a wait would stop.
	LocksAfterHolds
	// VerifiedLocks end early only by a fault or a change of leader, and the commit fails with 40001 if one was lost.
	// Without writes, that check costs a round trip.
	VerifiedLocks
)

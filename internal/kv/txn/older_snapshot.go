package txn

import (
	"context"
	"slices"

	"regionsql/internal/hlc"
)

// A later query of a bounded-stale block normally reads at the block's snapshot. The replicas of a region that is cut
// off never reach that, so the block moves back to their timestamp if its earlier reads have the same result there.

// maxComparedReadCount bounds the pages that lowerSnapshot holds at once.
const maxComparedReadCount = 32

// loweringState is a statement's progress in that move.
type loweringState uint8

const (
	loweringUntried loweringState = iota
	// loweringActive lets the replicas answer below the snapshot.
	loweringActive
	// loweringRefused leaves only the wait for the region.
	loweringRefused
)

// mayLowerSnapshot reports whether the statement should try the move once it finds a region unreachable.
func (t *transaction) mayLowerSnapshot() bool {
	return t.snapshot.isStale() && t.statement.firstRead > 0 && t.statement.lowering == loweringUntried &&
		!t.statement.ForbidsOlderSnapshot && !t.snapshot.isFixed() && len(t.views) == 0 && t.hasOnlyRead()
}

// lowerSnapshot restarts the statement at target. It returns nil, and keeps the snapshot, if a read of an earlier
// statement differs there. It compares values, because a lagging replica knows of no change above its timestamp (S4).
func (t *transaction) lowerSnapshot(ctx context.Context, target hlc.Timestamp) error {
	t.statement.lowering = loweringRefused
	t.pins[targetPin].Store(int64(target))
	earlierReads := t.reads.spans[:t.statement.firstRead]
	didReadGlobalAtLeader := t.routing.readsGlobalAtLeader
	for reads := range slices.Chunk(earlierReads, maxComparedReadCount) {
		if isSame, err := t.compareReads(ctx, reads, t.snapshot.timestamp, target); err != nil || !isSame {
			// The snapshot stays, so it does not matter that this node lacks the global rows of target.
			t.routing.readsGlobalAtLeader = didReadGlobalAtLeader
			return err
		}
	}
	for i := range earlierReads {
		earlierReads[i].Timestamp = target
	}
	t.setSnapshot(target)
	return t.restartStatement()
}

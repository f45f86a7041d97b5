package host

import (
	"cmp"
	"slices"
	"sync/atomic"

	"regionsql/internal/hlc"
)

// A standby is a replica in another region from whose store a recovery replays the witnessed log. A replay cannot undo
// anything, and every group of the region must stop at one timestamp, which is at least the logged frontier F. So a
// standby stores no row, checkpoint or snapshot above F, except its first snapshot (X3).
//
// Limiting the flush timestamp covers every writer of the store. Chunks of bulk transactions, and the imports and purges
// of moves, are ordinary versions. A rewrite applies only flushed commits, and a checkpoint follows the flush of its
// newest command. F normally is seconds ahead of the flush timestamp, so the limit matters only while F is stalled.

// defaultStandbyMemoryBytes bounds the versions that all standbys of a node keep because frontiers are stalled. They also
// leave three quarters of the node's budget to other replicas.
const defaultStandbyMemoryBytes = 128 << 20

// standbyState is kept by every replica, since any can become a standby.
type standbyState struct {
	isApplyPaused, hasCheckpoint atomic.Bool
	// storedThrough is an hlc.Timestamp above which the store has nothing.
	storedThrough atomic.Int64
}

// getStoreLimit returns the timestamp above which the replica must store nothing.
func (r *Replica) getStoreLimit() (limit hlc.Timestamp, isStandby bool) {
	// The frontier passes a recovery's timestamp only after the fence, so it is read first.
	frontier := r.host.GetLoggedFrontier(r.state.Group.Partition.Home)
	view, id := r.host.GetTopology(), r.state.Group.ID
	isStandby = view.Groups[id] != nil && slices.Contains(view.Groups[id].Standbys, r.host.Node)
	switch {
	case r.regional != nil && view.IsFenced(id):
		return 0, isStandby
	case isStandby:
		return frontier, true
	case slices.Contains(r.host.GetExports().LostGroups, id):
		return frontier, false // The standby may be lost too, and this checkpoint can replace its own.
	}
	return hlc.MaxTimestamp, false
}

// limitFlush returns the timestamp, at most through, up to which the replica may flush. The caller holds flushMutex.
func (r *Replica) limitFlush(through hlc.Timestamp) hlc.Timestamp {
	limit, _ := r.getStoreLimit()
	through = min(through, limit)
	r.standby.storedThrough.Store(max(r.standby.storedThrough.Load(), int64(through)))
	return through
}

// isStoreExported reports whether the replica is a standby whose store has nothing above the logged frontier.
func (r *Replica) isStoreExported() bool {
	limit, isStandby := r.getStoreLimit()
	return isStandby && hlc.Timestamp(r.standby.storedThrough.Load()) <= limit
}

// IsApplyPaused implements replication.Standby. The witnesses retain the entries meanwhile.
func (r *Replica) IsApplyPaused() bool { return r.standby.isApplyPaused.Load() }

// AcceptsSnapshot implements replication.Standby.
func (r *Replica) AcceptsSnapshot(flushedThrough hlc.Timestamp) bool {
	limit, _ := r.getStoreLimit()
	return flushedThrough <= limit || !r.standby.hasCheckpoint.Load()
}

// pauseStandbys pauses the standbys that cannot flush through the timestamp through, if together they exceed their
// memory bound. It pauses all of them while the disk is nearly full, until placement has moved them.
func (h *Host) pauseStandbys(through hlc.Timestamp) {
	isHeld, heldByteCount := map[*Replica]bool{}, 0
	for _, r := range h.getReplicas() {
		if limit, isStandby := r.getStoreLimit(); isStandby {
			isHeld[r] = limit < through
		}
		if isHeld[r] {
			r.mutex.RLock()
			heldByteCount += r.state.Versions.ByteCount()
			r.mutex.RUnlock()
		}
	}
	lacksMemory := heldByteCount > cmp.Or(h.StandbyMemoryBytes, min(defaultStandbyMemoryBytes, h.versionBudget.GetTotalBytes()/4))
	lacksSpace := len(isHeld) > 0 && h.HasSpaceForStandbys != nil && !h.HasSpaceForStandbys()
	for _, r := range h.getReplicas() {
		isHeld, isStandby := isHeld[r]
		r.standby.isApplyPaused.Store(isHeld && lacksMemory || isStandby && lacksSpace)
	}
}

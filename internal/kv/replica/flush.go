package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
)

const (
	flushInterval = 500 * time.Millisecond
	// maxQueuedCheckpoints spaces checkpoints out, and bounds their memory while flushing stalls.
	maxQueuedCheckpoints = 2
)

// flushReplicas moves old versions to storage and drops expired outcomes and records.
func (h *Host) flushReplicas() {
	// Pins travel in the global log, so no replica flushes further than that log allows.
	through := min(h.Clock.Now(), h.globalDecided.get()).Add(-protocol.FlushDelay - 2*h.Clock.MaxOffset())
	resolved, pinsByNode := h.getGlobal().getReportedState()
	var pins []hlc.Timestamp
	for _, reported := range pinsByNode {
		pins = append(pins, reported.timestamps...)
	}
	slices.Sort(pins)
	for _, r := range h.getReplicas() {
		if err := r.flush(through, pins, resolved); err != nil {
			r.fail(fmt.Errorf("flushing group %d: %w", r.group.ID, err))
		}
	}
}

func (r *Replica) flush(through hlc.Timestamp, pins []hlc.Timestamp, resolved watermarks) error {
	r.flushMutex.Lock()
	defer r.flushMutex.Unlock()
	through = mvcc.AlignFlushTimestamp(min(through, r.prepareFlush(resolved)))
	if through <= 0 {
		return nil
	}
	if err := cmp.Or(r.versions.Flush(through, pins), r.clearAbandonedChunks()); err != nil {
		return err
	}
	if len(r.checkpoints) == 0 || r.checkpoints[0].newest > through {
		return nil
	}
	stored := r.checkpoints[0]
	r.checkpoints = slices.Delete(r.checkpoints, 0, 1)
	return r.storeCheckpoint(stored, resolved)
}

// prepareFlush queues a checkpoint, and returns the timestamp at or below which no version can arrive.
func (r *Replica) prepareFlush(resolved watermarks) hlc.Timestamp {
	r.mutex.Lock()
	defer r.unlock()
	if !r.isLoaded {
		return 0
	}
	r.outcomes.dropExpired(r.host.Clock.Now(), resolved)
	if r.global != nil {
		r.global.dropExpired()
	}
	if r.appliedIndex > r.checkpointIndex && len(r.checkpoints) < maxQueuedCheckpoints && r.decodeRoundLocksLocked() {
		r.checkpointIndex = r.appliedIndex
		r.checkpoints = append(r.checkpoints, r.captureCheckpointLocked())
	}
	final := r.closed.get()
	for pending := range r.listRoundsLocked {
		if !pending.isDecided && !pending.intent.IsGlobal {
			final = min(final, pending.timestamp-1)
		}
	}
	return final
}

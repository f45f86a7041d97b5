package host

import (
	"context"
	"fmt"
	"slices"
	"time"

	"regionsql/internal/base/background"
	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

const (
	flushInterval = 100 * time.Millisecond
	// A group's flush covers up to maxFlushedIntervalCount intervals, since a denser batch costs less per row. It covers
	// fewer if they hold over maxFlushBytes, which keeps short the steps that cannot pause: its sort and its commit.
	maxFlushedIntervalCount = 10
	maxFlushBytes           = 4 << 20
	// initialFlushPause spreads a busy node's flush over most of flushInterval. Done in a fifth of that time, it
	// overloads the node meanwhile (journal/design/tail-latency.md).
	initialFlushPause = 4 * time.Millisecond
	// A pass over the replicas that has lasted flushPassTimeout is overtaken by the next, up to maxFlushPassCount at a time.
	flushPassTimeout  = 5 * flushInterval
	maxFlushPassCount = 3
	// maxQueuedCheckpoints spaces checkpoints out, and bounds their memory while flushing stalls.
	maxQueuedCheckpoints = 2
)

// runFlushes flushes at each tick. A flush that has passed the next tick is followed by another at once.
func (h *Host) runFlushes() {
	runningPasses := make(chan struct{}, maxFlushPassCount)
	for startedAt := time.Now(); ; {
		nextTick := startedAt.Add(flushInterval - ctxtime.GetTickPhase(startedAt, flushInterval))
		if err := ctxtime.Sleep(h.ctx, time.Until(nextTick)); err != nil {
			return
		}
		runningPasses <- struct{}{}
		startedAt = time.Now()
		passContext, finishPass := context.WithTimeout(h.ctx, flushPassTimeout)
		h.goroutines.Go(func() {
			h.flushReplicas(initialFlushPause)
			<-runningPasses
			finishPass()
		})
		<-passContext.Done()
	}
}

// flushReplicas moves old versions to storage and drops expired outcomes and records.
func (h *Host) flushReplicas(initialPause time.Duration) {
	// Pins travel in the global log, so no replica flushes further than that log allows.
	through := min(h.Clock.Now(), h.globalDecided.Get()).Add(-protocol.FlushDelay - 2*h.Clock.MaxOffset())
	resolved, pinsByNode := h.getReportedState()
	var pins []hlc.Timestamp
	for _, reported := range pinsByNode {
		pins = append(pins, reported.Timestamps...)
	}
	slices.Sort(pins)
	feeds := h.ListFeeds()
	schedule := background.StartSchedule(flushInterval, initialPause)
	for group, r := range h.getReplicas() {
		// A rewrite, a restore or a long flush of one replica must not delay the others. rewriteRuns flushes between its batches.
		if !r.flushMutex.TryLock() {
			continue
		}
		// A later pass may have added pins that are not in this one's list.
		if max(through, 0) < r.flushPassThrough {
			r.flushMutex.Unlock()
			continue
		}
		r.flushPassThrough = through
		r.store.SliceWrites(schedule)
		err := r.flushLocked(r.roundFlushTimestamp(through), pins, resolved, feeds)
		r.flushMutex.Unlock()
		if err != nil {
			r.fail(fmt.Errorf("flushing group %d: %w", group, err))
		}
	}
	h.pauseStandbys(through)
}

// roundFlushTimestamp rounds through down to the end of this replica's last flush period. The periods of a node's groups,
// and those of a group's replicas, end at different ticks.
func (r *Replica) roundFlushTimestamp(through hlc.Timestamp) hlc.Timestamp {
	r.mutex.RLock()
	bytesPerInterval := r.state.Versions.ByteCount() / int(protocol.FlushDelay/flushInterval)
	r.mutex.RUnlock()
	intervalCount := min(maxFlushBytes/(bytesPerInterval+1), maxFlushedIntervalCount)
	// The global group has few writes, and its replicas keep checkpoints at the same log positions.
	if intervalCount <= 1 || r.state.Group.ID == clusterid.GlobalGroup {
		return through
	}
	phase := (hlc.Timestamp(r.state.Group.ID) + hlc.Timestamp(r.host.Node)) * hlc.Timestamp(flushInterval)
	return through - (through+phase)%(hlc.Timestamp(intervalCount)*hlc.Timestamp(flushInterval))
}

func (r *Replica) flushLocked(
	through hlc.Timestamp, pins []hlc.Timestamp, resolved replica.Watermarks, feeds FeedList,
) error {
	through = r.limitFlush(through)
	if r.regional != nil && r.state.IsLoaded {
		resolved = r.host.GetExports().EarlyWatermarks.RaiseResolved(resolved, r.state.Versions.GetFlushed())
	}
	limit := r.prepareFlush(resolved)
	if limit <= 0 {
		return nil
	}
	limit, err := r.captureChanges(feeds, limit)
	through = mvcc.AlignFlushTimestamp(min(through, limit))
	if err != nil || through <= 0 {
		return err
	}
	if err := r.state.Versions.Flush(through, pins); err != nil {
		return err
	}
	if err := r.clearAbandonedChunks(); err != nil {
		return err
	}
	if len(r.checkpoints) == 0 || r.checkpoints[0].Newest > through {
		return nil
	}
	checkpoint := r.checkpoints[0]
	r.checkpoints = slices.Delete(r.checkpoints, 0, 1)
	checkpoint.Body.DropResolved(resolved)
	batch := r.store.NewBatch()
	batch.SetCheckpoint(checkpoint.Index, codec.Append(nil, checkpoint))
	r.standby.hasCheckpoint.Store(true)
	if r.regional != nil {
		// A flush without versions stores no timestamp, but AcceptsSnapshot must see that of the checkpoint.
		batch.SetFlushedThrough(r.state.Versions.GetFlushed())
	}
	return batch.Commit()
}

// prepareFlush queues a checkpoint, and returns the timestamp at or below which no version can arrive.
func (r *Replica) prepareFlush(resolved replica.Watermarks) hlc.Timestamp {
	now := r.beginStep()
	defer r.finishStep()
	if !r.state.IsLoaded {
		return 0
	}
	r.machine.DropExpired(resolved, now.Timestamp)
	if r.state.AppliedIndex > r.checkpointIndex && len(r.checkpoints) < maxQueuedCheckpoints {
		checkpoint := r.machine.CaptureCheckpoint()
		if checkpoint == nil {
			return 0
		}
		r.checkpointIndex = checkpoint.Index
		r.checkpoints = append(r.checkpoints, checkpoint)
	}
	return r.machine.GetFlushLimit()
}

// CountUnflushedBytes returns an upper estimate of what the replicas have yet to flush.
func (h *Host) CountUnflushedBytes() (byteCount uint64) {
	for _, r := range h.getReplicas() {
		r.mutex.RLock()
		byteCount += uint64(r.state.Versions.ByteCount())
		r.mutex.RUnlock()
	}
	return byteCount
}

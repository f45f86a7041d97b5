package host

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"regionsql/internal/base/background"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
)

const (
	rewriteInterval = 500 * time.Millisecond
	// maxSlicedRewriteDuration is when one batch of a rewrite stops pausing. Its replica flushes nothing meanwhile.
	maxSlicedRewriteDuration = time.Second
)

// serveStage preloads the chunks of request, and then logs them.
func (r *Replica) serveStage(request *protocol.StageRequest, responder protocol.Responder) {
	r.mutex.RLock()
	status := r.state.CheckStageable(request, r.readTimeLocked())
	r.mutex.RUnlock()
	if status == protocol.OK && r.host.mustPauseForExport(request.Group) {
		status = protocol.Throttled
		if r.host.IsFrontierStalled(r.host.Region) {
			status = protocol.NotReady // Unlike throttling, this counts against the unavailable timeout.
		}
	}
	if status != protocol.OK {
		r.refuse(responder, status)
		return
	}
	// A preload queues behind those of other transactions, which is no sign of an unavailable leader.
	responder = protocol.ReportWait(responder, protocol.LockWait)
	r.startPreload(preloadRequest{txn: request.Txn, part: request}, responder, func(tag []byte) {
		now := r.beginStep()
		defer r.finishStep()
		r.state.Stage(request, tag, responder, now)
	})
}

// rewriteRuns applies the committed chunks of all groups to their stored rows, on one goroutine.
func (h *Host) rewriteRuns() {
	for {
		hadWork := false
		for _, r := range h.getReplicas() {
			hadWork = r.rewriteNextChunks() || hadWork
		}
		if !hadWork {
			return
		}
		h.flushReplicas(background.MinPause)
		if err := ctxtime.Sleep(h.ctx, background.MinPause); err != nil {
			return
		}
	}
}

func (r *Replica) rewriteNextChunks() (hadWork bool) {
	r.mutex.RLock()
	hasOverlays := r.state.IsLoaded && r.state.Versions.CountOverlays() > 0
	r.mutex.RUnlock()
	if !hasOverlays || r.host.HasSpaceForRewrites != nil && !r.host.HasSpaceForRewrites() {
		return false
	}
	r.flushMutex.Lock()
	defer r.flushMutex.Unlock()
	var schedule background.Schedule
	if r.host.Engine.ServesClients() {
		schedule = background.StartSchedule(maxSlicedRewriteDuration, background.MinPause)
	}
	r.store.SliceWrites(schedule)
	hadWork, err := r.state.Versions.RewriteNextChunks()
	if err != nil {
		r.fail(fmt.Errorf("rewriting a bulk transaction of group %d: %w", r.state.Group.ID, err))
	}
	return hadWork
}

// CountUnrewrittenChunks returns how many chunks of each committed bulk transaction this node has yet to rewrite.
func (h *Host) CountUnrewrittenChunks() map[protocol.TxnID]int {
	counts := map[protocol.TxnID]int{}
	for _, r := range h.getReplicas() {
		r.mutex.RLock()
		if r.state.IsLoaded {
			r.state.Versions.AddUnrewrittenChunks(counts)
		}
		r.mutex.RUnlock()
	}
	return counts
}

// EstimateUnrewrittenBytes returns the size on disk of the remaining chunks of the transactions that isSelected
// accepts. It omits the read replicas of regional groups, which a node drops if it lacks the space.
func (h *Host) EstimateUnrewrittenBytes(isSelected func(protocol.TxnID) bool) (byteCount uint64) {
	for id, r := range h.getReplicas() {
		group := h.GetTopology().Groups[id]
		if id != clusterid.GlobalGroup && (group == nil || !slices.Contains(group.Voters, h.Node)) {
			continue
		}
		r.mutex.RLock()
		spans := r.state.Versions.ListUnrewrittenChunkSpans(isSelected)
		r.mutex.RUnlock()
		for _, span := range spans {
			spanBytes, _ := r.store.EstimateBytes(span) // The rewrite reports an unreadable store.
			byteCount += spanBytes
		}
	}
	return byteCount
}

const chunkScanIntervalFactor = 100

// chunkScanState schedules clearAbandonedChunks.
type chunkScanState struct {
	// emptyAt is the flush threshold of the staging span when that last held no chunk.
	emptyAt hlc.Timestamp
	nextAt  time.Time
}

// clearAbandonedChunks removes the stored chunks of transactions that can no longer commit. Its scan
// passes the tombstone of every rewritten chunk, so it runs only while there may be chunks, and
// rarely if it is slow.
func (r *Replica) clearAbandonedChunks() error {
	r.mutex.RLock()
	lastStagedAt := r.state.Versions.GetThreshold(protocol.StagingSpan.Start)
	r.mutex.RUnlock()
	startedAt := time.Now()
	if r.getLeaderHint() != r.host.Node || lastStagedAt == r.chunkScan.emptyAt || startedAt.Before(r.chunkScan.nextAt) {
		return nil
	}
	defer func() { r.chunkScan.nextAt = startedAt.Add(chunkScanIntervalFactor * time.Since(startedAt)) }()
	for rest := protocol.StagingSpan; ; {
		var txn protocol.TxnID
		err := r.store.BypassCache().Scan(rest, false, func(key []byte, _ kvrow.Row, _ hlc.Timestamp) bool {
			txn = protocol.ParseStagingKey(key)
			return false
		})
		if err != nil || txn.Start == 0 {
			if bytes.Equal(rest.Start, protocol.StagingSpan.Start) {
				r.chunkScan.emptyAt = lastStagedAt
			}
			return err
		}
		now := r.beginStep()
		r.state.ClearChunksIfAbandoned(txn, now)
		r.finishStep()
		rest.Start = protocol.GetStagingSpan(txn).End
	}
}

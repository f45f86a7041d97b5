package replica

import (
	"bytes"
	"fmt"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

const (
	// maxOverlayCount bounds a group's committed runs that await their rewrite, since each read checks them all.
	maxOverlayCount = 128
	// A rewrite pauses for this fraction of the time that it works.
	rewritePauseDivisor = 2
)

// stageCommand stores chunks of a bulk transaction. It precedes the commit in the same log, so a
// replica that knows of the commit has every chunk (S15).
type stageCommand struct {
	protocol.StageRequest
	timestamp hlc.Timestamp
}

func (*stageCommand) getKind() commandKind { return kindStage }

func (m *stageCommand) Code(c *codec.Codec) {
	m.StageRequest.Code(c)
	codec.Int(c, &m.timestamp)
}

func (m *stageCommand) applyLocked(r *Replica, _ uint64) {
	writes := make([]protocol.Write, len(m.Chunks))
	for i, chunk := range m.Chunks {
		writes[i] = protocol.Write{Key: protocol.GetStagingKey(m.Txn, m.FirstChunkNumber+i), Changed: kv.AllColumns, Value: chunk}
	}
	r.versions.Install(writes, m.timestamp, m.timestamp)
}

// stage preloads and logs request. The transaction's lock owner keeps the chunks from being cleared,
// and lockWritesLocked refuses a run whose owner has not lasted.
func (r *Replica) stage(request *protocol.StageRequest, responder Responder) {
	r.mutex.RLock()
	status := r.checkStageableLocked()
	r.mutex.RUnlock()
	if status != protocol.OK {
		responder.Respond(r.newRefusal(status))
		return
	}
	r.startPreload(request, responder, func(tag []byte) {
		r.mutex.Lock()
		defer r.unlock()
		now := r.host.Clock.Now()
		if !r.hasLeaseLocked() {
			r.refuseLocked(responder, protocol.NotLeader)
			return
		}
		r.leader.locks.GetOrCreateOwner(request.Txn, now)
		r.maybeProposeTagLocked(tag)
		r.proposeLocked(proposal{&stageCommand{*request, r.takeWriteTimestampLocked(now)}, responder, &protocol.Response{Timestamp: now}})
	})
}

// checkStageableLocked leaves half of the memory for versions to other transactions.
func (r *Replica) checkStageableLocked() protocol.Status {
	switch {
	case !r.hasLeaseLocked():
		return protocol.NotLeader
	case r.versions.ByteCount() > maxUnflushedBytes/2 || r.versions.CountOverlays() > maxOverlayCount:
		return protocol.Throttled
	}
	return protocol.OK
}

// rewriteRuns applies the committed chunks of all groups to their stored rows, on one goroutine.
// Its pauses grow with its own delays, so it takes less of a busy node.
func (h *Host) rewriteRuns() {
	for {
		start, hadWork := time.Now(), false
		for _, r := range h.getReplicas() {
			hadWork = r.rewriteNextChunks() || hadWork
		}
		if !hadWork || ctxtime.Sleep(h.ctx, time.Since(start)/rewritePauseDivisor+time.Millisecond) != nil {
			return
		}
	}
}

func (r *Replica) rewriteNextChunks() (hadWork bool) {
	r.mutex.RLock()
	hasOverlays := r.isLoaded && r.versions.CountOverlays() > 0
	r.mutex.RUnlock()
	if !hasOverlays {
		return false
	}
	r.flushMutex.Lock()
	defer r.flushMutex.Unlock()
	hadWork, err := r.versions.RewriteNextChunks()
	if err != nil {
		r.fail(fmt.Errorf("rewriting a bulk transaction of group %d: %w", r.group.ID, err))
	}
	return hadWork
}

const chunkScanIntervalFactor = 100

// chunkScanState schedules clearAbandonedChunks.
type chunkScanState struct {
	// emptyAt is the flush threshold of the staging span when that last held no chunk.
	emptyAt hlc.Timestamp
	nextAt  time.Time
}

// clearAbandonedChunks removes the stored chunks of transactions that can no longer commit. Its scan
// passes the tombstone of every rewritten chunk, so it runs only while there may be chunks, and rarely if it is slow.
func (r *Replica) clearAbandonedChunks() error {
	r.mutex.RLock()
	lastStagedAt := r.versions.GetThreshold(protocol.StagingSpan.Start)
	r.mutex.RUnlock()
	startedAt := time.Now()
	if r.getLeaderHint() != r.host.Node || lastStagedAt == r.chunkScan.emptyAt || startedAt.Before(r.chunkScan.nextAt) {
		return nil
	}
	defer func() { r.chunkScan.nextAt = startedAt.Add(chunkScanIntervalFactor * time.Since(startedAt)) }()
	for rest := protocol.StagingSpan; ; {
		var txn protocol.TxnID
		err := r.store.BypassCache().Scan(rest, false, func(key []byte, _ kv.Row, _ hlc.Timestamp) bool {
			txn = protocol.ParseStagingKey(key)
			return false
		})
		if err != nil || txn.Start == 0 {
			if bytes.Equal(rest.Start, protocol.StagingSpan.Start) {
				r.chunkScan.emptyAt = lastStagedAt
			}
			return err
		}
		chunks := protocol.GetStagingSpan(txn)
		r.mutex.Lock()
		now := r.host.Clock.Now()
		if r.hasLeaseLocked() && r.leader.locks.FindOwner(txn) == nil && !r.versions.UsesChunksOf(txn) && !r.versions.IsClearing(chunks) {
			r.proposeLocked(proposal{command: &clearCommand{chunks, r.takeWriteTimestampLocked(now)}})
		}
		r.unlock()
		rest.Start = chunks.End
	}
}

package replica

import (
	"regionsql/internal/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/replica/protocol"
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
	case r.versions.ByteCount() > maxUnfoldedBytes/2:
		return protocol.Throttled
	}
	return protocol.OK
}

// clearAbandonedChunks removes the stored chunks of transactions that can no longer commit.
func (r *Replica) clearAbandonedChunks() error {
	if r.getLeaderHint() != r.host.Node {
		return nil
	}
	for rest := protocol.StagingSpan; ; {
		var txn protocol.TxnID
		err := r.store.Scan(rest, false, func(key []byte, _ kv.Row, _ hlc.Timestamp) bool {
			txn = protocol.ParseStagingKey(key)
			return false
		})
		if err != nil || txn.Start == 0 {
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

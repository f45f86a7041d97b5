package replica

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
)

// These bound the committed runs that await their rewrite: all of a group, and those that the read of one key applies.
const (
	maxOverlayCount = 2048
	maxOverlayDepth = 32
)

// stageCommand stores chunks of a bulk transaction. It precedes the commit in the same log, so a
// replica that knows of the commit has every chunk (S15).
type stageCommand struct {
	protocol.StageRequest
	timestamp hlc.Timestamp
}

func (*stageCommand) GetKind() CommandKind { return KindStage }

func (m *stageCommand) Code(c *codec.Codec) {
	m.StageRequest.Code(c)
	codec.Int(c, &m.timestamp)
}

func (s *State) applyStage(command *stageCommand) {
	s.AssertAboveClosed(command.timestamp)
	writes := make([]protocol.Write, len(command.Chunks))
	for i, chunk := range command.Chunks {
		key := protocol.GetStagingKey(command.Txn, command.FirstChunkNumber+i)
		writes[i] = protocol.Write{Key: key, Changed: kvrow.AllColumns, Value: chunk}
	}
	s.InstallInBackground(command.timestamp, func() { s.Versions.Install(writes, command.timestamp, command.timestamp) })
}

// tagCommand precedes a command that was preloaded. It has no effect on the state.
type tagCommand struct{ tag []byte }

func (*tagCommand) GetKind() CommandKind  { return KindTag }
func (m *tagCommand) Code(c *codec.Codec) { codec.Bytes(c, &m.tag) }

// AppendPreloadTag marks the next command as preloaded, unless tag is nil.
func (s *State) AppendPreloadTag(tag []byte) {
	if tag != nil {
		s.AppendCommand(&tagCommand{tag})
	}
}

// backgroundUse is what bulk transactions and moves have added to the recent versions, since all earlier ones were flushed.
type backgroundUse struct {
	byteCount     int
	lastTimestamp hlc.Timestamp
}

// InstallInBackground calls install, which adds versions at timestamp for a bulk transaction or a move.
func (s *State) InstallInBackground(timestamp hlc.Timestamp, install func()) {
	previousBytes := s.Versions.ByteCount()
	install()
	s.background = backgroundUse{s.countBackgroundBytes() + s.Versions.ByteCount() - previousBytes, timestamp}
}

func (s *State) countBackgroundBytes() int {
	if s.background.lastTimestamp <= s.Versions.GetFlushed() {
		return 0
	}
	return s.background.byteCount
}

// HasBackgroundMemory reports whether a bulk transaction or a move may add versions. They leave half of
// the memory to other transactions, and have an eighth of it however much those use.
func (s *State) HasBackgroundMemory() bool {
	limit := s.getVersionLimit()
	return s.Versions.ByteCount() <= limit/2 || s.countBackgroundBytes() <= limit/8
}

// AcceptsRun reports whether the group has room for a run that contains key.
func (s *State) AcceptsRun(key []byte) bool {
	return s.HasBackgroundMemory() && s.Versions.CountOverlays() < maxOverlayCount &&
		s.Versions.CountOverlaysAt(key) < maxOverlayDepth
}

// CheckStageable returns the status with which to refuse request before it is preloaded, or OK. It only reads.
func (s *State) CheckStageable(request *protocol.StageRequest, now Instant) protocol.Status {
	if !now.HasLease {
		return protocol.NotLeader
	}
	if !s.AcceptsRun(request.GetSpan().Start) {
		return protocol.Throttled
	}
	return protocol.OK
}

// Stage logs a request that was preloaded with tag. The transaction's lock owner keeps the chunks from
// being cleared, and LockExclusively refuses a run whose owner has not lasted.
func (s *State) Stage(request *protocol.StageRequest, tag []byte, responder protocol.Responder, now Instant) {
	if !now.HasLease {
		s.Refuse(responder, protocol.NotLeader)
		return
	}
	owner := s.Leader.Locks.GetOrCreateOwner(request.Txn, now.Timestamp)
	s.recordBulkUse(request.Txn, request.GetSpan(), now.Timestamp)
	s.AppendPreloadTag(tag)
	command := &stageCommand{*request, s.machine.TakeWriteTimestamp(now.Timestamp)}
	s.Propose(Proposal{command, responder, &protocol.Response{Timestamp: owner.CreatedAt}}, now.Timestamp)
}

// ClearChunksIfAbandoned removes the stored chunks of txn if it can no longer commit.
func (s *State) ClearChunksIfAbandoned(txn protocol.TxnID, now Instant) {
	if !now.HasLease || s.Leader.Locks.FindOwner(txn) != nil {
		return
	}
	chunks := protocol.GetStagingSpan(txn)
	if !s.Versions.UsesChunksOf(txn) && !s.Versions.IsClearing(chunks) {
		s.AppendCommand(&clearCommand{chunks, s.machine.TakeWriteTimestamp(now.Timestamp)})
	}
}

package host

import (
	"context"
	"slices"
	"sync"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/global"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

const (
	// preloadedWriteCostBytes is what a preloaded write takes from the WAN bucket, at least. It stands for
	// the 7 µs in which every node applies and flushes the write.
	preloadedWriteCostBytes = 350
	// Any other write costs more: it is locked and announced by itself, and it travels on the connections
	// of the closed timestamp, which each lost packet stalls.
	inlineWriteCostBytes = 1250
	// throttledRefusalDelay keeps a gateway from sending a paced commit again at once.
	throttledRefusalDelay = time.Second
	// maxRecordsPerStep commit records hold a regional replica's mutex for about a millisecond.
	maxRecordsPerStep = 512
)

// serveCommit runs a commit, after the delays and the preload that its writes need.
func (r *Replica) serveCommit(request *protocol.CommitRequest, responder protocol.Responder) {
	if log := r.log.Load(); log != nil && (*log).AwaitsVoters() {
		r.refuse(responder, protocol.NotReady)
		return
	}
	writes := (*global.WriteList)(&request.Writes)
	if !writes.IsPaced() && !writes.NeedsPreload() {
		r.runCommitAfter(0, request, responder)
		return
	}
	r.mutex.RLock()
	status := r.global.CheckWritable(nil, request.Writes[:1], r.readTimeLocked())
	r.mutex.RUnlock()
	switch {
	case status != protocol.OK:
		r.refuse(responder, status)
	case writes.IsPaced() && r.host.wan.GetBacklog() > protocol.MaxCommitPacingDelay:
		time.AfterFunc(throttledRefusalDelay, func() { r.refuse(responder, protocol.Throttled) })
	case writes.NeedsPreload():
		preload := preloadRequest{txn: request.Txn, part: writes, minByteCount: len(*writes) * preloadedWriteCostBytes, isCommit: true}
		responder := protocol.ReportWait(responder, protocol.LockWait)
		r.startPreload(preload, responder, func(tag []byte) {
			r.runOperation(r.global.NewCommit(request, tag, responder))
		})
	default:
		r.runCommitAfter(r.host.wan.TakeTokens(len(*writes)*inlineWriteCostBytes), request, responder)
	}
}

func (r *Replica) runCommitAfter(delay time.Duration, request *protocol.CommitRequest, responder protocol.Responder) {
	if delay == 0 {
		r.runOperation(r.global.NewCommit(request, nil, responder))
		return
	}
	// The delay is no sign of an unavailable leader.
	commit := r.global.NewCommit(request, nil, protocol.ReportWait(responder, protocol.LockWait))
	time.AfterFunc(delay, func() { r.runOperation(commit) })
}

// runUnlocked is replica.Config.RunUnlocked.
func (r *Replica) runUnlocked(work func()) {
	r.mutex.Unlock()
	defer r.mutex.Lock()
	eventloop.DetachIfSlow()
	work()
}

// publishGlobalEntry hands an applied entry's commits to this node's regional replicas, and only then
// lets their readers rely on its timestamp.
func (h *Host) publishGlobalEntry(applied global.AppliedEntry) {
	for records := range slices.Chunk(applied.Records, maxRecordsPerStep) {
		h.publishCommitRecords(records)
	}
	h.globalDecided.advance(applied.Closed)
	if slices.ContainsFunc(applied.Records, h.hasLocalParticipant) {
		h.noteExportWait()
	}
	h.observeExportLag()
	if applied.NeedsAcknowledgement {
		h.sendAcknowledgement(true)
	}
}

// publishCommitRecords takes the mutex of each replica once. One goroutine applies the global log, while many prepare
// attempts, so with a turn for each record a busy leader would gain attempts faster than it learns their outcomes.
func (h *Host) publishCommitRecords(records []*protocol.CommitRecord) {
	published := make([]clusterid.GroupID, 0, 64)
	for i, record := range records {
		for _, participant := range record.Participants {
			if slices.Contains(published, participant.Group) {
				continue
			}
			published = append(published, participant.Group)
			if r := h.findRegional(participant.Group); r != nil {
				r.learnCommits(records[i:])
			}
		}
	}
}

// learnCommits passes on those of records that name this replica's group.
func (r *Replica) learnCommits(records []*protocol.CommitRecord) {
	isThisGroup := func(participant protocol.Participant) bool { return participant.Group == r.state.Group.ID }
	r.mutex.Lock()
	defer r.finishStep()
	for _, record := range records {
		if slices.ContainsFunc(record.Participants, isThisGroup) {
			r.regional.LearnCommit(record)
		}
	}
}

// publishGlobalCheckpoint is publishGlobalEntry for the entries that a loaded checkpoint stands for.
func (h *Host) publishGlobalCheckpoint(closed hlc.Timestamp) {
	for _, r := range h.getReplicas() {
		if r.regional != nil {
			r.mutex.Lock()
			r.regional.LookUpCommitRecords()
			r.finishStep()
		}
	}
	h.globalDecided.advance(closed)
}

// publishTopologyLocked hands the stored topology to the node before the mutex is released. So whoever has read the
// schema at a timestamp knows of every fence below it (S20).
func (r *Replica) publishTopologyLocked() {
	pairs, err := r.scanLatestLocked(topology.RecordSpan)
	records := make([]topology.Record, len(pairs))
	for i := 0; i < len(pairs) && err == nil; i++ {
		records[i], err = topology.DecodeRow(pairs[i].Row)
	}
	if err != nil {
		r.state.Fail(err)
		return
	}
	r.host.MergeTopology(records...)
}

// FindCommitRecord implements regional.GlobalLog.
func (h *Host) FindCommitRecord(txn protocol.TxnID, group clusterid.GroupID, preparedAt hlc.Timestamp) (
	record *protocol.CommitRecord, mayBeDropped bool,
) {
	r := h.getGlobal()
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.global.FindCommitRecord(txn, group, preparedAt)
}

// ValidateGlobalReads runs global.Machine.ValidateReads on this node's replica.
func (h *Host) ValidateGlobalReads(reads []protocol.Read, limit hlc.Timestamp) (hlc.Timestamp, protocol.Status) {
	r := h.getGlobal()
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.global.ValidateReads(reads, limit)
}

func (h *Host) buildAcknowledgement() *leaderBatch {
	r := h.getGlobal()
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return &leaderBatch{acknowledgements: []global.Acknowledgement{r.global.BuildAcknowledgement()}}
}

// sendAcknowledgement is periodic, unless isAwaited says that an announced write waits for it.
func (h *Host) sendAcknowledgement(isAwaited bool) {
	batch := h.buildAcknowledgement()
	batch.isAwaited = isAwaited
	if !isAwaited {
		batch.witnessReports = h.listWitnessReports()
	}
	h.sendToGlobalLeader(batch)
}

func (h *Host) receiveBatch(batch *leaderBatch) {
	r := h.getGlobal()
	r.mutex.Lock()
	defer r.finishStep()
	for _, received := range batch.acknowledgements {
		r.global.ReceiveAcknowledgement(received, h.Clock.Physical())
		h.bulkPacer.recordAcknowledgement(received.GetProgress())
	}
	r.global.ReceiveWitnessReports(batch.witnessReports)
	for i := range batch.reports {
		r.global.ReceiveReport(&batch.reports[i])
	}
}

func (h *Host) dropExpiredAcknowledgements() {
	r := h.getGlobal()
	r.mutex.Lock()
	defer r.finishStep()
	r.global.DropExpiredAcknowledgements(h.Clock.Physical())
}

// ReleaseReadLease makes this process read only below its closed timestamp from now on, and tells the
// voters of the global group, so that no write waits for it after it has stopped.
func (h *Host) ReleaseReadLease() {
	r := h.getGlobal()
	r.mutex.Lock()
	r.global.ReleaseLease()
	r.finishStep()
	payload := codec.Append(nil, h.buildAcknowledgement())
	ctx, cancel := context.WithTimeout(h.ctx, protocol.ReadLeaseDuration)
	defer cancel()
	var calls sync.WaitGroup
	for _, voter := range h.GetTopology().Groups[clusterid.GlobalGroup].Voters {
		// A leader that misses the message waits until the lease ends.
		calls.Go(func() { _, _ = h.Transport.Call(ctx, voter, transport.Control, protocol.MethodAcknowledge, payload) })
	}
	calls.Wait()
}

// GetGlobalDecided returns the timestamp through which this node knows all global commits.
func (h *Host) GetGlobalDecided() hlc.Timestamp { return h.globalDecided.Get() }

// AwaitGlobalDecided waits until GetGlobalDecided has reached timestamp, or ctx ends.
func (h *Host) AwaitGlobalDecided(ctx context.Context, timestamp hlc.Timestamp) error {
	return h.globalDecided.await(ctx, timestamp, nil)
}

// WatchAnnouncement is global.Holder.WatchAnnouncement.
func (h *Host) WatchAnnouncement(txn protocol.TxnID) *global.AnnouncementWatch {
	return h.holder.WatchAnnouncement(txn)
}

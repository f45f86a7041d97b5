package replica

import (
	"context"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// Read leases (S13) let a node read leased global keys beyond its closed timestamp, up to a horizon
// X, while the global log stalls. In exchange a write is announced before it commits, and takes a
// timestamp above whatever each holder has relied on, or above X of a holder that stays silent.
const (
	// maxAnnouncedKeys is the size above which a write announces one span per index.
	maxAnnouncedKeys = 32
)

// holderID names one run of a node: a restart forgets what it relied on.
type holderID struct {
	node      kv.NodeID
	startedAt hlc.Timestamp
}

func (id *holderID) Code(c *codec.Codec) {
	codec.Uint(c, &id.node)
	codec.Int(c, &id.startedAt)
}

type leaseCommand struct {
	holders []holderID
	horizon hlc.Timestamp
}

func (*leaseCommand) getKind() commandKind { return kindLease }

func (m *leaseCommand) Code(c *codec.Codec) {
	codec.Messages(c, &m.holders)
	codec.Int(c, &m.horizon)
}

func (m *leaseCommand) applyLocked(r *Replica, _ uint64) {
	for _, holder := range m.holders {
		r.global.leases[holder] = max(r.global.leases[holder], m.horizon)
	}
}

func (r *Replica) maybeRenewLeasesLocked() {
	state, clock := r.leader.global, r.host.Clock
	now := clock.Physical()
	if now.Sub(state.lastLeaseAt).Abs() < protocol.ReadLeaseRenewalInterval || clock.Check() != nil {
		return
	}
	var holders []holderID
	for holder, last := range r.acknowledgements {
		if last.index != releasedLeaseIndex && now.Sub(last.closed) <= protocol.MaxHolderLag {
			holders = append(holders, holder)
		}
	}
	if len(holders) > 0 {
		state.lastLeaseAt = now
		r.proposeLocked(proposal{command: &leaseCommand{holders, now.Add(protocol.ReadLeaseDuration - clock.MaxOffset())}})
	}
}

// announcement suspends the leases on spans until the transaction's commit or withdrawal.
type announcement struct {
	txn   protocol.TxnID
	spans []kv.Span
	// wait is set on the proposing leader.
	wait *holderWait
}

func (*announcement) getKind() commandKind { return kindAnnounce }

func (m *announcement) Code(c *codec.Codec) {
	m.txn.Code(c)
	codec.Messages(c, &m.spans)
}

func (m *announcement) applyLocked(r *Replica, index uint64) {
	r.global.announcements[m.txn] = m
	r.global.needsAcknowledgement = true
	if m.wait != nil {
		m.wait.index, m.wait.silent = index, maps.Clone(r.global.leases)
		for _, received := range r.acknowledgements {
			m.wait.acknowledge(received)
		}
	}
}

type withdrawCommand struct{ txn protocol.TxnID }

func (*withdrawCommand) getKind() commandKind  { return kindWithdraw }
func (m *withdrawCommand) Code(c *codec.Codec) { m.txn.Code(c) }

func (m *withdrawCommand) applyLocked(r *Replica, _ uint64) { delete(r.global.announcements, m.txn) }

// getLeasedSpans returns spans that cover the leased keys among writes.
func getLeasedSpans(writes []protocol.Write) (spans []kv.Span) {
	var cover kv.Cover
	for _, write := range writes {
		switch {
		case kv.GetPartition(write.Key) != kv.LeasedGlobal:
		case write.Kind == protocol.Bulk || len(writes) <= maxAnnouncedKeys:
			spans = append(spans, write.GetSpan())
		default:
			cover.Add(write.Key)
		}
	}
	return append(spans, cover.ListSpans()...)
}

// extendClosedByLeaseLocked returns the highest timestamp, at most limit, through which every write
// to spans is known here. The mutex makes the check and the record of reliance atomic with respect
// to an announcement.
func (r *Replica) extendClosedByLeaseLocked(spans iter.Seq[kv.Span], limit hlc.Timestamp) hlc.Timestamp {
	closed := min(limit, r.closed.get())
	leased := min(limit, r.global.leases[r.host.holder])
	if leased <= closed || r.host.hasReleasedLease.Load() {
		return closed
	}
	for span := range spans {
		if kv.GetPartition(span.Start) != kv.LeasedGlobal {
			return closed
		}
		for _, announced := range r.global.announcements {
			if slices.ContainsFunc(announced.spans, span.Overlaps) {
				return closed
			}
		}
	}
	for relied := &r.host.reliedThrough; ; {
		if previous := relied.Load(); previous >= int64(leased) || relied.CompareAndSwap(previous, int64(leased)) {
			return leased
		}
	}
}

// acknowledgement says that holder has applied the log through index, and relied on its lease
// through at most relied before that. Sent periodically, it also asks for a renewal.
type acknowledgement struct {
	holder         holderID
	index          uint64
	closed, relied hlc.Timestamp
}

func (m *acknowledgement) Code(c *codec.Codec) {
	m.holder.Code(c)
	codec.Uint(c, &m.index)
	codec.Int(c, &m.closed)
	codec.Int(c, &m.relied)
}

// releasedLeaseIndex acknowledges every announcement, future ones included: the holder relies on no lease any more.
const releasedLeaseIndex = math.MaxUint64

func (r *Replica) buildAcknowledgement() acknowledgement {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	index := r.appliedIndex
	if r.host.hasReleasedLease.Load() {
		index = releasedLeaseIndex
	}
	return acknowledgement{r.host.holder, index, r.global.closed, hlc.Timestamp(r.host.reliedThrough.Load())}
}

// sendAcknowledgement is periodic, unless isAwaited says that an announced write waits for it.
func (h *Host) sendAcknowledgement(isAwaited bool) {
	h.sendToGlobalLeader(&leaderBatch{isAwaited: isAwaited, acknowledgements: []acknowledgement{h.getGlobal().buildAcknowledgement()}})
}

// ReleaseReadLease makes this process read only below its closed timestamp from now on, and tells the
// voters of the global group, so that no write waits for it after it has stopped.
func (h *Host) ReleaseReadLease() {
	r := h.getGlobal()
	r.mutex.Lock() // waits for the reads that rely on the lease
	h.hasReleasedLease.Store(true)
	r.unlock()
	payload := codec.Append(nil, &leaderBatch{acknowledgements: []acknowledgement{r.buildAcknowledgement()}})
	ctx, cancel := context.WithTimeout(h.ctx, protocol.ReadLeaseDuration)
	defer cancel()
	var calls sync.WaitGroup
	for _, voter := range h.GetTopology().Groups[kv.GlobalGroup].Voters {
		// A leader that misses the message waits until the lease ends.
		calls.Go(func() { _, _ = h.Transport.Call(ctx, voter, transport.Control, protocol.MethodAcknowledge, payload) })
	}
	calls.Wait()
}

func (r *Replica) receiveAcknowledgementLocked(received acknowledgement) {
	if received.index <= r.acknowledgements[received.holder].index {
		return
	}
	r.acknowledgements[received.holder] = received
	if r.leader != nil {
		for _, waiting := range r.leader.global.announced {
			waiting.wait.acknowledge(received)
		}
	}
}

// dropExpiredAcknowledgements forgets the holders whose last lease has ended.
func (r *Replica) dropExpiredAcknowledgements() {
	r.mutex.Lock()
	defer r.unlock()
	expired := r.host.Clock.Physical().Add(-protocol.MaxHolderLag - protocol.ReadLeaseDuration)
	maps.DeleteFunc(r.acknowledgements, func(_ holderID, last acknowledgement) bool { return last.closed < expired })
}

// holderWait tracks which timestamp an announced write must exceed.
type holderWait struct {
	// index is that of the announcement, or zero until it is applied.
	index uint64
	// silent holds X of the holders that have not acknowledged.
	silent map[holderID]hlc.Timestamp
	relied hlc.Timestamp
}

func (w *holderWait) acknowledge(received acknowledgement) {
	if _, isSilent := w.silent[received.holder]; isSilent && received.index >= w.index {
		delete(w.silent, received.holder)
		w.relied = max(w.relied, received.relied)
	}
}

func (w *holderWait) getBound() hlc.Timestamp {
	if w.index == 0 {
		return hlc.MaxTimestamp
	}
	bound := w.relied
	for _, leased := range w.silent {
		bound = max(bound, leased)
	}
	return bound
}

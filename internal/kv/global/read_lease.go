package global

import (
	"iter"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// Read leases (S13) let a node read leased global keys beyond its closed timestamp, up to the lease's
// expiry, while the global log stalls. In exchange a write is announced before it commits. It takes a
// timestamp above every read that a holder has served under its lease, or above the expiry of a holder
// that does not respond.

// maxAnnouncedKeys is the size above which a write announces one span per index.
const maxAnnouncedKeys = 32

// holderID names one run of a node: a restart forgets which reads it has served.
type holderID struct {
	node      kv.NodeID
	startedAt hlc.Timestamp
}

func (id *holderID) Code(c *codec.Codec) {
	codec.Uint(c, &id.node)
	codec.Int(c, &id.startedAt)
}

// Holder is one process's use of its read leases. It outlasts the process's machines.
type Holder struct {
	id holderID
	// maxLeasedReadTimestamp is the highest timestamp of a read or validation that needed the lease.
	maxLeasedReadTimestamp atomic.Int64
	hasReleased            atomic.Bool
}

// NewHolder returns the holder for the run of node that began at startedAt.
func NewHolder(node kv.NodeID, startedAt hlc.Timestamp) *Holder {
	return &Holder{id: holderID{node, startedAt}}
}

func (h *Holder) recordLeasedRead(timestamp hlc.Timestamp) {
	for {
		previous := h.maxLeasedReadTimestamp.Load()
		if previous >= int64(timestamp) {
			return
		}
		h.maxLeasedReadTimestamp.CompareAndSwap(previous, int64(timestamp))
	}
}

// ReleaseLease makes this process read only below its closed timestamp from now on. The exclusive mutex
// ensures that no read is using the lease.
func (m *Machine) ReleaseLease() { m.holder.hasReleased.Store(true) }

type leaseCommand struct {
	holders []holderID
	expiry  hlc.Timestamp
}

func (*leaseCommand) GetKind() replica.CommandKind { return replica.KindLease }

func (l *leaseCommand) Code(c *codec.Codec) {
	codec.Messages(c, &l.holders)
	codec.Int(c, &l.expiry)
}

func (m *Machine) applyLease(command *leaseCommand) {
	for _, holder := range command.holders {
		m.leases[holder] = max(m.leases[holder], command.expiry)
	}
}

func (m *Machine) maybeRenewLeases(physical hlc.Timestamp) {
	if physical.Sub(m.leadership.lastLeaseAt).Abs() < protocol.ReadLeaseRenewalInterval {
		return
	}
	var holders []holderID
	for holder, last := range m.acknowledgements {
		if last.index != releasedLeaseIndex && physical.Sub(last.closed) <= protocol.MaxHolderLag {
			holders = append(holders, holder)
		}
	}
	if len(holders) > 0 {
		m.leadership.lastLeaseAt = physical
		m.AppendCommand(&leaseCommand{holders, physical.Add(protocol.ReadLeaseDuration - m.MaxOffset)})
	}
}

// announcement suspends the leases on spans until the transaction's commit or withdrawal.
type announcement struct {
	txn   protocol.TxnID
	spans []kv.Span
	// wait is set on the proposing leader.
	wait *holderWait
}

func (*announcement) GetKind() replica.CommandKind { return replica.KindAnnounce }

func (a *announcement) Code(c *codec.Codec) {
	a.txn.Code(c)
	codec.Messages(c, &a.spans)
}

func (m *Machine) applyAnnouncement(announced *announcement, index uint64) {
	m.announcements[announced.txn] = announced
	m.applied.NeedsAcknowledgement = true
	if announced.wait == nil {
		return
	}
	announced.wait.index = index
	announced.wait.unacknowledged = maps.Clone(m.leases)
	for _, received := range m.acknowledgements {
		announced.wait.acknowledge(received)
	}
}

type withdrawCommand struct{ txn protocol.TxnID }

func (*withdrawCommand) GetKind() replica.CommandKind { return replica.KindWithdraw }
func (w *withdrawCommand) Code(c *codec.Codec)        { w.txn.Code(c) }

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

// extendClosedByLease returns the highest timestamp, at most limit, through which every write to spans is
// known here. The mutex makes the check and recordLeasedRead atomic with respect to an announcement.
func (m *Machine) extendClosedByLease(spans iter.Seq[kv.Span], limit hlc.Timestamp) hlc.Timestamp {
	closed := m.Closed.Get()
	if closed >= limit {
		return limit
	}
	leased := min(limit, m.leases[m.holder.id])
	if leased <= closed || !m.IsLoaded || m.holder.hasReleased.Load() {
		return closed
	}
	for span := range spans {
		if kv.GetPartition(span.Start) != kv.LeasedGlobal || m.isAnnounced(span) {
			return closed
		}
	}
	m.holder.recordLeasedRead(leased)
	return leased
}

func (m *Machine) isAnnounced(span kv.Span) bool {
	for _, announced := range m.announcements {
		if slices.ContainsFunc(announced.spans, span.Overlaps) {
			return true
		}
	}
	return false
}

// Acknowledgement says that a holder has applied the log through index, and which reads it served under
// its lease before that. Sent periodically, it also asks for a renewal.
type Acknowledgement struct {
	holder                 holderID
	index                  uint64
	closed                 hlc.Timestamp
	maxLeasedReadTimestamp hlc.Timestamp
}

// Code implements codec.Message.
func (a *Acknowledgement) Code(c *codec.Codec) {
	a.holder.Code(c)
	codec.Uint(c, &a.index)
	codec.Int(c, &a.closed)
	codec.Int(c, &a.maxLeasedReadTimestamp)
}

// releasedLeaseIndex acknowledges every announcement, future ones included: the holder uses no lease any more.
const releasedLeaseIndex = math.MaxUint64

// BuildAcknowledgement returns this process's acknowledgement. It only reads.
func (m *Machine) BuildAcknowledgement() Acknowledgement {
	index := m.AppliedIndex
	if m.holder.hasReleased.Load() {
		index = releasedLeaseIndex
	}
	return Acknowledgement{m.holder.id, index, m.closed, hlc.Timestamp(m.holder.maxLeasedReadTimestamp.Load())}
}

// ReceiveAcknowledgement records an acknowledgement, which may be repeated or out of order.
func (m *Machine) ReceiveAcknowledgement(received Acknowledgement) {
	if received.index <= m.acknowledgements[received.holder].index {
		return
	}
	m.acknowledgements[received.holder] = received
	if m.leadership != nil {
		for _, waiting := range m.leadership.announced {
			waiting.wait.acknowledge(received)
		}
	}
}

// DropExpiredAcknowledgements forgets the holders whose last lease has ended by the physical clock.
func (m *Machine) DropExpiredAcknowledgements(physical hlc.Timestamp) {
	expired := physical.Add(-protocol.MaxHolderLag - protocol.ReadLeaseDuration)
	maps.DeleteFunc(m.acknowledgements, func(_ holderID, last Acknowledgement) bool { return last.closed < expired })
}

// holderWait tracks which timestamp an announced write must exceed.
type holderWait struct {
	// index is that of the announcement, or zero until it is applied.
	index uint64
	// unacknowledged holds the lease expiry of each holder that has not acknowledged.
	unacknowledged         map[holderID]hlc.Timestamp
	maxLeasedReadTimestamp hlc.Timestamp
}

func (w *holderWait) acknowledge(received Acknowledgement) {
	if _, isAwaited := w.unacknowledged[received.holder]; isAwaited && received.index >= w.index {
		delete(w.unacknowledged, received.holder)
		w.maxLeasedReadTimestamp = max(w.maxLeasedReadTimestamp, received.maxLeasedReadTimestamp)
	}
}

func (w *holderWait) getBound() hlc.Timestamp {
	if w.index == 0 {
		return hlc.MaxTimestamp
	}
	bound := w.maxLeasedReadTimestamp
	for _, expiry := range w.unacknowledged {
		bound = max(bound, expiry)
	}
	return bound
}

package global

import (
	"maps"
	"math"
	"sync"
	"sync/atomic"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvkey"
)

// Read leases (S13) let a node read leased global keys beyond its closed timestamp, up to the lease's
// expiry, while the global log stalls. In exchange a write is announced before it commits. It takes a
// timestamp above every read that a holder has served under its lease, or above the expiry of a holder
// that does not respond.

// holderID names one run of a node: a restart forgets which reads it has served.
type holderID struct {
	node      clusterid.NodeID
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
	// watches maps the protocol.TxnID of each watched commit to its *AnnouncementWatch.
	watches sync.Map
}

// NewHolder returns the holder for the run of node that began at startedAt.
func NewHolder(node clusterid.NodeID, startedAt hlc.Timestamp) *Holder {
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
	if m.leadership != nil {
		m.leadership.sharedWait = nil
	}
}

func (m *Machine) maybeRenewLeases(physical hlc.Timestamp) {
	if physical.Sub(m.leadership.lastLeaseAt).Abs() < protocol.ReadLeaseRenewalInterval {
		return
	}
	var holders []holderID
	for holder, last := range m.acknowledgements {
		isResponsive := physical.Sub(last.receivedAt) <= protocol.MaxAcknowledgementAge
		if isResponsive && last.index != releasedLeaseIndex && physical.Sub(last.closed) <= protocol.MaxHolderLag {
			holders = append(holders, holder)
		}
	}
	if len(holders) > 0 {
		m.leadership.lastLeaseAt = physical
		m.AppendCommand(&leaseCommand{holders, physical.Add(protocol.ReadLeaseDuration - m.MaxOffset)})
	}
}

// extendClosedByLease returns the highest timestamp, at most limit, through which every write to spans is
// known here. The mutex makes the check and recordLeasedRead atomic with respect to an announcement.
func (m *Machine) extendClosedByLease(request *protocol.ReadRequest, limit hlc.Timestamp) hlc.Timestamp {
	closed := m.Closed.Get()
	if closed >= limit {
		return limit
	}
	leased := min(limit, m.leases[m.holder.id])
	if leased <= closed || !m.IsLoaded || m.holder.hasReleased.Load() {
		return closed
	}
	for span := range request.Spans {
		if kvkey.GetPartition(span.Start) != kvkey.LeasedGlobal || m.announcedSpans.overlaps(span) {
			return closed
		}
	}
	m.holder.recordLeasedRead(leased)
	return leased
}

// Acknowledgement says that a holder has applied the log through index, and which reads it served under
// its lease before that. Sent periodically, it also asks for a renewal.
type Acknowledgement struct {
	holder                 holderID
	index                  uint64
	closed                 hlc.Timestamp
	maxLeasedReadTimestamp hlc.Timestamp
	// receivedAt is the receiver's physical clock, and is not sent.
	receivedAt hlc.Timestamp
}

// Code implements codec.Message.
func (a *Acknowledgement) Code(c *codec.Codec) {
	a.holder.Code(c)
	codec.Uint(c, &a.index)
	codec.Int(c, &a.closed)
	codec.Int(c, &a.maxLeasedReadTimestamp)
}

// GetProgress returns the sender, and the closed timestamp of the last entry that it had applied.
func (a *Acknowledgement) GetProgress() (clusterid.NodeID, hlc.Timestamp) {
	return a.holder.node, a.closed
}

// releasedLeaseIndex acknowledges every announcement, future ones included: the holder uses no lease any more.
const releasedLeaseIndex = math.MaxUint64

// BuildAcknowledgement returns this process's acknowledgement. It only reads.
func (m *Machine) BuildAcknowledgement() Acknowledgement {
	index := m.AppliedIndex
	if m.holder.hasReleased.Load() {
		index = releasedLeaseIndex
	}
	return Acknowledgement{
		holder: m.holder.id, index: index, closed: m.closed,
		maxLeasedReadTimestamp: hlc.Timestamp(m.holder.maxLeasedReadTimestamp.Load()),
	}
}

// ReceiveAcknowledgement records an acknowledgement, which may be repeated or out of order.
func (m *Machine) ReceiveAcknowledgement(received Acknowledgement, physical hlc.Timestamp) {
	if received.index <= m.acknowledgements[received.holder].index {
		return
	}
	received.receivedAt = physical
	m.acknowledgements[received.holder] = received
	if m.leadership != nil {
		for _, wait := range m.leadership.holderWaits {
			wait.acknowledge(received)
		}
	}
}

// DropExpiredAcknowledgements forgets the holders whose last lease has ended by the physical clock.
func (m *Machine) DropExpiredAcknowledgements(physical hlc.Timestamp) {
	expired := physical.Add(-protocol.MaxHolderLag - protocol.ReadLeaseDuration)
	maps.DeleteFunc(m.acknowledgements, func(_ holderID, last Acknowledgement) bool { return last.closed < expired })
}

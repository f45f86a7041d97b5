package regional

import (
	"bytes"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvrow"
)

// A forwarded write commits only with a receipt in the log of the group that its gateway named. So that group's leader
// can tell the gateway of a commit whose reply was lost, or promise that there will be none (S28).

const (
	// A generation of receipts ends after receiptGenerationDuration, or at maxReceiptGenerationBytes.
	receiptGenerationDuration = protocol.OutcomeRetention
	maxReceiptGenerationBytes = 16 << 20
	// receiptOverheadBytes estimates the memory of one request or commit in a receiptGeneration.
	receiptOverheadBytes = 32
)

type committedReceipt struct {
	commitTimestamp hlc.Timestamp
	result          []byte
}

type receiptGeneration struct {
	// indexes refers to commits. It has no pointers for the garbage collector to visit.
	indexes   map[kv.ForwardID]int32
	commits   []committedReceipt
	byteCount int
	// newest is the highest SentAt in indexes.
	startedAt, newest hlc.Timestamp
}

// receiptLog has the receipts of recent commits. No checkpoint stores it.
type receiptLog struct {
	current, previous receiptGeneration
	// droppedThrough is at least the SentAt of every committed request that the generations lack.
	droppedThrough hlc.Timestamp
}

// add does nothing for an attempt without a receipt.
func (l *receiptLog) add(committed *attempt) {
	receipt, g := committed.Receipt, &l.current
	if receipt == nil {
		return
	}
	if g.byteCount >= maxReceiptGenerationBytes {
		l.rotate(committed.timestamp)
	}
	if g.indexes == nil {
		g.indexes = map[kv.ForwardID]int32{}
	}
	for _, id := range receipt.Requests {
		g.indexes[id], g.newest = int32(len(g.commits)), max(g.newest, id.SentAt)
	}
	// Result is a part of a log entry.
	g.commits = append(g.commits, committedReceipt{committed.commitTimestamp, bytes.Clone(receipt.Result)})
	g.byteCount += len(receipt.Result) + receiptOverheadBytes*(1+len(receipt.Requests))
}

func (l *receiptLog) rotate(now hlc.Timestamp) {
	l.droppedThrough = max(l.droppedThrough, l.previous.newest)
	l.previous, l.current = l.current, receiptGeneration{startedAt: now}
}

func (l *receiptLog) dropExpired(now hlc.Timestamp) {
	if now > l.current.startedAt.Add(receiptGenerationDuration) {
		l.rotate(now)
	}
}

func (l *receiptLog) find(id kv.ForwardID) *committedReceipt {
	for _, g := range []*receiptGeneration{&l.current, &l.previous} {
		if index, isListed := g.indexes[id]; isListed {
			return &g.commits[index]
		}
	}
	return nil
}

// receiptCutoffs is a leader's promise to refuse receipts.
type receiptCutoffs struct {
	// inherited is the start of the leadership, which covers the cutoffs of all predecessors (S3).
	inherited hlc.Timestamp
	// byGateway has the highest SentAt that each gateway has looked up.
	byGateway map[clusterid.NodeID]hlc.Timestamp
}

// acceptsReceipt reports whether a prepare with receipt, which may be nil, may be logged at now.
func (m *Machine) acceptsReceipt(receipt *kv.Receipt, now hlc.Timestamp) bool {
	if receipt == nil {
		return true
	}
	cutoffs := &m.leadership.receiptCutoffs
	return !slices.ContainsFunc(receipt.Requests, func(id kv.ForwardID) bool {
		// Load relies on the prepare timestamp being at least SentAt.
		return id.SentAt <= max(cutoffs.inherited, cutoffs.byGateway[id.Gateway]) || id.SentAt > now
	})
}

// FindReceipt serves a protocol.ReceiptRequest.
func (m *Machine) FindReceipt(id kv.ForwardID, now replica.Instant) *protocol.Response {
	if !now.HasLease {
		return &protocol.Response{Status: protocol.NotLeader}
	}
	if committed := m.receipts.find(id); committed != nil {
		return &protocol.Response{Status: protocol.Committed, Timestamp: committed.commitTimestamp, Rows: []kvrow.Row{committed.result}}
	}
	cutoffs := &m.leadership.receiptCutoffs
	if cutoffs.byGateway == nil {
		cutoffs.byGateway = map[clusterid.NodeID]hlc.Timestamp{}
	}
	cutoffs.byGateway[id.Gateway] = max(cutoffs.byGateway[id.Gateway], id.SentAt)
	switch {
	case now.Timestamp < id.SentAt || m.hasUndecidedReceipt(id):
		return &protocol.Response{Status: protocol.NotReady}
	case id.SentAt <= m.receipts.droppedThrough:
		return &protocol.Response{Status: protocol.TooOld}
	}
	return &protocol.Response{Status: protocol.Aborted}
}

func (m *Machine) hasUndecidedReceipt(id kv.ForwardID) bool {
	for pending := range m.listAttempts {
		if pending.Receipt != nil && !pending.isDecided() && slices.Contains(pending.Receipt.Requests, id) {
			return true
		}
	}
	return false
}

package replication

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// streamKind selects one of the ordered streams of envelopes to a peer.
type streamKind uint8

const (
	controlStream  streamKind = iota // small messages that must not wait behind entries
	logStream                        // entries and their acknowledgements
	mirroredStream                   // the same, on two connections at once
	streamCount
)

var streamClasses = [streamCount][]transport.Class{
	controlStream: {transport.Control}, logStream: {transport.Log}, mirroredStream: {
		transport.LogAlternate, transport.Log,
	},
}

// peer is this node's state about another node.
type peer struct {
	id       clusterid.NodeID
	outboxes [streamCount]outbox

	sentMirrorSequence     uint64
	receivedMirrorSequence uint64

	observation
}

// outbox collects the messages of one event, for one peer and stream.
type outbox struct {
	peer     *peer
	stream   streamKind
	messages []message
	dataSize int
}

func (m *Manager) getPeer(id clusterid.NodeID) *peer {
	p := m.peers[id]
	if p == nil {
		p = &peer{id: id}
		for stream := range streamCount {
			p.outboxes[stream] = outbox{peer: p, stream: stream}
		}
		m.peers[id] = p
	}
	return p
}

// send queues body, which holds dataSize bytes of entries, until the end of the current event.
func (m *Manager) send(to clusterid.NodeID, stream streamKind, group clusterid.GroupID, body messageBody, dataSize int) {
	if to == m.config.Node {
		return // addressed to a former identity of this node
	}
	box := &m.getPeer(to).outboxes[stream]
	if len(box.messages) == 0 {
		m.filledOutboxes = append(m.filledOutboxes, box)
	} else if box.dataSize > maxEnvelopeSize {
		m.flushOutbox(box)
	}
	box.messages = append(box.messages, message{body.getKind(), group, body})
	box.dataSize += dataSize
}

func (m *Manager) flushOutbox(box *outbox) {
	m.outgoing = envelope{
		sender: m.getDiskProgress(), startSequence: m.startSequence, unverifiedStarts: m.unverifiedStarts,
		messages: box.messages,
	}
	if box.stream == mirroredStream {
		box.peer.sentMirrorSequence++
		m.outgoing.mirrorSequence = box.peer.sentMirrorSequence
	}
	payload := codec.Append(m.sendBuffer[:0], &m.outgoing)
	if cap(payload) <= 2*maxBatchSize {
		m.sendBuffer = payload
	}
	hasEntries := box.dataSize > 0 && box.stream != controlStream
	clear(box.messages)
	box.messages, box.dataSize = box.messages[:0], 0

	method, classes := protocol.MethodEnvelope, streamClasses[box.stream]
	if hasEntries && !m.isInLocalRegion(box.peer.id) {
		if condensed := m.sideloader.Condense(box.peer.id, payload, len(classes)); condensed != nil {
			method, payload = protocol.MethodCondensedEnvelope, condensed
		}
	}
	for _, class := range classes {
		m.config.Transport.Send(box.peer.id, class, method, payload)
	}
}

// handleEnvelope runs on the reader goroutine of a connection.
func (m *Manager) handleEnvelope(request transport.Request) {
	var incoming envelope
	if err := codec.Decode(request.Payload, &incoming); err != nil {
		m.config.Logger.Warn("dropped a malformed replication message", "from", request.From, "error", err)
		return
	}
	incoming.detachEntries(len(request.Payload))
	if !m.lockIfRunning() {
		return
	}
	mode := applyInBackground
	if from := m.getPeer(request.From); m.admitEnvelope(from, &incoming) && !from.isDuplicate(&incoming) {
		for _, message := range incoming.messages {
			mode = max(mode, m.handleMessage(from, message))
		}
	}
	m.dispatchAndUnlock(mode)
}

// isDuplicate reports whether the other path has already delivered the envelope, and records it.
func (p *peer) isDuplicate(incoming *envelope) bool {
	isDuplicate := incoming.mirrorSequence != 0 && incoming.mirrorSequence <= p.receivedMirrorSequence
	p.receivedMirrorSequence = max(p.receivedMirrorSequence, incoming.mirrorSequence)
	return isDuplicate
}

// handleMessage returns applyInline for the messages of the log streams. The reader of the control
// connection never calls a state machine, which could delay a heartbeat.
func (m *Manager) handleMessage(from *peer, message message) applyMode {
	switch body := message.body.(type) {
	case *diskCheckResult:
		m.handleDiskCheckResult(from, body)
	case *logEndRequest:
		m.handleLogEndRequest(from, message.group, body)
	case *raftMessage:
		m.detectLostMember(message.group, body)
	case *copyStateRequest:
		m.handleCopyStateRequest(from.id, message.group)
	case *entryBatch, *copyState:
		if w := m.witnesses[message.group]; w != nil {
			w.handleMessage(from.id, body)
		}
	}
	g := m.groups[message.group]
	if g == nil || g.isFenced {
		return applyInBackground
	}
	g.markChanged()
	switch body := message.body.(type) {
	case *raftMessage:
		if g.member != nil && g.member.id == body.To && getNode(body.From) == from.id {
			g.member.receive(body)
		}
		if isLogMessage(body.Type) {
			return applyInline
		}
	case *commitNotice:
		if g.member != nil {
			g.member.handleCommitNotice(body)
		}
		return applyInline
	case *leaseGrant:
		if g.member != nil {
			g.member.handleLeaseGrant(body)
		}
		return applyInline
	case *logEndReply:
		if g.member != nil {
			g.member.handleLogEndReply(from, body)
		}
	case *copyState:
		if g.member != nil {
			g.member.copiedEnds[from.id] = body.committed
		}
	case *entryBatch:
		g.handleEntryBatch(from.id, &body.EntryBatch)
		return applyInline
	case *subscription:
		g.handleSubscription(from.id, &body.Subscription)
	case *membershipProbe:
		if g.member != nil && getNode(body.member) == from.id {
			g.member.handleMembershipProbe(body)
		}
	case *removal:
		if g.member != nil && g.member.id == body.member {
			g.discardMember("removed from the group")
		}
	case *lagReport:
		g.leadEstimator.addReport(from.id, body.lag, m.now)
	}
	return applyInBackground
}

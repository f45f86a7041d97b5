package transport

import (
	"sync/atomic"

	"regionsql/internal/clusterversion"
)

// One-way messages get no reply, so monitoring their receiver and their connections would take more frames than
// they do. Instead each message carries a receipt: the ordered classes on which its sender has received messages
// since its previous receipt. That proves both directions, and so replaces a heartbeat (heartbeat.go) and the
// keepalives of those connections (keepalive.go). A node without messages for the peer sends one keepalive for all.

// classSet has one bit per Class. A message's header holds it in the field callID.
type classSet = uint64

// returnedReceiptBit acknowledges a keepalive with a receipt, so that the receiver of a stream needs no heartbeats
// either. It causes no keepalive.
const returnedReceiptBit classSet = 1 << classCount

// getReceiptBit returns zero for a striped class, whose connections neither carry nor get receipts.
func (c Class) getReceiptBit() classSet {
	if c.isStriped() {
		return 0
	}
	return 1 << c
}

// receiptState is shared by all connections with one node.
type receiptState struct {
	// unsent holds the classes for the next receipt.
	unsent atomic.Uint64
	// lastMessageTick is Transport.tickCount at the last message, other than a keepalive, that could carry a receipt.
	lastMessageTick atomic.Uint64
	// received holds each class from its receipt until the next check of its connection.
	received atomic.Uint64
	// receivedAt is the monotonic time of the last receipt since the previous heartbeat tick, or zero.
	receivedAt atomic.Int64
}

func (c *connection) usesReceipts() bool {
	return !c.class.isStriped() && clusterversion.Version(c.transport.requiredVersion.Load()) >= clusterversion.Version6
}

// takeReceipt returns the receipt for an outgoing message of method.
func (c *connection) takeReceipt(method Method) classSet {
	if !c.usesReceipts() {
		return 0
	}
	receipts := &c.traffic.receipts
	if method != methodHeartbeat {
		receipts.lastMessageTick.Store(c.transport.tickCount.Load())
	}
	return receipts.unsent.Swap(0)
}

// recordFrame notes which acknowledgement an incoming frame needs, and stores its receipt.
func (c *connection) recordFrame(h header) {
	receipts := &c.traffic.receipts
	if h.kind == kindMessage && h.callID != 0 {
		receipts.received.Or(h.callID)
		receipts.receivedAt.Store(int64(c.transport.readMonotonicClock()))
	}
	switch {
	case c.peer != nil:
		if h.kind == kindMessage && h.callID != 0 {
			receipts.unsent.Or(returnedReceiptBit)
		}
	case h.kind == kindMessage && h.method != methodHeartbeat && c.usesReceipts():
		receipts.unsent.Or(c.class.getReceiptBit())
	default:
		setFlag(&c.needsKeepalive)
	}
}

// hasUnsentReceipt is for an accepted connection.
func (c *connection) hasUnsentReceipt() bool {
	return c.traffic.receipts.unsent.Load()&c.class.getReceiptBit() != 0
}

// isReceiptDue reports whether a keepalive must carry the receipt of an accepted connection. The receipt waits for
// a message if there was one in the last interval. The intervals are those that peer.isHeartbeatDue expects.
func (c *connection) isReceiptDue(tick uint64) bool {
	intervalTicks := uint64(distantReceiptInterval / tickInterval)
	if c.isInLocalRegion() {
		intervalTicks = uint64(nearbyReceiptInterval / tickInterval)
	}
	return c.hasUnsentReceipt() && tick%intervalTicks == 0 && tick > c.traffic.receipts.lastMessageTick.Load()+intervalTicks
}

// takeReceivedReceipt reports whether a dialed connection has had a receipt since the previous call.
func (c *connection) takeReceivedReceipt() bool {
	bit := c.class.getReceiptBit()
	return c.traffic.receipts.received.And(^bit)&bit != 0
}

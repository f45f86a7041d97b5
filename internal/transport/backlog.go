package transport

import (
	"time"

	"regionsql/internal/clusterid"
)

// ProbeBacklog sends node a heartbeat behind the foreground calls of the connection that has the most outstanding, and
// calls report with how much longer than the round-trip time the reply took. Calls that wait for a lock or a disk do not
// delay it. report must not block, and is not called if there is no direct connection or no reply. For this node it gets 0.
func (t *Transport) ProbeBacklog(node clusterid.NodeID, report func(time.Duration)) {
	if t.isSelf(node) {
		report(0)
		return
	}
	c, sentAt := t.getPeer(node).findBusiestConnection(), time.Now()
	if c == nil {
		return
	}
	c.sendRequest(methodHeartbeat, nil, func(_ []byte, err error) {
		if err == nil {
			report(max(time.Since(sentAt)-c.peer.getRoundTrip(), 0))
		}
	})
}

// NoteBacklog keeps this node's own queue from marking it as slow until the next tick.
func (t *Transport) NoteBacklog() { t.latency.sendsBacklog.Store(true) }

// ProbeQueueDelay calls report with how much longer than the round-trip time a probe of node took, unless that
// fails. report must not block. It is for a sender that raises its rate until a queue forms.
func (t *Transport) ProbeQueueDelay(node clusterid.NodeID, report func(time.Duration)) {
	t.NoteBacklog()
	sentAt, roundTrip := time.Now(), t.RoundTrip(node)
	t.Start(node, Control, methodProbe, nil, func(_ []byte, err error) {
		if err == nil {
			report(time.Since(sentAt) - roundTrip)
		}
	})
}

func (p *peer) findBusiestConnection() (busiest *connection) {
	maxCallCount := -1
	for stripe := range stripeCount {
		if c := p.connections[Foreground][stripe].Load(); c != nil && c.established.Load() {
			if count := c.countCalls(); count > maxCallCount {
				busiest, maxCallCount = c, count
			}
		}
	}
	return busiest
}

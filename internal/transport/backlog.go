package transport

import (
	"context"
	"maps"
	"slices"
	"time"

	"regionsql/internal/clusterid"
)

// minBacklogCallCount is the number of outstanding calls below which a connection is not probed.
const minBacklogCallCount = 16

// ListBackloggedPeers returns the nodes that MeasurePeerQueueDelay would probe, the busiest first.
func (t *Transport) ListBackloggedPeers() []clusterid.NodeID {
	callCounts := map[clusterid.NodeID]int{}
	for node, p := range *t.peers.Load() {
		if c := p.findBusiestConnection(); c != nil {
			callCounts[node] = c.countCalls()
		}
	}
	return slices.SortedFunc(maps.Keys(callCounts), func(a, b clusterid.NodeID) int { return callCounts[b] - callCounts[a] })
}

// MeasurePeerQueueDelay sends a nearby node a heartbeat behind the foreground calls of the connection that has
// the most outstanding, and returns how much longer than the round-trip time the reply took. Calls that
// wait for a lock or a disk do not delay it. It returns 0 if there are few calls or no reply.
func (t *Transport) MeasurePeerQueueDelay(ctx context.Context, node clusterid.NodeID) time.Duration {
	c := t.getPeer(node).findBusiestConnection()
	if c == nil {
		return 0
	}
	start, w := time.Now(), t.waiters.Get().(*waiter)
	if _, err := t.waitForReply(ctx, w, c, c.sendRequest(methodHeartbeat, nil, w.complete)); err != nil {
		return 0
	}
	return max(time.Since(start)-c.peer.getRoundTrip(), 0)
}

// ProbeQueueDelay calls report with how much longer than the round-trip time a probe of node took, unless that
// fails. report must not block. It is for a sender that raises its rate until a queue forms.
func (t *Transport) ProbeQueueDelay(node clusterid.NodeID, report func(time.Duration)) {
	t.latency.sendsBacklog.Store(true)
	sentAt, roundTrip := time.Now(), t.RoundTrip(node)
	t.Start(node, Control, methodProbe, nil, func(_ []byte, err error) {
		if err == nil {
			report(time.Since(sentAt) - roundTrip)
		}
	})
}

func (p *peer) findBusiestConnection() (busiest *connection) {
	maxCallCount := minBacklogCallCount - 1
	for stripe := 0; stripe < stripeCount && !p.isDistant(); stripe++ {
		if c := p.connections[Foreground][stripe].Load(); c != nil && c.established.Load() {
			if count := c.countCalls(); count > maxCallCount {
				busiest, maxCallCount = c, count
			}
		}
	}
	return busiest
}

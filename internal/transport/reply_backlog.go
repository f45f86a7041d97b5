package transport

import (
	"io"
	"sync/atomic"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

// minBacklogReplyBytes is the size from which a reply measures the backlog of its connection.
const minBacklogReplyBytes = 4 << 10

// replyBacklog describes the latest bytes of a large reply that a connection has received.
type replyBacklog struct {
	// age is the time from when the peer queued that reply until receivedAt, which is monotonic.
	age, receivedAt atomic.Int64
}

// backlogReader reads the payload of a large reply, whose frame has the timestamp queuedAt.
type backlogReader struct {
	io.Reader
	connection *connection
	queuedAt   hlc.Timestamp
}

func (r *backlogReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	if c := r.connection; byteCount > 0 {
		c.replyBacklog.age.Store(int64(c.transport.config.Clock.Physical().Sub(r.queuedAt)))
		c.replyBacklog.receivedAt.Store(int64(c.transport.readMonotonicClock()))
	}
	return byteCount, err
}

// GetReplyBacklog returns how long the large Foreground replies that have been arriving from node after since had waited
// for the link. It grows only while bytes arrive. A connection is ordered, so the replies behind those wait as long.
func (t *Transport) GetReplyBacklog(node clusterid.NodeID, since time.Time) time.Duration {
	if t.isSelf(node) {
		return 0
	}
	p := t.getPeer(node)
	if current := p.getRoute(); current != nil {
		p = current.relay
	}
	var age time.Duration
	for stripe := range stripeCount {
		c := p.connections[Foreground][stripe].Load()
		if c != nil && time.Duration(c.replyBacklog.receivedAt.Load()) > since.Sub(t.startTime) {
			age = max(age, time.Duration(c.replyBacklog.age.Load()))
		}
	}
	return max(age-p.getRoundTrip()/2-t.config.Clock.MaxOffset(), 0)
}

package transport

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// One connection can drop its packets while the peer answers on the others, and TCP takes a quarter of an
// hour to give up. So the accepting side acknowledges activity from a timer, and the dialing side closes
// a connection whose writes stay unacknowledged. A long transfer or a slow handler delays no acknowledgement.
// The timer visits only the connections that have had activity.

const keepaliveInterval = 2 * tickInterval

var errNoKeepalive = errors.New("the connection has stopped delivering data")

// activityCounter counts the starts and the ends of a connection's reads, so it is odd while the reader
// waits for data.
type activityCounter struct {
	connection *connection
	reader     io.Reader
	count      atomic.Uint64
}

func (a *activityCounter) Read(buffer []byte) (int, error) {
	a.count.Add(1)
	byteCount, err := a.reader.Read(buffer)
	a.count.Add(1)
	a.connection.markActive()
	return byteCount, err
}

// keepaliveState belongs to the heartbeat goroutine.
type keepaliveState struct {
	seenReadCount uint64
	// unacknowledgedFor is the time since the first write after the last read, or zero. It advances with
	// the checks, so a pause of this process does not count.
	unacknowledgedFor time.Duration
	// seenCallIDs holds lastCallID at the previous two checks, the older first.
	seenCallIDs [2]uint64
}

// activeConnections holds the connections that the next tick visits.
type activeConnections struct {
	mutex       sync.Mutex
	connections []*connection
}

// markActive must follow the change that the next check is to see.
func (c *connection) markActive() {
	if c.remote == 0 || c.isActive.Load() || c.isActive.Swap(true) {
		return
	}
	active := &c.transport.active
	active.mutex.Lock()
	defer active.mutex.Unlock()
	active.connections = append(active.connections, c)
}

func (a *activeConnections) takeAll() []*connection {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	taken := a.connections
	a.connections = make([]*connection, 0, len(taken))
	return taken
}

// checkConnections runs once per tick.
func (t *Transport) checkConnections() {
	tick, connections := t.tickCount.Add(1), t.active.takeAll()
	isCheckDue := tick%uint64(keepaliveInterval/tickInterval) == 0
	if isCheckDue {
		sampleLoss(connections)
	}
	for _, c := range connections {
		c.isActive.Store(false)
		if c.isClosed() {
			continue
		}
		staysActive := true
		if isCheckDue && c.peer != nil {
			staysActive = c.checkAcknowledgement()
		} else if isCheckDue {
			staysActive = c.acknowledgeActivity()
		}
		if c.peer == nil && c.isReceiptDue(tick) {
			c.sendMessage(methodHeartbeat, nil)
		}
		if staysActive {
			c.markActive()
		}
	}
}

// ageCalls advances oldCallID, and reports whether any call is not yet old.
func (c *connection) ageCalls() (hasRecentCall bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.oldCallID.Store(c.seenCallIDs[0])
	c.seenCallIDs = [2]uint64{c.seenCallIDs[1], c.lastCallID}
	return c.oldCallID.Load() != c.lastCallID
}

// takeReadActivity reports whether data has arrived since the previous call, and whether the reader is in a handler.
// Such a reader may have data waiting, so that counts as receiving.
func (c *connection) takeReadActivity() (isReceiving, isInHandler bool) {
	readCount := c.reads.count.Load()
	isInHandler = readCount%2 == 0
	isReceiving = readCount != c.seenReadCount || isInHandler
	c.seenReadCount = readCount
	return isReceiving, isInHandler
}

// acknowledgeActivity checks an accepted connection. It leaves complete one-way messages to receipts.
func (c *connection) acknowledgeActivity() (staysActive bool) {
	isReceiving, isInHandler := c.takeReadActivity()
	needsKeepalive := c.needsKeepalive.Swap(false) || isInHandler || isReceiving && c.isInPartialFrame.Load()
	if hasWritten := c.hasWritten.Swap(false); needsKeepalive && !hasWritten {
		c.sendMessage(methodHeartbeat, nil)
		c.hasWritten.Store(false)
	}
	return isReceiving || c.hasUnsentReceipt()
}

// checkAcknowledgement checks a dialed connection. Its own keepalive asks for an acknowledgement on the connection
// itself, since a receipt may be lost with the connection that carries it.
func (c *connection) checkAcknowledgement() (staysActive bool) {
	hasRecentCall, hasCalls := c.ageCalls(), c.countCalls() > 0
	isReceiving, _ := c.takeReadActivity()
	hasReceipt, hasWritten := c.takeReceivedReceipt(), c.hasWritten.Swap(false)
	switch {
	case isReceiving, hasReceipt && !hasCalls: // A receipt does not prove that replies arrive.
		c.unacknowledgedFor = 0
	case c.unacknowledgedFor >= keepaliveInterval+c.peer.getTimeout():
		c.transport.config.Logger.Warn("closed an unresponsive connection", "peer", c.remote)
		c.close(errNoKeepalive)
	case c.unacknowledgedFor > 0, hasCalls && !hasWritten:
		c.unacknowledgedFor += keepaliveInterval
		c.sendMessage(methodHeartbeat, nil)
	case hasWritten:
		c.unacknowledgedFor += keepaliveInterval
	}
	return isReceiving || hasRecentCall || hasCalls || c.unacknowledgedFor > 0
}

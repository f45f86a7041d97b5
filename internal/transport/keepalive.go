package transport

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"regionsql/internal/base/ctxtime"
)

// One connection can drop its packets while the peer answers on the others, and TCP takes a quarter of an
// hour to give up. So the accepting side acknowledges activity from a timer, and the dialing side closes
// a connection whose writes stay unacknowledged. A long transfer or a slow handler delays no acknowledgement.

const keepaliveInterval = 2 * tickInterval

var errNoKeepalive = errors.New("the connection has stopped delivering data")

// activityCounter counts the starts and the ends of a connection's reads, so it is odd while the reader
// waits for data.
type activityCounter struct {
	reader io.Reader
	count  atomic.Uint64
}

func (a *activityCounter) Read(buffer []byte) (int, error) {
	a.count.Add(1)
	defer a.count.Add(1)
	return a.reader.Read(buffer)
}

// keepaliveState belongs to the goroutine of runKeepalives.
type keepaliveState struct {
	seenReadCount uint64
	// unacknowledgedFor is the time since the first write after the last read, or zero. It advances with
	// the checks, so a pause of this process does not count.
	unacknowledgedFor time.Duration
	// seenCallIDs holds lastCallID at the previous two checks, the older first.
	seenCallIDs [2]uint64
}

func (t *Transport) runKeepalives() {
	for ctxtime.WaitForTick(t.ctx, keepaliveInterval) == nil {
		t.sampleLoss()
		for c := range t.openConnections.Range {
			c.(*connection).ageCalls()
			c.(*connection).checkActivity()
		}
	}
}

// ageCalls advances oldCallID.
func (c *connection) ageCalls() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.oldCallID.Store(c.seenCallIDs[0])
	c.seenCallIDs = [2]uint64{c.seenCallIDs[1], c.lastCallID}
}

func (c *connection) checkActivity() {
	readCount := c.reads.count.Load()
	// A reader that is in a handler may have data waiting, so that counts as receiving.
	isReceiving := readCount != c.seenReadCount || readCount%2 == 0
	c.seenReadCount = readCount
	hasWritten := c.hasWritten.Swap(false)
	switch {
	case c.peer == nil:
		if isReceiving && !hasWritten {
			c.sendMessage(methodHeartbeat, nil)
			c.hasWritten.Store(false)
		}
	case isReceiving:
		c.unacknowledgedFor = 0
	case c.unacknowledgedFor >= keepaliveInterval+c.peer.getTimeout():
		c.transport.config.Logger.Warn("closed an unresponsive connection", "peer", c.remote)
		c.close(errNoKeepalive)
	case hasWritten:
		c.unacknowledgedFor += keepaliveInterval
	case c.unacknowledgedFor > 0 || c.countCalls() > 0:
		c.unacknowledgedFor += keepaliveInterval
		c.sendMessage(methodHeartbeat, nil)
	}
}

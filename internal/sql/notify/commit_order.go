package notify

import (
	"cmp"
	"slices"

	"regionsql/internal/hlc"
)

// A region-durable commit is visible long before it returns. So the notifications of a finished commit are held until each
// notifying commit that was visible by then has finished too, and enter the outbox by commit timestamp.

// Commit is the commit of a transaction with notifications.
type Commit struct {
	hub           *Hub
	notifications []Notification
	// number counts the commits that have begun, including this one. finishNumber is that count when it finished.
	number, finishNumber int
	// timestamp exceeds that of each commit that had finished when this one began.
	timestamp   hlc.Timestamp
	isUncertain bool
}

// commitOrder holds the commits that are not yet published.
type commitOrder struct {
	// running is ordered by number, and held by timestamp.
	running, held   []*Commit
	heldBytes       int
	beginCount      int
	latestTimestamp hlc.Timestamp
}

func (c *Commit) measureBytes() (byteCount int) {
	for _, notification := range c.notifications {
		byteCount += notification.GetSize()
	}
	return byteCount
}

// BeginCommit is called once a commit with notifications is visible, or may be. The caller must call Finish.
func (h *Hub) BeginCommit(notifications []Notification) *Commit {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.order.beginCount++
	c := &Commit{hub: h, notifications: notifications, number: h.order.beginCount, timestamp: h.order.latestTimestamp + 1}
	h.order.running = append(h.order.running, c)
	return c
}

// Finish sends the notifications. timestamp is that of the commit, or zero if it has none. If isUncertain, the outcome is
// unknown, and their listeners fail instead.
func (c *Commit) Finish(timestamp hlc.Timestamp, isUncertain bool) {
	h, order := c.hub, &c.hub.order
	timestamp = cmp.Or(timestamp, h.config.Clock.Now())
	h.mutex.Lock()
	defer h.mutex.Unlock()
	c.timestamp, c.isUncertain, c.finishNumber = max(c.timestamp, timestamp), isUncertain, order.beginCount
	index, _ := slices.BinarySearchFunc(order.held, c, func(a, b *Commit) int {
		return cmp.Or(cmp.Compare(a.timestamp, b.timestamp), a.number-b.number)
	})
	order.held, order.heldBytes = slices.Insert(order.held, index, c), order.heldBytes+c.measureBytes()
	order.latestTimestamp = max(order.latestTimestamp, c.timestamp)
	h.endCommitLocked(c)
}

// endCommitLocked publishes the commits that have waited only for ended.
func (h *Hub) endCommitLocked(ended *Commit) {
	order := &h.order
	order.running = slices.DeleteFunc(order.running, func(c *Commit) bool { return c == ended })
	for len(order.held) > 0 {
		if first := order.held[0]; len(order.running) == 0 || order.running[0].number > first.finishNumber {
			h.publishLocked(first.notifications, first.isUncertain)
			order.held[0] = nil
			order.held, order.heldBytes = order.held[1:], order.heldBytes-first.measureBytes()
		} else if order.heldBytes > maxLogBytes/2 {
			// The listeners of the slowest commit fail, so that none sees it out of order.
			h.publishLocked(order.running[0].notifications, true)
			order.running = slices.Delete(order.running, 0, 1)
		} else {
			return
		}
	}
}

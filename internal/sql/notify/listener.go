package notify

import (
	"cmp"
	"maps"
	"slices"

	"regionsql/internal/hlc"
)

// Listener holds the channels of one session.
type Listener struct {
	hub      *Hub
	database uint32
	onLoss   func(error)

	subscriptions map[string]subscription
	// nextIndex is the first unread entry of the inbox, while the listener is in Hub.pendingListeners.
	nextIndex int
	wake      func()
	// hasFailed ends the delivery, so that no notification follows a gap.
	hasFailed bool
}

// subscription selects the entries that were published after since, and that reached the inbox at firstIndex or later.
type subscription struct {
	since      hlc.Timestamp
	firstIndex int
}

// NewListener returns a listener without channels. The hub calls onLoss, which must not block or call the hub, if the
// listener may have missed a notification.
func (h *Hub) NewListener(database uint32, onLoss func(error)) *Listener {
	return &Listener{hub: h, database: database, onLoss: onLoss, subscriptions: map[string]subscription{}}
}

// Listen subscribes to each notification on channel that any node publishes from now on. Because clocks differ, one
// that another node has just published may arrive too.
func (l *Listener) Listen(channel string) {
	h, subscribed := l.hub, topic{l.database, channel}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.listeners[subscribed][l] {
		return
	} else if h.listeners[subscribed] == nil {
		h.listeners[subscribed] = map[*Listener]bool{}
	}
	since := h.config.Clock.Now().Add(-h.config.Clock.MaxOffset()) - 1
	h.listeners[subscribed][l], l.subscriptions[channel] = true, subscription{since, h.inbox.getEnd()}
	h.startFollowingLocked(since)
}

// Unlisten removes the subscription to channel, or all of them if channel is empty.
func (l *Listener) Unlisten(channel string) {
	h := l.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	channels := []string{channel}
	if channel == "" {
		channels = slices.Collect(maps.Keys(l.subscriptions))
	}
	for _, channel := range channels {
		subscribed := topic{l.database, channel}
		delete(l.subscriptions, channel)
		if delete(h.listeners[subscribed], l); len(h.listeners[subscribed]) == 0 {
			delete(h.listeners, subscribed)
		}
	}
	if len(l.subscriptions) == 0 {
		delete(h.pendingListeners, l)
	}
}

// CountChannels takes no lock, so only the goroutine that calls Listen and Unlisten may call it. l may be nil.
func (l *Listener) CountChannels() int {
	if l == nil {
		return 0
	}
	return len(l.subscriptions)
}

// ListChannels is like CountChannels. The result is in the order of subscription.
func (l *Listener) ListChannels() []string {
	if l == nil {
		return nil
	}
	return slices.SortedFunc(maps.Keys(l.subscriptions), func(a, b string) int {
		return cmp.Or(cmp.Compare(l.subscriptions[a].since, l.subscriptions[b].since), cmp.Compare(a, b))
	})
}

func (l *Listener) acceptsLocked(received entry, index int) bool {
	s, isSubscribed := l.subscriptions[received.Channel]
	return isSubscribed && received.Database == l.database && received.time > s.since && index >= s.firstIndex && !l.hasFailed
}

func (l *Listener) markPendingLocked(index int) {
	if !l.hub.pendingListeners[l] {
		l.hub.pendingListeners[l], l.nextIndex = true, index
		if l.wake != nil {
			l.wake()
		}
	}
}

func (l *Listener) failLocked(cause error) {
	if !l.hasFailed {
		l.hasFailed = true
		delete(l.hub.pendingListeners, l)
		l.onLoss(cause)
	}
}

// maxBatchLength bounds the entries that one TakeNotifications visits under the hub's mutex.
const maxBatchLength = 64

// TakeNotifications appends some unread notifications to batch. Unless hasMore, it also registers wake, which may be
// nil. The hub calls that once another one arrives, under the same rules as onLoss.
func (l *Listener) TakeNotifications(batch []Notification, wake func()) (_ []Notification, hasMore bool) {
	h := l.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.pendingListeners[l] {
		for end := min(h.inbox.getEnd(), l.nextIndex+maxBatchLength); l.nextIndex < end; l.nextIndex++ {
			if unread := h.inbox.entries[l.nextIndex-h.inbox.firstIndex]; l.acceptsLocked(unread, l.nextIndex) {
				batch = append(batch, unread.Notification)
			}
		}
		if l.nextIndex < h.inbox.getEnd() {
			return batch, true
		}
		delete(h.pendingListeners, l)
	}
	l.wake = wake
	return batch, false
}

// CancelWake removes the function that TakeNotifications has registered.
func (l *Listener) CancelWake() {
	l.hub.mutex.Lock()
	defer l.hub.mutex.Unlock()
	l.wake = nil
}

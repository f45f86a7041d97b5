// Package notify carries the notifications of committed transactions to the sessions that listen, on any node.
//
// A node appends the notifications of its own commits to its outbox, and waits for nobody. While it has listeners, it
// follows the outbox of every other node by long polls. Its own and the fetched notifications enter its inbox, in which
// each Listener has a position. Both logs are in memory and bounded.
//
//	commit --> outbox --poll--> inbox of another node --> Listener
//
// A crash, a partition, an unknown commit outcome or an overflow can lose notifications. Each Listener that may have
// missed one then fails, and its session ends. So a client sees what it would see after a crash of PostgreSQL.
package notify

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// Notification is one NOTIFY.
type Notification struct {
	Database         uint32
	ProcessID        int32
	Channel, Payload string
}

const (
	// MaxPayloadBytes is PostgreSQL's limit.
	MaxPayloadBytes = 7999
	// MaxTransactionBytes bounds the sum of the sizes of one transaction's notifications.
	MaxTransactionBytes = 16 << 20
	// outboxRetention is how long a follower can be cut off and still fetch what it has missed.
	outboxRetention = time.Minute
)

// Config configures a Hub. Only Clock is required.
type Config struct {
	Clock     *hlc.Clock
	Transport *transport.Transport
	Logger    *slog.Logger
	// ListPeers returns the other nodes of the cluster. It requires Transport and Logger.
	ListPeers func() []clusterid.NodeID
	// PreviousEnd is what the node's previous process passed to SaveEnd, or zero if that process did not call it.
	PreviousEnd hlc.Timestamp
	// SaveEnd stores the time after which the node has published nothing. Drain requires it.
	SaveEnd func(hlc.Timestamp)
}

// Hub holds the notifications and the listeners of one node. It is safe for concurrent use.
type Hub struct {
	config Config
	// processID tells the outboxes of a node's successive processes apart.
	processID int64
	tasks     sync.WaitGroup

	// mutex guards the remaining fields, and those of each Listener.
	mutex         sync.Mutex
	outbox, inbox log
	order         commitOrder
	// outboxChanged, unless nil, is closed at the next change of outbox or isClosed.
	outboxChanged chan struct{}
	isClosed      bool
	// lastPolls has the time of each follower's latest poll, until it has received the end of the closed outbox.
	lastPolls map[clusterid.NodeID]time.Time
	listeners map[topic]map[*Listener]bool
	// pendingListeners may have unread entries in inbox.
	pendingListeners map[*Listener]bool
	// stopFollowing is nil while the node follows no outbox.
	stopFollowing context.CancelFunc
}

type topic struct {
	database uint32
	channel  string
}

// NewHub returns a hub that serves the polls of other nodes.
func NewHub(config Config) *Hub {
	h := &Hub{
		config: config, processID: 1 + rand.Int64N(math.MaxInt64), lastPolls: map[clusterid.NodeID]time.Time{},
		listeners: map[topic]map[*Listener]bool{}, pendingListeners: map[*Listener]bool{},
	}
	h.outbox.droppedThrough = cmp.Or(config.PreviousEnd, config.Clock.Now())
	if config.Transport != nil {
		config.Transport.Handle(protocol.MethodPollNotifications, h.handlePoll)
	}
	return h
}

// publishLocked takes the arguments of BeginCommit and Commit.Finish.
func (h *Hub) publishLocked(notifications []Notification, isUncertain bool) {
	now, settled := h.config.Clock.Now(), settledTopics{}
	for _, notification := range notifications {
		published := entry{Notification: notification, time: max(now, h.outbox.getLatestTime()+1), isUncertain: isUncertain}
		h.outbox.addEntry(published)
		h.deliverLocked(published, settled)
	}
	h.outbox.trimEntries(func(_ int, oldest entry) bool { return now.Sub(oldest.time) > outboxRetention })
	h.trimInboxLocked()
	h.wakePollsLocked()
}

func (h *Hub) wakePollsLocked() {
	if h.outboxChanged != nil {
		close(h.outboxChanged)
		h.outboxChanged = nil
	}
}

// settledTopics belongs to one hold of the hub's mutex, in which the entries arrive in time order. It has the topics whose
// listeners are all pending or have failed, and tells whether one is pending. Further entries need not visit them.
type settledTopics map[topic]bool

func (h *Hub) deliverLocked(received entry, settled settledTopics) {
	index, subscribed := h.inbox.getEnd(), topic{received.Database, received.Channel}
	hasReceiver, isSettled := settled[subscribed]
	if !isSettled || hasReceiver && received.isUncertain {
		hasReceiver, isSettled = false, true
		for listener := range h.listeners[subscribed] {
			switch {
			case !listener.acceptsLocked(received, index):
				isSettled = isSettled && listener.hasFailed
			case received.isUncertain:
				listener.failLocked(newLossError("The outcome of a transaction that notified the channel is unknown."))
			default:
				listener.markPendingLocked(index)
				hasReceiver = true
			}
		}
		if isSettled {
			settled[subscribed] = hasReceiver
		}
	}
	if hasReceiver {
		h.inbox.addEntry(received)
	}
}

var errInboxOverflow = &pgerror.Error{
	Code: pgerrcode.ProgramLimitExceeded, Message: "terminating connection because it has too many unread notifications",
	Hint: "A session receives notifications only outside a transaction, and only if its client reads them.",
}

// trimInboxLocked drops the entries that all listeners have read, and fails the listeners that lag by maxLogBytes.
func (h *Hub) trimInboxLocked() {
	firstUnread := h.inbox.getEnd()
	for listener := range h.pendingListeners {
		firstUnread = min(firstUnread, listener.nextIndex)
	}
	if h.inbox.trimEntries(func(index int, _ entry) bool { return index < firstUnread }); firstUnread >= h.inbox.firstIndex {
		return
	}
	for listener := range h.pendingListeners {
		if listener.nextIndex < h.inbox.firstIndex {
			listener.failLocked(errInboxOverflow)
		}
	}
}

// GetQueueUsage implements pg_notification_queue_usage.
func (h *Hub) GetQueueUsage() float64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.trimInboxLocked()
	return float64(h.inbox.byteCount) / maxLogBytes
}

func newLossError(format string, arguments ...any) *pgerror.Error {
	return &pgerror.Error{
		Code: pgerrcode.CrashShutdown, Message: "terminating connection because notifications may have been lost",
		Detail: fmt.Sprintf(format, arguments...), Hint: "Reconnect, repeat LISTEN, and then read the current state.",
	}
}

// failListeners fails each listener that subscribed to a channel before through.
func (h *Hub) failListeners(through hlc.Timestamp, cause error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for subscribed, listeners := range h.listeners {
		for listener := range listeners {
			if listener.subscriptions[subscribed.channel].since < through {
				listener.failLocked(cause)
			}
		}
	}
}

const (
	// A stopping node waits for its followers until none has polled for drainIdleTimeout, and at most for drainTimeout.
	drainIdleTimeout  = time.Second
	drainTimeout      = 14 * time.Second
	drainPollInterval = 10 * time.Millisecond
)

// Drain lets the followers fetch the rest of the outbox, so that their listeners outlast this node. It must follow the
// end of all sessions.
func (h *Hub) Drain() {
	h.Close()
	for start := time.Now(); h.hasActiveFollower(start) && time.Since(start) < drainTimeout; {
		time.Sleep(drainPollInterval)
	}
	h.mutex.Lock()
	end := h.outbox.getLatestTime()
	h.mutex.Unlock()
	h.config.SaveEnd(end)
}

// Close ends the hub's goroutines. It must follow the end of all sessions.
func (h *Hub) Close() {
	h.mutex.Lock()
	h.isClosed = true
	h.wakePollsLocked()
	if h.stopFollowing != nil {
		h.stopFollowing()
	}
	h.mutex.Unlock()
	h.tasks.Wait()
}

// hasActiveFollower reports whether a follower may still fetch the end of the outbox, which was closed at start.
func (h *Hub) hasActiveFollower(start time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	maps.DeleteFunc(h.lastPolls, func(_ clusterid.NodeID, lastPoll time.Time) bool { return time.Since(lastPoll) > callTimeout })
	for _, lastPoll := range h.lastPolls {
		if min(time.Since(lastPoll), time.Since(start)) < drainIdleTimeout {
			return true
		}
	}
	return false
}

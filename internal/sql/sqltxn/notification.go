package sqltxn

import (
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/notify"
	"regionsql/internal/sql/types"
)

// maxChannelCount bounds the channels of a session, together with the LISTEN and UNLISTEN commands of its transaction.
const maxChannelCount = 100_000

// Notifications holds the NOTIFY, LISTEN and UNLISTEN commands of a transaction, which take effect at its commit.
type Notifications struct {
	// Listener is nil without a client.
	Listener *notify.Listener `prefetch:"follow"`

	txn           *Transaction
	notifications []notify.Notification
	isQueued      map[notify.Notification]bool
	byteCount     int
	changes       []channelChange
}

// channelChange is a LISTEN or UNLISTEN. channel is empty for UNLISTEN *.
type channelChange struct {
	channel string
	listens bool
}

// notificationMark is a position in Notifications.
type notificationMark struct{ notificationCount, changeCount int }

// Notify queues a notification, unless the transaction has an equal one.
func (n *Notifications) Notify(channel, payload string) error {
	added := notify.Notification{
		Database: n.txn.Schema.Resolver.Database, ProcessID: n.txn.ProcessID, Channel: channel, Payload: payload,
	}
	switch {
	case channel == "":
		return pgerror.New(pgerrcode.InvalidParameterValue, "channel name cannot be empty")
	case len(channel) > types.MaxNameBytes:
		return pgerror.New(pgerrcode.InvalidParameterValue, "channel name too long")
	case len(payload) > notify.MaxPayloadBytes:
		return pgerror.New(pgerrcode.InvalidParameterValue, "payload string too long")
	case n.isQueued[added]:
		return nil
	case n.byteCount+added.GetSize() > notify.MaxTransactionBytes:
		return pgerror.New(pgerrcode.ProgramLimitExceeded, "the notifications of a transaction exceed %d bytes",
			notify.MaxTransactionBytes)
	case n.isQueued == nil:
		n.isQueued = map[notify.Notification]bool{}
	}
	added.Channel, added.Payload = strings.Clone(channel), strings.Clone(payload)
	n.notifications, n.isQueued[added], n.byteCount = append(n.notifications, added), true, n.byteCount+added.GetSize()
	return nil
}

// ChangeChannel queues a LISTEN, or an UNLISTEN, for which an empty channel means all.
func (n *Notifications) ChangeChannel(channel string, listens bool) error {
	switch {
	case n.Listener == nil:
		return pgerror.Unsupported("LISTEN or UNLISTEN without a client")
	case len(n.changes) >= maxChannelCount || listens && len(n.changes)+n.Listener.CountChannels() >= maxChannelCount:
		return pgerror.New(pgerrcode.ProgramLimitExceeded, "a session may listen on at most %d channels", maxChannelCount)
	}
	n.changes = append(n.changes, channelChange{strings.Clone(channel), listens})
	return nil
}

// GetQueueUsage implements pg_notification_queue_usage.
func (n *Notifications) GetQueueUsage() float64 { return n.txn.node.Notifications.GetQueueUsage() }

func (n *Notifications) takeMark() notificationMark {
	return notificationMark{len(n.notifications), len(n.changes)}
}

func (n *Notifications) rollBackTo(mark notificationMark) {
	if mark == (notificationMark{}) {
		*n = Notifications{Listener: n.Listener, txn: n.txn}
		return
	}
	keptCount := min(mark.notificationCount, len(n.notifications))
	for _, dropped := range n.notifications[keptCount:] {
		delete(n.isQueued, dropped)
		n.byteCount -= dropped.GetSize()
	}
	n.notifications, n.changes = n.notifications[:keptCount], n.changes[:min(mark.changeCount, len(n.changes))]
}

// applyChannelChanges follows the commit of the kv.Txn.
func (n *Notifications) applyChannelChanges() {
	for _, change := range n.changes {
		if change.listens {
			n.Listener.Listen(change.channel)
		} else {
			n.Listener.Unlisten(change.channel)
		}
	}
}

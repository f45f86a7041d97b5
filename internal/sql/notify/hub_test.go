package notify

import (
	"testing"

	"regionsql/internal/hlc"
)

func TestBatchOfEntriesVisitsListenersOnce(t *testing.T) {
	hub, settled := NewHub(Config{Clock: hlc.NewClock(0)}), settledTopics{}
	hasFailed := false
	listener := hub.NewListener(0, func(error) { hasFailed = true })
	listener.Listen("jobs")
	received := entry{Notification: Notification{Channel: "jobs"}, time: 1}
	hub.deliverLocked(received, settled) // It precedes the subscription.
	received.time = hub.config.Clock.Now()
	hub.deliverLocked(received, settled)

	subscribed := topic{0, "jobs"}
	hub.listeners[subscribed][nil] = true // A further visit would panic.
	hub.deliverLocked(received, settled)
	delete(hub.listeners[subscribed], nil)
	if batch, _ := listener.TakeNotifications(nil, nil); len(batch) != 2 {
		t.Errorf("got %d notifications, expected 2", len(batch))
	}
	received.isUncertain = true
	if hub.deliverLocked(received, settled); !hasFailed {
		t.Error("the listener has outlasted an uncertain entry")
	}
}

package notify

import (
	"slices"
	"strings"
	"testing"

	"regionsql/internal/hlc"
)

func TestStalledCommitBoundsHeldNotifications(t *testing.T) {
	hub := NewHub(Config{Clock: hlc.NewClock(0)})
	var failedChannels []string
	for _, channel := range []string{"stalled", "other"} {
		hub.NewListener(0, func(error) { failedChannels = append(failedChannels, channel) }).Listen(channel)
	}
	stalled := hub.BeginCommit([]Notification{{Channel: "stalled"}})
	defer stalled.Finish(0, false)
	large := slices.Repeat([]Notification{{Channel: "other", Payload: strings.Repeat("x", MaxPayloadBytes)}}, 2000)
	for range 2 {
		if hub.BeginCommit(large).Finish(0, false); hub.GetQueueUsage() > 0 {
			t.Fatal("notifications have overtaken a running commit")
		}
	}
	if hub.BeginCommit(large).Finish(0, false); hub.GetQueueUsage() == 0 || !slices.Equal(failedChannels, []string{"stalled"}) {
		t.Errorf("the queue usage is %g and the listeners of %q have failed, expected a delivery and a failure of \"stalled\"", hub.GetQueueUsage(), failedChannels)
	}
}

package host

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

func TestS20UntrustedClockDoesNotProveThatANoticeIsEarly(t *testing.T) {
	h := new(Host)
	h.Clock = hlc.NewClock(50 * time.Millisecond)
	prepare := &protocol.PrepareRequest{
		Mode: protocol.Parallel, Participants: []clusterid.GroupID{2, 3}, ValidThrough: h.Clock.Now().Add(time.Minute),
	}
	if h.mayRecoveryDecide(prepare, h.Clock.Now()) {
		t.Error("mayRecoveryDecide returned true before ValidThrough, with a trusted clock")
	}
	h.Clock.SetSkew(-time.Hour) // Check fails until the clock has caught up.
	if !h.mayRecoveryDecide(prepare, h.Clock.Now()) {
		t.Error("mayRecoveryDecide returned false after a step of the clock")
	}
}

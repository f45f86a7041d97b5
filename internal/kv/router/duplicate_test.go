package router

import (
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

func TestLateCopyOfARequestNeverRunsAgain(t *testing.T) {
	clock := hlc.NewClock(time.Second)
	var filter duplicateFilter
	filter.rotate(clock)
	sentAt := clock.Now()
	original, isFirst := filter.admit(1, sentAt)
	if !isFirst {
		t.Fatal("the first copy was not admitted")
	}
	for rotationCount, expected := range []*sharedResponder{original, original, nil, nil} {
		if shared, isFirst := filter.admit(1, sentAt); isFirst || shared != expected {
			t.Errorf("after %d rotations: got responder %p and isFirst %t", rotationCount, shared, isFirst)
		}
		filter.rotate(clock)
	}
}

func TestCopiesYieldOneTruthfulResponse(t *testing.T) {
	for _, test := range []struct{ first, second, expected protocol.Status }{
		{protocol.OK, protocol.Unknown, protocol.OK},
		{protocol.NotLeader, protocol.OK, protocol.OK},
		{protocol.Unknown, protocol.NotLeader, protocol.Unknown},
		{protocol.NotLeader, protocol.Unknown, protocol.Unknown},
		{protocol.NotLeader, protocol.NotLeader, protocol.NotLeader},
	} {
		responses := make(protocol.ResponseChannel, 2)
		first := firstResponder{responder: responses}
		first.Respond(&protocol.Response{Status: test.first})
		first.Respond(&protocol.Response{Status: test.second})
		if len(responses) != 1 || (<-responses).Status != test.expected {
			t.Errorf("%+v: got another response", test)
		}
	}
}

package transport_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/testutil"
	"regionsql/internal/transport"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

func TestDuplicatedFramesRepeatMessagesButNotCalls(t *testing.T) {
	const messageMethod, callMethod, sentCount = 100, 101, 20
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(1)
		receiver := transporttest.Start(t, network, 2, hlc.NewClock(time.Second))
		var messageCount, callCount atomic.Int32
		receiver.Handle(messageMethod, func(transport.Request) { messageCount.Add(1) })
		receiver.Handle(callMethod, func(request transport.Request) { request.Reply([]byte{byte(callCount.Add(1))}) })
		sender := transport.New(transport.Config{Clock: hlc.NewClock(time.Second), Resolve: transporttest.GetAddress,
			Network: &transporttest.DuplicatingNetwork{Network: network.Host("sender"), Probability: 1, MaxDelay: 1}})
		defer sender.Close()
		sender.SetIdentity("test", 1)

		for range sentCount {
			sender.Send(2, transport.Log, messageMethod, nil)
			_, err := sender.Call(t.Context(), 2, transport.Log, callMethod, nil)
			testutil.RequireNoError(t, err)
		}
		if messageCount.Load() != 2*sentCount || callCount.Load() != sentCount {
			t.Errorf("delivered %d messages and %d calls, expected %d and %d", messageCount.Load(), callCount.Load(), 2*sentCount, sentCount)
		}
	})
}

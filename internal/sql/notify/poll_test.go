package notify

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

func TestPanicOfAPollGivesAnEmptyReply(t *testing.T) {
	invariant.AllowPanics(t)
	synctest.Test(t, func(t *testing.T) {
		endpoint := transporttest.Start(t, memnet.New(1), 1, hlc.NewClock(0))
		hub := &Hub{config: Config{Logger: slog.New(slog.DiscardHandler)}} // A poll writes to its nil map, under its mutex.
		endpoint.Handle(protocol.MethodPollNotifications, hub.handlePoll)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		reply, err := endpoint.Call(ctx, 1, transport.Foreground, protocol.MethodPollNotifications, codec.Append(nil, new(pollRequest)))
		if isUnlocked := hub.mutex.TryLock(); err != nil || len(reply) > 0 || !isUnlocked {
			t.Errorf("got the reply %q, the error %v and a free mutex: %t", reply, err, isUnlocked)
		}
	})
}

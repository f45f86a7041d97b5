package pgwire_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

// lostReplyStore delivers a forwarded statement, and reports the loss of its reply at once.
type lostReplyStore struct{ kv.Store }

func (s lostReplyStore) Forward(ctx context.Context, target *kv.ForwardError, options kv.StatementOptions, encodeRequest func() []byte) ([]byte, error) {
	request := encodeRequest()
	go func() {
		_, _ = s.Store.Forward(context.WithoutCancel(ctx), target, options, func() []byte { return request })
	}()
	return nil, pgerror.New("40003", "injected")
}

// The gateway releases its table lock with the 40003, while the statement still runs in the home region.
func TestForwardedWriteObeysATableLockWithoutItsGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := kvtest.NewStore()
		local, remote := startNode(t, home).Connect(t), startNode(t, lostReplyStore{home.NewGateway(2)}).Connect(t)
		createCounters(t, local)
		expectCode(t, <-startStatement(t, remote, "UPDATE t SET v = 1 + length(pg_sleep(v + 1)::text) WHERE k = 1"), "40003")
		servertest.Execute(t, local, "BEGIN; LOCK TABLE t")
		time.Sleep(3 * time.Second)
		expectInteger(t, local, "SELECT sum(v) FROM t", 0)
	})
}

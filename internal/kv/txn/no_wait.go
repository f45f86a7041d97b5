package txn

import (
	"context"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// A client learns that its transaction has ended before the leaders do. So a read with kv.LockNoWait may meet the
// locks of a transaction that ended before the read began. It fails only for a transaction that did not.
const (
	// maxReleaseDelay exceeds the time after which a leader evicts an ended transaction whose notice was lost.
	maxReleaseDelay     = 2 * time.Second
	releasePollInterval = 5 * time.Millisecond
	// endQueryTimeout covers a handshake with a distant gateway.
	endQueryTimeout = time.Second
)

// noWaitState describes the refusals of one read with kv.LockNoWait.
type noWaitState struct {
	firstRefusedAt hlc.Timestamp
	// endedBlocker is the latest blocker that is known to have ended.
	endedBlocker protocol.TxnID
}

// maybeAwaitRelease reports whether batch must run again, because the transaction that has blocked it has ended.
func (t *transaction) maybeAwaitRelease(ctx context.Context, batch *readBatch) (mustRetry bool, err error) {
	refused := batch.findRefused(func(status protocol.Status) bool { return status == protocol.Blocked })
	if refused == nil || refused.Response.Blocker == nil {
		return false, nil
	}
	state, blocker, now := &batch.noWait, *refused.Response.Blocker, t.gateway.host.Clock.Now()
	if state.firstRefusedAt == 0 {
		state.firstRefusedAt = now
	}
	// The first refusal has carried its leader's clock, which had passed the start of each transaction with locks there.
	if blocker.Start > state.firstRefusedAt || now.Sub(state.firstRefusedAt) > maxReleaseDelay {
		return false, nil
	}
	if blocker == state.endedBlocker {
		return true, ctxtime.Sleep(ctx, releasePollInterval)
	}
	if !t.gateway.hasEnded(ctx, blocker) {
		return false, context.Cause(ctx)
	}
	state.endedBlocker = blocker
	return true, nil
}

// hasEnded asks the gateway of txn. Without an answer it returns false.
func (g *Gateway) hasEnded(ctx context.Context, txn protocol.TxnID) bool {
	ended := protocol.TxnList{txn}
	if txn.Gateway == g.host.Node {
		return len(g.registry.FilterEnded(ended)) > 0
	}
	if !g.host.Transport.IsReachable(txn.Gateway) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, endQueryTimeout)
	defer cancel()
	payload := codec.Append(nil, &ended)
	reply, err := g.host.Transport.Call(ctx, txn.Gateway, transport.Foreground, protocol.MethodFindEnded, payload)
	return err == nil && codec.Decode(reply, &ended) == nil && len(ended) > 0
}

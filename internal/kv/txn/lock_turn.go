package txn

import (
	"context"
	"encoding/binary"
	"maps"
	"sync"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/transport"
)

// The lock budget refuses most cross-region exact locks on hot rows, since they would saturate those. A transaction that is
// refused twice reserves a turn, from which on its retries are exempt. A group's turns are handed out in order and at a
// bounded rate, so no retry starves, and the rows stay free most of the time. A retry waits without any lock.
// journal/design/lock-turns.md has the alternatives.

const (
	// turnInterval is about four times the duration of a cross-region exact lock.
	turnInterval = 2 * time.Second
	// maxTurnBacklog bounds how long the turns of clients that have given up can delay later ones.
	maxTurnBacklog = time.Minute
	// maxRefusalDelay bounds the wait for a turn within one attempt.
	maxRefusalDelay = time.Second
)

// turnSchedule holds the next free turn of each group. One node of a region schedules its groups, without durable state.
type turnSchedule struct {
	mutex     sync.Mutex
	nextTurns map[clusterid.GroupID]time.Time
}

// reserveTurn returns the time from now to the next free turn of group, unless that exceeds maxTurnBacklog.
func (s *turnSchedule) reserveTurn(group clusterid.GroupID, now time.Time) (delay time.Duration, isReserved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.nextTurns == nil {
		s.nextTurns = map[clusterid.GroupID]time.Time{}
	}
	maps.DeleteFunc(s.nextTurns, func(_ clusterid.GroupID, turn time.Time) bool { return turn.Before(now) })
	delay = max(0, s.nextTurns[group].Sub(now))
	if delay > maxTurnBacklog {
		return 0, false
	}
	s.nextTurns[group] = now.Add(delay + turnInterval)
	return delay, true
}

func (g *Gateway) serveReserveLockTurn(request transport.Request) {
	var reply []byte
	if delay, isReserved := g.turnSchedule.reserveTurn(g.router.RouteKey(request.Payload), time.Now()); isReserved {
		reply = binary.AppendUvarint(nil, uint64(delay))
	}
	request.Reply(reply)
}

// requestLockTurn returns a turn in the group of key, or zero.
func (g *Gateway) requestLockTurn(ctx context.Context, key []byte) time.Time {
	scheduler := g.host.FindFirstReachableNode(kvkey.GetPartition(key).Home)
	if scheduler == 0 || !g.host.GetTopology().IsVersionActive(clusterversion.Version6) {
		return time.Time{}
	}
	reply, err := g.host.Transport.Call(ctx, scheduler, transport.Foreground, protocol.MethodReserveLockTurn, key)
	delay, length := binary.Uvarint(reply)
	if err != nil || length <= 0 {
		return time.Time{}
	}
	return time.Now().Add(time.Duration(delay))
}

// findRefusedRow returns the row whose lock the budget has refused to a failed transaction, or nil. Without an optional
// lock a transaction continues, and may then fail with 40001 instead.
func (t *transaction) findRefusedRow() *protocol.Read {
	switch {
	case isBudgetError(t.failure):
		return t.retry.conflictingRead
	case t.failure != nil && t.isRefused():
		return t.locks.pastBudget
	}
	return nil
}

// PaceRefusedRetry implements kv.Session.
func (s *session) PaceRefusedRetry(ctx context.Context) {
	t := &s.current
	refused := t.findRefusedRow()
	if !t.retry.history.wasRefused || refused == nil {
		return
	}
	if !t.hasEnded {
		t.sendNotice(t.attempts.Abort())
	}
	ctx, cancel := context.WithTimeout(ctx, maxRefusalDelay)
	defer cancel()
	if s.lockTurn.IsZero() {
		s.lockTurn = s.gateway.requestLockTurn(ctx, refused.Span.Start)
	}
	delay := maxRefusalDelay
	if !s.lockTurn.IsZero() {
		delay = time.Until(s.lockTurn)
	}
	_ = ctxtime.Sleep(ctx, delay) // The client gets the refusal in any case.
}

// maybeTakeLockTurn exempts a retry whose turn has come from the budget. Any other transaction forfeits the session's turn.
func (t *transaction) maybeTakeLockTurn() {
	switch turn := t.session.lockTurn; {
	case turn.IsZero():
	case !t.retry.history.wasRefused:
		t.session.lockTurn = time.Time{}
	case !time.Now().Before(turn):
		t.ExemptFromBudget()
	}
}

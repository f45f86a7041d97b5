package txn

import (
	"errors"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/txn/commit"
)

const (
	// minLateDecisionAge is the age of an attempt from which its gateway waits for the fences that it may lack. It
	// exceeds the writes of a partitioned region, and is below the duration of a recovery, which awaits an election.
	minLateDecisionAge = 2 * protocol.MaxPartitionedWriteDuration
	fencePollInterval  = 10 * time.Millisecond
)

var errFencedParticipant = errors.New("a participant has been fenced")

// rejectFencedResults makes the outcome of a local attempt unknown if the results in event would commit it, and
// a recovery may have aborted it, because a copy lacks its prepare (S20). The attempt was planned at plannedAt.
func (c *committer) rejectFencedResults(
	t *transaction, prepares []commit.Message, event *commit.Event, plannedAt hlc.Timestamp,
) {
	isRefusal := func(result commit.Result) bool {
		return result.Status != protocol.OK && result.Status != protocol.Committed
	}
	if event.Err != nil || slices.ContainsFunc(event.Results, isRefusal) {
		return
	}
	if t.gateway.host.Clock.Now().Sub(plannedAt) >= minLateDecisionAge {
		ctx, endWait := t.calls.BeginWait(c.outcomeCtx, c.outcomeDeadline)
		for event.Err == nil && t.gateway.host.MayLackFence() {
			event.Err = ctxtime.Sleep(ctx, fencePollInterval)
		}
		endWait()
	}
	view := t.gateway.host.GetTopology()
	isFenced := func(prepare commit.Message) bool { return view.IsFenced(prepare.Group) }
	if event.Err == nil && slices.ContainsFunc(prepares, isFenced) {
		event.Err = errFencedParticipant
	}
}

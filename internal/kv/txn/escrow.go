package txn

import (
	"context"
	"math"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
)

// Add implements kv.Txn.
func (t *transaction) Add(ctx context.Context, escrow *kv.Escrow) (kv.EscrowResult, error) {
	earlier := t.writes.find(escrow.Key, t.writes.getPosition())
	isReplaced := earlier != nil && earlier.Kind == protocol.Replace
	if kv.GetPartition(escrow.Key).Home == kv.GlobalHome || t.isBulk() || isReplaced {
		return kv.EscrowInapplicable, nil
	}
	if err := t.MaybeForward(escrow.Key); err != nil {
		return 0, err
	}
	if err := t.prepareToRead(ctx, true); err != nil {
		return 0, err
	}
	write, isRepresentable := t.newEscrowWrite(escrow, earlier)
	if !isRepresentable {
		return kv.EscrowInapplicable, nil
	}
	granted, attempt, err := t.requestEscrow(ctx, write)
	if err != nil {
		return 0, err
	}
	response := granted.Response
	if response.Status == protocol.Inapplicable {
		return kv.EscrowInapplicable, nil
	}
	if response.Status != protocol.OK && response.Status != protocol.NoRow {
		return 0, t.convertRefusal(granted)
	}
	// The leader decided on the latest row. The snapshot follows if the answer may be different there.
	if response.LastChange > t.snapshot {
		if err := t.moveSnapshot(ctx, response.Timestamp); err != nil {
			return 0, err
		}
	}
	if response.Status == protocol.NoRow {
		t.addRead(protocol.Read{
			Span: write.GetSpan(), Columns: write.Hold.GuardColumns(), Timestamp: response.Timestamp,
		})
		return kv.EscrowNoRow, nil
	}
	t.conditions = append(t.conditions, conditionRead{
		key: write.Key, hold: write.Hold, grantedAt: response.Timestamp, writePosition: t.writes.getPosition(),
	})
	return kv.EscrowApplied, t.bufferWrite(bufferedWrite{
		Write:    combineDeltas(earlier, write),
		logged:   protocol.Participant{Group: granted.Group, Attempt: attempt},
		loggedAt: response.Timestamp,
	})
}

// requestEscrow asks the row's leader for a hold. In another region the same round trip logs the
// delta as the returned attempt, so the commit needs no second one.
func (t *transaction) requestEscrow(ctx context.Context, write protocol.Write) (*call, protocol.AttemptNumber, error) {
	home := kv.GetPartition(write.Key).Home
	if err := t.recordLockHome(home); err != nil {
		return nil, 0, err
	}
	if err := t.gateway.awaitClock(ctx, t.snapshot); err != nil {
		return nil, 0, err
	}
	hold := &escrowCall{transaction: t, write: write, mayYield: t.mayYield()}
	hold.Home, hold.Builder = home, hold
	calls, options := []*call{&hold.call}, router.CallOptions{WaitsForLocks: true}
	err := t.calls.RunCalls(ctx, calls, options)
	if err == nil && hold.Response.Status == protocol.Contended {
		t.yieldLocks()
		hold.mayYield, hold.Response = false, nil
		err = t.calls.RunCalls(ctx, calls, options)
	}
	if err != nil {
		return nil, 0, err
	}
	return &hold.call, hold.Request.(*protocol.EscrowRequest).Attempt, nil
}

// escrowCall implements router.RequestBuilder: each request that it builds has its own attempt number.
type escrowCall struct {
	call
	transaction *transaction
	write       protocol.Write
	mayYield    bool
}

func (c *escrowCall) BuildRequest() protocol.Request {
	t := c.transaction
	request := &protocol.EscrowRequest{
		Group: t.gateway.router.RouteKey(c.write.Key), Txn: t.id, Write: c.write, Snapshot: t.snapshot,
		IsGlobalTxn: t.isGlobalTxn(), MayYield: c.mayYield,
	}
	if t.isRemote(c.Home) {
		t.assignEscrowAttempt(request)
	}
	t.attempts.AddGroup(request.Group)
	return request
}

// newEscrowWrite restates escrow over the row without the transaction's earlier delta, if any.
// It returns false if the result could overflow or changes no column.
func (t *transaction) newEscrowWrite(escrow *kv.Escrow, earlier *bufferedWrite) (protocol.Write, bool) {
	write := protocol.Write{
		Key: t.session.copyBytes(escrow.Key), Kind: protocol.Add, Value: t.session.copyBytes(escrow.Delta),
	}
	for fields := write.Value.Fields(); fields.Next(); {
		write.Changed |= fields.Column.Set()
	}
	conditions := slices.Concat(escrow.Guards, escrow.Constraints)
	guardCount := len(escrow.Guards)
	write.Hold = &protocol.Hold{
		Total: write.Value, Guards: conditions[:guardCount], Constraints: conditions[guardCount:],
	}
	var earlierDelta kv.Row
	if earlier != nil {
		earlierDelta, write.Hold.Total = earlier.Value, kv.AddDelta(nil, earlier.Value, write.Value)
	}
	for i := range conditions {
		condition := &conditions[i]
		condition.Terms = slices.Clone(condition.Terms)
		// The leader's sums stay within half the magnitude, so clamping changes no answer.
		condition.Minimum = min(max(condition.Minimum, -lock.MaxEscrowMagnitude), lock.MaxEscrowMagnitude)
		var magnitude float64
		for _, term := range condition.Terms {
			change, _ := earlierDelta.GetInt(term.Column)
			condition.Minimum -= term.Coefficient * change
			magnitude += math.Abs(float64(term.Coefficient) * float64(change))
		}
		if magnitude >= lock.MaxEscrowMagnitude/4 {
			return write, false
		}
	}
	return write, write.Changed != 0
}

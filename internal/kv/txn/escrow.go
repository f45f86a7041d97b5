package txn

import (
	"bytes"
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
	if !t.canUseEscrow(escrow, earlier) {
		return kv.EscrowInapplicable, nil
	}
	if err := t.MaybeForward(escrow.Key); err != nil {
		return 0, err
	}
	if err := t.prepareToRead(ctx, true); err != nil {
		return 0, err
	}
	if t.prefersLockToHold(escrow.Key) {
		return kv.EscrowInapplicable, nil
	}
	write, isRepresentable := t.newEscrowWrite(escrow, earlier)
	thresholds, areRepresentable := restateConditions(escrow.Thresholds, earlier)
	if !isRepresentable || !areRepresentable {
		return kv.EscrowInapplicable, nil
	}
	granted, attempt, err := t.requestEscrow(ctx, write, thresholds)
	if err != nil {
		return 0, err
	}
	response := granted.Response
	switch response.Status {
	case protocol.OK, protocol.NoRow, protocol.Violated:
	case protocol.Inapplicable:
		return kv.EscrowInapplicable, nil
	default:
		return 0, t.convertRefusal(granted)
	}
	// The leader decided on the latest row. The snapshot follows if the answer may be different there.
	if response.LastChange > t.snapshot {
		if err := t.moveSnapshot(ctx, response.Timestamp); err != nil {
			return 0, err
		}
	}
	switch {
	case response.Status == protocol.NoRow:
		t.recordRejection(write.Key, write.Hold.Guards, response)
		return kv.EscrowNoRow, nil
	case response.Status == protocol.Violated:
		stored := t.recordRejection(write.Key, write.Hold.Guards, response)
		escrow.ViolatingRow = earlier.apply(stored)
		return kv.EscrowViolated, nil
	case len(thresholds) > 0:
		write.Hold = write.Hold.AddThresholds(thresholds, response.Rows[0], write.Value)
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

// canUseEscrow reports whether escrow may follow earlier, the buffered write of its key or nil.
func (t *transaction) canUseEscrow(escrow *kv.Escrow, earlier *bufferedWrite) bool {
	added, assigned := escrow.Delta.GetDeltaColumns()
	switch {
	case kv.GetPartition(escrow.Key).Home == kv.GlobalHome || t.isBulk():
		return false
	case earlier == nil:
		// Only a hold's counter keeps a preceding lock from deleting the row (S16).
		return added != 0
	}
	return earlier.Kind == protocol.Add && assigned&earlier.Hold.GetColumns() == 0
}

// PrefersEscrow implements kv.Txn.
func (t *transaction) PrefersEscrow(key []byte, hasIncrement bool) bool {
	if bytes.Equal(key, t.lockedRow.key) && !t.hasPreceded() {
		// The row is locked and known, so the exclusive path needs no round trip. Beside preceded holds a
		// replacement could fail where a delta waits.
		return false
	}
	if hasIncrement || len(t.conditions) == 0 {
		return hasIncrement
	}
	written := t.writes.find(key, t.writes.getPosition())
	return written != nil && written.Kind == protocol.Add
}

// requestEscrow asks the row's leader for a hold. In another region the same round trip logs the
// delta as the returned attempt, so the commit needs no second one.
func (t *transaction) requestEscrow(
	ctx context.Context, write protocol.Write, thresholds []kv.Condition,
) (*call, protocol.AttemptNumber, error) {
	home := kv.GetPartition(write.Key).Home
	if err := t.recordLockHome(home); err != nil {
		return nil, 0, err
	}
	if err := t.gateway.awaitClock(ctx, t.snapshot); err != nil {
		return nil, 0, err
	}
	t.statement.lastWrittenKey, t.statement.isLastWriteEscrow = write.Key, true
	hold := &escrowCall{transaction: t, write: write, thresholds: thresholds, reportsStall: t.shouldReportStall()}
	hold.Home, hold.Builder = home, hold
	calls, options := []*call{&hold.call}, router.CallOptions{WaitsForLocks: true}
	err := t.calls.RunCalls(ctx, calls, options)
	if err == nil && hold.Response.Status == protocol.Stalled {
		t.announceStall()
		hold.reportsStall, hold.Response = false, nil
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
	transaction  *transaction
	write        protocol.Write
	thresholds   []kv.Condition
	reportsStall bool
}

func (c *escrowCall) BuildRequest() protocol.Request {
	t := c.transaction
	request := &protocol.EscrowRequest{
		Group: t.gateway.router.RouteKey(c.write.Key), Txn: t.id, Write: c.write, Snapshot: t.snapshot,
		Thresholds:  c.thresholds,
		IsGlobalTxn: t.isGlobalTxn(), ReportsStall: c.reportsStall, Priority: t.getPriority(),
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
	guards, areGuardsValid := restateConditions(escrow.Guards, earlier)
	constraints, areConstraintsValid := restateConditions(escrow.Constraints, earlier)
	write.Hold = &protocol.Hold{Total: write.Value, Guards: guards, Constraints: constraints}
	if earlier != nil {
		write.Hold.Total = kv.CombineDeltas(nil, earlier.Value, write.Value)
	}
	return write, areGuardsValid && areConstraintsValid && write.Changed != 0
}

// restateConditions returns a copy of conditions over the row without the delta of earlier, which may be
// nil. It returns false if that could overflow.
func restateConditions(conditions []kv.Condition, earlier *bufferedWrite) ([]kv.Condition, bool) {
	conditions = slices.Clone(conditions)
	var earlierDelta kv.Row
	if earlier != nil {
		earlierDelta = earlier.Value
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
			return nil, false
		}
	}
	return conditions, true
}

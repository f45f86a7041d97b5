package txn

import (
	"context"
	"hash/maphash"
	"slices"
	"sync/atomic"

	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
)

// An escrow update in the gateway's region sends its leader no request if a fresh bound on the row (bounded_row.go)
// allows it by a wide margin, and its statement has lately met no exact lock. The hold is then deferred: the prepare takes it and
// checks its conditions, as for a hold that the leader has dropped (S7). If they are false, the commit fails with 40001.
//
// The margin grows with the gateway's open deferred holds on the row. So when a row runs out, a gateway has deferred
// at most one hold for every deferralMargin updates that ran beside them. journal/design/deferred-holds.md has the alternatives.
const (
	deferralMargin = 1024
	// maxDeferredHolds bounds the reads that a prepare has to make.
	maxDeferredHolds = 128
)

// deferralCounts counts a gateway's open deferred holds by the hash of their key. A collision only widens a margin.
type deferralCounts [4096]atomic.Int32

var deferralSeed = maphash.MakeSeed()

func (d *deferralCounts) findCount(key []byte) *atomic.Int32 {
	return &d[maphash.Bytes(deferralSeed, key)%uint64(len(d))]
}

// deferredHold is a hold that no leader has granted yet.
type deferredHold struct {
	count   *atomic.Int32
	profile *kv.StatementProfile
}

// deferralState belongs to a session, and describes its current transaction.
type deferralState struct {
	holds []deferredHold
	rows  []boundedRow
}

// endTransaction follows the outcome of the transaction.
func (d *deferralState) endTransaction() {
	for _, hold := range d.holds {
		hold.count.Add(-1)
	}
	d.holds, d.rows = recycleSlice(d.holds), recycleSlice(d.rows)
}

// maybeDeferHold gives hold the response of a grant, and sets its isDeferred, if the prepare can take it instead.
func (t *transaction) maybeDeferHold(ctx context.Context, hold *escrowCall) error {
	if !t.mayDeferHold(hold) {
		return nil
	}
	write, now := &hold.write, t.gateway.host.Clock.Now()
	bounded, err := t.findBoundedRow(ctx, hold, now)
	row := bounded.row
	if row == nil {
		return err
	}
	requested, count := write.Hold, t.gateway.deferralCounts.findCount(write.Key)
	if len(hold.thresholds) > 0 {
		requested = requested.AddThresholds(hold.thresholds, row, write.Value)
	}
	if !lock.AdmitsEqualHolds(requested, row, bounded.deviation, deferralMargin*int64(count.Add(1))) {
		count.Add(-1)
		return nil
	}
	t.session.deferral.holds = append(t.session.deferral.holds, deferredHold{count, t.statement.Profile})
	hold.isDeferred, hold.Response, hold.decoded.Timestamp = true, &hold.decoded, now
	if len(hold.thresholds) > 0 {
		hold.decoded.Rows = []kvrow.Row{row}
	}
	return nil
}

func (t *transaction) mayDeferHold(hold *escrowCall) bool {
	switch profile := t.statement.Profile; {
	case profile == nil || !profile.UncontendedHolds.IsConfident() || t.retry.isRetry():
	case hold.Home != t.gateway.host.Region || hold.Response != nil || len(t.session.deferral.holds) >= maxDeferredHolds:
	case hold.readColumns != 0 || hold.readsAtCommit || t.shouldAddUpdateLock(hold):
	case t.statement.LockTimeout > 0: // The client expects 55P03 from this statement.
	case t.snapshot.wasRefreshed: // The update must see the commit of a lock's previous holder.
	default:
		return true
	}
	return false
}

// recordHoldContention tells the statement's profile whether deferring answered would have delayed the commit.
func (t *transaction) recordHoldContention(answered *escrowCall) {
	switch profile := t.statement.Profile; {
	case profile == nil || answered.Home != t.gateway.host.Region:
	case answered.Response.LockWait > 0 || answered.Response.Status == protocol.Inapplicable:
		profile.UncontendedHolds.RecordMiss()
	case answered.Response.Status == protocol.OK:
		profile.UncontendedHolds.RecordHit()
	}
}

// reviewPrepare stops the statements of the deferred holds from deferring more, if one may have caused response.
func (d *deferralState) reviewPrepare(request protocol.Request, response *protocol.Response) {
	// A changed read is named as conflicting, and a false condition is not.
	hasFalseCondition := response.Status == protocol.Conflict && response.ConflictingRead == nil
	if !hasFalseCondition && response.Status != protocol.Blocked && response.LockWait == 0 {
		return
	}
	if prepare, isPrepare := request.(*protocol.PrepareRequest); isPrepare && prepare.HasDeferredHolds {
		for _, hold := range d.holds {
			hold.profile.UncontendedHolds.RecordCostlyMiss()
		}
	}
}

// verifyReplacedConditions checks the deferred conditions of rows that the transaction has replaced since. The commit
// validates those as reads at the snapshot (includeConditionsInCommit), where no leader has shown them true.
func (t *transaction) verifyReplacedConditions(ctx context.Context) error {
	return t.verifyDeferredConditions(ctx, func(key []byte) bool {
		final := t.writes.find(key, t.writes.getPosition())
		return final != nil && final.Kind != protocol.Add
	})
}

// verifyDeferredConditions fails the transaction if a deferred condition on a key that isSelected accepts is false at the
// snapshot. A read of that key would apply the delta to a row that violates its guards or constraints.
func (t *transaction) verifyDeferredConditions(ctx context.Context, isSelected func(key []byte) bool) error {
	if len(t.session.deferral.holds) == 0 {
		return nil
	}
	var selected []conditionRead
	for _, condition := range t.reads.conditions {
		if condition.isDeferred && isSelected(condition.key) {
			selected = append(selected, condition)
		}
	}
	areTrue, err := t.checkConditions(ctx, selected, t.snapshot.timestamp)
	if err == nil && !areTrue {
		return t.fail(newSerializationError("concurrent update"))
	}
	return err
}

func (r *readSet) hasDeferredConditions() bool {
	return slices.ContainsFunc(r.conditions, func(condition conditionRead) bool { return condition.isDeferred })
}

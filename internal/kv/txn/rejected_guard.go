package txn

import (
	"context"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
)

// rejection is an escrow update that one of the guards of hold has rejected. Its recorded read shares the memory of key,
// unless a restart of its statement has discarded that read.
type rejection struct {
	key  []byte
	hold *protocol.Hold
}

// convertRejectionsToConditions replaces the exact read behind a rejection with its negated guard, if the transaction
// commits a delta of that row. Two such transactions would otherwise deadlock: each would ask for a shared lock on
// the counter of the other's hold. A cross-region transaction also does so without a delta, since its shared lock would
// stop the row's writers, or be refused.
func (t *transaction) convertRejectionsToConditions(ctx context.Context) error {
	if t.isBulk() {
		return nil // Its reads are merged.
	}
	for _, rejected := range t.reads.rejections {
		total := rejected.hold.Total // It only names the counters.
		if final := t.writes.find(rejected.key, t.writes.getPosition()); final != nil && final.Kind == protocol.Add {
			total = final.Hold.Total
		} else if final != nil || !t.isGlobalTxn() {
			continue
		}
		index := slices.IndexFunc(t.reads.spans, func(read protocol.Read) bool {
			return read.Span.IsPoint() && &read.Span.Start[0] == &rejected.key[0]
		})
		if index < 0 {
			continue
		}
		for _, guard := range rejected.hold.Guards {
			hold := &protocol.Hold{Total: total, Guards: []kv.Condition{negateCondition(guard)}}
			negated := conditionRead{key: rejected.key, hold: hold, grantedAt: t.snapshot.timestamp, isRolledBack: true}
			isTrue, err := t.checkConditions(ctx, []conditionRead{negated}, t.snapshot.timestamp)
			if err != nil {
				return err
			}
			if isTrue {
				t.reads.conditions, t.reads.spans[index].Columns = append(t.reads.conditions, negated), kvrow.Existence
				break
			}
		}
	}
	return nil
}

// tryKeepGuardFalse follows the rejection of escrow. It takes a hold that changes nothing and whose guard is the negation of one
// of escrow's, so that the commit depends on that guard alone rather than on the exact values of a busy row.
func (t *transaction) tryKeepGuardFalse(ctx context.Context, escrow *kv.Escrow) (isKept bool, err error) {
	negated := kv.Escrow{Key: escrow.Key, Delta: kvrow.NewRow(nil)}
	for fields := escrow.Delta.Fields(); fields.NextIncrement(); {
		negated.Delta = negated.Delta.AppendInt(fields.Column, 0)
	}
	for _, guard := range escrow.Guards {
		negated.Guards = []kv.Condition{negateCondition(guard)}
		savepoint := t.Savepoint()
		result, err := t.addDelta(ctx, &negated, true)
		if err != nil {
			return false, err
		}
		if result == kv.EscrowApplied {
			// The condition outlasts the write.
			t.RollbackTo(savepoint)
			return true, nil
		}
	}
	return false, nil
}

func negateCondition(condition kv.Condition) kv.Condition {
	negated := kv.Condition{Minimum: 1 - max(condition.Minimum, -lock.MaxEscrowMagnitude)}
	for _, term := range condition.Terms {
		negated.Terms = append(negated.Terms, kv.Term{Column: term.Column, Coefficient: -term.Coefficient})
	}
	return negated
}

package txn

import (
	"context"

	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
)

// tryKeepGuardFalse follows the rejection of escrow. It takes a hold that changes nothing and whose guard is the negation of one
// of escrow's, so that the commit depends on that guard alone rather than on the exact values of a busy row.
func (t *transaction) tryKeepGuardFalse(ctx context.Context, escrow *kv.Escrow) (isKept bool, err error) {
	negated := kv.Escrow{Key: escrow.Key, Delta: kv.NewRow(nil)}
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

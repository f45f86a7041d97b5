package sqltxn

import (
	"context"
	"slices"

	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// alteredSequence is the position of a sequence under options that the transaction has set without a restart.
// As in PostgreSQL, nextval and setval then take effect only together with that ALTER SEQUENCE. So the position
// stays in the session until the commit, which fails if another session has moved the stored one meanwhile.
type alteredSequence struct {
	oid     schema.OID
	options schema.Sequence
	// writeCount is block.writeCount at the first call under options.
	writeCount       int
	stored, position table.SequencePosition
}

// findAltered returns the newest entry for the state of relation, or nil.
func (q *Sequences) findAltered(relation *schema.Table) *alteredSequence {
	for _, altered := range slices.Backward(q.altered) {
		if altered.options.StateID == relation.Sequence.StateID {
			return altered
		}
	}
	return nil
}

// openAltered returns the entry that a call for relation must change, or nil if it changes the stored position.
func (q *Sequences) openAltered(ctx context.Context, relation *schema.Table) (*alteredSequence, error) {
	previous := q.findAltered(relation)
	if previous != nil && previous.options == *relation.Sequence {
		return previous, nil
	}
	if previous == nil {
		if committed := q.getCommitted(relation); committed == nil || table.HaveSameValues(committed, relation.Sequence) {
			return nil, nil
		}
		// The transaction's own draws may have started a reservation.
		if err := q.txn.node.Sequences.WaitForFetch(ctx, q.newSequenceCall(relation)); err != nil {
			return nil, err
		}
		stored, err := q.readStoredPosition(ctx, relation)
		if err != nil {
			return nil, err
		}
		previous = &alteredSequence{stored: stored, position: stored}
	}
	altered := &alteredSequence{
		relation.OID, *relation.Sequence, q.txn.writeCount, previous.stored, previous.position,
	}
	q.altered = append(q.altered, altered)
	return altered, nil
}

func (q *Sequences) dependsOnOwnSchema() bool { return len(q.created)+len(q.altered) > 0 }

// rollBackTo forgets what rests on the CREATE or ALTER SEQUENCE statements that a rollback to target has undone.
// It requires the catalog after that rollback.
func (q *Sequences) rollBackTo(target *Savepoint) {
	catalog := q.txn.Schema.Catalog
	q.forgetCreated(catalog.GetNextOID())
	q.altered = slices.DeleteFunc(q.altered, func(altered *alteredSequence) bool {
		relation := catalog.GetTable(altered.oid)
		return altered.writeCount > target.writeCount && (relation == nil || *relation.Sequence != altered.options)
	})
}

// saveAltered writes the positions in a statement of their own, before the commit.
func (q *Sequences) saveAltered() error {
	if len(q.altered) == 0 {
		return nil
	}
	return q.txn.RunSilentStatement(StatementStart{}, func() error {
		for _, altered := range q.altered {
			relation := q.txn.Schema.Catalog.GetTable(altered.oid)
			if relation == nil || q.findAltered(relation) != altered {
				continue
			}
			err := table.ReplacePosition(q.txn.execution.Ctx, q.txn.execution.Txn, relation,
				altered.stored, altered.position)
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// drawValue returns a draw without a run, since other sessions may draw the same value until the commit (S23).
func (a *alteredSequence) drawValue(relation *schema.Table) (table.Draw, error) {
	value, err := a.position.GetNextValue(relation)
	if err == nil {
		a.position = table.SequencePosition{LastValue: value, IsCalled: true}
	}
	return table.Draw{Value: value}, err
}

func (a *alteredSequence) setPosition(relation *schema.Table, position table.SequencePosition) error {
	err := position.CheckBounds(relation)
	if err == nil {
		a.position = position
	}
	return err
}

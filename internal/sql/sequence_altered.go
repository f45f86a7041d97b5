package sql

import (
	"context"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// alteredSequence is the position of a sequence under options that the transaction has set without a restart.
// As in PostgreSQL, nextval and setval then take effect only together with that ALTER SEQUENCE. So the position
// stays in the session until the commit, which fails if another session has moved the stored one meanwhile.
type alteredSequence struct {
	oid     schema.OID
	options schema.Sequence
	// writeCount is transaction.writeCount at the first call under options.
	writeCount       int
	stored, position table.SequencePosition
}

// findAlteredSequence returns the newest entry for the state of relation, or nil.
func (t *transaction) findAlteredSequence(relation *schema.Table) *alteredSequence {
	for _, altered := range slices.Backward(t.alteredSequences) {
		if altered.options.StateID == relation.Sequence.StateID {
			return altered
		}
	}
	return nil
}

// openAlteredSequence returns the entry that a call for relation must change, or nil if it changes the stored position.
func (s *Session) openAlteredSequence(ctx context.Context, relation *schema.Table) (*alteredSequence, error) {
	t := &s.transaction
	previous := t.findAlteredSequence(relation)
	if previous != nil && previous.options == *relation.Sequence {
		return previous, nil
	}
	if previous == nil {
		if committed := t.getCommittedSequence(relation); committed == nil || table.HaveSameValues(committed, relation.Sequence) {
			return nil, nil
		}
		// The transaction's own draws may have started a reservation.
		if err := s.engine.sequences.WaitForFetch(ctx, s.newSequenceCall(relation)); err != nil {
			return nil, err
		}
		stored, err := s.readStoredPosition(ctx, relation)
		if err != nil {
			return nil, err
		}
		previous = &alteredSequence{stored: stored, position: stored}
	}
	altered := &alteredSequence{
		relation.OID, *relation.Sequence, t.writeCount, previous.stored, previous.position,
	}
	t.alteredSequences = append(t.alteredSequences, altered)
	return altered, nil
}

// rollBackAlteredSequences follows a rollback to target. It drops the entries whose ALTER SEQUENCE that has undone.
func (s *Session) rollBackAlteredSequences(target savepoint) error {
	t := &s.transaction
	if len(t.alteredSequences) == 0 {
		return nil
	}
	if err := s.refreshCatalog(0); err != nil {
		return err
	}
	t.alteredSequences = slices.DeleteFunc(t.alteredSequences, func(altered *alteredSequence) bool {
		relation := s.catalog.GetTable(altered.oid)
		return altered.writeCount > target.writeCount && (relation == nil || *relation.Sequence != altered.options)
	})
	return nil
}

// saveAlteredSequences writes the positions in a statement of their own, before the commit.
func (s *Session) saveAlteredSequences() error {
	t := &s.transaction
	if len(t.alteredSequences) == 0 {
		return nil
	}
	return repeatOnRestart(func() error {
		if err := s.beginStatement(kv.TxnOptions{}, false, 0); err != nil {
			return err
		}
		for _, altered := range t.alteredSequences {
			relation := s.catalog.GetTable(altered.oid)
			if relation == nil || t.findAlteredSequence(relation) != altered {
				continue
			}
			err := table.ReplacePosition(s.execution.Ctx, s.execution.Txn, relation,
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

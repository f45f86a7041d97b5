package table

import (
	"context"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
)

// SequencePosition is the highest value that is used or reserved, or the next value if IsCalled is false.
type SequencePosition struct {
	LastValue int64
	IsCalled  bool
}

// ReadUntrackedPosition returns the position of sequence at txn's snapshot. A recorded read would conflict with
// the nextval and setval of txn's own session, and a lock would block them.
func ReadUntrackedPosition(ctx context.Context, txn kv.Txn, sequence *schema.Sequence) (SequencePosition, error) {
	rows := make([]kvrow.Row, 1)
	options := kv.ReadOptions{Columns: kvrow.AllColumns, IsUntracked: true, SkipsOptionalLocks: true}
	err := txn.Get(ctx, [][]byte{getStateKey(sequence)}, options, rows)
	lastValue, isCalled := decodeState(sequence, rows[0])
	return SequencePosition{lastValue, isCalled}, err
}

// ClampLastValue returns p.LastValue within the bounds of sequence, which ALTER SEQUENCE may have moved past it.
func (p SequencePosition) ClampLastValue(sequence *schema.Sequence) int64 {
	return min(max(p.LastValue, sequence.Minimum), sequence.Maximum)
}

// GetNextValue returns the value of the sequence relation that follows p.
func (p SequencePosition) GetNextValue(relation *schema.Table) (int64, error) {
	sequence := relation.Sequence
	first, last, bound := sequence.Minimum, sequence.Maximum, "maximum"
	if sequence.Increment < 0 {
		first, last, bound = last, first, "minimum"
	}
	value := p.ClampLastValue(sequence)
	switch {
	case !p.IsCalled && !p.IsAfter(SequencePosition{LastValue: value}, sequence):
		return value, nil
	case countSteps(sequence, value) > 0:
		return value + sequence.Increment, nil
	case sequence.Cycle:
		return first, nil
	}
	return 0, pgerror.New(pgerrcode.SequenceGeneratorLimitExceeded,
		`nextval: reached %s value of sequence "%s" (%d)`, bound, relation.Name, last)
}

// IsAfter reports whether the LastValue of p follows that of other in the direction of sequence.
func (p SequencePosition) IsAfter(other SequencePosition, sequence *schema.Sequence) bool {
	if sequence.Increment < 0 {
		return p.LastValue < other.LastValue
	}
	return p.LastValue > other.LastValue
}

// CheckBounds returns the error of a setval to p for the sequence relation.
func (p SequencePosition) CheckBounds(relation *schema.Table) error {
	sequence := relation.Sequence
	if p.LastValue < sequence.Minimum || p.LastValue > sequence.Maximum {
		return pgerror.New(pgerrcode.NumericValueOutOfRange,
			`setval: value %d is out of bounds for sequence "%s" (%d..%d)`,
			p.LastValue, relation.Name, sequence.Minimum, sequence.Maximum)
	}
	return nil
}

// ReplacePosition moves the sequence relation from expected to position in txn, and revokes its reserved values.
// It fails with 40001 if the sequence is not at expected.
func ReplacePosition(
	ctx context.Context, txn kv.Txn, relation *schema.Table, expected, position SequencePosition,
) error {
	lastValue, isCalled, err := ReadSequenceState(ctx, txn, relation.Sequence, kv.LockWait)
	if err != nil {
		return err
	}
	if expected != (SequencePosition{lastValue, isCalled}) {
		return pgerror.New(pgerrcode.SerializationFailure,
			`could not serialize access due to a concurrent use of the altered sequence "%s"`, relation.Name)
	}
	return startGeneration(ctx, txn, relation.Sequence, position)
}

// TryAbandonBlocks reports whether draws are the only values of sequence that anyone has drawn or can draw between
// the positions start and stored. That holds if this node has all the others, which it then abandons. The caller
// has locked the stored position.
func (s *Sequences) TryAbandonBlocks(sequence *schema.Sequence, start, stored SequencePosition, draws []Draw) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cache := s.caches[sequence.StateID]
	if cache == nil || len(draws) == 0 {
		return false
	}
	var reserved []block
	for _, draw := range draws {
		reserved = append(reserved, block{next: draw.Value, count: 1, generation: draw.generation, key: draw.key})
	}
	next := start.LastValue
	if start.IsCalled {
		next += sequence.Increment
	}
	for _, b := range append(reserved, cache.blocks...) {
		if b.next != next || b.generation != draws[0].generation || b.key != getCacheKey(sequence) {
			return false
		}
		next += b.count * sequence.Increment
	}
	if stored != (SequencePosition{next - sequence.Increment, true}) {
		return false
	}
	cache.blocks = nil
	return true
}

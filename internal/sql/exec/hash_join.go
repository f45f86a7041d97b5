package exec

import (
	"math"

	"regionsql/internal/sql/types"
)

// HashJoin finds the candidates, the rows with equal keys, in a hash table of Right. Without keys
// every right row is a candidate. Right does not run until a left row needs it.
type HashJoin struct {
	Join
	Right               Node
	LeftKeys, RightKeys []Expr
	// IsRightConstant marks a Right that depends on no outer row. Its table is then built once per
	// execution, in the root State, however often the join is reopened.
	IsRightConstant bool
	ReadAhead       ReadAhead
	leftSlots       SlotSet
}

// ReadAhead says how much of Left a HashJoin reads before it builds its table. If Left ends within that, the table
// holds only the right rows with its keys. So the join fits in memory if either input is small, whatever was estimated.
type ReadAhead uint8

const (
	NoReadAhead ReadAhead = iota
	// ShortReadAhead is maxBatchBytes.
	ShortReadAhead
	// LongReadAhead is 1/readAheadBudgetDivisor of the memory budget, for a Left that is expected to be the smaller.
	LongReadAhead
)

const readAheadBudgetDivisor = 16

func (n *HashJoin) Prepare(needed SlotSet) SlotSet {
	needed = needed.With(n.Condition)
	n.rightSlots = n.Right.Prepare(needed.With(n.RightKeys...)).Intersect(needed)
	n.leftSlots = n.Left.Prepare(needed.With(n.LeftKeys...))
	return n.leftSlots.Union(n.rightSlots)
}

func (n *HashJoin) Describe() Description {
	return describeNode("Hash "+n.Kind.String(), n.Left, n.Right).
		with("left keys", n.LeftKeys...).with("right keys", n.RightKeys...).with("condition", n.Condition)
}

func (n *HashJoin) NewIterator(s *State) Iterator {
	it := &hashJoinIterator{
		HashJoin: n, s: s, owner: s, left: inputBatch{input: s.NewIterator(n.Left), source: n.Left},
		key: make([]types.Value, len(n.LeftKeys)),
	}
	if n.IsRightConstant {
		it.owner = s.root
	}
	if it.owner.joinTables[n] == nil {
		it.owner.joinTables[n] = &joinTable{}
	}
	it.table = it.owner.joinTables[n]
	if n.Kind == FullJoin {
		return &fullJoinIterator{hashJoinIterator: it}
	}
	return it
}

// noRow ends a chain of rows in a joinTable.
const noRow = -1

type joinTable struct {
	input Iterator
	// execution is 0 while the table is out of date.
	execution uint64
	rows      rowBuffer
	keys      keyTable
	// chains holds the first and last row of each key, and successors links the rows between them.
	chains     []struct{ first, last int32 }
	successors []int32
}

type hashJoinIterator struct {
	*HashJoin
	s, owner *State
	left     inputBatch
	// leftKeys holds the keys of all left rows if left is exhausted. position is the next row of left.
	leftKeys           keyTable
	position           int
	table              *joinTable
	loop               joinLoop
	key                []types.Value
	current, candidate int32
}

func (it *hashJoinIterator) Open() error {
	it.loop, it.position = joinLoop{}, 0
	if !it.IsRightConstant {
		it.table.execution = 0
	}
	if err := it.left.open(it.s, it.leftSlots, nil); err != nil || it.ReadAhead == NoReadAhead {
		return err
	} else if it.left.getEffect(it.s) != noEffect {
		return nil
	}
	return it.readLeftAhead()
}

func (it *hashJoinIterator) readLeftAhead() error {
	it.left.size = math.MaxInt32 // Only byteLimit bounds the batch.
	if it.ReadAhead == LongReadAhead && !it.s.HasUsedHalfOfBudget() {
		it.left.byteLimit = max(maxBatchBytes, int(it.s.GetMemoryLimit()/readAheadBudgetDivisor))
	}
	it.leftKeys.reset(it.s)
	err := it.left.fill(it.s)
	for i := 0; err == nil && it.left.isExhausted && i < it.left.rowCount; i++ {
		it.left.restore(it.s, i)
		err = it.s.evalInto(it.key, it.LeftKeys)
		if err == nil {
			_, _, err = it.leftKeys.add(it.s, it.s.encodeKey(it.key...))
		}
	}
	return err
}

func (it *hashJoinIterator) advanceLeft() (bool, error) {
	switch {
	case it.position < it.left.rowCount:
		it.left.restore(it.s, it.position)
		it.position++
		return true, nil
	case it.left.isExhausted:
		return false, nil
	}
	return it.left.input.Next()
}

func (it *hashJoinIterator) Next() (bool, error) { return it.loop.next(it.s, &it.Join, it) }

func (it *hashJoinIterator) ensureTable() error {
	s, table := it.owner, it.table
	if table.execution == s.root.execution {
		return nil
	}
	if table.input == nil {
		table.input = s.NewIterator(it.Right)
	}
	table.rows.reset(s, it.rightSlots)
	table.keys.reset(s)
	table.chains, table.successors = table.chains[:0], table.successors[:0]
	if err := forEachRow(table.input, it.insertRow); err != nil {
		return err
	}
	table.execution = s.root.execution
	return nil
}

func (it *hashJoinIterator) insertRow() error {
	s, table := it.owner, it.table
	if err := s.evalInto(it.key, it.RightKeys); err != nil {
		return err
	}
	row, key := int32(table.rows.rowCount), s.encodeKey(it.key...)
	if it.left.isExhausted {
		if _, found := it.leftKeys.find(key); !found {
			return nil
		}
	}
	index, isNew, err := table.keys.add(s, key)
	switch {
	case err != nil:
		return err
	case isNew:
		table.chains = append(table.chains, struct{ first, last int32 }{row, row})
	case it.Condition == nil && (it.Kind == SemiJoin || it.Kind == AntiJoin):
		return nil
	default:
		chain := &table.chains[index]
		table.successors[chain.last], chain.last = row, row
	}
	table.successors = append(table.successors, noRow)
	return table.rows.save(s)
}

func (it *hashJoinIterator) nextLeft() (bool, error) {
	if ok, err := it.advanceLeft(); !ok {
		return false, err
	}
	if err := it.ensureTable(); err != nil {
		return false, err
	}
	if err := it.s.evalInto(it.key, it.LeftKeys); err != nil {
		return false, err
	}
	it.candidate = noRow
	if index, found := it.table.keys.find(it.s.encodeKey(it.key...)); found && !containsNull(it.key) {
		it.candidate = it.table.chains[index].first
	}
	return true, nil
}

func (it *hashJoinIterator) nextCandidate() (bool, error) {
	if it.candidate == noRow {
		return false, nil
	}
	it.current, it.candidate = it.candidate, it.table.successors[it.candidate]
	it.table.rows.restore(it.s, int(it.current))
	return true, nil
}

// fullJoinIterator produces the unmatched right rows after the rows of a left join.
type fullJoinIterator struct {
	*hashJoinIterator
	isLeftExhausted bool
	isMatched       []bool
	rightPosition   int
}

func (it *fullJoinIterator) Open() error {
	if err := it.hashJoinIterator.Open(); err != nil {
		return err
	}
	err := it.ensureTable()
	it.isLeftExhausted, it.rightPosition, it.isMatched = false, 0, resizeSlice(it.isMatched, it.table.rows.rowCount)
	clear(it.isMatched)
	return err
}

func (it *fullJoinIterator) Next() (bool, error) {
	if !it.isLeftExhausted {
		ok, err := it.hashJoinIterator.Next()
		if ok && it.loop.isMatched {
			it.isMatched[it.current] = true
		}
		if ok || err != nil {
			return ok, err
		}
		it.isLeftExhausted = true
	}
	for it.rightPosition < len(it.isMatched) {
		it.rightPosition++
		if !it.isMatched[it.rightPosition-1] {
			it.s.setNull(it.leftSlots)
			it.table.rows.restore(it.s, it.rightPosition-1)
			return true, nil
		}
	}
	return false, nil
}

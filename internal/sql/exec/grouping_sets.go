package exec

import (
	"strconv"

	"regionsql/internal/sql/types"
)

// GroupingSets repeats each input row once for each of Sets, with the set's index in IndexSlot.
type GroupingSets struct {
	Input Node
	// Keys are NULL in the sets that lack their slot.
	Keys      []Assignment
	Sets      []SlotSet
	IndexSlot int
}

func (n *GroupingSets) Prepare(needed SlotSet) SlotSet {
	produced := SlotSet{n.IndexSlot}
	for _, key := range n.Keys {
		needed, produced = needed.With(key.Value), produced.Union([]int{key.Slot})
	}
	return n.Input.Prepare(needed).Union(produced)
}

func (n *GroupingSets) Describe() Description {
	return Description{
		Title: "Grouping Sets", Details: []string{"sets: " + strconv.Itoa(len(n.Sets))}, Inputs: []Node{n.Input},
	}
}

func (n *GroupingSets) NewIterator(s *State) Iterator {
	return &groupingSetsIterator{GroupingSets: n, s: s, input: s.NewIterator(n.Input)}
}

type groupingSetsIterator struct {
	*GroupingSets
	s         *State
	input     Iterator
	nextIndex int
}

func (it *groupingSetsIterator) Open() error {
	it.nextIndex = 0
	return it.input.Open()
}

func (it *groupingSetsIterator) Next() (ok bool, err error) {
	index := it.nextIndex
	if index == 0 {
		if ok, err := it.input.Next(); !ok {
			return false, err
		}
	}
	it.s.Slots[it.IndexSlot], it.nextIndex = types.NewInt(int64(index)), (index+1)%len(it.Sets)
	for _, key := range it.Keys {
		if !it.Sets[index].Contains(key.Slot) {
			it.s.Slots[key.Slot] = types.Null
		} else if it.s.Slots[key.Slot], err = key.Value.Eval(it.s); err != nil {
			return false, err
		}
	}
	return yieldRow(it.s.CheckCancellation())
}

package exec

// Merge is the UNION ALL of two inputs that both produce Slots in the order of Keys. It keeps that order.
type Merge struct {
	Inputs [2]Node
	Slots  SlotSet
	Keys   []SortKey
	// saved starts with the slots of Keys.
	saved []int
}

func (n *Merge) Prepare(needed SlotSet) SlotSet {
	keySlots := ListSortSlots(n.Keys)
	needed = n.Slots.Intersect(needed)
	for _, input := range n.Inputs {
		input.Prepare(needed.Union(keySlots))
	}
	n.saved = append(keySlots, needed...)
	return needed
}

func (n *Merge) Describe() Description { return describeNode("Merge Append", n.Inputs[:]...) }

func (n *Merge) NewIterator(s *State) Iterator {
	return &mergeIterator{Merge: n, s: s, inputs: [2]Iterator{s.NewIterator(n.Inputs[0]), s.NewIterator(n.Inputs[1])}}
}

type mergeIterator struct {
	*Merge
	s      *State
	inputs [2]Iterator
	// heads holds the next row of each input that has not ended. That of the input consumed has been returned.
	heads    [2]rowBuffer
	consumed int
}

func (it *mergeIterator) Open() error {
	for _, input := range it.inputs {
		if err := input.Open(); err != nil {
			return err
		}
	}
	it.consumed = 0
	return it.advanceInput(1)
}

func (it *mergeIterator) advanceInput(index int) error {
	it.heads[index].reset(it.s, it.saved)
	if ok, err := it.inputs[index].Next(); !ok {
		return err
	}
	return it.heads[index].save(it.s)
}

func (it *mergeIterator) Next() (bool, error) {
	if err := it.advanceInput(it.consumed); err != nil {
		return false, err
	}
	left, right := &it.heads[0], &it.heads[1]
	if left.rowCount > 0 {
		it.consumed = 0
		left.restore(it.s, 0)
		if right.rowCount == 0 || compareWithRow(it.s, it.Keys, right.getRow(0)) <= 0 {
			return true, nil
		}
	}
	if right.rowCount == 0 {
		return false, nil
	}
	it.consumed = 1
	right.restore(it.s, 0)
	return true, nil
}

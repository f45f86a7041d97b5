package exec

import "regionsql/internal/sql/types"

// groupReader reads an input one group at a time. A group is a run of rows that are equal in keySlots.
type groupReader struct {
	s     *State
	input Iterator
	// inputSlots is the result of the input's Prepare.
	inputSlots SlotSet
	keySlots   []int
	key        []types.Value
	// lookahead holds the first row of the next group, if there is one.
	lookahead rowBuffer
}

func newGroupReader(s *State, input Node, inputSlots SlotSet, keySlots []int) groupReader {
	return groupReader{s: s, input: s.NewIterator(input), inputSlots: inputSlots, keySlots: keySlots,
		key: make([]types.Value, len(keySlots))}
}

func (r *groupReader) open() error {
	r.lookahead.reset(r.s, r.inputSlots)
	if err := r.input.Open(); err != nil {
		return err
	}
	if ok, err := r.input.Next(); !ok {
		return err
	}
	return r.lookahead.save(r.s)
}

func (r *groupReader) hasGroup() bool { return r.lookahead.rowCount > 0 }

// readGroup calls visit on each row of the next group, which must exist.
func (r *groupReader) readGroup(visit func() error) error {
	r.lookahead.restore(r.s, 0)
	r.lookahead.reset(r.s, r.inputSlots)
	for i, slot := range r.keySlots {
		r.key[i] = r.s.Slots[slot]
	}
	for {
		if err := visit(); err != nil {
			return err
		}
		if ok, err := r.input.Next(); !ok {
			return err
		}
		for i, slot := range r.keySlots {
			if types.Compare(r.s.Slots[slot], r.key[i]) != 0 {
				return r.lookahead.save(r.s)
			}
		}
	}
}

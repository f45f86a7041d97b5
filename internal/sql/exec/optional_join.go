package exec

// OptionalJoin is a left join that has at most one match for each row of Left. It is omitted if no consumer
// reads RightSlots, as in the count of a list for which an ORM has joined further columns.
type OptionalJoin struct {
	Join, Left Node
	RightSlots SlotSet
	isOmitted  bool
}

func (n *OptionalJoin) getPlan() Node {
	if n.isOmitted {
		return n.Left
	}
	return n.Join
}

func (n *OptionalJoin) Prepare(needed SlotSet) SlotSet {
	n.isOmitted = !needed.Overlaps(n.RightSlots)
	return n.getPlan().Prepare(needed)
}

func (n *OptionalJoin) Describe() Description         { return n.getPlan().Describe() }
func (n *OptionalJoin) NewIterator(s *State) Iterator { return n.getPlan().NewIterator(s) }

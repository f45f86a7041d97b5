package exec

// CommonTable is a buffer of rows that several CommonTableScans read: a materialized WITH query,
// the RETURNING rows of a mutation, or the working table of a RecursiveUnion.
type CommonTable struct {
	Name string
	// Plan produces Slots, as far as the scans ask for rows. It is nil if the table's owner fills it.
	Plan  Node
	Slots SlotSet
	Local int
	// stepNumber, unless zero, is the 1-based position of the mutation that fills the table on demand.
	stepNumber int
}

type commonTableState struct {
	execution  uint64
	rows       rowBuffer
	input      Iterator
	isOpen     bool
	isComplete bool
	// err has ended the rows. A worker of Apply may keep it to itself, so every other scan that gets there must fail too.
	err error
}

// reset empties the table and makes s its owner.
func (t *CommonTable) reset(s *State) *commonTableState {
	local := GetLocal[commonTableState](s, t.Local)
	local.execution, local.isOpen, local.isComplete = s.root.execution, false, t.Plan == nil && t.stepNumber == 0
	local.err = nil
	local.rows.reset(s, t.Slots)
	return local
}

// findOwner returns s if an operator has reset the table there, and otherwise the root State.
func (t *CommonTable) findOwner(s *State) (*State, *commonTableState) {
	for _, owner := range [...]*State{s, s.root} {
		if local := GetLocal[commonTableState](owner, t.Local); local.execution == s.root.execution {
			return owner, local
		}
	}
	return s.root, t.reset(s.root)
}

// extend adds one row or marks the table as complete.
func (t *CommonTable) extend(s *State, local *commonTableState) error {
	if t.stepNumber > 0 {
		run := &s.stepRuns[t.stepNumber-1]
		err := run.advance()
		local.isComplete = run.isDone
		return err
	}
	if local.input == nil {
		local.input = s.NewIterator(t.Plan)
	}
	if !local.isOpen {
		if err := local.input.Open(); err != nil {
			return err
		}
		local.isOpen = true
	}
	ok, err := local.input.Next()
	local.isComplete = !ok
	if ok {
		err = local.rows.save(s)
	}
	return err
}

// CommonTableScan produces the rows of Table in the slots from FirstSlot.
type CommonTableScan struct {
	Table     *CommonTable
	FirstSlot int
}

func (n *CommonTableScan) Prepare(needed SlotSet) SlotSet {
	return NewSlotRange(n.FirstSlot, len(n.Table.Slots)).Intersect(needed)
}

func (n *CommonTableScan) Describe() Description {
	if n.Table.Plan == nil {
		return describeNode("CTE Scan on " + n.Table.Name)
	}
	return describeNode("CTE Scan on "+n.Table.Name, n.Table.Plan)
}

func (n *CommonTableScan) NewIterator(s *State) Iterator {
	return &commonTableIterator{CommonTableScan: n, s: s}
}

type commonTableIterator struct {
	*CommonTableScan
	s, owner *State
	local    *commonTableState
	position int
}

func (it *commonTableIterator) Open() error {
	it.position = 0
	it.owner, it.local = it.Table.findOwner(it.s)
	return nil
}

func (it *commonTableIterator) Next() (bool, error) {
	for it.position == it.local.rows.rowCount {
		if it.local.isComplete || it.local.err != nil {
			return false, it.local.err
		}
		if it.local.err = it.Table.extend(it.owner, it.local); it.local.err != nil {
			return false, it.local.err
		}
	}
	copy(it.s.Slots[it.FirstSlot:], it.local.rows.getRow(it.position))
	it.position++
	return yieldRow(it.s.CheckCancellation())
}

// With empties Tables, which depend on an outer row, each time that it opens Input.
type With struct {
	Input  Node
	Tables []*CommonTable
}

func (n *With) Prepare(needed SlotSet) SlotSet { return n.Input.Prepare(needed) }
func (n *With) Describe() Description          { return describeNode("With", n.Input) }
func (n *With) NewIterator(s *State) Iterator  { return &withIterator{n, s.NewIterator(n.Input), s} }

type withIterator struct {
	*With
	Iterator
	s *State
}

func (it *withIterator) Open() error {
	for _, table := range it.Tables {
		table.reset(it.s)
	}
	return it.Iterator.Open()
}

// RecursiveUnion produces the rows of Initial, then runs Recursive with the rows of the previous
// step in WorkingTable until a step produces none. Both inputs produce WorkingTable.Slots.
type RecursiveUnion struct {
	Initial, Recursive Node
	WorkingTable       *CommonTable
	IsDistinct         bool
}

func (n *RecursiveUnion) Prepare(SlotSet) SlotSet {
	n.Initial.Prepare(n.WorkingTable.Slots)
	n.Recursive.Prepare(n.WorkingTable.Slots)
	return n.WorkingTable.Slots
}

func (n *RecursiveUnion) Describe() Description {
	return describeNode("Recursive Union", n.Initial, n.Recursive)
}

func (n *RecursiveUnion) NewIterator(s *State) Iterator {
	return &recursiveIterator{
		RecursiveUnion: n, s: s, initial: s.NewIterator(n.Initial), recursive: s.NewIterator(n.Recursive),
	}
}

type recursiveIterator struct {
	*RecursiveUnion
	s                           *State
	initial, recursive, current Iterator
	stepRows                    rowBuffer
	seen                        keyTable
}

func (it *recursiveIterator) Open() error {
	it.current = it.initial
	it.stepRows.reset(it.s, it.WorkingTable.Slots)
	it.seen.reset(it.s)
	return it.current.Open()
}

func (it *recursiveIterator) Next() (bool, error) {
	for {
		ok, err := it.current.Next()
		switch {
		case err != nil || !ok && it.stepRows.rowCount == 0:
			return false, err
		case !ok:
			working := it.WorkingTable.reset(it.s)
			working.rows, it.stepRows, it.current = it.stepRows, working.rows, it.recursive
			err = it.current.Open()
		case it.IsDistinct:
			_, ok, err = it.seen.add(it.s, it.s.encodeSlots(it.WorkingTable.Slots))
		}
		if err != nil {
			return false, err
		}
		if ok {
			return yieldRow(it.stepRows.save(it.s))
		}
	}
}

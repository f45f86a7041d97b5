package exec

import (
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// TriggerCall is one firing of a trigger.
type TriggerCall struct {
	// Event is schema.Insert, Update, Delete or Truncate.
	Event schema.Privileges
	// Old and New are records of the table's row type, or NULL. Nothing modifies their values.
	Old, New types.Value
	// AssignedFields, for a BEFORE trigger, are those of New that an UPDATE assigns.
	AssignedFields []int
	// Transition is nil unless the trigger has transition tables.
	Transition *TransitionTables
}

// TriggerFunction runs the function of one trigger, which may run nested statements. It returns a record of the
// table's row type, or NULL.
type TriggerFunction func(c *Context, call TriggerCall) (types.Value, error)

// DeferredTrigger is a firing of a constraint trigger that waits for the commit, or for SET CONSTRAINTS.
type DeferredTrigger struct {
	Table, Trigger schema.OID
	Event          schema.Privileges
	// Old and New have the visible columns. One that Event lacks is nil.
	Old, New []types.Value
	// TotalBytes is the memory of this firing and of all earlier ones.
	TotalBytes int64
}

// TransitionTables holds the old and the new versions of the rows that a statement has changed in one table.
type TransitionTables struct{ Old, New RowStore }

// A RowStore keeps 1/storeBudgetDivisor of the statement's memory budget in memory.
const storeBudgetDivisor = 16

// RowStore holds rows that can be read many times. All rows are added before the first is read.
type RowStore struct {
	head      [][]types.Value
	headBytes int
	// tail, unless nil, has tailCount further rows.
	tail      *RowFile
	tailCount int
}

// Add appends row, which it may retain.
func (r *RowStore) Add(s *State, row []types.Value) (err error) {
	if r.tail == nil {
		if int64(r.headBytes) < s.GetMemoryLimit()/storeBudgetDivisor || s.TemporaryFiles == nil {
			byteCount := types.MeasureValues(row) + sliceHeaderBytes
			r.head, r.headBytes = append(r.head, row), r.headBytes+byteCount
			return s.Reserve(byteCount)
		}
		if r.tail, err = s.NewRowFile(); err != nil {
			return err
		}
	}
	r.tailCount++
	return r.tail.AppendRow(row)
}

// rowStoreReader is a position in a RowStore.
type rowStoreReader struct {
	store    *RowStore
	position int
	tail     *RowReader
}

// readRow returns the next row, if there is one.
func (r *rowStoreReader) readRow() (row []types.Value, hasRow bool, err error) {
	switch store := r.store; {
	case r.position < len(store.head):
		row = store.head[r.position]
	case r.position == len(store.head)+store.tailCount:
		return nil, false, nil
	default:
		if r.tail == nil {
			r.tail, err = store.tail.NewReader()
		}
		if err == nil {
			row, err = r.tail.ReadRow()
		}
	}
	r.position++
	return row, err == nil, err
}

// VisitRows calls visit with each row.
func (r *RowStore) VisitRows(visit func(row []types.Value) error) error {
	for reader := (rowStoreReader{store: r}); ; {
		row, hasRow, err := reader.readRow()
		if !hasRow {
			return err
		} else if err := visit(row); err != nil {
			return err
		}
	}
}

const sliceHeaderBytes = 24

// TransitionScan reads a transition table of the innermost running trigger.
type TransitionScan struct {
	Name  string
	IsNew bool
	// Slots are consecutive.
	Slots SlotSet
}

func (n *TransitionScan) Prepare(needed SlotSet) SlotSet { return n.Slots.Intersect(needed) }

func (n *TransitionScan) Describe() Description {
	return describeNode("Transition Table Scan on " + n.Name)
}

func (n *TransitionScan) NewIterator(s *State) Iterator {
	return &transitionIterator{TransitionScan: n, s: s}
}

type transitionIterator struct {
	*TransitionScan
	s      *State
	reader rowStoreReader
}

func (it *transitionIterator) Open() error {
	if it.reader = (rowStoreReader{store: &it.s.Transition.Old}); it.IsNew {
		it.reader.store = &it.s.Transition.New
	}
	return nil
}

func (it *transitionIterator) Next() (bool, error) {
	row, hasRow, err := it.reader.readRow()
	if !hasRow {
		return false, err
	}
	for i, slot := range it.Slots {
		it.s.Slots[slot] = row[i]
	}
	return yieldRow(it.s.CheckCancellation())
}

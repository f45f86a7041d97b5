package exec

import (
	"cmp"
	"slices"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// SetCall is a call of a set-returning function, whose columns go to the consecutive Slots.
type SetCall struct {
	Function  *builtin.Function
	Arguments []Expr
	Slots     SlotSet
	// Validators is nil, or parallel to Slots.
	Validators []*Validator
	// RunsOnce is set if each Open of one execution returns the rows of the first, although the other calls run again.
	RunsOnce bool
}

// FunctionScan runs Calls side by side, and pads the shorter sets with NULL.
type FunctionScan struct {
	Calls []*SetCall
	// OrdinalitySlot receives the row number.
	OrdinalitySlot int
}

func (n *FunctionScan) Prepare(needed SlotSet) SlotSet { return n.ListSlots().Intersect(needed) }

// ListSlots returns the slots that n sets.
func (n *FunctionScan) ListSlots() SlotSet {
	produced := SlotSet{n.OrdinalitySlot}
	for _, call := range n.Calls {
		produced = produced.Union(call.Slots)
	}
	return produced
}

func (n *FunctionScan) Describe() Description {
	description := describeNode("Function Scan")
	for _, call := range n.Calls {
		description = description.with("function", &Call{
			NewOperation(call.Function.Result, call.Arguments...), call.Function,
		})
	}
	return description
}

func (n *FunctionScan) NewIterator(s *State) Iterator {
	return &functionIterator{FunctionScan: n, s: s, generators: make([]builtin.Generator, len(n.Calls))}
}

type functionIterator struct {
	*FunctionScan
	s *State
	// generators holds nil for an exhausted set.
	generators []builtin.Generator
	arguments  []types.Value
	rowNumber  int64
	// storedSets is nil, or parallel to Calls.
	storedSets []storedSet
}

// storedSet holds the rows of a call with RunsOnce.
type storedSet struct {
	execution uint64
	rows      RowStore
}

// openStoredSet returns a generator of the rows that the call at index has in this execution.
func (it *functionIterator) openStoredSet(index int) (builtin.Generator, error) {
	it.storedSets = resizeSlice(it.storedSets, len(it.Calls))
	set, call := &it.storedSets[index], it.Calls[index]
	if execution := it.s.root.execution; set.execution != execution {
		generate, err := it.startCall(call)
		set.rows = RowStore{}
		for row, hasRow := make([]types.Value, len(call.Slots)), generate != nil; hasRow && err == nil; {
			if hasRow, err = generate(row); hasRow && err == nil {
				err = cmp.Or(set.rows.Add(it.s, slices.Clone(row)), it.s.CheckCancellation())
			}
		}
		if err != nil {
			return nil, err
		}
		set.execution = execution
	}
	reader := rowStoreReader{store: &set.rows}
	return func(row []types.Value) (bool, error) {
		stored, hasRow, err := reader.readRow()
		copy(row, stored)
		return hasRow, err
	}, nil
}

// startCall returns nil for a strict function with a NULL argument.
func (it *functionIterator) startCall(call *SetCall) (builtin.Generator, error) {
	it.arguments = resizeSlice(it.arguments, len(call.Arguments))
	if err := it.s.evalInto(it.arguments, call.Arguments); err != nil || !call.Function.CalledOnNull && containsNull(it.arguments) {
		return nil, err
	}
	operation := Operation{Result: call.Function.Result, Arguments: call.Arguments}
	return callReserved(&operation, it.arguments, false, func() (builtin.Generator, error) {
		return call.Function.Generate(&it.s.Context.Context, it.arguments)
	})
}

func (it *functionIterator) Open() (err error) {
	it.rowNumber = 0
	clear(it.generators)
	for i := 0; i < len(it.Calls) && err == nil; i++ {
		if it.Calls[i].RunsOnce {
			it.generators[i], err = it.openStoredSet(i)
		} else {
			it.generators[i], err = it.startCall(it.Calls[i])
		}
	}
	return err
}

func (it *functionIterator) Next() (bool, error) {
	hasRow := false
	for i, call := range it.Calls {
		row := it.s.Slots[call.Slots[0]:][:len(call.Slots)]
		if generate := it.generators[i]; generate != nil {
			ok, err := generate(row)
			for j := 0; j < len(call.Validators) && ok && err == nil; j++ {
				err = call.Validators[j].CheckValue(it.s, row[j], false)
			}
			if err != nil {
				return false, err
			}
			if ok {
				hasRow = true
				continue
			}
		}
		it.generators[i] = nil
		clear(row)
	}
	if !hasRow {
		return false, nil
	}
	it.rowNumber++
	it.s.Slots[it.OrdinalitySlot] = types.NewInt(it.rowNumber)
	return yieldRow(it.s.CheckCancellation())
}

// VirtualScan produces the rows of a table that is computed in memory, once per execution.
type VirtualScan struct {
	Name     string
	ListRows func(*Context) ([][]types.Value, error)
	// Slots are consecutive.
	Slots SlotSet
	// Local is shared by all scans of the table.
	Local  int
	needed SlotSet
}

func (n *VirtualScan) Prepare(needed SlotSet) SlotSet {
	n.needed = n.Slots.Intersect(needed)
	return n.needed
}

func (n *VirtualScan) Describe() Description { return describeNode("Virtual Scan on " + n.Name) }

func (n *VirtualScan) NewIterator(s *State) Iterator {
	return &virtualIterator{VirtualScan: n, s: s, table: GetLocal[virtualRows](s.root, n.Local)}
}

type virtualRows struct {
	execution uint64
	rows      [][]types.Value
}

type virtualIterator struct {
	*VirtualScan
	s        *State
	table    *virtualRows
	position int
}

func (it *virtualIterator) Open() error {
	it.position = 0
	if root := it.s.root; it.table.execution != root.execution {
		if resolver, ok := root.Catalog.(*schema.Resolver); ok && root.ViewCatalog != nil {
			current := resolver.Catalog
			resolver.Catalog = root.ViewCatalog
			defer func() { resolver.Catalog = current }()
		}
		rows, err := it.ListRows(root.Context)
		if err != nil {
			return err
		}
		*it.table = virtualRows{root.execution, rows}
	}
	return nil
}

func (it *virtualIterator) Next() (bool, error) {
	if it.position == len(it.table.rows) {
		return false, nil
	}
	row := it.table.rows[it.position]
	for _, slot := range it.needed {
		it.s.Slots[slot] = row[slot-it.Slots[0]]
	}
	it.position++
	return yieldRow(it.s.CheckCancellation())
}

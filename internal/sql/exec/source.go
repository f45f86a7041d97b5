package exec

import (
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
}

func (it *functionIterator) Open() error {
	it.rowNumber = 0
	clear(it.generators)
	for i, call := range it.Calls {
		it.arguments = resizeSlice(it.arguments, len(call.Arguments))
		err := it.s.evalInto(it.arguments, call.Arguments)
		if err == nil && (call.Function.CalledOnNull || !containsNull(it.arguments)) {
			operation := Operation{Result: call.Function.Result, Arguments: call.Arguments}
			it.generators[i], err = callReserved(&operation, it.arguments, false, func() (builtin.Generator, error) {
				return call.Function.Generate(&it.s.Context.Context, it.arguments)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (it *functionIterator) Next() (bool, error) {
	hasRow := false
	for i, call := range it.Calls {
		row := it.s.Slots[call.Slots[0]:][:len(call.Slots)]
		if generate := it.generators[i]; generate != nil {
			ok, err := generate(row)
			for j := 0; j < len(call.Validators) && ok && err == nil; j++ {
				err = call.Validators[j].checkValue(it.s, row[j])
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

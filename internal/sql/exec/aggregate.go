package exec

import (
	"slices"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/types"
)

// AggregateCall is one aggregate or window function, whose result goes to Slot.
type AggregateCall struct {
	Function  *builtin.Function
	Arguments []Expr
	// Filter may be nil.
	Filter     Expr
	IsDistinct bool
	// SortValues and SortOrders are the call's own ORDER BY.
	SortValues []Expr
	SortOrders []types.KeyOrder
	Slot       int
}

// ListExpressions returns everything that the call evaluates on an input row.
func (c *AggregateCall) ListExpressions() []Expr {
	return append(slices.Concat(c.Arguments, c.SortValues), c.Filter)
}

// evalArguments evaluates the arguments on the current row and reports whether the row counts.
func (c *AggregateCall) evalArguments(s *State, arguments []types.Value) (bool, error) {
	if ok, err := s.evalCondition(c.Filter); !ok {
		return false, err
	}
	if err := s.evalInto(arguments, c.Arguments); err != nil {
		return false, err
	}
	return c.Function.CalledOnNull || !containsNull(arguments), nil
}

// prepareCalls drops the calls that are not needed, and returns the slots that the rest read and set.
func prepareCalls(calls *[]*AggregateCall, needed SlotSet) (read, produced SlotSet) {
	*calls = slices.DeleteFunc(slices.Clone(*calls), func(call *AggregateCall) bool {
		return !needed.Contains(call.Slot) && !slices.ContainsFunc(call.ListExpressions(), IsVolatile)
	})
	for _, call := range *calls {
		read, produced = read.With(call.ListExpressions()...), produced.Union([]int{call.Slot})
	}
	return read, produced
}

func (d Description) withCalls(calls []*AggregateCall) Description {
	for _, call := range calls {
		d.Details = append(d.Details, "function: "+call.Function.Name+"("+formatList(call.Arguments, ", ")+")")
		d.Expressions = append(d.Expressions, call.ListExpressions()...)
	}
	return d
}

// Aggregate produces one row for each group of rows that are equal in GroupSlots, or exactly one
// row without GroupSlots. The input's slots take their values from the group's first row.
type Aggregate struct {
	Input      Node
	GroupSlots []int
	Calls      []*AggregateCall
	// EmptySets are the indexes of the grouping sets without keys, which have a group even without
	// rows. The last of GroupSlots holds the index.
	EmptySets []int
	// IsSorted means that the rows of each group are adjacent. Only one group is then held at a time.
	IsSorted bool
	// readSlots are those of inputSlots that the node evaluates, and saved those that it passes on.
	inputSlots, readSlots, saved SlotSet
}

func (n *Aggregate) Prepare(needed SlotSet) SlotSet {
	read, produced := prepareCalls(&n.Calls, needed)
	read = needed.Union(read).Union(n.GroupSlots)
	n.inputSlots = n.Input.Prepare(read)
	n.readSlots = n.inputSlots.Intersect(read)
	n.saved = n.inputSlots.Intersect(needed)
	return produced.Union(n.saved)
}

func (n *Aggregate) Describe() Description {
	if n.IsSorted {
		return describeNode("Streaming Aggregate", n.Input).withCalls(n.Calls)
	}
	if len(n.GroupSlots) > 0 {
		return describeNode("Hash Aggregate", n.Input).withCalls(n.Calls)
	}
	return describeNode("Aggregate", n.Input).withCalls(n.Calls)
}

func (n *Aggregate) NewIterator(s *State) Iterator {
	it := &aggregateIterator{Aggregate: n, s: s, calls: n.newAggregators()}
	it.hasGrowingGroups = slices.ContainsFunc(n.Calls, (*AggregateCall).retainsInput)
	if n.IsSorted {
		return &streamingAggregateIterator{it, newGroupReader(s, n.Input, n.inputSlots, n.GroupSlots)}
	}
	it.input = s.NewIterator(n.Input)
	return it
}

func (n *Aggregate) newAggregators() (aggregators []*aggregator) {
	for _, call := range n.Calls {
		values := make([]types.Value, len(call.Arguments)+len(call.SortValues))
		aggregators = append(aggregators, &aggregator{
			AggregateCall: call, sorter: sorter{orders: call.SortOrders}, values: values,
		})
	}
	return aggregators
}

type aggregateIterator struct {
	*Aggregate
	s        *State
	input    Iterator
	keys     keyTable
	groups   rowBuffer
	calls    []*aggregator
	position int
	// overflow holds the rows of the groups that did not fit into the memory budget.
	overflow    *externalSorter
	overflowKey []byte
	// hasIncompleteGroups is set while overflow may have rows of the groups in memory (aggregate_overflow.go).
	hasGrowingGroups, hasIncompleteGroups bool
}

func (it *aggregateIterator) Open() (err error) {
	it.resetGroups()
	it.overflow.close()
	it.overflow = nil
	if len(it.GroupSlots) == 0 {
		err = it.addGroup()
	}
	for i := 0; err == nil && i < len(it.EmptySets); i++ {
		it.s.setNull(it.GroupSlots)
		it.s.Slots[it.GroupSlots[len(it.GroupSlots)-1]] = types.NewInt(int64(it.EmptySets[i]))
		_, err = it.findOrAddGroup()
	}
	if err == nil {
		err = it.addInputRows()
	}
	if err == nil && it.overflow != nil {
		it.hasIncompleteGroups = it.hasGrowingGroups
		err = it.overflow.startMerge()
	}
	return err
}

func (it *aggregateIterator) resetGroups() {
	it.position, it.hasIncompleteGroups = 0, false
	it.keys.reset(it.s)
	it.groups.reset(it.s, it.saved)
	for _, call := range it.calls {
		call.reset(it.s)
	}
}

func (it *aggregateIterator) addGroup() error {
	for _, call := range it.calls {
		if err := call.addGroup(it.s); err != nil {
			return err
		}
	}
	return it.groups.save(it.s)
}

func (it *aggregateIterator) findOrAddGroup() (int, error) {
	group, isNew, err := it.keys.add(it.s, it.s.encodeSlots(it.GroupSlots))
	if isNew && err == nil {
		err = it.addGroup()
	}
	mayGrow := isNew || it.hasGrowingGroups && it.groups.rowCount > 1
	if err == nil && mayGrow && group >= len(it.EmptySets) && it.s.shouldSpill(it.countHeldBytes()) {
		it.overflow, err = newExternalSorter(it.s, it.readSlots)
	}
	return group, err
}

func (it *aggregateIterator) countHeldBytes() int {
	byteCount := it.keys.account.byteCount + it.groups.account.byteCount
	for _, call := range it.calls {
		byteCount += call.account.byteCount + call.seen.account.byteCount
	}
	return byteCount
}

func (it *aggregateIterator) addRow() (err error) {
	group := 0
	if it.overflow != nil {
		return it.addRowAfterSpill()
	} else if len(it.GroupSlots) > 0 {
		if group, err = it.findOrAddGroup(); err != nil {
			return err
		}
	}
	return it.accumulateRow(group)
}

func (it *aggregateIterator) accumulateRow(group int) (err error) {
	for i := 0; err == nil && i < len(it.calls); i++ {
		err = it.calls[i].addRow(it.s, group)
	}
	return err
}

// loadOverflowGroup replaces the groups in memory with the next one of overflow.
func (it *aggregateIterator) loadOverflowGroup() (bool, error) {
	groupKey, ok := it.overflow.peekKey()
	it.resetGroups()
	if len(it.groups.chunks) > 1 {
		it.keys, it.groups.chunks, it.calls = keyTable{}, nil, it.newAggregators()
		it.resetGroups()
	}
	if !ok {
		it.overflow.close()
		return false, nil
	}
	return yieldRow(it.visitOverflowRows(groupKey, it.addToOnlyGroup))
}

func (it *aggregateIterator) Next() (ok bool, err error) {
	if it.position == it.groups.rowCount {
		if it.overflow == nil {
			return false, nil
		} else if ok, err := it.loadOverflowGroup(); !ok {
			return false, err
		}
	}
	if it.hasIncompleteGroups {
		if err := it.completeHeldGroup(it.position); err != nil {
			return false, err
		}
	}
	it.groups.restore(it.s, it.position)
	for _, call := range it.calls {
		if it.s.Slots[call.Slot], err = call.computeResult(it.s, it.position); err != nil {
			return false, err
		}
	}
	it.position++
	return yieldRow(it.s.CheckCancellation())
}

// streamingAggregateIterator fills group with one group at a time.
type streamingAggregateIterator struct {
	group *aggregateIterator
	input groupReader
}

func (it *streamingAggregateIterator) Open() error { return it.input.open() }

func (it *streamingAggregateIterator) Next() (bool, error) {
	if !it.input.hasGroup() {
		return false, nil
	}
	it.group.resetGroups()
	if err := it.input.readGroup(it.group.addToOnlyGroup); err != nil {
		return false, err
	}
	return it.group.Next()
}

func (it *aggregateIterator) addToOnlyGroup() error {
	if it.groups.rowCount == 0 {
		if err := it.addGroup(); err != nil {
			return err
		}
	}
	return it.accumulateRow(0)
}

// aggregator is the state of one call for all groups.
type aggregator struct {
	*AggregateCall
	sorter
	// values holds the sort values and then the arguments of the current row.
	values       []types.Value
	accumulators []builtin.Accumulator
	// unsortedRows holds copies of values for each group of a call with ORDER BY.
	unsortedRows [][][]types.Value
	// seen holds the arguments and group of each row of a DISTINCT call.
	seen    keyTable
	account memoryAccount
	// seenBeforeSpill and heldBytes are seen and the size of account before any rows of an overflow were added.
	seenBeforeSpill *keyTable
	heldBytes       int
}

func (a *aggregator) reset(s *State) {
	a.accumulators, a.unsortedRows = a.accumulators[:0], a.unsortedRows[:0]
	a.seen.reset(s)
	if a.seenBeforeSpill != nil {
		a.seenBeforeSpill.account.reset(s)
		a.seenBeforeSpill = nil
	}
	a.account.reset(s)
}

func (a *aggregator) addGroup(s *State) error {
	a.accumulators = append(a.accumulators, a.Function.NewAccumulator())
	if len(a.SortValues) > 0 {
		a.unsortedRows = append(a.unsortedRows, nil)
	}
	const accumulatorSize = 64
	return a.account.grow(s, accumulatorSize)
}

func (a *aggregator) addRow(s *State, group int) error {
	arguments := a.values[len(a.SortValues):]
	if ok, err := a.evalArguments(s, arguments); !ok {
		return err
	}
	if a.IsDistinct {
		s.key = types.AppendGroupKey(s.encodeKey(arguments...), types.NewInt(int64(group)))
		if a.seenBeforeSpill != nil {
			if _, isSeen := a.seenBeforeSpill.find(s.key); isSeen {
				return nil
			}
		}
		if _, isNew, err := a.seen.add(s, s.key); !isNew || err != nil {
			return err
		}
	}
	if len(a.SortValues) > 0 {
		if err := s.evalInto(a.values, a.SortValues); err != nil {
			return err
		}
		a.unsortedRows[group] = append(a.unsortedRows[group], slices.Clone(a.values))
		return a.account.grow(s, types.MeasureValues(a.values))
	}
	if a.Function.RetainsInput {
		if err := a.account.grow(s, types.MeasureValues(arguments)); err != nil {
			return err
		}
	}
	return a.accumulators[group].Add(&s.Context.Context, arguments)
}

func (a *aggregator) computeResult(s *State, group int) (types.Value, error) {
	accumulator := a.accumulators[group]
	if len(a.SortValues) > 0 {
		rows := a.unsortedRows[group]
		a.sort(s, len(rows), func(row int) []types.Value { return rows[row] })
		for _, entry := range a.entries {
			if err := accumulator.Add(&s.Context.Context, rows[entry.row][len(a.SortValues):]); err != nil {
				return types.Null, err
			}
		}
	}
	return accumulator.Result(&s.Context.Context)
}

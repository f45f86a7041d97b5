package exec

import (
	"math"
	"sort"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/types"
)

// FrameUnit is what the offsets of a window frame count.
type FrameUnit uint8

// The units of a frame.
const (
	RangeUnit FrameUnit = iota
	RowsUnit
	GroupsUnit
)

// FrameBound is one end of a window frame. The zero value is CURRENT ROW.
type FrameBound struct {
	IsUnbounded bool
	// Offset, unless nil, is the distance from the current row.
	Offset      Expr
	IsPreceding bool
	// For RangeUnit with an Offset, Threshold is the sort value at that distance, and SortValue is
	// the row's sort value converted to the same type.
	Threshold, SortValue Expr
}

// Window computes Calls over an input that is sorted by PartitionSlots and then by Order.
type Window struct {
	Input          Node
	PartitionSlots []int
	Order          []SortKey
	Unit           FrameUnit
	// Bounds are the start and the end of the frame.
	Bounds [2]FrameBound
	Calls  []*AggregateCall
	saved  SlotSet
}

func (n *Window) Prepare(needed SlotSet) SlotSet {
	read, produced := prepareCalls(&n.Calls, needed)
	n.saved = n.Input.Prepare(needed.Union(read).Union(n.PartitionSlots).Union(ListSortSlots(n.Order)))
	return produced.Union(n.saved)
}

func (n *Window) Describe() Description { return describeNode("Window", n.Input).withCalls(n.Calls) }

func (n *Window) NewIterator(s *State) Iterator {
	if n.IsStreaming() {
		return &rankingIterator{Window: n, s: s, input: s.NewIterator(n.Input), orderSlots: ListSortSlots(n.Order)}
	}
	it := &windowIterator{Window: n, s: s, orderSlots: ListSortSlots(n.Order)}
	it.input = newGroupReader(s, n.Input, n.saved, n.PartitionSlots)
	for _, call := range n.Calls {
		function := &windowFunction{AggregateCall: call}
		function.getArgument = func(row, argument int) types.Value { return function.getArguments(row)[argument] }
		it.functions = append(it.functions, function)
	}
	return it
}

type windowIterator struct {
	*Window
	s          *State
	input      groupReader
	orderSlots []int
	functions  []*windowFunction
	offsets    [2]int
	// offsetErrors are those of invalid offsets, which a RANGE frame reports at its first value that is not NULL.
	offsetErrors [2]error
	partition    rowQueue
	peerKey      []byte
	// peerBounds holds the first row of each peer group, followed by the row count.
	peerBounds []int
	sortValues [2][]types.Value
	row        builtin.WindowRow
}

func (it *windowIterator) Open() error {
	if err := it.evalOffsets(); err != nil {
		return err
	}
	it.row = builtin.WindowRow{}
	return it.input.open()
}

func (it *windowIterator) evalOffsets() error {
	for i, name := range [...]string{"starting", "ending"} {
		bound := &it.Bounds[i]
		if bound.Offset == nil {
			continue
		}
		value, err := bound.Offset.Eval(it.s)
		switch {
		case err != nil:
			return err
		case value.IsNull():
			return pgerror.New(pgerrcode.NullValueNotAllowedDataException, "frame %s offset must not be null", name)
		}
		it.offsetErrors[i] = nil
		if isNegative(value) || isNaN(value) {
			it.offsetErrors[i] = pgerror.New(pgerrcode.InvalidPrecedingOrFollowingSize,
				"frame %s offset must not be negative or NaN", name)
			if it.Unit != RangeUnit {
				return it.offsetErrors[i]
			}
		}
		const maxOffset = 1 << 40
		it.offsets[i] = int(min(value.Int(), maxOffset))
		if bound.IsPreceding {
			it.offsets[i] = -it.offsets[i]
		}
	}
	return nil
}

func isNegative(value types.Value) bool {
	for _, zero := range [...]types.Value{
		types.NewInt(0), types.NewFloat(0), types.NewNumeric(0, 0), types.NewInterval(types.Duration{}),
	} {
		if zero.Kind() == value.Kind() {
			return types.Compare(value, zero) < 0
		}
	}
	return false
}

// convertFloat returns number as a numeric if kind is types.NumericKind, and otherwise as a float.
func convertFloat(number float64, kind types.Kind) types.Value {
	if kind == types.NumericKind {
		return types.FloatToNumeric(number, 1)
	}
	return types.NewFloat(number)
}

func isNaN(value types.Value) bool { return types.Equal(value, convertFloat(math.NaN(), value.Kind())) }

func (it *windowIterator) loadPartition() error {
	it.partition.reset(it.s, it.saved)
	it.peerBounds, it.sortValues = it.peerBounds[:0], [2][]types.Value{it.sortValues[0][:0], it.sortValues[1][:0]}
	for _, function := range it.functions {
		function.reset()
	}
	if err := it.input.readGroup(it.addRow); err != nil {
		return err
	}
	it.peerBounds = append(it.peerBounds, it.partition.rowCount)
	it.row = builtin.WindowRow{RowCount: it.partition.rowCount}
	return it.partition.finishAdding()
}

func (it *windowIterator) addRow() error {
	s := it.s
	if key := s.encodeSlots(it.orderSlots); it.partition.rowCount == 0 || string(key) != string(it.peerKey) {
		it.peerKey, it.peerBounds = append(it.peerKey[:0], key...), append(it.peerBounds, it.partition.rowCount)
	}
	for i := range it.Bounds {
		if sortValue := it.Bounds[i].SortValue; sortValue != nil {
			value, err := sortValue.Eval(s)
			if err != nil {
				return err
			}
			it.sortValues[i] = append(it.sortValues[i], value)
		}
	}
	for _, function := range it.functions {
		if err := function.addRow(s, &it.partition.head.account); err != nil {
			return err
		}
	}
	return it.partition.add(s)
}

func (it *windowIterator) Next() (ok bool, err error) {
	row := &it.row
	row.Index++
	if row.Index >= row.RowCount {
		if !it.input.hasGroup() {
			return false, nil
		}
		if err := it.loadPartition(); err != nil {
			return false, err
		}
	}
	if row.Index == it.peerBounds[row.PeerGroup+1] {
		row.PeerGroup++
	}
	row.PeerStart, row.PeerEnd = it.peerBounds[row.PeerGroup], it.peerBounds[row.PeerGroup+1]
	if err := it.partition.restoreNext(it.s); err != nil {
		return false, err
	}
	if row.FrameStart, err = it.locateBound(0); err != nil {
		return false, err
	}
	if row.FrameEnd, err = it.locateBound(1); err != nil {
		return false, err
	}
	row.FrameEnd = max(row.FrameEnd, row.FrameStart)
	for _, function := range it.functions {
		if it.s.Slots[function.Slot], err = function.compute(it.s, row); err != nil {
			return false, err
		}
	}
	return yieldRow(it.s.CheckCancellation())
}

// locateBound returns the first row of the frame if side is 0, and the row after its last if side is 1.
func (it *windowIterator) locateBound(side int) (int, error) {
	bound, row := &it.Bounds[side], &it.row
	switch {
	case bound.IsUnbounded:
		return side * row.RowCount, nil
	case it.Unit == RowsUnit:
		return max(0, min(row.Index+it.offsets[side]+side, row.RowCount)), nil
	case bound.Threshold == nil:
		return it.peerBounds[max(0, min(row.PeerGroup+it.offsets[side]+side, len(it.peerBounds)-1))], nil
	}
	current := it.sortValues[side][row.Index]
	if it.offsetErrors[side] != nil && !current.IsNull() {
		return 0, it.offsetErrors[side]
	}
	threshold, err := bound.Threshold.Eval(it.s)
	if err != nil {
		return 0, err
	}
	if isNaN(threshold) && !isNaN(current) {
		// An infinite offset cancelled an infinite value. The bound then excludes no number.
		sign := 2*side - 1
		if it.Order[0].Descending {
			sign = -sign
		}
		threshold = convertFloat(math.Inf(sign), threshold.Kind())
	}
	return sort.Search(row.RowCount, func(i int) bool {
		return compareInOrder(it.sortValues[side][i], threshold, it.Order[0].KeyOrder) >= side
	}), nil
}

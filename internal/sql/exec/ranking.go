package exec

import (
	"slices"

	"regionsql/internal/sql/builtin"
)

// IsStreaming reports whether each call depends only on the rows so far, so that no partition is held.
func (n *Window) IsStreaming() bool {
	needsPartition := func(call *AggregateCall) bool {
		return !slices.Contains([]string{"row_number", "rank", "dense_rank"}, call.Function.Name)
	}
	// An offset may be invalid, which is an error even though these functions ignore the frame.
	return n.Bounds[0].Offset == nil && n.Bounds[1].Offset == nil && !slices.ContainsFunc(n.Calls, needsPartition)
}

// rankingIterator runs a Window that IsStreaming.
type rankingIterator struct {
	*Window
	s                     *State
	input                 Iterator
	orderSlots            []int
	partitionKey, peerKey []byte
	// row has the Index -1 before the first row.
	row builtin.WindowRow
}

func (it *rankingIterator) Open() error {
	it.row = builtin.WindowRow{Index: -1}
	return it.input.Open()
}

func (it *rankingIterator) Next() (bool, error) {
	ok, err := it.input.Next()
	if !ok {
		return false, err
	}
	it.row.Index++
	isNewPartition := it.replaceKey(&it.partitionKey, it.PartitionSlots)
	isNewPeerGroup := it.replaceKey(&it.peerKey, it.orderSlots)
	if isNewPartition || it.row.Index == 0 {
		it.row = builtin.WindowRow{}
	} else if isNewPeerGroup {
		it.row.PeerGroup++
		it.row.PeerStart = it.row.Index
	}
	for i := 0; i < len(it.Calls) && err == nil; i++ {
		it.s.Slots[it.Calls[i].Slot], err = it.Calls[i].Function.Window(&it.row)
	}
	return yieldRow(err)
}

// replaceKey sets key to that of slots, and reports whether it has changed.
func (it *rankingIterator) replaceKey(key *[]byte, slots []int) bool {
	current := it.s.encodeSlots(slots)
	hasChanged := string(current) != string(*key)
	*key = append((*key)[:0], current...)
	return hasChanged
}

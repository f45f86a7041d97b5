package exec

import (
	"bytes"
	"encoding/binary"
)

// Once an Aggregate spills, a group in memory must not grow either. If a call retains its input, the later rows of such
// a group go to the overflow too, and are added just before the group is returned. They sort first, in group order.
const (
	heldGroupTag byte = iota
	overflowGroupTag
)

func (c *AggregateCall) retainsInput() bool {
	return c.IsDistinct || len(c.SortValues) > 0 || c.Function.RetainsInput
}

func appendHeldGroupKey(buffer []byte, group int) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, heldGroupTag), uint64(group))
}

// addRowAfterSpill is addRow once there is an overflow.
func (it *aggregateIterator) addRowAfterSpill() error {
	key := it.s.encodeSlots(it.GroupSlots)
	switch group, isHeld := it.keys.find(key); {
	case !isHeld:
		it.overflowKey = append(append(it.overflowKey[:0], overflowGroupTag), key...)
	case it.hasGrowingGroups:
		it.overflowKey = appendHeldGroupKey(it.overflowKey[:0], group)
	default:
		return it.accumulateRow(group)
	}
	return it.overflow.addRow(it.overflowKey, it.overflow.copyCurrentRow())
}

// visitOverflowRows restores each of the next rows of the overflow that have groupKey, and calls visit.
func (it *aggregateIterator) visitOverflowRows(groupKey []byte, visit func() error) error {
	for key, ok := it.overflow.peekKey(); ok && bytes.Equal(key, groupKey); key, ok = it.overflow.peekKey() {
		if _, err := it.overflow.restoreNextRow(); err != nil {
			return err
		}
		if err := visit(); err != nil {
			return err
		}
	}
	return nil
}

// completeHeldGroup frees what the previous group has taken from the overflow, and adds the rows of group.
func (it *aggregateIterator) completeHeldGroup(group int) error {
	for _, call := range it.calls {
		if group == 0 {
			call.heldBytes, call.seenBeforeSpill, call.seen = call.account.byteCount, new(call.seen), keyTable{}
		} else {
			call.releaseGroup(it.s, group-1)
		}
		call.seen.reset(it.s)
	}
	it.overflowKey = appendHeldGroupKey(it.overflowKey[:0], group)
	return it.visitOverflowRows(it.overflowKey, func() error { return it.accumulateRow(group) })
}

func (a *aggregator) releaseGroup(s *State, group int) {
	a.accumulators[group] = nil
	if len(a.SortValues) > 0 {
		a.unsortedRows[group] = nil
	}
	a.account.shrink(s, a.account.byteCount-a.heldBytes)
}

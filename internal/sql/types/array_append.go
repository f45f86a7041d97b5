package types

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"regionsql/internal/base/memory"
)

// arrayBuffer is shared by the arrays that successive appends produce. Each has a prefix of elements.
type arrayBuffer struct {
	elements []Value
	// usedCount is the length of the longest array. The elements before it never change.
	usedCount atomic.Int64
}

// AppendElement returns a, which has one dimension, followed by element. A loop of appends takes linear time,
// because the first append to an array claims the unused element after it instead of copying.
func (a *Array) AppendElement(element Value) (Value, error) {
	length, buffer := len(a.Elements), a.buffer
	if buffer == nil || length == len(buffer.elements) || !buffer.usedCount.CompareAndSwap(int64(length), int64(length+1)) {
		elements, err := memory.Grow([]Value(nil), length+length/4+1)
		if err != nil {
			return Null, err
		}
		buffer = &arrayBuffer{elements: elements[:cap(elements)]}
		buffer.usedCount.Store(int64(copy(buffer.elements, a.Elements) + 1))
	}
	buffer.elements[length] = element
	result := &Array{slices.Clip(buffer.elements[:length+1]), []Dimension{{int32(length + 1), a.Dimensions[0].LowerBound}}, a.extent, buffer}
	result.extent.addChild(element.getExtent())
	return Value{kind: ArrayKind, pointer: unsafe.Pointer(result)}, nil
}

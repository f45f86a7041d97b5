// Package arena provides memory that is recycled explicitly instead of being collected.
//
// In a build with the race detector recycled memory is overwritten, so that a use after reuse fails tests.
package arena

import "unsafe"

const (
	minChunkBytes = 256
	// maxChunkBytes bounds the memory that an Arena keeps.
	maxChunkBytes = 32 << 10
	poisonByte    = 0xDB
)

// Arena allocates slices that are valid until the next Reset. It is not safe for concurrent use. The zero
// value is empty, and a nil *Arena allocates from the heap.
type Arena[T any] struct {
	// chunk is in use up to its length. Earlier chunks are left to the garbage collector.
	chunk []T `prefetch:"follow"`
}

// Make returns an empty slice with exactly the given capacity, whose elements are unspecified.
func (a *Arena[T]) Make(capacity int) []T {
	if a == nil || (capacity > cap(a.chunk)-len(a.chunk) && !a.grow(capacity)) {
		return make([]T, 0, capacity)
	}
	start := len(a.chunk)
	a.chunk = a.chunk[:start+capacity]
	return a.chunk[start:start:len(a.chunk)]
}

// grow starts a chunk with room for count elements, unless that would be too large to keep.
func (a *Arena[T]) grow(count int) bool {
	var element T
	elementBytes := max(int(unsafe.Sizeof(element)), 1)
	if count*elementBytes > maxChunkBytes/2 {
		return false
	}
	capacity := max(2*cap(a.chunk), count, minChunkBytes/elementBytes)
	a.chunk = make([]T, 0, min(capacity, maxChunkBytes/elementBytes))
	return true
}

// New returns a pointer to a copy of value.
func (a *Arena[T]) New(value T) *T { return &append(a.Make(1), value)[0] }

// Clone returns a copy of elements, or nil if there are none.
func (a *Arena[T]) Clone(elements []T) []T {
	if len(elements) == 0 {
		return nil
	}
	return append(a.Make(len(elements)), elements...)
}

// IsEmpty reports whether Reset would invalidate nothing.
func (a *Arena[T]) IsEmpty() bool { return len(a.chunk) == 0 }

// Reset invalidates everything that a has allocated.
func (a *Arena[T]) Reset() {
	if a == nil {
		return
	}
	data, isBytes := any(&a.chunk).(*[]byte)
	if isBytes {
		maybePoison(*data)
	} else {
		// Stale pointers would keep garbage alive.
		clear(a.chunk)
	}
	a.chunk = a.chunk[:0]
}

func maybePoison(data []byte) {
	if poisonsRecycledMemory {
		for i := range data {
			data[i] = poisonByte
		}
	}
}

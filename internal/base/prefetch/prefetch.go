// Package prefetch starts loading memory into the processor's cache without waiting for it.
//
// A cache miss takes as long as a thousand instructions, but many can be in flight at once. Code that
// visits several cold objects therefore prefetches them all first. A prefetch is only a hint: it
// cannot fault, and it is not a read for the memory model, so it needs no lock.
package prefetch

import "unsafe"

// Object prefetches *pointer, unless pointer is nil.
func Object[T any](pointer *T) {
	if pointer != nil {
		forRead(uintptr(unsafe.Pointer(pointer)), unsafe.Sizeof(*pointer))
	}
}

// Bytes prefetches byteCount bytes from address on, which may extend beyond its object.
func Bytes(address unsafe.Pointer, byteCount uintptr) { forRead(uintptr(address), byteCount) }

// Slice prefetches elements.
func Slice[T any](elements []T) {
	if len(elements) > 0 {
		forRead(uintptr(unsafe.Pointer(&elements[0])), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

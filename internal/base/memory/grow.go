package memory

import (
	"slices"
	"unsafe"
)

// Grow is slices.Grow, but returns elements and 53200 if the heap has no space for the new array.
func Grow[T any](elements []T, count int) ([]T, error) {
	if count <= cap(elements)-len(elements) {
		return elements, nil
	}
	var element T
	// The runtime enlarges a large slice in steps of a quarter.
	byteCount := (len(elements) + count + cap(elements)/4) * int(unsafe.Sizeof(element))
	if err := Reserve(byteCount); err != nil {
		return elements, err
	}
	defer Release(byteCount)
	return slices.Grow(elements, count), nil
}

// Append is append, but fails like Grow.
func Append[T any](elements []T, element T) ([]T, error) {
	elements, err := Grow(elements, 1)
	if err != nil {
		return elements, err
	}
	return append(elements, element), nil
}

// GrowByDoubling is slices.Grow for a bounded buffer that is filled often. The runtime's steps of a quarter would
// allocate five times its final size.
func GrowByDoubling[T any](elements []T, count int) []T {
	if count <= cap(elements)-len(elements) {
		return elements
	}
	return slices.Grow(elements, count+cap(elements))
}

package kvkey

import (
	"iter"
	"unsafe"

	"github.com/tidwall/btree"
)

// ViewKey returns key as a map key without copying it. key must not change while the string is in use.
func ViewKey(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

// IterateSpan iterates over the values of tree whose keys lie in span, which is not a point.
func IterateSpan[V any](tree *btree.Map[string, V], span Span, reverse bool) iter.Seq[V] {
	return func(yield func(V) bool) {
		start, end := ViewKey(span.Start), ViewKey(span.End)
		if reverse {
			tree.Descend(end, func(key string, value V) bool { return key == end || key >= start && yield(value) })
		} else {
			tree.Ascend(start, func(key string, value V) bool { return key < end && yield(value) })
		}
	}
}

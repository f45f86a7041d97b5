// Package keylist orders values by byte keys, for lookups that start with a cold processor cache.
//
// It is a B+ tree whose nodes hold 8 bytes of each key, those after the node's common prefix. A lookup
// searches one array in each node and reads a key only on a tie, where a general B-tree takes a dependent
// cache miss for each comparison. journal/design/ordered-keys.md has the measurements.
package keylist

import (
	"bytes"
	"slices"

	"regionsql/internal/base/prefetch"
)

// Position is a key, or with IsBefore the point just below it.
type Position struct {
	Key      []byte
	IsBefore bool
}

// IsAtOrAbove compares the position with a key.
func (p Position) IsAtOrAbove(key []byte) bool {
	order := bytes.Compare(p.Key, key)
	return order > 0 || order == 0 && !p.IsBefore
}

// List holds values with distinct keys. Methods that do not change it may run concurrently.
type List[T any] struct {
	getKey func(T) []byte
	// root is nil before the first Insert. Other nodes are removed when they become empty, and are never merged.
	root *node[T]
}

// node is a leaf, with a key for each of values, or has children, with a key for each but the first.
type node[T any] struct {
	// level is zero for a leaf.
	level    int
	children []*node[T]
	// previous and next link the leaves.
	previous, next *node[T]
	// separator is the node's key in its parent. It is at or below its keys, and above those of earlier nodes.
	separator []byte
	keys      headArray
	values    [maxNodeKeys]T
}

// innerNode is the memory of a node with children, in one allocation.
type innerNode[T any] struct {
	node[T]
	childArray [maxNodeKeys + 1]*node[T]
}

func newNode[T any](level int) *node[T] {
	if level == 0 {
		return new(node[T])
	}
	inner := new(innerNode[T])
	inner.level, inner.children = level, inner.childArray[:0]
	return &inner.node
}

// New returns an empty list. The key of a value must not change while the list holds it.
func New[T any](getKey func(T) []byte) List[T] { return List[T]{getKey: getKey} }

func (n *node[T]) isLeaf() bool { return n.level == 0 }

func (l *List[T]) getNodeKey(n *node[T], index int) []byte {
	if n.isLeaf() {
		return l.getKey(n.values[index])
	}
	return n.children[index+1].separator
}

// countThrough returns the number of keys of n at or below target.
func (l *List[T]) countThrough(n *node[T], target Position) int {
	first, end := n.keys.findTies(target.Key)
	for first < end {
		middle := (first + end) / 2
		if target.IsAtOrAbove(l.getNodeKey(n, middle)) {
			first = middle + 1
		} else {
			end = middle
		}
	}
	return first
}

// findLeaf returns the leaf in which target falls, or nil if there is no root.
func (l *List[T]) findLeaf(target Position) *node[T] {
	n := l.root
	for n != nil && !n.isLeaf() {
		n = n.getChild(l.countThrough(n, target))
	}
	return n
}

// getChild prefetches the child, whose header, heads and values would otherwise be three cache misses in a row.
func (n *node[T]) getChild(index int) *node[T] {
	child := n.children[index]
	prefetch.Object(child)
	return child
}

// Find returns the value of key.
func (l *List[T]) Find(key []byte) (value T, found bool) {
	leaf := l.findLeaf(Position{Key: key})
	if leaf == nil {
		return value, false
	}
	first, end := leaf.keys.findTies(key)
	ties := leaf.values[first:end]
	index, found := slices.BinarySearchFunc(ties, key, func(tie T, key []byte) int {
		return bytes.Compare(l.getKey(tie), key)
	})
	if !found {
		return value, false
	}
	return ties[index], true
}

// FindFloor returns the last value at or below target.
func (l *List[T]) FindFloor(target Position) (value T, found bool) {
	leaf := l.findLeaf(target)
	if leaf == nil {
		return value, false
	}
	switch count := l.countThrough(leaf, target); {
	case count > 0:
		return leaf.values[count-1], true
	case leaf.previous != nil:
		return leaf.previous.values[leaf.previous.keys.count-1], true
	}
	return value, false
}

// ScanBlocks calls yield with the values in [start, end), a few at a time, until it returns false, and
// reports whether it never did. Each block is in ascending order, also if reverse is set.
func (l *List[T]) ScanBlocks(start, end []byte, reverse bool, yield func(block []T) bool) bool {
	lower, upper := Position{Key: start, IsBefore: true}, Position{Key: end, IsBefore: true}
	origin := lower
	if reverse {
		origin = upper
	}
	for leaf := l.findLeaf(origin); leaf != nil; {
		first, limit := l.countThrough(leaf, lower), l.countThrough(leaf, upper)
		if first < limit && !yield(leaf.values[first:limit]) {
			return false
		}
		switch {
		case reverse && first == 0:
			leaf = leaf.previous
		case !reverse && limit == leaf.keys.count:
			leaf = leaf.next
		default:
			return true
		}
	}
	return true
}

// Insert adds a value whose key is absent.
func (l *List[T]) Insert(value T) {
	if l.root == nil {
		l.root = newNode[T](0)
	}
	upper := l.insertBelow(l.root, l.getKey(value), value)
	if upper != nil {
		lower := l.root
		l.root = newNode[T](lower.level + 1)
		l.root.children = append(l.root.children, lower, upper)
		l.root.keys.insert(0, upper.separator)
	}
}

// insertBelow returns the new upper half of n if it splits, or else nil.
func (l *List[T]) insertBelow(n *node[T], key []byte, value T) *node[T] {
	index := l.countThrough(n, Position{Key: key})
	if n.isLeaf() {
		copy(n.values[index+1:], n.values[index:n.keys.count])
		n.values[index] = value
		n.keys.insert(index, key)
		return l.maybeSplit(n)
	}
	upper := l.insertBelow(n.getChild(index), key, value)
	if upper == nil {
		return nil
	}
	n.children = slices.Insert(n.children, index+1, upper)
	n.keys.insert(index, upper.separator)
	return l.maybeSplit(n)
}

func (l *List[T]) maybeSplit(lower *node[T]) (upper *node[T]) {
	const half = maxNodeKeys / 2
	if lower.keys.count < maxNodeKeys {
		return nil
	}
	upper = newNode[T](lower.level)
	upper.keys, upper.separator = lower.keys, bytes.Clone(l.getNodeKey(lower, half))
	firstUpperKey := half
	if lower.isLeaf() {
		copy(upper.values[:], lower.values[half:])
		clear(lower.values[half:])
		linkLeaves(upper, lower.next)
		linkLeaves(lower, upper)
	} else {
		// The middle key moves to the parent.
		firstUpperKey++
		upper.children = append(upper.children, lower.children[firstUpperKey:]...)
		lower.children = slices.Delete(lower.children, firstUpperKey, len(lower.children))
	}
	lower.keys.keepRange(0, half, func(index int) []byte { return l.getNodeKey(lower, index) })
	upper.keys.keepRange(firstUpperKey, maxNodeKeys, func(index int) []byte { return l.getNodeKey(upper, index) })
	return upper
}

// linkLeaves makes two leaves adjacent. Either may be nil.
func linkLeaves[T any](lower, upper *node[T]) {
	if lower != nil {
		lower.next = upper
	}
	if upper != nil {
		upper.previous = lower
	}
}

// Remove takes out the value of key, which is present.
func (l *List[T]) Remove(key []byte) T {
	removed, _ := l.removeBelow(l.root, key)
	for len(l.root.children) == 1 {
		l.root = l.root.children[0]
	}
	return removed
}

func (l *List[T]) removeBelow(n *node[T], key []byte) (removed T, isEmpty bool) {
	count := l.countThrough(n, Position{Key: key})
	if n.isLeaf() {
		return n.removeValue(count - 1)
	}
	removed, isEmpty = l.removeBelow(n.getChild(count), key)
	if !isEmpty || len(n.children) == 1 {
		return removed, isEmpty
	}
	n.children = slices.Delete(n.children, count, count+1)
	n.keys.remove(max(count-1, 0))
	return removed, false
}

func (n *node[T]) removeValue(index int) (removed T, isEmpty bool) {
	removed = n.values[index]
	remaining := slices.Delete(n.values[:n.keys.count], index, index+1)
	n.keys.remove(index)
	if len(remaining) == 0 {
		linkLeaves(n.previous, n.next)
	}
	return removed, len(remaining) == 0
}
